package org.muster.ingest.lines;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.Flow;
import org.muster.ingest.Findings;
import org.muster.ingest.files.LogFormat;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

class AwsFlowLogsTest {
  private static final String HEADER =
      "srcaddr dstaddr pkt-srcaddr pkt-dstaddr protocol packets bytes start end action tcp-flags log-status\n";

  @TempDir Path folder;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a probe, 1, 44, 2, 2",
    "a half-open scan, 2, 84, 6, 6",
    "a finished download, 400, 21000, 3, 19",
    "the start of an upload, 400, 90000, 2, 18",
    "the middle of an upload, 400, 90000, 0, 16",
    "a server's side, 900, 1200000, 19, 19",
    "retried SYNs or a bare handshake, 3, 180, 2, "
  })
  void onlyAProbeHasTheFlagsOfOne(
      String what, int packets, int bytes, int recorded, @Nullable Integer stored)
      throws IOException {
    String record = "::1 ::2 - - 6 %s %s 1 2 ACCEPT %s OK\n".formatted(packets, bytes, recorded);
    assertThat(((Flow) read(HEADER + record).rows.getFirst()).tcpFlags())
        .as(what)
        .isEqualTo(stored);
  }

  /** Names have hyphens in text, and underscores in Parquet. */
  @ParameterizedTest
  @ValueSource(chars = {'-', '_'})
  void thePacketsOwnAddressCountsAndLostRecordsLeaveAGap(char joint) throws IOException {
    Findings found =
        read(
            HEADER.replace('-', joint)
                + """
                ::1 ::2 ::77 - 47 1 40 1 2 ACCEPT 0 OK
                - - - - - - - 1 61 - - NODATA
                - - - - - - - 61 121 - - SKIPDATA
                """);
    assertThat(found.lines())
        .containsExactly("1970-01-01T00:00:01.000Z,1000,::77,::2,,,47,1,40,,,,");
    assertThat(found.remarks)
        .containsExactly(new Gap(null, 61_000, 121_000, GapCause.NOT_CAPTURED, null));
    assertThat(found.skipped).isOne();
  }

  private Findings read(String text) throws IOException {
    return Findings.of(
        LogFormat.AWS_VPC, Files.writeString(folder.resolve("log"), text).toString());
  }
}
