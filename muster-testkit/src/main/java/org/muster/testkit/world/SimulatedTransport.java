package org.muster.testkit.world;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;

/** The links of one process. It refuses connections until it is started. */
public final class SimulatedTransport implements Transport {
  final Host host;
  final SimulatedLoop loop;
  final SimulatedUplink uplink;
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
    loop.execute(
        () -> {
          for (String site : List.copyOf(links.keySet())) {
            if (!dials.test(site)) {
              disconnect(site);
              receiver().broken(site);
            }
          }
        });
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
    SimulatedLink link = links.get(site);
    if (link == null) {
      Host remote = network.find(site);
      if (remote == null || !dials.test(site)) {
        loop.execute(left);
        loop.execute(() -> receiver().broken(site));
        return Cancellable.NOTHING;
      }
      link = linkTo(remote);
      new SimulatedDial(link, network).begin();
    }
    return link.send(frame, order, left);
  }

  /**
   * Learns who is at an address, and leaves no link behind. A host's address is its name, followed
   * by a dot and any text.
   */
  @Override
  public void identify(String address, Consumer<String> answered) {
    Host remote = network.find(address.substring(0, address.indexOf('.')));
    if (remote != null) {
      loop.schedule(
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

  Receiver receiver() {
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
            receiver().broken(link.remote.site());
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
