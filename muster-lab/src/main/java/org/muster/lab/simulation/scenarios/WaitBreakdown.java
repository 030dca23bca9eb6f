package org.muster.lab.simulation.scenarios;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.transport.Frame;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.AskedQuestion;
import org.muster.lab.simulation.pact.Auditor;
import org.muster.lab.simulation.pact.FramePurposes;
import org.muster.lab.simulation.pact.Reply;
import org.muster.protocol.query.wire.AggregateReport;
import org.muster.protocol.query.wire.AggregateRequest;
import org.muster.protocol.query.wire.ReduceRequest;
import org.muster.protocol.query.wire.SignedQuery;

/**
 * Tells where the time of the slowest questions went, and of a typical one. It reads the frames
 * between each root and the other cells, so the root's own cell is not seen.
 */
final class WaitBreakdown implements Auditor {
  private static final int SLOWEST_SHOWN = 12;
  private static final int LAST_SHOWN = 3;
  private static final int RESOLUTION_MILLIS = 10;

  /** By the world's clock. */
  private static final class Story {
    final Map<String, Long> appointments = new TreeMap<>();
    final Map<String, Long> completions = new TreeMap<>();
    final Map<String, Long> reducers = new TreeMap<>();
    final Map<Integer, Long> rounds = new TreeMap<>();
    long lettingGoAt;
  }

  private record Told(AskedQuestion question, long waitMillis, Story story) {}

  private final Trial trial;
  private final Cancellable watching;
  private final Map<String, Story> storiesBySql = new HashMap<>();

  private final Map<Long, Story> storiesByCall = new HashMap<>();
  private final List<Told> told = new ArrayList<>();

  WaitBreakdown(Trial trial) {
    this.trial = trial;
    watching = trial.world.network().observe(new FramePurposes(this::delivering));
    trial.clients.reportTo(this);
  }

  @Override
  public void replied(AskedQuestion question, Reply reply) {
    Story story = storiesBySql.remove(question.sql());
    if (story != null && reply instanceof Reply.Answered) {
      told.add(new Told(question, trial.world.now() - question.sentAt(), story));
    }
  }

  void report() {
    watching.cancel();
    told.sort(Comparator.comparingLong(Told::waitMillis).reversed());
    // A p99 of a few hundred waits is one question's luck. This is steadier.
    double tail =
        told.stream().limit(told.size() / 20).mapToLong(Told::waitMillis).average().orElse(0);
    trial.note("  the slowest 5%% wait %.0f ms on average. The very slowest, in ms:", tail);
    told.stream().limit(SLOWEST_SHOWN).forEach(this::tell);
    trial.note("  a typical one of each shape:");
    for (Shape shape : Shape.values()) {
      List<Told> its = told.stream().filter(one -> one.question().shape() == shape).toList();
      if (!its.isEmpty()) {
        tell(its.get(its.size() / 2));
      }
    }
  }

  private void delivering(String from, String to, String purpose, Frame frame) {
    long now = trial.world.now();
    try {
      switch (purpose) {
        case "aggregate" -> {
          Story story =
              storyOf(AggregateRequest.parseFrom(frame.getRequest().getBody()).getQuery());
          storiesByCall.put(frame.getRequest().getCall(), story);
          story.appointments.putIfAbsent(to, now);
        }
        case "aggregate report" -> {
          if (AggregateReport.parseFrom(frame.getReply().getBody()).getComplete()) {
            storyOf(frame.getReply().getCall()).completions.putIfAbsent(from, now);
          }
        }
        case "aggregate cancel" -> storyOf(frame.getCancel()).lettingGoAt = now;
        case "reduce", "reduce update" -> {
          var request = ReduceRequest.parseFrom(frame.getRequest().getBody());
          Story story = storyOf(request.getQuery());
          story.reducers.putIfAbsent(to, now);
          story.rounds.putIfAbsent(request.getRound().getNumber(), now);
        }
        default -> {}
      }
    } catch (InvalidProtocolBufferException malformed) {
      throw new IllegalStateException(malformed);
    }
  }

  /** A question from before the watch began has none that is kept. */
  private Story storyOf(long call) {
    return storiesByCall.getOrDefault(call, new Story());
  }

  private Story storyOf(SignedQuery query) throws InvalidProtocolBufferException {
    return storiesBySql.computeIfAbsent(
        Query.parseFrom(query.getQuery()).getSql(), _ -> new Story());
  }

  private void tell(Told one) {
    long start = one.question().sentAt();
    Story story = one.story();
    List<Long> seals = since(one, story.completions);
    trial.note(
        "    %d %s: last appointed %s; lost %s, reducers %s; half complete %d, last %s; layout and rounds %s; rows %d",
        one.waitMillis(),
        one.question().sql(),
        last(since(one, story.appointments)),
        losses(one, story.appointments.keySet()),
        losses(one, story.reducers.keySet()),
        Tally.quantile(seals, 0.5),
        last(seals),
        since(one, story.rounds),
        story.lettingGoAt - start);
  }

  /** When those peers went down, by the log of injected faults. */
  private List<Long> losses(Told one, Set<String> peers) {
    long start = one.question().sentAt();
    List<Long> losses = new ArrayList<>();
    for (String site : peers) {
      long after = 0;
      while (after < one.waitMillis()
          && trial.pact.site(site).running().wasGood(start, start + after)) {
        after += RESOLUTION_MILLIS;
      }
      if (after < one.waitMillis()) {
        losses.add(after);
      }
    }
    return losses;
  }

  /** Without what a stalled peer sent long after the answer. */
  private static List<Long> since(Told one, Map<?, Long> times) {
    return times.values().stream()
        .map(time -> time - one.question().sentAt())
        .filter(after -> after <= one.waitMillis())
        .sorted()
        .toList();
  }

  private static List<Long> last(List<Long> times) {
    return times.subList(Math.max(0, times.size() - LAST_SHOWN), times.size());
  }
}
