package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.FramePurposes;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

/** What keeps a slow cell or a lost aggregator from costing a heavy query a whole round. */
class LostAggregatorTest {
  private static final int SITES = 100;
  private static final int CELLS = 8;

  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(SITES, 1);
  private final Site asker = trial.anyServing();

  @Test
  void slicesTravelWhileOneCellStillWaitsForAStalledSite() {
    List<String> frames = new ArrayList<>();
    watch(
        (_, to, purpose, _) -> {
          if (purpose.equals("contribute") && !frames.contains("stall") && isAway(to)) {
            trial.faults.strike(trial.pact.site(to), Outage.PAUSE);
            frames.add("stall");
          }
          frames.add(purpose);
        });

    assertThat(covered(trial.ask(asker, Shape.FLAGSHIP))).isEqualTo(SITES - 1);
    assertThat(frames.subList(0, frames.lastIndexOf("collect reply"))).contains("slice reply");
  }

  /** The whole cell goes down with it, so only a backup can keep its sites in the answer. */
  @ParameterizedTest
  @EnumSource(names = {"FLAGSHIP", "FEEDBACK"})
  void aBackupFinishesForAReducerWhoseSlicesAreOut(Shape shape) {
    loseACellWhoseSlicesAreOut(shape);
  }

  /** A quick reducer may get its own output away with its slices, and then needs no backup. */
  @ParameterizedTest
  @EnumSource(names = {"TOP_TALKERS", "FLAGSHIP_ANY_BLOCKLIST"})
  void aBackupFinishesForAReducerThatWasStillAtWork(Shape shape) {
    trial.pact.sites().forEach(site -> site.model().delayEachJob(300));
    loseACellWhoseSlicesAreOut(shape);
  }

  private void loseACellWhoseSlicesAreOut(Shape shape) {
    Multiset<String> slicesSent = HashMultiset.create();
    List<Site> lost = new ArrayList<>();
    watch(
        (from, _, purpose, _) -> {
          // One for each other reducer, and its own for the backup.
          if (purpose.equals("slice reply")
              && slicesSent.add(from, 1) + 1 == CELLS
              && lost.isEmpty()
              && isAway(from)) {
            trial.pact.sites().stream()
                .filter(site -> trial.pact.areCellMates(site.name(), from))
                .forEach(lost::add);
            lost.forEach(site -> trial.faults.strike(site, Outage.POWER_LOSS));
          }
        });

    assertThat(covered(trial.ask(asker, shape))).isEqualTo(SITES);
    assertThat(lost).isNotEmpty();
    assertThat(trial.pact.counters()).containsEntry("rounds", 2L);
  }

  /** It still answers probes, and its cell-mates have its contribution to fetch. */
  @ParameterizedTest
  @CsvSource({"collect reply, true", "slice reply, true", "collect reply, false"})
  void anAggregatorWhoseEngineHangsAfterItHasSealedIsReplaced(String lastWords, boolean away) {
    List<String> hung = new ArrayList<>();
    watch(
        (from, to, purpose, _) -> {
          if (purpose.equals(lastWords) && hung.isEmpty() && isAway(from)) {
            hung.add(away ? from : to);
            trial.pact.site(hung.getFirst()).model().hang();
          }
        });

    assertThat(covered(trial.ask(asker, Shape.FLAGSHIP))).isEqualTo(SITES);
    assertThat(hung).isNotEmpty();
  }

  private void watch(FramePurposes.Listener listener) {
    trial.world.network().observe(new FramePurposes(listener));
  }

  private boolean isAway(String site) {
    return !trial.pact.areCellMates(site, asker.name());
  }

  private static int covered(Reply reply) {
    assertThat(reply).isInstanceOf(Reply.Answered.class);
    return ((Reply.Answered) reply).answer().covered().size();
  }
}
