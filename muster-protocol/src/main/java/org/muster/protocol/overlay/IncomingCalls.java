package org.muster.protocol.overlay;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Messages;
import org.muster.core.transport.Ticket;
import org.muster.core.transport.Transport;
import org.slf4j.LoggerFactory;

/** The calls that other peers have put here. Each lives for as long as its caller renews it. */
final class IncomingCalls {
  private static final long LONGEST_LIFETIME_MILLIS = 60_000;

  /**
   * Beyond a caller's share of this, a request is not taken. Its caller finds it unknown, and puts
   * it again.
   */
  private static final int MOST_CALLS = 100_000;

  private record Key(String caller, long number) {}

  private record Service<Q extends MessageLite, R extends MessageLite>(
      Procedure<Q, R> procedure, BiConsumer<Q, Responder<R>> handler) {}

  private final Links links;
  private final OriginProofs proofs;
  private final Map<String, Service<?, ?>> services = new HashMap<>();
  private final SoftTable<Key, Call<?>> calls;
  private final Multiset<String> callers = HashMultiset.create();

  IncomingCalls(Loop loop, Links links, OriginProofs proofs) {
    this.proofs = proofs;
    this.links = links;
    this.calls = new SoftTable<>(loop, Call::abandon);
  }

  <Q extends MessageLite, R extends MessageLite> void serve(
      Procedure<Q, R> procedure, BiConsumer<Q, Responder<R>> handler) {
    if (services.putIfAbsent(procedure.name(), new Service<>(procedure, handler)) != null) {
      throw new IllegalStateException("Two handlers for " + procedure.name());
    }
  }

  int size() {
    return calls.size();
  }

  void requested(Route route, Frame.Request request) {
    Service<?, ?> service = services.get(request.getProcedure());
    Key key = new Key(route.site(), request.getCall());
    if (service != null
        && calls.get(key) == null
        && FairShare.hasRoom(MOST_CALLS, calls.size(), () -> callers.count(key.caller()))) {
      run(service, key, route, request);
    }
  }

  void cancelled(String caller, long number) {
    calls.expire(new Key(caller, number));
  }

  void probed(Route route, Frame.Probe probe) {
    var reply = Frame.ProbeReply.newBuilder().setProbeSentAt(probe.getSentAt());
    for (long number : probe.getCallsList()) {
      Call<?> call = calls.renew(new Key(route.site(), number), RenewalPolicy::leaseMillis);
      if (call == null) {
        reply.addUnknownCalls(number);
      } else {
        call.renewedBy(route);
      }
    }
    Frame frame = Frame.newBuilder().setProbeReply(reply).build();
    links.sendBy(route, frame, Transport.URGENT, Router.IGNORE);
  }

  private <Q extends MessageLite, R extends MessageLite> void run(
      Service<Q, R> service, Key key, Route route, Frame.Request request) {
    Q body;
    try {
      body = Messages.parse(service.procedure().request(), request.getBody());
    } catch (InvalidProtocolBufferException malformed) {
      LoggerFactory.getLogger(Calls.class)
          .warn("{} sent a malformed {}", route.site(), request.getProcedure());
      return;
    }
    Call<R> call = new Call<>(key, route, request);
    if (key.number() == Calls.NOTICE) {
      call.ended = true;
    } else {
      callers.add(key.caller());
      calls.put(key, call, Math.clamp(request.getLifetimeMillis(), 0, LONGEST_LIFETIME_MILLIS));
    }
    service.handler().accept(body, call);
  }

  private final class Call<R extends MessageLite> implements Responder<R> {
    private final Key key;
    private final long order;
    private final long ageMillis;
    private Route route;
    private Runnable onAbandoned = Router.IGNORE;
    private Cancellable queuedReply = Cancellable.NOTHING;
    private boolean ended;

    Call(Key key, Route route, Frame.Request request) {
      this.key = key;
      this.route = route;
      this.order = request.getOrder();
      this.ageMillis = Math.max(0, request.getAgeMillis());
    }

    @Override
    public String caller() {
      return key.caller();
    }

    @Override
    public Optional<String> relay() {
      return Optional.ofNullable(route.relay());
    }

    @Override
    public long ageMillis() {
      return ageMillis;
    }

    @Override
    public void reply(R reply) {
      if (ended) {
        return;
      }
      ended = true;
      Frame frame = Calls.replyFrame(key.number(), reply);
      // The call is held until its reply has left, or a probe would have a large one sent twice.
      queuedReply =
          links.sendBy(
              route,
              frame,
              frame.getReply().getBody().size() > Calls.CONTROL_BYTES ? order : Transport.URGENT,
              this::forget);
    }

    @Override
    public Ticket ticket(String carrier, R reply) {
      ByteString frame = Calls.replyFrame(key.number(), reply).toByteString();
      return Ticket.newBuilder()
          .setCaller(key.caller())
          .setCall(key.number())
          .setOrder(order)
          .setProof(proofs.sign(key.caller(), carrier, frame))
          .build();
    }

    @Override
    public void putOff() {
      ended = true;
      forget();
    }

    @Override
    public void onAbandoned(Runnable action) {
      onAbandoned = action;
    }

    /**
     * A reply could wait for a minute on a link that has been cut. So when the caller comes by
     * another route, the call is forgotten, found unknown, and put again.
     */
    private void renewedBy(Route newRoute) {
      if (ended && !newRoute.equals(route)) {
        queuedReply.cancel();
        forget();
      }
      route = newRoute;
    }

    private void forget() {
      if (calls.remove(key, this)) {
        callers.remove(key.caller());
      }
    }

    private void abandon() {
      callers.remove(key.caller());
      // On a line that is behind, replies that nobody wants would keep it behind for ever.
      queuedReply.cancel();
      if (!ended) {
        ended = true;
        onAbandoned.run();
      }
    }
  }
}
