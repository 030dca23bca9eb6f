package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordTally;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.LineParser;
import org.muster.ingest.lines.LineReader;
import org.muster.ingest.progress.FileRecord;
import org.muster.ingest.progress.RecordDraft;
import org.muster.ingest.progress.ShippedRecords;
import org.muster.store.Gap;
import org.muster.store.Origin;
import org.muster.store.Receipt;
import org.muster.store.RequestKey;
import org.muster.store.SiteStore;

/** One batch of a log shipper, parsed. Its good records are stored even if others are bad. */
public final class Shipment {
  /** A line that says it was repeated gives many rows, so the body's length does not bound them. */
  public static final int MOST_ROWS = 250_000;

  private static final int MOST_PROBLEMS_NAMED = 10;
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final ShippedRecords records;
  private final LineParser parser;
  private final @Nullable String field;
  private final SourceStatus status;
  private final RecordDraft sink = new Sink();
  private final Supplier<List<Gap>> lastGaps = Suppliers.memoize(() -> sink.takeGaps(0));
  private final List<String> problems = new ArrayList<>();
  private long malformed;
  private long rows;

  /**
   * @param body lines, or a JSON array of objects
   * @param sender names those whose batches may repeat each other's records
   * @param options their clock must stand still, at the batch's arrival
   * @param field the member of the shipper's JSON object that holds the log's line; null if the
   *     records are not wrapped
   */
  public Shipment(
      byte[] body,
      String sender,
      LogFormat format,
      LineOptions options,
      @Nullable String field,
      SourceStatus status)
      throws IOException {
    this.field = field;
    this.status = status;
    records = new ShippedRecords(sender, options.clock().millis(), field != null);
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
    return rows > MOST_ROWS;
  }

  public long malformed() {
    return malformed;
  }

  /** The place and the problem of the first few malformed records. */
  public List<String> problems() {
    return List.copyOf(problems);
  }

  /**
   * Tells the source's status which mappings found their fields, and returns those that did not.
   *
   * @param shipper stays the same from batch to batch, which the sender need not
   */
  public List<String> reportMappings(String shipper) {
    if (rows == 0) {
      return List.of();
    }
    status.mapped(shipper, parser.mappingMatches());
    return parser.unmatchedMappings();
  }

  /**
   * What became of a shipment.
   *
   * @param replayed its key had been seen, so nothing was stored and this is the first receipt
   */
  public record Stored(Receipt receipt, boolean replayed) {}

  /**
   * Stores or holds its records, unless a batch has been stored under this key.
   *
   * @param isSendersKey the sender has said that an equal key means a retry. Otherwise an equal
   *     batch is held, if other events can have given it
   */
  public Stored store(SiteStore store, RequestKey key, boolean isSendersKey) throws IOException {
    Origin origin = Origin.source(status.name());
    AtomicBoolean isNew = new AtomicBoolean();
    Receipt receipt =
        store.transact(
            key,
            transaction -> {
              isNew.set(true);
              records.admit(transaction, origin);
              if (rows > 0) {
                transaction.appendNewGaps(lastGaps.get(), origin);
              }
            });
    if (!isNew.get()) {
      if (isSendersKey || !records.mayRecur()) {
        return new Stored(receipt, true);
      }
      receipt = store.transact(null, transaction -> records.hold(transaction, origin));
    }
    if (rows == 0 && malformed > 0) {
      // This leaves the key unused, so that the batch may come again with other options.
      store.transact(null, transaction -> transaction.appendNewGaps(lastGaps.get(), origin));
    }
    status.stored(receipt);
    status.tally().addHeld(receipt.heldRecords());
    return new Stored(receipt, false);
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
    parse(record, unit, number);
    FileRecord parsed = sink.end(false);
    if (parsed != null) {
      rows += parsed.possibleRows().size();
      records.add(parsed, record);
    }
  }

  private void parse(String record, String unit, long number) {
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

  private final class Sink extends RecordDraft {
    Sink() {
      comesAfter(System.currentTimeMillis());
    }

    @Override
    public void skipped() {
      status.tally().addSkipped();
    }

    @Override
    public void malformed(String place, MalformedException problem) {
      super.malformed(place, problem);
      status.malformed(place, problem);
      if (malformed++ < MOST_PROBLEMS_NAMED) {
        problems.add(RecordTally.describe(place, problem));
      }
    }
  }
}
