package org.muster.ingest.files;

import static java.util.Objects.requireNonNullElse;

import com.google.common.io.CountingInputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.LogRow;
import org.muster.core.schema.Row;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.RecordTally;
import org.muster.ingest.Setting;
import org.muster.ingest.lines.AssumedZone;
import org.muster.ingest.lines.ImportedTimes;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.progress.Admitted;
import org.muster.ingest.progress.BlocklistNotes;
import org.muster.ingest.progress.CaptureRuns;
import org.muster.ingest.progress.FileRecord;
import org.muster.ingest.progress.FormerLog;
import org.muster.ingest.progress.ImportedRecords;
import org.muster.ingest.progress.KnownLog;
import org.muster.ingest.progress.ListEndings;
import org.muster.ingest.progress.ListWording;
import org.muster.ingest.progress.RecordBatch;
import org.muster.ingest.totals.FileSpan;
import org.muster.ingest.totals.RunningTotal;
import org.muster.ingest.totals.TotalsBatch;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.Remark;
import org.muster.store.batches.Remarks;
import org.muster.store.errors.BadRowException;

/** Decodes files where they lie, and sends their records to a peer. */
public final class Importer implements RecordSink {
  public static final Path STANDARD_INPUT = Path.of("/dev/stdin");
  private static final int PROBLEMS_SHOWN_FOR_A_REASON = 10;

  /** The kind of the log that has the rows to which a default action gave their verdict. */
  static final String SUPPLEMENTS = "supplements";

  /** The peer that takes the records. */
  public interface Site extends KnownLog.Finder {
    Admitted send(RecordBatch batch) throws IOException;

    /** Sends the file of a {@link Replacement}. */
    Admitted replace(Path request) throws IOException;

    void replaceBlocklist(byte[] csv, BlocklistNotes notes) throws IOException;
  }

  private final LogFormat format;
  private final Site site;
  private final Consumer<String> problems;
  private final LogFiles reader;
  private final Lookahead lookahead;
  private final RecordTally tally = new RecordTally();
  private final ImportedBlocklist blocklist = new ImportedBlocklist();
  private final ImportedCaptures captures = new ImportedCaptures();
  private final DifferingBatches differing = new DifferingBatches();
  private final Set<Setting> advised = EnumSet.noneOf(Setting.class);
  private final Set<Path> files = new LinkedHashSet<>();

  /** The finished logs, with their files' last changes. */
  private final Map<ImportedLog, Long> unsentGaps = new LinkedHashMap<>();

  private @Nullable LineOptions reading;
  private boolean mapHasMatched;
  private @Nullable Replacement replacement;
  private long withdrawnRows;

  /** What every batch of the present file says. */
  private final RecordBatch.Builder about =
      RecordBatch.newBuilder()
          .setImportId(HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits(), 12));

  private volatile CountingInputStream file =
      new CountingInputStream(InputStream.nullInputStream());
  private volatile long bytesOfEarlierFiles;
  private long rowsRead;
  private @Nullable Row firstRow;
  private long changedRecords;
  private long doubtfulCopies;
  private boolean unterminated;
  private boolean hasGaps;
  private boolean siteHasAList;
  private boolean tablesLackEntries;
  private @Nullable ListEndings endings;
  private ListWording wording = new ListWording();
  private ImportedLog log;

  /** A log of their own, so that a later import with the option adds just these rows. */
  private ImportedLog supplements;

  /** Likewise for an earlier file's data, so that a file's log does not depend on other files. */
  private ImportedLog lateRecords;

  private boolean late;
  private final ImportedTotals totals = new ImportedTotals(this::sendTotals);
  private String text = "";

  /** Of the present record. */
  private boolean lacksZone;

  private long writtenMillis;

  /** Of the present file's rows. */
  private LongSummaryStatistics times = new LongSummaryStatistics();

  private boolean lostRecords;
  private int rowsOfText;
  private int copiesOfText;
  private String datagram = "";
  private int rowsOfDatagram;

  /**
   * @param problems hears of the first few malformed records of each reason, and of logs that give
   *     no row
   */
  public Importer(LogFormat format, Site site, Consumer<String> problems) {
    this.format = format;
    this.site = site;
    this.problems = problems;
    reader = new LogFiles(format, this);
    lookahead = new Lookahead(format);
    about.setMayBeReworded(
        format == LogFormat.NFDUMP || (format.isTable() && format != LogFormat.AWS_VPC));
    log = new ImportedLog(about.build(), 0, this::send);
    supplements = log;
    lateRecords = log;
  }

  /** Names the import, so that it can be undone. */
  public String id() {
    return about.getImportId();
  }

  /** Has the site only say what it would store. The files are not compared with each other. */
  public void onlyTry() {
    about.setDryRun(true);
  }

  /**
   * Stores nothing until {@link #finish}, which puts the records in the place of their old rows.
   */
  public void gatherIn(Replacement request) {
    replacement = request;
    about.setDryRun(true).setReplaces(true);
  }

  /** Returns how many old rows a replacement has taken away. */
  public long withdrawnRows() {
    return withdrawnRows;
  }

  /** Names all the files that will be read, any of which may have a rare field of the map. */
  public void willRead(List<Path> paths) {
    files.addAll(paths);
  }

  /** Names the device that wrote the files, so that no other's records are taken for copies. */
  public void nameDevice(String device) {
    about.setDevice(device);
  }

  /** Says which router sent the raw NetFlow messages, which do not say so themselves. */
  public void nameExporter(IpAddress address) {
    reader.nameExporter(address.toString());
    lookahead.nameExporter(address.toString());
  }

  /** Returns the counts so far. They may be read while the import runs. */
  public RecordTally tally() {
    return tally;
  }

  /** Returns how many records were left out though the site has them with other values. */
  public long changedRecords() {
    return changedRecords;
  }

  /** Returns how many rows were left out as copies, though their file differed further on. */
  public long doubtfulCopies() {
    return doubtfulCopies;
  }

  /** Returns each {@code column=field} of the mapping whose field no record has had. */
  public List<String> unmatchedMappings() {
    return reader.unmatchedMappings();
  }

  /** Shows what the options make of a record. */
  public Optional<Row> firstRow() {
    return Optional.ofNullable(firstRow);
  }

  /** After a dry run, returns the batches that must go if those records are to be replaced. */
  List<Long> batchesToReplace() throws IOException {
    return differing.batches();
  }

  /**
   * Returns roughly how many bytes of the files have been read, before decompression. It may be
   * called while the import runs.
   */
  public long bytesRead() {
    return bytesOfEarlierFiles + file.getCount();
  }

  public void read(Path path, LineOptions options) throws IOException {
    long rowsBefore = rowsRead;
    int listedBefore = blocklist.rows();
    long unreadableBefore = tally.unreadable();
    wording = new ListWording();
    bytesOfEarlierFiles = bytesRead();
    unterminated = false;
    lacksZone = false;
    hasGaps = false;
    reading = options;
    times = new LongSummaryStatistics();
    lostRecords = false;
    files.add(path);
    about.setFile(path.toAbsolutePath().normalize().toString());
    about.setTimeZone(options.clock().getZone().getId()).setTimeFields(format.timeFields(options));
    if (format == LogFormat.BLOCKLIST && endings == null) {
      String marks = site.positions(List.of(ListEndings.OF_IMPORTS)).get(ListEndings.OF_IMPORTS);
      siteHasAList = marks != null;
      endings = new ListEndings(marks == null ? "" : marks);
    }
    // Another user's pipe cannot be opened by its name.
    boolean isPipedIn = path.equals(STANDARD_INPUT) && !Files.isRegularFile(path);
    try (InputStream in =
        isPipedIn ? new FileInputStream(FileDescriptor.in) : Files.newInputStream(path)) {
      file = new CountingInputStream(in);
      readOpen(path, options);
    }
    if (endings != null) {
      endings.checkIsAList(path, wording, siteHasAList);
      FileRecord last = log.end(true);
      endings.finishFile(path, unterminated, last == null ? List.of() : last.remarks(), this);
    } else if (wording.hasEntries() || rowsRead == rowsBefore) {
      tablesLackEntries |= tally.unreadable() > unreadableBefore;
    }
    if (reader.endsInAnOpenValue()) {
      problems.accept(
          path
              + ": the last line has no newline, and was taken as whole. If the file is cut, import it again when it is complete.");
    }

    if ((format.isLineLog() || lostRecords) && rowsRead == rowsBefore) {
      problems.accept(path + ": no line of it gave a row");
    }
    if (hasGaps) {
      problems.accept(
          path
              + ": it shows that some records never reached it. Answers about those times will say so.");
    }
    checkZone(options.clock().millis());
    boolean cut = (unterminated && format.isLineLog()) || reader.endsInAnOpenValue();
    log.finish(cut);
    supplements.finish(cut && rowsOfText > 0);
    lateRecords.finish(false);
    doubtfulCopies += log.doubtfulCopies() + supplements.doubtfulCopies();
    totals.flush();
    for (CaptureRuns runs : captures.endFile()) {
      site.send(
          about
              .clone()
              .setLog(UUID.randomUUID().getLeastSignificantBits())
              .setCaptures(runs)
              .setMayBeRedated(reader.mayBeRedated())
              .build());
    }
    // A list's bad rows are a gap of that list alone, which goes with it.
    if (format != LogFormat.BLOCKLIST && blocklist.rows() == listedBefore) {

      // A table may be sorted by anything, so a lost row's neighbours do not date it.
      if (lostRecords && format.isTable() && times.getCount() > 0) {
        long lag = Gap.LONGEST_LAG.toMillis();
        log.missing(new Gap(null, times.getMin(), times.getMax() + lag, GapCause.MALFORMED, 0L));
      }
      unsentGaps.put(log, Files.getLastModifiedTime(path).toMillis());
    }
    // A command that gives no row has imported nothing, as its operator is told.
    if (rowsRead > blocklist.rows() || hasGaps) {
      for (Map.Entry<ImportedLog, Long> unsent : unsentGaps.entrySet()) {
        unsent.getKey().sendGaps(unsent.getValue());
      }
      unsentGaps.clear();
    }
    differing.finishFile();
  }

  /** Replaces the blocklist, if the files held one, with the union of them all. */
  public void finish() throws IOException {
    log = newLog(format.kindOfLog(), 0);
    lateRecords = log;
    reader.finish();
    log.finish(false);
    log.sendGaps(0);
    if (replacement != null) {
      differing.finishFile();
      count(site.replace(replacement.finish(batchesToReplace())));
    }
    if (format != LogFormat.BLOCKLIST && blocklist.rows() == 0) {
      return;
    }
    ListEndings ends = endings == null ? new ListEndings("") : endings;
    if (tablesLackEntries) {
      ends.noteLostEntries();
    }
    if (!about.getDryRun()) {
      site.replaceBlocklist(
          blocklist.finish(),
          BlocklistNotes.newBuilder()
              .setImportId(id())
              .setFile(about.getFile())
              .setHeld(Remarks.encode(ends.held()))
              .setMarks(ends.marks())
              .build());
    }
    tally.addStored(blocklist.rows());
    tally.addHeld(ends.held().size());
  }

  @Override
  public void begin(Supplier<String> record) {
    text = record.get();
    wording.begin(text);
    lacksZone = false;
    rowsOfText = 0;
    copiesOfText = 0;
    beginIn(present(), text);
  }

  @Override
  public void datagram(Supplier<String> header) {
    datagram = header.get();
    rowsOfDatagram = 0;
  }

  @Override
  public void afterPiece(String line) {
    present().afterPiece(line);
  }

  @Override
  public void late(boolean fromEarlierFile) {
    late = fromEarlierFile;
  }

  @Override
  public void unterminated() {
    unterminated = true;
    endRecord(log);
  }

  @Override
  public void row(Row row) {
    rowsRead++;
    firstRow = firstRow == null ? row : firstRow;
    if (row.table() == Table.BLOCKLIST) {
      wording.entry();
      blocklist.add(row);
      return;
    }
    noteTime(row);
    if (format == LogFormat.SFLOW) {
      // One text stands for all the samples of a raw file, which may grow.
      beginIn(log, text + " " + (rowsOfText + copiesOfText));
      if (rowsOfText > rowsOfDatagram || !datagram.equals(text)) {
        log.nameSample(datagram + " " + rowsOfDatagram, text + " " + rowsOfText);
      }
      rowsOfText++;
      rowsOfDatagram++;
    }
    present().row(row);
  }

  @Override
  public void openFlow(Flow report) {
    rowsRead++;
    log.openFlow(report);
  }

  private void noteTime(Row row) {
    if (row instanceof LogRow record) {
      times.accept(record.timeMillis());
      writtenMillis = record.timeMillis() + requireNonNullElse(record.durationMillis(), 0);
    }
  }

  @Override
  public void supplement(Row row) {
    noteTime(row);
    rowsOfText++;
    beginIn(supplements, text);
    supplements.row(row);
  }

  @Override
  public void remark(Remark remark) {
    rowsRead += remark instanceof HeldRecord ? 1 : 0;
    wording.held(remark);
    hasGaps |=
        remark instanceof Gap gap
            && gap.cause() != GapCause.ASSUMED_TIME
            && gap.cause() != GapCause.ASSUMED_DIRECTION;
    present().remark(remark);
  }

  @Override
  public void notCaptured() {
    hasGaps = true;
    log.notCaptured();
  }

  @Override
  public void missing(Gap gap) {
    hasGaps = true;
    log.missing(gap);
  }

  /** An exporter's flows are refused, since a second import can give them their right rows. */
  @Override
  public void lacks(String sender, Setting setting) {
    if (setting.isOfExporters()) {
      throw new UncheckedIOException(
          new IOException(
              "Cannot import %s: %s. Then import it again; no row will count twice."
                  .formatted(about.getFile(), setting.adviceForImport(sender))));
    }
    if (setting == Setting.TIME_ZONE) {
      lacksZone = true;
    } else {
      advise(setting);
    }
  }

  private void advise(Setting setting) {
    if (advised.add(setting)) {
      problems.accept(about.getFile() + ": " + setting.adviceForImport(""));
    }
  }

  /** Gives the file's last record a doubt if it names no zone, and is far from its last change. */
  private void checkZone(long changedMillis) {
    Gap doubt = lacksZone ? AssumedZone.ofLastLine(writtenMillis, changedMillis) : null;
    if (doubt != null) {
      advise(Setting.TIME_ZONE);
      (rowsOfText > 0 ? supplements : log).remark(doubt);
    }
  }

  @Override
  public void sampled(long exporter) {
    if (!about.getDryRun() && !wasSampled(exporter)) {
      try {
        site.send(
            about
                .clone()
                .setLog(UUID.randomUUID().getLeastSignificantBits())
                .setSampledExporter(exporter)
                .setCaptures(CaptureRuns.newBuilder().setExporter(exporter))
                .build());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public void withoutRate(long exporter) {
    captures.noteWithoutRate(exporter);
  }

  @Override
  public boolean wasSampled(long exporter) {
    String mark = ImportedRecords.markOfSampled(about.getDevice(), exporter);
    try {
      return site.positions(List.of(mark)).containsKey(mark);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void runningTotal(RunningTotal total) {
    totals.add(total);
  }

  @Override
  public void numbered(long exporter, int number, int count, long sentMillis) {
    if (!about.getDryRun()) {
      captures.add(exporter, number, count, sentMillis);
    }
  }

  @Override
  public void span(FileSpan span) {
    totals.add(span);
  }

  @Override
  public void skipped() {
    tally.addSkipped();
  }

  @Override
  public void reportedAlready(int rows) {
    present().reportedAlready(rows);
  }

  @Override
  public void skippedInPlace() {
    endRecord(present());
    copiesOfText++;
    present().skippedInPlace();
    skipped();
  }

  @Override
  public void malformed(String place, MalformedException problem) {
    wording.malformed(problem);
    lostRecords |= problem.missingRecords() > 0;
    present().malformed(place, problem);
    if (tally.addMalformed(place, problem) <= PROBLEMS_SHOWN_FOR_A_REASON) {
      problems.accept(RecordTally.describe(place, problem));
    }
  }

  /** Reads one file. The unsent rows of a broken file are held back, since the last may be cut. */
  private void readOpen(Path path, LineOptions options) throws IOException {
    try {
      // A pipe can be read only once.
      if (Files.isRegularFile(path)) {
        Compression.check(path);
      }
      lookahead.teach(reader, path, options);
      log = newLog(format.kindOfLog(), formerRows(format.kindOfLog(), path, options));
      boolean replacesVerdicts = replacement != null && options.defaultAction() != null;
      supplements =
          newLog(SUPPLEMENTS, replacesVerdicts ? formerRows(SUPPLEMENTS, path, options) : 0);
      lateRecords = newLog(format.kindOfLog(), 0);
      reader.read(path, file, ImportedTimes.forFile(options, again -> lookahead.read(path, again)));
    } catch (IOException | BadRowException e) {
      throw new IOException(
          "Cannot read %s to its end: %s. Mend it and import it again; no row will count twice."
              .formatted(path, e.getMessage() == null ? "it is cut short" : e.getMessage()),
          e);
    }
  }

  /** Returns how many of the file's first rows state format 3 stored, and accounts for them. */
  private long formerRows(String kind, Path path, LineOptions options) {
    Optional<FormerLog> former =
        FormerImport.find(site, kind, sink -> lookahead.read(path, options, sink));
    long rows = former.map(FormerLog::storedRows).orElse(0L);
    if (replacement != null) {
      former.ifPresent(replacement::supersede);
    } else {
      tally.addAlreadyStored(rows);
      changedRecords += former.filter(FormerLog::hasOtherTimes).isPresent() ? rows : 0;
    }
    return rows;
  }

  private ImportedLog present() {
    return late ? lateRecords : log;
  }

  private ImportedLog newLog(String kind, long storedRows) {
    return new ImportedLog(
        about.setKind(kind).build(),
        storedRows,
        batch ->
            send(
                batch.toBuilder()
                    .setMayBeRedated(reader.mayBeRedated())
                    .setFileMillis(reader.fileMillis())
                    .build()));
  }

  private static void beginIn(ImportedLog target, String record) {
    endRecord(target);
    target.begin(() -> record);
  }

  private static void endRecord(ImportedLog target) {
    try {
      target.endRecord(false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void sendTotals(TotalsBatch batch, int reports) throws IOException {
    Admitted outcome =
        send(
            about
                .clone()
                .setLog(UUID.randomUUID().getLeastSignificantBits())
                .setTotals(batch.toBytes())
                .build());
    if (replacement == null) {
      tally.addAlreadyStored(Math.max(0, reports - outcome.getRows() - outcome.getHeldRecords()));
    }
  }

  /** Stores no record under a map with a field that none has, since its rows would be wrong. */
  private void checkMap() {
    if (mapHasMatched
        || reading == null
        || rowsRead == 0
        || (about.getDryRun() && replacement == null)) {
      return;
    }
    List<String> unmatched = new ArrayList<>(reader.unmatchedMappings());
    for (Path path : files) {
      if (!unmatched.isEmpty()) {
        unmatched.removeAll(lookahead.matchedMappings(path, reading));
      }
    }
    if (!unmatched.isEmpty()) {
      throw new UncheckedIOException(
          new IOException(
              "Nothing was stored, since no record has the field of --map %s. Correct it, or if the field is only rare, add |: to it."
                  .formatted(unmatched.getFirst())));
    }

    mapHasMatched = true;
  }

  private Admitted send(RecordBatch batch) throws IOException {
    checkMap();
    // A former log's records have no hashes, so a dry run could say nothing about them.
    Admitted outcome = batch.getOfFormerLog() ? Admitted.getDefaultInstance() : site.send(batch);
    differing.add(outcome.getCopiedBatchesList());
    if (replacement == null) {
      count(outcome);
    } else {
      replacement.add(batch);
    }
    return outcome;
  }

  private void count(Admitted outcome) {
    tally.addStored(outcome.getRows() - outcome.getExpiredRows());
    tally.addExpired(outcome.getExpiredRows());
    tally.addAlreadyStored(outcome.getSkippedRows() - outcome.getErasedRows());
    tally.addErased(outcome.getErasedRows());
    tally.addHeld(outcome.getHeldRecords());
    changedRecords += outcome.getChangedRecords();
    withdrawnRows += outcome.getWithdrawnRows();
  }
}
