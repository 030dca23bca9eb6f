package org.muster.ingest.netflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.ingest.Exports.flowSets;
import static org.muster.ingest.Exports.ipfix;
import static org.muster.ingest.Exports.optionSets;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.Flow;
import org.muster.ingest.Findings;
import org.muster.ingest.SenderSettings;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HeldRecord;

class FirstOptionsTest {
  private static final int NOON = 1_799_064_000;
  private static final byte[] BY_UPTIME = flowSets(Map.of(1, 60, 22, 1_000, 21, 2_000));

  private final Findings found = new Findings();
  private final List<String> settled = new ArrayList<>();
  private NetflowDecoder decoder = new NetflowDecoder(found, settled::add);
  private int sequence;
  private int port = 1;

  @Test
  void aFlowGetsTheBootTimeThatComesAfterIt() {
    send(0, 0, BY_UPTIME);
    crash();
    send(5, 0, optionSets(Map.of(160, 1_000L * (NOON - 600))));
    assertThat(found.rows)
        .map(row -> ((Flow) row).timeMillis())
        .containsExactly(1_000L * (NOON - 599));
  }

  @ParameterizedTest(name = "in domain {0}")
  @ValueSource(ints = {0, 6})
  void aFlowGetsItsSamplersRateThatComesAfterIt(int domain) {
    send(0, 0, flowSets(Map.of(1, 60, 48, 3)));
    send(4, domain, optionSets(Map.of(48, 2, 34, 10)));
    send(5, domain, optionSets(Map.of(48, 3, 34, 1_000)));
    assertThat(found.rows).map(row -> ((Flow) row).sampling()).containsExactly(1_000);
  }

  @Test
  void anExporterWithoutOptionsWaitsOneHourInAll() {
    send(0, 0, BY_UPTIME);
    crash();
    send(3_000, 0, BY_UPTIME);
    assertThat(found.rows).isEmpty();
    port++;
    send(3_700, 0, BY_UPTIME);
    crash();
    send(3_701, 0, BY_UPTIME);
    assertThat(found.rows).hasSize(4);
    assertThat(found.gaps()).filteredOn(GapCause.ASSUMED_TIME::equals).hasSize(4);
  }

  @Test
  void anExporterThatTheLastReleaseKnewDoesNotWait() {
    send(0, 0, flowSets(Map.of(1, 60)));
    restartFrom(decoder.saveTemplates().toBuilder().clearFirstHeard().build());
    send(1, 0, BY_UPTIME);
    assertThat(found.rows).hasSize(2);
  }

  @Test
  void aFlowThatFindsNoRoomToAwaitItsBootTimeIsStoredWithADoubt() {
    for (int i = 0; i <= 200_000; i++) {
      found.held.clear();
      found.remarks.clear();
      send(0, 0, BY_UPTIME);
      assertThat(found.gaps()).hasSameSizeAs(found.rows);
    }
    assertThat(found.gaps()).containsExactly(GapCause.ASSUMED_TIME);
  }

  @Test
  void theSettingForTimesReleasesTheFlowsThatAwaitABootTimeWithNoDoubt() {
    send(0, 0, BY_UPTIME);
    assertThat(found.rows).isEmpty();
    decoder.use(
        new SenderSettings(
            SenderSettings.LateLines.STORED,
            null,
            Map.of("192.0.2.1", Findings.stating("times=export").of(""))));
    send(1, 0, BY_UPTIME);
    assertThat(found.rows).hasSize(2);
    assertThat(found.gaps()).isEmpty();
  }

  @Test
  void allOfAFileGetsTheOptionsAtItsEnd() {
    readAhead(
        () -> {
          send(0, 0, flowSets(Map.of(85, 60, 22, 1_000, 21, 2_000)));
          send(0, 0, flowSets(Map.of(1, 60, 150, NOON - 599)));
          for (int i = 0; i <= NetflowDecoder.MOST_AWAITING; i++) {
            send(0, 0, BY_UPTIME);
          }
          send(5, 0, optionSets(Map.of(160, 1_000L * (NOON - 600), 34, 10)));
          send(6, 0, optionSets(Map.of(34, 20)));
        });
    assertThat(
            flows()
                .map(flow -> flow.timeMillis() / 1_000 - NOON + " " + flow.sampling())
                .distinct())
        .containsExactly("-599 10");
    assertThat(found.held).isEmpty();
  }

  @Test
  void aFilesFlowGetsNoRateFromAfterARestart() {
    readAhead(
        () -> {
          sequence = 5_000;
          send(0, 0, flowSets(Map.of(1, 60)));
          sequence = 0;
          send(60, 0, optionSets(Map.of(34, 10)));
        });
    assertThat(flows().map(Flow::sampling)).singleElement().isNull();
  }

  @Test
  void aFilesFlowGetsNoOptionsFromAfterARestartThatAHoleHides() {
    readAhead(
        () -> {
          send(0, 0, BY_UPTIME);
          send(0, 0, flowSets(Map.of(1, 70)));
          sequence = 50;
          send(600, 0, optionSets(Map.of(34, 10)));
          send(600, 0, optionSets(Map.of(160, 1_000L * (NOON + 500))));
        });
    assertThat(flows().map(flow -> flow.bytes() + " " + flow.sampling()))
        .containsExactly("70 null");
    assertThat(found.held).hasSize(1);
  }

  @Test
  void anOlderFileIsNotDatedByTheBootInANewerOne() {
    decoder = new NetflowDecoder(found);
    send(600, 0, optionSets(Map.of(160, 1_000L * (NOON + 500))));
    decoder.endFile();
    sequence = 500;
    send(0, 0, BY_UPTIME);
    decoder.endFile();
    decoder.finish();
    assertThat(found.rows).isEmpty();
    assertThat(found.held).hasSize(1);
  }

  @Test
  void inAFileAnExporterLendsNoRateBeforeItsOwnFirstFlow() {
    readAhead(
        () -> {
          for (int turn = 0; turn < 4; turn++) {
            port = 1 + turn % 2;
            sequence = 5_000 * port + turn / 2;
            send(0, 0, turn == 0 ? optionSets(Map.of(34, 10)) : flowSets(Map.of(1, port)));
          }
        });
    assertThat(flows().map(flow -> flow.bytes() + " " + flow.sampling()))
        .containsExactlyInAnyOrder("1 10", "2 null", "2 null");
  }

  private Stream<Flow> flows() {
    return found.rows.stream().map(Flow.class::cast);
  }

  private void readAhead(Runnable file) {
    NetflowDecoder scout = new NetflowDecoder(new Findings());
    decoder = scout;
    file.run();
    decoder = new NetflowDecoder(found);
    decoder.learnFrom(scout);
    sequence = 0;
    file.run();
    decoder.endFile();
    decoder.finish();
  }

  @Test
  void aRunningTotalAwaitsItsExportersFirstBootTime() {
    send(0, 0, flowSets(Map.of(85, 60, 22, 1_000, 21, 2_000)));
    assertThat(found.totals).allMatch(total -> total.report().getLacksOptions());
  }

  private void crash() {
    restartFrom(decoder.saveTemplates());
  }

  private void restartFrom(SavedTemplates saved) {
    decoder = new NetflowDecoder(found, settled::add);
    decoder.restoreTemplates(saved);
  }

  @Test
  void aSilentExportersWaitEndsByTheCollectorsClock() {
    send(0, 0, BY_UPTIME);
    decoder.giveUpOnOptions(0);
    decoder.giveUpOnOptions(3_000_000);
    assertThat(settled).isEmpty();
    decoder.giveUpOnOptions(3_700_000);
    assertThat(settled).hasSize(1);
  }

  private void send(int second, int domain, byte[] sets) {
    decoder.decode(
        "192.0.2.1",
        port,
        "router",
        ByteBuffer.wrap(ipfix(NOON + second, sequence++, domain, sets)),
        0);
    List<HeldRecord> due =
        found.held.stream().filter(held -> settled.contains(held.subject())).toList();
    settled.clear();
    found.held.removeAll(due);
    due.forEach(held -> decoder.readAgain(held.raw(), found));
  }
}
