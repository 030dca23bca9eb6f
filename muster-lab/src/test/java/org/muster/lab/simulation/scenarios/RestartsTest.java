package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.FramePurposes;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

/** Peers are killed and start again, while questions with a short deadline wait for them. */
class RestartsTest {
  private static final int SITES = 13;
  private static final long DEADLINE_MILLIS = 6_000;
  private static final long STARTING_MILLIS = 12_000;

  /** Of this, 960 ms are kept for the round, for storing and for the reply. */
  private static final long AMPLE_MILLIS = 1_800;

  private record Refused(long deadline, String story) {}

  /** The sites that stay down may be the very ones that would have dialled a root. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void noQuestionIsRefusedOnceEnoughSitesHaveBeenReadyForAMoment(int stayDown) {
    List<String> needless = new ArrayList<>();
    for (int seed = 1; seed <= 10; seed++) {
      needless.addAll(needlessRefusals(seed, stayDown));
    }
    assertThat(needless).isEmpty();
  }

  /**
   * The site dials only its neighbours, and the other roots have been retrying it ever more rarely.
   */
  @Test
  void aSiteThatReturnsToAnEmptyCellIsFoundByEveryRoot() {
    Trial trial = new Run(Setup.of(1), _ -> {}, false).found(60, 0.05);
    List<Site> cell =
        trial.pact.sites().stream()
            .map(site -> cellOf(trial, site))
            .min(Comparator.comparingInt(List::size))
            .orElseThrow();
    for (Site site : cell) {
      Cancellable crash = trial.faults.strike(site, Outage.CRASH);
      cell.forEach(mate -> trial.faults.strike(mate, Outage.CRASH));
      Terms anyone = Terms.newBuilder().setDeadlineMillis(3_000).build();
      for (int second = 0; second < 20; second += 5) {
        askEveryone(trial, anyone);
        trial.world.runFor(5_000);
      }
      crash.cancel();
      trial.world.runUntil(30_000, site.health()::isGood);
      List<Reply> replies =
          askEveryone(trial, anyone.toBuilder().addRequireSites(site.name()).build());
      trial.awaitReplies();
      assertThat(replies).as("when %s is back", site).allMatch(Reply.Answered.class::isInstance);
      trial.faults.repairAll();
      trial.awaitReady();
    }
  }

  /**
   * Otherwise, in a surge, the site would start with the work of every open query, and stay behind.
   */
  @Test
  void aStartingSiteIsAskedOnlyOnceIfTheTermsDoNotNeedIt() {
    Trial trial = new Run(Setup.of(1), _ -> {}, false).found(SITES, 1);
    Site starting = trial.pact.sites().getLast();
    trial.faults.keepOut(starting, MissingSite.Reason.RECOVERING);
    trial.pact.sites().forEach(site -> site.model().delayEachJob(1_000));
    List<String> frames = new ArrayList<>();
    FramePurposes.Listener log =
        (_, to, purpose, _) -> frames.add(to.equals(starting.name()) ? "its " + purpose : purpose);
    trial.world.network().observe(new FramePurposes(log));

    trial.ask(trial.pact.sites().getFirst(), Shape.FLAGSHIP);

    assertThat(frames).filteredOn("its contribute"::equals).hasSize(1);
    assertThat(frames.subList(frames.indexOf("reduce report"), frames.size()))
        .doesNotContain("its contribute");
  }

  private static List<Site> cellOf(Trial trial, Site site) {
    return trial.pact.sites().stream()
        .filter(mate -> trial.pact.areCellMates(mate.name(), site.name()))
        .toList();
  }

  private static List<Reply> askEveryone(Trial trial, Terms terms) {
    List<Reply> replies = new ArrayList<>();
    for (Site site : trial.pact.sites()) {
      if (site.health().isGood()) {
        trial.clients.ask(site, Shape.HISTOGRAM, terms, replies::add);
      }
    }
    return replies;
  }

  private static List<String> needlessRefusals(int seed, int stayDown) {
    Trial trial = new Run(Setup.of(seed), _ -> {}, false).found(SITES, 0.05);
    List<Site> sites = new ArrayList<>(trial.pact.sites());
    for (int down = 0; down < stayDown; down++) {
      trial.faults.strike(sites.remove(trial.random.nextInt(sites.size())), Outage.CRASH);
    }
    for (Site site : sites) {
      trial.faults.repairAfter(
          trial.random.nextLong(STARTING_MILLIS), trial.faults.strike(site, Outage.CRASH));
    }
    Terms terms =
        Terms.newBuilder()
            .setMinCoverage((double) sites.size() / SITES)
            .setDeadlineMillis(DEADLINE_MILLIS)
            .build();
    List<Refused> refusals = new ArrayList<>();
    while (!sites.stream().allMatch(site -> site.health().isGood())) {
      Site asker = sites.get(trial.random.nextInt(sites.size()));
      if (asker.host().isUp()) {
        long deadline = trial.world.now() + DEADLINE_MILLIS;
        trial.clients.ask(
            asker,
            Shape.HISTOGRAM,
            terms,
            reply -> {
              if (!(reply instanceof Reply.Answered)) {
                refusals.add(new Refused(deadline, reply.toString().replaceAll("\\s+", " ")));
              }
            });
      }
      trial.world.runFor(100);
    }
    long readyAt = trial.world.now();
    trial.awaitReplies();
    return refusals.stream()
        .filter(refusal -> refusal.deadline() - readyAt >= AMPLE_MILLIS)
        .map(
            refusal ->
                "seed %d, with %d ms left: %s"
                    .formatted(seed, refusal.deadline() - readyAt, refusal.story()))
        .toList();
  }
}
