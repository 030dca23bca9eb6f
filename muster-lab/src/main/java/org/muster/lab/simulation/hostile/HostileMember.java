package org.muster.lab.simulation.hostile;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Outcome;
import org.muster.core.runtime.Cancellable;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.query.wire.AggregateReport;
import org.muster.protocol.query.wire.Procedures;
import org.muster.protocol.query.wire.ReduceReport;

/**
 * Wraps one peer's transport. It answers some requests with lies, leaves the rest to the peer, and
 * makes attacks of its own. All of it runs on the peer's loop.
 */
public final class HostileMember implements Transport {
  private static final long ATTACK_GAP_MILLIS = 1_000;

  /** The calls whose replies are signed for one query, and so must not pass for another. */
  private static final Set<String> REPLAYED =
      Set.of(Procedures.RUN.name(), Procedures.AGGREGATE.name(), Procedures.CONTRIBUTE.name());

  private record Running(Overlay overlay, Lies lies, Thefts thefts, Rumours rumours) {}

  private final Transport transport;
  private final Map<Long, String> proceduresByCall = new HashMap<>();
  private final Map<String, Frame.Reply> lastReplies = new HashMap<>();
  private final Set<String> deceived = new ConcurrentSkipListSet<>();
  private volatile Set<Misconduct> misconduct;
  private @Nullable Running running;
  private volatile int attempts;

  public HostileMember(Transport transport, Set<Misconduct> misconduct) {
    this.transport = transport;
    this.misconduct = misconduct;
  }

  /** Call it with the overlay that uses this transport, before that overlay starts. */
  public void takeOver(Overlay overlay) {
    running =
        new Running(
            overlay,
            new Lies(overlay, new HashMap<>()),
            new Thefts(overlay),
            new Rumours(overlay, transport));
    attackRegularly();
  }

  /** Replaces what it tries. */
  public void turnTo(Set<Misconduct> other) {
    misconduct = other;
  }

  /** How many lies it has told and attacks it has made. */
  public int attempts() {
    return attempts;
  }

  /**
   * One sentence for each time that it got rows, belief or a place in a queue to which it had no
   * right.
   */
  public List<String> gains() {
    return Stream.concat(
            running().thefts().gains().stream(),
            deceived.stream().map(site -> site + " took its word for another member's"))
        .toList();
  }

  @Override
  public void start(Receiver peer) {
    transport.start(
        new Receiver() {
          @Override
          public void received(String site, Frame frame) {
            if (Rumours.isBelieved(frame)) {
              deceived.add(site);
            }
            if (frame.hasRequest() && intercepts(site, frame.getRequest())) {
              peer.heard(site);
            } else {
              peer.received(site, frame);
            }
          }

          @Override
          public void heard(String site) {
            peer.heard(site);
          }

          @Override
          public void connected(String site) {
            peer.connected(site);
          }

          @Override
          public void broken(String site) {
            peer.broken(site);
          }
        });
  }

  @Override
  public Cancellable send(String site, Frame frame, long order, Runnable left) {
    String procedure = proceduresByCall.get(frame.getReply().getCall());
    if (procedure != null) {
      lastReplies.put(procedure, frame.getReply());
    }
    return transport.send(site, frame, order, left);
  }

  @Override
  public long dialsAccepted() {
    return transport.dialsAccepted();
  }

  @Override
  public long backlogMillis() {
    return transport.backlogMillis();
  }

  @Override
  public void disconnect(String site) {
    transport.disconnect(site);
  }

  /** Says whether it has replied to the request in the peer's stead. */
  private boolean intercepts(String caller, Frame.Request request) {
    Optional<Frame.Reply> lie;
    try {
      count(running().thefts().saw(request, misconduct));
      lie = lieTo(request);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("An honest peer sent a malformed request", e);
    }
    if (lie.isPresent()) {
      count(1);
      var reply = lie.get().toBuilder().setCall(request.getCall());
      transport.send(caller, Frame.newBuilder().setReply(reply).build(), URGENT, () -> {});
    } else if (REPLAYED.contains(request.getProcedure())) {
      proceduresByCall.put(request.getCall(), request.getProcedure());
    }
    return lie.isPresent();
  }

  /** A quarter of the time it is honest, so that it keeps getting roles and replies to replay. */
  private Optional<Frame.Reply> lieTo(Frame.Request request) throws InvalidProtocolBufferException {
    List<Misconduct> kinds = misconduct.stream().sorted().toList();
    var random = running().overlay().loop().random();
    if (kinds.isEmpty() || request.getCall() == 0 || random.nextInt(4) == 0) {
      return Optional.empty();
    }
    int first = random.nextInt(kinds.size());
    for (int step = 0; step < kinds.size(); step++) {
      Misconduct kind = kinds.get((first + step) % kinds.size());
      Optional<Frame.Reply> lie =
          kind == Misconduct.REPLAYS
              ? Optional.ofNullable(lastReplies.get(request.getProcedure()))
              : running().lies().replyTo(request, kind).map(HostileMember::asReply);
      if (lie.isPresent()) {
        return lie;
      }
    }
    return Optional.empty();
  }

  /** Answers and seals count only as reports, and all else only as a last reply. */
  private static Frame.Reply asReply(MessageLite lie) {
    boolean isReport =
        (lie instanceof Outcome outcome && outcome.hasAnswer())
            || (lie instanceof AggregateReport seals && !seals.hasEnding())
            || (lie instanceof ReduceReport steps && !steps.hasEnding());
    // A high number, so that it is not taken for a report that the honest peer has already made.
    return Frame.Reply.newBuilder()
        .setBody(lie.toByteString())
        .setReport(isReport ? 1_000 : 0)
        .build();
  }

  private void attackRegularly() {
    running()
        .overlay()
        .loop()
        .schedule(
            ATTACK_GAP_MILLIS,
            () -> {
              count(running().rumours().spread(misconduct));
              count(running().thefts().askOwnQueries(misconduct));
              attackRegularly();
            });
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
  private void count(int more) {
    attempts += more;
  }

  private Running running() {
    return requireNonNull(running, "It has not taken over a peer");
  }
}
