package org.muster.peer.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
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
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.sources.Shipment;
import org.muster.ingest.sources.SourceStatus;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.Routes.Call;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;
import org.muster.store.RequestKey;

/** The HTTP call with which log shippers send records in the format that their devices wrote. */
public final class ShipperCalls {
  private static final long MOST_BYTES = 16 << 20;
  private static final Pattern MAPPING = Pattern.compile("(\\w+)=(.*)");

  private final BatchCalls.Logs logs;
  private final Function<LogFormat, SourceStatus> statuses;

  private ShipperCalls(BatchCalls.Logs logs, Function<LogFormat, SourceStatus> statuses) {
    this.logs = logs;
    this.statuses = statuses;
  }

  public static void addTo(
      Routes routes, BatchCalls.Logs logs, Function<LogFormat, SourceStatus> statuses) {
    routes.add(
        "POST /v1/logs/{format}", Right.INGEST, MOST_BYTES, new ShipperCalls(logs, statuses)::take);
  }

  private void take(Call call) throws HttpException {
    Exchange exchange = call.exchange();
    LogFormat format;
    LineOptions options;
    try {
      format = LogFormat.named(call.name());
      options = optionsOf(exchange, format);
    } catch (IllegalArgumentException | DateTimeException mistake) {
      throw HttpException.badRequest(String.valueOf(mistake.getMessage()));
    }
    String field = exchange.parameter("field").orElse(null);
    UnpackedBody body = new UnpackedBody(exchange);
    // Shippers send no key of their own, or always the same one, so a retry is known by its
    // content.
    Optional<String> key = exchange.header("Idempotency-Key");
    String sender = List.of(call.caller().name(), format, key.orElse("")).toString();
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
          Shipment shipment =
              new Shipment(bytes, sender, format, options, field, statuses.apply(format));
          if (shipment.hasTooManyRows()) {
            return () ->
                exchange.reply(
                    new HttpException(
                        413,
                        "too_large",
                        "Nothing was stored: a batch may give " + Shipment.MOST_ROWS + " rows."));
          }
          Shipment.Stored stored =
              shipment.store(
                  store,
                  new RequestKey(
                      sender + Hashing.sha256().hashBytes(bytes),
                      () -> Hashing.sha256().hashUnencodedChars(reading.toString())),
                  key.isPresent());
          List<String> unmatched = shipment.reportMappings(call.caller().name());
          return reply(exchange, stored, shipment.malformed(), shipment.problems(), unmatched);
        };
    Replies.whenDone(exchange, logs.change(work), Runnable::run);
  }

  /** A shipper logs a 400 and drops the batch, which is why the good records have been stored. */
  private static Runnable reply(
      Exchange exchange,
      Shipment.Stored stored,
      long malformed,
      List<String> problems,
      List<String> unmatched) {
    if (malformed == 0) {
      ObjectNode receipt = Replies.receipt(stored.receipt());
      if (!unmatched.isEmpty()) {
        unmatched.forEach(receipt.putArray("unmatched_mappings")::add);
      }
      return () -> TableCalls.acknowledge(exchange, receipt, stored.replayed());
    }
    HttpException error =
        new HttpException(
            400,
            "bad_record",
            "%d of the records cannot be read, and the others gave %d rows, which are stored: %s"
                .formatted(malformed, stored.receipt().rows(), String.join("; ", problems)));
    return () -> exchange.reply(error);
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
        .withColumns(ColumnMapping.of(columns));
  }
}
