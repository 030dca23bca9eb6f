package org.muster.ingest.totals;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.Exports;
import org.muster.ingest.Findings;
import org.muster.ingest.netflow.NetflowDecoder;
import org.muster.ingest.netflow.SavedTemplates;
import org.muster.ingest.progress.Admission;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Withdrawal;

/**
 * Histories of running totals. Each message is committed by itself, so that only the store
 * remembers the last.
 */
class RunningTotalsTest {
  // The numbers of information elements.
  private static final int PACKETS = 2;
  private static final int SOURCE = 8;
  private static final int INTERFACE = 10;
  private static final int OUTPUT_INTERFACE = 14;
  private static final int END_UPTIME = 21;
  private static final int START_UPTIME = 22;
  private static final int VLAN = 58;
  private static final int FLOW_DIRECTION = 61;
  private static final int TOTAL_BYTES = 85;
  private static final int END_REASON = 136;
  private static final int FLOW_ID = 148;
  private static final int DOMAIN = 149;
  private static final int START_SECONDS = 150;
  private static final int END_SECONDS = 151;
  private static final int DURATION = 161;

  private static final int START = 1_799_000_000;

  @TempDir Path folder;
  private SiteStore store;
  private final Findings found = new Findings();
  private final List<String> lackingExactStarts = new ArrayList<>();
  private NetflowDecoder decoder = new NetflowDecoder(found);
  private int exportSeconds = START + 60;
  private int sequence;
  private int port = 1;
  private final Map<Integer, Integer> sequences = new HashMap<>();

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(folder, "site");
  }

  @AfterEach
  void close() {
    store.close();
    assertThat(found.problems).isEmpty();
  }

  @Test
  void runningTotalsCountEachByteOnce() {
    flow(Map.of(TOTAL_BYTES, 100, END_REASON, 2));
    flow(Map.of(TOTAL_BYTES, 7, END_REASON, 2, START_SECONDS, START + 1));
    flow(Map.of(TOTAL_BYTES, 250, END_REASON, 2));
    flow(Map.of(TOTAL_BYTES, 250, END_REASON, 2));
    flow(Map.of(TOTAL_BYTES, 300, END_REASON, 3));
    assertThat(bytes()).containsExactly(100L, 7L, 150L, 50L);
  }

  @Test
  void runningTotalsGoOnAfterAnOrderlyStop() {
    flow(Map.of(TOTAL_BYTES, 1000));
    restartFrom(decoder.saveAll());
    flow(Map.of(TOTAL_BYTES, 1100));
    assertThat(bytes()).containsExactly(1000L, 100L);
  }

  @Test
  void aCrashLosesNoReport() {
    flow(Map.of(TOTAL_BYTES, 1000));
    restartFrom(decoder.saveTemplates());
    restartFrom(decoder.saveAll());
    flow(Map.of(TOTAL_BYTES, 1100));
    flow(Map.of(TOTAL_BYTES, 1120));
    flow(Map.of(TOTAL_BYTES, 3, START_SECONDS, exportSeconds));
    assertThat(bytes()).containsExactly(1000L, 100L, 20L, 3L);
  }

  @Test
  void aFloodPushesNoFlowOut() {
    flow(Map.of(TOTAL_BYTES, 1000));
    for (int other = 0; other < 70_000; other++) {
      decode(Exports.flowSets(Map.of(START_SECONDS, START, TOTAL_BYTES, 1, SOURCE, 100 + other)));
    }
    flow(Map.of(TOTAL_BYTES, 1100));
    assertExact(1100 + 70_000);
  }

  @Test
  void aTotalThatComesOutOfOrderAddsNothing() {
    flow(Map.of(TOTAL_BYTES, 1100));
    exportSeconds--;
    flow(Map.of(TOTAL_BYTES, 1000));
    exportSeconds += 2;
    flow(Map.of(TOTAL_BYTES, 1200));
    assertThat(bytes()).containsExactly(1100L, 100L);
  }

  @Test
  void aTotalThatItsFlowsEndHasOvertakenAddsNothing() {
    flow(Map.of(TOTAL_BYTES, 1100, END_REASON, 3));
    exportSeconds--;
    flow(Map.of(TOTAL_BYTES, 1000, END_REASON, 2));
    assertThat(bytes()).containsExactly(1100L);
  }

  @Test
  void totalsWithoutAStartAreToldApartByTheirEnds() {
    for (int[] report : new int[][] {{100, 2}, {250, 2}, {300, 3}, {400, 1}}) {
      flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, report[0], END_REASON, report[1]));
      exportSeconds += 60;
    }
    assertThat(bytes()).containsExactly(100L, 150L, 50L, 400L);
  }

  @Test
  void totalsWithoutAStartOrAReasonAreNotCountedTwice() {
    for (int[] report : new int[][] {{100, 60}, {250, 60}, {40, 7_200}, {70, 60}}) {
      flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, report[0]));
      exportSeconds += report[1];
    }
    assertHeld(250 + 40 + 70, 100);
  }

  @Test
  void afterACrashATotalWithoutAStartIsNotCountedAgain() {
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1000, END_REASON, 2));
    restartFrom(decoder.saveTemplates());
    exportSeconds += 60;
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1100, END_REASON, 2));
    assertExact(1100);
  }

  @Test
  void aLongFlowIsKnownThoughItsStartMovesALittle() {
    for (int report = 0; report < 4; report++) {
      report(report % 2, exportSeconds - START, 1000 + report, Map.of(INTERFACE, 1));
      exportSeconds += 60;
      restartFrom(decoder.saveAll());
    }
    assertThat(bytes()).containsExactly(1000L, 1L, 1L, 1L);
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
    assertThat(bytes()).hasSize(4 * pairs).containsOnly(1000L);
  }

  @Test
  void twoFlowsThatAreReportedTogetherNeedNoInterfaces() {
    report(0, 60, 1000, Map.of());
    report(1, 60, 1000, Map.of());
    assertThat(bytes()).containsExactly(1000L, 1000L);
  }

  /** These may be one quiet flow whose start has moved, or the flows of two interfaces. */
  @ParameterizedTest(name = "{0} seconds apart, with starts {1} and ends {2} apart")
  @CsvSource({"2, 1, 0", "5, 1, 0", "15, 1, 0", "60, 1, 0", "2, 1, 2", "0, 0, 0"})
  void withoutInterfacesReportsThatMayBeOfOneFlowCountOnceAndTheRestIsHeld(
      int pause, int moved, int later) {
    report(0, 60, 1000, Map.of());
    exportSeconds += pause;
    report(moved, 60 + later, 1000 + later, Map.of());
    assertHeld(1000 + later, 1000);
  }

  @ParameterizedTest(name = "every {0} seconds, and its end moves by {1}")
  @CsvSource({"60, 0, 10", "5, 5, 10", "5, 0, 10", "2, 0, 10", "0, 0, 148"})
  void aFlowWhoseStartMovesIsQuietOrOftenReported(int pause, int later, int element) {
    report(0, 60, 1000, Map.of(element, 1));
    exportSeconds += pause;
    report(1, 60 + later, 1000 + later, Map.of(element, 1));
    assertExact(1000 + later);
  }

  @Test
  void aFlowWhoseStartMovesMayHaveHadOnePacketAtItsFirstReport() {
    report(0, 0, 60, Map.of(INTERFACE, 1, END_REASON, 2));
    exportSeconds += 60;
    report(1, 100, 1000, Map.of(INTERFACE, 1, END_REASON, 3));
    assertThat(bytes()).containsExactly(60L, 940L);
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
    assertExact(1002);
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
    assertThat(bytes()).containsExactly(1000L, 1000L, 2000L);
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
    assertThat(bytes()).containsExactly(1000L, 1000L);
  }

  @Test
  void aFlowWhoseLastReportWasLostIsNotTakenOffOneThatComesHoursLater() {
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1000, END_REASON, 2));
    sequence++;
    exportSeconds += 60;
    decode(Exports.optionSets(Map.of(DOMAIN, 0)));
    exportSeconds += 8 * 3_600;
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1200, END_REASON, 3));
    assertThat(bytes()).containsExactly(1000L, 1200L);
  }

  /** The lost message may have had the flow's end, or a report that it goes on. */
  @ParameterizedTest(name = "{0} minutes, and the reason is in element {1}")
  @CsvSource({"2, 136", "480, 136", "120, 0", "480, 0"})
  void aTotalWithoutAStartAfterLostMessagesCountsOnceAndTheRestIsHeld(int minutes, int reason) {
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1000, reason, 2));
    sequence++;
    exportSeconds += 60 * minutes;
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1200, reason, 2));
    assertHeld(1200, 1000);
  }

  @Test
  void aFlowIdTellsFlowsWithoutAStartApartWhateverIsLost() {
    for (int[] report : new int[][] {{1, 1000}, {2, 1200}, {1, 1100}}) {
      flow(Map.of(START_SECONDS, 0, FLOW_ID, report[0], TOTAL_BYTES, report[1]));
      sequence++;
      exportSeconds += 8 * 3_600;
    }
    assertThat(bytes()).containsExactly(1000L, 1200L, 100L);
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
    assertThat(bytes()).containsExactly(456L, 456L);
  }

  @Test
  void withoutExactStartsARetryIsHeldAndItsExporterIsNamed() {
    for (int second = 0; second < 2; second++, exportSeconds += 2) {
      report(second, second, 60, Map.of(INTERFACE, 1));
    }
    assertThat(lackingExactStarts).containsExactly("router");
    assertHeld(60, 60);
  }

  @Test
  void aRetryThatIsReportedLaterIsAnotherFlow() {
    decoder.use(Findings.stating("exact_starts=true"));
    for (int second = 0; second < 2; second++, exportSeconds += 2) {
      report(second, second, 60, Map.of(INTERFACE, 1));
    }
    assertThat(bytes()).containsExactly(60L, 60L);
  }

  @ParameterizedTest
  @ValueSource(ints = {OUTPUT_INTERFACE, FLOW_ID})
  void aFlowWhoseRouteOrIdChangesIsNotCountedAgain(int element) {
    for (int minute = 1; minute <= 3; minute++, exportSeconds += 60) {
      report(0, 60 * minute, 1000 * minute, Map.of(INTERFACE, 1, element, minute / 2));
    }
    assertHeld(3000, 1000);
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
  void aBusyFlowWhoseInterfaceOrIdChangesCountsOnceAndTheRestIsHeld(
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
    assertHeld(3000, 2000);
  }

  @Test
  void aBusyConnectionThatComesInOnTwoInterfacesCountsForEach() {
    for (int report = 0; report < 4; report++, exportSeconds += report == 2 ? 58 : 2) {
      int end = exportSeconds - START;
      report(0, end, 10 * end, Map.of(INTERFACE, 1 + report % 2, END_REASON, 2));
    }
    assertExact(1200 + 1220);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 10})
  void anotherInputAfterOneReportMayBeAnotherFlow(int pause) {
    for (int side = 1; side <= 2; side++, exportSeconds += pause) {
      report(0, exportSeconds - START, 1000 * side, Map.of(INTERFACE, side, END_REASON, 2));
    }
    assertHeld(2000, 1000);
  }

  @Test
  void aFlowWhoseInputChangesAfterItsFirstReportIsNotCountedAgain() {
    for (int side = 1; side <= 2; side++, exportSeconds += 60) {
      report(0, exportSeconds - START, 1000 * side, Map.of(INTERFACE, side));
    }
    assertHeld(2000, 1000);
  }

  @Test
  void aFlowThatIsReroutedToAnotherVlanIsNotCountedAgain() {
    for (int report = 1; report <= 3; report++, exportSeconds += 60) {
      int side = report < 3 ? 1 : 2;
      report(
          0,
          exportSeconds - START,
          1000 * report,
          Map.of(INTERFACE, side, VLAN, side, END_REASON, 2));
    }
    assertHeld(3000, 2000);
  }

  @Test
  void twoFlowsWithoutAStartThatDifferInTheirIdsCountForEach() {
    for (int report = 0; report < 4; report++, exportSeconds += report == 2 ? 58 : 2) {
      int total = 1000 * (1 + report / 2) + 20 * (report % 2);
      flow(Map.of(START_SECONDS, 0, FLOW_ID, 1 + report % 2, TOTAL_BYTES, total, END_REASON, 2));
    }
    assertExact(2000 + 2020);
  }

  @Test
  void aFlowWithoutAStartWhoseIdChangesIsNotCountedAgain() {
    for (int id = 1; id <= 2; id++, exportSeconds += 60) {
      flow(Map.of(START_SECONDS, 0, FLOW_ID, id, TOTAL_BYTES, 1000 * id, END_REASON, 2));
    }
    assertHeld(2000, 1000);
  }

  @Test
  void ofTwoUnnamedInterfacesThatReportTwoSecondsApartOneIsHeld() {
    for (int side = 0; side < 2; side++, exportSeconds += 2) {
      report(side, 60, 1000, Map.of());
    }
    assertHeld(1000, 1000);
  }

  @Test
  void aFlowWhoseLastReportWasLostIsHeldBackFromTheNextAfterHoursOfSilence() {
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1000, END_REASON, 2));
    sequence++;
    exportSeconds += 8 * 3_600;
    flow(Map.of(START_SECONDS, 0, TOTAL_BYTES, 1200, END_REASON, 3));
    assertHeld(1200, 1000);
  }

  @Test
  void aConnectionThatIsSeenInTwoVlansCountsForEach() {
    for (int report = 0; report < 4; report++, exportSeconds += report == 2 ? 58 : 2) {
      int end = exportSeconds - START;
      report(0, end, 10 * end, Map.of(VLAN, 1 + report % 2, END_REASON, 2));
    }
    assertExact(1200 + 1220);
  }

  @ParameterizedTest(name = "element {0}, with the reason {1}")
  @CsvSource({"58, 2", "58, 0", "10, 0", "10, 2"})
  void aConnectionOnTwoInputsCountsForEachThoughItsFirstReportIsLost(int element, int reason) {
    for (int report = 1; report < 6; report++, exportSeconds += report % 2 == 0 ? 58 : 2) {
      int total = 1000 * (1 + report / 2) + 20 * (report % 2);
      Map<Integer, Integer> fields = new HashMap<>(Map.of(element, 1 + report % 2));
      if (reason != 0) {
        fields.put(END_REASON, reason);
      }
      report(0, exportSeconds - START, total, fields);
    }
    assertExact(6020);
  }

  @ParameterizedTest
  @ValueSource(ints = {INTERFACE, VLAN, OUTPUT_INTERFACE, FLOW_ID})
  void aQuietFlowWhoseLabelChangesIsNotCountedAgain(int element) {
    for (int label = 1; label <= 2; label++, exportSeconds += 60) {
      report(0, 50, 1000, Map.of(element, label));
    }
    assertHeld(1000, 1000);
  }

  @ParameterizedTest(name = "first reported after {0} seconds; the retry ends after {1}")
  @CsvSource({"60, 1, 60", "60, 40, 1000", "1, 1, 60", "3, 60, 1000"})
  void aRetryCountsInFullWhereStartsDoNotMove(int reported, int end, int total) {
    decoder.use(Findings.stating("exact_starts=true"));
    exportSeconds = START + reported;
    report(0, 0, 60, Map.of(INTERFACE, 1));
    exportSeconds += 60;
    report(1, end, total, Map.of(INTERFACE, 1));
    assertExact(60 + total);
  }

  @ParameterizedTest(name = "the second report ends after {0} seconds, with {1} bytes")
  @CsvSource({"1, 60", "80, 1000"})
  void aShortFlowWhoseStartMayHaveMovedIsHeld(int end, int total) {
    reportALongFlowWhoseStartMoves();
    restartFrom(decoder.saveTemplates());
    report(0, 0, 60, Map.of(INTERFACE, 1));
    exportSeconds += 60;
    report(1, end, total, Map.of(INTERFACE, 1));
    assertHeld(200 + total, 60);
  }

  @Test
  void aShortFlowThatIsReportedAtOnceCountsOnceIfALaterBatchShowsThatStartsMove() {
    exportSeconds = START;
    report(0, 0, 60, Map.of(INTERFACE, 1));
    exportSeconds += 120;
    report(1, 80, 1000, Map.of(INTERFACE, 1));
    reportALongFlowWhoseStartMoves();
    assertThat(sum()).isEqualTo(200 + 1000);
  }

  @Test
  void aFlowThatBeginsBeforeAShortOneInItsPlaceIsNoRetry() {
    exportSeconds = START + 1;
    report(1, 1, 60, Map.of(INTERFACE, 1));
    exportSeconds += 120;
    report(0, 80, 1000, Map.of(INTERFACE, 1));
    assertHeld(1000, 60);
  }

  @Test
  void aBatchThatShowsThatStartsMoveDoubtsItsEarlierPairsToo() {
    for (int[] report : new int[][] {{1, 0, 0}, {1, 1, 1}, {2, 0, 50}, {2, 1, 110}}) {
      decode(
          Exports.flowSets(
              Map.of(
                  SOURCE,
                  report[0],
                  INTERFACE,
                  1,
                  START_SECONDS,
                  START + report[1],
                  END_SECONDS,
                  START + report[2],
                  TOTAL_BYTES,
                  60)));
      exportSeconds += 60;
    }
    commit();
    assertHeld(120, 60);
  }

  @Test
  void aShortFlowCountsOnceBeforeItsExporterHasShownThatStartsMove() {
    report(0, 0, 60, Map.of(INTERFACE, 1));
    exportSeconds += 60;
    report(1, 80, 1000, Map.of(INTERFACE, 1));
    reportALongFlowWhoseStartMoves();
    assertThat(sum()).isEqualTo(200 + 1000);
  }

  @ParameterizedTest(name = "the second place reports {0} seconds later")
  @ValueSource(ints = {1, 30})
  void aConnectionThatIsMeteredTwiceShowsNoMovedStart(int later) {
    decoder.use(Findings.stating("exact_starts=true"));
    report(0, 20, 6000, Map.of(SOURCE, 9));
    exportSeconds += later;
    report(1, 21, 6000, Map.of(SOURCE, 9));
    for (int start : new int[] {40, 41}) {
      exportSeconds++;
      report(start, start, 60, Map.of());
    }
    assertHeld(6120, 6000);
  }

  @Test
  void aConnectionThatIsMeteredTwiceShowsNoRepeatedIdleFlow() {
    decoder.use(Findings.stating("exact_starts=true"));
    for (int duration : new int[] {10_000, 10_000, 0, 0}) {
      exportSeconds += duration == 0 ? 64 : 1;
      flow(Map.of(START_SECONDS, 0, SOURCE, 1 + duration, DURATION, duration, TOTAL_BYTES, 76));
    }
    assertExact(3 * 76);
  }

  @Test
  void aFlowThatGoesOnShowsAMovedStartWithoutAPlace() {
    report(0, 50, 100, Map.of(SOURCE, 9));
    report(0, 0, 60, Map.of());
    exportSeconds += 60;
    report(1, 110, 200, Map.of(SOURCE, 9));
    report(1, 80, 1000, Map.of());
    assertHeld(1200, 160);
  }

  private void reportALongFlowWhoseStartMoves() {
    report(0, 50, 100, Map.of(INTERFACE, 1, SOURCE, 9));
    exportSeconds += 60;
    report(1, 110, 200, Map.of(INTERFACE, 1, SOURCE, 9));
  }

  @Test
  void equalFlowsThatHaveOnlyADurationAreHeldWhereIdleFlowsAreRepeated() {
    for (int duration : new int[] {10_000, 10_000, 0, 0}) {
      flow(Map.of(START_SECONDS, 0, SOURCE, 1 + duration, DURATION, duration, TOTAL_BYTES, 76));
      exportSeconds += 64;
    }
    assertHeld(152, 152);
  }

  @Test
  void anIdleFlowThatMayHaveResumedOnAnotherRouteIsHeld() {
    report(0, 30, 1000, Map.of(OUTPUT_INTERFACE, 2, END_REASON, 1));
    exportSeconds += 140;
    report(0, 190, 3000, Map.of(OUTPUT_INTERFACE, 3, END_REASON, 3));
    assertHeld(3000, 1000);
  }

  @Test
  void aConnectionThatEndsOnTwoInterfacesAtOnceCountsForEach() {
    report(0, 30, 1000, Map.of(OUTPUT_INTERFACE, 2, END_REASON, 1));
    exportSeconds += 15;
    report(0, 31, 1000, Map.of(OUTPUT_INTERFACE, 3, END_REASON, 1));
    assertExact(2000);
  }

  @Test
  void aReportOfTheOldRouteThatComesLateAddsNothing() {
    for (int number : new int[] {1, 3, 2}) {
      exportSeconds = START + 10 * number;
      report(0, 10 * number, 1000 * number, Map.of(OUTPUT_INTERFACE, 1 + number / 3));
    }
    assertHeld(3000, 2000);
  }

  @Test
  void aFlowThatIsCopiedToTwoInterfacesCountsForEach() {
    for (int report = 0; report < 4; report++, exportSeconds += report == 2 ? 60 : 2) {
      Map<Integer, Integer> fields = Map.of(INTERFACE, 1, OUTPUT_INTERFACE, 2 + report % 2);
      report(0, exportSeconds - START, 1000 + 1000 * (report / 2), fields);
    }
    assertThat(bytes()).containsExactly(1000L, 1000L, 1000L, 1000L);
  }

  @ParameterizedTest(name = "every {0} seconds, with element {1}")
  @CsvSource({"300, 161", "7200, 161", "7200, 0", "18000, 148"})
  void flowsWithoutAStartThatFollowEachOtherCountInFull(int pause, int element) {
    for (int flow = 1; flow <= 3; flow++, exportSeconds += pause) {
      flow(Map.of(START_SECONDS, 0, element, 10_000, TOTAL_BYTES, 100 * flow));
    }
    assertThat(bytes()).containsExactly(100L, 200L, 300L);
  }

  @Test
  void equalFlowsThatHaveOnlyADurationCountInFull() {
    decoder.use(Findings.stating("exact_starts=true"));
    for (int flow = 0; flow < 2; flow++, exportSeconds += 64) {
      flow(Map.of(START_SECONDS, 0, DURATION, 0, TOTAL_BYTES, 76));
    }
    assertExact(152);
  }

  @Test
  void ofAConnectionOnTwoInterfacesThatAreNotNamedOneIsHeld() {
    for (int side = 0; side < 2; side++, exportSeconds += 15) {
      report(side, 60, 1000, Map.of());
    }
    assertHeld(1000, 1000);
  }

  @Test
  void aQuietFlowThatHasOnlyADurationIsNotCountedAgain() {
    for (int report = 0; report < 2; report++, exportSeconds += 60) {
      flow(Map.of(START_SECONDS, 0, DURATION, 10_000, TOTAL_BYTES, 1000));
    }
    assertHeld(1000, 1000);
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
    assertHeld(2100 + 1, 1000);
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
    assertExact(2500 + other + 1500);
  }

  @Test
  void anExporterWhosePortChangesKeepsItsTotals() {
    for (int from : new int[] {1, 2, 3, 1, 2}) {
      port = from;
      exportSeconds += 60;
      flow(Map.of(TOTAL_BYTES, exportSeconds - START));
    }
    assertExact(exportSeconds - START);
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
    assertThat(sum()).isEqualTo(8000);
  }

  @Test
  void aTotalFromANewPortWithOtherNumbersCountsOnceAndTheRestIsHeld() {
    flow(Map.of(TOTAL_BYTES, 1000));
    speakFrom(2);
    exportSeconds += 60;
    flow(Map.of(TOTAL_BYTES, 1200));
    assertHeld(1200, 1000);
  }

  @Test
  void aStartThatMovesToAndFroDoesNotPassForTwoFlows() {
    for (int minute = 1; minute <= 5; minute++, exportSeconds += 60) {
      report(minute % 2, 60 * minute, 1000 * minute, Map.of());
    }
    assertHeld(5000, 4000);
  }

  @Test
  void aRecordMayHaveADeltaOfPacketsBesideATotalOfBytes() {
    for (int minute = 1; minute <= 3; minute++, exportSeconds += 60) {
      flow(Map.of(PACKETS, 5, TOTAL_BYTES, 1000 * minute));
    }
    assertThat(stored("packets")).containsExactly(5L, 5L, 5L);
    assertExact(3000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theNextReportDoesNotBringBackWhatWasWithdrawn(long batch) throws IOException {
    for (int minute = 1; minute <= 3; minute++, exportSeconds += 60) {
      flow(Map.of(TOTAL_BYTES, 1000 * minute));
    }
    store.withdraw(Withdrawal.ofBatches(List.of(batch)));
    assertExact(2000);
    flow(Map.of(TOTAL_BYTES, 4000));
    assertExact(3000);
  }

  @Test
  void aFirstReportThatMayHaveErasedBytesIsHeld() throws IOException {
    store.withdraw(Withdrawal.ofAddress(IpAddress.ipv4(1)));
    flow(Map.of(TOTAL_BYTES, 1000));
    exportSeconds += 60;
    flow(Map.of(TOTAL_BYTES, 1100));
    assertThat(sum()).isEqualTo(100);
    assertThat(store.head().heldRecords()).isOne();
  }

  @Test
  void theNextReportDoesNotBringBackWhatWasErased() throws IOException {
    flow(Map.of(TOTAL_BYTES, 1000));
    store.withdraw(Withdrawal.ofAddress(IpAddress.ipv4(1)));
    exportSeconds += 60;
    flow(Map.of(TOTAL_BYTES, 1100));
    assertExact(100);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void flowsAddUpToTheirHighestTotalsWhateverIsLostRepeatedOrOvertaken(int seed) {
    Random random = new Random(seed);
    List<byte[]> messages = new ArrayList<>();
    int[] totals = new int[30];
    int[] arrived = new int[totals.length];
    for (int minute = 1; minute <= 8; minute++) {
      for (int flow = 0; flow < totals.length; flow++) {
        totals[flow] += 1 + random.nextInt(5_000);
        int end = START + 60 * minute;
        byte[] message =
            Exports.ipfix(
                end,
                sequence++,
                0,
                Exports.flowSets(
                    Map.of(
                        SOURCE,
                        flow / 3,
                        START_SECONDS,
                        START + 2 * (flow % 3),
                        END_SECONDS,
                        end,
                        TOTAL_BYTES,
                        totals[flow],
                        END_REASON,
                        minute == 8 ? 3 : 2)));
        for (int copies = random.nextInt(3); copies > 0; copies--) {
          messages.add(message);
          arrived[flow] = totals[flow];
        }
      }
    }
    Collections.shuffle(messages, random);
    for (byte[] message : messages) {
      decoder.decode("router", port, "test", ByteBuffer.wrap(message), 0);
      if (random.nextInt(20) == 0) {
        commit();
        restartFrom(decoder.saveTemplates());
      }
    }
    commit();
    assertExact(IntStream.of(arrived).sum());
  }

  /** Goes on as another exporter, which numbers its messages by itself. */
  private void speakFrom(int other) {
    sequences.put(port, sequence);
    sequence = sequences.getOrDefault(other, 1_000 * other);
    port = other;
  }

  private void restartFrom(SavedTemplates saved) {
    decoder = new NetflowDecoder(found);
    decoder.restoreTemplates(saved);
  }

  private void assertExact(long bytes) {
    assertThat(sum()).isEqualTo(bytes);
    assertThat(store.head().heldRecords()).isZero();
  }

  /** The first sum is right for one flow. With what is held, it is right for two. */
  private void assertHeld(long stored, long held) {
    assertThat(sum()).isEqualTo(stored);
    assertDoesNotThrow(
        () -> store.settleHeld(new HeldSelection(null, HoldCause.RUNNING_TOTAL), true));
    assertExact(stored + held);
  }

  private long sum() {
    return stored("sum(bytes)").getFirst();
  }

  private List<Long> bytes() {
    assertThat(store.head().heldRecords()).isZero();
    return stored("bytes");
  }

  private List<Long> stored(String column) {
    return assertDoesNotThrow(
        () -> {
          try (Snapshot snapshot = store.pin()) {
            return SampleRows.select(snapshot, column, Table.FLOWS).stream()
                .map(Long::valueOf)
                .toList();
          }
        });
  }

  private void flow(Map<Integer, Integer> fields) {
    Map<Integer, Integer> all = new HashMap<>(Map.of(START_SECONDS, START));
    all.putAll(fields);
    decode(Exports.flowSets(all));
    commit();
  }

  private void decode(byte[] sets) {
    decoder.decode(
        "router",
        port,
        "test",
        ByteBuffer.wrap(Exports.ipfix(exportSeconds, sequence++, 0, sets)),
        0);
  }

  private void commit() {
    TotalsBatch batch = new TotalsBatch();
    found.totals.forEach(batch::add);
    found.totals.clear();
    batch.doubt(Admission.ofCollector(store)::keepsOut);
    batch.whenStartsMatter(lackingExactStarts::add);
    assertDoesNotThrow(
        () ->
            store.transact(
                null,
                transaction ->
                    batch.commit(transaction, Origin.source("netflow"), transaction::append)));
  }
}
