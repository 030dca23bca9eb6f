package org.muster.lab.simulation.scenarios;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Outcome;
import org.muster.lab.simulation.model.ModelQuestion;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.AskedQuestion;
import org.muster.lab.simulation.pact.Auditor;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;
import org.muster.lab.simulation.pact.Site;

/**
 * Waits, misses and coverage of the questions that are sent from its creation until it is closed.
 */
final class Tally implements Auditor {
  static final long PROMPT_MILLIS = 1_000;

  private final Trial trial;
  private final long from;
  private final Map<ModelQuestion, List<Long>> waitsByShape =
      new TreeMap<>(Comparator.comparing(ModelQuestion::name));
  private final List<Long> waits = new ArrayList<>();
  private final Multiset<String> misses = TreeMultiset.create();
  private final List<Long> turnedAwayMillis = new ArrayList<>();

  /** By time, the change in the number of open questions that got no prompt reply. */
  private final Map<Long, Integer> waitingChanges = new TreeMap<>();

  private long until = Long.MAX_VALUE;
  private int slowMisses;
  private long healthy;
  private long healthyCovered;
  private double worstCoverage = 1;
  private String worstAnswer = "";
  private long longestWait;
  private String slowest = "";

  Tally(Trial trial) {
    this.trial = trial;
    from = trial.world.now();
    trial.clients.reportTo(this);
  }

  /** Of the questions that are asked meanwhile, once they have ended. */
  static Tally of(Trial trial, Runnable asking) {
    Tally tally = new Tally(trial);
    asking.run();
    tally.close();
    return tally;
  }

  /** Runs the world until all its questions have ended. */
  void close() {
    until = trial.world.now();
    trial.awaitReplies();
    trial.world.runFor(1);
  }

  @Override
  public void replied(AskedQuestion question, Reply reply) {
    long now = trial.world.now();
    // A client whose own peer fails asks another, and that is a new question.
    if (question.sentAt() < from
        || question.sentAt() > until
        || !question.asker().running().wasGood(question.sentAt(), now)) {
      return;
    }
    if (!(reply instanceof Reply.Answered) && now - question.sentAt() > PROMPT_MILLIS) {
      slowMisses++;
    }
    if (now - question.sentAt() > PROMPT_MILLIS) {
      waitingChanges.merge(question.sentAt(), 1, Integer::sum);
      waitingChanges.merge(now, -1, Integer::sum);
    }
    switch (reply) {
      case Reply.Answered(SeenAnswer answer) -> {
        waits.add(now - question.sentAt());
        waitsByShape.computeIfAbsent(question.shape(), _ -> new ArrayList<>()).add(waits.getLast());
        countCoverage(question, answer);
        if (waits.getLast() > longestWait) {
          longestWait = waits.getLast();
          slowest = " (" + question + ")";
        }
      }
      case Reply.Refused(Outcome.Refusal refusal) ->
          misses.add(refusal.getMessage().replaceAll("[0-9][0-9.]*", "N"));
      case Reply.Overloaded _ -> {
        turnedAwayMillis.add(now - question.sentAt());
        misses.add(turnedAwayMillis.getLast() > PROMPT_MILLIS ? "slow 429" : "429");
      }
      case Reply.Failed _, Reply.TimedOut _ -> misses.add(reply.toString());
    }
  }

  int answers() {
    return waits.size();
  }

  int misses() {
    return misses.size();
  }

  /** The misses that were not 429s, and so had cost the sites their work. */
  int refusals() {
    return misses.size() - misses.count("429") - misses.count("slow 429");
  }

  int slowMisses() {
    return slowMisses;
  }

  /** How long each 429 took. */
  List<Long> turnedAwayMillis() {
    return turnedAwayMillis;
  }

  /** The most questions that were open at once, of those that got no prompt reply. */
  int mostWaiting() {
    int waiting = 0;
    int most = 0;
    for (int change : waitingChanges.values()) {
      waiting += change;
      most = Math.max(most, waiting);
    }
    return most;
  }

  List<Long> waitsOf(Shape shape) {
    return waitsByShape.getOrDefault(shape, List.of());
  }

  /** Returns the share of the healthy sites that the answers covered. */
  double coverage() {
    return (double) healthyCovered / Math.max(1, healthy);
  }

  String reasonsForMisses() {
    return misses.isEmpty() ? "" : misses.toString();
  }

  /** Returns the lowest share of the healthy sites that any answer covered. */
  double worstCoverage() {
    return worstCoverage;
  }

  String worstAnswer() {
    return worstAnswer;
  }

  void report(String phase) {
    trial.note(
        "%s: %d answers, %d misses %s; %s",
        phase, answers(), misses(), reasonsForMisses(), describe(waits) + slowest);
    trial.note(
        "  healthy sites covered: %.3f%% in all, %.3f%% at worst %s",
        100 * coverage(), 100 * worstCoverage, worstAnswer);
  }

  void reportShapes() {
    waitsByShape.forEach(
        (shape, its) ->
            trial.note("  %-22s %4d answers; %s", shape.label(), its.size(), describe(its)));
  }

  static long quantile(List<Long> values, double quantile) {
    List<Long> sorted = values.stream().sorted().toList();
    return sorted.isEmpty() ? 0 : sorted.get((int) Math.ceil(quantile * sorted.size()) - 1);
  }

  private static String describe(List<Long> waits) {
    return String.format(
        Locale.ROOT,
        "p50 %d ms, p90 %d ms, p99 %d ms, worst %d ms",
        quantile(waits, 0.5),
        quantile(waits, 0.9),
        quantile(waits, 0.99),
        quantile(waits, 1));
  }

  private void countCoverage(AskedQuestion question, SeenAnswer answer) {
    Set<String> covered = new HashSet<>();
    answer.covered().forEach(site -> covered.add(site.getSite()));
    int good = 0;
    List<Site> holes = new ArrayList<>();
    for (Site site : trial.pact.sites()) {
      if (site.health().wasGood(question.sentAt(), trial.world.now())) {
        good++;
        if (!covered.contains(site.name())) {
          holes.add(site);
        }
      }
    }
    healthy += good;
    healthyCovered += good - holes.size();
    double coverage = 1 - (double) holes.size() / good;
    if (coverage < worstCoverage) {
      worstCoverage = coverage;
      worstAnswer =
          "(%s leaves out %s and %d more; the missing are %s)"
              .formatted(
                  question,
                  holes.getFirst(),
                  holes.size() - 1,
                  answer.missing().stream().map(MissingSite::getReason).distinct().toList());
    }
  }
}
