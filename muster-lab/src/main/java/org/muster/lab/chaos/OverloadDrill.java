package org.muster.lab.chaos;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.muster.lab.fleet.CounterReadings;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.LocalFleet;
import org.muster.lab.load.Inquiry;
import org.muster.lab.load.Outcome;

/** Finds the pact's best rate of answers, and then sends it three times as many questions. */
public record OverloadDrill(Duration length, PrintWriter progress) implements Drill {
  private static final List<Integer> ANALYSTS_TRIED = List.of(16, 64, 192);
  private static final Duration EACH_TRY = Duration.ofSeconds(15);
  private static final Duration SETTLING_TIME = Duration.ofMinutes(1);
  private static final double SHARE_OF_BEST = 0.9;
  private static final double NOISE = 1.15;
  private static final int MOST_FLOODS = 4;
  private static final long PROMPT_MILLIS = 2_000;

  /** 256 questions may wait. Look-ups come on top, and peers hear of the count a little late. */
  private static final int SURELY_FULL = 384;

  /**
   * How much the peers' memory may grow beyond what it was at their best rate. It leaves room for
   * full queues of questions.
   */
  private static final double MOST_MEMORY_GROWTH = 2;

  private static final String RESIDENT = "process_resident_bytes";

  @Override
  public List<Finding> run(LocalFleet pact, Clients clients) throws InterruptedException {
    try (MachineMeter meter = new MachineMeter()) {
      return run(pact.fleet(), clients, meter);
    }
  }

  private List<Finding> run(Fleet fleet, Clients clients, MachineMeter meter)
      throws InterruptedException {
    double best = 0;
    for (int analysts : ANALYSTS_TRIED) {
      long start = System.currentTimeMillis();
      List<Inquiry> asked = clients.traffic().backToBack(analysts, EACH_TRY);
      best = Math.max(best, laterRate(analysts + " analysts", asked, start, EACH_TRY, meter));
    }
    CounterReadings before = CounterReadings.read(fleet, fleet.founderSites());
    long start;
    List<Inquiry> flood;
    List<Inquiry> allFloods = new ArrayList<>();
    double rate = best;
    int floods = 0;
    do {
      // If the pact does better in the flood, its best rate was underestimated, and the flood was
      // less than threefold.
      best = Math.max(best, rate);
      start = System.currentTimeMillis();
      flood = clients.traffic().steady(3 * Math.max(1, best), length);
      allFloods.addAll(flood);
      rate = laterRate("The flood", flood, start, length, meter);
    } while (rate > NOISE * best && ++floods < MOST_FLOODS);
    CounterReadings after = CounterReadings.read(fleet, fleet.founderSites());
    Thread.sleep(
        Duration.ofMillis(
            Math.max(
                0, start + length.plus(SETTLING_TIME).toMillis() - System.currentTimeMillis())));
    return List.of(
        goesOn(best, rate, flood.size()),
        turnedAwayPromptly(allFloods),
        memoryIsBounded(before, after),
        nothingIsLeft(CounterReadings.read(fleet, fleet.founderSites())));
  }

  /** Answers a second in the later two thirds of a spell of load, once queues have filled. */
  private double laterRate(
      String spell,
      List<Inquiry> inquiries,
      long startMillis,
      Duration length,
      MachineMeter meter) {
    long from = startMillis + length.toMillis() / 3;
    long to = startMillis + length.toMillis();
    long answers =
        inquiries.stream()
            .filter(
                inquiry ->
                    inquiry.answered()
                        && inquiry.repliedMillis() >= from
                        && inquiry.repliedMillis() < to)
            .count();
    double rate = answers * 1e3 / (to - from);
    progress.printf("%s: %.1f answers a second; %s.%n", spell, rate, meter.describe(from, to));
    return rate;
  }

  private static Finding goesOn(double best, double rate, int asked) {
    String figures = "%.1f of %.1f answers a second".formatted(rate, best);
    return new Finding(
        "At three times its best rate, 90% of that rate goes on: " + figures,
        true,
        asked,
        rate >= SHARE_OF_BEST * best && rate <= NOISE * best ? List.of() : List.of(figures));
  }

  private static Finding turnedAwayPromptly(List<Inquiry> flood) {
    List<Inquiry> rest = flood.stream().filter(inquiry -> !inquiry.answered()).toList();
    return new Finding(
        "The rest get a 429: within 2 s if the pact was full, and otherwise by their deadline",
        true,
        rest.size(),
        rest.stream()
            .filter(
                inquiry ->
                    !inquiry.outcome().label().equals(Outcome.Failed.OVERLOADED)
                        || inquiry.waitMillis() > inquiry.terms().deadline().toMillis()
                        || (inquiry.waitMillis() > PROMPT_MILLIS
                            && openBeside(inquiry, flood) >= SURELY_FULL))
            .map(
                inquiry ->
                    "%s after %d ms: %s"
                        .formatted(
                            inquiry.outcome().label(),
                            inquiry.waitMillis(),
                            inquiry.outcome().message()))
            .toList());
  }

  private static long openBeside(Inquiry inquiry, List<Inquiry> all) {
    long sent = inquiry.sentMillis();
    return all.stream()
        .filter(other -> other.sentMillis() < sent && other.repliedMillis() > sent)
        .count();
  }

  private static Finding memoryIsBounded(CounterReadings before, CounterReadings after) {
    long mostBefore =
        before.sites().mapToLong(site -> before.value(site, RESIDENT)).max().orElse(0);
    long mostAfter = after.sites().mapToLong(site -> after.value(site, RESIDENT)).max().orElse(0);
    return new Finding(
        "No peer dies, or grows to twice the largest before: %d MB, then %d MB"
            .formatted(mostBefore >> 20, mostAfter >> 20),
        false,
        before.bySite().size(),
        before
            .sites()
            .filter(
                site ->
                    after.value(site, RESIDENT) == 0
                        || after.value(site, RESIDENT) > MOST_MEMORY_GROWTH * mostBefore)
            .mapToObj(
                site -> "Site %d holds %d MB.".formatted(site, after.value(site, RESIDENT) >> 20))
            .toList());
  }

  private static Finding nothingIsLeft(CounterReadings counters) {
    List<String> gauges =
        List.of("tickets_held", "roots_held", "aggregations_held", "contributions_held");
    return new Finding(
        "A minute after the load, no query state is left",
        false,
        counters.bySite().size(),
        counters
            .sites()
            .boxed()
            .flatMap(
                site ->
                    gauges.stream()
                        .filter(gauge -> counters.value(site, gauge) > 0)
                        .map(gauge -> "Site " + site + " has " + gauge + "."))
            .toList());
  }
}
