package org.muster.ingest.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.testing.ExpectedFailure;
import org.muster.ingest.Findings;
import org.muster.ingest.LocalSite;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;

/** The same records come again, written in another way. */
class OtherFormatTest {
  private static final String JSON =
      """
      [
      {
        "type": "FLOW",
        "first": "2027-01-03T10:00:00.250",
        "last": "2027-01-03T10:00:01.250",
        "in_packets": 20,
        "in_bytes": 1800,
        "proto": 6,
        "tcp_flags": "...AP.SF",
        "src_port": 40001,
        "dst_port": 443,
        "src4_addr": "192.168.9.5",
        "dst4_addr": "198.51.100.20"
      }
      ]
      """;
  private static final String CSV =
      """
      ts,te,td,sa,da,sp,dp,pr,flg,ipkt,ibyt,opkt,obyt
      2027-01-03 10:00:00,2027-01-03 10:00:01,1.000,192.168.9.5,198.51.100.20,40001,443,TCP,...AP.SF,20,1800,0,0
      """;

  @Test
  @ExpectedFailure(value = "another-format-counts-twice", showing = "but was: 2L")
  void aFlowThatNfdumpPrintsAsJsonAndAsCsvCountsOnce(@TempDir Path folder) throws Exception {
    try (SiteStore store = SiteStore.open(folder.resolve("store"), "site")) {
      for (Path file :
          List.of(
              Files.writeString(folder.resolve("flows.json"), JSON),
              Files.writeString(folder.resolve("flows.csv"), CSV))) {
        new Importer(LogFormat.NFDUMP, new LocalSite(store), _ -> {}).read(file, Findings.OPTIONS);
        assertThat(SampleRows.count(store, Table.FLOWS)).isEqualTo(1);
      }
    }
  }
}
