package org.muster.ingest.sources;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.lines.LineParser;
import org.muster.store.SiteStore;

/**
 * Reads a log as it grows, through rotations and restarts, and stores each line once.
 *
 * <p>Its {@link Position} is committed in the same transaction as the rows before it, and is its
 * only state. After any failure it starts again from there, just as it does after a crash.
 */
final class FileFollower implements Closeable {
  private static final int LINES_PER_BATCH = 25_000;
  private static final int BYTES_PER_BATCH = 8 << 20;

  private final Path live;
  private final Supplier<LineParser> parsers;
  private final SourceStatus status;
  private final Duration quietTime;
  private final Rotations rotations;
  private final Positions positions;
  private @Nullable Reading reading;
  private @Nullable Position betweenFiles;

  private static final class Reading {
    final OpenLog log;
    final LineParser parser;
    final Position.Builder position;
    long busyAtNanos = System.nanoTime();

    Reading(OpenLog log, LineParser parser, Position position) {
      this.log = log;
      this.parser = parser;
      this.position = position.toBuilder();
    }
  }

  /**
   * @param quietTime a renamed file is read on until it has not grown for this long, since its
   *     writer learns of a rotation only afterwards
   */
  FileFollower(
      Path live,
      Supplier<LineParser> parsers,
      SiteStore store,
      SourceStatus status,
      Duration quietTime) {
    this.live = live;
    this.parsers = parsers;
    this.status = status;
    this.quietTime = quietTime;
    rotations = new Rotations(live);
    positions = new Positions(live, rotations, store, status);
  }

  /** Stores one batch at most. Returns true if there may be more to read at once. */
  synchronized boolean step() throws IOException {
    try {
      if (reading == null) {
        reading = open();
      }
      return reading != null && read(reading);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Closes the file that is being read. The next step continues from the committed position. */
  @Override
  public synchronized void close() throws IOException {
    Reading last = reading;
    reading = null;
    betweenFiles = null;
    if (last != null) {
      last.log.close();
    }
  }

  private @Nullable Reading open() throws IOException {
    Position position = betweenFiles != null ? betweenFiles : positions.committed();
    Optional<FileStart> liveStart =
        Files.exists(live) ? Optional.of(FileStart.of(live)) : Optional.empty();
    if (position.hasFile()) {
      Fingerprint wanted = position.getFile();
      Optional<Path> found =
          liveStart.filter(start -> start.matches(wanted)).isPresent()
                  && Files.size(live) >= position.getOffset()
              ? Optional.of(live)
              : rotations.find(wanted).map(Rotations.Rotated::path);
      if (found.isPresent()) {
        return open(found.get(), wanted, position);
      }
      status.malformed(
          live + ":" + position.getLines(),
          new MalformedException(DropReason.TRUNCATED, "the file is gone, with any later lines"));
      position = positions.finished(position);
      positions.commit(new RowList(status), position);
    }
    betweenFiles = position;
    Optional<Rotations.Rotated> unread = rotations.nextUnread(position, liveStart);
    if (unread.isPresent()) {
      return open(unread.get().path(), unread.get().start().fingerprint(), position);
    }
    if (liveStart.isEmpty()) {
      throw new IOException("there is no file " + live);
    }
    boolean empty = liveStart.get().bytes().isEmpty();
    return empty ? null : open(live, liveStart.get().fingerprint(), position);
  }

  private Reading open(Path file, Fingerprint expected, Position position) throws IOException {
    OpenLog log = new OpenLog(file, position.getOffset());
    if (!log.start().matches(expected)) {
      log.close();
      throw new IOException(file + " was rotated while it was being opened");
    }
    LineParser parser = parsers.get();
    parser.accept(position.getHeader(), file::toString, new RowList(status));
    return new Reading(log, parser, position);
  }

  private boolean read(Reading current) throws IOException {
    OpenLog log = current.log;
    boolean isLive = log.isStillAt(live);
    boolean ending = !isLive && isLeftBehind(current);
    List<String> lines = new ArrayList<>();
    boolean atEnd = readLines(log, ending, lines);
    if (log.wasTruncated() || (isLive && log.isShorterThanRead())) {
      close();
      return true;
    }
    RowList batch = parse(current, lines);
    if (!lines.isEmpty() || isLive) {
      current.busyAtNanos = System.nanoTime();
    }
    Position position =
        current
            .position
            .setFile(log.start().fingerprint())
            .setOffset(log.offset())
            .setHeader(current.parser.header().orElse(""))
            .build();
    if (ending && atEnd) {
      positions.commit(batch, positions.finished(position));
      close();
      return true;
    }
    if (!batch.rows.isEmpty()) {
      positions.commit(batch, position);
    }
    return !atEnd;
  }

  /**
   * Returns whether the writer has moved on, which means that it has written to the new file and
   * leaves this one alone.
   */
  private boolean isLeftBehind(Reading current) throws IOException {
    boolean quiet = System.nanoTime() - current.busyAtNanos >= quietTime.toNanos();
    long idleMillis = System.currentTimeMillis() - current.log.modifiedMillis();
    boolean old = !current.log.path().equals(live) && idleMillis > quietTime.toMillis();
    return (quiet || old) && Files.exists(live) && Files.size(live) > 0;
  }

  /** Returns whether it came to the end of what has been written. */
  private boolean readLines(OpenLog log, boolean ending, List<String> lines) throws IOException {
    long limit = log.offset() + BYTES_PER_BATCH;
    while (lines.size() < LINES_PER_BATCH && log.offset() < limit) {
      String line;
      try {
        line = ending ? log.lines().nextOrRest() : log.lines().next();
      } catch (EOFException cutShort) {
        if (!ending || !Rotations.isSettled(log.modifiedMillis())) {
          throw cutShort;
        }
        status.malformed(
            log.path().toString(),
            new MalformedException(DropReason.TRUNCATED, "a broken archive"));
        return true;
      }
      if (line == null) {
        return true;
      }
      lines.add(line);
    }
    return false;
  }

  private RowList parse(Reading current, List<String> lines) {
    RowList batch = new RowList(status);
    Supplier<String> place = () -> current.log.path() + ":" + current.position.getLines();
    for (String line : lines) {
      current.position.setLines(current.position.getLines() + 1);
      current.parser.accept(line, place, batch);
    }
    return batch;
  }
}
