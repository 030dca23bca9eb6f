package org.muster.lab.fleet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.muster.lab.fleet.Fault.Kind;

/**
 * How a pact is shaken.
 *
 * @param kinds dealt like cards, so that even a short run meets them all in these proportions
 * @param massLossMillis how long after the start 5% of the sites crash together; negative for never
 */
public record Churn(
    double percentPerMinute,
    long meanAbsenceMillis,
    List<Kind> kinds,
    long lengthMillis,
    long massLossMillis) {

  /** Four crashes, two leaves and three stalls to each join. */
  public static final List<Kind> USUAL_KINDS =
      List.of(
          Kind.CRASH,
          Kind.CRASH,
          Kind.CRASH,
          Kind.CRASH,
          Kind.LEAVE,
          Kind.LEAVE,
          Kind.STALL,
          Kind.STALL,
          Kind.STALL,
          Kind.JOIN);

  private static final double MASS_LOSS_SHARE = 0.05;

  /** Every machine computes the same list. All is healed when the churn's length has passed. */
  public List<Fault> schedule(Fleet fleet, long startMillis) {
    return schedule(fleet.seed(), fleet.foundingProcesses(), startMillis);
  }

  public List<Fault> schedule(long seed, int processes, long startMillis) {
    if (percentPerMinute <= 0) {
      return List.of();
    }
    // Unlike the newer generators, Random gives the same numbers on every version of Java.
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    Draft draft = new Draft(processes, startMillis, random);
    double gapMillis = 60_000 / (percentPerMinute / 100 * processes);
    boolean massLossDue = massLossMillis >= 0 && massLossMillis < lengthMillis;
    List<Kind> deck = new ArrayList<>(kinds);
    for (int step = 0; ; step++) {
      long time = (long) ((step + random.nextDouble()) * gapMillis);
      if (massLossDue && time >= massLossMillis) {
        massLossDue = false;
        long victims = Math.max(1, Math.round(processes * MASS_LOSS_SHARE));
        for (int victim = 0; victim < victims; victim++) {
          draft.strike(Kind.CRASH, massLossMillis, endOfAbsence(massLossMillis, random));
        }
      }
      if (time >= lengthMillis) {
        return draft.faults.stream().sorted(Comparator.comparingLong(Fault::startMillis)).toList();
      }
      if (step % deck.size() == 0) {
        Collections.shuffle(deck, random);
      }
      draft.strike(deck.get(step % deck.size()), time, endOfAbsence(time, random));
    }
  }

  private long endOfAbsence(long time, Random random) {
    long absence = (long) (meanAbsenceMillis * (1 + 10 * random.nextDouble()) / 6);
    return Math.min(lengthMillis, time + absence);
  }

  /** A schedule in the making. Its times count from the start. */
  private static final class Draft {
    private final List<Fault> faults = new ArrayList<>();
    private final List<Long> backAt;
    private final long startMillis;
    private final Random random;

    Draft(int processes, long startMillis, Random random) {
      backAt = new ArrayList<>(Collections.nCopies(processes, -1L));
      this.startMillis = startMillis;
      this.random = random;
    }

    void strike(Kind kind, long from, long until) {
      if (kind == Kind.JOIN) {
        faults.add(new Fault(kind, backAt.size(), startMillis + from, startMillis + from));
        backAt.add(until);
        return;
      }
      int[] present =
          IntStream.range(0, backAt.size()).filter(process -> backAt.get(process) < from).toArray();
      if (present.length > 0) {
        int victim = present[random.nextInt(present.length)];
        faults.add(new Fault(kind, victim, startMillis + from, startMillis + until));
        backAt.set(victim, until);
      }
    }
  }
}
