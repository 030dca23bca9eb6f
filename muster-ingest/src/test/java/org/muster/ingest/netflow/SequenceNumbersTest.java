package org.muster.ingest.netflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.ingest.Exports.flowSets;
import static org.muster.ingest.Exports.ipfix;
import static org.muster.ingest.Exports.optionSets;
import static org.muster.ingest.Exports.version5;
import static org.muster.ingest.Exports.version9;
import static org.muster.ingest.Exports.version9FlowSets;
import static org.muster.ingest.netflow.ExportForms.NOON;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.ingest.Exports;
import org.muster.ingest.Findings;
import org.muster.ingest.SflowDatagrams;
import org.muster.ingest.sflow.SflowDecoder;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/** Lost messages leave gaps, and nothing else that can happen to sequence numbers does. */
class SequenceNumbersTest {
  private final Findings found = new Findings();
  private NetflowDecoder decoder = new NetflowDecoder(found, _ -> {});

  /** Each arrival is a message's number, and the second in which it was sent. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "in order, 7@0 8@1 9@2, 0",
    "lost, 7@0 8@1 11@4 12@5, 2",
    "overtaken, 7@0 10@1 9@1 8@0 11@2, 0",
    "one overtaken and one lost, 7@0 10@1 8@0 11@2, 1",
    "repeated, 7@0 8@1 7@0 8@1 9@2, 0",
    "restarted, 900@0 901@1 0@70 1@71, 0",
    "restarted from a high number, -400000000@0 0@70 1@71, 0",
    "lost after a restart, 900@0 0@70 2@71, 1",
    "the first overtaken after a restart, 900@0 2@70 0@70 1@70 3@71, 0",
    "restarted with its clock set back, 900@500 0@0 2@1, 1",
    "wrapped, -2@0 -1@1 0@2 1@3, 0",
    "lost as it wrapped, -2@0 1@3, 2",
    "not numbered, 0@0 0@1 0@2, 0"
  })
  void inEachProtocol(String history, String arrivals, long lost) {
    SflowDecoder sflow = new SflowDecoder(found, found::lost);
    for (String arrival : arrivals.split(" ", -1)) {
      int number = Integer.parseInt(arrival.split("@", -1)[0]);
      int second = Integer.parseInt(arrival.split("@", -1)[1]);
      decode(1, version5(NOON + second, 3 * number, 0, 3));
      decode(1, version9(NOON + second, number, 0, version9FlowSets(Map.of(1, 60))));
      decode(1, flows(NOON + second, 2 * number, 2));
      sflow.decode("switch", ByteBuffer.wrap(SflowDatagrams.numbered(number, 1_000 * second)), 0);
    }
    sflow.reportGaps(Long.MAX_VALUE);
    assertThat(gaps())
        .as(history)
        .map(Gap::records)
        .containsExactlyInAnyOrder(
            lost == 0 ? new Long[0] : new Long[] {3 * lost, null, 2 * lost, null});
  }

  @ParameterizedTest(name = "from port {0}, at number {1}")
  @CsvSource({"1, 20, 1", "2, 20, 1", "2, 950, 1", "2, 901, 0", "2, 0, 0"})
  void aNewStreamThatNeitherGoesOnNorStartsAtZeroIsAGap(int port, int number, int lost) {
    boolean hasBooted = number < 900;
    for (int version : new int[] {5, 9, 10}) {
      decode(1, message(version, 0, 900, 86_400));
      decode(port, message(version, 70, number, hasBooted ? 30 : 86_470));
    }
    assertThat(decoder.openGaps(1)).as("shown before they are sure").hasSize(3 * lost);
    assertThat(gaps()).hasSize(3 * lost).allMatch(gap -> gap.toMillis() / 1_000 == NOON + 70);
  }

  @Test
  void samplesThatAnSflowAgentSaysItHasDroppedAreAGap() {
    SflowDecoder sflow = new SflowDecoder(found, found::lost);
    int number = 0;
    for (int drops : new int[] {7, 7, 57, 57}) {
      byte[] datagram =
          SflowDatagrams.numbered(++number, number, SflowDatagrams.sample(SflowDatagrams.SUMMARY));
      sflow.decode("switch", ByteBuffer.wrap(datagram).putInt(56, drops), 1_000L * number);
    }
    assertThat(gaps())
        .map(gap -> gap.cause() + " " + gap.records())
        .containsExactly("NOT_CAPTURED 50");
  }

  @Test
  void aSecondDeviceAtAnAddressIsNoGap() {
    for (int version : new int[] {5, 9, 10}) {
      decode(1, message(version, 0, 900, 86_400));
      decode(2, message(version, 1, 5_000, 500_000));
    }
    assertThat(decoder.openGaps(1)).as("IPFIX has no boot time").hasSize(1);
    decode(1, message(10, 2, 901, 0));
    assertThat(gaps()).isEmpty();
  }

  @Test
  void anSflowAgentThatIsFirstHeardLateAfterARebootIsAGap() {
    SflowDecoder sflow = new SflowDecoder(found, found::lost);
    sflow.decode("switch", ByteBuffer.wrap(SflowDatagrams.numbered(900, 9_000_000)), 0);
    sflow.decode("switch", ByteBuffer.wrap(SflowDatagrams.numbered(20, 30_000)), 70_000);
    sflow.reportGaps(Long.MAX_VALUE);
    assertThat(gaps()).containsExactly(new Gap(null, 0, 70_000, GapCause.SEQUENCE_GAP, null));
  }

  private static byte[] message(int version, int second, int number, int uptimeSeconds) {
    if (version == 10) {
      return flows(NOON + second, number, 1);
    }
    byte[] message =
        version == 5
            ? version5(NOON + second, number, 0, 1)
            : version9(NOON + second, number, 0, version9FlowSets(Map.of(1, 60)));
    return ByteBuffer.wrap(message).putInt(4, 1_000 * uptimeSeconds).array();
  }

  @Test
  void anSflowAgentIsTheSameInEachPacketOfACapture() {
    SflowDecoder sflow = new SflowDecoder(found, found::lost);
    for (int number : new int[] {7, 8, 11, 12}) {
      byte[] datagram = SflowDatagrams.numbered(number, 1_000 * number);
      sflow.decode("switch", 0, "packet " + number, ByteBuffer.wrap(datagram), 0);
    }
    sflow.reportGaps(Long.MAX_VALUE);
    assertThat(gaps()).hasSize(1);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the lower first, 100@0 300@1 101@2 301@3 102@4 302@5, 0",
    "the higher first, 300@0 100@1 301@2 101@3 302@4 102@5, 0",
    "far apart, 100@0 9000@1 101@2 9001@3 102@4 9002@5, 0",
    "far apart and the higher first, 9000@0 100@1 9001@2 101@3 9002@4, 0",
    "both in each second, 100@0 300@0 301@1 101@1 302@2 102@2, 0",
    "the higher first in each second, 300@0 100@0 301@1 101@1 302@2 102@2, 0",
    "each loses one, 100@0 300@1 101@2 301@3 103@4 303@5 104@6 304@7, 2"
  })
  void twoNumberingsOfOnePortLackOnlyWhatEachHasLost(String history, String arrivals, int lost) {
    for (String arrival : arrivals.split(" ", -1)) {
      int number = Integer.parseInt(arrival.split("@", -1)[0]);
      int second = Integer.parseInt(arrival.split("@", -1)[1]);
      decode(1, version9(NOON + second, number, 0, version9FlowSets(Map.of(1, 60))));
      decode(1, flows(NOON + second, 2 * number, 2));
    }
    assertThat(gaps())
        .as(history)
        .hasSize(2 * lost)
        .allMatch(gap -> gap.records() == null || gap.records() == 2);
  }

  @Test
  void aLossThatEndsAtTheNextNumberOfAnEarlierRunIsAGap() {
    int second = NOON;
    for (int number : new int[] {16, 18, 0, 2, 20, 22}) {
      decode(1, flows(second++, number, 2));
    }
    assertThat(gaps()).map(Gap::records).containsExactly(16L);
  }

  @Test
  void aGapReachesBackAsFarAsTheFlowsBeforeItBegan() {
    decode(1, ipfix(NOON, 0, 0, flowSets(Map.of(150, NOON - 300))));
    decode(1, flows(NOON + 10, 6, 1));
    decoder.reportGaps(0);
    assertThat(found.remarks).as("while the message may yet come").isEmpty();
    assertThat(gaps())
        .containsExactly(
            new Gap(null, 1_000L * (NOON - 300), 1_000L * (NOON + 10), GapCause.SEQUENCE_GAP, 5L));
  }

  @Test
  void softflowdCountsAMessagesOwnFlowsAndNoOptions() {
    int sent = 0;
    for (int count : new int[] {3, 9, 9, 1, -2, 5, 12}) {
      sent += Math.abs(count);
      if (count > 0) {
        decode(1, flows(NOON, sent, count));
        decode(1, ipfix(NOON, sent, 0, optionSets(Map.of(34, 1))));
      }
    }
    assertThat(gaps()).map(Gap::records).containsExactly(2L);
  }

  @Test
  void enginesDomainsAndDevicesAtOneAddressHaveTheirOwnNumbers() {
    for (int number = 0; number < 3; number++) {
      for (int each = 1; each <= 2; each++) {
        decode(1, version5(NOON, 500 * each + number, each, 1));
        decode(1, version9(NOON, 500 * each + number, each));
        decode(each, flows(NOON, 500 * each + number, 1));
      }
    }
    assertThat(gaps()).isEmpty();
  }

  @Test
  void oneDeviceMaySendFromSeveralPorts() {
    for (int number = 0; number < 9; number++) {
      decode(1 + number % 3, flows(NOON + number, number, 1));
    }
    assertThat(gaps()).isEmpty();
  }

  @Test
  void dataThatWaitsForItsTemplateIsMissingOnlyIfThatNeverComes() {
    decode(1, ipfix(NOON, 0, 0, Exports.set(300, new byte[] {1, 2, 3, 4})));
    decode(1, flows(NOON + 1, 4, 1));
    assertThat(gaps()).map(Gap::cause).containsExactly(GapCause.MISSING_TEMPLATE);
  }

  @Test
  void whatWasSentWhileTheCollectorWasStoppedIsAGap() {
    decode(1, flows(NOON, 0, 2));
    SavedTemplates saved = decoder.saveAll();
    decoder = new NetflowDecoder(found, _ -> {});
    decoder.restoreTemplates(saved);
    decode(1, flows(NOON + 60, 100, 2));
    assertThat(gaps()).map(Gap::records).containsExactly(98L);
  }

  private static byte[] flows(int seconds, int sequence, int count) {
    return ipfix(
        seconds,
        sequence,
        0,
        Collections.nCopies(count, flowSets(Map.of(1, 60))).toArray(byte[][]::new));
  }

  private void decode(int port, byte[] message) {
    decoder.decode("router", port, "test", ByteBuffer.wrap(message), 0);
  }

  private List<Gap> gaps() {
    decoder.finish();
    return found.remarks.stream().map(Gap.class::cast).toList();
  }
}
