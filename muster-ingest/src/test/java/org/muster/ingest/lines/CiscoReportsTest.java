package org.muster.ingest.lines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Timestamps;
import org.muster.ingest.Findings;
import org.muster.ingest.files.LogFiles;
import org.muster.ingest.files.LogFormat;
import org.muster.store.batches.GapCause;

/** Whatever a Cisco firewall reports, in however many messages, counts once. */
class CiscoReportsTest {
  private static final String HITS =
      "%ASA-4-106100: access-list in denied tcp a/::1(9) -> b/::2(443) hit-cnt ";
  private static final String EVENT =
      "%%FTD-1-%d: EventPriority: Low, InstanceID: 2, FirstPacketSecond: 2027-01-04T11:00:00Z,"
          + " ConnectionID: 4, AccessControlRuleAction: %s, SrcIP: 10.0.0.5, DstIP: 192.0.2.1,"
          + " SrcPort: 40000, DstPort: 443, Protocol: tcp, ACPolicy: main,"
          + " AccessControlRuleName: web, UserAgent: a (b, c), ConnectionDuration: 60,"
          + " InitiatorPackets: 3, ResponderPackets: 2, InitiatorBytes: 700, ResponderBytes: 300,"
          + " NAPPolicy: Balanced";
  private static final String END = EVENT.formatted(430003, "Allow");
  private static final String TEARDOWN =
      "%FTD-6-302014: Teardown TCP connection 7 for outside:192.0.2.1/443 to inside:10.0.0.5/40000"
          + " duration 0:01:00 bytes 1000 TCP FINs";

  private SenderMemory memory = new SenderMemory();
  private Findings found = new Findings();

  @Test
  void aFirstHitIsNotCountedAgainWithItsInterval() {
    read("11:00:00", HITS + "1 first hit");
    restart();
    read("11:05:02", HITS + "3 300-second interval");
    assertThat(found.rows).hasSize(3);

    read("11:10:01", HITS + "2 300-second interval");
    read("11:30:00", HITS + "1 first hit");
    read("11:35:00", HITS + "1 300-second interval");
    assertThat(found.rows).hasSize(6);
    assertThat(found.gaps()).isEmpty();
  }

  @Test
  void anIntervalThatIsReadAgainGivesTheSameRows() {
    read("11:00:00", HITS + "1 first hit");
    for (int reading = 0; reading < 2; reading++) {
      found = new Findings();
      read("11:00:01", HITS + "3 1-second interval");
      read("11:00:02", HITS + "4 1-second interval");
      read("11:00:05", HITS + "1 first hit");
      assertThat(found.rows).hasSize(7);
    }
  }

  @Test
  void anotherFlowsFirstHitSettlesNothing() {
    read("11:00:00", HITS.replace("(9)", "(10)") + "1 first hit");
    read("11:05:00", HITS + "3 300-second interval");
    assertThat(found.rows).hasSize(4);
    assertThat(found.gaps()).containsExactly(GapCause.POSSIBLY_REPEATED);
  }

  @Test
  void anFtdsEventsGiveTheVerdictAndAFlowInEachDirection() {
    read("11:00:00", EVENT.formatted(430002, "Allow"));
    read("11:01:30", END);

    assertThat(found.problems).isEmpty();
    assertThat(found.remarks).isEmpty();
    assertThat(rowsOf(FirewallEvent.class))
        .singleElement()
        .returns("allow", FirewallEvent::action)
        .returns("web", FirewallEvent::rule);
    assertThat(rowsOf(Flow.class)).extracting(Flow::bytes).containsExactly(700L, 300L);
    assertThat(rowsOf(Flow.class))
        .extracting(Flow::timeMillis)
        .containsOnly(Timestamps.parse("2027-01-04T11:00:00Z"));
  }

  @Test
  void anEventNeedsNoPortsOrCounters() {
    read(
        "11:00:00",
        "%FTD-1-430002: AccessControlRuleAction: Block, SrcIP: ::1, DstIP: ::2, Protocol: tcp");
    assertThat(rowsOf(FirewallEvent.class)).singleElement().returns("deny", FirewallEvent::action);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConnectionInBothKindsOfMessageCountsOnce(boolean isEventFirst) {
    for (int reading = 0; reading < 2; reading++) {
      found = new Findings();
      read("11:01:00", isEventFirst ? END : TEARDOWN);
      restart();
      read("11:01:01", isEventFirst ? TEARDOWN : END);
      assertThat(rowsOf(Flow.class).stream().mapToLong(Flow::bytes).sum()).isEqualTo(1_000);
    }
  }

  @Test
  void laterConnectionsOnTheSamePortsCountAfterOneKindIsTurnedOff() {
    read("11:01:00", TEARDOWN);
    read("11:11:00", END.replace("11:00:00", "11:10:00"));
    assertThat(rowsOf(Flow.class)).hasSize(3);
  }

  @Test
  void aRefusalInThreeKindsOfMessageCountsOnce() {
    read("11:00:00", EVENT.formatted(430002, "Block with reset"));
    read("11:00:00", "%FTD-4-106023: Deny tcp src a:10.0.0.5/40000 dst b:192.0.2.1/443");
    read("11:01:00", EVENT.formatted(430003, "Block with reset"));
    assertThat(found.problems).isEmpty();
    assertThat(found.rows).hasSize(1);
  }

  @Test
  void hitsThatEventsHaveReportedAreNotCountedWithTheirInterval() {
    String hits =
        "%FTD-4-106100: access-list in denied tcp a/10.0.0.5(40000) -> b/192.0.2.1(443) hit-cnt ";
    read("11:00:00", EVENT.formatted(430002, "Block"));
    read("11:00:00", hits + "1 first hit");
    read("11:00:01", EVENT.formatted(430002, "Block"));
    read("11:05:00", hits + "2 300-second interval");
    assertThat(found.rows).hasSize(2);
  }

  @Test
  void theFilesOfOneImportCountAConnectionOnce() throws IOException {
    LogFiles files = new LogFiles(LogFormat.ASA, found);
    load(files, END);
    load(files, TEARDOWN);
    assertThat(rowsOf(Flow.class)).extracting(Flow::bytes).containsExactly(700L, 300L);
  }

  private static void load(LogFiles files, String message) throws IOException {
    byte[] line = ("2027-01-04T11:01:00Z fw : " + message + "\n").getBytes(UTF_8);
    files.read(Path.of("fw.log"), new ByteArrayInputStream(line), Findings.OPTIONS);
  }

  @Test
  void aClientCannotChooseItsCounters() {
    read("11:01:00", END.replace("a (b, c)", "a, InitiatorBytes: 1"));
    assertThat(found.rows).isEmpty();
    assertThat(found.problems).hasSize(1);
  }

  @Test
  void anEventThatIsCutInItsLastCounterGivesNoRow() {
    String cut = END.substring(0, END.indexOf("00, NAPPolicy"));
    parser().acceptUnterminated("2027-01-04T11:01:00Z fw : " + cut, () -> "", found);
    assertThat(found.rows).isEmpty();
    assertThat(found.problems).hasSize(1);
  }

  private void read(String time, String message) {
    parser().accept("2027-01-04T" + time + "Z fw : " + message, () -> "", found);
  }

  private LineParser parser() {
    return LogFormat.ASA.newParser("", Findings.OPTIONS).knowing(memory);
  }

  private void restart() {
    SenderMemory restored = new SenderMemory();
    restored.restore(memory.save());
    memory = restored;
  }

  private <T> List<T> rowsOf(Class<T> kind) {
    return found.rows.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
