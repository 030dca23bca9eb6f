package org.muster.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.plan.Table;

class SnapshotTest {
  private static final String ONE_FLOW =
      """
      ts,duration_ms,src_ip,dst_ip,src_port,dst_port,proto,packets,bytes,tcp_flags
      2027-01-04T13:00:00Z,,192.0.2.1,192.0.2.2,,,1,1,100,
      """;

  @TempDir Path folder;

  @Test
  void aBatchCommittedBetweenPreparingAndRunningAStatementIsNotRead() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      append(store);
      try (Snapshot snapshot = store.pin()) {
        String sql = "SELECT sum(bytes) FROM " + snapshot.relation(Table.FLOWS);
        snapshot.read(
            connection -> {
              try (PreparedStatement statement = connection.prepareStatement(sql)) {
                append(store);
                ResultSet result = statement.executeQuery();
                assertThat(result.next()).isTrue();
                assertThat(result.getLong(1)).isEqualTo(100);
              }
            });
      }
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
