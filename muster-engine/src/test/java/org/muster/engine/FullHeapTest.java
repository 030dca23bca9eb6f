package org.muster.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Table;
import org.muster.engine.memory.Memory;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.QueryException;
import org.muster.sql.Planner;
import org.muster.testkit.synthetic.LogDesign;

/** A flooded site with a heap of 120 MB, whose pool another use takes for a while. */
class FullHeapTest {
  private static final long ORIGIN = 4_000_000_000_000L;
  private static final String LARGEST =
      "SELECT max(bytes) FROM flows WHERE ts > now() - INTERVAL '%d seconds'";

  @AutoClose TwinSites twins;
  private MemoryAccount others;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    LogDesign design = new LogDesign(1, 0.05, ORIGIN, 15, new LogDesign.TwoWay(1, 400_000));
    twins = new TwinSites(directory, design, LogDesign.FIRST_FLOODED_SITE, 80 << 20);
    others = twins.inMemory.heap().open(HeapUse.KEPT_ROWS);
  }

  @Test
  void aCopyNeitherGrowsNorDropsRowsWhileOthersHaveTheHeap() throws IOException {
    Memory memory = twins.inMemory.workers().memory();
    assertThat(twins.fallbacksOf(LARGEST.formatted(200))).isEmpty();
    long copied = memory.copiedBytes();

    others.add(others.roomOnHeap());
    assertThat(twins.fallbacksOf(LARGEST.formatted(800)))
        .containsOnly(Fallback.Reason.ROWS_ON_DISK);
    assertThat(twins.fallbacksOf(LARGEST.formatted(200))).isEmpty();
    twins.ingestFor(30_000);
    assertThat(twins.fallbacksOf(LARGEST.formatted(200)))
        .containsOnly(Fallback.Reason.ROWS_ON_DISK);
    assertThat(memory.copiedBytes()).isEqualTo(copied);
    assertThat(others.roomOnHeap()).isZero();

    others.set(0);
    assertThat(twins.fallbacksOf(LARGEST.formatted(800))).isEmpty();
  }

  @Test
  void aLargeSetOfNetworksWithoutRoomIsThePeersFault() throws IOException {
    String networks =
        IntStream.range(0, 300_000)
            .mapToObj(n -> "%d.%d.%d.0/25\n".formatted(20 + (n >> 16), n >> 8 & 255, n & 255))
            .collect(Collectors.joining("", "network\n", ""));
    twins
        .inMemory
        .store(0)
        .appendCsv(Table.BLOCKLIST, new ByteArrayInputStream(networks.getBytes(UTF_8)), null);
    String sql =
        """
        SELECT count(*) FROM flows f WHERE ts > now() - INTERVAL '1 minute'
        AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND f.src_ip <<= b.network)""";
    Plan plan = new Planner().plan(sql, Instant.ofEpochMilli(ORIGIN));
    String answer = twins.inMemory.run(plan, 1);

    others.add(others.roomOnHeap());
    assertThatThrownBy(() -> twins.inMemory.run(plan, 1))
        .isNotInstanceOf(QueryException.class)
        .hasMessageContaining("absent: FAILED");

    others.set(0);
    assertThat(twins.inMemory.run(plan, 1)).isEqualTo(answer);
  }
}
