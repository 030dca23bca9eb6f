package org.muster.protocol.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.core.roster.Charter;
import org.muster.core.roster.Roster;
import org.muster.lab.reference.Reference;
import org.muster.lab.reference.RowComparison;
import org.muster.lab.simulation.hostile.Misconduct;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;
import org.muster.peer.configuration.ConfigurationFile;
import org.muster.protocol.overlay.Cells;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SyntheticQuestion.Flagship;

/**
 * The simulator's hostile member among real peer processes. Clients must get exact answers over all
 * the other sites, and the member must get nothing.
 */
@Timeout(180)
class MisconductIT {
  private static final int SITES = 7;
  private static final LogDesign LOGS = new LogDesign(1, 0.01, System.currentTimeMillis(), 15);
  private static final Flagship FLAGSHIP = new Flagship(900, 2, false, 100);

  @TempDir static Path folder;
  private static TestPact pact;
  private static Insider insider;
  private static List<PactSite> honest;
  private static List<PactSite> cellMates;

  /** The member is the first owner of a slot in the larger cell, so that it is given roles. */
  @BeforeAll
  static void start() throws IOException {
    PactDesign design = PactDesign.of(SITES).withLogs(LOGS).withJavaOptions(List.of("-Xmx512m"));
    pact = TestPact.up(folder.resolve("pact"), design.withFounders(SITES));
    Cells cells = Cells.of(roster());
    int cell = cells.members(0).size() > SITES / 2 ? 0 : 1;
    String name = cells.ranked(0, cell).getFirst().site();
    PactSite turncoat =
        pact.sites().stream().filter(site -> site.site().equals(name)).findAny().orElseThrow();
    honest = pact.sites().stream().filter(site -> !site.equals(turncoat)).toList();
    cellMates = honest.stream().filter(site -> cells.cellOf(site.site()) == cell).toList();
    turncoat.process().stop();
    insider = new Insider(turncoat);
  }

  @AfterEach
  void itHasGainedNothing() {
    insider.hostile().turnTo(Set.of());
    assertThat(insider.hostile().gains()).isEmpty();
  }

  @AfterAll
  static void stop() throws IOException {
    insider.close();
    pact.close();
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "IMPERSONATION",
        "FORGED_SEALS",
        "STOLEN_CONTRIBUTIONS",
        "SELF_APPOINTMENT",
        "FALSE_FAILURES",
        "FALSE_OVERLOAD",
        "QUEUE_JUMPING"
      })
  void costsNoAnswer(Misconduct misconduct) throws IOException {
    int before = insider.hostile().attempts();
    insider.hostile().turnTo(Set.of(misconduct));
    for (int asked = 0; asked < SITES || insider.hostile().attempts() < before + 2; asked++) {
      askAndCheck(honest.get(asked % honest.size()));
    }
  }

  @Test
  void aForgedAnswerNeverReachesAClient() throws IOException {
    int before = insider.hostile().attempts();
    insider.hostile().turnTo(Set.of(Misconduct.FORGED_ANSWERS));
    for (int asked = 0; insider.hostile().attempts() < before + 6; asked++) {
      askAndCheck(cellMates.get(asked % cellMates.size()));
    }
  }

  private static void askAndCheck(PactSite asker) throws IOException {
    Instant asOf = Instant.ofEpochMilli(LOGS.originMillis());
    Answer answer =
        asker.client().ask(Question.of(FLAGSHIP.sql()).withAsOf(asOf).withMinCoverage(0.8));
    SortedMap<String, Long> sequences = new TreeMap<>();
    answer.manifest().covered().forEach(site -> sequences.put(site.site(), site.sequence()));

    assertThat(sequences).containsOnlyKeys(honest.stream().map(PactSite::site).toList());
    assertThat(answer.manifest().members()).isEqualTo(SITES);
    assertThat(
            RowComparison.difference(
                new Reference(LOGS).rows(FLAGSHIP, asOf, sequences), answer.rows()))
        .isEmpty();
  }

  private static Roster roster() throws IOException {
    Path files = Path.of(pact.site(0).command().getLast());
    Path charter =
        ConfigurationFile.read(ConfigurationFile.within(files).getFirst()).identity().charter();
    return Roster.founding(Charter.parseFrom(Files.readAllBytes(charter)));
  }
}
