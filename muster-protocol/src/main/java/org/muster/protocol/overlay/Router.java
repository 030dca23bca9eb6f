package org.muster.protocol.overlay;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Optional;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;
import org.slf4j.LoggerFactory;

/** Sends a frame along a route: to this peer itself, over a link, or wrapped for a relay. */
final class Router {
  static final Runnable IGNORE = () -> {};

  private static final int BOOKKEEPING_BYTES = 256;

  /** The relayed frames of one kind that wait here for a link. */
  private record Backlog(int mostPerOrigin, int most, Multiset<String> bytesByOrigin) {
    Backlog(int mostPerOrigin, int most) {
      this(mostPerOrigin, most, HashMultiset.create());
    }

    /** The new frame itself is not counted here, so that one of any size can pass. */
    boolean hasRoomFor(String origin) {
      return bytesByOrigin.count(origin) < mostPerOrigin && bytesByOrigin.size() < most;
    }
  }

  private final String self;
  private final Loop loop;
  private final Transport transport;
  private final Transport.Receiver loopback;
  private final OriginProofs proofs;
  private final RelaySecrecy secrecy;

  /** One origin may have the chunks of two blocks in flight. */
  private final Backlog largeFrames = new Backlog(17 << 20, 48 << 20);

  /** They are counted apart, so that rows do not make a site look dead. */
  private final Backlog smallFrames = new Backlog(2 << 20, 16 << 20);

  Router(
      String self,
      Loop loop,
      Transport transport,
      Transport.Receiver loopback,
      OriginProofs proofs,
      RelaySecrecy secrecy) {
    this.secrecy = secrecy;
    this.proofs = proofs;
    this.self = self;
    this.loop = loop;
    this.transport = transport;
    this.loopback = loopback;
  }

  Cancellable send(Route route, Frame frame, long order, Runnable left) {
    if (route.site().equals(self)) {
      loop.execute(
          () -> {
            loopback.received(self, frame);
            left.run();
          });
      return Cancellable.NOTHING;
    } else if (route.relay() == null) {
      return transport.send(route.site(), frame, order, left);
    } else {
      ByteString bytes = secrecy.wrap(route.site(), frame);
      var relayed =
          Frame.Relayed.newBuilder()
              .setSite(route.site())
              .setFrame(bytes)
              .setProof(proofs.sign(route.site(), route.relay(), bytes))
              .setOrder(order);
      return transport.send(
          route.relay(), Frame.newBuilder().setToRelay(relayed).build(), order, left);
    }
  }

  /** Passes on a frame for which this peer is the relay, or drops it if too much is waiting. */
  void forward(String origin, Frame.Relayed relayed) {
    Frame frame = Frame.newBuilder().setFromRelay(relayed.toBuilder().setSite(origin)).build();
    Backlog backlog = frame.getSerializedSize() <= Calls.CONTROL_BYTES ? smallFrames : largeFrames;
    // A huge frame takes its origin's whole share, but nobody else's.
    int bytes = Math.min(frame.getSerializedSize() + BOOKKEEPING_BYTES, backlog.mostPerOrigin());
    if (backlog.hasRoomFor(origin)) {
      backlog.bytesByOrigin().add(origin, bytes);
      send(
          Route.direct(relayed.getSite()),
          frame,
          relayed.getOrder(),
          () -> backlog.bytesByOrigin().remove(origin, bytes));
    }
  }

  /** Empty unless the origin that it names really sent it, through that relay. */
  Optional<Frame> unwrap(String relay, Frame.Relayed relayed) {
    if (!proofs.accepts(relay, relayed)) {
      return Optional.empty();
    }
    try {
      return Optional.of(secrecy.unwrap(relayed.getSite(), relayed.getFrame()));
    } catch (InvalidProtocolBufferException malformed) {
      LoggerFactory.getLogger(Router.class)
          .warn("A frame relayed from {} is malformed", relayed.getSite());
      return Optional.empty();
    }
  }
}
