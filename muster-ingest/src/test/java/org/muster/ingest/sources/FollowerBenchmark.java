package org.muster.ingest.sources;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.ingest.Findings;
import org.muster.ingest.LocalSite;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.Withdrawal;

/**
 * Follows and imports a busy firewall's log in a store that has many hashes already. Not part of
 * the tests; docs/ingest.md says how to run it.
 */
class FollowerBenchmark {
  private static final long HASHES = Long.getLong("hashes", 100_000_000);
  private static final int OTHER_ZONES = Integer.getInteger("zones", 0);
  private static final int RATE = 33_000;
  private static final int SECONDS = 30;
  private static final int SECONDS_PER_FILE = 10;
  private static final long START = 1_799_000_000;

  @Test
  void run(@TempDir Path folder) throws Exception {
    Path live = Files.createDirectory(folder.resolve("logs")).resolve("fw.log");
    try (SiteStore store = SiteStore.open(folder.resolve("store"), "site");
        FileFollower follower =
            new FileFollower(
                live,
                new SourceIndex(System::nanoTime),
                LogFormat.NETFILTER,
                Findings.OPTIONS,
                store,
                new SourceStatus("test"),
                Duration.ZERO)) {
      importInOtherZones(store, folder);
      addEarlierHashes(store);
      long bytes = Files.size(folder.resolve("store/logs.duckdb"));
      Stopwatch following = Stopwatch.createUnstarted();
      for (int half = 0; half < 2 * SECONDS; half++) {
        if (half > 0 && half % (2 * SECONDS_PER_FILE) == 0) {
          Files.move(live, live.resolveSibling("fw.log." + half));
        }
        Files.writeString(live, halfASecond(half), CREATE, APPEND);
        following.start();
        while (follower.step()) {
          Thread.onSpinWait();
        }
        following.stop();
      }
      assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo((long) RATE * SECONDS);
      Stopwatch importing = Stopwatch.createStarted();
      new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {}).read(live, Findings.OPTIONS);
      importing.stop();
      assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo((long) RATE * SECONDS);
      System.out.printf(
          "%,d hashes in %,d MB: %,d lines a second followed, %,d imported again; %s%n",
          HASHES,
          bytes >> 20,
          1_000L * RATE * SECONDS / following.elapsed().toMillis(),
          1_000L * RATE * SECONDS_PER_FILE / importing.elapsed().toMillis(),
          Files.readAllLines(Path.of("/proc/self/status")).stream()
              .filter(line -> line.startsWith("VmHWM"))
              .toList());
    }
  }

  /** Each of these zones makes every later batch search one more period among the hashes. */
  private static void importInOtherZones(SiteStore store, Path folder) throws Exception {
    for (int zone = 1; zone <= OTHER_ZONES; zone++) {
      Importer importer = new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {});
      importer.read(
          Files.write(folder.resolve("earlier"), halfASecond(-zone).lines().limit(1).toList()),
          new LineOptions(
              Findings.OPTIONS.clock().withZone(ZoneOffset.ofTotalSeconds(900 * zone)), null));
      store.withdraw(Withdrawal.ofImport(importer.id()));
    }
  }

  /** Those of the hours just before, at the same rate, with one log for each hour. */
  private static void addEarlierHashes(SiteStore store) throws Exception {
    try (Snapshot snapshot = store.pin();
        Statement statement = snapshot.connection().createStatement()) {
      for (long done = 0; done < HASHES; done += 1_000_000) {
        statement.execute(
            """
            INSERT INTO record_hashes SELECT i // %1$d, 1, i %% %1$d, (hash(i) >> 1)::BIGINT,
              %2$d + i // %3$d, 1, hash(i) & 65535, 0, 0, i // 16500 FROM range(%4$d, %5$d) t(i)"""
                .formatted(3_600L * RATE, START - HASHES / RATE, RATE, done, done + 1_000_000));
      }
    }
  }

  private static String halfASecond(int half) {
    StringBuilder lines = new StringBuilder();
    String time = Instant.ofEpochSecond(START + half / 2).toString();
    for (int i = 0; i < RATE / 2; i++) {
      lines
          .append(time)
          .append(
              " gate kernel: [UFW BLOCK] IN=eth0 OUT= MAC=02:00:00:00:00:01:02:00:00:00:00:02:08:00")
          .append(
              " SRC=198.18.%d.%d DST=192.0.2.1 LEN=60 TOS=0x00 PREC=0x00 TTL=51 ID=%d DF"
                  .formatted(i >> 8, i & 255, half))
          .append(" PROTO=TCP SPT=40000 DPT=22 WINDOW=64240 RES=0x00 SYN URGP=0\n");
    }
    return lines.toString();
  }
}
