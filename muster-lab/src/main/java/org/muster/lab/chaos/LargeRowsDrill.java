package org.muster.lab.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.muster.lab.chaos.FanInDrill.Role;
import org.muster.lab.fleet.CounterReadings;
import org.muster.lab.fleet.Fault;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.LocalFleet;
import org.muster.lab.load.Inquiry;
import org.muster.lab.load.Outcome;
import org.muster.testkit.SeededPact;
import org.muster.testkit.synthetic.SyntheticQuestion;

/**
 * Asks a question for which the mean site sends over 5 MB, in cells as large as those of 3,000
 * sites, of peers with a heap of 1 GB. It is asked undisturbed, and then while aggregators and
 * reducers are killed.
 */
public final class LargeRowsDrill implements Drill {
  public static final int CELL_SIZE = 47;

  private static final SyntheticQuestion QUESTION = new SyntheticQuestion.Conversations(1_800);
  private static final double LEAST_MEGABYTES = 5;
  private static final Duration UNDISTURBED = Duration.ofSeconds(30);
  private static final Duration DISTURBED = Duration.ofSeconds(60);
  private static final Duration RESTART = Duration.ofMinutes(3);
  private static final long POLL_MILLIS = 100;
  private static final int ROUNDS = 3;

  /** Kills a holder of the role, once the counter has grown at any peer. */
  private record Kill(Role role, String after) {}

  private static final List<Kill> KILLS =
      List.of(
          new Kill(Role.AGGREGATOR, "seals"),
          new Kill(Role.REDUCER, "seals"),
          new Kill(Role.REDUCER, "rounds"),
          new Kill(Role.AGGREGATOR, "rounds"));

  @Override
  public List<String> javaOptions() {
    return List.of("-Xmx1g");
  }

  @Override
  public List<Finding> run(LocalFleet pact, Clients clients)
      throws IOException, InterruptedException {
    List<Finding> findings = new ArrayList<>();
    for (int asker = 0; asker < ROUNDS; asker++) {
      findings.add(ask(pact, clients, asker, List.of(), UNDISTURBED));
      findings.add(ask(pact, clients, asker, KILLS, DISTURBED));
    }
    return findings;
  }

  private static Finding ask(
      LocalFleet pact, Clients clients, int asker, List<Kill> kills, Duration deadline)
      throws IOException, InterruptedException {
    Fleet fleet = pact.fleet();
    BitSet alive = fleet.founderSites();
    CounterReadings before = CounterReadings.read(fleet, alive);
    List<Fault> faults = new ArrayList<>();
    Inquiry inquiry;
    try (ExecutorService asking = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletableFuture<Inquiry> asked =
          CompletableFuture.supplyAsync(() -> clients.askAt(asker, QUESTION, deadline), asking);
      while (!asked.isDone() && faults.size() < kills.size()) {
        Thread.sleep(POLL_MILLIS);
        CounterReadings now = CounterReadings.read(fleet, alive);
        Kill kill = kills.get(faults.size());
        OptionalInt victim =
            FanInDrill.holders(kill.role(), before, now).filter(site -> site != asker).findFirst();
        if (victim.isPresent() && now.grown(before, kill.after()).findAny().isPresent()) {
          faults.add(new Fault(Fault.Kind.CRASH, fleet.processOf(victim.getAsInt()), 0, 0));
          pact.injector().inflict(faults.getLast());
          alive.clear(victim.getAsInt());
        }
      }
      inquiry = asked.join();
    }
    CounterReadings after = CounterReadings.read(fleet, alive);
    for (Fault fault : faults) {
      pact.injector().undo(fault);
    }
    pact.share().awaitReady(RESTART);

    double megabytes =
        total(before, after, "contribution_bytes") / 1e6 / total(before, after, "contributions");
    List<String> breaches = breaches(inquiry, alive);
    if (megabytes < LEAST_MEGABYTES || faults.size() < kills.size()) {
      breaches.add("The drill was lighter than it is meant to be.");
    }
    String promise =
        "%.1f MB from the mean site, with %d peers killed, is answered within %d s: %.1f s, with %d groups split and %d MB spilled"
            .formatted(
                megabytes,
                faults.size(),
                deadline.toSeconds(),
                inquiry.waitMillis() / 1e3,
                total(before, after, "groups_split"),
                total(before, after, "spilled_bytes") >> 20);
    return new Finding(promise, true, 1, breaches);
  }

  private static List<String> breaches(Inquiry inquiry, BitSet alive) {
    List<String> breaches = new ArrayList<>();
    if (inquiry.outcome() instanceof Outcome.Answered answer) {
      alive.stream()
          .filter(site -> !answer.roll().covers(site))
          .forEach(
              site ->
                  breaches.add(
                      SeededPact.siteName(site) + " is " + answer.roll().reasonFor(site) + "."));
    } else {
      breaches.add(inquiry.outcome().label() + ": " + inquiry.outcome().message());
    }
    return breaches;
  }

  private static long total(CounterReadings before, CounterReadings after, String counter) {
    return after.sites().mapToLong(site -> after.growth(before, site, counter)).sum();
  }
}
