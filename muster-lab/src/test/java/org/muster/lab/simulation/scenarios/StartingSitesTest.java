package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

/** A pact of 400, in which one site is "a few in a thousand". */
class StartingSitesTest {
  private static final long COLD_JOB_MILLIS = 3_000;

  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(400, 0.01, 1);
  private final List<Site> sites = trial.pact.sites();

  @BeforeEach
  void letAllSitesWarmUp() {
    sites.forEach(site -> site.model().delayEachJob(0));
    trial.world.runFor(31_000);
  }

  @Test
  void aSlowSiteIsAwaitedAsSoonAsItIsReady() {
    Site site = sites.get(100);
    trial.faults.strike(site, Outage.CRASH).cancel();
    site.model().delayEachJob(COLD_JOB_MILLIS);
    awaitReady(site);

    assertThat(missing(Trial.TERMS)).isEmpty();
  }

  /** A cell would wait 1.5 s for that member, and then rest for 2. */
  @Test
  void aRollCallDoesNotWaitForAMemberWhoseDiskHasStalled() {
    sites.get(300).host().loop().stallDisk();
    trial.pact.admit();
    trial.world.runFor(1_500);
    long startedAt = trial.world.now();

    awaitReady(trial.pact.admit());

    assertThat(trial.world.now() - startedAt).isLessThan(3_500);
  }

  private void awaitReady(Site site) {
    trial.world.runUntil(10_000, () -> isReady(site));
  }

  private static boolean isReady(Site site) {
    return site.condition().equals("READY, INTACT");
  }

  private List<String> missing(Terms terms) {
    List<Reply> replies = new ArrayList<>();
    trial.clients.ask(sites.getFirst(), Shape.HISTOGRAM, terms, replies::add);
    trial.awaitReplies();
    return ((Reply.Answered) replies.getFirst())
        .answer().missing().stream().map(MissingSite::getSite).toList();
  }
}
