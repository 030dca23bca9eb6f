package org.muster.ingest.sources;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Row;
import org.muster.ingest.progress.KnownLog;
import org.muster.ingest.progress.Opening;
import org.muster.ingest.progress.Place;
import org.muster.ingest.progress.Progress;
import org.muster.ingest.progress.Trail;
import org.muster.ingest.sources.LogReading.Line;
import org.muster.ingest.sources.LogReading.Opener;
import org.muster.store.Bookmark;

/** One file of a followed log. It gives the rows of those lines that have not been stored. */
final class FollowedFile implements Closeable {
  private static final int LINES_PER_BATCH = 25_000;
  private static final int BYTES_PER_BATCH = 8 << 20;
  private static final Place START = Place.getDefaultInstance();

  /**
   * The next rows.
   *
   * @param records the hash of each row's line
   * @param atEnd they reach to the end of what has been written
   * @param known if it is not null, the file has turned out to be this log, and there are no rows.
   *     It must be opened again at that log's place
   */
  record Batch(List<Row> rows, List<Long> records, boolean atEnd, @Nullable KnownLog known) {}

  private final Opener opener;
  private final LogReading reading;
  private final Trail trail;
  private final Opening opening;
  private KnownLog log;

  /** Null once the new lines have begun. */
  private @Nullable Seam seam;

  private long rowsInDoubt;
  private Place last;

  private FollowedFile(Opener opener, LogReading reading, KnownLog log, @Nullable Seam seam)
      throws IOException {
    this.opener = opener;
    this.reading = reading;
    this.log = log;
    this.seam = seam;
    trail = new Trail(log.progress());
    last = log.progress().getLast();
    opening = new Opening(opener.format().kindOfLog());
  }

  /** Opens a file whose log is not known yet. Its first rows will tell. */
  static FollowedFile fromStart(Opener opener, Path file, Fingerprint start) throws IOException {
    return new FollowedFile(opener, opener.open(file, start, START), KnownLog.UNNAMED, null);
  }

  /** Opens a file at its log's last stored line. Returns null if that is not where it was. */
  static @Nullable FollowedFile atItsPlace(
      Opener opener, Path file, Fingerprint start, KnownLog log) throws IOException {
    Progress progress = finishedProgress(log, file);
    Trail trail = new Trail(progress);
    if (!progress.hasLast() || !hasLastLine(opener, file, start, progress.getLast(), trail)) {
      return null;
    }
    Seam seam = new Seam(trail, progress.getLast(), 0);
    return new FollowedFile(opener, opener.open(file, start, seam.place()), log, seam);
  }

  /** Opens a file at the last line that its log remembers. Returns null if it has none of them. */
  static @Nullable FollowedFile atItsSeam(Opener opener, Path file, Fingerprint start, KnownLog log)
      throws IOException {
    Optional<Seam> seam;
    try (LogReading whole = opener.open(file, start, START)) {
      seam = Seam.find(whole, new Trail(finishedProgress(log, file)), true);
    }
    return seam.isEmpty()
        ? null
        : new FollowedFile(opener, opener.open(file, start, seam.get().place()), log, seam.get());
  }

  static FollowedFile atItsEnd(Opener opener, Path file, Fingerprint start, KnownLog log)
      throws IOException {
    FollowedFile opened = new FollowedFile(opener, opener.open(file, start, START), log, null);
    try {
      opened.reading.skipToEnd();
      return opened;
    } catch (IOException e) {
      opened.close();
      throw e;
    }
  }

  static boolean givesRows(Opener opener, Path file, Fingerprint start) throws IOException {
    try (LogReading reading = opener.open(file, start, START)) {
      return reading.nextWithRows() != null;
    }
  }

  static boolean isOfOneTime(Opener opener, Path file, Fingerprint start) throws IOException {
    Set<Long> times = new HashSet<>();
    try (LogReading reading = opener.open(file, start, START)) {
      for (Line line = reading.nextWithRows();
          line != null && times.size() < 2;
          line = reading.nextWithRows()) {
        times.add(Trail.timeOf(line.rows().getFirst()));
      }
    }
    return times.size() == 1;
  }

  /**
   * Returns the bookmark which says that a file's lines up to an offset have been stored. It is
   * empty if they give no row, or if the site has as much of the log already.
   */
  static Optional<Bookmark> progressUpTo(
      Opener opener, Path path, Fingerprint start, long offset, SourceLogs logs)
      throws IOException {
    try (FollowedFile file = fromStart(opener, path, start)) {
      Line line = file.reading.nextUncounted(false);
      while (line != null && line.place().getOffset() < offset) {
        file.add(line);
        line = file.reading.nextUncounted(false);
      }
      if (file.trail.rows() == 0) {
        return Optional.empty();
      }
      file.log = logs.identify(file.opening, opener, path);
      boolean further = file.trail.rows() > file.log.progress().getRows();
      return further ? Optional.of(file.moveBookmark(logs)) : Optional.empty();
    }
  }

  OpenLog log() {
    return reading.log;
  }

  /** The rows that have been stored, and those that have been read since. */
  Trail trail() {
    return trail;
  }

  String name() {
    return log.name();
  }

  /** See {@link Opening#isOfOneDevice}. */
  boolean isOfOneDevice() {
    return opening.isOfOneDevice();
  }

  /** Returns the place of the last line that has given a row. */
  Place last() {
    return last;
  }

  /** Returns whether another file has this one's last stored line in the same place. */
  boolean goesOnIn(Path other) throws IOException {
    Fingerprint start = log().start().fingerprint();
    return trail.rows() > 0
        && Files.exists(other)
        && FileStart.of(other).matches(start)
        && hasLastLine(opener, other, start, last, trail);
  }

  Batch read(boolean ending, SourceStatus status, SourceLogs logs) throws IOException {
    RowList others = new RowList(status);
    List<Row> rows = new ArrayList<>();
    List<Long> records = new ArrayList<>();
    long limit = log().offset() + BYTES_PER_BATCH;
    boolean atEnd = false;
    for (int lines = 0;
        !atEnd && Math.max(lines, rows.size() / 2) < LINES_PER_BATCH && log().offset() < limit;
        lines++) {
      Line line = reading.next(ending, others);
      atEnd = line == null;
      if (line != null && isNew(line)) {
        add(line);
        rows.addAll(line.rows());
        records.addAll(Collections.nCopies(line.rows().size(), line.hash()));
      }
    }
    if (log.equals(KnownLog.UNNAMED) && !rows.isEmpty()) {
      log = logs.identify(opening, opener, log().path());
      if (!log.isNew()) {
        return new Batch(List.of(), List.of(), false, log);
      }
    }
    return new Batch(rows, records, atEnd, null);
  }

  /** Returns whether the last stored line has been found elsewhere than its log says. */
  boolean hasMoved() throws IOException {
    return !last.equals(log.progress().getLast());
  }

  /** Returns the bookmark to commit with the rows that have been read since the last one. */
  Bookmark moveBookmark(SourceLogs logs) {
    Bookmark bookmark =
        log.movedTo(trail.toProgress().setLast(last).setFollower(logs.follower()).build());
    log = new KnownLog(log.name(), bookmark.position());
    return bookmark;
  }

  /** Returns how many rows have been left out at the seam that may not have been stored. */
  long rowsInDoubt() {
    return seam == null ? rowsInDoubt : seam.rowsInDoubt();
  }

  /** Returns {@link #rowsInDoubt} if there are any, and then forgets them. */
  OptionalLong takeRowsInDoubt() {
    long rows = rowsInDoubt();
    rowsInDoubt = 0;
    return rows == 0 ? OptionalLong.empty() : OptionalLong.of(rows);
  }

  @Override
  public void close() throws IOException {
    reading.close();
  }

  private boolean isNew(Line line) {
    if (seam != null && seam.isNew(line, opener)) {
      rowsInDoubt = seam.rowsInDoubt();
      if (!seam.hasPassedTheEnd()) {
        trail.noteGap();
      }
      seam = null;
    } else if (seam != null && trail.endsWith(line.hash())) {
      last = line.place();
    }
    return seam == null;
  }

  private void add(Line line) {
    opening.addRecord(line.hash());
    for (Row row : line.rows()) {
      opening.addRow(line.text(), line.hash(), row);
      trail.add(line.hash(), row);
      if (line.afterPiece() != null) {
        trail.afterPiece(line.afterPiece());
      }
      last = line.place();
    }
  }

  static boolean hasLastLine(Opener opener, Path file, Fingerprint start, Place place, Trail trail)
      throws IOException {
    try (LogReading reading = opener.open(file, start, place)) {
      Line line = reading.nextUncounted(true);
      return line != null && trail.endsWith(line.hash());
    }
  }

  private static Progress finishedProgress(KnownLog log, Path file) throws IOException {
    Progress progress = log.progress();
    if (progress.getUnfinished()) {
      throw new IOException("an import of " + file + " has not ended; run it again if it failed");
    }
    return progress;
  }
}
