package org.muster.ingest.sources;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.progress.FileProgress;
import org.muster.ingest.progress.FileRecord;
import org.muster.ingest.progress.KnownLog;
import org.muster.ingest.sources.LogReading.Opener;

/**
 * Tells which of a site's sources may be other devices than the one that writes a file.
 *
 * @param followed the files of all the site's sources
 * @param isSibling tells those that fit the same pattern
 */
record OtherSources(
    Path live,
    LogFormat format,
    SourceIndex followed,
    Predicate<Path> isSibling,
    KnownLog.Finder site) {

  /** What a source is called among the hashes of records. */
  static long nameOf(Path source) {
    return FileRecord.hash(source.toAbsolutePath().normalize().toString());
  }

  /** Leaves out the sources that reach this very file by a link, or had it before it was moved. */
  Set<Long> apartFrom(OpenLog file) throws IOException {
    Set<Path> former = new HashSet<>();
    for (Map.Entry<Path, Position> other : positionsWith(file.start()).entrySet()) {
      Path path = other.getKey();
      if (!logsOf(file.path(), file.start(), file.inode(), path, other.getValue()).isEmpty()) {
        former.add(path);
      }
    }
    // A view, so that only the sources that have equal records are looked at.
    return Maps.filterValues(followed.byHash(), log -> !former.contains(log) && !isLive(log))
        .keySet();
  }

  private boolean isLive(Path log) {
    try {
      return Files.isSameFile(log, live.toAbsolutePath().normalize());
    } catch (IOException missing) {
      return false;
    }
  }

  /** Returns the logs as which other sources have read a file, before it got its present name. */
  List<NamedFile> formerLogsOf(Path file, FileStart start) throws IOException {
    long inode = OpenLog.inodeOf(file);
    List<NamedFile> logs = new ArrayList<>();
    for (Map.Entry<Path, Position> other : positionsWith(start).entrySet()) {
      logs.addAll(logsOf(file, start, inode, other.getKey(), other.getValue()));
    }
    return logs;
  }

  /** Returns whether a log now has another source's name, so that it is read there. */
  boolean haveTakenOver(Fingerprint start, FileProgress log, Opener opener) {
    for (Path other : others()) {
      try {
        if (FileStart.of(other).matches(start)
            && (!log.hasLast() || opener.hasLastLine(other, start, log))) {
          return true;
        }
      } catch (IOException notOursToReport) {
        // If it was the file that is sought, that is reported as gone.
      }
    }
    return false;
  }

  /** The same for a file that is known only by its inode. */
  boolean haveTakenOver(long inode) {
    return others().stream().anyMatch(other -> OpenLog.hasInode(other, inode));
  }

  private List<NamedFile> logsOf(
      Path file, FileStart start, long inode, Path other, Position theirs) throws IOException {
    List<NamedFile> logs = new ArrayList<>();
    for (NamedFile named : new FileHistory(theirs).logsOf(start)) {
      if (named.getInode() == inode
          || isRotationOf(other, file)
          || (isSibling.test(other) && hasLeft(other, named.getFile()))) {
        logs.add(named);
      }
    }
    return logs;
  }

  /** A file that had two names may have been read as one, and compressed as the other. */
  private boolean isRotationOf(Path source, Path file) {
    return Rotations.isRotationOf(source, file) && new Rotations(source, followed).isRotation(file);
  }

  /** A file that is compressed or copied to another name has a new inode there. */
  private boolean hasLeft(Path source, Fingerprint file) throws IOException {
    return FileStart.ifThere(source).filter(start -> start.matches(file)).isEmpty()
        && Rotations.startingWith(file, new Rotations(source, followed).list()).isEmpty();
  }

  /** Those of the other sources of this format that have read a file which began so. */
  private Map<Path, Position> positionsWith(FileStart start) throws IOException {
    Map<String, Path> others = followed.readersOf(start, site);
    others.remove(Positions.sourceName(format, live));
    others
        .entrySet()
        .removeIf(each -> !each.getKey().equals(Positions.sourceName(format, each.getValue())));
    Map<String, String> saved = others.isEmpty() ? Map.of() : site.positions(others.keySet());
    Map<Path, Position> positions = new HashMap<>();
    for (Map.Entry<String, Path> other : others.entrySet()) {
      positions.put(other.getValue(), Positions.parse(saved.getOrDefault(other.getKey(), "")));
    }
    return positions;
  }

  private List<Path> others() {
    Path own = live.toAbsolutePath().normalize();
    return followed.all().stream().filter(other -> !other.equals(own)).toList();
  }
}
