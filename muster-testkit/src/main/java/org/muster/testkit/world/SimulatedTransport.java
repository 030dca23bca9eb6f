package org.muster.testkit.world;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;

/** The links of one process. It refuses connections until it is started. */
public final class SimulatedTransport implements Transport {
  final Host host;
  final SimulatedLoop loop;
  final SimulatedUplink uplink;
  private final @Nullable TimedProcess timed;
  private final Network network;
  private final Map<String, SimulatedLink> links = new LinkedHashMap<>();
  private @Nullable Receiver receiver;
  private Predicate<String> dials = _ -> true;
  private Predicate<String> accepts = _ -> true;
  private long dialsAccepted;

  SimulatedTransport(Host host, SimulatedLoop loop, Network network) {
    this.host = host;
    this.loop = loop;
    this.network = network;
    timed = loop.timed;
    uplink = new SimulatedUplink(host.upward, loop, network.events);
  }

  /**
   * Models the roster, by saying which sites this one may dial and which it accepts. The default is
   * every host.
   */
  public void restrict(Predicate<String> dials, Predicate<String> accepts) {
    this.dials = dials;
    this.accepts = accepts;
  }

  /** Closes the links to sites that may no longer be dialled, as a change of the roster does. */
  public void closeLinksOfDeparted() {
    Runnable closing =
        () -> {
          for (String site : List.copyOf(links.keySet())) {
            if (!dials.test(site)) {
              closeLink(site);
              tellBroken(site);
            }
          }
        };
    loop.affectWorld(() -> loop.scheduleInWorld(0, closing));
  }

  @Override
  public void start(Receiver receiver) {
    this.receiver = receiver;
  }

  @Override
  public Cancellable send(String site, Frame frame, long order, Runnable left) {
    checkArgument(frame.getSerializedSize() <= MAX_FRAME_BYTES, "The frame is too large");
    if (loop.isStopped()) {
      return Cancellable.NOTHING;
    }
    Weigher.Load load = network.weigh(frame, order);
    return timed == null
        ? enqueue(site, frame, load, left, Trail.NONE)
        : sendLater(timed, site, frame, load, left);
  }

  /** Pays for the frame now, and queues it once the machines have stopped. */
  private Cancellable sendLater(
      TimedProcess process, String site, Frame frame, Weigher.Load load, Runnable left) {
    process.charge(costOf(process, 1, load.bytes()));
    Trail cause = process.trail();
    var sending =
        new Runnable() {
          Cancellable queued = Cancellable.NOTHING;

          @Override
          public void run() {
            long queuedAt = process.now();
            Runnable tell =
                () ->
                    process.execute(
                        cause.then(Trail.Wait.LINK, queuedAt, process.now(), host), left);
            queued = enqueue(site, frame, load, tell, cause);
          }
        };
    process.affectWorld(sending);
    return () -> process.affectWorld(() -> sending.queued.cancel());
  }

  private Cancellable enqueue(
      String site, Frame frame, Weigher.Load load, Runnable left, Trail cause) {
    SimulatedLink link = links.get(site);
    if (link == null) {
      Host remote = network.find(site);
      if (remote == null || !dials.test(site)) {
        loop.scheduleInWorld(0, left);
        loop.scheduleInWorld(0, () -> tellBroken(site));
        return Cancellable.NOTHING;
      }
      link = linkTo(remote);
      new SimulatedDial(link, network).begin();
    }
    return link.send(frame, load, left, cause);
  }

  /**
   * Learns who is at an address, and leaves no link behind. A host's address is its name, followed
   * by a dot and any text.
   */
  @Override
  public void identify(String address, Consumer<String> answered) {
    loop.affectWorld(
        () ->
            probe(
                address,
                site -> tell(Trail.Wait.OPENING, Tariff::handshake, () -> answered.accept(site))));
  }

  private void probe(String address, Consumer<String> answered) {
    Host remote = network.find(address.substring(0, address.indexOf('.')));
    if (remote != null) {
      loop.scheduleInWorld(
          2L * network.roundTripMillis(host.site(), remote.site()),
          () -> {
            if (!remote.blocksInbound()
                && network.passes(host, remote)
                && network.passes(remote, host)
                && remote.isUp()
                && !remote.isPaused()
                && remote.transport().wouldAccept(host.site())
                && accepts.test(remote.site())) {
              remote.transport().noteDialAccepted();
              answered.accept(remote.site());
            }
          });
    }
  }

  @Override
  public long dialsAccepted() {
    return dialsAccepted;
  }

  @Override
  public long backlogMillis() {
    return uplink.backlogMillis();
  }

  @Override
  public void disconnect(String site) {
    loop.affectWorld(() -> closeLink(site));
  }

  private void closeLink(String site) {
    SimulatedLink link = links.remove(site);
    if (link != null) {
      link.close(true);
    }
  }

  @Override
  public boolean isAcknowledged(String site) {
    SimulatedLink link = links.get(site);
    return link != null && link.isAcknowledged();
  }

  @Override
  public boolean isBackingOff(String site) {
    SimulatedLink link = links.get(site);
    return link != null && link.isBackingOff();
  }

  void noteDialAccepted() {
    dialsAccepted++;
  }

  boolean wouldAccept(String site) {
    return receiver != null && !loop.isStopped() && accepts.test(site);
  }

  SimulatedLink linkTo(Host remote) {
    return links.computeIfAbsent(remote.site(), _ -> new SimulatedLink(this, remote, network));
  }

  boolean isTimed() {
    return timed != null;
  }

  void connected(String site) {
    tell(Trail.Wait.OPENING, Tariff::handshake, () -> receiver().connected(site));
  }

  /** Takes in a chunk that does not end its frame. */
  void readPart(String site, long bytes, Trail cause) {
    if (timed == null) {
      receiver().heard(site);
    } else {
      timed.post(cause, costOf(timed, 0, bytes), () -> receiver().heard(site));
    }
  }

  /** Takes in a frame, of whose bytes so many are new. */
  void read(String site, Frame frame, long bytes, Trail cause) {
    if (timed == null) {
      receiver().received(site, frame);
    } else {
      timed.post(cause, costOf(timed, 1, bytes), () -> receiver().received(site, frame));
    }
  }

  private void tellBroken(String site) {
    tell(Trail.Wait.BREAKING, _ -> 0, () -> receiver().broken(site));
  }

  private void tell(Trail.Wait event, ToDoubleFunction<Tariff> cost, Runnable news) {
    if (timed == null) {
      news.run();
    } else {
      Trail cause = Trail.NONE.then(event, 0, timed.now(), host);
      timed.post(cause, cost.applyAsDouble(timed.machine().tariff()), news);
    }
  }

  /** Charges the machine's network, and returns what the process must pay itself. */
  private static double costOf(TimedProcess process, int frames, long bytes) {
    process.machine().chargeKernel(frames, bytes);
    return process.machine().tariff().frames().millis(frames, bytes);
  }

  private Receiver receiver() {
    return requireNonNull(receiver, "The transport has not been started");
  }

  /**
   * Drops a link. Call it only as a simulation event of its own, because the receiver may be told
   * at once.
   */
  void lose(SimulatedLink link) {
    loop.run(
        () -> {
          if (links.remove(link.remote.site(), link)) {
            link.close(true);
            tellBroken(link.remote.site());
          }
        });
  }

  void close(boolean withResets) {
    for (SimulatedLink link : links.values()) {
      link.loseLastFramesByChance();
      link.close(withResets);
    }
    links.clear();
  }
}
