package org.muster.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.ByteArrayInputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.store.errors.StoreException;

class SnapshotTest {
  private static final String ONE_FLOW =
      """
      ts,duration_ms,src_ip,dst_ip,src_port,dst_port,proto,packets,bytes,tcp_flags
      2027-01-04T13:00:00Z,,192.0.2.1,192.0.2.2,,,1,1,100,
      """;

  private static final int ROUNDS = 300;
  private static final int FLOWS = 1_000;

  @TempDir Path folder;

  @Test
  void aBatchCommittedBetweenPreparingAndRunningAStatementIsNotRead() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      append(store);
      try (Snapshot snapshot = store.pin()) {
        snapshot.read(
            reader -> {
              String sql = "SELECT sum(bytes) FROM " + reader.rows(Table.FLOWS);
              try (PreparedStatement statement = reader.connection().prepareStatement(sql)) {
                append(store);
                ResultSet result = statement.executeQuery();
                assertThat(result.next()).isTrue();
                assertThat(result.getLong(1)).isEqualTo(100);
              }
            });
      }
    }
  }

  @Test
  void aReplayOfAnEarlierBatchDoesNotLetRetentionDeleteWhatAQueryReads() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(SampleRows.flows(0, FLOWS));
      CoveredSite earlier = store.head().describe("site");
      store.append(SampleRows.flows(FLOWS, FLOWS));
      try (Snapshot query = store.pin()) {
        store.retainFrom(FLOWS / 2);
        try (Snapshot replay = store.pin(earlier, true).orElseThrow()) {
          store.reorganiser().deleteHiddenRecords();

          assertThat(SampleRows.count(query, Table.FLOWS)).isEqualTo(2 * FLOWS);
          assertThat(SampleRows.count(replay, Table.FLOWS)).isEqualTo(FLOWS / 2);
        }
      }
    }
  }

  /** Removing them while a scan begins can make DuckDB skip live rows, but only very seldom. */
  @Test
  void deletedRowsAreNotRemovedDuringAReading() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(SampleRows.flows(0, FLOWS));
      store.retainFrom(FLOWS / 2);
      try (Snapshot snapshot = store.pin()) {
        snapshot.read(
            _ ->
                assertThat(assertDoesNotThrow(store.reorganiser()::deleteHiddenRecords)).isFalse());
      }
      assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
    }
  }

  @Test
  void readersSeeExactlyTheirSnapshotsWhileEverythingElseGoesOn() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site");
        ExecutorService threads = Executors.newFixedThreadPool(3)) {
      Future<?> writer = threads.submit(() -> writeRounds(store));
      Callable<Integer> reader =
          () -> {
            int reads = 0;
            for (; !writer.isDone(); reads++) {
              checkNewest(store);
            }
            return reads;
          };
      for (Future<Integer> reads : threads.invokeAll(List.of(reader, reader))) {
        assertThat(reads.get()).isPositive();
      }
      writer.get();
    }
  }

  /** Round n is the batches 2n + 1 and 2n + 2. Its blocklist has n + 1 networks. */
  private static SiteStore writeRounds(SiteStore store) throws StoreException {
    for (int round = 0; round < ROUNDS; round++) {
      store.append(SampleRows.flows((long) round * FLOWS, FLOWS));
      store.append(
          SampleRows.blocklist(Collections.nCopies(round + 1, "::/0").toArray(String[]::new)));
      if (round % 40 == 39) {
        store.retainFrom((long) round * FLOWS / 2);
      }
      store.reorganiser().deleteHiddenRecords();
    }
    return store;
  }

  private static void checkNewest(SiteStore store) throws Exception {
    try (Snapshot snapshot = store.pin()) {
      long sequence = snapshot.covered().getSequence();
      long dropped = snapshot.covered().getRetainedFromMillis();
      assertThat(SampleRows.count(snapshot, Table.FLOWS))
          .isEqualTo((sequence + 1) / 2 * FLOWS - dropped);
      assertThat(SampleRows.count(snapshot, Table.BLOCKLIST)).isEqualTo(sequence / 2);
    }
  }

  private static void append(SiteStore store) {
    try {
      store.appendCsv(Table.FLOWS, new ByteArrayInputStream(ONE_FLOW.getBytes(UTF_8)), null);
    } catch (StoreException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
