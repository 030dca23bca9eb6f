package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.Shape;
import org.muster.testkit.world.World;

/** A member whose disk hangs answers probes, but finishes no scan and no write. */
class StalledDiskTest {
  private static final Terms HALF =
      Terms.newBuilder().setMinCoverage(0.5).setDeadlineMillis(30_000).build();

  /** How long a real peer takes to find the stall. */
  private static final long FINDING_MILLIS = 3_500;

  /** Each site in turn, so that it holds every kind of role as its disk stops. */
  @ParameterizedTest
  @ValueSource(ints = {3, 6, 12})
  void itDelaysOnlyTheQuestionsThatBeganBeforeItKnew(int sites) {
    for (int number = 0; number < sites; number++) {
      Pact pact = readyPact(sites);
      Site struck = pact.sites().get(number);
      struck.model().hang();
      struck.host().loop().stallDisk();
      List<Reply> replies = askEverywhere(pact, HALF);
      pact.world().runFor(FINDING_MILLIS);
      tell(struck, true);
      pact.world().runFor(5_000);
      assertThat(replies)
          .hasSize(sites)
          .map(StalledDiskTest::missingFrom)
          .allMatch(missing -> missing.keySet().equals(Set.of(struck.name())));

      List<Reply> later = askEverywhere(pact, HALF);
      pact.world().runFor(3_000);
      assertThat(later)
          .hasSize(sites)
          .map(StalledDiskTest::missingFrom)
          .containsOnly(Map.of(struck.name(), MissingSite.Reason.FAILED));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 6})
  void aQuestionThatNeedsSuchSitesGetsThemOnceTheirDisksResume(int stalled) {
    Pact pact = readyPact(6);
    List<Site> struck = pact.sites().subList(0, stalled);
    struck.forEach(site -> tell(site, true));
    pact.world().runFor(2_000);

    List<Reply> replies = askEverywhere(pact, HALF.toBuilder().setMinCoverage(1).build());
    pact.world().runFor(8_000);
    assertThat(replies).isEmpty();

    struck.forEach(site -> tell(site, false));
    pact.world().runFor(5_000);
    assertThat(replies).hasSize(6).allMatch(reply -> reply instanceof Reply.Answered);
  }

  @Test
  void itHoldsNoCopiesOfAnswersInMemory() {
    Pact pact = readyPact(6);
    Site struck = pact.sites().getFirst();
    struck.host().loop().stallDisk();
    tell(struck, true);
    pact.world().runFor(2_000);

    List<Reply> replies = askEverywhere(pact, HALF);
    pact.world().runFor(3_000);

    assertThat(replies).hasSize(6);
    assertThat(struck.counters()).containsEntry("answer_bytes_held", 0L);
  }

  private static Map<String, MissingSite.Reason> missingFrom(Reply reply) {
    assertThat(reply).isInstanceOf(Reply.Answered.class);
    return ((Reply.Answered) reply)
        .answer().missing().stream()
            .collect(Collectors.toMap(MissingSite::getSite, MissingSite::getReason));
  }

  private static void tell(Site site, boolean isStalled) {
    site.host().loop().execute(() -> site.stack().overlay().diskStalls().setOwn(isStalled));
  }

  private static List<Reply> askEverywhere(Pact pact, Terms terms) {
    SimulatedClients clients = new SimulatedClients(pact.world());
    List<Reply> replies = new ArrayList<>();
    pact.sites().forEach(asker -> clients.ask(asker, Shape.HISTOGRAM, terms, replies::add));
    return replies;
  }

  private static Pact readyPact(int sites) {
    Pact pact = new Pact(new World(sites), new PactSize(sites, 0.01, 1));
    pact.world().runFor(30_000);
    return pact;
  }
}
