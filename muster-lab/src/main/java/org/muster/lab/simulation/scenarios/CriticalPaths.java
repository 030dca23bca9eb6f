package org.muster.lab.simulation.scenarios;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.muster.lab.simulation.pact.AskedQuestion;
import org.muster.lab.simulation.pact.Deployment;
import org.muster.lab.simulation.pact.ScheduledChurn;
import org.muster.lab.simulation.pact.Site;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.world.Trail;

/** Tells what the answers waited for, by the {@link Trail} of each reply. */
final class CriticalPaths {
  private static final int CAUSES_SHOWN = 12;
  private static final int SLOWEST_SHOWN = 5;
  private static final int WAITS_SHOWN = 4;

  private record Wait(String cause, Site site, long millis) {}

  private record Path(AskedQuestion question, long millis, List<Wait> waits) {}

  private final Trial trial;
  private final Deployment deployment;
  private final ScheduledChurn churn;
  private final List<Path> paths = new ArrayList<>();

  CriticalPaths(Trial trial, Deployment deployment, ScheduledChurn churn) {
    this.trial = trial;
    this.deployment = deployment;
    this.churn = churn;
    trial.clients.showTrailsTo(this::add);
  }

  void report() {
    paths.sort(Comparator.comparingLong(Path::millis).reversed());
    int count = paths.size();
    tell("the middle half of the answers", paths.subList(count / 4, count - count / 4));
    tell("the slowest 5%", paths.subList(0, Math.ceilDiv(count, 20)));
    for (Path path : paths.subList(0, Math.min(count, SLOWEST_SHOWN))) {
      trial.note(
          "  %d ms for %s: %s",
          path.millis(),
          path.question().sql(),
          path.waits().stream()
              .sorted(Comparator.comparingLong(Wait::millis).reversed())
              .limit(WAITS_SHOWN)
              .map(this::describe)
              .collect(joining("; ")));
    }
  }

  private void add(AskedQuestion question, Trail trail) {
    List<Wait> waits = new ArrayList<>();
    for (Trail wait : trail.since(question.sentAt())) {
      Site site = trial.pact.site(requireNonNull(wait.host()).site());
      long millis = wait.until() - Math.max(wait.from(), question.sentAt());
      waits.add(new Wait(causeOf(wait, site), site, millis));
    }
    long millis = trial.world.now() - question.sentAt();
    long traced = waits.stream().mapToLong(Wait::millis).sum();
    waits.add(
        new Wait(
            "short waits, or a hold that a later question ended",
            question.asker(),
            millis - traced));
    paths.add(new Path(question, millis, waits));
  }

  private void tell(String which, List<Path> some) {
    Map<String, Long> sums = new TreeMap<>();
    long all = 0;
    for (Path path : some) {
      all += path.millis();
      path.waits().forEach(wait -> sums.merge(wait.cause(), wait.millis(), Long::sum));
    }
    int count = Math.max(1, some.size());
    trial.note("  %s waited %d ms on average, mostly for:", which, all / count);
    sums.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(CAUSES_SHOWN)
        .forEach(sum -> trial.note("    %6d ms  %s", sum.getValue() / count, sum.getKey()));
  }

  private String describe(Wait wait) {
    return String.format(
        Locale.ROOT,
        "%d %s (%s, machine %d)",
        wait.millis(),
        wait.cause(),
        wait.site(),
        deployment.machineOf(wait.site()));
  }

  private String causeOf(Trail wait, Site site) {
    String owner = wait.owner().getNestHost().getSimpleName();
    return switch (wait.kind()) {
      case FLIGHT -> "distance";
      case LINK ->
          trial.pact.hasThinLink(site) ? "a thin link" + at(site, wait) : "a dial or a wide link";
      case LOOP -> "a busy or frozen loop" + at(site, wait);
      case TIMER -> "a timer of " + owner;
      case QUEUE -> "the engine's queue" + at(site, wait);
      case ENGINE -> "the engine" + at(site, wait);
      case OPENING -> "a link to open";
      case BREAKING -> "a link to break";
      case DISK -> "a disk";
      case COMPUTING -> "computing for " + owner;
    };
  }

  private String at(Site site, Trail wait) {
    if (churn.wasStarting(LogDesign.siteNumber(site.name()), wait.from())) {
      return " at a new process";
    }
    return site.model().isFlooded() ? " at a flooded site" : "";
  }
}
