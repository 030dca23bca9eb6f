package org.muster.ingest.progress;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Booleans;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.ingest.totals.TotalsBatch;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.Gap;
import org.muster.store.batches.Origin;
import org.muster.store.batches.RemarkMessages.EncodedRows;
import org.muster.store.batches.Remarks;
import org.muster.store.batches.RequestKey;
import org.muster.store.batches.TimeSettings;

/** A {@link RecordBatch} that a client has sent, once it has been checked. */
public record ImportedRecords(
    Offer offer,
    RawSamples samples,
    TotalsBatch totals,
    List<Gap> gaps,
    @Nullable String sampledExporter,
    CaptureRuns captures,
    boolean isDryRun,
    boolean replaces,
    boolean hasFormerLog,
    boolean mayBeRedated,
    long fileMillis) {
  private static final Pattern ID = Pattern.compile("[A-Za-z0-9._-]{1,64}");
  private static final int LONGEST_NAME = 4_096;
  private static final String SAMPLED = "sampled exporter ";

  /** Leaves room to add and subtract two numbers. */
  private static final long HIGHEST_NUMBER = 1L << 60;

  /**
   * Returns whether an import may see the position of this name. Others tell of the site's files.
   */
  public static boolean mayAskFor(String name) {
    return name.startsWith(Bookmark.intactPartOf(FormerLog.PREFIX))
        || name.startsWith(FormerLog.PREFIX)
        || name.startsWith(SAMPLED)
        || name.equals(ListEndings.OF_IMPORTS);
  }

  /** Names the bookmark that says that imports have seen this exporter announce a sampling rate. */
  public static String markOfSampled(String device, long exporter) {
    return SAMPLED + Long.toHexString(exporter ^ FileRecord.hash(device));
  }

  public static SentRecord encode(FileRecord record) {
    return SentRecord.newBuilder()
        .setNumber(record.number())
        .setText(record.text())
        .setCut(record.cut())
        .setRows(Remarks.encodeRows(record.rows()).toByteString())
        .setRemarks(Remarks.encode(record.remarks()))
        .build();
  }

  /** Throws an {@link IllegalArgumentException} unless an import could have sent the batch. */
  public static ImportedRecords of(RecordBatch batch) throws InvalidProtocolBufferException {
    TotalsBatch totals = TotalsBatch.parse(batch.getTotals());
    List<Gap> gaps =
        ImmutableList.copyOf(Iterables.filter(Remarks.decode(batch.getGaps()), Gap.class));
    List<Row> open = Remarks.decodeRows(EncodedRows.parseFrom(batch.getOpenFlows()));
    checkArgument(open.stream().allMatch(Flow.class::isInstance), "an open flow is no flow");
    checkArgument(
        Booleans.countTrue(
                batch.getRecordsCount() > 0 || !open.isEmpty(),
                !totals.isEmpty(),
                !gaps.isEmpty(),
                batch.hasSampledExporter() || batch.hasCaptures())
            == 1,
        "it needs either records, totals, gaps or an exporter");
    checkArgument(ID.matcher(batch.getKind()).matches(), "its kind is malformed");
    List<FileRecord> records = new ArrayList<>();
    long next = 0;
    for (SentRecord sent : batch.getRecordsList()) {
      checkArgument(
          next <= sent.getNumber() && sent.getNumber() < HIGHEST_NUMBER,
          "its records are out of order");
      next = sent.getCut() ? HIGHEST_NUMBER : sent.getNumber() + 1;
      FileRecord record =
          new FileRecord(
              sent.getNumber(),
              sent.getText(),
              sent.getCut(),
              Remarks.decodeRows(EncodedRows.parseFrom(sent.getRows())),
              Remarks.decode(sent.getRemarks()));
      List<Row> rows = record.possibleRows();
      checkArgument(
          rows.stream()
              .allMatch(
                  row -> row.table() != Table.BLOCKLIST && row.table() == rows.getFirst().table()),
          "a record's rows are not of one log table");
      records.add(record);
    }
    Origin origin = origin(batch.getFile(), batch.getImportId());
    return new ImportedRecords(
        new Offer(
            batch.getKind(),
            batch.getDevice(),
            batch.getLog(),
            origin,
            Offer.Reader.ofImport(batch.getMayHaveOtherTimes(), batch.getMayBeReworded()),
            timeSettings(batch),
            records,
            open.stream().map(Flow.class::cast).toList(),
            batch.getEnds()),
        new RawSamples(batch.getRecordsList()),
        totals,
        gaps,
        batch.hasSampledExporter()
            ? markOfSampled(batch.getDevice(), batch.getSampledExporter())
            : null,
        batch.getCaptures(),
        batch.getDryRun(),
        batch.getReplaces(),
        batch.getHasFormerLog(),
        batch.getMayBeRedated(),
        batch.hasFileMillis() ? batch.getFileMillis() : Long.MIN_VALUE);
  }

  private static TimeSettings timeSettings(RecordBatch batch) {
    checkArgument(batch.getTimeFields().length() <= LONGEST_NAME, "its fields' names are too long");
    try {
      return new TimeSettings(
          ZoneId.of(batch.getTimeZone().isEmpty() ? "Z" : batch.getTimeZone()),
          batch.getTimeFields());
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("its time zone is unknown", e);
    }
  }

  static Origin origin(String file, String importId) {
    checkArgument(ID.matcher(importId).matches(), "its import's ID is malformed");
    checkArgument(file.length() <= LONGEST_NAME, "its file's name is too long");
    return new Origin(file, importId);
  }

  /**
   * Returns these records as a replacement stores them. Its dry run has shown that no rows from
   * before the upgrade are theirs, but for those that it has withdrawn.
   */
  ImportedRecords inPlaceOfOldRows(boolean mayHaveOtherTimes) {
    return new ImportedRecords(
        offer.asNewSinceUpgrade(mayHaveOtherTimes),
        samples,
        totals,
        gaps,
        sampledExporter,
        captures,
        false,
        true,
        hasFormerLog,
        mayBeRedated,
        fileMillis);
  }

  /** How much earlier a wrong zone may have dated these records before the upgrade. */
  Duration formerError() {
    return replaces && !hasFormerLog ? FormerLog.FURTHEST_AHEAD : Duration.ZERO;
  }

  /** Lets the same batch be sent again. */
  RequestKey key() {
    long first = offer.records().isEmpty() ? 0 : offer.records().getFirst().number();
    return new RequestKey("records " + offer.log() + " " + first, null);
  }
}
