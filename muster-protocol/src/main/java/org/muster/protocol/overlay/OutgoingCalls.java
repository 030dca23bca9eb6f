package org.muster.protocol.overlay;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Messages;
import org.muster.core.transport.Transport;
import org.slf4j.LoggerFactory;

/** The calls and sessions that this peer has open with one other. One probe renews them all. */
final class OutgoingCalls {
  /**
   * In place of a time, a probe that waits its turn bears this plus the count of its call's
   * sendings. Earlier builds echo that too.
   */
  private static final long IN_TURN = Long.MAX_VALUE - Integer.MAX_VALUE;

  /** A callee that is heard, but has not replied, is asked this many times more seldom. */
  private static final int SILENCES_PER_CHECK = 4;

  private static final long GAP_AMID_LOSSES_MILLIS = 200;

  /** How soon an unanswered renewal is repeated. */
  private static final long REPEAT_MILLIS = 2_000;

  /** A call that is put off is put again after half its age, within these bounds. */
  private static final long SHORTEST_DELAY_MILLIS = 200;

  private static final long LONGEST_DELAY_MILLIS = 4_000;

  private final String site;
  private final Loop loop;
  private final Links links;
  private final FailureDetector detector;
  private final Watch watch;
  private final Runnable onIdle;
  private final Map<Long, Call<?, ?>> calls = new LinkedHashMap<>();
  private long probedAt = Contact.NEVER;

  /** When something last happened that can lose frames, such as a change of the connection. */
  private long disturbedAt = Contact.NEVER;

  /** A reply has shown that the site has read what was sent on the direct link before this. */
  private long readUntil = Contact.NEVER;

  private boolean owesProbe;

  OutgoingCalls(String site, Loop loop, Links links, Watch watch, Runnable onIdle) {
    this.watch = watch;
    this.site = site;
    this.loop = loop;
    this.links = links;
    this.detector = links.detector();
    this.onIdle = onIdle;
  }

  <Q extends MessageLite, R extends MessageLite> Cancellable call(
      Procedure<Q, R> procedure, Q body, Frame.Request.Builder request, ReplyListener<R> listener) {
    return start(new Call<>(procedure, body, request, listener, null));
  }

  <Q extends MessageLite, R extends MessageLite> Session<Q> open(
      Procedure<Q, R> procedure,
      Q body,
      Frame.Request.Builder request,
      Session.Listener<R> listener) {
    return start(
        new Call<>(procedure, body, request.setVersion(1).setOpens(true), listener, listener));
  }

  <Q extends MessageLite> Cancellable post(
      Procedure<Q, Empty> procedure, Q body, Frame.Request.Builder request, Runnable delivered) {
    return start(new Post<>(procedure, body, request, delivered));
  }

  static boolean hasWaitedItsTurn(Frame.ProbeReply reply) {
    return reply.getProbeSentAt() > IN_TURN;
  }

  void replied(Frame.Reply reply) {
    Call<?, ?> call = calls.get(reply.getCall());
    if (call != null) {
      if (call.sendings == 1 && call.stage == Stage.SENT && call.route.relay() == null) {
        readUntil = Math.max(readUntil, call.sentAt);
      }
      call.receive(reply);
    }
  }

  void putOff(long number) {
    Call<?, ?> call = calls.get(number);
    if (number == Calls.NOTICE) {
      findLosses();
    } else if (call != null && call.stage != Stage.HELD_BACK && call.stage != Stage.PUT_OFF) {
      call.putAgainSoon();
    }
  }

  /** Makes up for what the reply to a probe shows to be lost. */
  void repair(Frame.ProbeReply reply) {
    calls.values().forEach(call -> call.renewedAt = call.probedAt);
    for (long number : reply.getTakenPostsList()) {
      if (calls.get(number) instanceof Post<?> post) {
        post.receive(Frame.Reply.getDefaultInstance());
      }
    }
    for (long number : reply.getUnknownCallsList()) {
      Call<?, ?> call = calls.get(number);
      if (call != null && call.isJudgedBy(reply) && call.confirmsLoss(reply)) {
        noteLoss(call, reply);
        call.putAgain();
      }
    }
    for (Frame.SessionState state : reply.getSessionsList()) {
      Call<?, ?> call = calls.get(state.getCall());
      if (call != null
          && call.isJudgedBy(reply)
          && call.isBehind(state)
          && call.confirmsLoss(reply)) {
        noteLoss(call, reply);
        call.catchUpWith(state);
      }
    }
  }

  /** Only a loss that no known event explains is a reason to expect more. */
  private void noteLoss(Call<?, ?> call, Frame.ProbeReply reply) {
    if (call.openedAt > disturbedAt && reply.getProbeSentAt() > call.sentAt) {
      watch.noteLoss(site);
    }
  }

  void suspected() {
    if (detector.hasTimedOut(site)) {
      watch.noteTimeout();
    }
    List.copyOf(calls.values()).forEach(call -> call.setSilent(true));
  }

  void reconnected() {
    boolean mayHaveLost = false;
    for (Call<?, ?> call : List.copyOf(calls.values())) {
      if (call.awaitsKey()) {
        call.askForKey();
        continue;
      }
      call.setSilent(false);
      mayHaveLost |= call.isOpen() && (call.stage == Stage.SENT || call.hasOpenedSession());
      if (call.isOpen() && (call.stage == Stage.HELD_BACK || call.isQueuedOnOldRoute())) {
        call.send();
      }
    }
    if (mayHaveLost) {
      findLosses();
    }
  }

  /** Probes at once, since something has happened that can lose frames. */
  void findLosses() {
    disturbedAt = loop.now();
    owesProbe = true;
    watch.lookAt(loop.now());
  }

  /** The probe that is due first. Of those that are due now, it is the most closely watched. */
  Watch.Due nextProbe() {
    long heardAt = detector.heardAt(site);
    long owedAt = owedAt(calls.values());
    Watch.Due due = new Watch.Due(this, owedAt, null, heardAt);
    if (owedAt <= loop.now() || links.isSelf(site)) {
      return due;
    }
    long usualMillis = detector.usualMillis(site);
    // A timeout that is running will end in a sign of life or in a suspicion.
    boolean isSettled = detector.stateOf(site) == Contact.State.TRUSTED;
    long earliest = isSettled ? loop.now() : loop.now() + usualMillis;
    for (Call<?, ?> call : calls.values()) {
      long at = Math.max(earliest, call.wantedAt(heardAt, usualMillis));
      RenewalPolicy policy = call.policy();
      RenewalPolicy other = due.policy();
      if (at < due.at() || (at == due.at() && other != null && policy.compareTo(other) < 0)) {
        due = new Watch.Due(this, at, policy, heardAt);
      }
    }
    return due;
  }

  /** When the first of these calls needs a probe whatever the allowance. */
  private long owedAt(Collection<Call<?, ?>> some) {
    boolean isLossy = watch.isLosingFramesTo(site) && !links.isSelf(site);
    long first = Long.MAX_VALUE;
    for (Call<?, ?> call : some) {
      long at =
          isLossy
              ? call.probedAt + GAP_AMID_LOSSES_MILLIS
              : Math.max(call.renewalDueAt(), probedAt + REPEAT_MILLIS);
      first = Math.min(first, at);
    }
    return owesProbe && !some.isEmpty() ? loop.now() : first;
  }

  /** Asks for a sign of life, renews every call, and finds out which have been lost. */
  void probe() {
    probedAt = loop.now();
    owesProbe = false;
    boolean probing = !detector.suspects(site);
    List<Long> sent = new ArrayList<>();
    List<Call<?, ?>> watched = new ArrayList<>();
    for (Call<?, ?> call : calls.values()) {
      call.probedAt = probedAt;
      call.wasProbed = true;
      if (call.awaitsKey()) {
        // The callee would send its reply back by the way that a renewal came.
        loop.execute(call::askForKey);
        continue;
      }
      if (probing && (call.stage == Stage.HELD_BACK || call.silent)) {
        loop.execute(call::resume);
      }
      // A probe would overtake a request that is still queued, and find it unknown.
      call.probed |= probing && call.stage == Stage.SENT;
      if (call.stage == Stage.SENT || call.hasOpenedSession()) {
        sent.add(call.request.getCall());
      }
      if (call.session == null && call.policy() == RenewalPolicy.CLOSE) {
        watched.add(call);
      }
    }
    if (probing) {
      detector.probe(site, sent);
      if (!watched.isEmpty()) {
        detector.unlessHeardSoon(
            site,
            () -> watched.stream().filter(Call::isOpen).forEach(call -> call.listener.overdue()));
      }
    }
  }

  private <Q extends MessageLite> Session<Q> start(Call<Q, ?> call) {
    calls.put(call.request.getCall(), call);
    if (detector.suspects(site)) {
      loop.execute(call::reviewSilence);
    } else {
      call.send();
      detector.awaitDial(site);
    }
    watch.lookAt(Math.min(owedAt(List.of(call)), call.wantedAt(detector.heardAt(site), 0)));
    return call;
  }

  /** Where the newest version of a call's request is. */
  private enum Stage {
    /** Not sent, because the callee is suspected, or the route is forbidden. */
    HELD_BACK,
    QUEUED,
    SENT,
    /** The callee has not taken it, and it will soon be put again. */
    PUT_OFF
  }

  private class Call<Q extends MessageLite, R extends MessageLite> implements Session<Q> {
    final Procedure<Q, R> procedure;
    final Frame.Request.Builder request;
    final ReplyListener<R> listener;

    /** The same listener for a session, and null for a plain call. */
    final Session.@Nullable Listener<R> session;

    final long openedAt = loop.now();
    Stage stage = Stage.HELD_BACK;
    Route route = Route.direct(site);
    Cancellable queued = Cancellable.NOTHING;
    int sendings;
    int newestReport;
    long sentAt = openedAt;
    long probedAt = openedAt;

    /** Its lease runs from this moment, or from a later one. */
    long renewedAt = openedAt;

    boolean wasProbed;

    /** Whether a probe has followed its newest sending. */
    boolean probed;

    boolean silent;

    Call(
        Procedure<Q, R> procedure,
        Q body,
        Frame.Request.Builder request,
        ReplyListener<R> listener,
        Session.@Nullable Listener<R> session) {
      this.procedure = procedure;
      this.request = request.setBody(Messages.serialize(body));
      this.listener = listener;
      this.session = session;
    }

    @Override
    public void update(Q body) {
      ByteString bytes = Messages.serialize(body);
      if (isOpen() && !bytes.equals(request.getBody())) {
        request.setBody(bytes).setVersion(request.getVersion() + 1);
        if (stage == Stage.PUT_OFF) {
          return;
        }
        if (detector.suspects(site)) {
          holdBack();
        } else {
          send();
        }
      }
    }

    @Override
    public void cancel() {
      if (close() && sendings > 0 && !detector.suspects(site)) {
        queued.cancel();
        Frame cancel = Frame.newBuilder().setCancel(request.getCall()).build();
        links.send(site, cancel, orderOfRequest());
      }
    }

    RenewalPolicy policy() {
      return procedure.renewal();
    }

    long renewalDueAt() {
      return renewedAt + policy().renewalGapMillis(renewedAt - sentAt);
    }

    /** When its callee has been silent for too long, or it may itself have been lost. */
    long wantedAt(long heardAt, long usualMillis) {
      long gap = Math.max(policy().silenceMillis(probedAt - openedAt), usualMillis);
      // A holder may have stalled before it got its role, so the silence before that counts too.
      boolean isNewRole = policy() == RenewalPolicy.CLOSE && !wasProbed;
      long silentSince = isNewRole ? heardAt : Math.max(probedAt, heardAt);
      return Math.min(silentSince + gap, probedAt + SILENCES_PER_CHECK * gap);
    }

    /** It could wait for a minute on a link that has been cut, and is not renewed meanwhile. */
    boolean isQueuedOnOldRoute() {
      return stage == Stage.QUEUED && !route.equals(detector.routeTo(site));
    }

    boolean isOpen() {
      return calls.containsKey(request.getCall());
    }

    boolean hasOpenedSession() {
      return session != null && !request.getOpens();
    }

    /** A late reply to an earlier probe knows nothing of the newest sending. */
    boolean isJudgedBy(Frame.ProbeReply reply) {
      long stamp = reply.getProbeSentAt();
      return probed && (stamp == FailureDetector.UNTIMED || stamp >= sentAt);
    }

    void putAgainSoon() {
      holdBack();
      stage = Stage.PUT_OFF;
      long delay =
          Math.clamp((loop.now() - openedAt) / 2, SHORTEST_DELAY_MILLIS, LONGEST_DELAY_MILLIS);
      queued = loop.schedule(delay, this::putAgain);
    }

    void putAgain() {
      if (!isOpen()) {
        return;
      }
      if (session != null && !session.isRepeatable()) {
        cancel();
        session.forgotten();
        return;
      }
      request.setOpens(session != null);
      newestReport = 0;
      if (detector.suspects(site)) {
        holdBack();
      } else {
        send();
      }
    }

    boolean isBehind(Frame.SessionState callee) {
      return callee.getReport() > newestReport || callee.getVersion() < request.getVersion();
    }

    /** Sends the request again, because it or a report has been lost. */
    void catchUpWith(Frame.SessionState callee) {
      request.setWantsReport(callee.getReport() > newestReport);
      send();
      request.clearWantsReport();
    }

    /**
     * Whether a frame that this reply shows to be missing is really lost. An urgent probe and its
     * reply overtake the rows that wait at a relay, and so prove nothing. The call is then asked
     * about again, by a probe that waits its turn behind them in both directions.
     */
    boolean confirmsLoss(Frame.ProbeReply reply) {
      if (awaitsKey()) {
        return false;
      }
      if (hasWaitedItsTurn(reply)) {
        return reply.getProbeSentAt() == IN_TURN + sendings;
      }
      long order = request.getOrder();
      if (order == Transport.URGENT
          || route.relay() == null
          || !route.equals(detector.routeTo(site))) {
        return true;
      }
      var probe =
          Frame.Probe.newBuilder()
              .setSentAt(IN_TURN + sendings)
              .addCalls(request.getCall())
              .setOrder(order);
      links.send(site, Frame.newBuilder().setProbe(probe).build(), order);
      return false;
    }

    boolean awaitsKey() {
      return links.secrecy().awaitsIntroduction(detector.routeTo(site));
    }

    /** A probe brings the callee's key. */
    void askForKey() {
      if (isOpen() && awaitsKey()) {
        detector.check(site, -1);
        reviewSilence();
      }
    }

    void resume() {
      reviewSilence();
      if (isOpen() && stage == Stage.HELD_BACK && !detector.suspects(site)) {
        send();
      }
    }

    void reviewSilence() {
      setSilent(isOpen() && detector.suspects(site));
    }

    private void holdBack() {
      queued.cancel();
      sendings++;
      stage = Stage.HELD_BACK;
      probed = false;
    }

    void send() {
      if (awaitsKey()) {
        holdBack();
        loop.execute(this::askForKey);
        return;
      }
      queued.cancel();
      stage = Stage.QUEUED;
      probed = false;
      route = detector.routeTo(site);
      int sending = ++sendings;
      Frame frame =
          Frame.newBuilder().setRequest(request.setAgeMillis(loop.now() - openedAt)).build();
      queued = links.sendBy(route, frame, orderOfRequest(), () -> sent(sending));
    }

    void setSilent(boolean nowSilent) {
      if (isOpen() && silent != nowSilent) {
        silent = nowSilent;
        if (silent) {
          listener.silent();
        } else {
          listener.back();
        }
      }
    }

    void receive(Frame.Reply reply) {
      R body;
      try {
        body = Messages.parse(procedure.reply(), reply.getBody());
      } catch (InvalidProtocolBufferException malformed) {
        LoggerFactory.getLogger(Calls.class)
            .warn("{} sent a malformed reply to {}", site, procedure.name());
        return;
      }
      if (reply.getReport() == 0) {
        close();
        queued.cancel();
        listener.replied(body);
      } else if (session != null && reply.getReport() > newestReport) {
        newestReport = reply.getReport();
        session.reported(body);
      }
    }

    void sent(int sending) {
      if (sending == sendings) {
        stage = Stage.SENT;
        sentAt = loop.now();
        request.clearOpens();
      }
    }

    private long orderOfRequest() {
      return request.getBody().size() > Calls.CONTROL_BYTES ? request.getOrder() : Transport.URGENT;
    }

    boolean close() {
      if (calls.remove(request.getCall()) == null) {
        return false;
      }
      if (calls.isEmpty()) {
        onIdle.run();
      }
      return true;
    }
  }

  /** See {@link Calls#post}. Through a relay it is a plain call, as TCP then proves nothing. */
  private final class Post<Q extends MessageLite> extends Call<Q, Empty> {
    /** The link is looked at on such a beat, so that many posts share one waking. */
    private static final long BEAT_MILLIS = 50;

    /** By then TCP has an acknowledgement, or has sent the frame again. */
    private static final long ACKNOWLEDGED_WITHIN_MILLIS = 600;

    private final Q body;
    private @Nullable Runnable delivered;
    private boolean needsProbe;

    Post(Procedure<Q, Empty> procedure, Q body, Frame.Request.Builder request, Runnable delivered) {
      super(procedure, body, request, _ -> {}, null);
      this.body = body;
      this.delivered = delivered;
    }

    @Override
    RenewalPolicy policy() {
      return needsProbe ? RenewalPolicy.CLOSE : RenewalPolicy.POSTED;
    }

    @Override
    void send() {
      boolean isDirect = !links.isSelf(site) && detector.routeTo(site).relay() == null;
      if (request.getBody().isEmpty()) {
        request.setBody(Messages.serialize(body));
      }
      request.setPosted(isDirect);
      needsProbe = !isDirect;
      super.send();
      if (stage == Stage.QUEUED) {
        lookLater(sendings);
      }
    }

    @Override
    void sent(int sending) {
      super.sent(sending);
      if (sending == sendings) {
        // The poster keeps the rows anyway, and these bytes may be a copy.
        request.clearBody();
      }
    }

    @Override
    long wantedAt(long heardAt, long usualMillis) {
      // No reply is due, so other frames from the site say nothing about this one.
      return super.wantedAt(request.getPosted() ? Contact.NEVER : heardAt, usualMillis);
    }

    @Override
    void receive(Frame.Reply reply) {
      close();
      queued.cancel();
      noteDelivered();
    }

    @Override
    public void cancel() {
      close();
      queued.cancel();
    }

    private void lookLater(int sending) {
      loop.schedule(BEAT_MILLIS - Math.floorMod(loop.now(), BEAT_MILLIS), () -> look(sending));
    }

    private void look(int sending) {
      if (!isOpen() || sending != sendings || needsProbe) {
        return;
      }
      // Waiting for a thin line is no reason to ask.
      boolean isOverdue = stage == Stage.SENT && loop.now() - sentAt > ACKNOWLEDGED_WITHIN_MILLIS;
      // A busy link is never wholly acknowledged, but then later calls get replies.
      if (stage == Stage.SENT
          && sentAt > disturbedAt
          && detector.isLinkedDirectly(site)
          && (sentAt < readUntil || detector.isAcknowledged(site))) {
        // A single segment that has just been sent passes for acknowledged, even on a cut link.
        loop.schedule(ACKNOWLEDGED_WITHIN_MILLIS, this::probeIfBackingOff);
        noteDelivered();
      } else if (isOverdue || detector.isBackingOff(site)) {
        probeSoon();
      } else {
        lookLater(sending);
      }
    }

    private void probeIfBackingOff() {
      if (isOpen() && detector.isBackingOff(site)) {
        probeSoon();
      }
    }

    private void probeSoon() {
      needsProbe = true;
      watch.lookAt(loop.now());
    }

    private void noteDelivered() {
      Runnable task = delivered;
      delivered = null;
      if (task != null) {
        task.run();
      }
    }
  }
}
