package org.muster.ingest.sources;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Flow;
import org.muster.ingest.progress.FileProgress;
import org.muster.ingest.progress.FileRecord;
import org.muster.ingest.progress.KnownLog;
import org.muster.ingest.progress.RecordDraft;
import org.muster.ingest.sources.LogReading.Line;
import org.muster.ingest.sources.LogReading.Opener;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/** One file of a followed log. It gives the records that come after its bookmark. */
final class FollowedFile implements Closeable {
  private static final int LINES_PER_BATCH = 25_000;
  private static final int BYTES_PER_BATCH = 8 << 20;

  /**
   * The next records.
   *
   * @param atEnd they reach to the end of what has been written
   */
  record Batch(List<FileRecord> records, List<Flow> openFlows, boolean atEnd, Delivery delivery) {}

  private final LogReading reading;
  private final FileProgress.Builder progress;
  private final Holes holes;
  private KnownLog known;
  private long peekedUpTo;
  private @Nullable Line halfLine;
  private final List<HalfLine> ended = new ArrayList<>();

  FollowedFile(LogReading reading, KnownLog known, FileProgress progress) {
    this.reading = reading;
    this.known = known;
    this.progress = progress.toBuilder();
    holes = new Holes(progress);
  }

  /** Opens a file as a new log. The site will tell which of its records it has. */
  static FollowedFile fromStart(
      Opener opener, Path file, Fingerprint start, boolean isNewSinceUpgrade) throws IOException {
    return new FollowedFile(
        opener.open(file, start),
        KnownLog.fresh(),
        FileProgress.newBuilder().setNewSinceUpgrade(isNewSinceUpgrade).build());
  }

  /** Opens a file after a log's last stored line. Empty if that is not where it was. */
  static Optional<FollowedFile> resume(
      Opener opener, Path file, Fingerprint start, KnownLog known, FileProgress progress)
      throws IOException {
    return opener
        .openAfter(file, start, progress)
        .map(reading -> new FollowedFile(reading, known, progress));
  }

  OpenLog log() {
    return reading.log;
  }

  KnownLog known() {
    return known;
  }

  /** With the records that have been read since the last bookmark. */
  FileProgress progress() {
    return progress.clearHoles().addAllHoles(holes.all()).build();
  }

  /**
   * @param ending nothing more will be written, so the last line need not have its newline
   * @param history knows the malformed lines that have their gap already
   */
  Batch read(boolean ending, FileHistory history, SourceStatus status, String writer)
      throws IOException {
    return nextBatch(ending, history, reading.reportTo(status, writer));
  }

  Map<String, Boolean> mappingMatches() {
    return reading.mappingMatches();
  }

  private Batch nextBatch(boolean ending, FileHistory history, Delivery delivery)
      throws IOException {
    long gapsFrom = history.malformedOffsetIn(log().start());
    List<HalfLine> halves = history.halfLinesIn(log().start());
    List<FileRecord> records = new ArrayList<>();
    long limit = log().offset() + BYTES_PER_BATCH;
    int rows = 0;
    for (int lines = 0;
        Math.max(lines, rows / 2) < LINES_PER_BATCH && log().offset() < limit;
        lines++) {
      Line line = reading.next(ending);
      if (line == null) {
        if (!records.isEmpty()) {
          records.add(reading.checkZone(records.removeLast()));
        }
        if (!keepsNextNumber()) {
          readFillings(ending, records);
        }
        return new Batch(records, reading.takeOpenFlows(), true, delivery);
      }
      holes.pass(line.place().getOffset(), log().zerosBeforeLastLine(), line.text());
      FileRecord record = line.record();
      if (line.place().getOffset() < gapsFrom) {
        var _ = reading.takeGaps(0);
      }
      halfLine = record == null && reading.lastLineWasHalf() ? line : null;
      if (record != null) {
        for (HalfLine half : halves) {
          if (begins(half, line) && reading.lastLineWasSound()) {
            ended.add(half);
          }
        }
        if (!wasStoredCut(record)) {
          records.add(record);
        }
        rows += record.possibleRows().size();
        progress.clearCutRecord();
        advance(line, record);
      }
    }
    return new Batch(records, reading.takeOpenFlows(), false, delivery);
  }

  /** A last line that has been stored, and may yet grow, must keep its number. */
  private boolean keepsNextNumber() {
    return progress.getCutRecord() != 0 && log().restSoFar() != null;
  }

  /** Returns the gap of any lines in holes that must wait for the last line's end. */
  List<Gap> waitingFillings() throws IOException {
    return keepsNextNumber() && holes.haveFillings(log())
        ? List.of(
            new Gap(null, log().bornMillis(), log().writtenMillis(), GapCause.NOT_STORED, null)
                .and(
                    Arrears.linesAfter(
                        progress.getNewestMillis(),
                        System.currentTimeMillis(),
                        GapCause.NOT_STORED)))
        : List.of();
  }

  private void readFillings(boolean ending, List<FileRecord> records) throws IOException {
    for (Holes.Filling filling : holes.takeFillings(log(), ending)) {
      Line line = reading.parse(filling);
      FileRecord record = line.record();
      if (record == null) {
        continue;
      }
      records.add(record);
      if (progress.hasLast() && filling.offset() < progress.getLast().getOffset()) {
        progress.setRecords(record.number() + 1);
      } else {
        advance(line, record);
      }
    }
  }

  private static boolean begins(HalfLine half, Line line) {
    return half.getOffset() == line.place().getOffset()
        && half.getLength() <= line.text().length()
        && half.getHash() == FileRecord.hash(line.text().substring(0, half.getLength()));
  }

  /**
   * Returns the gap of the malformed lines that have been read since the last record. If that is
   * just half a line, the history notes it.
   */
  List<Gap> takeGaps(FileHistory history) throws IOException {
    List<Gap> gaps = reading.takeGaps(log().writtenMillis());
    if (halfLine != null && !gaps.isEmpty()) {
      HalfLine half =
          HalfLine.newBuilder()
              .setFile(log().start().fingerprint())
              .setOffset(halfLine.place().getOffset())
              .setLength(halfLine.text().length())
              .setHash(FileRecord.hash(halfLine.text()))
              .setFromMillis(gaps.getLast().fromMillis())
              .setToMillis(gaps.getLast().toMillis())
              .build();
      if (gapOf(half).equals(gaps.getLast())) {
        history.note(half);
      }
    }
    return gaps;
  }

  /** Takes the half lines that were found whole from the history. Store their records first. */
  List<Gap> takeFilledGaps(FileHistory history) {
    ended.forEach(history::forget);
    List<Gap> filled = ended.stream().map(half -> gapOf(half).filled()).toList();
    ended.clear();
    return filled;
  }

  private static Gap gapOf(HalfLine half) {
    return new Gap(null, half.getFromMillis(), half.getToMillis(), GapCause.MALFORMED, 1L);
  }

  /** A parser learns from each line, so it must not see one again and again. */
  boolean isNewLastLine(String rest) {
    return log().offset() + rest.length() > peekedUpTo;
  }

  /** Parses the last line, which lacks its newline. The bookmark stays before it. */
  RecordDraft peekAt(String rest) {
    peekedUpTo = log().offset() + rest.length();
    return reading.peekAt(rest, progress.getNewestMillis());
  }

  boolean wasStoredCut(FileRecord record) {
    return progress.getCutRecord() != 0 && progress.getCutRecord() == nameOf(record);
  }

  void noteCut(FileRecord record) {
    progress.setCutRecord(nameOf(record));
  }

  private static long nameOf(FileRecord record) {
    return FileRecord.hash(record.text()) + record.number();
  }

  /** Returns the bookmark to commit with the records that have been read since the last one. */
  Bookmark moveBookmark() {
    Bookmark bookmark = known.movedTo(progress());
    known = new KnownLog(known.name(), bookmark.position());
    return bookmark;
  }

  @Override
  public void close() throws IOException {
    reading.close();
  }

  private void advance(Line line, FileRecord record) {
    long hash = FileRecord.hash(line.text());
    boolean hasAnotherTime =
        progress.hasLast() && record.timeMillis() != progress.getNewestMillis();
    progress
        .setBeyondRetries(progress.getBeyondRetries() || hasAnotherTime || !record.mayBeRetried())
        .setFirstHash(progress.hasLast() ? progress.getFirstHash() : hash)
        .setLast(line.place())
        .setLastHash(hash)
        .setRecords(record.number() + 1)
        .setNewestMillis(RecordDraft.newerOf(progress.getNewestMillis(), record.timeMillis()));
  }
}
