package org.muster.protocol.overlay;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.identity.Notary;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;

/**
 * Requests that may take long, and that outlast lost frames and a restart of the callee.
 *
 * <p>A call is soft state. The caller <em>puts</em> a request with a lease, and renews it only if
 * the call lasts nearly that long. A <em>probe</em> names all the calls on its link and renews
 * them. One that finds a call gone has it put again, and one that gets no answer tells of silence.
 * So one mechanism repairs every kind of loss, nothing large is sent twice merely for being slow,
 * and a dead caller's work is dropped. The price is that a handler may run more than once. The
 * {@link Watch} decides when to probe. A call has no timeout: its caller cancels it.
 */
public final class Calls {
  /** An order for calls that carry little. */
  public static final long URGENT = Transport.URGENT;

  /** An order for work that no query waits on. */
  public static final long BACKGROUND = Long.MAX_VALUE;

  /** A body of up to this size never queues behind rows, whatever its order. */
  public static final int CONTROL_BYTES = 16 << 10;

  static final long NOTICE = 0;

  private final Loop loop;
  private final Links links;

  private final IncomingCalls incoming;
  private final Map<String, OutgoingCalls> outgoing = new LinkedHashMap<>();
  private final Watch watch;

  Calls(
      String self,
      Loop loop,
      Transport transport,
      OriginProofs proofs,
      Notary notary,
      Supplier<List<String>> neighbours,
      Relays relays) {
    this.loop = loop;

    this.links =
        new Links(self, loop, transport, proofs, notary, new Inbound(), neighbours, relays);
    this.incoming = new IncomingCalls(loop, links);
    this.watch = new Watch(loop, outgoing.values());
  }

  /** Handles calls and notices of a procedure. Requests that come before this are put again. */
  public <Q extends MessageLite, R extends MessageLite> void serve(
      Procedure<Q, R> procedure, BiConsumer<Q, ? super SessionResponder<Q, R>> handler) {
    incoming.serve(procedure, handler);
  }

  /**
   * Calls a site, which may be this one.
   *
   * @param order the place in the send queues of a large request or reply: lower goes first
   */
  public <Q extends MessageLite, R extends MessageLite> Cancellable call(
      String site, Procedure<Q, R> procedure, Q request, long order, ReplyListener<R> listener) {
    return outgoingTo(site).call(procedure, request, request(procedure, order), listener);
  }

  /** Opens a session with a site, which may be this one. The order is as for {@link #call}. */
  public <Q extends MessageLite, R extends MessageLite> Session<Q> open(
      String site, Procedure<Q, R> procedure, Q request, long order, Session.Listener<R> listener) {
    return outgoingTo(site).open(procedure, request, request(procedure, order), listener);
  }

  /**
   * Makes a call whose reply would say only that the request has come, and saves that frame. TCP's
   * acknowledgement takes its place. Cancel a post only when its request is no longer needed, since
   * until then it is sent again if it turns out to be lost.
   *
   * @param delivered runs once, when the site's machine has the request. The site itself can still
   *     lose it or put it off, which only this peer can make up for
   */
  public <Q extends MessageLite> Cancellable post(
      String site, Procedure<Q, Empty> procedure, Q request, long order, Runnable delivered) {
    var post = request(procedure, order).setLifetimeMillis(RenewalPolicy.POSTED.leaseMillis());
    return outgoingTo(site).post(procedure, request, post, delivered);
  }

  /** Sends a request once, unless the site is suspected. It may be lost, and gets no reply. */
  public <Q extends MessageLite> void notice(String site, Procedure<Q, ?> procedure, Q request) {
    if (!links.detector().suspects(site)) {
      links.send(site, noticeOf(procedure, request), URGENT);
    }
  }

  /** Sends a notice through a member that may reach the site though this peer cannot. */
  public <Q extends MessageLite> void noticeThrough(
      String relay, String site, Procedure<Q, ?> procedure, Q request) {
    var _ =
        links.sendBy(new Route(site, relay), noticeOf(procedure, request), URGENT, Router.IGNORE);
  }

  private <Q extends MessageLite> Frame noticeOf(Procedure<Q, ?> procedure, Q request) {
    var notice = request(procedure, URGENT).setCall(NOTICE).setBody(request.toByteString());
    return Frame.newBuilder().setRequest(notice).build();
  }

  /** How many calls of other peers are held here. */
  public int held() {
    return incoming.size();
  }

  Links links() {
    return links;
  }

  /**
   * A random number tells nothing of this peer's other calls, and a reply that was meant for this
   * peer before a restart matches no call made after it. An odd number is never {@link #NOTICE}.
   */
  private long drawNumber() {
    return loop.random().nextLong() | 1;
  }

  private Frame.Request.Builder request(Procedure<?, ?> procedure, long order) {
    return Frame.Request.newBuilder()
        .setCall(drawNumber())
        .setProcedure(procedure.name())
        .setLifetimeMillis(procedure.renewal().leaseMillis())
        .setOrder(order);
  }

  private OutgoingCalls outgoingTo(String site) {
    return outgoing.computeIfAbsent(
        site, _ -> new OutgoingCalls(site, loop, links, watch, () -> outgoing.remove(site)));
  }

  private final class Inbound implements Links.Listener {
    @Override
    public void received(Route route, Frame frame) {
      String site = route.site();
      switch (frame.getKindCase()) {
        case REQUEST -> incoming.requested(route, frame.getRequest());
        case CANCEL -> incoming.cancelled(site, frame.getCancel());
        case PROBE -> incoming.probed(route, frame.getProbe());
        case REPLY -> withCallsTo(site, calls -> calls.replied(frame.getReply()));
        case PROBE_REPLY -> withCallsTo(site, calls -> calls.repair(frame.getProbeReply()));
        case PUT_OFF -> withCallsTo(site, calls -> calls.putOff(frame.getPutOff()));
        case DOUBT, HEALED, TO_RELAY, FROM_RELAY, ENCRYPTED, KIND_NOT_SET -> {}
      }
    }

    @Override
    public void suspected(String site) {
      withCallsTo(site, OutgoingCalls::suspected);
    }

    @Override
    public void reconnected(String site) {
      withCallsTo(site, OutgoingCalls::reconnected);
    }

    @Override
    public void dropped(String site) {
      withCallsTo(site, OutgoingCalls::findLosses);
      links.send(site, Frame.newBuilder().setPutOff(NOTICE).build(), URGENT);
    }

    @Override
    public boolean waitsFor(String site) {
      return outgoing.containsKey(site);
    }

    private void withCallsTo(String site, Consumer<OutgoingCalls> action) {
      OutgoingCalls calls = outgoing.get(site);
      if (calls != null) {
        action.accept(calls);
      }
    }
  }
}
