package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.Outcome;
import org.muster.core.query.Standing;
import org.muster.core.query.Standing.Awaited;
import org.muster.core.query.Terms;
import org.muster.core.roster.Directory;
import org.muster.core.testing.ExpectedFailure;
import org.muster.lab.simulation.model.Shape;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.SessionResponder;
import org.muster.protocol.query.wire.Procedures;
import org.muster.protocol.query.wire.RootReport;
import org.muster.protocol.query.wire.RunRequest;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/**
 * A mute member keeps its links up and answers probes, so it is never suspected. It serves no call.
 */
class MuteMemberTest {
  private static final long READY_WITHIN_MILLIS = 120_000;
  private static final Terms TERMS =
      Terms.newBuilder().setMinCoverage(0.5).setDeadlineMillis(20_000).build();

  /** Every pair is tried, so the mute one is coordinator, delegate, witness and replica in turn. */
  @ParameterizedTest
  @ValueSource(ints = {4, 7, 12})
  void keepsNoOtherSiteFromBecomingReady(int sites) {
    for (int mute = 0; mute < sites; mute++) {
      for (int step = 1; step < sites; step++) {
        Pact pact = readyPact(sites);
        makeMute(pact, pact.sites().get(mute));
        Site restarted = pact.sites().get((mute + step) % sites);
        restarted.stop(false);
        restarted.start();

        assertThat(pact.world().runUntil(READY_WITHIN_MILLIS, restarted.stack()::isReady))
            .as("%s is ready while site %d is mute", restarted, mute)
            .isTrue();
      }
    }
  }

  /** Each site in turn, so that it is root for some questions and aggregator for others. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesNoOtherSiteOutOfAnAnswer(boolean onlyItsEngineHangs) {
    for (int mute = 0; mute < 12; mute++) {
      Pact pact = readyPact(12);
      Site culprit = pact.sites().get(mute);
      if (onlyItsEngineHangs) {
        culprit.model().hang();
      } else {
        makeMute(pact, culprit);
      }
      SimulatedClients clients = new SimulatedClients(pact.world());
      List<Reply> replies = new ArrayList<>();
      for (Site asker : pact.sites()) {
        if (!asker.equals(culprit)) {
          clients.ask(asker, Shape.FLAGSHIP, TERMS, replies::add);
          pact.world().runUntil(30_000, () -> clients.waiting() == 0);
        }
      }
      assertThat(replies)
          .as("while %s is mute", culprit)
          .hasSize(11)
          .allMatch(
              reply ->
                  reply instanceof Reply.Answered(SeenAnswer answer)
                      && answer.covered().size() == 11);
    }
  }

  @Test
  void holdsUpNoAnswerForLongOnceItIsKnown() {
    assertNoLongWaitOnceItIsKnown(false);
  }

  @Test
  void norDoesASiteWhoseEngineHangs() {
    assertNoLongWaitOnceItIsKnown(true);
  }

  /** The mute member owns a slot, so it is also called on as root and as aggregator. */
  private static void assertNoLongWaitOnceItIsKnown(boolean onlyItsEngineHangs) {
    Pact pact = readyPact(20);
    Site culprit = ownerOfASlot(pact);
    if (onlyItsEngineHangs) {
      culprit.model().hang();
    } else {
      makeMute(pact, culprit);
    }
    askAround(pact, culprit, TERMS, 4);

    assertThat(askAround(pact, culprit, TERMS, 2))
        .allMatch(wait -> wait.covered() == 19 && wait.millis() < 6_000);
  }

  @Test
  void aSiteThatWasMuteAndIsNowOnlySlowIsCoveredAgain() {
    Pact pact = readyPact(20);
    Site culprit = ownerOfASlot(pact);
    culprit.model().hang();
    askAround(pact, culprit, TERMS, 4);
    culprit.model().delayEachJob(1_500);
    pact.world().runFor(20_000);
    askAround(pact, culprit, TERMS, 2);

    assertThat(askAround(pact, culprit, TERMS, 2)).allMatch(wait -> wait.covered() == 20);
  }

  /** Only the usual aggregators have learned of it, and they cannot collect their own queries. */
  @Test
  void aStandInTakesTheAskersWordUntilTheSiteReplies() {
    Pact pact = readyPact(20);
    Site culprit = ownerOfASlot(pact);
    Site asker = pact.site(Cells.of(pact.firstRoster()).holders(0, 0).getLast().site());
    List<Site> strangers =
        pact.sites().stream()
            .filter(site -> !pact.areCellMates(site.name(), asker.name()))
            .toList();
    culprit.model().hang();
    ask(pact, strangers, TERMS, 4);
    assertThat(ask(pact, List.of(asker), TERMS, 30)).allMatch(wait -> wait.millis() < 6_000);

    culprit.model().delayEachJob(1_500);
    pact.world().runFor(20_000);
    ask(pact, List.of(asker), TERMS, 60);
    assertThat(ask(pact, List.of(asker), TERMS, 30)).allMatch(wait -> wait.covered() == 20);
  }

  @Test
  void aSiteThatIsTooSlowForShortDeadlinesIsAwaitedByLongOnes() {
    Pact pact = readyPact(20);
    Site slow = ownerOfASlot(pact);
    slow.model().delayEachJob(3_000);
    askAround(pact, slow, TERMS.toBuilder().setDeadlineMillis(4_000).build(), 4);

    assertThat(askAround(pact, slow, TERMS, 1)).allMatch(wait -> wait.covered() == 20);
  }

  /** Work that outlasts its question ends with it, and the site is then as quick as ever. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aSiteThatMissedHeavyQuestionsIsAwaitedByTheNextLightOne(int heavy) {
    Pact pact = readyPact(6);
    Site large = pact.site(Cells.of(pact.firstRoster()).ranked(0, 0).getLast().site());
    for (Site asker : pact.sites()) {
      large.model().delayEachScan(60_000);
      ask(pact, List.of(asker), TERMS, heavy);
      large.model().delayEachScan(4_000);
      pact.world().runFor(30_000);
      assertThat(ask(pact, List.of(asker), TERMS, 4)).allMatch(wait -> wait.covered() == 6);
    }
  }

  @Test
  void aSiteWhoseEngineWorksAgainIsAwaitedAtOnce() {
    Pact pact = readyPact(20);
    Site culprit = ownerOfASlot(pact);
    culprit.model().hang();
    askAround(pact, culprit, TERMS, 4);
    pact.world().runFor(60_000);
    culprit.model().delayEachJob(1_500);
    pact.world().runFor(20_000);
    assertThat(askAround(pact, culprit, TERMS, 1)).allMatch(wait -> wait.covered() == 20);
  }

  @Test
  void aRootThatTakesTheQueryOnAndSaysNoMoreCostsNoAnswer() {
    assertAnswersBesideARootThatSays(Standing.getDefaultInstance());
  }

  @Test
  @ExpectedFailure(value = "stalling-root-cost-the-answer", showing = "covered sites")
  void norDoesOneThatNeverFinishesReducing() {
    assertAnswersBesideARootThatSays(Standing.newBuilder().setAwaited(Awaited.NO_SITES).build());
  }

  @Test
  @ExpectedFailure(value = "stalling-root-cost-the-answer", showing = "covered sites")
  void norDoesOneThatPretendsToAwaitSites() {
    assertAnswersBesideARootThatSays(Standing.newBuilder().setAwaited(Awaited.FEW_SITES).build());
  }

  private static void assertAnswersBesideARootThatSays(Standing standing) {
    Pact pact = readyPact(12);
    Site culprit = ownerOfASlot(pact);
    List<String> askers = new ArrayList<>();
    makeMute(pact, culprit)
        .calls()
        .serve(
            Procedures.RUN,
            (RunRequest _, SessionResponder<RunRequest, Outcome> asker) -> {
              askers.add(asker.caller());
              asker.report(new RootReport.Running(Optional.empty(), false, standing).encode());
            });

    // A member that has just started gets no role, and nor does one that is known to be mute.
    pact.world().runFor(20_000);
    SimulatedClients clients = new SimulatedClients(pact.world());
    List<Reply> replies = new ArrayList<>();

    for (Site asker : pact.sites()) {
      if (!asker.equals(culprit) && pact.areCellMates(asker.name(), culprit.name())) {
        for (int question = 0; question < 4; question++) {
          clients.ask(asker, Shape.HISTOGRAM, TERMS, replies::add);
        }
      }
    }
    pact.world().runUntil(30_000, () -> clients.waiting() == 0);

    assertThat(askers).isNotEmpty();
    assertThat(replies)
        .map(reply -> reply instanceof Reply.Answered it ? it.answer().covered().size() : 0)
        .as("covered sites")
        .containsOnly(11);
  }

  private record Wait(long millis, int covered) {}

  /** Each of the others asks in turn, so many times over. */
  private static List<Wait> askAround(Pact pact, Site except, Terms terms, int turns) {
    return ask(
        pact, pact.sites().stream().filter(site -> !site.equals(except)).toList(), terms, turns);
  }

  private static List<Wait> ask(Pact pact, List<Site> askers, Terms terms, int turns) {
    SimulatedClients clients = new SimulatedClients(pact.world());
    List<Wait> waits = new ArrayList<>();
    for (int turn = 0; turn < turns; turn++) {
      for (Site asker : askers) {
        long sentAt = pact.world().now();
        Reply reply =
            pact.world().await(30_000, done -> clients.ask(asker, Shape.HISTOGRAM, terms, done));
        int covered =
            reply instanceof Reply.Answered(SeenAnswer answer) ? answer.covered().size() : 0;
        waits.add(new Wait(pact.world().now() - sentAt, covered));
      }
    }
    return waits;
  }

  private static Site ownerOfASlot(Pact pact) {
    return pact.site(Cells.of(pact.firstRoster()).ranked(0, 0).getFirst().site());
  }

  private static Pact readyPact(int sites) {
    Pact pact = new Pact(new World(sites), new PactSize(sites, 0.01, 1));
    pact.world().runFor(30_000);
    assertThat(pact.sites()).allMatch(site -> site.stack().isReady());
    return pact;
  }

  private static Overlay makeMute(Pact pact, Site site) {
    site.stop(false);
    Host host = site.host();
    host.restart();
    Directory directory = new Directory(site.name(), pact.firstRoster());
    Overlay overlay =
        new Overlay(
            site.name(),
            host.loop(),
            host.transport(),
            directory,
            ModelNotary.of(directory.get(), site.name()));
    overlay.start();
    pact.world().runFor(10_000);
    return overlay;
  }
}
