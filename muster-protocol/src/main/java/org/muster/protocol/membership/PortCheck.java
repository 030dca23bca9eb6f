package org.muster.protocol.membership;

import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.muster.core.roster.Member;
import org.muster.core.roster.Records;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Transport;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;
import org.muster.protocol.overlay.Responder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether other members can dial this site, and keeps its roster record saying so.
 *
 * <p>The site is reachable if any member has dialled it since the last check. Otherwise it asks a
 * few members to dial it. If most of them reply that they have tried, and still no dial has come,
 * the site signs that it is outbound-only. So one honest helper is enough to prevent that, and a
 * site that is merely cut off, and hears no replies, concludes nothing. Handshakes that are under
 * way are given their time.
 */
public final class PortCheck {
  private static final Logger LOG = LoggerFactory.getLogger(PortCheck.class);

  private static final long DIALLING_MILLIS = 4_000;
  private static final long GAP_IN_DOUBT_MILLIS = 2_000;
  private static final long GAP_WHEN_CLOSED_MILLIS = 30_000;
  private static final long GAP_WHEN_OPEN_MILLIS = 120_000;
  private static final int HELPERS = 3;

  /** These checks outlast the 30 s that the first one's handshakes may take. */
  private static final int MOST_POSTPONEMENTS = 5;

  private static final Procedure<Empty, Empty> DIAL_BACK =
      new Procedure<>("roster.dial", Empty.parser(), Empty.parser(), RenewalPolicy.PATIENT);

  private final Overlay overlay;
  private final Loop loop;
  private final Transport transport;
  private final Membership membership;
  private final Set<String> beingDialled = new HashSet<>();
  private long dialsSeen;
  private int postponements;

  public PortCheck(Overlay overlay, Transport transport, Membership membership) {
    this.overlay = overlay;
    this.loop = overlay.loop();
    this.transport = transport;
    this.membership = membership;
    overlay.calls().serve(DIAL_BACK, (_, responder) -> dialBack(responder));
  }

  /** Checks soon, and from then on at intervals. */
  public void start() {
    loop.schedule(GAP_IN_DOUBT_MILLIS, this::check);
  }

  private void check() {
    List<String> helpers = wasDialled() ? List.of() : drawHelpers();
    if (helpers.isEmpty()) {
      conclude(false);
      return;
    }
    List<Boolean> tried = new ArrayList<>();
    Consumer<Boolean> ended =
        replied -> {
          tried.add(replied);
          if (tried.size() == helpers.size()) {
            conclude(2 * Collections.frequency(tried, true) > helpers.size());
          }
        };
    for (String helper : helpers) {
      Attempt.call(
              overlay,
              helper,
              DIAL_BACK,
              Empty.getDefaultInstance(),
              _ -> ended.accept(true),
              () -> ended.accept(false))
          .within(2 * DIALLING_MILLIS, () -> {});
    }
  }

  private List<String> drawHelpers() {
    List<String> linked =
        new ArrayList<>(
            overlay.roster().members().stream()
                .map(Member::site)
                .filter(overlay.detector()::isLinkedDirectly)
                .toList());
    Collections.shuffle(linked, loop.random());
    return linked.stream().limit(HELPERS).toList();
  }

  private boolean wasDialled() {
    return transport.dialsAccepted() > dialsSeen;
  }

  private void conclude(boolean mostHaveTried) {
    if (wasDialled()) {
      dialsSeen = transport.dialsAccepted();
      postponements = 0;
      declare(false);
      loop.schedule(GAP_WHEN_OPEN_MILLIS, this::check);
    } else if (mostHaveTried
        && (!transport.isBeingDialled() || postponements == MOST_POSTPONEMENTS)) {
      declare(true);
      membership.joinOverlay();
      loop.schedule(GAP_WHEN_CLOSED_MILLIS, this::check);
    } else {
      postponements += mostHaveTried ? 1 : 0;
      loop.schedule(GAP_IN_DOUBT_MILLIS, this::check);
    }
  }

  private void declare(boolean outboundOnly) {
    Roster roster = overlay.roster();
    Member self = roster.find(overlay.self()).orElse(null);
    if (self != null && self.outboundOnly() != outboundOnly) {
      LOG.info(
          "{} {} be dialled at {}", self.site(), outboundOnly ? "cannot" : "can", self.address());
      membership.publish(
          Records.declare(
              roster, self, move -> move.setOutboundOnly(outboundOnly), overlay.notary()),
          _ -> {});
    }
  }

  /**
   * Dials a member that asked for it. It uses only the address in the roster, and at a limited
   * rate, so that no member can aim this peer at a stranger.
   */
  private void dialBack(Responder<Empty> responder) {
    String site = responder.caller();
    if (beingDialled.add(site)) {
      loop.schedule(DIALLING_MILLIS, () -> beingDialled.remove(site));
      overlay
          .roster()
          .find(site)
          .ifPresent(member -> transport.identify(member.address(), _ -> {}));
    }
    loop.schedule(DIALLING_MILLIS, () -> responder.reply(Empty.getDefaultInstance()));
  }
}
