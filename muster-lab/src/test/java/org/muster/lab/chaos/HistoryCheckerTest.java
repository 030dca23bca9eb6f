package org.muster.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.HashCode;
import java.io.Writer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.muster.client.Answer;
import org.muster.client.MusterClient.Receipt;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.Health;
import org.muster.lab.load.AskingTerms;
import org.muster.lab.load.Inquiry;
import org.muster.lab.load.Members;
import org.muster.lab.load.Outcome;
import org.muster.lab.reference.Reference;
import org.muster.testkit.SeededPact;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SyntheticQuestion;

/**
 * A checker that cannot fail proves nothing, so each is shown a history that breaks its promise.
 */
class HistoryCheckerTest {
  private static final LogDesign SCENARIO = new LogDesign(1, 0.01, 1_800_000_000_000L, 5);
  private static final Instant AS_OF = Instant.ofEpochMilli(SCENARIO.originMillis());
  private static final SyntheticQuestion QUESTION =
      new SyntheticQuestion.Flagship(900, 1, false, 100);
  private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4);
  private static final List<Integer> FOUR = List.of(0, 1, 2, 3);

  private final History history = new History(Writer.nullWriter());

  @Test
  void aSoundHistoryPasses() {
    history.add(new History.Stored(0, 3, new Receipt(1, "snapshot", 3), 0));
    Outcome.Answered answer = answer(FOUR, FOUR, List.of(4));
    history.add(new History.Fetch("id", 0, "found", Optional.of(answer.digest()), true));

    HistoryChecker promises = new HistoryChecker(history);
    assertThat(
            List.of(
                exactness(),
                promises.snapshotsAreFreshAndRightlyNamed(),
                promises.batchesAreStoredOnce(),
                promises.idsFetchTheSameAnswer()))
        .allMatch(finding -> finding.holds() && finding.checked() > 0);
  }

  @Test
  void aListedSiteThatWasNotCountedIsCaught() {
    answer(FOUR, ALL, List.of());
    assertThat(exactness().text()).contains("BROKEN", "row 1");
  }

  @Test
  void aSiteNamedTwiceOrNotAtAllIsCaught() {
    answer(ALL, ALL, List.of(4));
    answer(FOUR, FOUR, List.of());
    assertThat(exactness().text()).contains("site-0004 twice", "leaves out site-0004");
  }

  @Test
  void aNewcomerThatWasReadyAndIsNotNamedIsCaught() {
    answer(ALL, ALL, List.of());
    assertThat(exactness(Map.of(5, 1_001L)).holds()).isTrue();
    assertThat(exactness(Map.of(5, 1_001L, 6, 999L)).text()).contains("leaves out site-0006");
  }

  @Test
  void anAnswerBelowTheMinimumIsCaught() {
    answer(List.of(0, 1), List.of(0, 1), List.of(2, 3, 4));
    assertThat(exactness().text()).contains("is no refusal");
  }

  @Test
  void aStaleOrMisnamedSnapshotIsCaught() {
    history.add(new History.Stored(0, 4, new Receipt(1, "later", 4), 0));
    history.add(new History.Stored(1, 3, new Receipt(1, "other", 3), 0));
    answer(ALL, ALL, List.of());
    assertThat(new HistoryChecker(history).snapshotsAreFreshAndRightlyNamed().text())
        .contains("site-0000 lacks batch 4", "site-0001 has another ID");
  }

  @Test
  void aLostBatchIsCaught() {
    history.add(new History.Stored(0, 4, new Receipt(1, "snapshot", 3), 0));
    assertThat(new HistoryChecker(history).batchesAreStoredOnce().holds()).isFalse();
  }

  @Test
  void aChangedOrLostAnswerIsCaught() {
    answer(ALL, ALL, List.of());
    history.add(new History.Fetch("id", 0, "found", Optional.of(HashCode.fromInt(1)), false));
    assertThat(new HistoryChecker(history).idsFetchTheSameAnswer().text())
        .contains("other bytes", "could not be fetched");
  }

  @Test
  void aHealthySiteThatIsMissingIsCaught() {
    answer(FOUR, FOUR, List.of(4));
    Health calm = new Health(new Fleet(1, List.of("a"), 5, 1, false), List.of(), 0);
    assertThat(new HistoryChecker(history).healthySitesAreCovered(calm).text())
        .contains("site-0004 is late");
  }

  private Finding exactness() {
    return exactness(Map.of());
  }

  private Finding exactness(Map<Integer, Long> newcomers) {
    return new HistoryChecker(history)
        .answersAreExact(SCENARIO, new Members(ALL.size(), newcomers));
  }

  private Outcome.Answered answer(
      List<Integer> counted, List<Integer> covered, List<Integer> missing) {
    SortedMap<String, Long> sequences = new TreeMap<>();
    counted.forEach(site -> sequences.put(SeededPact.siteName(site), 3L));
    ObjectMapper json = new ObjectMapper();
    List<List<JsonNode>> rows =
        new Reference(SCENARIO)
            .rows(QUESTION, AS_OF, sequences).stream()
                .map(row -> row.stream().<JsonNode>map(json::valueToTree).toList())
                .toList();
    Answer.Manifest manifest =
        new Answer.Manifest(
            ALL.size(),
            covered.stream()
                .map(
                    site ->
                        new Answer.Covered(
                            SeededPact.siteName(site),
                            "snapshot",
                            3,
                            null,
                            null,
                            false,
                            null,
                            0,
                            List.of(),
                            List.of()))
                .toList(),
            missing.stream()
                .map(site -> new Answer.Missing(SeededPact.siteName(site), "late"))
                .toList());
    Outcome.Answered answer =
        Outcome.Answered.of(
            new Answer(
                "id",
                QUESTION.sql(),
                AS_OF.toString(),
                List.of(),
                rows,
                List.of(),
                manifest,
                null,
                false,
                0,
                null,
                "{}"));
    history.add(new Inquiry(QUESTION, AskingTerms.USUAL, 0, 1_000, 2_000, answer), "{}");
    return answer;
  }
}
