package org.muster.ingest.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.Findings;
import org.muster.ingest.LocalSite;
import org.muster.ingest.SiteHistory;
import org.muster.ingest.lines.LineOptions;

/** Files are imported while they grow, and the peer restarts or crashes in between. */
class ImportHistoriesTest {
  private static final long START_MILLIS = 1_799_000_000_000L;

  @TempDir Path top;

  static LongStream seeds() {
    return SiteHistory.seeds(4);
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
        load(site, LogFormat.CSV, table.toString(), Findings.OPTIONS);
        site.assertExact();
        if (random.nextInt(4) == 0) {
          site.crash(() -> {});
        }
      }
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
