package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Strings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.RecordTally;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.LineParser;
import org.muster.ingest.lines.LineReader;
import org.muster.store.HeldRecord;
import org.muster.store.LogBatch;
import org.muster.store.Origin;
import org.muster.store.Receipt;
import org.muster.store.Remark;
import org.muster.store.RequestKey;
import org.muster.store.SiteStore;

/** One batch of a log shipper, parsed. Its good records are stored even if others are bad. */
public final class Shipment {
  /** A line that says it was repeated gives many rows, so the body's length does not bound them. */
  public static final int MOST_ROWS = 250_000;

  private static final int MOST_PROBLEMS_NAMED = 10;
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final RowList found;
  private final LineParser parser;
  private final @Nullable String field;
  private final SourceStatus status;
  private final RecordSink sink = new Sink();
  private final List<String> problems = new ArrayList<>();
  private long malformed;
  private long heldRows;

  /**
   * @param body lines, or a JSON array of objects
   * @param field the member of the shipper's JSON object that holds the log's line; null if the
   *     records are not wrapped
   */
  public Shipment(
      byte[] body,
      LogFormat format,
      LineOptions options,
      @Nullable String field,
      SourceStatus status)
      throws IOException {
    this.field = field;
    this.status = status;
    found = new RowList(status);
    parser = format.newParser("", options.asLive());
    boolean isJson =
        field != null
            || format == LogFormat.JSONL
            || format == LogFormat.ZEEK
            || format == LogFormat.SURICATA;
    if (isJson
        && new String(body, 0, Math.min(body.length, 64), UTF_8).matches("(?s)[\\s\uFEFF]*\\[.*")) {
      readArray(body);
    } else {
      readLines(body);
    }
  }

  public boolean hasTooManyRows() {
    return found.rows.size() + heldRows > MOST_ROWS;
  }

  public long malformed() {
    return malformed;
  }

  /** The place and the problem of the first few malformed records. */
  public List<String> problems() {
    return List.copyOf(problems);
  }

  /**
   * What became of a shipment.
   *
   * @param replayed its key had been seen, so nothing was stored and this is the first receipt
   */
  public record Stored(Receipt receipt, boolean replayed) {}

  /** Stores all of its rows, unless a batch has been stored under this key. */
  public Stored store(SiteStore store, RequestKey key) throws IOException {
    List<LogBatch> batches = new ArrayList<>();
    found.rows.stream()
        .collect(Collectors.groupingBy(Row::table))
        .forEach((table, rows) -> batches.add(LogBatch.of(table, rows)));
    if (!found.remarks.isEmpty()) {
      batches.add(LogBatch.of(Table.FLOWS, List.of()).withRemarks(found.remarks));
    }
    AtomicBoolean isNew = new AtomicBoolean();
    Receipt receipt =
        store.transact(
            key,
            transaction -> {
              isNew.set(true);
              for (LogBatch batch : batches) {
                transaction.append(batch.from(Origin.source(status.name())));
              }
            });
    if (isNew.get()) {
      status.stored(receipt);
    }
    return new Stored(receipt, !isNew.get());
  }

  private void readLines(byte[] body) throws IOException {
    LineReader lines = new LineReader(new ByteArrayInputStream(body));
    long count = 0;
    for (String line = lines.next(); line != null && !hasTooManyRows(); line = lines.next()) {
      read(line, "line ", ++count);
    }
    // HTTP says where the body ends, so a last line without its newline is whole.
    read(Strings.nullToEmpty(lines.rest()), "line ", count + 1);
  }

  private void readArray(byte[] body) throws IOException {
    long count = 0;
    try (JsonParser array = JSON.createParser(body)) {
      array.nextToken();
      while (array.nextToken() != JsonToken.END_ARRAY && !hasTooManyRows()) {
        int start = (int) array.currentTokenLocation().getByteOffset();
        int end = (int) array.skipChildren().currentLocation().getByteOffset();
        read(new String(body, start, end - start, UTF_8), "record ", ++count);
      }
      if (array.nextToken() != null && !hasTooManyRows()) {
        sink.malformed(
            "record " + (count + 1),
            new MalformedException(DropReason.BAD_SYNTAX, "text follows the array"));
      }
    } catch (JsonProcessingException broken) {
      sink.malformed("record " + (count + 1) + " and all after it", notJson(broken));
    }
  }

  private void read(String record, String unit, long number) {
    if (field == null || record.isBlank() || record.length() > LineReader.MAX_LINE_BYTES) {
      parser.accept(record, () -> unit + number, sink);
      return;
    }
    try {
      JsonNode line = JSON.readTree(record).path(field);
      if (line.isTextual()) {
        parser.accept(line.asText().stripTrailing(), () -> unit + number, sink);
      } else {
        sink.malformed(
            unit + number, new MalformedException(DropReason.MISSING_FIELD, "no text in " + field));
      }
    } catch (JsonProcessingException broken) {
      sink.malformed(unit + number, notJson(broken));
    }
  }

  private static MalformedException notJson(JsonProcessingException cause) {
    return new MalformedException(DropReason.BAD_SYNTAX, "not JSON: " + cause.getOriginalMessage());
  }

  private final class Sink implements RecordSink {
    @Override
    public void row(Row row) {
      found.row(row);
    }

    @Override
    public void remark(Remark remark) {
      heldRows += remark instanceof HeldRecord held ? held.rows().size() : 0;
      found.remark(remark);
    }

    @Override
    public void skipped() {
      found.skipped();
    }

    @Override
    public void malformed(String place, MalformedException problem) {
      found.malformed(place, problem);
      if (malformed++ < MOST_PROBLEMS_NAMED) {
        problems.add(RecordTally.describe(place, problem));
      }
    }
  }
}
