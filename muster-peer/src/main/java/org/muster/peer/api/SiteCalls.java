package org.muster.peer.api;

import static org.muster.peer.api.Replies.JSON;
import static org.muster.peer.api.Replies.whenDone;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.muster.core.roster.Member;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.Routes.Call;
import org.muster.peer.http.HttpException;
import org.muster.protocol.recovery.Acceptance;
import org.muster.protocol.recovery.Waiver;

/** The calls about the peer itself, and about its pact. */
public final class SiteCalls {
  private SiteCalls() {}

  public static void addTo(Routes routes, SiteView site) {
    routes.add("GET /v1/status", call -> reply(call, site.status(), SiteCalls::status));
    routes.add("GET /v1/members", call -> reply(call, site.status(), SiteCalls::members));
    routes.add("GET /v1/keys", call -> reply(call, site.status(), SiteCalls::keys));
    routes.add("GET /v1/counters", call -> reply(call, site.counters(), JSON::valueToTree));
    routes.add(
        "POST /v1/recovery/accept",
        Right.ADMINISTER,
        call ->
            reply(
                call,
                site.acceptLoss(waiverOf(call))
                    .thenAccept(SiteCalls::requireAccepted)
                    .thenCompose(_ -> site.status()),
                SiteCalls::status));
  }

  private static Waiver waiverOf(Call call) throws HttpException {
    return switch (call.exchange().parameter("withdrawals").orElse("none")) {
      case "none" -> Waiver.NO_WITHDRAWALS;
      case "known" -> Waiver.KNOWN_WITHDRAWALS;
      case "any" -> Waiver.ANY_WITHDRAWALS;
      default -> throw new HttpException(400, "bad_request", "withdrawals is none, known or any.");
    };
  }

  private static void requireAccepted(Acceptance acceptance) {
    switch (acceptance) {
      case ACCEPTED -> {}
      case UNSAVED ->
          throw new CompletionException(
              new IOException("The acceptance cannot be saved: check the state folder's disk."));
      case WITHDRAWALS_LOST ->
          throw new CompletionException(
              new HttpException(
                  409,
                  "conflict",
                  "Nothing was accepted. Rows that were withdrawn or erased are back. Repeat those commands as"
                      + " `muster status` says, and then run `muster site accept-loss --withdrawals-too`,"
                      + " or call this with ?withdrawals=known."));
    }
  }

  /**
   * Replies with JSON that is built on the server's thread. Listing a large pact on the loop would
   * delay the protocol.
   */
  private static <T> void reply(Call call, CompletableFuture<T> work, Function<T, JsonNode> json) {
    whenDone(
        call.exchange(),
        work.thenApplyAsync(json, call.exchange().thread()),
        call.exchange()::reply);
  }

  private static JsonNode status(SiteView.Status status) {
    return JSON.createObjectNode()
        .put("site", status.site())
        .put("ready", status.ready())
        .put("recovering", status.recovering())
        .put("members", status.roster().members().size());
  }

  private static JsonNode keys(SiteView.Status status) {
    ObjectNode reply = members(status);
    ObjectNode keys = reply.putObject("keys");
    for (Member member : status.roster().members()) {
      keys.put(member.site(), member.publicKey().toByteArray());
    }
    ObjectNode former = reply.putObject("former_keys");
    status
        .roster()
        .everyKey()
        .forEach(
            (site, key) -> {
              if (status.roster().find(site).filter(now -> now.publicKey().equals(key)).isEmpty()) {
                former.withArrayProperty(site).add(key.toByteArray());
              }
            });
    ArrayNode founders = reply.putArray("founders");
    status.roster().members().stream()
        .map(Member::site)
        .filter(site -> status.roster().generationOf(site) == 0)
        .forEach(founders::add);
    return reply.put("cell_size", status.roster().charter().getCellSize());
  }

  private static ObjectNode members(SiteView.Status status) {
    ObjectNode reply = JSON.createObjectNode();
    ArrayNode members = reply.putArray("members");
    status.roster().members().stream()
        .sorted(Comparator.comparing(Member::site))
        .forEach(
            member ->
                members
                    .addObject()
                    .put("site", member.site())
                    .put("kind", member.kind())
                    .put("region", member.region()));
    return reply;
  }
}
