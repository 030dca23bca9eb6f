package org.muster.peer.health;

import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;
import org.muster.runtime.transport.LinkReport;
import org.muster.runtime.transport.NettyTransport;

/**
 * Finds out whether other members can dial this one. A closed port is easy to overlook: the peer
 * dials its neighbours and seems well, while members that are not neighbours cannot reach it.
 */
final class PortCheck {
  private static final long DIALLING_MILLIS = 5_000;
  private static final long GAP_IN_DOUBT_MILLIS = 10_000;
  private static final long GAP_WHEN_OPEN_MILLIS = 600_000;
  private static final int WITNESSES = 2;

  private static final Procedure<Empty, Empty> DIAL_BACK =
      new Procedure<>("health.dial", Empty.parser(), Empty.parser(), RenewalPolicy.PATIENT);

  private final Overlay overlay;
  private final NettyTransport transport;
  private final Map<String, Long> dialledBackAt = new HashMap<>();
  private long dialsSeen;
  private boolean unreachable;

  PortCheck(Overlay overlay, NettyTransport transport) {
    this.overlay = overlay;
    this.transport = transport;
    overlay.calls().serve(DIAL_BACK, (_, responder) -> dialBack(responder.caller()));
  }

  void start() {
    overlay.loop().schedule(DIALLING_MILLIS, this::check);
  }

  boolean isUnreachable() {
    return unreachable && transport.dialsAccepted() == dialsSeen;
  }

  private void check() {
    if (wasDialled()) {
      return;
    }
    List<String> linked =
        new ArrayList<>(transport.links().stream().map(LinkReport::site).toList());
    Collections.shuffle(linked, overlay.loop().random());
    linked.stream()
        .limit(WITNESSES)
        .forEach(site -> overlay.calls().notice(site, DIAL_BACK, Empty.getDefaultInstance()));
    overlay.loop().schedule(DIALLING_MILLIS, () -> conclude(!linked.isEmpty()));
  }

  private void conclude(boolean asked) {
    if (!wasDialled()) {
      unreachable = asked;
      overlay.loop().schedule(GAP_IN_DOUBT_MILLIS, this::check);
    }
  }

  /**
   * Returns whether a member has dialled this peer since the last check. If so, it schedules the
   * next check for much later.
   */
  private boolean wasDialled() {
    if (transport.dialsAccepted() == dialsSeen) {
      return false;
    }
    dialsSeen = transport.dialsAccepted();
    unreachable = false;
    overlay.loop().schedule(GAP_WHEN_OPEN_MILLIS, this::check);
    return true;
  }

  /**
   * Dials a member that asked for it. It uses only the address in the roster, and at a limited
   * rate, so that no member can aim this peer at a stranger.
   */
  private void dialBack(String site) {
    long now = overlay.loop().now();
    dialledBackAt.values().removeIf(time -> now - time > DIALLING_MILLIS);
    if (dialledBackAt.putIfAbsent(site, now) == null) {
      overlay
          .roster()
          .find(site)
          .ifPresent(member -> transport.identify(member.address(), _ -> {}));
    }
  }
}
