package org.muster.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.engine.LocalPact;
import org.muster.engine.SiteProfile;
import org.muster.sql.reference.ResultRows;
import org.muster.store.SampleRows;
import org.muster.store.database.StoreLimits;

/** Questions of very many terms, whose memory in DuckDB must grow no faster than their number. */
@SuppressWarnings("NullAway.Init")
final class WideQuestionsTest {
  private static final int FLOWS = 10_000;
  private static final String FORGET_THE_PEAK = "5";

  private LocalPact pact;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    pact =
        LocalPact.withoutRowsInMemory(
            folder, new SiteProfile("site", "isp", "eu"), StoreLimits.DEFAULT);
    pact.store(0).append(SampleRows.flows(4_000_000_000_000L, FLOWS));
  }

  @AfterEach
  void stop() {
    pact.close();
  }

  /** With DuckDB's own FILTER, these take some gigabytes that no limit counts. */
  @Test
  void filteredAggregatesTakeLittleMemory() throws IOException {
    int terms = 1_600;
    String sums = each(terms, ", ", "sum(packets) FILTER (WHERE src_port %% 1600 = %d)"::formatted);
    Files.writeString(Path.of("/proc/self/clear_refs"), FORGET_THE_PEAK);
    long before = peakBytes();

    String counts = run("SELECT " + sums + " FROM flows");

    assertThat(peakBytes() - before).isLessThan(Runtime.getRuntime().maxMemory() + (500 << 20));
    assertThat(
            ResultRows.parse(List.of(), counts).rows().getFirst().stream()
                .mapToInt(JsonNode::asInt)
                .sum())
        .isEqualTo(FLOWS);
  }

  /** If each list became a join, their tables and vectors would not fit into the store's memory. */
  @Test
  void hundredsOfListsAreSearched() {
    String lists =
        each(
            400,
            " OR ",
            n -> "src_port %% 400 + %d IN (399, 1000, 1002, 1004, 1006, 1008)".formatted(n));

    assertThat(run("SELECT count(*) FROM flows WHERE " + lists)).isEqualTo("[[" + FLOWS + "]]");
  }

  private static String each(int count, String separator, IntFunction<String> term) {
    return IntStream.range(0, count).mapToObj(term).collect(joining(separator));
  }

  private String run(String sql) {
    return pact.run(new Planner().plan(sql, Instant.EPOCH), 1);
  }

  private static long peakBytes() throws IOException {
    long peakKilobytes =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("VmHWM"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
            .sum();
    return peakKilobytes << 10;
  }
}
