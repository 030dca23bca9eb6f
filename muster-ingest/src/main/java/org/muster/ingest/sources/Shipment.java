package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Flow;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordTally;
import org.muster.ingest.Setting;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.LineParser;
import org.muster.ingest.lines.LineReader;
import org.muster.ingest.lines.StatedTimes;
import org.muster.ingest.lines.Wrapper;
import org.muster.ingest.progress.FileRecord;
import org.muster.ingest.progress.RecordDraft;
import org.muster.ingest.progress.ShippedRecords;
import org.muster.store.SiteStore;
import org.muster.store.batches.Gap;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.RequestKey;
import org.muster.store.ledger.Receipt;

/** One batch of a log shipper, parsed. Its good records are stored even if others are bad. */
public final class Shipment {
  /**
   * A line that says it was repeated gives many rows, so the body's length does not bound them.
   * Beyond so many, such lines are a gap: a refusal would have the batch sent again for ever.
   */
  private static final int MOST_ROWS = 5_000_000;

  private static final int ROWS_OF_A_PART = 100_000;

  private static final int MOST_PROBLEMS_NAMED = 10;

  /** It only finds where an array's records end, so that one's fault is not that of the rest. */
  private static final JsonFactory SPLITTER =
      JsonFactory.builder()
          .enable(
              JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS,
              JsonReadFeature.ALLOW_LEADING_ZEROS_FOR_NUMBERS,
              JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS,
              JsonReadFeature.ALLOW_BACKSLASH_ESCAPING_ANY_CHARACTER,
              JsonReadFeature.ALLOW_TRAILING_COMMA)
          .build();

  /**
   * The members of the JSON object in which a shipper wraps each line.
   *
   * @param time dates a line that has no time; null for the usual ones
   */
  public record Members(String line, @Nullable String time) {}

  private final Shipper shipper;
  private final ShippedRecords records;
  private final LineParser parser;
  private final UnmappedRecords unmapped;
  private final @Nullable Members members;
  private final Clock arrival;
  private final StatedTimes statedTimes;

  /** The members in which a shipper may stamp a JSON record, and which give no column. */
  private final List<String> unreadStamps;

  private final SourceStatus status;
  private final RecordDraft sink = new Sink();
  private final Delivery delivery;
  private final Supplier<List<Gap>> lastGaps = Suppliers.memoize(() -> sink.takeGaps(0));
  private final Supplier<List<Flow>> openFlows = Suppliers.memoize(sink::takeOpenFlows);
  private final List<String> problems = new ArrayList<>();
  private long malformed;

  private long rows;

  /** That of the line which is being parsed. */
  private @Nullable Wrapper wrapper;

  private boolean lineLacksTime;
  private int rowsGivenBefore;

  /**
   * @param body lines, or a JSON array of objects
   * @param key the idempotency key, if any. Batches under different ones repeat nothing
   * @param options their clock must stand still, at the batch's arrival
   * @param members null if the records are not wrapped
   */
  public Shipment(
      byte[] body, Shipper shipper, String key, LineOptions options, @Nullable Members members)
      throws IOException {
    this.shipper = shipper;
    this.members = members;
    status = shipper.status();
    delivery = new Delivery(shipper.name(), sink);
    arrival = options.clock();
    statedTimes = new StatedTimes(options);
    LogFormat format = shipper.format();
    Set<String> read =
        format == LogFormat.SURICATA ? Set.of("timestamp") : options.columns().fields();
    unreadStamps =
        Wrapper.STAMPS.stream()
            .filter(stamp -> read.stream().noneMatch(stamp::equalsIgnoreCase))
            .toList();
    records =
        new ShippedRecords(
            shipper.under(key), format + " " + key, arrival.millis(), members != null);
    parser =
        format
            .newParser("", options.asLive().datedBy(this::timeOfUndatedLine))
            .knowing(shipper.memory());
    boolean isJson =
        members != null
            || format == LogFormat.JSONL
            || format == LogFormat.ZEEK
            || format == LogFormat.SURICATA;
    if (isJson
        && new String(body, 0, Math.min(body.length, 64), UTF_8).matches("(?s)[\\s\uFEFF]*\\[.*")) {
      readArray(body);
    } else {
      readLines(body);
    }
    unmapped = new UnmappedRecords(shipper.name(), options.columns());
    records.replaceAll(unmapped.holding(neverMatched()));
  }

  private List<String> neverMatched() {
    return parser.unmatchedMappings().stream()
        .filter(mapping -> !status.hasMatched(shipper.name(), mapping))
        .toList();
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
   */
  public List<String> reportMappings() {
    if (rows == 0) {
      return List.of();
    }
    status.mapped(shipper.name(), parser.mappingMatches());
    return parser.unmatchedMappings();
  }

  /**
   * What became of a shipment.
   *
   * @param replayed its key had been seen, so nothing was stored and this is the first receipt
   */
  public record Stored(Receipt receipt, boolean replayed) {}

  /**
   * Stores or holds its records. If the key is known, it returns the first receipt, and holds them
   * unless they are surely a retry.
   *
   * @param hasOwnKey the sender has given the batch a key, so an equal one is a retry
   */
  public Stored store(SiteStore store, RequestKey key, boolean hasOwnKey) throws IOException {
    if (shipper.format() == LogFormat.JSONL && rows > 0 && neverMatched().isEmpty()) {
      unmapped.release(store, status);
    }
    Origin origin = Origin.source(status.name());
    List<ShippedRecords> parts = records.inParts(ROWS_OF_A_PART);
    AtomicBoolean isNew = new AtomicBoolean();
    List<Receipt> receipts = new ArrayList<>();
    List<Flow> open = openFlows.get();
    for (ShippedRecords part : parts) {
      int after = parts.size() - receipts.size() - 1;
      RequestKey own = after == 0 ? key : new RequestKey(key.text() + " " + after, key.request());
      // Without records the key stays unused, so that the batch may come again with other options.
      receipts.add(
          store.transact(
              records.isEmpty() ? null : own,
              transaction -> {
                isNew.set(true);
                long first = transaction.nextSequence();
                // The last number stands for them all, so the gaps come first, to be ended alone.
                transaction.appendGaps(after == 0 ? lastGaps.get() : List.of(), origin);
                part.admit(
                    store,
                    transaction,
                    shipper.format().kindOfLog(),
                    origin,
                    receipts.isEmpty() ? open : List.of());
                if (transaction.nextSequence() == first) {
                  // Otherwise the reply would name the batch before, which is somebody else's.
                  transaction.append(LogBatch.withoutRows().from(origin));
                }
              }));
    }
    Receipt receipt = receipts.stream().reduce(Receipt::and).orElseThrow();
    if (!isNew.get()) {
      if (!hasOwnKey && records.mayRecur()) {
        for (ShippedRecords part : parts) {
          Receipt held = store.transact(null, transaction -> part.hold(transaction, origin));
          status.tally().addHeld(held.heldRecords());
        }
      }
      return new Stored(receipt, true);
    }

    status.exporters().note(delivery, Delivery.Way.SHIPPED, arrival.millis());
    status.stored(receipt);
    status.tally().addHeld(receipt.heldRecords());

    return new Stored(receipt, false);
  }

  private void readLines(byte[] body) throws IOException {
    LineReader lines = new LineReader(new ByteArrayInputStream(body));
    long count = 0;
    for (String line = lines.next(); line != null; line = lines.next()) {
      read(line, "line ", ++count);
    }
    // HTTP says where the body ends, so a last line without its newline is whole.
    read(Strings.nullToEmpty(lines.rest()), "line ", count + 1);
  }

  private void readArray(byte[] body) throws IOException {
    long count = 0;
    char[] text = CharMatcher.is('\uFEFF').trimLeadingFrom(new String(body, UTF_8)).toCharArray();
    try (JsonParser array = SPLITTER.createParser(text)) {
      array.nextToken();
      while (array.nextToken() != JsonToken.END_ARRAY) {
        int start = (int) array.currentTokenLocation().getCharOffset();
        array.skipChildren().finishToken();
        int end = (int) array.currentLocation().getCharOffset();
        read(new String(text, start, end - start), "record ", ++count);
      }
      if (array.nextToken() != null) {
        sink.malformed(
            "record " + (count + 1),
            new MalformedException(DropReason.BAD_SYNTAX, "text follows the array"));
      }
    } catch (JsonProcessingException broken) {
      delivery.malformed("record " + (count + 1) + " and all after it", notJson(broken));
    }
  }

  private void read(String record, String unit, long number) {
    wrapper = null;
    lineLacksTime = false;
    rowsGivenBefore = 0;
    String line = record;
    long malformedBefore = malformed;
    try {
      if (members != null && !record.isBlank() && record.length() <= LineReader.MAX_LINE_BYTES) {
        wrapper = new Wrapper(record);
        line = wrapper.line(members.line());
      }
      parser.accept(line, () -> unit + number, delivery);
    } catch (MalformedException problem) {
      delivery.malformed(unit + number, problem);
    }
    if (malformed > malformedBefore) {
      OptionalLong stated = statedTimes.of(line);
      (stated.isPresent() ? stated : timeOfUndatedLine()).ifPresent(sink::reachBackTo);
    }
    FileRecord parsed = sink.end(false);
    if (parsed == null) {
      if (rowsGivenBefore > 0) {
        rows += rowsGivenBefore;
        records.beginLine(rowsGivenBefore);
      }
      return;
    }
    int count = parsed.possibleRows().size() + rowsGivenBefore;
    // A flow with its reply is two rows.
    if (count > 2 && rows + count > MOST_ROWS) {
      String why = "a batch may give " + MOST_ROWS + " rows of repeated lines";
      sink.malformed(unit + number, new MalformedException(DropReason.TOO_LONG, why, count));
      parsed.remarks().stream()
          .filter(Gap.class::isInstance)
          .forEach(gap -> sink.putBack((Gap) gap));
      return;
    }
    rows += count;
    records.beginLine(count);
    if (wrapper != null && wrapper.hasSerial()) {
      records.noteSerial();
    }
    Long offset = wrapper == null ? null : wrapper.offset();
    if (offset != null) {
      records.addAt(offset, parsed, record, line);
    } else if (wrapper == null) {
      records.add(parsed, record, unstamped(record));
      if (record.stripLeading().startsWith("{")) {
        records.knowAsJson(record, unreadStamps);
      }
    } else {
      records.add(parsed, record, lineLacksTime ? record : line);
    }
  }

  /** Only a record with no time anywhere in it is dated by its arrival. */
  private OptionalLong timeOfUndatedLine() {
    lineLacksTime = true;
    if (wrapper == null || members == null) {
      return OptionalLong.of(arrival.millis());
    }
    if (members.time() != null) {
      return wrapper.millis(List.of(members.time()), arrival.getZone());
    }
    return ShippedRecords.hasATime(wrapper.without(List.of(members.line())))
        ? wrapper.millis(Wrapper.STAMPS, arrival.getZone())
        : OptionalLong.of(arrival.millis());
  }

  private String unstamped(String record) {
    try {
      return unreadStamps.stream().anyMatch(name -> record.contains('"' + name + '"'))
          ? new Wrapper(record).without(unreadStamps)
          : record;
    } catch (MalformedException noObject) {
      return record;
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
    public void lacks(String sender, Setting setting) {
      status.lacks(sender, setting);
    }

    @Override
    public void reportedAlready(int count) {
      super.reportedAlready(count);
      rowsGivenBefore += count;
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
