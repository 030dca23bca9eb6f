package org.muster.peer.process;

import static org.muster.peer.api.Replies.JSON;
import static org.muster.peer.api.Replies.whenDone;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.muster.core.identity.Signatures;
import org.muster.core.roster.InvalidRecordException;
import org.muster.core.roster.Member;
import org.muster.core.roster.SiteRecords;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.Routes;
import org.muster.peer.api.Routes.Call;
import org.muster.peer.http.HttpException;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.membership.Membership;
import org.muster.protocol.overlay.Overlay;
import org.muster.runtime.transport.LinkReport;
import org.muster.runtime.transport.NettyTransport;

/** Shows the roster with this peer's view of each member, and takes in signed records. */
final class RosterCalls {
  private record Sighting(Member member, String link, Optional<LinkReport> report) {}

  private final Overlay overlay;
  private final Membership membership;
  private final NettyTransport transport;

  private RosterCalls(ProtocolStack stack, NettyTransport transport) {
    this.overlay = stack.overlay();
    this.membership = stack.membership();
    this.transport = transport;
  }

  static void addTo(Routes routes, ProtocolStack stack, NettyTransport transport) {
    RosterCalls calls = new RosterCalls(stack, transport);
    routes.add("GET /v1/roster", calls::show);
    routes.add("POST /v1/roster", Right.ADMINISTER, calls::publish);
  }

  private void show(Call call) {
    whenDone(
        call.exchange(),
        CompletableFuture.supplyAsync(this::sightings, overlay.loop()::execute)
            .thenApplyAsync(RosterCalls::json, call.exchange().thread()),
        call.exchange()::reply);
  }

  private List<Sighting> sightings() {
    Map<String, LinkReport> links = Maps.uniqueIndex(transport.links(), LinkReport::site);
    return overlay.roster().members().stream()
        .map(
            member ->
                new Sighting(
                    member, link(member.site()), Optional.ofNullable(links.get(member.site()))))
        .toList();
  }

  /**
   * Describes the link to a member. A peer watches only its own links, so it knows nothing of most
   * members of a large pact.
   */
  private String link(String site) {
    if (site.equals(overlay.self())) {
      return "self";
    } else if (overlay.detector().suspects(site)) {
      return "silent";
    }
    return overlay.detector().isLinked(site) ? "up" : "none";
  }

  private static JsonNode json(List<Sighting> sightings) {
    ObjectNode reply = JSON.createObjectNode();
    ArrayNode members = reply.putArray("members");
    for (Sighting sighting :
        sightings.stream().sorted(Comparator.comparing(one -> one.member().site())).toList()) {
      Member member = sighting.member();
      ObjectNode entry =
          members
              .addObject()
              .put("site", member.site())
              .put("kind", member.kind())
              .put("region", member.region())
              .put("address", member.address())
              .put("key", Signatures.fingerprint(member.publicKey()))
              .put("link", sighting.link());
      sighting.report().ifPresent(link -> entry.put("clock_ahead_ms", link.clockAheadMillis()));
    }
    return reply;
  }

  private void publish(Call call) throws HttpException, IOException {
    SiteRecords records;
    try {
      records = SiteRecords.parseFrom(call.exchange().body());
      overlay.roster().with(List.of(records));
    } catch (InvalidProtocolBufferException | InvalidRecordException invalid) {
      throw new HttpException(
          400, "invalid_record", "It was refused: " + invalid.getMessage() + ".");
    }
    CompletableFuture<Boolean> stored = new CompletableFuture<>();
    overlay.loop().execute(() -> membership.publish(records, stored::complete));
    whenDone(
        call.exchange(),
        stored,
        confirmed -> {
          if (confirmed) {
            call.exchange()
                .reply(
                    JSON.createObjectNode()
                        .put("site", records.getSite())
                        .put("member", overlay.roster().find(records.getSite()).isPresent())
                        .put("members", overlay.roster().members().size()));
          } else {
            call.exchange()
                .reply(
                    new HttpException(
                        503,
                        "unconfirmed",
                        "Too few members answered to be sure of this record. Publish it again later."));
          }
        });
  }
}
