package org.muster.ingest.lines;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.ingest.Findings;
import org.muster.ingest.files.LogFormat;

/** In Paris, 02:00 to 03:00 comes twice on this day: at 00:00 and at 01:00 in UTC. */
class RepeatedHourTest {
  private static final String DAY = "2027-10-31T";
  private static final String PACKET = "%s gate kernel: IN= OUT= SRC=::1 DST=::2 PROTO=47\n";

  @TempDir Path folder;

  @ParameterizedTest(name = "{0}, last changed at {1}")
  @CsvSource({
    "01:50 02:10 02:50 02:10 02:50 03:10, 09:00, 23:50 00:10 00:50 01:10 01:50 02:10, 0",
    "01:50 02:10 02:10 02:50 02:50 03:10, 09:00, 23:50 02:10, 4",
    "03:10 02:50 02:10 01:50, 09:00, 02:10 23:50, 2",
    "02:30, 09:00, '', 1",
    "02:30 02:10, 00:45, 00:30 00:10, 0"
  })
  void aTablesRowIsPlacedOrHeld(String local, String changed, String stored, int held)
      throws IOException {
    LineOptions options = options(changed);
    Path table = write("ts,src_ip,dst_ip,proto,packets,bytes\n", "%s,::1,::2,47,1,1\n", local);
    check(imported(LogFormat.CSV, table, options), stored, held);
    check(
        imported(LogFormat.CSV, table, options.withColumns(ColumnMapping.of(Map.of("ts", "ts")))),
        stored,
        held);
    Path dump = write("ts,sa,da,pr,ibyt\n", "%s,::1,::2,47,1\n", local);
    check(imported(LogFormat.NFDUMP, dump, options), stored, held);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "01:50 02:10 02:40, 23:50 00:10 00:40, 0",
    "01:50 02:30 03:10, 23:50 02:10, 1",
    "01:50 02:10 05:00, 23:50 04:00, 1",
    "00:10 02:50 03:10, 22:10 02:10, 1",
    "02:10 02:40, '', 2",
    "02:50 02:10 02:59 03:00 02:59 03:01, 00:50 01:10 01:59 02:00 01:59 02:01, 0"
  })
  void aCopiedLogsLineIsPlacedOrHeld(String local, String stored, int held) throws IOException {
    check(imported(LogFormat.NETFILTER, write("", PACKET, local), options("09:00")), stored, held);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "02:10 02:50 03:10, 02:10, 2",
    "01:50 02:30 03:10, 23:50 02:10, 1",
    "02:10 02:50 02:05, 00:10 00:50 01:05, 0"
  })
  void aFollowersBacklogIsHeldUntilItStepsBack(String local, String stored, int held)
      throws IOException {
    check(read(LogFormat.NETFILTER, write("", PACKET, local), options("09:00")), stored, held);
  }

  @ParameterizedTest(name = "{0}, arriving at {1}")
  @CsvSource({
    "02:30, 00:31, 00:30, 0",
    "02:30, 01:31, 01:30, 0",
    "02:10 02:30 03:10, 09:00, 02:10, 2",
    "02:22 02:26 02:30, 01:31, '', 3"
  })
  void aMessageThatComesLateIsHeld(String local, String now, String stored, int held)
      throws IOException {
    check(read(LogFormat.NETFILTER, write("", PACKET, local), options(now).asLive()), stored, held);
  }

  @Test
  void aFlowMayEndAfterTheClocksWentBack() throws IOException {
    Path dump = write("ts,te,sa,da,pr,ibyt\n", "%s," + DAY + "02:01:00,::1,::2,47,1\n", "02:59");
    assertThat(imported(LogFormat.NFDUMP, dump, options("01:05")).lines())
        .singleElement()
        .asString()
        .startsWith(DAY + "00:59:00.000Z,120000,");
  }

  private static void check(Findings found, String stored, int held) {
    assertThat(found.lines().stream().map(row -> row.substring(11, 16)).collect(joining(" ")))
        .isEqualTo(stored);
    assertThat(found.held).hasSize(held);
  }

  private static LineOptions options(String now) {
    return new LineOptions(
        Clock.fixed(Instant.parse(DAY + now + ":00Z"), ZoneId.of("Europe/Paris")), "drop");
  }

  private Path write(String header, String form, String times) throws IOException {
    return Files.writeString(
        folder.resolve("input"),
        Splitter.on(' ')
            .splitToStream(times)
            .map(time -> form.formatted(DAY + time + ":00"))
            .collect(joining("", header, "")));
  }

  private static Findings imported(LogFormat format, Path file, LineOptions options) {
    return read(format, file, ImportedTimes.forFile(options, again -> read(format, file, again)));
  }

  private static Findings read(LogFormat format, Path file, LineOptions options) {
    try {
      return Findings.of(format, options, file.toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
