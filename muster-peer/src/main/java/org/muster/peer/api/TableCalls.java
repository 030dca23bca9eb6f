package org.muster.peer.api;

import static org.muster.peer.api.Replies.JSON;
import static org.muster.peer.api.Replies.whenDone;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.io.ByteSource;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.ingest.progress.Admitted;
import org.muster.ingest.progress.ImportedRecords;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.Routes.Call;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;
import org.muster.sql.bind.FunctionNames;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.RequestKey;
import org.muster.store.errors.BadRowException;
import org.muster.store.ledger.Receipt;

/** The HTTP calls that describe the tables and take in batches. */
public final class TableCalls {
  static final String NOTED = "Batch-Noted";

  private static final long MAX_BATCH_BYTES = 64 << 20;
  private static final int MAX_KEY_LENGTH = 256;

  /**
   * What became of a batch.
   *
   * @param replayed its key had been seen, so nothing was stored and this is the first receipt
   */
  public record Outcome(Receipt receipt, boolean replayed) {}

  /** Stores batches. Its methods never block. */
  public interface Intake {
    /** Completes when the batch may be acknowledged, or with a {@link BadRowException}. */
    CompletableFuture<Outcome> append(LogBatch batch);

    /**
     * Likewise for the records of an import. The records are read only when their turn comes, and
     * wait on the disk until then.
     */
    CompletableFuture<Admitted> take(Supplier<ImportedRecords> records);

    /** Whether enough other members have noted this batch that its loss would be noticed. */
    boolean isNoted(long sequence);
  }

  private TableCalls() {}

  public static void addTo(Routes routes, Intake intake, Executor threads) {
    routes.add("GET /v1/tables", call -> call.exchange().reply(describeTables()));
    for (Table table : Schema.tablesThat(TableDefinition::isStored)) {
      add(routes, Schema.definition(table).isList() ? "PUT" : "POST", table, intake, threads);
    }
  }

  private static void add(
      Routes routes, String method, Table table, Intake intake, Executor threads) {
    routes.add(
        method + " /v1/tables/" + Schema.name(table),
        Right.INGEST,
        MAX_BATCH_BYTES,
        call -> {
          UnpackedBody body = new UnpackedBody(call.exchange());
          if (body.isPacked()) {
            threads.execute(() -> appendIfItFits(call, table, intake, body));
          } else {
            append(call, table, intake, body);
          }
        });
  }

  private static void appendIfItFits(Call call, Table table, Intake intake, UnpackedBody body) {
    try {
      body.check(MAX_BATCH_BYTES);
      append(call, table, intake, body);
    } catch (HttpException | RuntimeException refusal) {
      Replies.report(call.exchange(), refusal);
    }
  }

  private static void append(Call call, Table table, Intake intake, ByteSource body)
      throws HttpException {
    Exchange exchange = call.exchange();
    Optional<String> key = exchange.header("Idempotency-Key").filter(text -> !text.isEmpty());
    if (key.orElse("").length() > MAX_KEY_LENGTH) {
      throw HttpException.badRequest(
          "An Idempotency-Key may have " + MAX_KEY_LENGTH + " characters at most.");
    }

    LogBatch batch =
        ImportCalls.withNotes(batchOf(exchange, table, body), exchange)
            .withRequestKey(key.isEmpty() ? null : RequestKey.of(key.get(), table, body));
    whenDone(
        exchange,
        intake.append(batch),
        outcome ->
            acknowledge(
                exchange,
                Replies.receipt(outcome.receipt()),
                outcome.replayed(),
                intake.isNoted(outcome.receipt().sequence())));
  }

  private static LogBatch batchOf(Exchange exchange, Table table, ByteSource body) {
    return Ascii.toLowerCase(exchange.header("Content-Type").orElse(""))
            .startsWith(JsonLineRows.MEDIA_TYPE)
        ? LogBatch.of(table, () -> new JsonLineRows(table, body))
        : LogBatch.ofCsv(table, body);
  }

  /** The store may read the body twice, so only the exchange closes it. */
  static ByteSource bodyOf(Exchange exchange) {
    return new ByteSource() {
      @Override
      public InputStream openStream() throws IOException {
        return new FilterInputStream(exchange.body()) {
          @Override
          public void close() {}
        };
      }
    };
  }

  /**
   * Acknowledges a batch. A replay gets the same body as the first reply, so what may differ
   * between the two is in headers.
   */
  static void acknowledge(Exchange exchange, ObjectNode receipt, boolean replayed, boolean noted) {
    exchange.reply(
        receipt,
        Map.of("Idempotent-Replayed", Boolean.toString(replayed), NOTED, Boolean.toString(noted)));
  }

  private static ObjectNode describeTables() {
    ObjectNode reply = JSON.createObjectNode();
    ArrayNode tables = reply.putArray("tables");
    for (Table table : Schema.TABLES) {
      ArrayNode columns = tables.addObject().put("name", Schema.name(table)).putArray("columns");
      for (Column column : Schema.columns(table)) {
        columns
            .addObject()
            .put("name", column.getName())
            .put("type", column.getTypeName())
            .put("nullable", column.getType().getNullable());
      }
    }
    FunctionNames.all().forEach(reply.putArray("functions")::add);
    return reply;
  }
}
