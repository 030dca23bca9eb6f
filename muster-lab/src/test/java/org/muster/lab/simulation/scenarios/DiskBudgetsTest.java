package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.lab.simulation.costs.CostTable;
import org.muster.lab.simulation.model.Catalogue;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

/**
 * How many frames and saves a batch and a question may cost, however slow the disks are. A save is
 * one sync at most. {@code AuditedPolicyTest} counts those of the audit log.
 */
class DiskBudgetsTest {
  private static final int SITES = 40;
  private static final int SPAN_MILLIS = 60_000;
  private static final int QUESTIONS = 300;
  private static final int NO_BATCH_MILLIS = 86_400_000;

  /** A simulated write takes 7 ms on average. */
  private static final int HUNDRED_TIMES_SLOWER_MILLIS = 700;

  /** What the whole pact did during a span of questions. */
  private record Cost(Multiset<String> purposes, long saves) {
    long noteFrames() {
      return purposes.stream().filter(purpose -> purpose.startsWith("note")).count();
    }
  }

  /** Eight calls and replies, a mark, and a share of the notebooks, editions and quotas. */
  @Test
  void aBatchTakesSixteenFramesAndFiveSavesAndAFifthMoreAtMostOnSlowDisks() {
    int batches = SITES * SPAN_MILLIS / 1_000;
    Cost quick = cost(1_000, 0);
    Cost slow = cost(1_000, HUNDRED_TIMES_SLOWER_MILLIS);

    assertThat((double) quick.noteFrames() / batches).as("%s", quick).isBetween(15.0, 16.5);
    assertThat((double) quick.saves() / batches).as("%s", quick).isLessThan(5);
    assertCostsAFifthMoreAtMost(slow, quick);
  }

  /**
   * Editions and quotas are saved at a fixed rate, so they take less as questions grow frequent.
   */
  @Test
  void aQuestionTakesNoNoteOfItsOwnAndAFifthMoreAtMostOnSlowDisks() {
    double contributions = SITES * QUESTIONS;
    Cost quick = cost(NO_BATCH_MILLIS, 0);
    Cost slow = cost(NO_BATCH_MILLIS, HUNDRED_TIMES_SLOWER_MILLIS);

    assertThat(quick.noteFrames() / contributions).as("%s", quick).isLessThan(0.4);
    assertThat(quick.saves() / contributions).as("%s", quick).isLessThan(0.3);
    assertCostsAFifthMoreAtMost(slow, quick);
  }

  private static void assertCostsAFifthMoreAtMost(Cost slow, Cost quick) {
    assertThat((double) slow.noteFrames()).as("%s", slow).isLessThan(1.2 * quick.noteFrames());
    assertThat((double) slow.purposes().size())
        .as("%s against %s", slow, quick)
        .isLessThan(1.2 * quick.purposes().size());
    assertThat((double) slow.saves()).isLessThan(1.2 * quick.saves());
  }

  private static Cost cost(int commitMillis, int diskMillis) {
    Catalogue builtIn = new Catalogue(new CostTable(List.of()));
    Trial trial =
        new Run(Setup.of(1), _ -> {}, false)
            .found(
                SITES,
                0.01,
                4,
                pact ->
                    pact.sites()
                        .forEach(site -> site.model().actAsInTheBenchmark(builtIn, commitMillis)));
    trial.world.runFor(20_000);
    trial.pact.sites().forEach(site -> site.host().loop().slowDisk(diskMillis));

    long savesBefore = saves(trial);
    List<Reply> replies = new ArrayList<>();
    FrameCount frames =
        FrameCount.during(
            trial,
            () -> {
              for (int question = 0; question < QUESTIONS; question++) {
                trial.clients.ask(trial.anyServing(), Shape.FLAGSHIP, Trial.TERMS, replies::add);
                trial.world.runFor(SPAN_MILLIS / QUESTIONS);
              }
            });
    Cost cost = new Cost(frames.purposes(), saves(trial) - savesBefore);
    trial.awaitReplies();
    assertThat(replies).hasSize(QUESTIONS).allMatch(Reply.Answered.class::isInstance);
    return cost;
  }

  private static long saves(Trial trial) {
    return trial.pact.sites().stream()
        .map(Site::host)
        .mapToLong(host -> host.disk().folder("recovery").writes() + host.keyDisk().writes())
        .sum();
  }
}
