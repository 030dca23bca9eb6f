package org.muster.ingest.sources;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The files that a log has been rotated into: conn.log.1, conn.log-20270104.gz, conn.2027.log. */
final class Rotations {
  /** A file that cannot be unpacked is assumed to be still under compression for this long. */
  private static final Duration TIME_TO_COMPRESS = Duration.ofMinutes(1);

  record Rotated(Path path, long modifiedMillis, FileStart start) {}

  private final Path live;
  private final Pattern names;

  Rotations(Path live) {
    this.live = live.toAbsolutePath();
    String name = Pattern.quote(String.valueOf(live.getFileName()));
    String stem = Pattern.quote(MoreFiles.getNameWithoutExtension(live));
    names =
        Pattern.compile(
            name + "[-._](\\d.*|old|bak|gz)|" + stem + "[-.]\\d{4}.*|" + stem + "\\.\\d\\d?[-:].*");
  }

  /** Returns a time that is later than that of every rotated file that exists now. */
  long horizonMillis() throws IOException {
    return list(0).stream().mapToLong(file -> file.modifiedMillis() + 1).max().orElse(0);
  }

  /**
   * Finds where a file has been rotated to. While it is being compressed there are two copies, and
   * the older is complete.
   */
  Optional<Rotated> find(Fingerprint file) throws IOException {
    return list(0).stream().filter(rotated -> rotated.start().matches(file)).findFirst();
  }

  /**
   * Returns the oldest rotated file that has not been read. It skips a copy of the live file,
   * because the live file is read instead.
   */
  Optional<Rotated> nextUnread(Position position, Optional<FileStart> liveStart)
      throws IOException {
    return list(position.getHorizonMillis()).stream()
        .filter(rotated -> !rotated.start().bytes().isEmpty())
        .filter(rotated -> !isFinished(rotated.start(), position))
        .filter(
            rotated ->
                liveStart.filter(now -> now.matches(rotated.start().fingerprint())).isEmpty())
        .findFirst();
  }

  private static boolean isFinished(FileStart start, Position position) {
    return position.getFinishedList().stream().anyMatch(start::matches);
  }

  private List<Rotated> list(long sinceMillis) throws IOException {
    List<Rotated> found = new ArrayList<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            live.resolveSibling("."),
            file -> names.matcher(String.valueOf(file.getFileName())).matches())) {
      for (Path file : files) {
        long modified = Files.getLastModifiedTime(file).toMillis();
        if (modified >= sinceMillis && Files.isRegularFile(file)) {
          startOf(file, modified).ifPresent(start -> found.add(new Rotated(file, modified, start)));
        }
      }
    }
    found.sort(Comparator.comparingLong(Rotated::modifiedMillis).thenComparing(Rotated::path));
    return found;
  }

  private static Optional<FileStart> startOf(Path file, long modifiedMillis) throws IOException {
    try {
      return Optional.of(FileStart.of(file));
    } catch (IOException e) {
      if (Files.exists(file) && isSettled(modifiedMillis)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  static boolean isSettled(long modifiedMillis) {
    return System.currentTimeMillis() - modifiedMillis > TIME_TO_COMPRESS.toMillis();
  }
}
