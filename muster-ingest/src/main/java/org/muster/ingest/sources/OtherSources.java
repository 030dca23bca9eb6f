package org.muster.ingest.sources;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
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
    Collection<Path> followed,
    Predicate<Path> isSibling,
    KnownLog.Finder site) {

  /** What a source is called among the hashes of records. */
  static long nameOf(Path source) {
    return FileRecord.hash(source.toAbsolutePath().normalize().toString());
  }

  /** Leaves out the sources that reach this very file by a link, or had it before it was moved. */
  Set<Long> apartFrom(OpenLog file) throws IOException {
    Set<Long> names = new HashSet<>();
    for (Map.Entry<Path, Position> other : positions().entrySet()) {
      Path path = other.getKey();
      if (!(Files.exists(path) && Files.exists(live) && Files.isSameFile(path, live))
          && logsOf(file.path(), file.start(), file.inode(), path, other.getValue()).isEmpty()) {
        names.add(nameOf(path));
      }
    }
    return names;
  }

  /** Returns the logs as which other sources have read a file, before it got its present name. */
  List<NamedFile> formerLogsOf(Path file, FileStart start) throws IOException {
    long inode = OpenLog.inodeOf(file);
    List<NamedFile> logs = new ArrayList<>();
    for (Map.Entry<Path, Position> other : positions().entrySet()) {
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
  boolean haveTakenOver(long inode) throws IOException {
    for (Path other : others()) {
      if (Files.exists(other) && OpenLog.inodeOf(other) == inode) {
        return true;
      }
    }
    return false;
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

  private Map<Path, Position> positions() throws IOException {
    Map<String, Path> others = new HashMap<>();
    others().forEach(other -> others.put(Positions.sourceName(format, other), other));
    Map<String, String> saved = others.isEmpty() ? Map.of() : site.positions(others.keySet());
    Map<Path, Position> positions = new HashMap<>();
    for (Map.Entry<String, Path> other : others.entrySet()) {
      positions.put(other.getValue(), Positions.parse(saved.getOrDefault(other.getKey(), "")));
    }
    return positions;
  }

  private List<Path> others() {
    long own = nameOf(live);
    return followed.stream().filter(other -> nameOf(other) != own).toList();
  }
}
