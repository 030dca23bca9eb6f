package org.muster.protocol.overlay;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Messages;
import org.muster.core.transport.Transport;
import org.slf4j.LoggerFactory;

/** The calls that other peers have put here. Each lives until its lease runs out. */
final class IncomingCalls {
  private static final long LONGEST_LIFETIME_MILLIS = 60_000;

  /** Beyond a caller's share of this, a request is put off. */
  private static final int MOST_CALLS = 100_000;

  private record Key(String caller, long number) {}

  private record Service<Q extends MessageLite, R extends MessageLite>(
      Procedure<Q, R> procedure, BiConsumer<Q, ? super SessionResponder<Q, R>> handler) {}

  private final Links links;

  private final Map<String, Service<?, ?>> services = new HashMap<>();
  private final SoftTable<Key, Call<?, ?>> calls;
  private final Multiset<String> callers = HashMultiset.create();

  IncomingCalls(Loop loop, Links links) {
    this.links = links;
    this.calls = new SoftTable<>(loop, Call::abandon);
  }

  <Q extends MessageLite, R extends MessageLite> void serve(
      Procedure<Q, R> procedure, BiConsumer<Q, ? super SessionResponder<Q, R>> handler) {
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
    Call<?, ?> held = calls.get(key);
    if (held != null) {
      held.requestedAgain(route, request);
    } else if (request.getVersion() == 0 || request.getOpens()) {
      if (service != null
          && FairShare.hasRoom(MOST_CALLS, calls.size(), () -> callers.count(key.caller()))) {
        run(service, key, route, request);
      } else {
        tellPutOff(route, key);
      }
    }
  }

  private void tellPutOff(Route route, Key key) {
    if (key.number() != Calls.NOTICE) {
      Frame frame = Frame.newBuilder().setPutOff(key.number()).build();
      links.sendBy(route, frame, Transport.URGENT, Router.IGNORE);
    }
  }

  void cancelled(String caller, long number) {
    calls.expire(new Key(caller, number));
  }

  void probed(Route route, Frame.Probe probe) {
    var reply = Frame.ProbeReply.newBuilder().setProbeSentAt(probe.getSentAt());
    for (long number : probe.getCallsList()) {
      Call<?, ?> call =
          calls.renew(new Key(route.site(), number), RenewalPolicy::leaseWhenOldMillis);
      if (call == null) {
        reply.addUnknownCalls(number);
      } else if (call.isPosted && call.ended) {
        reply.addTakenPosts(number);
      } else {
        call.renewedBy(route);
        if (call.version > 0) {
          reply
              .addSessionsBuilder()
              .setCall(number)
              .setVersion(call.version)
              .setReport(call.reportsLeft);
        }
      }
    }
    Frame frame = Frame.newBuilder().setProbeReply(reply).build();
    links.sendBy(
        route, frame, probe.hasOrder() ? probe.getOrder() : Transport.URGENT, Router.IGNORE);
  }

  private <Q extends MessageLite, R extends MessageLite> void run(
      Service<Q, R> service, Key key, Route route, Frame.Request request) {
    Q body = parse(service.procedure(), route, request);
    if (body == null) {
      return;
    }
    Call<Q, R> call = new Call<>(service.procedure(), key, route, request);
    if (key.number() == Calls.NOTICE) {
      call.ended = true;
    } else {
      callers.add(key.caller());
      calls.put(key, call, Math.clamp(request.getLifetimeMillis(), 0, LONGEST_LIFETIME_MILLIS));
    }
    service.handler().accept(body, call);
  }

  private static <Q extends MessageLite> @Nullable Q parse(
      Procedure<Q, ?> procedure, Route route, Frame.Request request) {
    try {
      return Messages.parse(procedure.request(), request.getBody());
    } catch (InvalidProtocolBufferException malformed) {
      LoggerFactory.getLogger(Calls.class)
          .warn("{} sent a malformed {}", route.site(), request.getProcedure());
      return null;
    }
  }

  private final class Call<Q extends MessageLite, R extends MessageLite>
      implements SessionResponder<Q, R> {
    final Procedure<Q, R> procedure;
    private final Key key;
    private final long order;
    private final long ageMillis;
    private Route route;
    private Runnable onAbandoned = Router.IGNORE;
    private Runnable onEnded = Router.IGNORE;
    private Cancellable queuedReply = Cancellable.NOTHING;
    final boolean isPosted;
    boolean ended;
    Consumer<Q> onUpdate = _ -> {};
    int version;
    ByteString newestReport = ByteString.EMPTY;
    int reports;
    int reportsLeft;

    Call(Procedure<Q, R> procedure, Key key, Route route, Frame.Request request) {
      this.procedure = procedure;
      this.version = request.getVersion();
      this.key = key;
      this.isPosted = request.getPosted();
      this.route = route;
      this.order = request.getOrder();
      this.ageMillis = Math.max(0, request.getAgeMillis());
    }

    @Override
    public String caller() {
      return key.caller();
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
      // A post is held until its lease ends. Any other call is held until its reply has left, or a
      // probe would have a large one sent twice.
      if (!isPosted) {
        send(Messages.serialize(reply), 0, this::forget);
      }
    }

    @Override
    public void report(R report) {
      if (!ended) {
        newestReport = Messages.serialize(report);
        reports++;
        sendReport();
      }
    }

    @Override
    public void onUpdate(Consumer<Q> handler) {
      onUpdate = handler;
    }

    void requestedAgain(Route newRoute, Frame.Request request) {
      if (ended) {
        return;
      }
      renewedBy(newRoute);
      if (request.getWantsReport() && reportsLeft == reports && reports > 0) {
        sendReport();
      }
      Q body = request.getVersion() > version ? parse(procedure, newRoute, request) : null;
      if (body != null) {
        version = request.getVersion();
        onUpdate.accept(body);
      }
    }

    private void sendReport() {
      int number = reports;
      send(newestReport, number, () -> reportsLeft = Math.max(reportsLeft, number));
    }

    /** A report that is still queued is out of date, and is dropped. */
    private void send(ByteString body, int report, Runnable left) {
      queuedReply.cancel();
      var reply = Frame.Reply.newBuilder().setCall(key.number()).setBody(body).setReport(report);
      long place = body.size() > Calls.CONTROL_BYTES ? order : Transport.URGENT;
      queuedReply = links.sendBy(route, Frame.newBuilder().setReply(reply).build(), place, left);
    }

    @Override
    public void putOff() {
      if (!ended) {
        tellPutOff(route, key);
      }
      ended = true;
      forget();
    }

    @Override
    public void onAbandoned(Runnable action) {
      onAbandoned = action;
    }

    @Override
    public void onEnded(Runnable action) {
      onEnded = action;
    }

    /**
     * A reply could wait for a minute on a link that has been cut. So when the caller comes by
     * another route, the call is forgotten, found unknown, and put again.
     */
    private void renewedBy(Route newRoute) {
      boolean moved = !newRoute.equals(route);
      route = newRoute;
      if (moved && ended) {
        queuedReply.cancel();
        forget();
      } else if (moved && reportsLeft < reports) {
        sendReport();
      }
    }

    private void forget() {
      if (calls.remove(key, this)) {
        callers.remove(key.caller());
        onEnded.run();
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
      onEnded.run();
    }
  }
}
