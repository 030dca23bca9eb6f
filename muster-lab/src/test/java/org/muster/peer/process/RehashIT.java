package org.muster.peer.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.lab.reference.Reference;
import org.muster.lab.reference.RowComparison;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SyntheticQuestion.Flagship;

/** The flagship is exact, and the counters show that no one peer gathered the pact's rows. */
class RehashIT {
  private static final int SITES = 48;
  private static final LogDesign LOGS = new LogDesign(1, 0.08, System.currentTimeMillis(), 15);

  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(PactDesign.of(SITES).withSitesPerProcess(12).withLogs(LOGS));

  @Test
  void theFlagshipIsSpreadOverSeveralReducers() throws IOException {
    Flagship flagship = new Flagship(900, 3, false, 100);
    Instant asOf = Instant.ofEpochMilli(LOGS.originMillis());
    Question question =
        Question.of(flagship.sql())
            .withAsOf(asOf)
            .withMinCoverage(1)
            .withDeadline(Duration.ofMinutes(2));
    Answer answer = pact.site(0).client().ask(question);

    SortedMap<String, Long> sequences = new TreeMap<>();
    answer.manifest().covered().forEach(site -> sequences.put(site.site(), site.sequence()));
    assertThat(answer.rows()).isNotEmpty();
    assertThat(
            RowComparison.difference(
                new Reference(LOGS).rows(flagship, asOf, sequences), answer.rows()))
        .isEmpty();

    List<JsonNode> counters = new ArrayList<>();
    for (PactSite site : pact.sites()) {
      counters.add(site.client().counters());
    }
    List<Long> rehashed = positive(counters, "rehashed_rows_in");
    List<Long> fanIn = positive(counters, "widest_fan_in");
    System.out.println("Rows into each reducer: " + rehashed + "; peers heard from: " + fanIn);
    long total = rehashed.stream().mapToLong(Long::longValue).sum();
    assertThat(rehashed).hasSizeGreaterThanOrEqualTo(3).allMatch(rows -> rows < 0.6 * total);
    assertThat(fanIn).isNotEmpty().allMatch(peers -> peers <= 2 * Math.sqrt(SITES) + 4);
  }

  private static List<Long> positive(List<JsonNode> counters, String name) {
    return counters.stream()
        .map(peer -> peer.required(name).asLong())
        .filter(value -> value > 0)
        .toList();
  }
}
