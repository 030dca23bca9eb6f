package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.ColumnDefinition;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.LogRow;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.Database;
import org.muster.store.erasures.ErasedRows;
import org.muster.store.errors.StoreException;
import org.muster.store.reading.Head;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;
import org.muster.store.segments.Summary;

/** One set of cases for each log of the catalogue, compacted or not. It knows only their roles. */
@ParameterizedClass(name = "{0}, compacted: {1}")
@MethodSource("logs")
@SuppressWarnings("NullAway.Init") // JUnit gives it its folder, and fill opens the store.
public class EveryLogTest {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final int HOURS = 3;
  private static final int ROWS = 40;
  private static final IpAddress HOST = IpAddress.parse("10.0.0.1");

  private final Table table;
  private final boolean isCompacted;
  private final long start = (System.currentTimeMillis() / HOUR - 10) * HOUR;
  @TempDir Path folder;
  private SiteStore store;

  EveryLogTest(Table table, boolean isCompacted) {
    this.table = table;
    this.isCompacted = isCompacted;
  }

  static List<Object[]> logs() {
    return Schema.tablesThat(TableDefinition::isLog).stream()
        .flatMap(log -> List.of(new Object[] {log, false}, new Object[] {log, true}).stream())
        .toList();
  }

  @BeforeEach
  void fill() throws Exception {
    store = SiteStore.open(folder, "site");
    for (int hour = 0; hour < HOURS; hour++) {
      store.append(LogBatch.of(table, rows(hour, hour + 1)));
    }
    if (isCompacted) {
      SampleRows.compact(store, 1);
    }
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void rowsAndTheirIdOutlastARestart() throws Exception {
    Head before = store.head();
    store.close();
    store = SiteStore.open(folder, "site");
    assertThat(store.head().snapshot()).isEqualTo(before.snapshot());
    assertStored(rows(0, HOURS));
    assertThat(store.batches(Long.MAX_VALUE, 1, null).getFirst().kind()).hasToString(table.name());
  }

  @Test
  void everySummaryCountsEachWantedRowOnce() throws Exception {
    // Some rows have such an address at both ends.
    Restriction someHosts =
        new Restriction(
            Period.ALWAYS,
            new Restriction.Addresses(
                "src_ip_low % 256 < 2", "dst_ip_low % 256 < 2", false, List.of()));
    long wanted =
        rows(0, HOURS).stream()
            .filter(row -> row.source().low() % 256 < 2 || row.destination().low() % 256 < 2)
            .count();
    try (Snapshot snapshot = store.pin()) {
      snapshot.read(
          reader -> {
            String count = "SELECT sum(row_count) FROM ";
            for (Summary summary : Summary.values()) {
              String all = count + reader.totals(table, summary, Restriction.NONE);
              assertThat(Database.number(reader.connection(), all)).hasValue(HOURS * ROWS);
            }
            String some =
                count
                    + reader.totals(table, Summary.BY_SOURCE, someHosts)
                    + " WHERE src_ip_low % 256 < 2 OR dst_ip_low % 256 < 2";
            assertThat(Database.number(reader.connection(), some)).hasValue(wanted);
          });
    }
  }

  @Test
  void anErasureTakesAHostsRowsAndKnowsThemAgain() throws Exception {
    HostErasure.of(HOST, store);
    new Retention(store, Retention.DEFAULT_AGE, OptionalLong.empty()).apply(start + 10 * HOUR);
    List<LogRow> all = rows(0, HOURS);
    List<LogRow> others =
        all.stream()
            .filter(row -> !row.source().equals(HOST) && !row.destination().equals(HOST))
            .toList();
    assertStored(others);
    store.transact(
        null,
        transaction -> {
          ErasedRows erased = ErasedRows.among(transaction, all.stream());
          assertThat(all.stream().filter(row -> !erased.includes(row))).isEqualTo(others);
        });
  }

  @Test
  void aWithdrawalTakesJustItsBatch() throws Exception {
    store.withdraw(Withdrawal.ofBatches(List.of(1L)));
    assertStored(rows(1, HOURS));
  }

  @Test
  void retentionDropsTheOldRows() throws Exception {
    long now = System.currentTimeMillis() + Duration.ofDays(30).toMillis();
    store.append(LogBatch.of(table, List.of(row(now, 0))));
    new Retention(store, Retention.DEFAULT_AGE, OptionalLong.empty()).apply(now);
    assertStored(List.of(row(now, 0)));
  }

  @Test
  void heldRowsAreInNoSnapshotUntilTheyAreReleased() throws Exception {
    List<LogRow> doubtful = rows(HOURS, HOURS + 1);
    store.append(
        LogBatch.withoutRows()
            .withRemarks(List.of(new HeldRecord(HoldCause.REPEATED_RECORDS, "", "", doubtful))));
    assertStored(rows(0, HOURS));
    store.settleHeld(new HeldSelection(null, null), true);
    assertStored(rows(0, HOURS + 1));
  }

  private void assertStored(List<? extends Row> expected) throws StoreException, SQLException {
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.logs(snapshot)).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private List<LogRow> rows(int fromHour, int toHour) {
    return IntStream.range(fromHour * ROWS, toHour * ROWS)
        .mapToObj(number -> row(start + number * HOUR / ROWS, number))
        .toList();
  }

  private LogRow row(long millis, int number) {
    List<String> fields =
        Schema.definition(table).ingested().stream()
            .map(column -> text(column, millis, number))
            .toList();
    return (LogRow) new RowText(table, RowText.header(table)).parse(fields, Long::valueOf);
  }

  private static String text(ColumnDefinition column, long millis, int number) {
    if (column.isNullable() && number % 7 == 0) {
      return "";
    }
    return switch (column.role()) {
      case TIME -> Long.toString(millis);
      case SOURCE -> "10.0.0." + number % 5;
      case DESTINATION -> "10.0.0." + number % 3;
      case CHOICE, DIRECTION -> column.choices().asList().get(number % column.choices().size());
      case REPLY -> Boolean.toString(number % 2 == 0);
      case FREE_TEXT, COMMENT -> "text, 'number' " + number;
      default -> Integer.toString(1 + number % 200);
    };
  }
}
