package org.muster.ingest.sources;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.ingest.progress.FileRecord;

/** The files of a pattern's folder at one moment, sorted into logs and their rotations. */
final class FolderListing {
  private static final CharMatcher SEPARATOR = CharMatcher.anyOf("-._");

  private final Map<Path, BasicFileAttributes> files = new HashMap<>();

  /** Each log is under its name and its stem, since a rotation's name begins with one of those. */
  private final SetMultimap<String, Path> logs = HashMultimap.create();

  private final ListMultimap<Path, Path> filesByLog = ArrayListMultimap.create();

  /**
   * @param known the logs of all the site's sources
   * @param sinceMillis a rotation that is newer shows that there was a log, though that has gone
   */
  FolderListing(Path folder, Predicate<Path> fits, Collection<Path> known, long sinceMillis)
      throws IOException {
    for (Path file : MoreFiles.listFiles(folder)) {
      try {
        files.put(file, Files.readAttributes(file, BasicFileAttributes.class));
      } catch (IOException e) {
        if (fits.test(file) && !(e instanceof NoSuchFileException) && !Files.isSymbolicLink(file)) {
          throw e;
        }
      }
    }
    files.values().removeIf(file -> !file.isRegularFile());
    known.stream().filter(log -> folder.equals(log.getParent())).forEach(this::addLog);
    for (Path file :
        ImmutableList.sortedCopyOf(comparingInt(FolderListing::lengthOf), files.keySet())) {
      Optional<Path> log = logOf(file);
      if (log.isEmpty() && fits.test(file)) {
        log = Optional.of(file);
      } else if (!fits.test(file) && modifiedMillis(file) > sinceMillis) {
        log = log.or(() -> logFitting(file, fits));
      }
      log.ifPresent(
          found -> {
            addLog(found);
            filesByLog.put(found, file);
          });
    }
  }

  /** Returns the name in a pattern that a file would be a rotation of, or else its own. */
  static Optional<Path> logFitting(Path file, Predicate<Path> fits) {
    return Stream.concat(
            beginnings(file)
                .map(file::resolveSibling)
                .filter(name -> Rotations.isRotationOf(name, file)),
            Stream.of(file))
        .filter(fits)
        .findFirst();
  }

  /** Returns whether a name has a file or an archive, or is that of a known log or its rotation. */
  boolean accountsFor(Path name) {
    return logOf(name).isPresent()
        || files.keySet().stream().anyMatch(file -> Rotations.isSameFile(file, name));
  }

  boolean has(Path file) {
    return files.containsKey(file);
  }

  /** Those that have a live file or a rotation. */
  Set<Path> logs() {
    return filesByLog.keySet();
  }

  /** Changes whenever one of the log's files does. It is never 0. */
  long stampOf(Path log) {
    return stampOfAll(filesByLog.get(log));
  }

  /** The same, without the live file. */
  long stampOfRotations(Path log) {
    return stampOfAll(filesByLog.get(log).stream().filter(file -> !file.equals(log)).toList());
  }

  private long stampOfAll(List<Path> some) {
    long stamp = 0;
    for (Path file : some) {
      BasicFileAttributes now = requireNonNull(files.get(file));
      stamp +=
          FileRecord.hash(
              file
                  + " "
                  + now.size()
                  + " "
                  + now.lastModifiedTime().to(NANOSECONDS)
                  + " "
                  + now.fileKey());
    }
    return stamp | 1;
  }

  OptionalLong writtenMillis(Path log) {
    return filesByLog.get(log).stream().mapToLong(this::modifiedMillis).max();
  }

  private long modifiedMillis(Path file) {
    return requireNonNull(files.get(file)).lastModifiedTime().toMillis();
  }

  /** Returns whether any of the log's rotations passes a test. */
  boolean hasRotation(Path log, Predicate<Path> test) {
    return filesByLog.get(log).stream().anyMatch(file -> !file.equals(log) && test.test(file));
  }

  private void addLog(Path log) {
    logs.put(Rotations.nameOf(log), log);
    logs.put(Rotations.stemOf(log), log);
  }

  private Optional<Path> logOf(Path file) {
    return logs.containsEntry(Rotations.nameOf(file), file)
        ? Optional.of(file)
        : beginnings(file)
            .flatMap(beginning -> logs.get(beginning).stream())
            .filter(log -> Rotations.isRotationOf(log, file))
            .max(comparingInt(FolderListing::lengthOf));
  }

  static Stream<String> beginnings(Path file) {
    String name = Rotations.nameOf(file);
    return IntStream.range(1, name.length())
        .filter(end -> SEPARATOR.matches(name.charAt(end)))
        .mapToObj(end -> name.substring(0, end));
  }

  private static int lengthOf(Path file) {
    return file.toString().length();
  }
}
