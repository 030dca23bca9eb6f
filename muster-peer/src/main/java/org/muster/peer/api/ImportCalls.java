package org.muster.peer.api;

import static org.muster.peer.api.Replies.JSON;
import static org.muster.peer.api.Replies.whenDone;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.muster.core.plan.Table;
import org.muster.ingest.progress.BlocklistNotes;
import org.muster.ingest.progress.ImportedRecords;
import org.muster.ingest.progress.KnownLog;
import org.muster.ingest.progress.ListEndings;
import org.muster.ingest.progress.RecordBatch;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;
import org.muster.store.batches.LogBatch;

/** The calls of {@code muster import}, whose messages may change with any release. */
public final class ImportCalls {
  /** A batch of records is held in memory, to compare them with stored ones. */
  private static final long MAX_BATCH_BYTES = 16 << 20;

  private ImportCalls() {}

  /**
   * Adds the calls by which an import reads bookmarks and sends its records.
   *
   * @param threads may wait for the store
   */
  public static void addTo(
      Routes routes, TableCalls.Intake intake, KnownLog.Finder logs, Executor threads) {
    routes.add(
        "POST /v1/imports/records",
        Right.INGEST,
        MAX_BATCH_BYTES,
        call ->
            whenDone(
                call.exchange(),
                intake.take(() -> records(call.exchange())),
                outcome ->
                    call.exchange().reply(200, "application/x-protobuf", outcome.toByteString())));
    routes.add(
        "POST /v1/imports/progress",
        Right.INGEST,
        call -> {
          List<String> names = names(call.exchange());
          whenDone(
              call.exchange(),
              CompletableFuture.supplyAsync(() -> find(logs, names), threads),
              call.exchange()::reply);
        });
  }

  /** Gives a blocklist what its import says about it, if it comes from one. */
  static LogBatch withNotes(LogBatch batch, Exchange exchange) throws HttpException {
    if (exchange.header("Import-Progress").isPresent()) {
      throw HttpException.badRequest("This import is of an earlier release. Use the peer's own.");
    }
    Optional<String> header = exchange.header("Import-Notes");
    if (header.isEmpty() || batch.table() != Table.BLOCKLIST) {
      return batch;
    }
    try {
      return ListEndings.withNotes(
          batch, BlocklistNotes.parseFrom(Base64.getDecoder().decode(header.get())));
    } catch (InvalidProtocolBufferException | IllegalArgumentException malformed) {
      throw HttpException.badRequest("The Import-Notes header is malformed.");
    }
  }

  private static ImportedRecords records(Exchange exchange) {
    try {
      return ImportedRecords.of(RecordBatch.parseFrom(exchange.body()));
    } catch (InvalidProtocolBufferException | IllegalArgumentException malformed) {
      throw new CompletionException(
          HttpException.badRequest("The body is not a batch of an import's records."));
    } catch (IOException unreadable) {
      throw new CompletionException(unreadable);
    }
  }

  private static List<String> names(Exchange exchange) throws HttpException, IOException {
    JsonNode body = exchange.readJson(JSON::readTree);
    return body.path("logs")
        .valueStream()
        .map(JsonNode::asText)
        .filter(ImportedRecords::mayAskFor)
        .toList();
  }

  private static ObjectNode find(KnownLog.Finder logs, List<String> names) {
    try {
      return JSON.createObjectNode().set("logs", JSON.valueToTree(logs.positions(names)));
    } catch (IOException failure) {
      throw new CompletionException(failure);
    }
  }
}
