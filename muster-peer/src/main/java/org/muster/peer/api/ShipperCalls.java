package org.muster.peer.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.time.Clock;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.ingest.SenderSettings;
import org.muster.ingest.SenderSettings.LateLines;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.sources.Shipment;
import org.muster.ingest.sources.Shipper;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.Routes.Call;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;
import org.muster.store.batches.RequestKey;
import org.muster.store.errors.KeyReusedException;

/** The HTTP call with which log shippers send records in the format that their devices wrote. */
public final class ShipperCalls implements Routes.Endpoint {
  private static final long MOST_BYTES = 16 << 20;
  private static final Pattern MAPPING = Pattern.compile("(\\w+)=(.*)");

  private static final int MOST_UNACKNOWLEDGED = 10_000;

  /** The first batch of each body that was stored but not acknowledged. An equal one is a retry. */
  private final Cache<String, Long> unacknowledged =
      CacheBuilder.newBuilder().maximumSize(MOST_UNACKNOWLEDGED).build();

  private final BatchCalls.Logs logs;
  private final BiFunction<String, LogFormat, Shipper> shippers;

  private ShipperCalls(BatchCalls.Logs logs, BiFunction<String, LogFormat, Shipper> shippers) {
    this.logs = logs;
    this.shippers = shippers;
  }

  public static void addTo(
      Routes routes, BatchCalls.Logs logs, BiFunction<String, LogFormat, Shipper> shippers) {
    routes.add(
        "POST /v1/logs/{format}", Right.INGEST, MOST_BYTES, new ShipperCalls(logs, shippers));
  }

  /** Logstash drops a batch that gets a 507. */
  @Override
  public int statusOfFailingDisk() {
    return 503;
  }

  @Override
  public void serve(Call call) throws HttpException {
    Exchange exchange = call.exchange();
    exchange.allowOnly(
        List.of("field", "time_field", "map", "time_zone", "header", "default_action"));
    LogFormat format;
    LineOptions options;
    try {
      format = LogFormat.named(call.name());
      options = optionsOf(exchange, format);
    } catch (IllegalArgumentException | DateTimeException mistake) {
      throw HttpException.badRequest(String.valueOf(mistake.getMessage()));
    }
    String timeField = exchange.parameter("time_field").orElse(null);
    Shipment.Members members =
        exchange.parameter("field").map(line -> new Shipment.Members(line, timeField)).orElse(null);
    if (members == null && timeField != null) {
      throw HttpException.badRequest("time_field needs field. For jsonl, map the column ts.");
    }
    UnpackedBody body = new UnpackedBody(exchange);
    // Shippers send no key of their own, or always the same one, so a retry is known by its
    // content.
    Optional<String> key = exchange.header("Idempotency-Key");

    List<Optional<String>> reading = new ArrayList<>();
    for (String name : List.of("field", "map", "time_zone", "default_action")) {
      reading.add(exchange.parameter(name));
    }
    BatchCalls.Work<Runnable> work =
        store -> {
          byte[] bytes;
          try {
            bytes = body.readAtMost(MOST_BYTES);
          } catch (HttpException refusal) {
            return () -> exchange.reply(refusal);
          }
          Shipper shipper = shippers.apply(call.caller().name(), format);
          Shipment shipment = new Shipment(bytes, shipper, key.orElse(""), options, members);
          String content = shipper.under(key.orElse("")) + Hashing.sha256().hashBytes(bytes);
          HashCode parameters = Hashing.sha256().hashUnencodedChars(reading.toString());
          Long earlier = unacknowledged.getIfPresent(content);
          boolean isKnown = key.isPresent() || earlier != null;
          long next = earlier == null ? store.head().sequence() + 1 : earlier;
          Shipment.Stored stored;
          try {
            stored = shipment.store(store, new RequestKey(content, () -> parameters), isKnown);
          } catch (KeyReusedException readOtherwiseBefore) {
            // Its stored records are known by their hashes, and the others may be readable now.
            stored =
                shipment.store(
                    store, new RequestKey(content + parameters, () -> parameters), isKnown);
          }

          long last = stored.receipt().sequence();
          Runnable acknowledgement = reply(exchange, shipment, stored);
          return () -> onceSafe(exchange, content, Math.min(next, last), last, acknowledgement);
        };
    Replies.whenDone(exchange, logs.change(work), Runnable::run);
  }

  /** A shipper forgets what is acknowledged, so it must keep old records until they are noted. */
  private void onceSafe(
      Exchange exchange, String content, long first, long last, Runnable acknowledgement) {
    Replies.whenDone(
        exchange,
        logs.whenSafe(first, last),
        isSafe -> {
          if (isSafe) {
            unacknowledged.invalidate(content);
            acknowledgement.run();
          } else {
            unacknowledged.put(content, first);
            exchange.reply(
                new HttpException(
                    503,
                    "not_noted",
                    "The batch is stored, but has old records that no other members have noted"
                        + " yet. Send it again: nothing will count twice."));
          }
        });
  }

  /** Bad records get a 200 too: after any other status, some shippers send them again for ever. */
  private Runnable reply(Exchange exchange, Shipment shipment, Shipment.Stored stored) {
    ObjectNode receipt = Replies.receipt(stored.receipt());
    List<String> unmatched = shipment.reportMappings();
    if (!unmatched.isEmpty()) {
      unmatched.forEach(receipt.putArray("unmatched_mappings")::add);
    }
    if (shipment.malformed() > 0) {
      receipt.put("malformed_records", shipment.malformed());
      shipment.problems().forEach(receipt.putArray("problems")::add);
    }
    return () ->
        TableCalls.acknowledge(
            exchange, receipt, stored.replayed(), logs.isNoted(stored.receipt().sequence()));
  }

  private static LineOptions optionsOf(Exchange exchange, LogFormat format) throws HttpException {
    checkArgument(
        format.hasARecordToALine(),
        "The format %s cannot be sent here; `muster import` loads it.",
        format);
    Map<String, String> columns = new HashMap<>();
    for (String entry :
        Splitter.on(',')
            .trimResults()
            .omitEmptyStrings()
            .split(exchange.parameter("map").orElse(""))) {
      Matcher mapping = MAPPING.matcher(entry);
      checkArgument(mapping.matches(), "Write the map as ts=time,src_ip=source.ip.");
      columns.put(mapping.group(1), mapping.group(2));
    }
    checkArgument(columns.isEmpty() || format.isTable(), "Only the format jsonl takes a map.");
    ZoneId zone = exchange.parameter("time_zone").map(ZoneId::of).orElse(ZoneId.systemDefault());
    return new LineOptions(
            Clock.fixed(Instant.now(), zone), exchange.parameter("default_action").orElse(null))
        .withColumns(ColumnMapping.of(columns))
        .withSenders(
            new SenderSettings(
                exchange.parameter("time_zone").isPresent() ? LateLines.STORED : LateLines.DOUBTED,
                exchange.parameter("header").orElse(null),
                Map.of()));
  }
}
