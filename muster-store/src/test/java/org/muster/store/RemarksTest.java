package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.store.SampleRows.blocklist;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;
import static org.muster.store.SampleRows.select;
import static org.muster.store.batches.HoldCause.POSSIBLY_CUT;
import static org.muster.store.batches.HoldCause.TWO_HEADERS;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.query.Snapshots;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Remark;
import org.muster.store.batches.Remarks;
import org.muster.store.batches.Settlement;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.Database;
import org.muster.store.errors.HeldAreaFullException;
import org.muster.store.errors.StoreException;
import org.muster.store.ledger.Receipt;
import org.muster.store.quarantine.HeldGroup;
import org.muster.store.segments.Period;

class RemarksTest {
  private static final long DAY = Duration.ofDays(1).toMillis();

  @TempDir Path folder;
  private SiteStore store;

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(folder, "site");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aSourceThatHasFilledItsShareLeavesRoomForAnother() throws Exception {
    HeldRecord large = new HeldRecord(POSSIBLY_CUT, "", "x".repeat(1 << 20), held("").rows());
    LogBatch flood = flows(0, 0).withRemarks(Collections.nCopies(51, large));
    for (int batches = 0; batches < 5; batches++) {
      store.append(flood.from(Origin.source("a")));
    }

    assertThatThrownBy(() -> store.append(flood.from(Origin.source("a"))))
        .isInstanceOf(HeldAreaFullException.class);
    assertThat(store.append(flood.from(Origin.source("b"))).heldRecords()).isEqualTo(51);
  }

  @Test
  void evidenceSettlesOnlyItsOwnSourcesEarlierRecords() throws Exception {
    assertThat(remark("a", held("x"), held("x"), held("y"), held("z")).heldRecords()).isEqualTo(4);
    remark("b", held("x"));
    close();
    open();
    assertThat(count(store, Table.FLOWS)).isZero();

    Receipt receipt =
        remark(
            "a",
            held("x"),
            Settlement.store(TWO_HEADERS, "x"),
            held("x"),
            Settlement.drop(TWO_HEADERS, "y"),
            Settlement.store(POSSIBLY_CUT, "z"));

    assertThat(receipt.rows()).isEqualTo(count(store, Table.FLOWS)).isEqualTo(3);
    close();
    open();
    assertThat(store.head().heldRecords()).isEqualTo(3);
    assertThat(store.held())
        .map(group -> group.source() + group.records())
        .containsExactly("a2", "b1");
  }

  @Test
  void aFullAreaRefusesTheWholeBatchUntilSomeAreSettled() throws Exception {
    HeldRecord large = new HeldRecord(POSSIBLY_CUT, "", "x".repeat(1 << 20), held("").rows());
    store.append(flows(0, 0).withRemarks(Collections.nCopies(10, large)));
    LogBatch tooMany = flows(0, 5).withRemarks(Collections.nCopies(250, large));

    assertThatThrownBy(() -> store.append(tooMany)).isInstanceOf(HeldAreaFullException.class);
    assertThat(store.head().heldRecords()).isEqualTo(10);
    assertThat(store.settleHeld(new HeldSelection(null, POSSIBLY_CUT), true).rows()).isEqualTo(10);
    assertThat(count(store, Table.FLOWS)).isEqualTo(10);
  }

  @Test
  void aHeldNetworkJoinsItsBlocklistAndGoesWithIt() throws Exception {
    List<Remark> doubt =
        List.of(
            new HeldRecord(
                POSSIBLY_CUT,
                "",
                "ffff::1",
                ImmutableList.copyOf(blocklist("ffff::1/128").rows())));
    store.append(blocklist("ff00::/8").withRemarks(doubt));
    store.settleHeld(new HeldSelection(null, null), true);
    try (Snapshot snapshot = store.pin()) {
      assertThat(select(snapshot, "network_bits", Table.BLOCKLIST)).containsExactly("8", "128");
    }

    store.append(blocklist().withRemarks(doubt));
    store.append(blocklist());
    assertThat(store.head().heldRecords()).isZero();
  }

  @Test
  void retentionDropsHeldRecordsAndGapsThoughThereIsNoRow() throws Exception {
    remark("a", held("x"), gap(0, 10, 1L));
    new Retention(store, Retention.DEFAULT_AGE, OptionalLong.empty())
        .apply(System.currentTimeMillis() + 8 * DAY);
    assertThat(store.head().heldRecords()).isZero();
    assertThat(gaps(Table.FLOWS, Period.ALWAYS)).isEmpty();
  }

  @Test
  void retentionSparesAListsHeldEntryAndARecordWhoseDateIsInDoubt() throws Exception {
    long now = System.currentTimeMillis();
    remark("a", new HeldRecord(HoldCause.UNKNOWN_TIME, "", "line", held("").rows()));
    HeldRecord entry =
        new HeldRecord(TWO_HEADERS, "", "::1", ImmutableList.copyOf(blocklist("::1/128").rows()));
    store.append(blocklist().withRemarks(List.of(entry)));

    store.dropDoubtsBefore(now - DAY);
    assertThat(store.head().heldRecords()).isEqualTo(2);
    store.dropDoubtsBefore(now + DAY);
    assertThat(store.held()).map(HeldGroup::cause).containsExactly(TWO_HEADERS);
  }

  @Test
  void aManifestHasTheGapsThatTouchItsWindowJoinedIntoAFew() throws Exception {
    remark("a", gap(0, 999, 5L), gap(1_000, 1_999, 7L), gap(60_000, 61_000, null));

    assertThat(gaps(Table.FLOWS, Period.ALWAYS)).containsExactly("0 1999 12", "60000 61000 ?");
    assertThat(gaps(Table.FLOWS, new Period(1_999_000, 60_000_000))).containsExactly("1000 1999 7");
    assertThat(gaps(Table.FLOWS, new Period(61_001_000, Long.MAX_VALUE))).isEmpty();
    assertThat(gaps(Table.FIREWALL, Period.ALWAYS)).isEmpty();

    remark(
        "a",
        LongStream.range(2, 1_000)
            .mapToObj(minute -> gap(minute * 60_000, minute * 60_000, 1L))
            .toArray(Remark[]::new));
    assertThat(gaps(Table.FLOWS, new Period(100_000_000, Long.MAX_VALUE)))
        .containsExactly("120000 59940000 998");
    assertThat(GapCause.values()).hasSizeLessThanOrEqualTo(Snapshots.MOST_GAPS);
  }

  @Test
  void heldRecordsAreAGapOfTheirTimeUntilTheyAreSettled() throws Exception {
    long at = held("x").times().max().orElseThrow();
    remark("a", held("x"), held("x"));

    assertThat(gaps(Table.FLOWS, Period.ALWAYS)).containsExactly(at + " " + at + " 2");
    assertThat(gaps(Table.FLOWS, new Period(at * 1000 + 1000, Long.MAX_VALUE))).isEmpty();
    assertThat(gaps(Table.BLOCKLIST, Period.ALWAYS)).isEmpty();
    try (Snapshot before = store.pin()) {
      remark("a", Settlement.store(TWO_HEADERS, "x"));
      assertThat(before.covered(() -> Map.of(Table.FLOWS, Period.ALWAYS)).getGapsList())
          .singleElement()
          .matches(gap -> gap.getRecords() == 2 && gap.getCause().equals("held"));
    }
    assertThat(gaps(Table.FLOWS, Period.ALWAYS)).isEmpty();
  }

  @Test
  void manyHeldRecordsAreReadOnceForAllQuestions() throws Exception {
    remark(
        "a",
        LongStream.range(0, 10 * GapCache.MOST_KEPT)
            .mapToObj(
                second ->
                    new HeldRecord(
                        POSSIBLY_CUT,
                        "",
                        "",
                        ImmutableList.copyOf(flows(second * 1_000, 1).rows())))
            .toArray(Remark[]::new));
    List<String> all = gaps(Table.FLOWS, Period.ALWAYS);
    assertThat(all).singleElement().asString().endsWith(" " + 10 * GapCache.MOST_KEPT);

    // A question that read them again would miss them.
    store.transact(
        null, behind -> Database.execute(behind.connection(), "UPDATE held SET dated = 0"));
    store.append(flows(0, 1));
    assertThat(gaps(Table.FLOWS, Period.ALWAYS)).isEqualTo(all);

    store.settleHeld(new HeldSelection(null, null), false);
    assertThat(gaps(Table.FLOWS, Period.ALWAYS)).isEmpty();
  }

  @Test
  void aWindowMeetsEachGapThatItTouchesHoweverManyThereAre() throws Exception {
    long step = 7_001;
    remark(
        "a",
        LongStream.range(0, 3 * GapCache.MOST_KEPT)
            .mapToObj(number -> gap(number * step, number * step, 1L))
            .toArray(Remark[]::new));

    for (long number = 3 * GapCache.MOST_KEPT - 1; number >= 0; number -= 997) {
      long micros = number * step * 1000;
      assertThat(gaps(Table.FLOWS, new Period(micros, micros + 1))).hasSize(1);
    }
    assertThat(gaps(Table.FLOWS, new Period(3 * GapCache.MOST_KEPT * step * 1000, Long.MAX_VALUE)))
        .isEmpty();
  }

  @Test
  void aLastingDoubtIsOneSpanThatOutlastsItsFirstBatch() throws Exception {
    for (long from = 0; from < 50_000; from += 1_000) {
      remark("a", new Gap(Table.FLOWS, from, from + 999, GapCause.ASSUMED_RATE, null));
    }
    remark("a", new Gap(Table.FLOWS, 60_000, 61_000, GapCause.ASSUMED_RATE, null));
    assertThat(
            store.<Long>onWriter(
                stored -> Database.number(stored, "SELECT count(*) FROM gaps").orElseThrow()))
        .isEqualTo(2);

    store.withdraw(Withdrawal.ofBatches(List.of(1L, 51L)));
    assertThat(gaps(Table.FLOWS, Period.ALWAYS)).containsExactly("0 49999 ?");
  }

  @Test
  void aGapThatNoBatchWillHaveIsShownAndLeavesASeriesItsSnapshot() throws Exception {
    store.losses().show(() -> List.of(new Losses.Loss(gap(5, 9, null), 0, true)));
    store.append(flows(0, 1));
    store.pinAtLeast(1, "series").close();
    store.append(flows(1, 1));

    assertThat(gaps(Table.FLOWS, Period.ALWAYS)).containsExactly("5 9 ?");
    try (Snapshot later = store.pinAtLeast(1, "series")) {
      assertThat(later.head().sequence()).isOne();
    }
  }

  @Test
  void aGapThatNoBatchWillHaveGoesWithRetentionAtASiteWithoutLogs() throws Exception {
    long now = System.currentTimeMillis();
    store.losses().show(() -> List.of(new Losses.Loss(gap(5, now, null), 0, true)));
    Retention retention = new Retention(store, Duration.ofDays(7), OptionalLong.empty());

    retention.apply(now + 7 * DAY - 1);
    assertThat(gaps(Table.FLOWS, Period.ALWAYS)).hasSize(1);
    retention.apply(now + 8 * DAY);
    assertThat(gaps(Table.FLOWS, Period.ALWAYS)).isEmpty();
  }

  @Test
  void aRecordOfTheRepeatedHourIsAGapOfBothItsTimes() throws Exception {
    long later = held("").times().max().orElseThrow() * 1000 + Period.HOUR_MICROS;
    remark("a", new HeldRecord(HoldCause.REPEATED_HOUR, "", "line", held("").rows()));
    assertThat(gaps(Table.FLOWS, new Period(later, later + 1))).hasSize(1);
  }

  @Test
  void aHeldNetworkIsAGapOfTheBlocklistAlone() throws Exception {
    HeldRecord network =
        new HeldRecord(POSSIBLY_CUT, "", "", ImmutableList.copyOf(blocklist("ffff::1/128").rows()));
    store.append(blocklist("ff00::/8").withRemarks(List.of(network)));
    assertThat(gaps(Table.BLOCKLIST, Period.ALWAYS)).hasSize(1);
    assertThat(gaps(Table.FLOWS, Period.ALWAYS)).isEmpty();
  }

  private List<String> gaps(Table table, Period window) throws Exception {
    try (Snapshot snapshot = store.pin()) {
      return snapshot.covered(() -> Map.of(table, window)).getGapsList().stream()
          .map(
              gap ->
                  gap.getFromMillis()
                      + " "
                      + gap.getToMillis()
                      + " "
                      + (gap.hasRecords() ? Long.toString(gap.getRecords()) : "?"))
          .toList();
    }
  }

  /** They go through their encoding, as an import's do. */
  private Receipt remark(String source, Remark... remarks) throws StoreException {
    return store.append(
        flows(0, 0)
            .from(Origin.source(source))
            .withRemarks(Remarks.decode(Remarks.encode(List.of(remarks)))));
  }

  private static HeldRecord held(String subject) {
    return new HeldRecord(TWO_HEADERS, subject, "a line", ImmutableList.copyOf(flows(0, 1).rows()));
  }

  private static Gap gap(long from, long to, @Nullable Long records) {
    return new Gap(Table.FLOWS, from, to, GapCause.QUEUE_FULL, records);
  }

  @Test
  void aLossIsAGapOfTheBlocklistWhileAnEarlierListIsInForce() throws Exception {
    long now = System.currentTimeMillis();
    Gap lost = new Gap(null, 5, now, GapCause.LOST_LOGS, null);
    store.append(SampleRows.blocklist("192.0.2.0/24"));
    store.losses().show(() -> List.of(new Losses.Loss(lost, 1, true)));
    new Retention(store, Duration.ofDays(7), OptionalLong.empty()).apply(now + 8 * DAY);
    assertThat(gaps(Table.FLOWS, Period.ALWAYS)).isEmpty();
    assertThat(gaps(Table.BLOCKLIST, Period.ALWAYS)).hasSize(1);

    long later = store.append(SampleRows.blocklist("198.51.100.0/24")).sequence();
    assertThat(gaps(Table.BLOCKLIST, Period.ALWAYS)).isEmpty();

    store.withdraw(Withdrawal.ofBatches(List.of(later)));
    assertThat(gaps(Table.BLOCKLIST, Period.ALWAYS)).hasSize(1);
  }
}
