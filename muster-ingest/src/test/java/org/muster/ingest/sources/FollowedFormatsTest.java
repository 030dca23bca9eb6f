package org.muster.ingest.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.ingest.Findings.OPTIONS;
import static org.muster.ingest.Findings.SAMPLES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.ingest.Findings;
import org.muster.ingest.files.LogFormat;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;

/** Following a log of any format stores the rows that reading it whole gives. */
class FollowedFormatsTest {
  @TempDir Path folder;

  static Stream<LogFormat> formats() {
    return Stream.of(LogFormat.values()).filter(LogFormat::isLineLog);
  }

  @ParameterizedTest
  @MethodSource("formats")
  void storesEveryRowOfTheSamples(LogFormat format) throws Exception {
    Path live = folder.resolve("live.log");
    Files.write(live, Files.readAllLines(SAMPLES.resolve(sample(format))));
    Findings found = Findings.of(format, sample(format));
    List<Row> wanted = new ArrayList<>(found.rows);
    assertThat(wanted).isNotEmpty();
    // An interim report gives an empty row too.
    found.open.stream().filter(report -> report.durationMillis() != null).forEach(wanted::add);

    try (SiteStore store = SiteStore.open(folder.resolve("store"), "site")) {
      follow(live, format, store);
      follow(live, format, store);
      for (Table table : List.of(Table.FLOWS, Table.FIREWALL)) {
        assertThat(SampleRows.count(store, table))
            .isEqualTo(wanted.stream().filter(row -> row.table() == table).count());
      }
      try (Snapshot snapshot = store.pin()) {
        assertThat(
                SampleRows.select(snapshot, "bytes", Table.FLOWS).stream()
                    .mapToLong(Long::parseLong)
                    .sum())
            .isEqualTo(found.sum(Flow::bytes));
      }
    }
  }

  private static void follow(Path live, LogFormat format, SiteStore store) throws IOException {
    try (FileFollower follower =
        new FileFollower(
            live,
            new SourceIndex(System::nanoTime),
            format,
            OPTIONS,
            store,
            new SourceStatus("test"),
            Duration.ZERO)) {
      for (boolean more = true; more; ) {
        more = follower.step();
      }
    }
  }

  private static String sample(LogFormat format) {
    return switch (format) {
      case ZEEK -> "zeek.log";
      case SURICATA -> "suricata.json";
      case NETFILTER -> "ufw.log";
      case PF -> "pf.log";
      case ASA -> "asa.log";
      case FORTIGATE -> "fortigate.log";
      case MIKROTIK -> "mikrotik.log";
      case PALOALTO -> "paloalto.log";
      case PROXMOX -> "proxmox.log";
      default -> throw new AssertionError("Name a sample of " + format);
    };
  }
}
