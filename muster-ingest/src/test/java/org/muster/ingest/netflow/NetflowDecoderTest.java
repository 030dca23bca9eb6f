package org.muster.ingest.netflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.Direction;
import org.muster.core.schema.Flow;
import org.muster.core.testing.ExpectedFailure;
import org.muster.ingest.Findings;

/** What the sample files do not show, in IPFIX messages that are made for the purpose. */
class NetflowDecoderTest {
  // The numbers of information elements.
  private static final int BYTES = 1;
  private static final int PROTOCOL = 4;
  private static final int FLAGS = 6;
  private static final int SOURCE = 8;
  private static final int INTERFACE = 10;
  private static final int DESTINATION = 12;
  private static final int OUTPUT_INTERFACE = 14;
  private static final int END_UPTIME = 21;
  private static final int START_UPTIME = 22;
  private static final int SAMPLING_INTERVAL = 34;
  private static final int VLAN = 58;
  private static final int FLOW_DIRECTION = 61;
  private static final int TOTAL_BYTES = 85;
  private static final int END_REASON = 136;
  private static final int FLOW_ID = 148;
  private static final int DOMAIN = 149;
  private static final int START_SECONDS = 150;
  private static final int END_SECONDS = 151;
  private static final int DURATION = 161;
  private static final int FIREWALL_EVENT = 233;
  private static final int BIFLOW_DIRECTION = 239;
  private static final int SELECTOR = 302;
  private static final int PACKETS_SAMPLED = 305;
  private static final int PACKETS_PASSED_OVER = 306;

  private static final int START = 1_799_000_000;

  private final Findings found = new Findings();
  private NetflowDecoder decoder = new NetflowDecoder(found);
  private int exportSeconds = START + 60;
  private int sequence;
  private int port = 1;
  private final Map<Integer, Integer> sequences = new HashMap<>();

  @Test
  void runningTotalsCountEachByteOnce() {
    flow(Map.of(TOTAL_BYTES, 100, END_REASON, 2));
    flow(Map.of(TOTAL_BYTES, 7, END_REASON, 2, START_SECONDS, START + 1));
    flow(Map.of(TOTAL_BYTES, 250, END_REASON, 2));
    flow(Map.of(TOTAL_BYTES, 250, END_REASON, 2));
    flow(Map.of(TOTAL_BYTES, 300, END_REASON, 3));
    assertThat(flows().map(Flow::bytes)).containsExactly(100L, 7L, 150L, 50L);
  }

  @Test
  void runningTotalsGoOnAfterAnOrderlyStop() {
    flow(Map.of(TOTAL_BYTES, 1000));
    restartFrom(decoder.saveAll());
    flow(Map.of(TOTAL_BYTES, 1100));
    assertThat(flows().map(Flow::bytes)).containsExactly(1000L, 100L);
  }

  @Test
  void afterACrashAnOlderFlowsFirstTotalIsReportedAndNotCounted() {
    flow(Map.of(TOTAL_BYTES, 1000));
    restartFrom(decoder.saveTemplates());
    restartFrom(decoder.saveAll());
    flow(Map.of(TOTAL_BYTES, 1100));
    flow(Map.of(TOTAL_BYTES, 1120));
    flow(Map.of(TOTAL_BYTES, 3, START_SECONDS, exportSeconds));
    assertThat(found.sum(Flow::bytes)).isEqualTo(1000 + 20 + 3);
    assertThat(found.problems).singleElement().asString().endsWith("(ambiguous)");
  }

  @Test
  void aFlowThatAFloodPushedOutIsNotCountedAgain() {
    flow(Map.of(TOTAL_BYTES, 1000));
    for (int other = 0; other < 70_000; other++) {
      flow(Map.of(TOTAL_BYTES, 1, SOURCE, 100 + other));
    }
    flow(Map.of(TOTAL_BYTES, 1100));
    assertThat(found.sum(Flow::bytes)).isEqualTo(1000 + 70_000);
    assertThat(found.problems).hasSize(1);
  }

  @Test
  void aTotalThatComesOutOfOrderAddsNothing() {
    flow(Map.of(TOTAL_BYTES, 1100));
    exportSeconds--;
    flow(Map.of(TOTAL_BYTES, 1000));
    exportSeconds += 2;
    flow(Map.of(TOTAL_BYTES, 1200));
    assertThat(flows().map(Flow::bytes)).containsExactly(1100L, 100L);
  }

  @Test
  void aTotalThatItsFlowsEndHasOvertakenAddsNothing() {
    flow(Map.of(TOTAL_BYTES, 1100, END_REASON, 3));
    exportSeconds--;
    flow(Map.of(TOTAL_BYTES, 1000, END_REASON, 2));
    assertThat(flows().map(Flow::bytes)).containsExactly(1100L);
  }

  @Test
  void totalsWithoutAStartAreToldApartByTheirEnds() {
    for (int[] report : new int[][] {{100, 2}, {250, 2}, {300, 3}, {400, 1}}) {
      flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, report[0], END_REASON, report[1]));
      exportSeconds += 60;
    }
    assertThat(flows().map(Flow::bytes)).containsExactly(100L, 150L, 50L, 400L);
  }

  @Test
  void totalsWithoutAStartOrAReasonAreNotCountedTwice() {
    for (int[] report : new int[][] {{100, 60}, {250, 60}, {40, 7_200}, {70, 60}}) {
      flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, report[0]));
      exportSeconds += report[1];
    }
    assertThat(found.sum(Flow::bytes)).isEqualTo(250 + 40 + 70);
    assertThat(found.problems).singleElement().asString().endsWith("(ambiguous)");
  }

  @Test
  void afterACrashATotalWithoutAStartIsNotCountedAgain() {
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1000, END_REASON, 2));
    restartFrom(decoder.saveTemplates());
    exportSeconds += 60;
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1100, END_REASON, 2));
    assertThat(found.sum(Flow::bytes)).isEqualTo(1000);
  }

  @Test
  void aLongFlowIsKnownThoughItsStartMovesALittle() {
    for (int report = 0; report < 4; report++) {
      report(report % 2, exportSeconds - START, 1000 + report, Map.of(INTERFACE, 1));
      exportSeconds += 60;
      restartFrom(decoder.saveAll());
    }
    assertThat(flows().map(Flow::bytes)).containsExactly(1000L, 1L, 1L, 1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {INTERFACE, OUTPUT_INTERFACE, FLOW_DIRECTION, FLOW_ID})
  void aFlowThatTwoInterfacesReportCountsForEach(int element) {
    int pairs = 0;
    for (int pause : new int[] {0, 2, 15}) {
      for (int later = 0; later < 2; later++, pairs++) {
        for (int report = 0; report < 4; report++) {
          int side = report % 2;
          Map<Integer, Integer> fields = Map.of(element, side, SOURCE, 100 + pairs);
          report(side * later, exportSeconds - START, 1000 + 1000 * (report / 2), fields);
          exportSeconds += side == 0 ? pause : 60;
        }
      }
    }
    assertThat(flows().map(Flow::bytes)).hasSize(4 * pairs).containsOnly(1000L);
  }

  @Test
  void twoFlowsThatAreReportedTogetherNeedNoInterfaces() {
    report(0, 60, 1000, Map.of());
    report(1, 60, 1000, Map.of());
    assertThat(flows().map(Flow::bytes)).containsExactly(1000L, 1000L);
  }

  /** These may be one quiet flow whose start has moved, or the flows of two interfaces. */
  @ParameterizedTest(name = "{0} seconds apart, with starts {1} and ends {2} apart")
  @CsvSource({"2, 1, 0", "5, 1, 0", "15, 1, 0", "60, 1, 0", "2, 1, 2", "0, 0, 0"})
  void withoutInterfacesReportsThatMayBeOfOneFlowCountOnceAndAreAmbiguous(
      int pause, int moved, int later) {
    report(0, 60, 1000, Map.of());
    exportSeconds += pause;
    report(moved, 60 + later, 1000 + later, Map.of());
    assertAmbiguous(1000 + later);
  }

  @ParameterizedTest(name = "every {0} seconds, and its end moves by {1}")
  @CsvSource({"60, 0, 10", "5, 5, 10", "5, 0, 10", "2, 0, 10", "0, 0, 148"})
  void aFlowWhoseStartMovesIsQuietOrOftenReported(int pause, int later, int element) {
    report(0, 60, 1000, Map.of(element, 1));
    exportSeconds += pause;
    report(1, 60 + later, 1000 + later, Map.of(element, 1));
    assertThat(flows().mapToLong(Flow::bytes).sum()).isEqualTo(1000 + later);
  }

  @Test
  void aFlowWhoseStartMovesMayHaveHadOnePacketAtItsFirstReport() {
    report(0, 0, 60, Map.of(INTERFACE, 1, END_REASON, 2));
    exportSeconds += 60;
    report(1, 100, 1000, Map.of(INTERFACE, 1, END_REASON, 3));
    assertThat(flows().map(Flow::bytes)).containsExactly(60L, 940L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0 0 1 1 2 2", "0 1 2 2 1 0", "2 2", "2 0 1 2"})
  void aDatagramThatArrivesTwiceAddsNothingThoughTheStartMoves(String arrivals) {
    for (String arrival : arrivals.split(" ", -1)) {
      int number = Integer.parseInt(arrival);
      sequence = number;
      exportSeconds = START + 60 + 60 * number;
      Map<Integer, Integer> fields = Map.of(INTERFACE, 1, END_REASON, number == 2 ? 3 : 2);
      report(number % 2, exportSeconds - START, 1000 + number, fields);
    }
    assertThat(flows().mapToLong(Flow::bytes).sum()).isEqualTo(1002);
  }

  /** Sends a total, with its start and its end in seconds after {@link #START}. */
  private void report(int start, int end, int total, Map<Integer, Integer> more) {
    Map<Integer, Integer> fields = new HashMap<>(more);
    fields.putAll(
        Map.of(START_SECONDS, START + start, END_SECONDS, START + end, TOTAL_BYTES, total));
    flow(fields);
  }

  @Test
  void aFlowThatSaysThatItGoesOnMayPauseForAnHour() {
    reportWithoutAStartEvery(3_600);
  }

  @Test
  void aLostHourlyReportDoesNotMakeATotalCountAgain() {
    for (int hours : new int[] {1, 2, 4}) {
      int before = hours == 4 ? 2 : 1;
      exportSeconds += before * 3_600;
      flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1000 * hours, END_REASON, 2));
    }
    assertThat(flows().map(Flow::bytes)).containsExactly(1000L, 1000L, 2000L);
  }

  @Test
  void aFlowThatSaysThatItGoesOnMayPauseForLong() {
    reportWithoutAStartEvery(18 * 3_600);
  }

  private void reportWithoutAStartEvery(int seconds) {
    for (int total = 1000; total <= 2000; total += 1000) {
      flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, total, END_REASON, 2));
      exportSeconds += seconds;
    }
    assertThat(flows().map(Flow::bytes)).containsExactly(1000L, 1000L);
  }

  @Test
  void aFlowWhoseLastReportWasLostIsNotTakenOffOneThatComesHoursLater() {
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1000, END_REASON, 2));
    sequence++;
    exportSeconds += 60;
    send(true, Map.of(DOMAIN, 0));
    exportSeconds += 8 * 3_600;
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1200, END_REASON, 3));
    assertThat(flows().map(Flow::bytes)).containsExactly(1000L, 1200L);
  }

  /** The lost message may have had the flow's end, or a report that it goes on. */
  @ParameterizedTest(name = "{0} minutes, and the reason is in element {1}")
  @CsvSource({"2, 136", "480, 136", "120, 0", "480, 0"})
  void aTotalWithoutAStartAfterLostMessagesCountsOnceAndIsAmbiguous(int minutes, int reason) {
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1000, reason, 2));
    sequence++;
    exportSeconds += 60 * minutes;
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1200, reason, 2));
    assertAmbiguous(1200);
  }

  @Test
  void aFlowIdTellsFlowsWithoutAStartApartWhateverIsLost() {
    for (int[] report : new int[][] {{1, 1000}, {2, 1200}, {1, 1100}}) {
      flow(Map.of(START_SECONDS, 0, FLOW_ID, report[0], TOTAL_BYTES, report[1]));
      sequence++;
      exportSeconds += 8 * 3_600;
    }
    assertThat(flows().map(Flow::bytes)).containsExactly(1000L, 1200L, 100L);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aFlowIsNotTakenOffOneThatBeganAtTheSameUptimeOfAnEarlierBoot(int reason) {
    for (int boot = 0; boot < 2; boot++, exportSeconds += 30_000, sequence = 0) {
      int start = 20_000 + (reason == 2 ? 300 * boot : 0);
      flow(
          Map.of(
              START_SECONDS,
              0,
              START_UPTIME,
              start,
              END_UPTIME,
              30_000,
              INTERFACE,
              1,
              END_REASON,
              reason,
              TOTAL_BYTES,
              456));
    }
    assertThat(flows().map(Flow::bytes)).containsExactly(456L, 456L);
  }

  @Test
  void aRetryThatIsReportedLaterIsAnotherFlow() {
    for (int second = 0; second < 2; second++, exportSeconds += 2) {
      report(second, second, 60, Map.of(INTERFACE, 1));
    }
    assertThat(flows().map(Flow::bytes)).containsExactly(60L, 60L);
  }

  @ParameterizedTest
  @ValueSource(ints = {OUTPUT_INTERFACE, FLOW_ID})
  void aFlowWhoseRouteOrIdChangesIsNotCountedAgain(int element) {
    for (int minute = 1; minute <= 3; minute++, exportSeconds += 60) {
      report(0, 60 * minute, 1000 * minute, Map.of(INTERFACE, 1, element, minute / 2));
    }
    assertAmbiguous(3000);
  }

  @ParameterizedTest(name = "element {0} changes; element {1} is {2}; start {3}; every {4} seconds")
  @CsvSource({
    "14, 10, 1, fixed, 10",
    "148, 10, 1, fixed, 10",
    "14, 10, 1, moved, 60",
    "14, 10, 1, none, 60",
    "14, 61, 1, fixed, 60",
    "14, 10, 0, fixed, 60",
    "10, 14, 1, fixed, 10",
    "10, 14, 1, none, 60"
  })
  void aBusyFlowWhoseInterfaceOrIdChangesCountsOnceAndIsAmbiguous(
      int changing, int other, int value, String start, int pause) {
    for (int number = 0; number < 3; number++, exportSeconds += pause) {
      int changed = number / 2;
      Map<Integer, Integer> fields =
          new HashMap<>(Map.of(changing, 1 + changed, other, value, END_REASON, 2 + changed));
      int total = 1000 + 1000 * number;
      if (start.equals("none")) {
        fields.putAll(Map.of(START_SECONDS, 0, TOTAL_BYTES, total));
        flow(fields);
      } else {
        report(start.equals("moved") ? changed : 0, exportSeconds - START, total, fields);
      }
    }
    assertAmbiguous(3000);
  }

  @Test
  void aBusyConnectionThatComesInOnTwoInterfacesCountsForEach() {
    for (int report = 0; report < 4; report++, exportSeconds += report == 2 ? 58 : 2) {
      int end = exportSeconds - START;
      report(0, end, 10 * end, Map.of(INTERFACE, 1 + report % 2, END_REASON, 2));
    }
    assertThat(flows().map(Flow::bytes)).containsExactly(600L, 620L, 600L, 600L);
  }

  @ParameterizedTest
  @CsvSource({"60, 1", "10, 0"})
  void anotherInputAfterOneReportIsAnotherFlowUnlessItComesLate(int pause, int doubts) {
    for (int side = 1; side <= 2; side++, exportSeconds += pause) {
      report(0, exportSeconds - START, 1000 * side, Map.of(INTERFACE, side, END_REASON, 2));
    }
    assertThat(found.sum(Flow::bytes)).isEqualTo(3000 - 1000 * doubts);
    assertThat(found.problems).hasSize(doubts);
  }

  @Test
  @ExpectedFailure("totals-without-a-start-counted-again")
  void aFlowWhoseInputChangesAfterItsFirstReportIsNotCountedAgain() {
    for (int side = 1; side <= 2; side++, exportSeconds += 60) {
      report(0, exportSeconds - START, 1000 * side, Map.of(INTERFACE, side));
    }
    assertAmbiguous(2000);
  }

  @Test
  @ExpectedFailure("totals-without-a-start-counted-again")
  void aFlowThatIsReroutedToAnotherVlanIsNotCountedAgain() {
    for (int report = 1; report <= 3; report++, exportSeconds += 60) {
      int side = report < 3 ? 1 : 2;
      report(
          0,
          exportSeconds - START,
          1000 * report,
          Map.of(INTERFACE, side, VLAN, side, END_REASON, 2));
    }
    assertThat(found.sum(Flow::bytes)).isEqualTo(3000);
  }

  @Test
  void aFlowWithoutAStartWhoseIdChangesIsNotCountedAgain() {
    for (int id = 1; id <= 2; id++, exportSeconds += 60) {
      flow(Map.of(START_SECONDS, 0, FLOW_ID, id, TOTAL_BYTES, 1000 * id, END_REASON, 2));
    }
    assertAmbiguous(2000);
  }

  @Test
  @ExpectedFailure("totals-without-a-start-counted-again")
  void twoUnnamedInterfacesThatReportTwoSecondsApartCountForEach() {
    for (int side = 0; side < 2; side++, exportSeconds += 2) {
      report(side, 60, 1000, Map.of());
    }
    assertThat(found.sum(Flow::bytes)).isEqualTo(2000);
  }

  @Test
  @ExpectedFailure("totals-without-a-start-counted-again")
  void aFlowWhoseLastReportWasLostIsNotTakenOffTheNextAfterHoursOfSilence() {
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1000, END_REASON, 2));
    sequence++;
    exportSeconds += 8 * 3_600;
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1200, END_REASON, 3));
    assertThat(found.sum(Flow::bytes)).isEqualTo(2200);
  }

  @Test
  void aConnectionThatIsSeenInTwoVlansCountsForEach() {
    for (int report = 0; report < 4; report++, exportSeconds += report == 2 ? 58 : 2) {
      int end = exportSeconds - START;
      report(0, end, 10 * end, Map.of(VLAN, 1 + report % 2, END_REASON, 2));
    }
    assertThat(flows().map(Flow::bytes)).containsExactly(600L, 620L, 600L, 600L);
  }

  @ParameterizedTest(name = "element {0}, with the reason {1}")
  @CsvSource({"58, 2", "58, 0", "10, 0"})
  void aConnectionOnTwoInputsCountsForEachThoughItsFirstReportIsLost(int element, int reason) {
    for (int report = 1; report < 6; report++, exportSeconds += report % 2 == 0 ? 58 : 2) {
      int total = 1000 * (1 + report / 2) + 20 * (report % 2);
      Map<Integer, Integer> fields = new HashMap<>(Map.of(element, 1 + report % 2));
      if (reason != 0) {
        fields.put(END_REASON, reason);
      }
      report(0, exportSeconds - START, total, fields);
    }
    assertThat(found.sum(Flow::bytes)).isEqualTo(6020);
    assertThat(found.problems).isEmpty();
  }

  @Test
  @ExpectedFailure("totals-without-a-start-counted-again")
  void aConnectionOnTwoInterfacesThatSaysThatItGoesOnMayLoseItsFirstReport() {
    aConnectionOnTwoInputsCountsForEachThoughItsFirstReportIsLost(INTERFACE, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {INTERFACE, VLAN})
  @ExpectedFailure("totals-without-a-start-counted-again")
  void aQuietFlowWhoseInputChangesIsNotCountedAgain(int element) {
    aQuietFlowWhoseLabelChangesIsNotCountedAgain(element);
  }

  @ParameterizedTest
  @ValueSource(ints = {OUTPUT_INTERFACE, FLOW_ID})
  void aQuietFlowWhoseLabelChangesIsNotCountedAgain(int element) {
    for (int label = 1; label <= 2; label++, exportSeconds += 60) {
      report(0, 50, 1000, Map.of(element, label));
    }
    assertAmbiguous(1000);
  }

  @ParameterizedTest(name = "the second report ends after {0} seconds, with {1} bytes")
  @CsvSource({"1, 60", "80, 1000"})
  void aShortFlowWhoseStartMayHaveMovedCountsInFullAndIsAmbiguous(int end, int total) {
    report(0, 0, 60, Map.of(INTERFACE, 1));
    exportSeconds += 60;
    report(1, end, total, Map.of(INTERFACE, 1));
    assertAmbiguous(60 + total);
  }

  @Test
  void anIdleFlowThatMayHaveResumedOnAnotherRouteCountsInFullAndIsAmbiguous() {
    report(0, 30, 1000, Map.of(OUTPUT_INTERFACE, 2, END_REASON, 1));
    exportSeconds += 140;
    report(0, 190, 3000, Map.of(OUTPUT_INTERFACE, 3, END_REASON, 3));
    assertAmbiguous(4000);
  }

  @Test
  void aReportOfTheOldRouteThatComesLateAddsNothing() {
    for (int number : new int[] {1, 3, 2}) {
      exportSeconds = START + 10 * number;
      report(0, 10 * number, 1000 * number, Map.of(OUTPUT_INTERFACE, 1 + number / 3));
    }
    assertThat(found.sum(Flow::bytes)).isEqualTo(3000);
  }

  @Test
  @ExpectedFailure("totals-without-a-start-counted-again")
  void aFlowWhoseInputChangesSoonAfterItsFirstReportIsNotCountedAgain() {
    anotherInputAfterOneReportIsAnotherFlowUnlessItComesLate(10, 1);
  }

  @Test
  void aFlowThatIsCopiedToTwoInterfacesCountsForEach() {
    for (int report = 0; report < 4; report++, exportSeconds += report == 2 ? 60 : 2) {
      Map<Integer, Integer> fields = Map.of(INTERFACE, 1, OUTPUT_INTERFACE, 2 + report % 2);
      report(0, exportSeconds - START, 1000 + 1000 * (report / 2), fields);
    }
    assertThat(flows().map(Flow::bytes)).containsExactly(1000L, 1000L, 1000L, 1000L);
  }

  @ParameterizedTest(name = "every {0} seconds, with element {1}")
  @CsvSource({"300, 161", "7200, 161", "7200, 0", "18000, 148"})
  void flowsWithoutAStartThatFollowEachOtherCountInFull(int pause, int element) {
    for (int flow = 1; flow <= 3; flow++, exportSeconds += pause) {
      flow(Map.of(START_SECONDS, 0, element, 10_000, TOTAL_BYTES, 100 * flow));
    }
    assertThat(flows().map(Flow::bytes)).containsExactly(100L, 200L, 300L);
  }

  @Test
  void equalFlowsThatHaveOnlyADurationCountInFullAndAreAmbiguous() {
    for (int flow = 0; flow < 2; flow++, exportSeconds += 64) {
      flow(Map.of(START_SECONDS, 0, DURATION, 0, TOTAL_BYTES, 76));
    }
    assertAmbiguous(152);
  }

  @Test
  @ExpectedFailure("totals-without-a-start-counted-again")
  void aConnectionOnTwoInterfacesThatAreNotNamedCountsForEach() {
    for (int side = 0; side < 2; side++, exportSeconds += 15) {
      report(side, 60, 1000, Map.of());
    }
    assertThat(found.sum(Flow::bytes)).isEqualTo(2000);
  }

  @Test
  @ExpectedFailure("totals-without-a-start-counted-again")
  void aQuietFlowThatHasOnlyADurationIsNotCountedAgain() {
    for (int report = 0; report < 2; report++, exportSeconds += 60) {
      flow(Map.of(START_SECONDS, 0, DURATION, 10_000, TOTAL_BYTES, 1000));
    }
    assertAmbiguous(1000);
  }

  @Test
  void aFlowWithoutAStartIsNotCountedAgainHoursAfterACrash() {
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1000, END_REASON, 2));
    restartFrom(decoder.saveTemplates());
    restartFrom(decoder.saveTemplates());
    flow(Map.of(SOURCE, 7, START_SECONDS, exportSeconds, TOTAL_BYTES, 1));
    for (int total = 2000; total <= 2100; total += 100) {
      exportSeconds += 2 * 3_600;
      flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, total, END_REASON, 2));
    }
    assertAmbiguous(1000 + 1 + 100);
  }

  private void assertAmbiguous(long bytes) {
    assertThat(found.sum(Flow::bytes)).isEqualTo(bytes);
    assertThat(found.problems).singleElement().asString().endsWith("(ambiguous)");
  }

  @Test
  void anExportersBootTimeIsKeptAcrossARestartUntilItsFlowsContradictIt() {
    announceBoot(START - 5 * 86_400);
    restartFrom(decoder.saveTemplates());
    for (int uptime : new int[] {5 * 86_400_000 - 240_000, 40_000}) {
      flow(Map.of(START_SECONDS, 0, START_UPTIME, uptime, END_UPTIME, uptime + 1_000, BYTES, 1));
    }
    assertThat(flows().map(flow -> flow.timeMillis() / 1_000 - START)).containsExactly(-240L, 59L);
  }

  @Test
  @ExpectedFailure("ipfix-boot-time-was-forgotten-or-stale")
  void aFlowThatComesBeforeItsExportersNewBootTimeIsDatedByThat() {
    announceBoot(START - 5 * 86_400);
    flow(Map.of(START_SECONDS, 0, START_UPTIME, 40_000, END_UPTIME, 41_000, BYTES, 1));
    announceBoot(START);
    assertThat(found.sum(Flow::timeMillis) / 1_000 - START).isEqualTo(40);
  }

  @ParameterizedTest(name = "the next boot time is {0} seconds after the start of the test")
  @CsvSource({"0, 1", "-432000, 0", "60, 0", "100, 0"})
  void flowsThatWereDatedWithoutTheirExportersNewBootTimeAreReported(int boot, int reports) {
    announceBoot(START - 5 * 86_400);
    flow(Map.of(START_SECONDS, 0, START_UPTIME, 40_000, END_UPTIME, 41_000, BYTES, 1));
    announceBoot(START + boot);
    announceBoot(START + boot);
    assertThat(found.problems).hasSize(reports).allMatch(text -> text.contains("dated wrongly"));
  }

  private void announceBoot(int seconds) {
    long millis = 1_000L * seconds;
    decoder.decode("router", 1, "test", message(3, 257 << 16 | 1, 1 << 16 | 160, 8 << 16), 0);
    decoder.decode("router", 1, "test", message(257, (int) (millis >> 32), (int) millis), 0);
  }

  @Test
  void exportersAtOneAddressKeepTheirOwnTemplates() {
    decoder.decode(
        "router", 1, "test", message(2, 256 << 16 | 3, 8 << 16 | 4, 12 << 16 | 4, 1 << 16 | 4), 0);
    decoder.decode(
        "router", 2, "test", message(2, 256 << 16 | 3, 1 << 16 | 4, 8 << 16 | 4, 12 << 16 | 4), 0);
    restartFrom(decoder.saveTemplates());
    for (int from = 1; from <= 3; from++) {
      decoder.decode("router", from, "test", message(256, 10, 20, 30), 0);
    }
    assertThat(flows().map(Flow::bytes)).containsExactly(30L, 10L, 10L);
  }

  @Test
  void exportersAtOneAddressKeepTheirOwnRatesAndBootTimes() {
    for (int from = 1; from <= 2; from++) {
      long boot = 1_000L * (START - 600 * from);
      decoder.decode("router", from, "test", message(3, 257 << 16 | 1, 1 << 16 | 160, 8 << 16), 0);
      decoder.decode("router", from, "test", message(257, (int) (boot >> 32), (int) boot), 0);
      speakFrom(from);
      send(true, Map.of(DOMAIN, 0, SAMPLING_INTERVAL, 10 * from));
    }
    restartFrom(decoder.saveTemplates());
    for (int from = 1; from <= 3; from++) {
      speakFrom(from);
      flow(Map.of(START_SECONDS, 0, START_UPTIME, 1_000, BYTES, 1));
    }
    assertThat(flows().map(flow -> flow.sampling() + " " + (flow.timeMillis() / 1_000 - START)))
        .containsExactly("10 -599", "20 -1199", "20 -1199");
  }

  @Test
  void anExporterThatAnnouncesNoRateDoesNotGetItsNeighbours() {
    for (int from : new int[] {1, 2, 1}) {
      speakFrom(from);
      send(true, from == 1 ? Map.of(DOMAIN, 0, SAMPLING_INTERVAL, 10) : Map.of(DOMAIN, 0));
    }
    restartFrom(decoder.saveTemplates());
    speakFrom(2);
    flow(Map.of(BYTES, 1));
    assertThat(flows().map(Flow::sampling)).singleElement().isNull();
  }

  @Test
  void flowsThatGotANeighboursRateAreReportedOnceTheTwoAreToldApart() {
    send(true, Map.of(DOMAIN, 0, SAMPLING_INTERVAL, 10));
    for (int from : new int[] {2, 1, 2, 1, 2}) {
      speakFrom(from);
      flow(Map.of(BYTES, 1));
    }
    assertThat(found.rows).hasSize(5);
    assertThat(found.problems).singleElement().asString().contains("sampling rate of another");
  }

  @ParameterizedTest
  @CsvSource({"10, 0", "20, 1"})
  void aBorrowedRateIsReportedIfThePortAnnouncesAnother(int rate, int reports) {
    send(true, Map.of(DOMAIN, 0, SAMPLING_INTERVAL, 10));
    speakFrom(2);
    flow(Map.of(BYTES, 1));
    send(true, Map.of(DOMAIN, 0, SAMPLING_INTERVAL, rate));
    flow(Map.of(BYTES, 1));
    assertThat(found.problems).hasSize(reports);
  }

  @Test
  @ExpectedFailure("exporters-at-one-address-were-mixed")
  void aSecondExportersFirstFlowDoesNotGetItsNeighboursRate() {
    send(true, Map.of(DOMAIN, 0, SAMPLING_INTERVAL, 10));
    speakFrom(2);
    flow(Map.of(BYTES, 1));
    assertThat(flows().map(Flow::sampling)).singleElement().isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {800, 1000, 1200})
  void exportersAtOneAddressKeepTheirOwnTotals(int other) {
    for (int round = 0; round < 4; round++, exportSeconds += 60) {
      for (int from = 1; from <= 2; from++) {
        speakFrom(from);
        flow(Map.of(INTERFACE, 1, TOTAL_BYTES, (from == 1 ? 1000 : other) + 500 * round));
      }
    }
    assertThat(found.sum(Flow::bytes)).isEqualTo(2500 + other + 1500);
  }

  @Test
  void anExporterWhosePortChangesKeepsItsTotals() {
    for (int from : new int[] {1, 2, 3, 1, 2}) {
      port = from;
      exportSeconds += 60;
      flow(Map.of(TOTAL_BYTES, exportSeconds - START));
    }
    assertThat(flows().mapToLong(Flow::bytes).sum()).isEqualTo(exportSeconds - START);
  }

  /** Each message is given by its number, and by a letter for its port. */
  @ParameterizedTest
  @ValueSource(strings = {"0a 1b 2a 4b 5a 6b 7a", "0a 1b 2c 4b 5c 6a 7b", "0a 1a 3b 2a 4b 5b 7b"})
  void aLostOrLateMessageDoesNotMakeTwoExportersOfOnesPorts(String arrivals) {
    for (String arrival : arrivals.split(" ", -1)) {
      sequence = arrival.charAt(0) - '0';
      port = arrival.charAt(1);
      exportSeconds = START + 60 + 60 * sequence;
      flow(Map.of(INTERFACE, 1, TOTAL_BYTES, 1000 + 1000 * sequence));
    }
    assertThat(found.sum(Flow::bytes)).isEqualTo(8000);
  }

  @Test
  void aTotalFromANewPortWithOtherNumbersCountsOnceAndIsAmbiguous() {
    flow(Map.of(TOTAL_BYTES, 1000));
    speakFrom(2);
    exportSeconds += 60;
    flow(Map.of(TOTAL_BYTES, 1200));
    assertAmbiguous(1200);
  }

  /** Goes on as another exporter, which numbers its messages by itself. */
  private void speakFrom(int other) {
    sequences.put(port, sequence);
    sequence = sequences.getOrDefault(other, 1_000 * other);
    port = other;
  }

  @Test
  void aFirewallThatSendsOrdinaryDeltasKeepsItsUpdates() {
    flow(Map.of(FIREWALL_EVENT, 1, BYTES, 60));
    flow(Map.of(FIREWALL_EVENT, 5, BYTES, 1000));
    flow(Map.of(FIREWALL_EVENT, 2, BYTES, 40));
    assertThat(found.sum(Flow::bytes)).isEqualTo(1100);
  }

  @Test
  void theNarrowestSamplingRateAppliesAlsoAfterARestart() {
    flow(Map.of(BYTES, 1));
    send(true, Map.of(DOMAIN, 0, SAMPLING_INTERVAL, 10));
    send(true, Map.of(INTERFACE, 3, SAMPLING_INTERVAL, 100));
    send(true, Map.of(SELECTOR, 7, PACKETS_SAMPLED, 1, PACKETS_PASSED_OVER, 999));
    restartFrom(decoder.saveTemplates());

    flow(Map.of(BYTES, 1, INTERFACE, 4));
    flow(Map.of(BYTES, 1, INTERFACE, 3));
    flow(Map.of(BYTES, 1, INTERFACE, 3, SELECTOR, 7));
    flow(Map.of(BYTES, 1, SELECTOR, 7, SAMPLING_INTERVAL, 5));
    assertThat(flows().map(Flow::sampling)).containsExactly(null, 10, 100, 1000, 5);
    assertThat(flows().map(Flow::bytes)).containsOnly(1L);
  }

  @Test
  void replyIsSetOnlyWhereTheRecordShowsWhoBegan() {
    flow(Map.of(BYTES, 1, FLAGS, 2));
    flow(Map.of(BYTES, 1, FLAGS, 27));
    flow(Map.of(BYTES, 1, FLAGS, 27, BIFLOW_DIRECTION, 1));
    flow(Map.of(BYTES, 1, FLAGS, 27, BIFLOW_DIRECTION, 2));
    flow(Map.of(BYTES, 1, FLAGS, 27, BIFLOW_DIRECTION, 3));
    assertThat(flows().map(Flow::reply)).containsExactly(false, null, false, true, null);
    assertThat(flows().map(Flow::direction))
        .containsExactly(null, null, null, null, Direction.INBOUND);
  }

  private void restartFrom(SavedTemplates saved) {
    decoder = new NetflowDecoder(found);
    decoder.restoreTemplates(saved);
  }

  /** One message with one set, of words that have four bytes. */
  private static ByteBuffer message(int set, int... words) {
    ByteBuffer message = ByteBuffer.allocate(20 + 4 * words.length);
    message.putShort((short) 10).putShort((short) message.capacity()).putInt(START).putLong(0);
    message.putShort((short) set).putShort((short) (4 + 4 * words.length));
    IntStream.of(words).forEach(message::putInt);
    return message.flip();
  }

  private Stream<Flow> flows() {
    assertThat(found.problems).isEmpty();
    return found.rows.stream().map(Flow.class::cast);
  }

  private void flow(Map<Integer, Integer> fields) {
    Map<Integer, Integer> all =
        new HashMap<>(Map.of(SOURCE, 1, DESTINATION, 2, PROTOCOL, 6, START_SECONDS, START));
    all.putAll(fields);
    send(false, all);
  }

  /** One message with a template and one record of it, whose fields all have four bytes. */
  private void send(boolean options, Map<Integer, Integer> fields) {
    int count = fields.size();
    ByteBuffer message = ByteBuffer.allocate(200);
    message.putShort((short) 10).putShort((short) 0).putInt(exportSeconds);
    message.putInt(sequence++).putInt(0);
    message.putShort((short) (options ? 3 : 2)).putShort((short) ((options ? 10 : 8) + 4 * count));
    message.putShort((short) 256).putShort((short) count);
    if (options) {
      message.putShort((short) 1);
    }
    fields.keySet().forEach(element -> message.putShort(element.shortValue()).putShort((short) 4));
    message.putShort((short) 256).putShort((short) (4 + 4 * count));
    fields.keySet().forEach(element -> message.putInt(fields.getOrDefault(element, 0)));
    message.putShort(2, (short) message.position());
    decoder.decode("router", port, "test", message.flip(), 0);
  }
}
