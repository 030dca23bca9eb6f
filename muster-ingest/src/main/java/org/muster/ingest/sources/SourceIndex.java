package org.muster.ingest.sources;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.progress.KnownLog;
import org.muster.ingest.sources.LinuxFiles.Writers;

/**
 * The logs that a site follows, indexed so that a follower need not look at all the others. It also
 * has what they share. Thread-safe.
 */
final class SourceIndex {
  final FolderCache folders = new FolderCache();
  final LeftFiles.Bound leftFiles = new LeftFiles.Bound();
  final Semaphore restingFiles = RestingFiles.descriptorsOfASite();
  final LongSupplier nanos;
  final Function<Path, Writers> writersOf;

  /** By the names of their bookmarks. One path may be followed in several formats. */
  private final Map<String, Path> logs = new HashMap<>();

  private final Map<Long, Path> byHash = new ConcurrentHashMap<>();

  /** Each bookmark is under its log's stem, since a rotation's name begins with that. */
  private final SetMultimap<Path, String> byStem = HashMultimap.create();

  private final SetMultimap<String, Fingerprint> filesRead = HashMultimap.create();
  private final SetMultimap<Fingerprint, String> readers = HashMultimap.create();
  private final Set<Integer> fingerprintLengths = new HashSet<>();
  private final Set<String> unloaded = new HashSet<>();
  private volatile int version;

  SourceIndex(LongSupplier nanos) {
    this(nanos, LinuxFiles::writersOf);
  }

  SourceIndex(LongSupplier nanos, Function<Path, Writers> writersOf) {
    this.nanos = nanos;
    this.writersOf = writersOf;
  }

  /** Returns false if another source follows the file in this format. */
  synchronized boolean claim(LogFormat format, Path file) {
    Path log = file.toAbsolutePath().normalize();
    String source = Positions.sourceName(format, log);
    if (logs.putIfAbsent(source, log) != null) {
      return false;
    }
    byHash.put(OtherSources.nameOf(log), log);
    byStem.put(stemOf(log), source);
    unloaded.add(source);
    version = version + 1;
    return true;
  }

  synchronized void release(LogFormat format, Path file) {
    Path log = file.toAbsolutePath().normalize();
    String source = Positions.sourceName(format, log);
    noteCommit(source, Position.getDefaultInstance());
    logs.remove(source);
    byStem.remove(stemOf(log), source);
    if (!withStem(stemOf(log)).contains(log)) {
      byHash.remove(OtherSources.nameOf(log));
    }
    version = version + 1;
  }

  /** Changes whenever a log is claimed or released. */
  int version() {
    return version;
  }

  /** A live view, by {@link OtherSources#nameOf}. Reading it takes no lock. */
  Map<Long, Path> byHash() {
    return byHash;
  }

  Collection<Path> all() {
    return byHash.values();
  }

  boolean contains(Path file) {
    return byHash.containsKey(OtherSources.nameOf(file));
  }

  /** Returns the logs of which a file could be a rotation, by the beginning of its name. */
  List<Path> withStemOf(Path file) {
    return FolderListing.beginnings(file)
        .flatMap(stem -> withStem(file.resolveSibling(stem)).stream())
        .toList();
  }

  /** Notes which files a source's bookmark now names. */
  synchronized void noteCommit(String source, Position position) {
    unloaded.remove(source);
    filesRead.removeAll(source).forEach(file -> readers.remove(file, source));
    if (logs.containsKey(source)) {
      for (NamedFile named : position.getNamedList()) {
        filesRead.put(source, named.getFile());
        readers.put(named.getFile(), source);
        fingerprintLengths.add(named.getFile().getLength());
      }
    }
  }

  /** Returns the logs that have had a file which began in this way, by their bookmarks' names. */
  synchronized Map<String, Path> readersOf(FileStart start, KnownLog.Finder site)
      throws IOException {
    if (!unloaded.isEmpty()) {
      Map<String, String> saved = site.positions(List.copyOf(unloaded));
      for (String source : List.copyOf(unloaded)) {
        noteCommit(source, Positions.parse(saved.getOrDefault(source, "")));
      }
    }
    Map<String, Path> found = new HashMap<>();
    fingerprintLengths.stream()
        .filter(length -> length <= start.bytes().size())
        .flatMap(length -> readers.get(start.fingerprint(length)).stream())
        .forEach(source -> found.put(source, logs.get(source)));
    return found;
  }

  private synchronized List<Path> withStem(Path stem) {
    return byStem.get(stem).stream().map(logs::get).toList();
  }

  private static Path stemOf(Path log) {
    return log.resolveSibling(Rotations.stemOf(log));
  }
}
