package org.muster.store.removals;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.store.batches.HoldCause;
import org.muster.store.database.Database;
import org.muster.store.database.Sql;
import org.muster.store.erasures.ErasedRows;
import org.muster.store.erasures.ErasedRows.Event;
import org.muster.store.quarantine.HeldArea;
import org.muster.store.reading.Head;
import org.muster.store.reading.StoredRows;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.StoredTables;
import org.muster.store.writing.Bars;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.RecordHashes;
import org.muster.store.writing.Transaction;
import org.muster.store.writing.WithdrawalMessages.Bar;

/**
 * Knows what was withdrawn of the files that a site reads by itself, which it reads again after a
 * restore or under a new name. An import is asked for, so nothing is kept from it.
 */
public final class WithdrawnLines {

  /** Is barred up to the newest withdrawn row whose line had no hash. */
  public static final long UNHASHED = Bars.hash();

  private WithdrawnLines() {}

  /** Returns those of this class's hashes that are barred, each with the time up to which it is. */
  public static Map<Long, Long> among(Transaction transaction, Stream<Long> hashes)
      throws SQLException {
    return Bars.lastMillis(transaction.connection(), false) == Head.NEVER
        ? Map.of()
        : Bars.among(transaction.connection(), hashes.toList());
  }

  /**
   * Returns what keeps followers from storing some batches again.
   *
   * @param batches all that are withdrawn, of which {@code followed} are some
   * @param inAnyValues false if only the values that the lines gave were wrong
   */
  static Bar barOf(
      Connection connection, List<Long> followed, Collection<Long> batches, boolean inAnyValues)
      throws SQLException {
    String listed = Sql.numbers(batches);
    Bar.Builder bar = Bar.newBuilder().setUntilMillis(System.currentTimeMillis());
    for (long batch : followed) {
      // A retried packet's equal line may stay in another batch, and only its place tells it apart.
      String sql =
          """
          WITH own AS (FROM record_hashes WHERE batch = %d AND fate <> %d),
          staying AS (FROM record_hashes WHERE batch NOT IN %s AND fate = %d
            AND seconds BETWEEN (SELECT min(seconds) FROM own) AND (SELECT max(seconds) FROM own))
          SELECT *, hash IN (SELECT hash FROM staying) AS has_twin,
            EXISTS (FROM staying WHERE hash = own.hash AND number = own.number) AS is_copy
          FROM own"""
              .formatted(
                  batch,
                  RecordHashes.code(RecordHash.Fate.SKIPPED),
                  listed,
                  RecordHashes.code(RecordHash.Fate.NEW));
      record Line(RecordHash hash, boolean hasTwin, boolean isCopy) {}
      for (Line line :
          Sql.list(
              connection,
              sql,
              row ->
                  new Line(
                      RecordHashes.record(row),
                      row.getBoolean("has_twin"),
                      row.getBoolean("is_copy")))) {
        if (inAnyValues && !line.isCopy()) {
          bar.addHashes(byPlace(line.hash()));
          bar.addHashes(bySource(line.hash(), line.hash().source()));
          bar.addHashes(underAnyName(line.hash()));
          if (line.hash().cutLength() > 0) {
            bar.addHashes(cutAt(line.hash()));
          }
        }
        if (!line.hasTwin()) {
          bar.addHashes(byValues(line.hash()));
        }
        bar.setUntilMillis(Math.max(bar.getUntilMillis(), 1_000 * (line.hash().seconds() + 1)));
      }
    }
    return bar.build();
  }

  /**
   * Returns what keeps followers from giving held lines the same values again. A suspected copy
   * gets no bar, which would fit its original too.
   */
  static Bar barOfHeld(Connection connection, HeldArea.Filter filter) throws SQLException {
    String sql =
        """
        WITH dropped AS (SELECT batch, line AS number, cause FROM held WHERE %s AND cause NOT IN ('%s', '%s')),
        own AS (FROM record_hashes JOIN dropped USING (batch, number) WHERE source <> 0),
        staying AS (FROM record_hashes ANTI JOIN dropped USING (batch, number) WHERE fate = %d
          AND seconds BETWEEN (SELECT min(seconds) FROM own) AND (SELECT max(seconds) FROM own))
        SELECT DISTINCT * FROM own ANTI JOIN staying USING (hash)"""
            .formatted(
                filter.condition(),
                HoldCause.REPEATED_RECORDS,
                HoldCause.BEFORE_UPGRADE,
                RecordHashes.code(RecordHash.Fate.NEW));
    long newest = Database.number(connection, "SELECT max(dated) FROM held").orElse(0);
    return Bars.of(
        Sql.list(
            connection,
            sql,
            row ->
                HoldCause.UNMATCHED_MAPPING.toString().equals(row.getString("cause"))
                    ? underAnyMap(RecordHashes.record(row))
                    : byValues(RecordHashes.record(row)),
            filter.parameters().toArray()),
        Math.max(newest, System.currentTimeMillis()));
  }

  /** Release 0.1.0 kept no hashes, so what it followed is barred by the rows that it gave. */
  static List<Bar> barsOfUnhashed(TableReader reader, Collection<Long> batches)
      throws SQLException {
    String sql =
        """
        SELECT sequence FROM ledger, upgrade
        WHERE sequence <= last_sequence AND source IS NOT NULL AND sequence IN %s"""
            .formatted(Sql.numbers(batches));
    List<Long> former = Sql.list(reader.connection(), sql, line -> line.getLong(1));
    List<Row> rows = former.isEmpty() ? List.of() : StoredRows.of(reader, former, row -> row);
    List<Long> times = rows.stream().flatMap(Event::of).map(Event::millis).distinct().toList();
    if (times.isEmpty()) {
      return List.of();
    }
    Set<Event> staying = new HashSet<>();
    for (Table table : StoredTables.LOGS) {
      String twins =
          "SELECT %s FROM %s WHERE epoch_ms(ts) IN %s AND batch NOT IN %s"
              .formatted(
                  ErasedRows.columns(table),
                  reader.rows(table),
                  Sql.numbers(times),
                  Sql.numbers(batches));
      staying.addAll(Sql.list(reader.connection(), twins, Event::read));
    }
    List<Long> hashes = new ArrayList<>();
    for (Row row : rows) {
      hashes.add(byEvent(row));
      if (Event.of(row).noneMatch(staying::contains)) {
        hashes.add(byRow(row));
      }
    }
    hashes.add(UNHASHED);
    return List.of(Bars.of(hashes, Collections.max(times)));
  }

  /** Returns those of the batches whose records a source of the site's own has delivered. */
  static List<Long> followed(Connection connection, Collection<Long> batches) throws SQLException {
    String sql =
        """
        SELECT sequence FROM ledger WHERE import_id IS NULL AND sequence IN %s
        UNION SELECT batch FROM shared_batches WHERE import_id IS NULL AND batch IN %<s"""
            .formatted(Sql.numbers(batches));
    return Sql.list(connection, sql, line -> line.getLong(1));
  }

  static Predicate<RecordHash> namedBy(Set<Long> barred) {
    return line -> barred.contains(byPlace(line)) || barred.contains(byValues(line));
  }

  public static long byPlace(RecordHash line) {
    return Bars.hash(line.hash(), line.number());
  }

  public static long byValues(RecordHash line) {
    return Bars.hash(line.hash(), line.seconds(), (short) line.content());
  }

  /** A line that lacked a mapped field may have been dropped only so that the map is corrected. */
  public static long underAnyMap(RecordHash line) {
    return ~byValues(line);
  }

  /** Says which source had a line that is barred. */
  public static long bySource(RecordHash line, long source) {
    return Bars.hash(byPlace(line), source);
  }

  /** A line's own hash changes with its device's name, but its source, place and time do not. */
  public static long underAnyName(RecordHash line) {
    return Bars.hash(~line.source(), line.number(), line.seconds());
  }

  /** Says that a line which is barred in this place lacked its newline. */
  public static long cutAt(RecordHash line) {
    return Bars.hash(line.number());
  }

  public static long byRow(Row row) {
    return WithdrawnRows.digest(row);
  }

  /** Also fits a row that another release has read in other values. */
  public static long byEvent(Row row) {
    return Bars.hash(Event.of(row).mapToLong(Event::exactly).sum());
  }
}
