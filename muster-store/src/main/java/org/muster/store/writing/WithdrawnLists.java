package org.muster.store.writing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.store.database.Database;
import org.muster.store.database.Sql;
import org.muster.store.reading.Head;
import org.muster.store.segments.StoredTables;
import org.muster.store.writing.WithdrawalMessages.Bar;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawal;

/** Keeps a source from loading its withdrawn blocklist again, until it has stored another. */
public final class WithdrawnLists {
  private final Connection connection;

  /** Is barred with each of the source's lists. Its complement lifts the bars up to its time. */
  private final long source;

  private final long barredAt;
  private final long liftedAt;

  public WithdrawnLists(Connection connection, String name) throws SQLException {
    this.connection = connection;
    source = hash(name);
    Map<Long, Long> times = Bars.among(connection, List.of(source, ~source));
    barredAt = times.getOrDefault(source, Head.NEVER);
    liftedAt = times.getOrDefault(~source, Head.NEVER);
  }

  /** Returns a bar for each of the batches that is its source's last list. */
  public static List<Bar> barsOf(Connection connection, Collection<Long> batches)
      throws SQLException {
    String lists =
        "SELECT source, max(sequence) FROM ledger WHERE sequence = blocklist_sequence AND import_id IS NULL AND position IS NOT NULL GROUP BY source HAVING max(sequence) IN "
            + Sql.numbers(batches);
    String staying =
        "SELECT max(sequence) FROM ledger WHERE sequence = blocklist_sequence AND withdrawn_by IS NULL AND sequence NOT IN "
            + Sql.numbers(batches);
    List<Bar> bars = new ArrayList<>();
    for (var list :
        Sql.list(connection, lists, line -> Map.entry(line.getString(1), line.getLong(2)))) {
      long inForce = Database.number(connection, staying).orElse(0);
      new WithdrawnLists(connection, list.getKey())
          .barOf(StoredTables.blocklist(connection, list.getValue()), inForce)
          .ifPresent(bars::add);
    }
    return bars;
  }

  public static boolean lackBar(Connection connection, String name) throws SQLException {
    String last =
        "SELECT sequence = blocklist_sequence AND withdrawn_by IS NOT NULL FROM ledger WHERE source = ? ORDER BY sequence DESC LIMIT 1";
    return Sql.list(connection, last, line -> line.getBoolean(1), name).contains(true)
        && new WithdrawnLists(connection, name).barredAt == Head.NEVER;
  }

  /** Empty if the list that stays in force is the same. */
  public Optional<Bar> barOf(Iterable<? extends Row> entries, long inForce) throws SQLException {
    long withdrawn = hash(entries);
    long millis = Math.max(System.currentTimeMillis(), liftedAt + 1);
    return withdrawn == hash(StoredTables.blocklist(connection, inForce))
        ? Optional.empty()
        : Optional.of(Bars.of(List.of(withdrawn, source), millis));
  }

  boolean barAny() {
    return barredAt > liftedAt;
  }

  boolean include(Iterable<? extends Row> entries) throws SQLException {
    long list = hash(entries);
    return Bars.among(connection, List.of(list)).getOrDefault(list, Head.NEVER) > liftedAt;
  }

  /** Returns the journal's entry that ends the source's bars. */
  SavedWithdrawal lifting() {
    return SavedWithdrawal.newBuilder().addBars(Bars.of(List.of(~source), barredAt)).build();
  }

  /** It has only the networks, since a reason may be just the name of a file. */
  private static long hash(Iterable<? extends Row> entries) {
    return Streams.stream(entries).mapToLong(entry -> hash(RowText.format(entry).getFirst())).sum();
  }

  private static long hash(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong();
  }
}
