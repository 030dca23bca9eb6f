package org.muster.peer.api;

import static org.muster.peer.api.Replies.JSON;
import static org.muster.peer.api.Replies.whenDone;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Timestamps;
import org.muster.ingest.progress.ReplacementIntake;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.Routes.Call;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;
import org.muster.store.HostErasure;
import org.muster.store.SiteStore;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Withdrawal;
import org.muster.store.ledger.BatchEntry;
import org.muster.store.ledger.ImportEntry;
import org.muster.store.ledger.Receipt;
import org.muster.store.quarantine.HeldGroup;

/** The operator's calls that list batches, imports and held records, and take them back. */
public final class BatchCalls {
  private static final int USUAL_PAGE = 100;
  private static final int LARGEST_PAGE = 10_000;

  /** Work that waits for the store. */
  public interface Work<T> {
    T on(SiteStore store) throws IOException;
  }

  /** Runs such work on another thread. */
  public interface Logs {
    <T> CompletableFuture<T> read(Work<T> work);

    /** Completes when the change may be acknowledged. */
    <T> CompletableFuture<T> change(Work<T> work);

    /**
     * Completes with whether the loss of these batches would be noticed, or lie in a gap. It waits
     * some seconds for that.
     */
    CompletableFuture<Boolean> whenSafe(long first, long last);

    /** See {@link TableCalls.Intake#isNoted}. */
    boolean isNoted(long sequence);

    /** Whether a withdrawal that a restore has lost may have meant another batch by this number. */
    CompletableFuture<Boolean> mayHaveReused(long sequence);
  }

  private final Logs logs;
  private final Function<IpAddress, CompletableFuture<?>> eraseMentions;

  private BatchCalls(Logs logs, Function<IpAddress, CompletableFuture<?>> eraseMentions) {
    this.eraseMentions = eraseMentions;
    this.logs = logs;
  }

  /** The function takes an erased address out of what the site keeps beside its logs. */
  public static void addTo(
      Routes routes, Logs logs, Function<IpAddress, CompletableFuture<?>> eraseMentions) {
    BatchCalls calls = new BatchCalls(logs, eraseMentions);
    routes.add("GET /v1/batches", Right.ADMINISTER, calls::listBatches);
    routes.add("DELETE /v1/batches/{sequence}", Right.ADMINISTER, calls::withdrawBatch);
    routes.add(
        "GET /v1/imports",
        Right.ADMINISTER,
        call -> calls.list(call, "imports", SiteStore::imports, BatchCalls::describeImport));
    routes.add("DELETE /v1/imports/{id}", Right.ADMINISTER, calls::undoImport);
    routes.add(
        "POST /v1/imports/replacements",
        Right.ADMINISTER,
        ReplacementIntake.LARGEST_REQUEST_BYTES,
        calls::replace);
    routes.add("POST /v1/imports/end", Right.INGEST, calls::endImport);
    routes.add("POST /v1/erasures", Right.ADMINISTER, calls::erase);
    routes.add(
        "GET /v1/held",
        Right.ADMINISTER,
        call -> calls.list(call, "held", SiteStore::held, BatchCalls::describeHeld));
    routes.add("POST /v1/held/store", Right.ADMINISTER, call -> calls.settle(call, true));
    routes.add("POST /v1/held/drop", Right.ADMINISTER, call -> calls.settle(call, false));
  }

  private void listBatches(Call call) throws HttpException {
    long before = number(call.exchange(), "before", Long.MAX_VALUE, Long.MAX_VALUE);
    int limit = (int) number(call.exchange(), "limit", USUAL_PAGE, LARGEST_PAGE);
    String importId = call.exchange().parameter("import").orElse(null);
    list(
        call,
        "batches",
        store -> store.batches(before, limit, importId),
        BatchCalls::describeBatch);
  }

  private <T> void list(
      Call call, String name, Work<List<T>> items, Function<T, JsonNode> describe) {
    whenDone(
        call.exchange(),
        logs.read(items),
        found -> {
          ObjectNode reply = JSON.createObjectNode();
          reply.putArray(name).addAll(found.stream().map(describe).toList());
          call.exchange().reply(reply);
        });
  }

  private void withdrawBatch(Call call) throws HttpException {
    Long sequence = Longs.tryParse(call.parameter());
    if (sequence == null) {
      throw new HttpException(404, "not_found", "That is not a batch's number.");
    }
    Withdrawal withdrawal =
        new Withdrawal.OfBatches(ImmutableSortedSet.of(sequence), withShared(call));
    whenDone(
        call.exchange(),
        logs.mayHaveReused(sequence),
        isReused -> {
          if (isReused) {
            call.exchange()
                .reply(
                    new HttpException(
                        409,
                        "conflict",
                        "Nothing was withdrawn: the backup ends before this number, so the batch that had it"
                            + " is gone already. To withdraw a new batch, first accept the loss."));
          } else {
            withdraw(call, withdrawal);
          }
        });
  }

  private void undoImport(Call call) throws HttpException {
    withdraw(call, new Withdrawal.OfImport(call.name(), withShared(call)));
  }

  private static boolean withShared(Call call) throws HttpException {
    return switch (call.exchange().parameter("with_shared").orElse("false")) {
      case "false" -> false;
      case "true" -> true;
      default -> throw HttpException.badRequest("with_shared must be true or false.");
    };
  }

  private void replace(Call call) {
    Exchange exchange = call.exchange();
    whenDone(
        exchange,
        logs.change(store -> ReplacementIntake.take(store, TableCalls.bodyOf(exchange))),
        outcome -> exchange.reply(200, "application/x-protobuf", outcome.toByteString()));
  }

  /** The address is in the body, since proxies log URLs. */
  private void endImport(Call call) {
    Replies.whenDone(
        call.exchange(),
        logs.read(store -> store.head().sequence()).thenCompose(last -> logs.whenSafe(1, last)),
        isSafe -> call.exchange().reply(JSON.createObjectNode().put("noted", isSafe)));
  }

  private void erase(Call call) throws HttpException, IOException {
    String address = fields(call, List.of("address")).getOrDefault("address", "");
    IpAddress host;
    try {
      host = IpAddress.parse(address.strip());
    } catch (IllegalArgumentException notAnAddress) {
      throw HttpException.badRequest("Give one IPv4 or IPv6 address, as \"address\".");
    }
    whenDone(
        call.exchange(),
        logs.change(store -> HostErasure.of(host, store))
            .thenCompose(done -> eraseMentions.apply(host).thenApply(_ -> done)),
        done -> acknowledge(call, done, Replies.receipt(done).put("rows", done.withdrawnRows())));
  }

  private void withdraw(Call call, Withdrawal withdrawal) {
    whenDone(
        call.exchange(),
        logs.change(store -> store.withdraw(withdrawal)),
        receipt ->
            acknowledge(
                call, receipt, Replies.receipt(receipt).put("rows", receipt.withdrawnRows())));
  }

  private void settle(Call call, boolean stores) throws HttpException, IOException {
    Map<String, String> fields = fields(call, List.of("source", "cause"));
    String cause = fields.get("cause");
    HeldSelection selection =
        new HeldSelection(fields.get("source"), cause == null ? null : causeNamed(cause));
    whenDone(
        call.exchange(),
        logs.change(store -> store.settleHeld(selection, stores)),
        receipt -> acknowledge(call, receipt, Replies.receipt(receipt)));
  }

  private void acknowledge(Call call, Receipt receipt, ObjectNode body) {
    String noted = Boolean.toString(logs.isNoted(receipt.sequence()));
    call.exchange().reply(body, Map.of(TableCalls.NOTED, noted));
  }

  private static HoldCause causeNamed(String label) throws HttpException {
    List<String> labels = Stream.of(HoldCause.values()).map(HoldCause::label).toList();
    if (!labels.contains(label)) {
      throw HttpException.badRequest("The cause must be one of " + String.join(", ", labels) + ".");
    }
    return HoldCause.valueOf(Ascii.toUpperCase(label));
  }

  /** A misspelt name is refused, since leaving it out would widen what is taken away. */
  private static Map<String, String> fields(Call call, List<String> names)
      throws HttpException, IOException {
    JsonNode body = call.exchange().readJson(JSON::readTree);
    if (!body.isObject()
        || !body.propertyStream()
            .allMatch(field -> names.contains(field.getKey()) && field.getValue().isTextual())) {
      throw HttpException.badRequest(
          "The body must be a JSON object, with texts under no other names than "
              + String.join(" and ", names)
              + ".");
    }
    return JSON.readerForMapOf(String.class).readValue(body);
  }

  private static long number(Exchange exchange, String name, long usual, long most)
      throws HttpException {
    Long number = Longs.tryParse(exchange.parameter(name).orElse(Long.toString(usual)));
    if (number == null || number < 1 || number > most) {
      throw HttpException.badRequest(name + " must be a number from 1 to " + most + ".");
    }
    return number;
  }

  private static JsonNode describeBatch(BatchEntry batch) {
    Origin origin = batch.origin();
    return JSON.createObjectNode()
        .put("sequence", batch.sequence())
        .put("first_sequence", batch.firstSequence())
        .put("committed_at", Timestamps.format(batch.committedAtMillis()))
        .put("kind", batch.kind() == null ? null : Ascii.toLowerCase(batch.kind().name()))
        .put("source", origin == null ? null : origin.source())
        .put("import", origin == null ? null : origin.importId())
        .put("rows", batch.rows())
        .put("held_records", batch.heldRecords())
        .put("removed_rows", batch.removedRows())
        .put("withdrawn_by", batch.withdrawnBy());
  }

  private static JsonNode describeImport(ImportEntry entry) {
    ObjectNode json = JSON.createObjectNode().put("id", entry.id());
    entry.sources().forEach(json.putArray("sources")::add);
    return json.put("first_batch", entry.firstBatch())
        .put("last_batch", entry.lastBatch())
        .put("committed_at", Timestamps.format(entry.committedAtMillis()))
        .put("rows", entry.rows())
        .put("withdrawn", entry.withdrawn());
  }

  private static JsonNode describeHeld(HeldGroup group) {
    return JSON.createObjectNode()
        .put("source", group.source())
        .put("cause", group.cause().label())
        .put("explanation", group.cause().explanation())
        .put("records", group.records())
        .put("since", Timestamps.format(group.sinceMillis()))
        .put("example", group.example());
  }
}
