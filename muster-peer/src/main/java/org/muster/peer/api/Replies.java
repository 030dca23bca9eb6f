package org.muster.peer.api;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.muster.core.memory.NoRoomException;
import org.muster.core.query.MissingSite;
import org.muster.core.query.MissingSites;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;
import org.muster.store.errors.BadRowException;
import org.muster.store.errors.KeyReusedException;
import org.muster.store.errors.NoSuchBatchException;
import org.muster.store.errors.RefusedException;
import org.muster.store.errors.StaleBookmarkException;
import org.muster.store.ledger.Receipt;

/** Helpers that the HTTP calls share for making their replies. */
public final class Replies {
  public static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private Replies() {}

  /** Lets {@code reply} answer with the work's result, and answers with an error otherwise. */
  public static <T> void whenDone(Exchange exchange, CompletableFuture<T> work, Consumer<T> reply) {
    var _ =
        work.thenAccept(reply)
            .whenComplete(
                (_, trouble) -> {
                  if (trouble != null) {
                    report(exchange, trouble);
                  }
                });
  }

  static void report(Exchange exchange, Throwable trouble) {
    switch (trouble) {
      case CompletionException wrapper when wrapper.getCause() != null ->
          report(exchange, wrapper.getCause());
      case HttpException error -> exchange.reply(error);
      case BadRowException bad ->
          exchange.reply(
              new HttpException(400, "bad_row", "Nothing was stored: " + bad.getMessage()));
      case StaleBookmarkException stale ->
          exchange.reply(
              new HttpException(
                  409, "conflict", stale.getMessage() + " Try again when that has ended."));

      case KeyReusedException reused ->
          exchange.reply(new HttpException(422, "key_reused", String.valueOf(reused.getMessage())));
      case NoSuchBatchException unknown ->
          exchange.reply(new HttpException(404, "not_found", String.valueOf(unknown.getMessage())));
      case RefusedException refused ->
          exchange.reply(new HttpException(409, "conflict", String.valueOf(refused.getMessage())));
      case RejectedExecutionException _ ->
          exchange.reply(new HttpException(429, "overloaded", "The peer is busy. Try again soon."));
      case NoRoomException full ->
          exchange.reply(new HttpException(429, "overloaded", String.valueOf(full.getMessage())));
      case CancellationException _ ->
          exchange.reply(new HttpException(409, "cancelled", "The query was cancelled."));
      case IOException disk ->
          exchange.reply(new HttpException(507, "storage", String.valueOf(disk.getMessage())));
      default -> exchange.fail(trouble);
    }
  }

  /** The usual reply to a batch. */
  static ObjectNode receipt(Receipt receipt) {
    ObjectNode reply =
        JSON.createObjectNode()
            .put("rows", receipt.rows())
            .put("snapshot", receipt.snapshotText())
            .put("sequence", receipt.sequence());
    if (receipt.expiredRows() > 0) {
      reply.put("expired_rows", receipt.expiredRows());
    }
    if (receipt.heldRecords() > 0) {
      reply.put("held_records", receipt.heldRecords());
    }
    if (receipt.withdrawnRows() > 0) {
      reply.put("withdrawn_rows", receipt.withdrawnRows());
    }
    return reply;
  }

  public static ArrayNode missing(List<MissingSite> sites) {
    return JSON.valueToTree(sites.stream().map(MissingSites::fields).toList());
  }
}
