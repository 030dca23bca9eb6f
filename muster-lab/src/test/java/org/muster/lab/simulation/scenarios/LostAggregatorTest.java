package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.muster.core.runtime.Cancellable;
import org.muster.core.testing.ExpectedFailure;
import org.muster.core.transport.Frame;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.FramePurposes;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;
import org.muster.protocol.query.wire.AggregateReport;
import org.muster.protocol.query.wire.CheckReport;

/** Tests that a slow cell or a lost aggregator does not cost a heavy query a whole round. */
class LostAggregatorTest {
  private static final int SITES = 100;

  private Trial trial = new Run(Setup.of(1), _ -> {}, false).found(SITES, 1);
  private Site asker = trial.anyServing();
  private final List<String> aggregators = new ArrayList<>();
  private final List<String> reducers = new ArrayList<>();

  @Test
  void rowsTravelWhileOneCellStillWaitsForAStalledSite() {
    assertRowsTravelDespite(site -> trial.faults.strike(site, Outage.PAUSE));
  }

  @Test
  void rowsTravelWhileOneCellStillWaitsForASiteWhoseEngineHangs() {
    assertRowsTravelDespite(site -> site.model().hang());
  }

  private void assertRowsTravelDespite(Consumer<Site> stall) {
    List<String> stalled = new ArrayList<>();
    List<String> events = new ArrayList<>();
    watch(
        (from, to, purpose, frame) -> {
          if (purpose.equals("contribute") && stalled.isEmpty() && isAway(to) && !to.equals(from)) {
            stall.accept(trial.pact.site(to));
            stalled.add(to);
          } else if (!stalled.isEmpty() && trial.pact.areCellMates(from, stalled.getFirst())) {
            events.add(reportIn(purpose, frame).getComplete() ? "complete" : purpose);
          }
        });

    assertThat(covered(trial.ask(asker, Shape.FLAGSHIP))).isEqualTo(SITES - 1);
    assertThat(events.subList(0, events.indexOf("complete"))).contains("chunk");
  }

  @Test
  void aSiteThatComesBackDoesNotReopenItsCompleteCell() {
    List<Site> away = trial.pact.sites().stream().filter(site -> isAway(site.name())).toList();
    Site absent = away.getFirst();
    Cancellable pause = trial.faults.strike(absent, Outage.PAUSE);
    // The load lets all of its cell-mates notice the absence.
    new Load(trial).openLoop(1, 30_000);
    trial.awaitReplies();
    away.stream()
        .filter(site -> !trial.pact.areCellMates(site.name(), absent.name()))
        .findFirst()
        .orElseThrow()
        .model()
        .delayEachJob(4_000);
    List<Boolean> complete = new ArrayList<>();
    watch(
        (from, _, purpose, frame) -> {
          if (purpose.equals("aggregate report") && trial.pact.areCellMates(from, absent.name())) {
            complete.add(reportIn(purpose, frame).getComplete());
          }
        });
    trial.faults.repairAfter(2_000, pause);

    assertThat(covered(trial.ask(asker, Shape.HISTOGRAM))).isEqualTo(SITES);
    assertThat(complete.subList(complete.indexOf(true), complete.size())).containsOnly(true);
  }

  /** All its sites go down with it, but their rows are with the reducers, so they are covered. */
  @ParameterizedTest
  @EnumSource(names = {"HISTOGRAM", "HOT_JOIN"})
  void aCellThatIsLostOnceItsRowsAreOutAndCheckedCostsNothing(Shape shape) {
    List<Site> lost = loseACellWhoseRowsAreChecked();

    assertThat(covered(trial.ask(asker, shape))).isEqualTo(SITES);
    assertThat(lost).isNotEmpty();
    assertThat(trial.pact.counters()).containsEntry("rounds", 1L);
  }

  /** The seal's inputs went with the cell, so nobody can confirm it, and it must not count. */
  @ParameterizedTest
  @EnumSource(names = {"HISTOGRAM", "HOT_JOIN"})
  void aCellThatIsLostBeforeItsCheckCostsJustItsOwnSites(Shape shape) {
    slowTheCheckers();
    List<Site> lost = loseACellWhoseRowsAreOut(false, _ -> true);

    assertThat(covered(trial.ask(asker, shape))).isEqualTo(SITES - lost.size());
    assertThat(lost).isNotEmpty();
    assertThat(trial.pact.counters().get("rounds")).isLessThanOrEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"HISTOGRAM", "HOT_JOIN"})
  @ExpectedFailure(value = "lost-cell-takes-its-checker", showing = "covered sites")
  void aCellThatIsLostOnceItsRowsAreOutCostsNothing(Shape shape) {
    slowTheCheckers();
    List<Site> lost = loseACellWhoseRowsAreOut(false, _ -> true);

    int covered = covered(trial.ask(asker, shape));

    assertThat(lost).isNotEmpty();
    assertThat(covered).as("covered sites").isEqualTo(SITES);
    assertThat(trial.pact.counters()).containsEntry("rounds", 1L);
  }

  /** Otherwise a seal's verdict is mostly on its way before its rows are out. */
  private void slowTheCheckers() {
    watch(
        (_, to, purpose, _) -> {
          if (purpose.equals("exhibit")) {
            trial.pact.site(to).model().delayEachJob(300);
          }
        });
  }

  /** These questions have a reducer in every cell, and only that peer of the cell survives. */
  @ParameterizedTest
  @EnumSource(
      names = {
        "FLAGSHIP",
        "FEEDBACK",
        "TOP_TALKERS",
        "FLAGSHIP_ANY_BLOCKLIST",
        "REGROUPED",
        "REGROUPED_ANY_BLOCKLIST"
      })
  void norDoesItCostAHeavyQuestionAnything(Shape shape) {
    trial.pact.sites().forEach(site -> site.model().delayEachJob(300));

    List<Site> lost = loseACellWhoseRowsAreOut(true, site -> !reducers.contains(site.name()));

    assertThat(covered(trial.ask(asker, shape))).isEqualTo(SITES);
    assertThat(lost).isNotEmpty();
    assertThat(trial.pact.counters()).containsEntry("rounds", 1L);
  }

  /** The aggregator pushes that partition again, so even the reducer's own site stays covered. */
  @ParameterizedTest
  @EnumSource(
      names = {
        "FLAGSHIP",
        "FEEDBACK",
        "TOP_TALKERS",
        "FLAGSHIP_ANY_BLOCKLIST",
        "REGROUPED",
        "REGROUPED_ANY_BLOCKLIST"
      })
  void aReducerThatIsLostWithAllButItsCellsAggregatorCostsNoSite(Shape shape) {
    trial.pact.sites().forEach(site -> site.model().delayEachJob(300));

    List<Site> lost = loseACellWhoseRowsAreOut(true, site -> !aggregators.contains(site.name()));

    assertThat(covered(trial.ask(asker, shape))).isEqualTo(SITES);
    assertThat(lost).isNotEmpty();
    assertThat(trial.pact.counters().get("rounds")).isLessThanOrEqualTo(2L);
  }

  /**
   * The reducer takes one partition of every seal with it, and its own cell cannot send that again.
   */
  @ParameterizedTest
  @EnumSource(
      names = {
        "FLAGSHIP",
        "FEEDBACK",
        "TOP_TALKERS",
        "FLAGSHIP_ANY_BLOCKLIST",
        "REGROUPED",
        "REGROUPED_ANY_BLOCKLIST"
      })
  void aCellThatIsLostWithItsReducerCostsOnlyItsOwnSites(Shape shape) {
    trial.pact.sites().forEach(site -> site.model().delayEachJob(300));

    List<Site> lost = loseACellWhoseRowsAreOut(true, _ -> true);

    assertThat(covered(trial.ask(asker, shape))).isEqualTo(SITES - lost.size());
    assertThat(lost).isNotEmpty();
    // The aggregator and the reducer are two peers, and the loss of each may start one more round.
    assertThat(trial.pact.counters().get("rounds")).isLessThanOrEqualTo(3L);
  }

  /** With this seed, the first partition was behind when the round broke. */
  @Test
  void aRoundThatFollowsABrokenOneGivesItsReducersTheirFullTime() {
    trial = new Run(Setup.of(1_000_004), _ -> {}, false).found(SITES, 1);
    asker = trial.anyServing();
    aCellThatIsLostWithItsReducerCostsOnlyItsOwnSites(Shape.FEEDBACK);
  }

  /** The peer still answers probes, so it is never suspected. */
  @ParameterizedTest
  @CsvSource({
    "aggregate report, true",
    "aggregate update, false",
    "chunk, true",
    "chunk, false",
    "reduce update, false"
  })
  void aPeerWhoseEngineHangsInTheMiddleOfItsRoleIsReplaced(String lastWords, boolean isSender) {
    List<String> hung = new ArrayList<>();
    watch(
        (from, to, purpose, _) -> {
          if (purpose.equals(lastWords) && hung.isEmpty() && isAway(isSender ? from : to)) {
            hung.add(isSender ? from : to);
            trial.pact.site(hung.getFirst()).model().hang();
          }
        });

    assertThat(covered(trial.ask(asker, Shape.FLAGSHIP))).isEqualTo(SITES);
    assertThat(hung).isNotEmpty();
  }

  @Test
  void soIsARootWhoseEngineHangs() {
    List<String> hung = new ArrayList<>();
    watch(
        (from, to, purpose, _) -> {
          if (purpose.equals("aggregate report") && hung.isEmpty() && isAway(from)) {
            hung.add(to);
            trial.pact.site(to).model().hang();
          }
        });

    assertThat(covered(trial.ask(asker, Shape.FLAGSHIP))).isEqualTo(SITES);
    assertThat(hung).isNotEmpty();
  }

  /**
   * Cuts the power of some sites in the first cell that has delivered all its rows, and that has a
   * reducer or not.
   */
  private List<Site> loseACellWhoseRowsAreOut(boolean withReducer, Predicate<Site> isLost) {
    List<Site> lost = new ArrayList<>();
    watch(
        (from, to, purpose, frame) -> {
          if (purpose.equals("reduce")) {
            reducers.add(to);
          } else if (purpose.equals("aggregate")) {
            aggregators.add(to);
          }
          AggregateReport report = reportIn(purpose, frame);
          if (report.getComplete()
              && report.getDelivered() > 0
              && lost.isEmpty()
              && isAway(from)
              && withReducer
                  == reducers.stream().anyMatch(site -> trial.pact.areCellMates(site, from))) {
            trial.pact.sites().stream()
                .filter(site -> trial.pact.areCellMates(site.name(), from))
                .filter(isLost)
                .forEach(lost::add);
            lost.forEach(site -> trial.faults.strike(site, Outage.POWER_LOSS));
          }
        });
    return lost;
  }

  /** Strikes a cell without a reducer at the moment when the root has heard all that it needs. */
  private List<Site> loseACellWhoseRowsAreChecked() {
    List<Site> lost = new ArrayList<>();
    Map<String, Integer> deliveredSeals = new TreeMap<>();
    Map<String, Integer> verdicts = new TreeMap<>();
    watch(
        (from, to, purpose, frame) -> {
          AggregateReport report = reportIn(purpose, frame);
          if (purpose.equals("reduce")) {
            reducers.add(to);
          } else if (purpose.equals("check report")) {
            verdicts.put(from, verdictsIn(frame));
          } else if (report.getComplete() && report.getDelivered() > 0) {
            deliveredSeals.put(from, report.getSealsCount());
          }
          Predicate<String> isInCell = site -> trial.pact.areCellMates(site, from);
          int seals = sumOf(deliveredSeals, isInCell);
          if (lost.isEmpty()
              && isAway(from)
              && reducers.stream().noneMatch(isInCell)
              && seals > 0
              && sumOf(verdicts, isInCell) >= seals) {
            trial.pact.sites().stream()
                .filter(site -> isInCell.test(site.name()))
                .forEach(lost::add);
            lost.forEach(site -> trial.faults.strike(site, Outage.POWER_LOSS));
          }
        });
    return lost;
  }

  private static int sumOf(Map<String, Integer> bySite, Predicate<String> counts) {
    return bySite.keySet().stream().filter(counts).mapToInt(bySite::get).sum();
  }

  private static int verdictsIn(Frame frame) {
    try {
      return CheckReport.parseFrom(frame.getReply().getBody()).getVerdictsCount();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static AggregateReport reportIn(String purpose, Frame frame) {
    try {
      return AggregateReport.parseFrom(
          purpose.equals("aggregate report") ? frame.getReply().getBody() : ByteString.EMPTY);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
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
