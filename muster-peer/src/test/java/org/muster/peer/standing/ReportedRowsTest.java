package org.muster.peer.standing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.client.Answer;
import org.muster.sql.bind.GroupedColumns;

class ReportedRowsTest {
  private static final String NOTHING = "[] []";

  private Settings settings = settings(List.of(), false);
  private ReportedRows reported = ReportedRows.NONE;
  private String sql = "SELECT";
  private long now;

  @Test
  void overTheSameSitesEveryNewRowAndEveryChangeIsNews() throws IOException {
    assertThat(news("['a', 10, 1]")).isEqualTo("[a] []");
    assertThat(news("['b', 5, 1], ['a', 9, 1]")).isEqualTo("[b] [a]");
    assertThat(news("['a', 9, 1.0000000000000002], ['b', 5, 1]")).isEqualTo(NOTHING);
    assertThat(news("['b', 5, 1]")).isEqualTo(NOTHING);
    assertThat(news("['a', 9, 1], ['b', 5, 1]")).isEqualTo("[a] []");
  }

  @Test
  void aSiteThatDropsOutAndReturnsMakesNoNews() throws IOException {
    news("['a', 10, 1], ['b', 1, 1]");
    assertThat(news("['a', 9, 1.1]", "x")).isEqualTo(NOTHING);
    assertThat(news("['a', 9, 1]", "y")).isEqualTo(NOTHING);
    assertThat(news("['a', 10, 1], ['b', 1, 1]")).isEqualTo(NOTHING);
  }

  @Test
  void aSiteThatHasReturnedExplainsNoChange() throws IOException {
    news("['a', 100, 1]");
    assertThat(news("['a', 100, 1]", "x")).isEqualTo(NOTHING);
    assertThat(news("['a', 107, 1]")).isEqualTo("[] [a]");
    assertThat(news("['a', 1, 1]")).isEqualTo("[] [a]");
  }

  @Test
  void aSiteThatStaysAwayExplainsOnlyOneChange() throws IOException {
    news("['a', 100, 1]");
    assertThat(news("['a', 90, 1]", "x")).isEqualTo(NOTHING);
    assertThat(news("['a', 90, 1]", "x")).isEqualTo(NOTHING);
    assertThat(news("['a', 1, 1]", "x")).isEqualTo("[] [a]");
  }

  @Test
  void churnHidesNeitherANewRowNorClearGrowthHoweverSlow() throws IOException {
    news("['a', 100, 1]");
    assertThat(news("['a', 115, 1], ['b', 1, 1]", "x")).isEqualTo("[b] []");
    assertThat(news("['a', 130, 1], ['b', 1, 1]", "y")).isEqualTo("[] [a]");
  }

  @Test
  void aSiteThatStaysAwayExplainsNothingAfterAnHour() throws IOException {
    news("['a', 10, 1], ['b', 1, 1]");
    assertThat(news("['a', 9, 1]", "x")).isEqualTo(NOTHING);
    now += Duration.ofHours(1).toMillis();
    news("['a', 9, 1]", "x");
    assertThat(news("['a', 9, 1], ['b', 1, 1]", "x")).isEqualTo("[b] [a]");
  }

  @Test
  void theAnalystMayChooseTheKeysAndIgnoreTheValues() throws IOException {
    settings = settings(List.of("src_ip", "sites"), true);
    news("['a', 10, 1]");
    assertThat(news("['a', 10, 7], ['a', 11, 1]")).isEqualTo("[a] []");
    settings = settings(List.of("source"), true);
    assertThatThrownBy(() -> news("")).hasMessageContaining("src_ip, sites, mean");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT src_ip, port AS sites, avg(x) AS mean FROM t GROUP BY src_ip, t.port",
        "SELECT src_ip, port + 1 AS sites, avg(x) AS mean FROM t GROUP BY 1, 2",
        "SELECT src_ip, port + 1 AS later, avg(x) AS mean FROM t GROUP BY src_ip, later",
        "SELECT src_ip, port + 1 AS sites, avg(x) AS mean FROM t GROUP BY src_ip, port + 1",
        "SELECT DISTINCT ON (src_ip, sites) src_ip, sites, mean FROM t",
        "SELECT * FROM (SELECT src_ip, sites, avg(x) AS mean FROM t GROUP BY 1, 2) g",
        "WITH g AS (SELECT src_ip, port, avg(x) AS mean FROM t GROUP BY 1, 2) SELECT src_ip, port AS sites, mean FROM g",
        "WITH g(a, b, c) AS (SELECT src_ip, port, avg(x) FROM t GROUP BY 1, 2) SELECT * FROM g",
        "SELECT * FROM (SELECT src_ip, port, avg(x) FROM t GROUP BY 1, 2) g(a, b, c)",
        "SELECT src_ip, port + 1, avg(x) FROM t GROUP BY src_ip, t.port + 1",
        "SELECT *, avg(1) FROM (SELECT src_ip, port FROM t) u GROUP BY 1, 2",
        "SELECT *, 1 FROM (SELECT DISTINCT * FROM (SELECT src_ip, port FROM t) u) v",
        "SELECT src_ip, port + 0, avg(x) FROM t GROUP BY src_ip, port",
        "SELECT src_ip, port, mean FROM (VALUES (23), (445)) w(port) JOIN (SELECT src_ip, port, avg(x) mean FROM t GROUP BY 1, 2) g USING (port)",
        "SELECT src_ip, w.port, mean FROM (VALUES (23)) w(port) JOIN (VALUES (23)) o(port) ON o.port = w.port JOIN (SELECT src_ip, port, avg(x) mean FROM t GROUP BY 1, 2) g ON g.port = o.port",
        "SELECT src_ip, w.port, mean FROM (VALUES (23)) w(port) JOIN (SELECT src_ip, port, avg(x) mean FROM t GROUP BY 1, 2) g ON w.port IS NOT DISTINCT FROM g.port",
        "SELECT src_ip, port, mean FROM (SELECT max(port) port FROM t) w JOIN (SELECT src_ip, port, avg(x) mean FROM t GROUP BY 1, 2) g USING (port)",
        "SELECT DISTINCT ON (src_ip, p) src_ip, p, mean FROM (SELECT src_ip, max(port) p, avg(x) mean FROM t GROUP BY src_ip, sites) g",
        "SELECT src_ip, port, avg(x) FROM t GROUP BY 1, 2 UNION ALL SELECT src_ip, max(port), avg(x) FROM t GROUP BY 1",
        "SELECT src_ip, port, avg(x) FROM t GROUP BY ROLLUP (src_ip, port)",
        "SELECT src_ip, port, avg(x) OVER () FROM t UNION SELECT src_ip, sites, max(x) OVER () FROM t"
      })
  void aNumberByWhichTheQuestionGroupsIsAKey(String question) throws IOException {
    String table = "(SELECT src_ip, bytes port, packets sites, bytes x, bytes mean FROM flows) t";
    sql = question.replace("FROM t", "FROM " + table);
    settings = settings(List.of(), true);
    news("['a', 23, 1]");
    assertThat(news("['a', 23, 7]")).isEqualTo(NOTHING);
    assertThat(news("['a', 445, 7]")).isEqualTo("[a] []");
  }

  @Test
  void keysThatDifferInTheirLastDigitAreDifferent() throws IOException {
    settings = settings(List.of("mean"), true);
    news("['a', 1, 1799067600.25]");
    assertThat(news("['a', 1, 1799067600.25], ['b', 1, 1799067602.25]")).isEqualTo("[b] []");
  }

  @Test
  void newRowsCannotBeAskedForIfNothingTellsThemApart() throws IOException {
    String json = SampleAnswers.json("", "[1, 1, 1], [2, 1, 1]").replace("inet", "bigint");
    Answer answer = Answer.parse(json);
    assertThatThrownBy(() -> Findings.of(answer, Set.of(), settings(List.of(), true)))
        .hasMessageContaining("Name the key columns");
  }

  @Test
  void wideRowsAreRememberedOnlyIfTheyAreFew() throws IOException {
    assertThat(Findings.of(wideAnswer(100), Set.of(), settings).checked().groups()).hasSize(100);
    Answer many = wideAnswer(101);
    assertThatThrownBy(() -> Findings.of(many, Set.of(), settings).checked())
        .hasMessageContaining("a standing question may have 100.");
  }

  /** It has 1,000 columns. */
  private static Answer wideAnswer(int count) throws IOException {
    String rows =
        IntStream.range(0, count)
            .mapToObj(row -> "['" + row + "'" + ", 1".repeat(999) + "]")
            .collect(Collectors.joining(","));
    String column = "{\"name\": \"sites\", \"type\": \"bigint\"},";
    return Answer.parse(SampleAnswers.json("", rows).replace(column, column.repeat(998)));
  }

  /** Logs that do not change, of 100 sources that from 1 to 1,000 of 3,000 sites have seen. */
  @Test
  void aLargePactsChurnMakesLittleNews() throws IOException {
    Random random = new Random(1);
    List<int[]> witnesses =
        IntStream.range(0, 100)
            .mapToObj(n -> random.ints(0, 3_000).distinct().limit((long) Math.pow(1_000, n / 99.0)))
            .map(IntStream::toArray)
            .toList();
    int ticksWithNews = 0;
    for (int tick = 0; tick <= 120; tick++, now += 60_000) {
      Set<Integer> away = random.ints(150, 0, 3_000).boxed().collect(Collectors.toSet());
      List<String> rows = new ArrayList<>();
      for (int[] sites : witnesses) {
        long count = Arrays.stream(sites).filter(site -> !away.contains(site)).count();
        if (count > 0) {
          rows.add("['%d', %d, 1]".formatted(witnesses.indexOf(sites), count));
        }
      }
      String[] missing = away.stream().map(String::valueOf).toArray(String[]::new);
      ticksWithNews += news(String.join(",", rows), missing).equals(NOTHING) ? 0 : 1;
    }

    assertThat(ticksWithNews).isLessThanOrEqualTo(5);
  }

  /** The sources that have appeared, and those that have changed. */
  private String news(String rows, String... missing) throws IOException {
    Answer answer = Answer.parse(SampleAnswers.json("", rows, missing).replace("SELECT", sql));
    ReportedRows.News news =
        reported.compare(
            Findings.of(answer, GroupedColumns.of(sql, List.of(), Instant.EPOCH), settings),
            settings,
            ++now);
    reported = JSON.readValue(JSON.writeValueAsBytes(news.next()), ReportedRows.class);
    return sources(news.appeared()) + " " + sources(news.changed());
  }

  private static List<String> sources(List<List<JsonNode>> rows) {
    return rows.stream().map(row -> row.getFirst().asText()).toList();
  }

  private static Settings settings(List<String> keyColumns, boolean onlyNew) {
    return new Settings("scans", "alice", 60_000, 60_000, null, keyColumns, onlyNew, false);
  }
}
