package org.muster.sql.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.Postgres;
import org.muster.sql.reference.ResultRows;
import org.muster.sql.reference.SampleLogs;
import org.muster.store.SampleRows;
import org.muster.store.database.DuckDbSettings;

/**
 * Holds {@link ConditionQuestions} of {@link LongRuns} to PostgreSQL's rows, before and after
 * compaction, with the listed optimizers and with none. A failure's label thus shows whether
 * DuckDB's optimizer is to blame. For a long run: {@code ./test -Dtest=LongRunsAgreeTest -DskipITs
 * -Dfuzz.first=1 -Dfuzz.pacts=20}.
 */
final class LongRunsAgreeTest {
  private static final int QUESTIONS_PER_PACT = 96;
  private static final int LEAST_ROWS_OF_A_SEGMENT = 1_000;

  /** Shapes that have given wrong rows. */
  private static final List<String> KNOWN =
      List.of(
          "SELECT site, count(*) FROM flows WHERE reply IS NOT TRUE OR reply = false GROUP BY 1",
          "SELECT site, count(*) FROM flows WHERE (reply IS NOT TRUE AND proto > 0) OR (reply IS TRUE AND src_port = 22) GROUP BY 1",
          "SELECT src_port = dst_port OR (src_port IS NULL AND dst_port IS NULL) AS same, count(*) FROM flows GROUP BY 1");

  private record Case(QueryGenerator.Generated question, ResultRows expected) {}

  static IntStream pacts() {
    int first = Integer.getInteger("fuzz.first", 0);
    return IntStream.range(first, first + Integer.getInteger("fuzz.pacts", 1));
  }

  @AfterEach
  void useTheListedOptimizers() {
    System.clearProperty(DuckDbSettings.OTHER_OPTIMIZERS);
  }

  @ParameterizedTest
  @MethodSource("pacts")
  void theRowsArePostgres(int pact) throws IOException, SQLException {
    SampleLogs logs = LongRuns.draw(pact);
    List<Case> cases = askPostgres(pact, logs);

    List<String> differences = new ArrayList<>(differences("listed optimizers", logs, cases));
    System.setProperty(DuckDbSettings.OTHER_OPTIMIZERS, "");
    differences.addAll(differences("no optimizers", logs, cases));

    assertThat(differences).isEmpty();
    assertThat(cases)
        .filteredOn(each -> each.expected.rows().size() > 1)
        .hasSizeGreaterThan(QUESTIONS_PER_PACT / 3);
  }

  private static List<Case> askPostgres(int pact, SampleLogs logs)
      throws IOException, SQLException {
    List<QueryGenerator.Generated> questions = new ArrayList<>();
    KNOWN.forEach(sql -> questions.add(new QueryGenerator.Generated(sql, false)));
    for (int number = 0; number < QUESTIONS_PER_PACT; number++) {
      questions.add(ConditionQuestions.generate(pact * QUESTIONS_PER_PACT + number));
    }
    List<Case> cases = new ArrayList<>();
    try (Postgres postgres = new Postgres();
        Postgres.Session reference = postgres.load(logs)) {
      reference.allowLongQuestions();
      for (QueryGenerator.Generated question : questions) {
        cases.add(new Case(question, reference.ask(question.sql())));
      }
    }
    return cases;
  }

  private static List<String> differences(String label, SampleLogs logs, List<Case> cases)
      throws IOException {
    List<String> found = new ArrayList<>();
    try (LoadedPact pact = new LoadedPact(logs)) {
      cases.forEach(each -> difference(label, pact, each).ifPresent(found::add));
      for (int site = 0; site < logs.sites().size(); site++) {
        SampleRows.compact(pact.engines().store(site), LEAST_ROWS_OF_A_SEGMENT);
      }
      cases.forEach(each -> difference(label + ", compacted", pact, each).ifPresent(found::add));
    }
    return found;
  }

  private static Optional<String> difference(String label, LoadedPact pact, Case asked) {
    Optional<String> difference;
    try {
      difference =
          pact.ask(asked.question.sql(), 2)
              .differenceFrom(asked.expected, asked.question.ordered());
    } catch (RuntimeException | AssertionError e) {
      difference = Optional.of(e.toString());
    }
    return difference.map(text -> "%n%s: %s%n%s".formatted(label, text, asked.question.sql()));
  }
}
