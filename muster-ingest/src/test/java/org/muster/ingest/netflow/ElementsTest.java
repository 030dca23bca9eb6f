package org.muster.ingest.netflow;

import static java.util.stream.Collectors.joining;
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

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.schema.Direction;
import org.muster.core.schema.Flow;
import org.muster.ingest.Exports;
import org.muster.ingest.Findings;
import org.muster.ingest.Setting;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;

/** What each information element means for a row. Elements are given by their numbers at IANA. */
class ElementsTest {
  private final Findings found = new Findings();
  private NetflowDecoder decoder = new NetflowDecoder(found);
  private int sent;

  @ParameterizedTest
  @MethodSource("org.muster.ingest.netflow.ExportForms#all")
  void theLayoutsOfRealExportersAreRead(ExportForms.Form form) {
    decode(form.messages());
    assertThat(found.problems).isEmpty();
    assertThat(found.lines())
        .map(line -> line.replace("2027-01-04T", ""))
        .containsExactly(form.rows());
  }

  @Test
  void pmacctsSecondsAndMicrosecondsDateAFlow() {
    byte[] fields = words(256 << 16 | 4, 8 << 16 | 4, 12 << 16 | 4, 154 << 16 | 16, 155 << 16 | 16);
    byte[] record = words(1, 2, 0, NOON - 1_200, 0, 7_000, 0, NOON - 1_190, 0, 7_000);
    decode(ipfix(NOON, 0, 0, set(2, fields), set(256, record)));
    assertThat(flows().map(flow -> flow.timeMillis() - 1_000L * NOON + " " + flow.durationMillis()))
        .containsExactly("-1199993 10000");
  }

  @Test
  void aSampledFrameIsOnePacketAndOneThatIsNotIpSpoilsNoOther() {
    String macs = "00".repeat(12);
    String tcp = "c35101bb" + "00".repeat(8) + "5002";
    String frames =
        Stream.of(
                macs + "0806" + "0001",
                macs + "810000070800" + "450004b0000140003c060000c0000201c000020a" + tcp,
                macs
                    + "86dd"
                    + "600000000064063c"
                    + "00".repeat(15)
                    + "01"
                    + "00".repeat(15)
                    + "02"
                    + tcp)
            .map(frame -> "05ee%02x%s".formatted(frame.length() / 2, frame))
            .collect(joining());
    decode(
        Exports.ipfix(
            NOON,
            0,
            0,
            Exports.set(2, Exports.words(256 << 16 | 2, 312 << 16 | 2, 315 << 16 | 0xffff)),
            Exports.set(256, HexFormat.of().parseHex(frames))));
    assertThat(found.problems).isEmpty();
    assertThat(found.lines())
        .satisfiesExactly(
            line -> assertThat(line).contains(",192.0.2.1,192.0.2.10,50001,443,6,1,1200,2,"),
            line -> assertThat(line).contains(",::1,::2,50001,443,6,1,140,2,"));
  }

  @Test
  void aVersion5MessageThatClaimsTooManyRecordsIsMalformed() {
    decode(Exports.version5(NOON, 0, 0, 31));
    assertThat(found.rows).isEmpty();
    assertThat(found.problems).singleElement().asString().endsWith("(bad_value)");
  }

  @ParameterizedTest
  @CsvSource({
    "352=5000000 2=3500, 3500/5000000",
    "352=140 1=100 2=1, 1/100",
    "23=100 24=1, 1/100",
    "20=100 19=1, 1/100",
    "401=100 402=1, 1/100",
    "417=100 430=1, 1/100",
    "353=100 86=1, 1/100",
    "171=100 172=1, 1/100",
    "85=900 86=9 1=100 2=1, 1/100",
    "352=100 2=1 -352=700 -2=2, 1/100 back 2/700",
    "224=1500, 1/1500",
    "191=60, 1/100",
    "312=64, 1/64",
    "224=60 1=900 2=9, 9/900"
  })
  void everyStandardCountIsRead(String record, String counts) {
    decode(ipfix(NOON, 0, 0, flowSets(fields(record))));
    assertThat(counts()).isEqualTo(counts);
  }

  @ParameterizedTest
  @CsvSource({
    "1=900 2=10 23=5000000 24=3500, 10/900 back 3500/5000000",
    "1=5000000 2=3500 23=900 24=10, 3500/5000000 back 10/900",
    "1=70 2=1 23=500 24=1, 1/70 back 1/500",
    "1=700 2=7 23=800 24=6, 7/700 back 6/800",
    "1=900 2=10 23=900 24=10, 10/900",
    "1=900 2=10 23=0 24=0, 10/900",
    "1=0 2=0 23=900 24=10 61=1, 10/900",
    "1=0 2=0 23=900 24=10, back 10/900"
  })
  void inVersion9TheOutCountersAreTheReplyUnlessTheyRepeatTheOthers(String record, String counts) {
    decode(version9(NOON, 0, 0, version9FlowSets(fields(record))));
    assertThat(counts()).isEqualTo(counts);
  }

  @Test
  void inIpfixASmallerReplyIsHeldUntilMoreLeavesThanCame() {
    sendOutCounts(800);
    assertThat(counts()).isEqualTo("0/900");
    assertThat(found.held).map(HeldRecord::cause).containsExactly(HoldCause.POSSIBLE_REPLY);

    restart();
    sendOutCounts(5_000, 700);
    assertThat(counts()).isEqualTo("0/900 0/900 back 0/5000 back 0/800 0/900 back 0/700");
    assertThat(found.held).isEmpty();
  }

  @Test
  void aTemplateThatHasShownAReplyGivesEqualOnesTooAlsoAfterARestart() {
    sendOutCounts(0);
    long before = decoder.templateChanges();
    sendOutCounts(5_000);
    assertThat(decoder.templateChanges()).isGreaterThan(before);
    restart();
    sendOutCounts(900);
    assertThat(counts()).isEqualTo("0/900 0/900 back 0/5000 0/900 back 0/900");
  }

  @Test
  void inVersion9WhatATunnelExplainsIsHeld() {
    for (int out : new int[] {1_240, 760}) {
      decode(version9(NOON, sent++, 0, version9FlowSets(Map.of(1, 1_000, 2, 10, 23, out, 24, 10))));
    }
    assertThat(counts()).isEqualTo("10/1000 10/1000");
    assertThat(found.held).map(HeldRecord::cause).hasSize(2).containsOnly(HoldCause.POSSIBLE_REPLY);
  }

  @Test
  void aBareSynOutweighsTheOrderOfATwoWayRecord() {
    decode(ipfix(NOON, 0, 0, flowSets(Map.of(1, 0, 2, 0, 6, 0, -1, 40, -2, 1, -6, 2))));
    assertThat(counts()).isEqualTo("back 1/40");
    assertThat(flows().map(Flow::reply)).containsExactly(false);
  }

  @Test
  void softflowdsTwoWayRecordsDoNotSayWhoBegan() {
    byte[] fields =
        HexFormat.of()
            .parseHex(
                "01000009"
                    + "00080004000c0004"
                    + "0001000400020004"
                    + "00040001"
                    + "00060001"
                    + "8001000400007279"
                    + "8002000400007279"
                    + "8005000100007279");
    byte[] record =
        Bytes.concat(words(1, 2, 900, 9), new byte[] {6, 27}, words(500, 5), new byte[1]);
    decode(ipfix(NOON, 0, 0, set(2, fields), set(256, record)));
    assertThat(counts()).isEqualTo("9/900 back 5/500");
    assertThat(flows().map(Flow::reply)).containsOnlyNulls();
  }

  @Test
  void aTemplateWithNothingOfIpIsSkipped() {
    Map<Integer, Integer> arp = Map.of(256, 0x806, 2, 1);
    decode(ipfix(NOON, 0, 0, Exports.template(2, arp), Exports.data(256, arp)));
    assertThat(flows()).isEmpty();
    assertThat(found.skipped).isOne();
  }

  @Test
  void inVersion9AnyReplyShowsThatEqualCountsAreNoRepeat() {
    for (int out : new int[] {500, 900}) {
      decode(version9(NOON, 0, 0, version9FlowSets(Map.of(1, 900, 23, out))));
    }
    assertThat(counts()).isEqualTo("0/900 back 0/500 0/900 back 0/900");
  }

  @Test
  void aReplyShowsNothingAboutAnotherDomainOrLayout() {
    sendOutCounts(800);
    decode(ipfix(NOON, 0, 1, flowSets(Map.of(1, 900, 23, 5_000))));
    decode(ipfix(NOON, 0, 0, flowSets(Map.of(1, 900, 23, 5_000, 10, 1))));
    assertThat(found.held).hasSize(1);
  }

  @Test
  void aJumboPacketThatLeavesInFragmentsIsNoReply() {
    decode(ipfix(NOON, 0, 0, flowSets(fields("1=9000 2=1 23=9120 24=7"))));
    assertThat(counts()).isEqualTo("1/9000");
  }

  @ParameterizedTest
  @CsvSource({"20000, 0", "20001, 1"})
  void equalRepliesThatFindNoRoomAreAGapAtOnce(int equal, int gaps) {
    decoder = new NetflowDecoder(found, _ -> {});
    for (int i = 0; i < equal; i++) {
      sendOutCounts(900);
    }
    assertThat(found.gaps()).hasSize(gaps);
    assertThat(found.lacked).containsExactly(Setting.OUT_COUNTERS);
    restartCollector();
    sendOutCounts(5_000, 5_000);
    assertThat(found.rows.size()).isEqualTo(equal + 20_004);
    assertThat(found.remarks).filteredOn(Gap.class::isInstance).hasSize(gaps);
  }

  @Test
  void repliesThatTheLastReleaseDroppedAreAGapUnlessTheyAreSaidToBeRepeats() {
    sendOutCounts(900);
    long template = Long.parseUnsignedLong(found.held.getFirst().subject(), 16);
    SavedTemplates former =
        SavedTemplates.newBuilder()
            .addEqualRepliesLost(template)
            .putEqualCountsSince(template, 7)
            .build();
    for (String setting : List.of("out_counters=repeat", "")) {
      decoder = new NetflowDecoder(found, _ -> {});
      decoder.restoreTemplates(former);
      restartCollector();
      decoder.use(Findings.stating(setting));
      assertThat(found.gaps()).isEmpty();
      sendOutCounts(900, 900);
    }
    assertThat(found.gaps()).containsExactly(GapCause.HELD_AREA_FULL);
  }

  @ParameterizedTest
  @CsvSource({
    "reply, 0/900 0/900 0/900 back 0/900 back 0/900 back 0/800 0/900 back 0/5000, 0",
    "repeat, 0/900 0/900 0/900 0/900, 2",
    "same_flow, 0/900 0/900 0/900 0/900, 0"
  })
  void theSettingForOutCountersDecidesAndSettlesWhatIsHeld(
      String meaning, String counts, int held) {
    sendOutCounts(900, 800);
    decoder.use(Findings.stating("out_counters=" + meaning));
    sendOutCounts(900, 5_000);
    assertThat(counts()).isEqualTo(counts);
    assertThat(found.held).hasSize(held);
  }

  @Test
  void anEqualReplyIsStoredHoweverManyComeBeforeTheProof() {
    restartCollector();
    decoder.use(Findings.stating("out_counters=reply"));
    for (int i = 0; i < 20_001; i++) {
      sendOutCounts(900);
    }
    sendOutCounts(5_000);
    assertThat(found.rows.size()).isEqualTo(2 * 20_002);
  }

  private void restartCollector() {
    SavedTemplates saved = decoder.saveTemplates();
    decoder = new NetflowDecoder(found, _ -> {});
    decoder.restoreTemplates(saved);
  }

  @Test
  void anEqualReplyOutlastsARestart() {
    restartCollector();
    sendOutCounts(900);
    restartCollector();
    sendOutCounts(5_000);
    assertThat(found.rows).hasSize(4);
  }

  @Test
  void aCollectorAddsEarlierEqualRepliesOnceTheirTemplateShowsAnother() {
    decoder = new NetflowDecoder(found, _ -> {});
    sendOutCounts(900);
    decode(version9(NOON, 0, 0, version9FlowSets(Map.of(1, 70, 23, 70))));
    assertThat(counts()).isEqualTo("0/900 0/70");
    assertThat(found.held).map(HeldRecord::cause).containsOnly(HoldCause.EQUAL_COUNTS);
    sendOutCounts(5_000, 6_000);
    assertThat(counts()).isEqualTo("0/900 0/70 0/900 back 0/5000 back 0/900 0/900 back 0/6000");
  }

  @Test
  void inIpfixALoneReplyBeforeAnyOtherIsStoredWithADoubt() {
    decode(ipfix(NOON, 0, 0, flowSets(Map.of(1, 0, 23, 900))));
    assertThat(counts()).isEqualTo("0/900");
    assertThat(found.gaps()).containsExactly(GapCause.ASSUMED_DIRECTION);
  }

  @ParameterizedTest
  @CsvSource({"1 2", "8 4 5 9", "16 10 6 7 11 17"})
  void aNatSessionCountsOnce(String events) {
    for (String event : events.split(" ", -1)) {
      decode(ipfix(NOON, 0, 0, flowSets(fields("230=" + event))));
    }
    assertThat(found.rows).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"4", "5", "1000"})
  void messagesThatAreFilledWithZerosAreReadBackToBack(int zeros) {
    byte[] filler = new byte[zeros];
    decode(
        Bytes.concat(
            version9(NOON, 0, 0, version9FlowSets(Map.of(1, 60))),
            filler,
            version9(NOON, 1, 0, version9FlowSets(Map.of(1, 70))),
            filler));
    assertThat(counts()).isEqualTo("0/60 0/70");
    assertThat(found.problems).isEmpty();
  }

  @Test
  void aFirewallThatSendsOrdinaryDeltasKeepsItsUpdates() {
    for (String record : List.of("233=1 1=60", "233=5 1=1000", "233=2 1=40")) {
      decode(ipfix(NOON, 0, 0, flowSets(fields(record))));
    }
    assertThat(found.sum(Flow::bytes)).isEqualTo(1100);
  }

  @Test
  void anyTwoOfStartEndAndDurationDateAFlow() {
    long start = 1_000L * (NOON - 660);
    long end = start + 60_000;
    long ntpEnd = (NOON - 600 + 2_208_988_800L) << 32;
    List<Map<Integer, Number>> records =
        List.of(
            Map.of(153, end, 161, 60_000),
            Map.of(151, NOON - 600, 162, 60_000_000),
            Map.of(155, ntpEnd, 161, 60_000),
            Map.of(159, 600_000_000, 161, 60_000),
            Map.of(160, start - 5, 21, 60_005, 161, 60_000),
            Map.of(152, start, 162, 60_000_000),
            Map.of(152, start, 151, NOON - 600),
            Map.of(154, ntpEnd - (60L << 32), 155, ntpEnd),
            Map.of(322, NOON - 600, 161, 60_000),
            Map.of(325, ntpEnd, 161, 60_000),
            Map.of(359, start, 360, end));
    records.forEach(record -> decode(ipfix(NOON, 0, 0, flowSets(record))));
    assertThat(flows().map(flow -> flow.timeMillis() + " " + flow.durationMillis()))
        .hasSameSizeAs(records)
        .containsOnly(start + " 60000");
  }

  @Test
  void aRateMayBeARatioOfTimesOrAProbability() {
    decode(
        ipfix(
            NOON,
            0,
            0,
            flowSets(Map.of(307, 100, 308, 9_900)),
            flowSets(Map.of(311, Double.doubleToLongBits(0.01))),
            flowSets(Map.of(311, Float.floatToIntBits(0.01f)))));
    assertThat(flows().map(Flow::sampling)).containsExactly(100, 100, 100);
  }

  @Test
  void theNarrowestSamplingRateAppliesAlsoAfterARestart() {
    decode(ipfix(NOON, 0, 0, flowSets(fields("1=1"))));
    for (String options :
        List.of("149=0 34=10", "10=3 34=100", "302=7 305=1 306=999", "145=300 34=77")) {
      decode(ipfix(NOON, 0, 0, optionSets(fields(options))));
    }
    restart();
    for (String record : List.of("10=4", "10=3", "10=3 302=7", "302=7 34=5")) {
      decode(ipfix(NOON, 0, 0, flowSets(fields("1=1 " + record))));
    }
    decode(ipfix(NOON, 0, 0, optionSets(fields("145=256 34=20")), flowSets(fields("1=1"))));
    assertThat(flows().map(Flow::sampling)).containsExactly(null, 10, 100, 1000, 5, 20);
    assertThat(flows().map(Flow::bytes)).containsOnly(1L);
  }

  @Test
  void aSamplerOfAnotherDomainAppliesUnlessTheDomainsDisagree() {
    decode(version9(NOON, 0, 7, version9OptionSets(Map.of(48, 3, 50, 512))));
    restart();
    decode(
        version9(NOON, 0, 768, version9FlowSets(Map.of(48, 3)), version9FlowSets(Map.of(48, 4))));
    decode(
        version9(
            NOON,
            0,
            8,
            version9OptionSets(Map.of(48, 3, 50, 64)),
            version9FlowSets(Map.of(48, 3))));
    decode(version9(NOON, 1, 768, version9FlowSets(Map.of(48, 3))));
    assertThat(flows().map(Flow::sampling)).containsExactly(512, null, 64, null);
  }

  @Test
  void replyIsSetOnlyWhereTheRecordShowsWhoBegan() {
    for (String record : List.of("6=2", "6=27", "6=27 239=1", "6=27 239=2", "6=27 239=3")) {
      decode(ipfix(NOON, 0, 0, flowSets(fields("1=1 " + record))));
    }
    assertThat(flows().map(Flow::reply)).containsExactly(false, null, false, true, null);
    assertThat(flows().map(Flow::direction))
        .containsExactly(null, null, null, null, Direction.INBOUND);
  }

  @Test
  void optionsMaySayWhoTheSourceOfATwoWayRecordIs() {
    decode(ipfix(NOON, 0, 0, optionSets(fields("149=0 239=2"))));
    restart();
    for (String record : List.of("1=9 -1=5", "1=9 -1=5 239=1", "1=9")) {
      decode(ipfix(NOON, 0, 0, flowSets(fields(record))));
    }
    assertThat(flows().map(Flow::reply)).containsExactly(true, false, false, true, null);
  }

  private void sendOutCounts(int... bytes) {
    for (int out : bytes) {
      decode(ipfix(NOON, sent++, 0, flowSets(Map.of(1, 900, 23, out))));
    }
  }

  private void restart() {
    SavedTemplates saved = decoder.saveTemplates();
    decoder = new NetflowDecoder(found);
    decoder.restoreTemplates(saved);
  }

  private void decode(byte[] messages) {
    decoder.decode("router", 1, "test", ByteBuffer.wrap(messages), 0);
  }

  private Stream<Flow> flows() {
    assertThat(found.problems).isEmpty();
    return found.rows.stream().map(Flow.class::cast);
  }

  private String counts() {
    return String.join(
        " ",
        flows()
            .map(
                flow ->
                    (flow.source().toString().equals("0.0.0.2") ? "back " : "")
                        + flow.packets()
                        + "/"
                        + flow.bytes())
            .toList());
  }

  private static Map<Integer, Integer> fields(String pairs) {
    Map<Integer, Integer> fields = new HashMap<>();
    Splitter.on(' ')
        .withKeyValueSeparator('=')
        .split(pairs)
        .forEach((element, value) -> fields.put(Integer.valueOf(element), Integer.valueOf(value)));
    return fields;
  }
}
