package org.muster.lab.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.muster.lab.fleet.CounterReadings;
import org.muster.lab.fleet.Fault;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.LocalFleet;
import org.muster.lab.load.Inquiry;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SyntheticQuestion;

/**
 * Fan-in collapse: strikes the peer that holds a role in a flagship question, at one step of the
 * protocol after another.
 *
 * <p>Peers have no hooks for this. One question runs at a time, and their ordinary counters show
 * who has which role and how far it has come. The links' delay keeps the steps apart.
 */
public record FanInDrill(List<Blow> blows) implements Drill {
  private static final int TRIES = 12;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** The role of the peer that is struck. */
  public enum Role {
    ROOT,
    AGGREGATOR,
    REDUCER
  }

  /** The step that has just begun. */
  public enum Step {
    SPREAD,
    CONTRIBUTE,
    SEAL,
    CHOOSE,
    SHIP,
    REDUCE,
    STORE
  }

  /** A crash, or a stall that lasts until another peer has taken the role. */
  public record Blow(Fault.Kind kind, Role role, Step step) {}

  public static FanInDrill atEveryStep() {
    List<Blow> blows = new ArrayList<>();
    for (Step step : Step.values()) {
      for (Role role : Role.values()) {
        blows.add(new Blow(Fault.Kind.CRASH, role, step));
        blows.add(new Blow(Fault.Kind.STALL, role, step));
      }
    }
    return new FanInDrill(blows);
  }

  @Override
  public List<Finding> run(LocalFleet pact, Clients clients)
      throws IOException, InterruptedException {
    List<String> unanswered = new ArrayList<>();
    List<String> neverStruck = new ArrayList<>();
    int asked = 0;
    for (Blow blow : blows) {
      Optional<Inquiry> struck = Optional.empty();
      for (int tried = 0; tried < TRIES && struck.isEmpty(); tried++) {
        struck = attempt(blow, asked++, pact, clients);
      }
      if (struck.isEmpty()) {
        neverStruck.add(blow.toString());
      } else if (!struck.get().answered()) {
        unanswered.add(blow + ": " + struck.get().outcome().message());
      }
    }
    return List.of(
        new Finding(
            "Each blow fell while its question was running", true, blows.size(), neverStruck),
        new Finding(
            "A question outlives the loss of its root, an aggregator or a reducer",
            true,
            blows.size() - neverStruck.size(),
            unanswered));
  }

  /**
   * Asks one question and strikes its peer. The result is empty if the question ended first, or if
   * the asking peer held the role itself.
   */
  private static Optional<Inquiry> attempt(Blow blow, int number, LocalFleet pact, Clients clients)
      throws IOException, InterruptedException {
    Fleet fleet = pact.fleet();
    int asker = number % fleet.founders();
    SyntheticQuestion question =
        new SyntheticQuestion.Flagship(
            900 + number, LogDesign.threshold(fleet.founders()), number % 2 == 0, 100);
    CounterReadings before = CounterReadings.read(fleet, fleet.founderSites());
    try (ExecutorService asking = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletableFuture<Inquiry> inquiry =
          CompletableFuture.supplyAsync(() -> clients.askAt(asker, question), asking);
      while (!inquiry.isDone()) {
        CounterReadings now = CounterReadings.read(fleet, fleet.founderSites());
        OptionalInt victim =
            holders(blow.role(), before, now)
                .filter(site -> fleet.processOf(site) != fleet.processOf(asker))
                .findFirst();
        if (victim.isPresent() && hasBegun(blow.step(), before, now) && !inquiry.isDone()) {
          strike(
              new Fault(blow.kind(), fleet.processOf(victim.getAsInt()), 0, 0), inquiry, now, pact);
          return Optional.of(inquiry.join());
        }
      }
    }
    return Optional.empty();
  }

  private static void strike(
      Fault fault, Future<Inquiry> inquiry, CounterReadings before, LocalFleet pact)
      throws IOException, InterruptedException {
    Fleet fleet = pact.fleet();
    pact.injector().inflict(fault);
    BitSet others = fleet.founderSites();
    fleet.sitesOf(fault.process()).forEach(others::clear);
    while (!inquiry.isDone() && !hasFailedOver(before, CounterReadings.read(fleet, others))) {
      Thread.sleep(20);
    }
    pact.injector().undo(fault);
    pact.share().awaitReady(PATIENCE);
  }

  private static boolean hasFailedOver(CounterReadings before, CounterReadings now) {
    return now.grown(before, "root_failovers").count()
            + now.grown(before, "aggregator_failovers").count()
            + now.grown(before, "reducer_failovers").count()
        > 0;
  }

  /**
   * The peers that have taken the role between the two readings. Only the root counts as the root.
   */
  static IntStream holders(Role role, CounterReadings before, CounterReadings now) {
    IntPredicate isNotRoot = site -> now.growth(before, site, "queries_rooted") == 0;
    return switch (role) {
      case ROOT -> now.grown(before, "queries_rooted");
      case AGGREGATOR -> now.grown(before, "cells_collected").filter(isNotRoot);
      case REDUCER -> now.grown(before, "partitions_held").filter(isNotRoot);
    };
  }

  private static boolean hasBegun(Step step, CounterReadings before, CounterReadings now) {
    long contributed = now.grown(before, "contributions").count();
    return switch (step) {
      case SPREAD -> true;
      case CONTRIBUTE -> contributed * 2 >= now.bySite().size();
      case SEAL -> contributed == now.bySite().size();
      case CHOOSE -> now.grown(before, "rounds").findAny().isPresent();
      case SHIP -> now.grown(before, "partitions_reduced").count() > 1;
      case REDUCE -> now.grown(before, "rehashed_rows_in").count() > 1;
      case STORE -> now.grown(before, "answer_copies").findAny().isPresent();
    };
  }
}
