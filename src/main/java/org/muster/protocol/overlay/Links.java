package org.muster.protocol.overlay;

import java.util.List;
import java.util.function.Supplier;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;

/**
 * Carries frames to and from other sites: directly, or through a neighbour where only the direct
 * link is cut. All that comes in is also evidence for {@link Liveness}.
 */
public final class Links {
  /** The layer above. */
  interface Listener extends Liveness.Listener {
    void received(Route route, Frame frame);
  }

  private final String self;
  private final Loop loop;
  private final Transport transport;
  private final Listener listener;
  private final Inbound inbound = new Inbound();
  private final Router router;
  private final Liveness liveness;

  Links(
      String self,
      Loop loop,
      Transport transport,
      Listener listener,
      Supplier<List<String>> neighbours) {
    this.self = self;
    this.loop = loop;
    this.transport = transport;
    this.listener = listener;
    this.router = new Router(self, loop, transport, inbound);
    this.liveness = new Liveness(self, loop, transport, router, neighbours, listener);
  }

  /** About how long rows that are sent now would wait for this site's line. */
  public long backlogMillis() {
    return transport.backlogMillis();
  }

  void start() {
    transport.start(inbound);
  }

  Liveness liveness() {
    return liveness;
  }

  void send(String site, Frame frame, long order) {
    router.send(liveness.routeTo(site), frame, order, Router.IGNORE);
  }

  /** Replies go back the way the request came, which is known to work in one direction at least. */
  Cancellable sendBy(Route route, Frame frame, long order, Runnable left) {
    return router.send(route, frame, order, left);
  }

  void sendFor(String origin, String site, Frame frame, long order) {
    if (site.equals(self)) {
      loop.execute(() -> listener.received(Route.direct(origin), frame));
    } else if (!liveness.suspects(site)) {
      var relayed =
          Frame.Relayed.newBuilder().setSite(site).setFrame(frame.toByteString()).setOrder(order);
      router.forward(origin, relayed.build());
    }
  }

  private final class Inbound implements Transport.Receiver {
    @Override
    public void received(String site, Frame frame) {
      if (!site.equals(self)) {
        heard(site);
      }
      switch (frame.getKindCase()) {
        case DOUBT -> liveness.verdicts().doubted(frame.getDoubt());
        case HEALED -> liveness.verdicts().healedElsewhere();
        case TO_RELAY -> {
          if (!liveness.suspects(frame.getToRelay().getSite())) {
            router.forward(site, frame.getToRelay());
          }
        }
        case FROM_RELAY -> {
          String origin = frame.getFromRelay().getSite();
          if (!origin.equals(self)) {
            Router.unwrap(frame.getFromRelay())
                .ifPresent(inner -> deliver(new Route(origin, site), inner));
          }
        }
        default -> deliver(Route.direct(site), frame);
      }
    }

    @Override
    public void heard(String site) {
      liveness.verdicts().heard(site);
    }

    @Override
    public void broken(String site) {
      liveness.verdicts().broken(site);
    }

    private void deliver(Route route, Frame frame) {
      liveness.verdicts().received(route, frame);
      listener.received(route, frame);
    }
  }
}
