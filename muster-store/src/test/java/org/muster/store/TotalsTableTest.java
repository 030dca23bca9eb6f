package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.Database;
import org.muster.store.errors.StoreException;
import org.muster.store.repeats.TotalsTable;
import org.muster.store.repeats.TotalsTable.Entry;
import org.muster.store.repeats.TotalsTable.Rank;
import org.muster.store.repeats.TotalsTable.Sum;
import org.muster.store.writing.Transaction;

class TotalsTableTest {
  private static final long BUCKET = 7;
  private static final long ROUTER = 1;

  @TempDir Path folder;
  private SiteStore store;
  private long now = System.currentTimeMillis();

  @BeforeEach
  void open() throws StoreException {
    store = SiteStore.open(folder, "site");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void whatAnEarlierFormatCountedIsKnownAfterAnErasure() throws Exception {
    Flow flow = (Flow) SampleRows.flows(5, 1).rows().iterator().next();
    store.append(SampleRows.flows(5, 1));
    close();
    OldFormats.turnBack(folder, 4);
    open();
    store.withdraw(Withdrawal.ofAddress(flow.source()));
    store.withdraw(Withdrawal.ofAddress(flow.destination()));

    List<TotalsTable.Search> search = List.of(new TotalsTable.Search(flow, 0, 10));
    store.transact(
        null,
        transaction ->
            assertThat(new TotalsTable(transaction).sumsBeforeUpgrade(search))
                .containsEntry(0, List.of(1L, flow.bytes(), 0L, 0L)));
  }

  @Test
  void foldingKeepsTheSumsOfOpenAndImportedFlowsAndForgetsTheRest() throws StoreException {
    add(true, entry(1, 10, 4), entry(2, 10, 4));
    add(true, entry(1, 20, 4), entry(2, 20, 0));
    add(false, entry(3, 90, 0));
    hear(ROUTER, 1);
    add(true, entry(1, 30, 4));
    hear(ROUTER, 1);
    assertThat(sums()).containsExactly(sum(1, 10, 30, 3), sum(3, 90, 90, 1));
    assertThat(
            store.<Long>onWriter(
                connection ->
                    Database.number(
                            connection,
                            "SELECT count(*) FROM running_totals WHERE bucket = " + BUCKET)
                        .orElseThrow()))
        .isEqualTo(2);

    // The joined entry stands for other batches too, whose bytes must not count again.
    store.withdraw(Withdrawal.ofBatches(List.of(1L, 2L)));
    assertThat(sums()).contains(sum(1, 10, 30, 3));

    add(true, entry(4, 10, 0));
    hear(ROUTER, 4);
    assertThat(sums()).containsExactly(sum(3, 90, 90, 1));
  }

  @ParameterizedTest(name = "another exporter is heard meanwhile: {0}")
  @ValueSource(booleans = {false, true})
  void noFlowIsForgottenWhileItsExporterIsNotHeard(boolean anotherIsHeard) throws StoreException {
    add(true, entry(1, 10, 4), entry(2, 10, 4));
    if (anotherIsHeard) {
      hear(ROUTER + 1, 5);
    } else {
      now += Duration.ofHours(5).toMillis();
    }
    add(true, entry(1, 20, 4));
    hear(ROUTER, 1);
    assertThat(sums()).containsExactly(sum(2, 10, 10, 1), sum(1, 10, 20, 2));
  }

  @ParameterizedTest(name = "it was {0} hours ahead")
  @ValueSource(ints = {-24, 24})
  void aClockThatIsCorrectedChangesNoFlowsWait(int hours) throws StoreException {
    add(true, entry(1, 10, 4));
    now += Duration.ofHours(hours).toMillis();
    add(true, entry(2, 20, 4));
    now -= Duration.ofHours(hours).toMillis();
    add(true, entry(3, 30, 4));
    now += Duration.ofHours(5).toMillis();
    hear(ROUTER, 3);
    assertThat(sums()).hasSize(3);
    hear(ROUTER, 2);
    assertThat(sums()).isEmpty();
  }

  @Test
  void theLastReleasesEntriesGoOnAfterALongStop() throws Exception {
    add(true, entry(1, 10, 4), entry(2, 10, 4));
    store.onWriter(
        connection -> {
          Database.execute(
              connection,
              "ALTER TABLE running_totals DROP exporter; ALTER TABLE running_totals DROP heard_at");
          return true;
        });
    close();
    open();
    now += Duration.ofHours(5).toMillis();
    add(true, entry(1, 20, 4));
    hear(ROUTER, 1);
    assertThat(sums()).containsExactly(sum(2, 10, 10, 1), sum(1, 10, 20, 2));
  }

  @Test
  void retentionForgetsAFlowOnlyAsAWhole() throws StoreException {
    add(false, entry(1, 10, 4), entry(1, 30, 4), entry(2, 10, 4));
    store.withdraw(new Withdrawal.Before(20));
    assertThat(sums()).containsExactly(sum(1, 10, 30, 2));
  }

  private static Entry entry(long flow, long moment, int awaitedHours) {
    return new Entry(
        new TotalsTable.Key(ROUTER, BUCKET, flow, 100 * flow + moment),
        new Rank(moment, moment),
        moment,
        Duration.ofHours(awaitedHours),
        List.of(1L, 100L, 0L, 0L),
        ByteString.copyFromUtf8("at " + moment));
  }

  private static Sum sum(long flow, long first, long last, long reports) {
    return new Sum(
        BUCKET,
        flow,
        first,
        last,
        List.of(reports, 100 * reports, 0L, 0L),
        ByteString.copyFromUtf8("at " + last));
  }

  private void add(boolean live, Entry... entries) throws StoreException {
    inABatch(transaction -> new TotalsTable(transaction).add(List.of(entries), live, now));
  }

  /** The exporter reports a flow of another bucket every ten minutes. */
  private void hear(long exporter, int hours) throws StoreException {
    for (int i = 0; i < 6 * hours; i++) {
      now += Duration.ofMinutes(10).toMillis();
      TotalsTable.Key key = new TotalsTable.Key(exporter, BUCKET + 1, now, now);
      add(
          true,
          new Entry(
              key, new Rank(0, 0), now, Duration.ZERO, List.of(0L, 0L, 0L, 0L), ByteString.EMPTY));
    }
  }

  private void inABatch(Transaction.Change change) throws StoreException {
    store.transact(
        null,
        transaction -> {
          change.apply(transaction);
          transaction.append(LogBatch.of(Table.FLOWS, List.of()));
        });
  }

  private List<Sum> sums() throws StoreException {
    List<Sum> sums = new ArrayList<>();
    store.transact(
        null, transaction -> sums.addAll(new TotalsTable(transaction).sums(List.of(BUCKET), 10)));
    return sums;
  }
}
