package org.muster.ingest.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.Findings;
import org.muster.ingest.LocalSite;
import org.muster.ingest.SiteHistory;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.Retention;
import org.muster.store.SampleRows;

/** Files are imported while they grow, and the peer restarts or crashes in between. */
class ImportHistoriesTest {
  private static final long START_MILLIS = 1_799_000_000_000L;

  @TempDir Path top;

  static LongStream seeds() {
    return SiteHistory.seeds(4);
  }

  static LongStream manySeeds() {
    return SiteHistory.seeds(16);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aTableThatIsImportedAsItGrowsIsStoredExactly(long seed) throws Exception {
    try (SiteHistory site = new SiteHistory(top, seed)) {
      Random random = site.random();
      StringBuilder table = new StringBuilder("ts,src_ip,dst_ip,proto,packets,bytes\n");
      for (int hour = 0; hour < 8; hour++) {
        Flow flow = flow(START_MILLIS + hour * 3_600_000L, 1_000 + random.nextInt(100_000));
        site.happened(flow);
        table.append(
            "%s,::1,::2,6,1,%d\n".formatted(Instant.ofEpochMilli(flow.timeMillis()), flow.bytes()));
        if (random.nextBoolean()) {
          // The writer has flushed only a part of the last number.
          String cut = table.substring(0, table.length() - 1 - random.nextInt(4));
          load(site, LogFormat.CSV, cut, Findings.OPTIONS);
          site.assertExactOrCovered();
        }
        load(site, LogFormat.CSV, table.toString(), Findings.OPTIONS);
        site.assertExact();
        if (random.nextInt(4) == 0) {
          site.crash(() -> {});
        }
      }
    }
  }

  /** In Paris, the hour from 00:00 in UTC has the same local times as the next on this day. */
  @ParameterizedTest
  @MethodSource("manySeeds")
  void aLogThatIsRotatedAsSummerTimeEndsIsPlacedHeldOrInDoubt(long seed) throws Exception {
    ZoneId paris = ZoneId.of("Europe/Paris");
    LineOptions options =
        new LineOptions(Clock.fixed(Instant.parse("2027-11-05T00:00:00Z"), paris), null);
    try (SiteHistory site = new SiteHistory(top, seed)) {
      Random random = site.random();
      Instant time = Instant.parse("2027-10-30T23:20:00Z");
      StringBuilder file = new StringBuilder();
      for (int port = 1; port <= 6; port++) {
        time = time.plusSeconds(600L * (random.nextInt(3) == 0 ? 7 : 1) + random.nextInt(900));
        site.note(time.toString());
        site.happened(
            new FirewallEvent(
                time.toEpochMilli(),
                IpAddress.parse("::1"),
                IpAddress.parse("::2"),
                port,
                22,
                6,
                "drop",
                "DROP"));
        file.append(
            "%tFT%<tT gate kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=TCP SPT=%d DPT=22 SYN\n"
                .formatted(time.atZone(paris), port));
        if (random.nextInt(2) == 0 || port == 6) {
          load(site, LogFormat.NETFILTER, file.toString(), options);
          file.setLength(0);
        }
      }
      site.assertExactOrCovered();
    }
  }

  @Test
  void anImportBringsBackAllThatTheLimitOnSizeHasDropped() throws Exception {
    try (SiteHistory site = new SiteHistory(top, 0)) {
      Flow flow = flow(START_MILLIS + 250, 1);
      site.happened(flow);
      String table =
          "ts,src_ip,dst_ip,proto,packets,bytes\n%s,::1,::2,6,1,1\n"
              .formatted(Instant.ofEpochMilli(flow.timeMillis()));
      load(site, LogFormat.CSV, table, Findings.OPTIONS);
      new Retention(site.store(), Retention.DEFAULT_AGE, OptionalLong.of(1)).applySizeLimit();
      assertThat(SampleRows.count(site.store(), Table.FLOWS)).isZero();
      load(site, LogFormat.CSV, table, Findings.OPTIONS);
      site.assertExact();
    }
  }

  private static Flow flow(long millis, long bytes) {
    return new Flow(
        millis,
        null,
        IpAddress.parse("::1"),
        IpAddress.parse("::2"),
        null,
        null,
        6,
        1,
        bytes,
        null);
  }

  private void load(SiteHistory site, LogFormat format, String text, LineOptions options)
      throws IOException {
    site.note("import " + text.length() + " characters");
    Importer importer = new Importer(format, new LocalSite(site.store()), site::note);
    importer.read(Files.writeString(top.resolve("input"), text), options);
    importer.finish();
  }
}
