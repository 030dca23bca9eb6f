package org.muster.protocol.overlay;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Messages;
import org.muster.core.transport.Transport;
import org.slf4j.LoggerFactory;

/** The calls that this peer has open with one other. One probe renews them all. */
final class OutgoingCalls {
  private final String site;
  private final Loop loop;
  private final Links links;
  private final FailureDetector detector;

  private final Runnable onIdle;
  private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
  private Cancellable renewal = Cancellable.NOTHING;
  private long renewalDue = Long.MAX_VALUE;

  OutgoingCalls(String site, Loop loop, Links links, Runnable onIdle) {
    this.site = site;
    this.loop = loop;
    this.links = links;
    this.detector = links.detector();

    this.onIdle = onIdle;
  }

  <R extends MessageLite> Cancellable open(
      Procedure<?, R> procedure,
      Frame.Request request,
      Supplier<Optional<Route>> bridge,
      ReplyListener<R> listener) {
    Call<R> call = new Call<>(procedure, request, bridge, listener);
    calls.put(request.getCall(), call);
    if (detector.suspects(site)) {
      loop.execute(() -> call.setSilent(detector.suspects(site)));
    } else {
      call.send();
    }
    renewWithin(
        detector.tempo().relax(procedure.renewal().gapMillis(0, detector.usualMillis(site))));
    return call;
  }

  void replied(Frame.Reply reply) {
    Call<?> call = calls.get(reply.getCall());
    if (call != null) {
      call.complete(reply.getBody());
    }
  }

  /** The request or its reply was lost, or the callee has restarted. */
  void unknown(List<Long> numbers) {
    boolean lost = false;
    for (long number : numbers) {
      Call<?> call = calls.get(number);
      if (call != null && call.probed) {
        call.send();
        lost = true;
      }
    }
    if (lost) {
      detector.tempo().noteLoss();
      renewWithin(renewalDue - loop.now());
    }
  }

  void suspected() {
    List.copyOf(calls.values()).forEach(call -> call.setSilent(true));
  }

  void reconnected() {
    for (Call<?> call : List.copyOf(calls.values())) {
      call.setSilent(false);
      if (call.isOpen() && (call.stage == Stage.HELD_BACK || call.isQueuedOnOldRoute())) {
        call.send();
      } else if (call.isOpen() && call.stage == Stage.SENT) {
        renewWithin(0);
      }
    }
  }

  private void renewWithin(long usualGapMillis) {
    long millis = detector.tempo().quicken(usualGapMillis);
    if (loop.now() + millis < renewalDue) {
      renewal.cancel();
      renewalDue = loop.now() + millis;
      renewal = loop.schedule(millis, this::renew);
    }
  }

  private void renew() {
    renewalDue = Long.MAX_VALUE;
    boolean probing = !detector.suspects(site);
    List<Long> sent = new ArrayList<>();
    long gap = Long.MAX_VALUE;
    long usualMillis = detector.usualMillis(site);
    for (Call<?> call : calls.values()) {
      gap = Math.min(gap, call.gapMillis(usualMillis));
      // A probe would overtake a request that is still queued, and find it unknown.
      if (probing && call.stage == Stage.SENT) {
        call.probed = true;
        sent.add(call.request.getCall());
      }
    }
    if (probing) {
      detector.probe(site, sent);
      List<Call<?>> watched =
          calls.values().stream()
              .filter(call -> call.procedure.renewal() == RenewalPolicy.CLOSE)
              .toList();
      if (!watched.isEmpty()) {
        detector.unlessHeardSoon(
            site,
            () -> watched.stream().filter(Call::isOpen).forEach(call -> call.listener.overdue()));
      }
    }
    renewWithin(detector.tempo().relax(gap));
  }

  private enum Stage {
    /** Not sent, because the callee is suspected. */
    HELD_BACK,
    QUEUED,
    SENT
  }

  private final class Call<R extends MessageLite> implements Cancellable {
    private final Procedure<?, R> procedure;
    private final Frame.Request request;
    private final Supplier<Optional<Route>> bridge;
    private final ReplyListener<R> listener;
    private final long openedAt = loop.now();
    private Stage stage = Stage.HELD_BACK;
    private Route route = Route.direct(site);
    private Cancellable queued = Cancellable.NOTHING;
    private int sendings;
    private long sentAt;
    private boolean probed;
    private boolean silent;

    Call(
        Procedure<?, R> procedure,
        Frame.Request request,
        Supplier<Optional<Route>> bridge,
        ReplyListener<R> listener) {
      this.procedure = procedure;
      this.bridge = bridge;
      this.request = request;
      this.listener = listener;
    }

    @Override
    public void cancel() {
      if (close() && stage != Stage.HELD_BACK && !detector.suspects(site)) {
        Frame cancel = Frame.newBuilder().setCancel(request.getCall()).build();
        links.send(site, cancel, orderOfRequest());
      }
    }

    private long gapMillis(long usualMillis) {
      long held = stage == Stage.SENT ? loop.now() - sentAt : 0;
      return Math.max(
          procedure.renewal().gapMillis(loop.now() - openedAt, usualMillis),
          RenewalPolicy.gapWhenOldMillis(held));
    }

    private void sent(int sending) {
      if (sending == sendings) {
        stage = Stage.SENT;
        sentAt = loop.now();
      }
    }

    /** It could wait for a minute on a link that has been cut, and is not renewed meanwhile. */
    private boolean isQueuedOnOldRoute() {
      return stage == Stage.QUEUED && !route.equals(detector.routeTo(site));
    }

    private boolean isOpen() {
      return calls.containsKey(request.getCall());
    }

    private void send() {
      queued.cancel();
      stage = Stage.QUEUED;
      probed = false;
      route = detector.routeTo(site);
      int sending = ++sendings;
      long age = loop.now() - openedAt;
      Frame frame =
          Frame.newBuilder()
              .setRequest(age == 0 ? request : request.toBuilder().setAgeMillis(age).build())
              .build();
      queued = links.sendBy(route, frame, orderOfRequest(), () -> sent(sending));
      if (route.relay() == null) {
        // The dial goes on. It is what tells soonest of a dead site, and a bridge can fail too.
        bridge.get().ifPresent(way -> links.sendBy(way, frame, orderOfRequest(), Router.IGNORE));
      }
    }

    private long orderOfRequest() {
      return request.getBody().size() > Calls.CONTROL_BYTES ? request.getOrder() : Transport.URGENT;
    }

    private void setSilent(boolean nowSilent) {
      if (isOpen() && silent != nowSilent) {
        silent = nowSilent;
        if (silent) {
          listener.silent();
        } else {
          listener.back();
        }
      }
    }

    private void complete(ByteString body) {
      try {
        R reply = Messages.parse(procedure.reply(), body);
        close();
        if (stage == Stage.QUEUED) {
          // The reply is to a copy that took a bridge.
          queued.cancel();
        }
        listener.replied(reply);
      } catch (InvalidProtocolBufferException malformed) {
        LoggerFactory.getLogger(Calls.class)
            .warn("{} sent a malformed reply to {}", site, procedure.name());
      }
    }

    private boolean close() {
      if (calls.remove(request.getCall()) == null) {
        return false;
      }
      if (calls.isEmpty()) {
        renewal.cancel();
        onIdle.run();
      }
      return true;
    }
  }
}
