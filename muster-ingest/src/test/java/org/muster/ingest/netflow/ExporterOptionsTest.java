package org.muster.ingest.netflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.ingest.Exports.flowSets;
import static org.muster.ingest.Exports.ipfix;
import static org.muster.ingest.Exports.optionSets;
import static org.muster.ingest.Exports.set;
import static org.muster.ingest.Exports.version9;
import static org.muster.ingest.Exports.version9FlowSets;
import static org.muster.ingest.Exports.version9OptionSets;
import static org.muster.ingest.Exports.words;
import static org.muster.ingest.netflow.ExportForms.NOON;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.Flow;
import org.muster.ingest.Exports;
import org.muster.ingest.Findings;
import org.muster.ingest.SenderSettings;
import org.muster.ingest.Setting;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HeldRecord;

/** Whose templates, sampling rate and boot time a flow gets, and when it must wait for them. */
class ExporterOptionsTest {
  private static final int BYTES = 1;
  private static final int START_UPTIME = 22;
  private static final int SAMPLING_INTERVAL = 34;
  private static final int SAMPLER = 48;
  private static final int DOMAIN = 149;
  private static final int BOOT_MILLIS = 160;

  private final Findings found = new Findings();
  private NetflowDecoder decoder = new NetflowDecoder(found);
  private int exportSeconds = NOON + 60;
  private SenderSettings settings = SenderSettings.NONE;

  /** Each port numbers its records by itself. */
  private final Map<Integer, Integer> sequences = new HashMap<>();

  @Test
  void aBootTimeIsKeptAcrossARestartOfTheCollectorAndAcrossLostMessages() {
    announceBoot(1, -5 * 86_400);
    restart();
    flowAtUptime(1, 5 * 86_400 - 240);
    sequences.put(1, 9_000);
    flowAtUptime(1, 5 * 86_400 - 30);
    decoder.endFile();
    assertThat(found.remarks.removeFirst()).isInstanceOf(Gap.class);
    assertThat(starts()).containsExactly(-240L, -30L);
  }

  @ParameterizedTest(name = "the next boot time is {0} seconds after noon")
  @ValueSource(ints = {0, -5 * 86_400})
  void aFlowThatComesBeforeItsExportersNewBootTimeIsDatedByThat(int boot) {
    announceBoot(1, -5 * 86_400);
    restart();
    flowAtUptime(1, 40);
    assertThat(found.rows).isEmpty();
    announceBoot(1, boot);
    announceBoot(1, boot);
    assertThat(starts()).containsExactly(boot + 40L);
  }

  @Test
  void sequenceNumbersThatBeginAgainVoidEvenABootTimeThatWouldFit() {
    announceBoot(1, -600);
    sequences.put(1, 1);
    exportSeconds++;
    flowAtUptime(1, 40);
    announceBoot(1, 0);
    assertThat(starts()).containsExactly(40L);
  }

  @ParameterizedTest(name = "a later boot is announced: {0}")
  @ValueSource(booleans = {true, false})
  void aFlowWhoseBootTimeNeverComesIsHeld(boolean laterBoot) {
    announceBoot(1, -5 * 86_400);
    restart();
    flowAtUptime(1, 40);
    if (laterBoot) {
      announceBoot(1, 100);
    }
    decoder.finish();
    assertThat(found.rows).isEmpty();
    assertThat(found.remarks).singleElement().isInstanceOf(HeldRecord.class);
  }

  @Test
  void exportersAtOneAddressKeepTheirOwnTemplates() {
    send(1, set(2, words(256 << 16 | 3, 8 << 16 | 4, 12 << 16 | 4, 1 << 16 | 4)));
    send(2, set(2, words(256 << 16 | 3, 1 << 16 | 4, 8 << 16 | 4, 12 << 16 | 4)));
    restart();
    for (int port = 1; port <= 3; port++) {
      send(port, set(256, words(10, 20, 30)));
    }
    assertThat(found.rows).as("the third port's layout is not known").hasSize(2);
    send(3, set(2, words(256 << 16 | 3, 8 << 16 | 4, 1 << 16 | 4, 12 << 16 | 4)));
    hasBreaks(2);
    assertThat(flows().map(Flow::bytes)).containsExactly(30L, 10L, 20L);
  }

  @ParameterizedTest(name = "it takes the next number: {0}")
  @ValueSource(booleans = {true, false})
  void aPortBorrowsATemplateIfItsNumbersOrASettingShowOneDevice(boolean goesOn) {
    send(1, flowSets(Map.of(BYTES, 1)));
    if (goesOn) {
      sequences.put(2, nextSequence(1));
    } else {
      decoder.use(Findings.stating("one_device=true"));
    }
    for (int bytes = 2; bytes <= 3; bytes++) {
      send(2, Exports.data(256, Exports.flow(Map.of(BYTES, bytes))));
    }
    hasBreaks(goesOn ? 0 : 1);
    assertThat(flows().map(Flow::bytes)).containsExactly(1L, 2L, 3L);
  }

  @Test
  void exportersAtOneAddressKeepTheirOwnRatesAndBootTimes() {
    for (int port = 1; port <= 2; port++) {
      announceBoot(port, -600 * port);
      announceRate(port, 10 * port);
    }
    restart();
    for (int port = 1; port <= 3; port++) {
      flowAtUptime(port, 1);
    }
    announceBoot(3, -1_800);
    announceRate(3, 30);
    hasBreaks(2);
    assertThat(starts()).containsExactly(-599L, -1199L, -1799L);
    assertThat(flows().map(Flow::sampling)).containsExactly(10, 20, 30);
  }

  @ParameterizedTest(name = "the neighbour has sent a flow: {0}")
  @ValueSource(booleans = {true, false})
  void anExporterThatAnnouncesNoRateDoesNotGetItsNeighbours(boolean sentAFlow) {
    announceRate(1, 10);
    send(2, optionSets(Map.of(DOMAIN, 0)));
    if (sentAFlow) {
      flow(1);
    } else {
      announceRate(1, 10);
    }
    restart();
    flow(2);
    hasOnlyDoubts(1, GapCause.ASSUMED_RATE, Setting.SAMPLING);
    assertThat(flows().map(Flow::sampling).toList())
        .hasToString(sentAFlow ? "[10, null]" : "[null]");
  }

  @Test
  void aSecondExportersFirstFlowDoesNotGetItsNeighboursRate() {
    announceRate(1, 10);
    for (int port : new int[] {1, 2, 1, 2}) {
      flow(port);
    }
    hasOnlyDoubts(2, GapCause.ASSUMED_RATE, Setting.SAMPLING);
    assertThat(flows().map(flow -> flow.bytes() + " " + flow.sampling()))
        .containsExactly("1 10", "1 10", "2 null", "2 null");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20})
  void theFlowsOfAnExporterThatRestartsOnANewPortAwaitItsRate(int rate) {
    announceRate(1, 10);
    flow(1);
    flow(2);
    announceRate(2, rate);
    hasBreaks(1);
    assertThat(flows().map(Flow::sampling)).containsExactly(10, rate);
  }

  @Test
  void aPortThatAnnouncesNothingForAnHourHasNoRate() {
    announceRate(1, 10);
    flow(1);
    flow(2);
    exportSeconds += 3_700;
    flow(2);
    hasBreaks(1);
    hasOnlyDoubts(2, GapCause.ASSUMED_RATE, Setting.SAMPLING);
    assertThat(flows().map(Flow::sampling)).containsExactly(10, null, null);
  }

  @Test
  void aPortThatGoesOnWithTheSequenceNumbersKeepsTheRate() {
    announceRate(1, 10);
    flow(1);
    sequences.put(2, 2_002);
    flow(2);
    assertThat(flows().map(Flow::sampling)).containsExactly(10, 10);
  }

  /** An idle sampled exporter and an unsampled one send what one device does in the next test. */
  @Test
  void anExporterLendsNoRateBeforeItsOwnFirstFlow() {
    state("one_device=false sampling=none");
    announceRate(1, 10);
    flow(2);
    flow(1);
    flow(2);
    assertThat(flows().map(Flow::sampling)).containsExactlyInAnyOrder(null, 10, null);
  }

  @Test
  void withoutASettingAnotherPortsRateIsAssumed() {
    announceRate(1, 10);
    flow(2);
    hasOnlyDoubts(1, GapCause.ASSUMED_RATE, Setting.ONE_DEVICE);
    assertThat(flows().map(Flow::sampling)).containsExactly(10);
  }

  @Test
  void withoutASettingAnotherPortsBootTimeIsAssumed() {
    announceBoot(1, -600);
    flowAtUptime(2, 640);
    hasOnlyDoubts(1, GapCause.ASSUMED_TIME, Setting.ONE_DEVICE);
    assertThat(starts()).containsExactly(40L);
  }

  @Test
  void flowsThatWereStoredBeforeAnExportersFirstRateComeIntoDoubtAlsoAfterARestart() {
    flow(1);
    restart();
    exportSeconds += 7_200;
    announceRate(1, 10);
    assertThat((Gap) found.remarks.removeFirst())
        .returns(GapCause.ASSUMED_RATE, Gap::cause)
        .matches(
            gap -> gap.fromMillis() < 1_000L * NOON && gap.toMillis() == 1_000L * exportSeconds);
    flow(1);
    assertThat(flows().map(Flow::sampling)).containsExactly(null, 10);
  }

  @Test
  void aStatedRateHoldsOnlyUntilTheExporterGivesItsOwn() {
    state("sampling=100");
    flow(1);
    announceRate(1, 10);
    flow(1);
    assertThat(flows().map(Flow::sampling)).containsExactly(100, 10);
  }

  @Test
  void aPortThatSendsOnlyOptionsSpeaksForTheOthers() {
    state("one_device=true");
    for (int round = 0; round < 2; round++) {
      announceRate(1, 10);
      flow(2);
    }
    assertThat(flows().map(Flow::sampling)).containsExactly(10, 10);
  }

  @ParameterizedTest(name = "uptimes {0} and {1}")
  @CsvSource({"600000, 600900, 10", "600000, 660000, ", "-400, 400, 10"})
  void aPortThatSendsOnlyOptionsDoesNotSpeakForOneWithAnotherUptime(
      int ofOptions, int ofFlows, Integer rate) {
    for (int round = 0; round < 2; round++) {
      sendVersion9(1, ofOptions, version9OptionSets(Map.of(SAMPLING_INTERVAL, 10)));
      sendVersion9(2, ofFlows, version9FlowSets(Map.of(BYTES, 1)));
    }
    restart();
    sendVersion9(2, ofFlows, version9FlowSets(Map.of(BYTES, 1)));
    hasOnlyDoubts(3, GapCause.ASSUMED_RATE, rate == null ? Setting.SAMPLING : Setting.ONE_DEVICE);
    assertThat(flows().map(Flow::sampling)).containsExactly(rate, rate, rate);
  }

  @Test
  void aDeviceWithTwoPortsKeepsItsRateWhenItsClockIsSet() {
    sendVersion9(1, 600_000, version9OptionSets(Map.of(SAMPLING_INTERVAL, 10)));
    sendVersion9(2, 600_000, version9FlowSets(Map.of(BYTES, 1)));
    exportSeconds += 300;
    sendVersion9(2, 601_000, version9FlowSets(Map.of(BYTES, 1)));
    hasOnlyDoubts(2, GapCause.ASSUMED_RATE, Setting.ONE_DEVICE);
    assertThat(flows().map(Flow::sampling)).containsExactly(10, 10);
  }

  @Test
  void aSamplerInAnotherDomainHoldsOnlyForItsOwnDevice() {
    send(1, 6, optionSets(Map.of(SAMPLER, 1, SAMPLING_INTERVAL, 10)));
    send(1, 256, flowSets(Map.of(SAMPLER, 1, BYTES, 1)));
    send(2, 7, flowSets(Map.of(SAMPLER, 1, BYTES, 2)));
    hasOnlyDoubts(1, GapCause.ASSUMED_RATE, Setting.SAMPLING);
    assertThat(flows().map(Flow::sampling)).containsExactly(10, null);
  }

  private void state(String stated) {
    settings = Findings.stating(stated);
    decoder.use(settings);
  }

  private void hasOnlyDoubts(int count, GapCause cause, Setting lacked) {
    decoder.finish();
    assertThat(found.gaps()).hasSize(count).containsOnly(cause);
    assertThat(found.lacked).contains(lacked);
    found.remarks.removeIf(Gap.class::isInstance);
  }

  private void announceBoot(int port, int secondsAfterNoon) {
    send(port, optionSets(Map.of(BOOT_MILLIS, 1_000L * (NOON + secondsAfterNoon))));
  }

  private void announceRate(int port, int rate) {
    send(port, optionSets(Map.of(DOMAIN, 0, SAMPLING_INTERVAL, rate)));
  }

  private void flow(int port) {
    send(port, flowSets(Map.of(BYTES, port)));
  }

  private void flowAtUptime(int port, int seconds) {
    send(port, flowSets(Map.of(BYTES, 1, START_UPTIME, 1_000 * seconds)));
  }

  private void send(int port, byte[] sets) {
    send(port, 0, sets);
  }

  private void send(int port, int domain, byte[] sets) {
    byte[] message = ipfix(exportSeconds, nextSequence(port), domain, sets);
    decoder.decode("router", port, "test", ByteBuffer.wrap(message), 0);
  }

  private void sendVersion9(int port, int uptimeMillis, byte[] sets) {
    byte[] message = version9(exportSeconds, nextSequence(port), 0, sets);
    decoder.decode("router", port, "test", ByteBuffer.wrap(message).putInt(4, uptimeMillis), 0);
  }

  private int nextSequence(int port) {
    int sequence = sequences.getOrDefault(port, 2_000 * port);
    sequences.put(port, sequence + 1);
    return sequence;
  }

  private void restart() {
    SavedTemplates saved = decoder.saveTemplates();
    decoder = new NetflowDecoder(found);
    decoder.restoreTemplates(saved);
    decoder.use(settings);
  }

  private Stream<Long> starts() {
    return flows().map(flow -> flow.timeMillis() / 1_000 - NOON);
  }

  /** So many ports have taken over at a high number of their own, and passed over lower ones. */
  private void hasBreaks(int count) {
    decoder.finish();
    Predicate<Object> isBreak =
        each -> each instanceof Gap gap && gap.cause() == GapCause.SEQUENCE_GAP;
    assertThat(found.remarks).filteredOn(isBreak).hasSize(count);
    found.remarks.removeIf(isBreak);
  }

  private Stream<Flow> flows() {
    decoder.finish();
    assertThat(found.problems).isEmpty();
    assertThat(found.remarks).isEmpty();
    return found.rows.stream().map(Flow.class::cast);
  }
}
