package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.runtime.Cancellable;
import org.muster.core.testing.ExpectedFailure;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Pact;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

/** How many frames an idle second, a question and a fault may cost, however late the peers are. */
class FrameBudgetsTest {
  private static final int SITES = 256;
  private static final int CELLS = 16;

  /** Two turns of the keep-alive, so that every span holds as much of it. */
  private static final int SPAN_MILLIS = 42_000;

  private static final int QUESTIONS = 21;

  @Test
  void anIdleSiteTakesUnderTwoThirdsOfAFrameASecond() {
    Trial trial = settledPact(1);

    FrameCount idle = idle(trial);

    assertThat(idle.besideNotes()).as("%s", idle).isLessThan(SITES * (SPAN_MILLIS / 1_500));
  }

  /**
   * Each site is asked and replies, and each cell sends a block to each reducer. The rest is for a
   * cell's roles and their checks. At 3,000 sites, in 64 cells, this makes 14,000.
   */
  @Test
  void theFlagshipTakesTwoFramesForEachSiteAndOneForEachBlock() {
    assertThat(framesForEachQuestion(1)).isLessThan(2 * SITES + CELLS * CELLS + 61 * CELLS);
  }

  /** The mean wait rises from 2.6 s to 3.6 s. */
  @Test
  void withHalfTheProcessorAQuestionTakesAFifthMoreFramesAtMost() {
    assertThat(framesForEachQuestion(0.1)).isLessThan(1.2 * framesForEachQuestion(0.2));
  }

  /** It includes the return. A loss of power costs most, since it looks like a cut. */
  @ParameterizedTest
  @CsvSource({"PAUSE, 6", "CRASH, 5", "POWER_LOSS, 11"})
  void aSiteThatIsAwayForTwentySecondsCostsAFewFramesForEachLink(Outage outage, int frames) {
    assertFramesForEachLink(outage, 1, frames);
  }

  /** One seed in eight passes by luck. */
  @Test
  @ExpectedFailure(value = "power-loss-costs-many-probes", showing = "frames that POWER_LOSS costs")
  void aLossOfPowerCostsNoMoreThanACrash() {
    for (int seed = 1; seed <= 8; seed++) {
      assertFramesForEachLink(Outage.POWER_LOSS, seed, 5);
    }
  }

  private static void assertFramesForEachLink(Outage outage, int seed, int frames) {
    SetMultimap<String, String> linked = HashMultimap.create();
    Trial trial =
        settledPact(
            seed, 1, pact -> pact.world().network().observe((from, to, _) -> linked.put(from, to)));
    Site site = trial.anyServing();
    int links = linked.get(site.name()).size();
    long idle = liveness(idle(trial));

    FrameCount count =
        FrameCount.during(
            trial,
            () -> {
              Cancellable fault = trial.faults.strike(site, outage);
              trial.world.runFor(20_000);
              fault.cancel();
              trial.world.runFor(SPAN_MILLIS - 20_000);
            });

    assertThat(liveness(count) - idle)
        .as("frames that %s costs, of %s", outage, count)
        .isLessThanOrEqualTo((long) frames * links);
  }

  private static long liveness(FrameCount count) {
    return count.of(List.of("probe", "doubt", "healed", "relayed")::contains);
  }

  private static double framesForEachQuestion(double cores) {
    Trial trial = settledPact(cores);
    long idle = besideLoadReports(idle(trial));
    List<Reply> replies = new ArrayList<>();
    FrameCount count =
        FrameCount.during(
            trial,
            () -> {
              for (int question = 0; question < QUESTIONS; question++) {
                trial.clients.ask(trial.anyServing(), Shape.FLAGSHIP, Trial.TERMS, replies::add);
                trial.world.runFor(SPAN_MILLIS / QUESTIONS);
              }
              trial.awaitReplies();
            });
    assertThat(replies).allMatch(Reply.Answered.class::isInstance);
    return (besideLoadReports(count) - idle) / (double) QUESTIONS;
  }

  /** Admission sends its load in frames of no kind, whose number is not bounded here. */
  private static long besideLoadReports(FrameCount count) {
    return count.besideNotes() - count.of("kind_not_set"::equals);
  }

  private static FrameCount idle(Trial trial) {
    return FrameCount.during(trial, () -> trial.world.runFor(SPAN_MILLIS));
  }

  private static Trial settledPact(double cores) {
    return settledPact(1, cores, _ -> {});
  }

  private static Trial settledPact(int seed, double cores, Consumer<Pact> preparation) {
    Trial trial = new Run(Setup.of(seed), _ -> {}, false).found(SITES, 1, cores, preparation);
    trial.world.runFor(20_000);
    return trial;
  }
}
