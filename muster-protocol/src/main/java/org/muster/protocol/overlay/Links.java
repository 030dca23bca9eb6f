package org.muster.protocol.overlay;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.muster.core.identity.Notary;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;
import org.muster.core.transport.LoadReport;
import org.muster.core.transport.Transport;

/**
 * Carries frames to and from other sites: directly, or through a neighbour where only the direct
 * link is cut. All that comes in is also evidence for {@link FailureDetector}.
 */
public final class Links {
  /** The layer above. */
  interface Listener extends FailureDetector.Listener {
    void received(Route route, Frame frame);

    /** See {@link Transport.Receiver#dropped}. */
    void dropped(String site);
  }

  private static final long FENCE_FRESH_MILLIS = 500;

  private final String self;

  private final Transport transport;
  private final Listener listener;
  private final Inbound inbound = new Inbound();
  private final RelaySecrecy secrecy;
  private final Router router;
  private final FailureDetector detector;
  private final Starvation starvation;
  private final DiskStalls diskStalls;
  private Supplier<LoadReport> ownLoad = LoadReport::getDefaultInstance;
  private BiConsumer<String, String> onUnproven = (_, _) -> {};
  private BiConsumer<String, LoadReport> onLoad = (_, _) -> {};

  Links(
      String self,
      Loop loop,
      Transport transport,
      OriginProofs proofs,
      Notary notary,
      Listener listener,
      Supplier<List<String>> neighbours,
      Relays relays) {
    this.self = self;

    this.transport = transport;
    this.listener = listener;
    this.secrecy = new RelaySecrecy(self, notary, site -> loop.execute(() -> introduced(site)));
    this.router = new Router(self, loop, transport, inbound, proofs, secrecy);
    this.starvation = new Starvation(loop, this::sitesInReach);
    this.diskStalls = new DiskStalls(self, loop, this::sitesInReach, this::tellNewsToAll);
    this.detector =
        new FailureDetector(
            self,
            loop,
            transport,
            (route, frame) -> sendBy(route, frame, Transport.URGENT, Router.IGNORE),
            neighbours,
            relays,
            starvation::isStarvedHere,
            listener);
  }

  private List<String> sitesInReach() {
    return detector.reachable();
  }

  boolean isSelf(String site) {
    return site.equals(self);
  }

  /** Whether the site gets a processor only now and then, unlike most of the others. */
  public boolean isStarved(String site) {
    return isSelf(site) ? starvation.singlesOutThisPeer() : starvation.singlesOut(site);
  }

  /** About how long rows that are sent now would wait for this site's line. */
  public long backlogMillis() {
    return transport.backlogMillis();
  }

  /**
   * Adds this peer's load to frames that it sends anyway, and passes on the load that others add.
   */
  public void shareLoad(Supplier<LoadReport> own, BiConsumer<String, LoadReport> heard) {
    ownLoad = own;
    onLoad = heard;
  }

  public void tellLoadToAll() {
    detector.reachable().forEach(this::tellLoad);
  }

  /** Sends a linked site this peer's load, in a frame of its own. */
  private void tellLoad(String site) {
    if (!site.equals(self) && detector.isLinked(site)) {
      send(site, Frame.newBuilder().setLoad(ownLoad.get()).build(), Transport.URGENT);
    }
  }

  /** Has the listener told the claimed origin and the relay of each frame whose proof fails. */
  public void onUnprovenFrame(BiConsumer<String, String> listener) {
    onUnproven = listener;
  }

  void start() {
    transport.start(inbound);
    starvation.watch(this::tellNewsToAll);
  }

  private void tellNewsToAll() {
    sitesInReach().forEach(site -> send(site, Frame.getDefaultInstance(), Transport.URGENT));
  }

  DiskStalls diskStalls() {
    return diskStalls;
  }

  private void introduced(String site) {
    if (!detector.suspects(site)) {
      listener.reconnected(site);
    }
  }

  RelaySecrecy secrecy() {
    return secrecy;
  }

  FailureDetector detector() {
    return detector;
  }

  void send(String site, Frame frame, long order) {
    var _ = sendBy(detector.routeTo(site), frame, order, Router.IGNORE);
  }

  /** Replies go back the way the request came, which is known to work in one direction at least. */
  Cancellable sendBy(Route route, Frame frame, long order, Runnable left) {
    return router.send(route, withNews(frame, order), order, left);
  }

  /** What others should know of this peer rides on frames that go anyway. */
  private Frame withNews(Frame frame, long order) {
    boolean bearsLoad =
        order == Transport.URGENT
            && (frame.hasRequest()
                || frame.hasReply()
                || frame.hasProbe()
                || frame.hasProbeReply());
    LoadReport load = bearsLoad ? ownLoad.get() : LoadReport.getDefaultInstance();
    Frame loaded = load.getSerializedSize() == 0 ? frame : frame.toBuilder().setLoad(load).build();
    return starvation.isStarvedHere() || diskStalls.isStalledHere()
        ? loaded.toBuilder()
            .setStarved(starvation.isStarvedHere())
            .setDiskStalled(diskStalls.isStalledHere())
            .build()
        : loaded;
  }

  /** Passes on a frame that its origin has signed, unless the destination is suspected. */
  void relay(String origin, Frame.Relayed relayed) {
    if (!detector.suspects(relayed.getSite())) {
      router.forward(origin, relayed);
    }
  }

  private final class Inbound implements Transport.Receiver {
    @Override
    public void received(String site, Frame frame) {
      if (!site.equals(self)) {
        heard(site);
      }
      switch (frame.getKindCase()) {
        case DOUBT -> detector.doubted(frame.getDoubt());
        case HEALED -> detector.healed();
        case TO_RELAY -> relay(site, frame.getToRelay());
        case FROM_RELAY -> {
          String origin = frame.getFromRelay().getSite();
          if (isFenced(frame.getFromRelay())) {
            // If the site has merely restarted, this finds that its old link is dead.
            detector.check(origin, FENCE_FRESH_MILLIS);
          } else if (!origin.equals(self)) {
            Route route = site.equals(self) ? Route.direct(origin) : new Route(origin, site);
            router
                .unwrap(site, frame.getFromRelay())
                .ifPresentOrElse(
                    inner -> deliver(route, inner), () -> onUnproven.accept(origin, site));
          }
        }
        default -> deliver(Route.direct(site), frame);
      }
    }

    @Override
    public void heard(String site) {
      detector.heard(site);
    }

    @Override
    public void connected(String site) {
      detector.connected(site);
    }

    @Override
    public void dropped(String site) {
      listener.dropped(site);
    }

    @Override
    public void broken(String site) {
      detector.broken(site);
    }

    /** A second run of a site must not get through a relay what a link would refuse it. */
    private boolean isFenced(Frame.Relayed relayed) {
      return transport.keepsToAnotherRun(relayed.getSite(), relayed.getProof().getRun())
          && detector.isLinkedDirectly(relayed.getSite());
    }

    private void deliver(Route route, Frame frame) {
      if (frame.hasLoad() && !route.site().equals(self)) {
        onLoad.accept(route.site(), frame.getLoad());
      }
      starvation.told(route.site(), frame.getStarved());
      if (!route.site().equals(self)) {
        diskStalls.told(route.site(), frame.getDiskStalled());
      }
      detector.received(route, frame);
      listener.received(route, frame);
    }
  }
}
