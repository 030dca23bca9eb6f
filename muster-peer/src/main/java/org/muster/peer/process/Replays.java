package org.muster.peer.process;

import static org.muster.peer.api.Replies.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.muster.core.attestation.Claim;
import org.muster.core.attestation.Subject;
import org.muster.core.execution.Computed;
import org.muster.core.plan.ListReference;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Type;
import org.muster.core.query.Batch;
import org.muster.core.query.Contribution;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Query;
import org.muster.core.schema.Timestamps;
import org.muster.engine.LocalEngine;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.JsonRows;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.packing.Batches;
import org.muster.peer.api.AnswerLists;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.ReadingRoom;
import org.muster.peer.api.Replies;
import org.muster.peer.api.Routes;
import org.muster.peer.audit.AuditFiles;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;
import org.muster.protocol.verification.SignedAnswer;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.lists.AnswerReferences;
import org.muster.sql.lists.AttachedList;

/**
 * Shows an operator what their site put into an answer, by computing it again. No data leaves the
 * site.
 */
record Replays(
    String site,
    Path stateDir,
    PeerQuestions questions,
    LocalEngine engine,
    SharedResources resources) {
  void addTo(Routes routes) {
    routes.add("GET /v1/contributions/{id}", Right.ADMINISTER, this::serve);
  }

  private void serve(Routes.Call call) throws HttpException {
    if (!questions.isAnswerId(call.parameter())) {
      throw new HttpException(404, "not_found", "That is not an answer's ID.");
    }
    Exchange exchange = call.exchange();
    Replies.whenDone(
        exchange,
        questions
            .fetch(call.parameter(), resources.replayThreads, this::replay)
            .thenCompose(
                replayed ->
                    replayed.orElseGet(
                        () ->
                            refuse(
                                503,
                                "unavailable",
                                "No copy of this answer can be reached just now."))),
        exchange::reply);
  }

  private CompletableFuture<JsonNode> replay(ByteString text) {
    try {
      SignedAnswer answer = SignedAnswer.parse(text);
      for (CoveredSite snapshot : answer.manifest().getCoveredList()) {
        if (snapshot.getSite().equals(site)) {
          LoggedRelease logged =
              LoggedRelease.find(AuditFiles.under(stateDir), answer.subject(), snapshot);
          Plan plan = planOf(answer.subject(), logged);
          return listsOf(plan).thenCompose(lists -> replay(plan, lists, snapshot, logged));
        }
      }
      return refuse(409, "not_covered", "This answer does not cover " + site + ".");
    } catch (IOException | InvalidQueryException problem) {
      return refuse(422, "query_failed", String.valueOf(problem.getMessage()));
    }
  }

  /** Those that this peer still has, or can make again from a stored answer. */
  private CompletableFuture<List<ByteString>> listsOf(Plan plan) {
    List<ByteString> found = new ArrayList<>();
    CompletableFuture<?> all = CompletableFuture.completedFuture(found);
    for (ListReference list : plan.getListsList()) {
      all =
          all.thenCompose(_ -> questions.kept(list))
              .thenCompose(
                  kept -> kept.isPresent() ? CompletableFuture.completedFuture(kept) : remade(list))
              .thenAccept(content -> content.ifPresent(found::add));
    }
    return all.thenApply(_ -> found);
  }

  private CompletableFuture<Optional<ByteString>> remade(ListReference list) {
    return AnswerReferences.idOfList(list.getName())
        .map(id -> questions.fetch(id, resources.replayThreads, text -> contentOf(list, text)))
        .orElse(CompletableFuture.completedFuture(Optional.empty()))
        .thenApply(content -> content.flatMap(Function.identity()));
  }

  private static Optional<ByteString> contentOf(ListReference list, ByteString answer) {
    try {
      return ReadingRoom.read(ReadingRoom.bytesOfTree(answer), () -> AnswerLists.formsOf(answer))
          .stream()
          .filter(form -> form.reference().equals(list))
          .map(AttachedList::content)
          .findFirst();
    } catch (IOException | IllegalArgumentException noList) {
      return Optional.empty();
    }
  }

  /** A plan that the audit log no longer has is made again from its SQL. */
  private Plan planOf(Subject subject, LoggedRelease logged) throws IOException {
    Optional<byte[]> kept = logged.plan();
    if (kept.isEmpty() && !subject.lists().isEmpty()) {
      throw new IOException(
          "That question read a list, and its plan is no longer in the audit log.");
    }
    return kept.isEmpty()
        ? resources.planner.plan(subject.sql(), Instant.ofEpochMilli(subject.asOfMillis()))
        : Plan.parseFrom(kept.get());
  }

  private CompletableFuture<JsonNode> replay(
      Plan plan, List<ByteString> lists, CoveredSite snapshot, LoggedRelease logged) {
    if (lists.size() < plan.getListsCount()) {
      return refuse(
          410,
          "list_gone",
          "This peer no longer has that question's lists. Ask any question that reads the same lists, and replay this one again.");
    }
    Query query =
        Query.newBuilder()
            .setPlan(plan)
            .addAllListContents(lists)
            .setIssuedAtMillis(System.currentTimeMillis())
            .build();
    CompletableFuture<Computed<Contribution.Rows>> computed = new CompletableFuture<>();
    engine.replay(query, snapshot, computed::complete);
    return computed.thenComposeAsync(
        result ->
            switch (result) {
              case Computed.Value(Contribution.Rows rows) ->
                  CompletableFuture.completedFuture(describe(plan, snapshot, rows, logged));
              case Computed.QueryFault(String why, _) -> refuse(410, "snapshot_gone", why);
              case Computed.PeerFault(String why) -> refuse(503, "unavailable", why);
            },
        resources.replayThreads);
  }

  private static JsonNode describe(
      Plan plan, CoveredSite listed, Contribution.Rows rows, LoggedRelease logged) {
    ObjectNode json =
        JSON.createObjectNode()
            .put("site", listed.getSite())
            .put("snapshot", HexFormat.of().formatHex(listed.getSnapshot().toByteArray()))
            .put("sequence", listed.getSequence());
    json.put("bytes", rows.getBundle().getSerializedSize());
    logged.compareWith(
        Claim.digestOf(rows.getBundle()), LocalEngine.replaysExactly(plan, rows.getBundle()), json);
    if (!rows.getSnapshot().getSnapshot().equals(listed.getSnapshot())) {
      if (rows.getSnapshot().getRetainedFromMillis() == listed.getRetainedFromMillis()) {
        json.put("since_withdrawn", true);
      } else {
        json.put(
            "since_dropped_before", Timestamps.format(rows.getSnapshot().getRetainedFromMillis()));
      }
    }
    ArrayNode outputs = json.putArray("outputs");
    long bytesShown = 0;
    for (Batch batch : rows.getBundle().getBatchesList()) {
      List<Type> types = plan.getExchanges(batch.getExchange()).getTypesList();
      ObjectNode output = outputs.addObject().put("count", batch.getRows());
      try {
        JsonRows writer = new JsonRows(types, bytesShown);
        new Batches(Field.of(types), List.of(batch)).copyTo(writer, RowSink.RUN_BYTES);
        ByteString shown = writer.finish();
        bytesShown += shown.size();
        output.putRawValue("rows", new RawValue(shown.toStringUtf8()));
      } catch (QueryException tooMany) {
        output.put("not_shown", tooMany.getMessage());
      }
    }
    return json;
  }

  private static CompletableFuture<JsonNode> refuse(int status, String code, String message) {
    return CompletableFuture.failedFuture(new HttpException(status, code, message));
  }
}
