package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.Database;
import org.muster.store.segments.AddressDirectory;
import org.muster.store.segments.Segment;

class AddressDirectoryTest {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final long START = (System.currentTimeMillis() / HOUR - 12) * HOUR;

  @TempDir private Path folder;

  @Test
  void itRulesOutTheSegmentsThatLackAnAddress() throws IOException {
    try (SiteStore store = filled()) {
      assertThat(hoursWith(store, "203.0.113.7/32")).containsExactly(0L, 2L);
      assertThat(hoursWith(store, "203.0.113.0/24")).containsExactly(0L, 1L, 2L);
      assertThat(hoursWith(store, "203.0.113.8/32")).isEmpty();
      assertThat(hoursWith(store, "fd00:1:f000:3::9/128")).containsExactly(3L);
      assertThat(hoursWith(store, "fd00:1::/32")).contains(3L);
      assertThat(hoursWith(store, "0.0.0.0/32")).contains(1L);
    }
  }

  @Test
  void segmentsOfAnEarlierReleaseAreReadUntilCompactionHasEnteredThem() throws IOException {
    try (SiteStore store = filled()) {
      store
          .reorganiser()
          .reorganise(connection -> Database.execute(connection, "DROP TABLE flows_addresses"));
    }
    try (SiteStore store = SiteStore.open(folder, "site")) {
      assertThat(hoursWith(store, "203.0.113.7/32")).containsExactly(0L, 1L, 2L, 3L);
      SampleRows.compact(store, 1);
      assertThat(hoursWith(store, "203.0.113.7/32")).containsExactly(0L, 2L);
    }
  }

  @Test
  void addressesLeaveItWithTheirRecords() throws IOException {
    try (SiteStore store = filled()) {
      store.withdraw(Withdrawal.ofAddress(IpAddress.parse("203.0.113.7")));
      assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
      assertThat(hoursWith(store, "203.0.113.7/32")).isEmpty();
      assertThat(hoursWith(store, "192.0.2.1/32")).containsExactly(0L);

      store.retainFrom(START + HOUR / 2);
      assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
      assertThat(hoursWith(store, "192.0.2.1/32")).isEmpty();
      assertThat(hoursWith(store, "192.0.2.2/32")).containsExactly(0L);
    }
  }

  /** Has a segment for each of four hours. */
  private SiteStore filled() throws IOException {
    SiteStore store = SiteStore.open(folder, "site");
    store.append(
        LogBatch.of(
            Table.FLOWS,
            List.of(
                flow(0, "203.0.113.7", "10.0.0.1"),
                flow(10, "192.0.2.1", "10.0.0.1"),
                flow(50, "192.0.2.2", "10.0.0.1"),
                flow(60, "0.0.0.0", "203.0.113.255"),
                flow(120, "10.0.0.1", "203.0.113.7"),
                flow(180, "fd00:1:f000:3::9", "2001:db8::1"),
                flow(600, "10.0.0.1", "10.0.0.2"))));
    SampleRows.compact(store, 1);
    return store;
  }

  private static Flow flow(int minute, String source, String destination) {
    return new Flow(
        START + minute * 60_000L,
        5,
        IpAddress.parse(source),
        IpAddress.parse(destination),
        1,
        443,
        6,
        1,
        1,
        null);
  }

  private static List<Long> hoursWith(SiteStore store, String network) throws IOException {
    List<Segment> found =
        store.read(
            reader ->
                AddressDirectory.mayHave(
                    reader.connection(),
                    reader.segments(Table.FLOWS),
                    List.of(IpNetwork.parse(network))));
    return found.stream().map(each -> (each.firstMicros() / 1000 - START) / HOUR).toList();
  }
}
