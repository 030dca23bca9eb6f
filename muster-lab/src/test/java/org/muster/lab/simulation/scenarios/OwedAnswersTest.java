package org.muster.lab.simulation.scenarios;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.FramePurposes;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;
import org.muster.lab.simulation.pact.Site;

/** Faults that leave enough healthy sites, so that an answer over all of those is owed. */
class OwedAnswersTest {
  private static final int SITES = 24;

  @Test
  void aRootWhoseDiskHasStalledStillAnswers() {
    Trial trial = settledPact(0.01, 1);
    List<Reply> replies = new ArrayList<>();
    trial.clients.ask(trial.anyServing(), Shape.HISTOGRAM, Trial.TERMS, replies::add);
    awaitRoot(trial).host().loop().stallDisk();
    trial.awaitReplies();

    assertThat(replies).singleElement().isInstanceOf(Reply.Answered.class);
    assertThat(trial.pact.counters()).containsEntry("queries_rooted", 1L);
  }

  @Test
  void aRootThatMakesNoProgressIsReplaced() {
    Trial trial = settledPact(0.01, 1);
    List<Reply> replies = new ArrayList<>();
    trial.clients.ask(trial.anyServing(), Shape.HISTOGRAM, Trial.TERMS, replies::add);
    awaitRoot(trial).host().loop().stallComputing();
    trial.awaitReplies();

    assertThat(replies).singleElement().isInstanceOf(Reply.Answered.class);
  }

  @Test
  void aSiteThatMissesOneProbeIsWaitedFor() {
    Trial trial = settledPact(0.01, 1);
    Site asker = trial.pact.sites().getFirst();
    trial.faults.repairAfter(
        1_500, trial.faults.strike(trial.pact.sites().getLast(), Outage.PAUSE));

    assertThat(trial.ask(asker, Shape.HISTOGRAM))
        .isInstanceOfSatisfying(
            Reply.Answered.class, reply -> assertThat(reply.answer().missing()).isEmpty());
  }

  @Test
  void aRefusalWithoutARootDoesNotBlameTheSitesThatReplied() {
    Trial trial = settledPact(0.01, 1);
    Site asker = trial.pact.sites().getFirst();
    Site absent = trial.pact.sites().getLast();
    trial.faults.strike(absent, Outage.PAUSE);
    Terms everySite = Trial.TERMS.toBuilder().setMinCoverage(1).build();
    List<Reply> replies = new ArrayList<>();
    trial.clients.ask(asker, Shape.HISTOGRAM, everySite, replies::add);
    Site root = awaitRoot(trial);
    trial.world.runFor(18_400);
    trial.faults.strike(root, Outage.PAUSE);
    trial.awaitReplies();

    assertThat(replies)
        .singleElement()
        .isInstanceOfSatisfying(
            Reply.Refused.class,
            reply ->
                assertThat(reply.refusal().getMissingList())
                    .extracting(MissingSite::getSite)
                    .isSubsetOf(absent.name(), root.name()));
  }

  @Test
  void theExcessOfABurstOnAnIdlePactIsTurnedAwayAtOnce() {
    Trial trial = settledPact(1, 0.02);
    int questions = 80;
    List<Reply> replies = new ArrayList<>();
    for (int question = 0; question < questions; question++) {
      trial.clients.ask(trial.anyServing(), Shape.HISTOGRAM, Trial.TERMS, replies::add);
      trial.world.runFor(25);
    }
    trial.awaitReplies();

    assertThat(replies.stream().filter(Reply.Refused.class::isInstance).count())
        .isLessThanOrEqualTo(questions / 5);
    assertThat(replies).anyMatch(Reply.Answered.class::isInstance);
  }

  @Test
  void aFewStarvedPeersCostNoHealthySiteAndNoAnswer() {
    Trial trial = settledPact(0.2, 1);
    List<Site> starved = Stream.of(5, 11, 17).map(trial.pact.sites()::get).toList();
    List<Site> healthy = new ArrayList<>(trial.pact.sites());
    healthy.removeAll(starved);
    checkState(countLosses(trial, healthy, 40) == 0, "There are losses with no peer starved");
    starved.forEach(site -> starve(trial, site, 100, 900));
    trial.world.runFor(6_000);

    assertThat(countLosses(trial, healthy, 200)).isZero();
  }

  @Test
  void aFewPeersThatKeepStallingForSecondsCostNoHealthySiteAndNoAnswer() {
    Trial trial = settledPact(0.2, 1);
    List<Site> starved = Stream.of(5, 11, 17).map(trial.pact.sites()::get).toList();
    List<Site> healthy = new ArrayList<>(trial.pact.sites());
    healthy.removeAll(starved);
    starved.forEach(site -> starve(trial, site, 2_000, 2_500));
    trial.world.runFor(10_000);

    assertThat(countLosses(trial, healthy, 200)).isZero();
  }

  @Test
  void peersThatAreStarvedAsTheyStartCostNoHealthySiteAndNoAnswer() {
    Trial trial = settledPact(0.2, 1);
    List<Site> starved = Stream.of(5, 11, 17).map(trial.pact.sites()::get).toList();
    List<Site> healthy = new ArrayList<>(trial.pact.sites());
    healthy.removeAll(starved);
    Cancellable cut = trial.faults.cutOff(starved, true, true);
    for (Site site : starved) {
      trial.faults.strike(site, Outage.CRASH).cancel();
      starve(trial, site, 100, 900);
    }
    // So they find that they are starved before they have links.
    trial.faults.repairAfter(2_500, cut);
    trial.world.runFor(7_500);

    assertThat(countLosses(trial, healthy, 40)).isZero();
  }

  @Test
  void aStarvedPeerThatIsTheLastOfItsCellCostsNoAnswer() {
    Trial trial = settledPact(0.2, 1);
    List<Site> healthy = starveAloneInItsCell(trial, trial.pact.sites().getLast());

    assertThat(countLosses(trial, healthy, 200)).isZero();
  }

  @Test
  void aStarvedPeerThatIsTheLastOfItsCellIsCoveredIfThereIsTime() {
    Trial trial = settledPact(0.2, 1);
    Site starved = trial.pact.sites().getLast();

    for (Site asker : starveAloneInItsCell(trial, starved)) {
      assertThat(trial.ask(asker, Shape.HISTOGRAM))
          .isInstanceOfSatisfying(
              Reply.Answered.class,
              reply ->
                  assertThat(reply.answer().missing())
                      .extracting(MissingSite::getSite)
                      .doesNotContain(starved.name()));
    }
  }

  @Test
  void aStarvedPeerThatIsTheLastOfItsCellCoordinatesNoReplicas() {
    Trial trial = settledPact(0.2, 1);
    Site starved = trial.pact.sites().getLast();
    List<Site> healthy = starveAloneInItsCell(trial, starved);
    Set<String> coordinators = new LinkedHashSet<>();
    trial
        .world
        .network()
        .observe(
            new FramePurposes(
                (_, to, purpose, _) -> {
                  if (purpose.equals("place")) {
                    coordinators.add(to);
                  }
                }));

    assertThat(countLosses(trial, healthy, 100)).isZero();
    assertThat(coordinators).isNotEmpty().doesNotContain(starved.name());
  }

  /** Their queues make the pact seem busy. */
  @Test
  void aQuestionIsAnsweredThoughMostOfItsAggregatorsHang() {
    Trial trial = settledPact(0.2, 1);
    Site asker = trial.anyServing();
    Terms half = Trial.TERMS.toBuilder().setMinCoverage(0.5).build();
    List<Reply> replies = new ArrayList<>();
    trial.clients.ask(asker, Shape.HISTOGRAM, half, replies::add);
    Site root = awaitRoot(trial);
    Set<Site> hung = new LinkedHashSet<>();
    for (int millis = 0; millis < 500; millis += 5) {
      for (Site site : trial.pact.sites()) {
        if (holds(site, "aggregations_held") && !site.equals(root) && hung.add(site)) {
          site.model().hang();
        }
      }
      trial.world.runFor(5);
    }
    checkState(hung.size() > 2, "Only %s aggregate", hung);
    trial.awaitReplies();

    assertThat(replies)
        .singleElement()
        .isInstanceOfSatisfying(
            Reply.Answered.class,
            reply ->
                assertThat(reply.answer().missing())
                    .extracting(MissingSite::getSite)
                    .isSubsetOf(hung.stream().map(Site::name).toList()));
  }

  /** Has these sites ask with a deadline of 3 s, and counts the replies that lack any of them. */
  private static long countLosses(Trial trial, List<Site> sites, int questions) {
    Terms hurried = Terms.newBuilder().setMinCoverage(0.6).setDeadlineMillis(3_000).build();
    List<Reply> replies = new ArrayList<>();
    for (int question = 0; question < questions; question++) {
      trial.clients.ask(sites.get(question % sites.size()), Shape.HISTOGRAM, hurried, replies::add);
      trial.world.runFor(300);
    }
    trial.awaitReplies();
    return replies.stream()
        .filter(
            reply ->
                !(reply instanceof Reply.Answered(SeenAnswer answer))
                    || answer.missing().stream()
                        .anyMatch(missing -> sites.contains(trial.pact.site(missing.getSite()))))
        .count();
  }

  /** A pact whose peers have run for too long to be spared roles. */
  private static Trial settledPact(double scale, double cores) {
    Trial trial = new Run(Setup.of(1), _ -> {}, false).found(SITES, scale, cores);
    trial.world.runFor(20_000);
    return trial;
  }

  private static Site awaitRoot(Trial trial) {
    trial.world.runUntil(5_000, () -> trial.pact.sites().stream().anyMatch(OwedAnswersTest::leads));
    return trial.pact.sites().stream().filter(OwedAnswersTest::leads).findFirst().orElseThrow();
  }

  private static boolean leads(Site site) {
    return holds(site, "roots_held");
  }

  private static boolean holds(Site site, String roles) {
    return site.counters().getOrDefault(roles, 0L) > 0;
  }

  /** Starves the site, stops its cell-mates, and returns the sites of the other cells. */
  private static List<Site> starveAloneInItsCell(Trial trial, Site starved) {
    List<Site> others = new ArrayList<>();
    for (Site site : trial.pact.sites()) {
      if (!trial.pact.areCellMates(site.name(), starved.name())) {
        others.add(site);
      } else if (!site.equals(starved)) {
        trial.faults.strike(site, Outage.CRASH);
      }
    }
    starve(trial, starved, 600, 900);
    trial.world.runFor(6_000);
    return others;
  }

  /** From now on the site runs only in spells of a tenth of a second, between pauses this long. */
  private static void starve(Trial trial, Site site, long leastMillis, long mostMillis) {
    Cancellable pause = trial.faults.strike(site, Outage.PAUSE);
    long millis = trial.random.nextLong(leastMillis, mostMillis);
    trial.faults.repairAfter(millis, pause);
    trial.world.schedule(millis + 100, () -> starve(trial, site, leastMillis, mostMillis));
  }
}
