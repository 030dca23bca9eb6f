package org.muster.store.removals;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;
import org.muster.core.schema.Flow;
import org.muster.core.schema.LogRow;
import org.muster.core.schema.Role;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.core.schema.Schema;
import org.muster.store.database.Sql;
import org.muster.store.erasures.ErasedRows;
import org.muster.store.quarantine.HeldArea;
import org.muster.store.quarantine.HeldArea.Filter;
import org.muster.store.reading.StoredRows;
import org.muster.store.reading.TableReader;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.RecordHashes;
import org.muster.store.writing.Transaction;
import org.muster.store.writing.WithdrawalMessages.Bar;
import org.muster.store.writing.WithdrawalMessages.ReadingEnd;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawal;
import org.muster.store.writing.WithdrawalMessages.Stretch;

/**
 * Describes what a backup has of a {@link Stretch} as {@link WithdrawnRows} needs it. A line's rows
 * are found by the second and the short digest that its hash has of them.
 */
final class StretchRows {
  private record Log(String name, String source, ReadingEnd end) {}

  private final TableReader reader;
  private final DuckDBConnection connection;
  private final SavedWithdrawal.Builder described;
  private final Set<Row> doubtful = new HashSet<>();

  private StretchRows(Transaction transaction, SavedWithdrawal saved) throws SQLException {
    connection = transaction.connection();
    reader = TableReader.ofWriter(connection, transaction.head());
    described = saved.toBuilder().setFirstSecond(Long.MAX_VALUE).setLastSecond(0);
  }

  static WithdrawnRows addedTo(SavedWithdrawal saved, Transaction transaction) throws SQLException {
    if (saved.getStretchesCount() == 0) {
      return new WithdrawnRows(transaction, saved, Set.of());
    }
    StretchRows rows = new StretchRows(transaction, saved);
    for (Log log :
        Sql.list(
            transaction.connection(),
            """
            SELECT source, coalesce(arg_max(origin, sequence), ''), arg_max(position, sequence) FROM ledger
            WHERE starts_with(source, 'read ') AND import_id IS NULL GROUP BY source""",
            row -> new Log(row.getString(1), row.getString(2), endOf(row.getString(3))))) {
      for (Stretch stretch : saved.getStretchesList()) {
        rows.add(stretch, log);
      }
    }
    return new WithdrawnRows(transaction, rows.described.build(), rows.doubtful);
  }

  private void add(Stretch stretch, Log log) throws SQLException {
    ReadingEnd to = endOf(stretch.getTo());
    if (to.getFirstHash() != log.end().getFirstHash()) {
      return;
    }
    // A stored hash is mixed with its format, and a bookmark's is not.
    List<Long> scopes = scopesBy(log, log.end().getRecords() - 1, log.end().getLastHash());
    scopes = scopes.isEmpty() ? scopesBy(log, 0, to.getFirstHash()) : scopes;
    boolean endsAlike = scopes.equals(scopesBy(log, to.getRecords() - 1, to.getLastHash()));
    if (scopes.isEmpty() || !(endsAlike || stretch.getSource().equals(log.source()))) {
      return;
    }
    String within =
        "fate = %d AND number BETWEEN %d AND %d AND number NOT IN %s"
            .formatted(
                RecordHashes.code(RecordHash.Fate.NEW),
                endOf(stretch.getFrom()).getRecords(),
                to.getRecords() - 1,
                Sql.numbers(stretch.getSparedList()));
    ListMultimap<Long, RecordHash> batches = Multimaps.index(lines(log, within), RecordHash::batch);
    for (long batch : batches.keySet()) {
      add(batch, batches.get(batch), scopes.getFirst(), to.getNewestMillis());
    }
  }

  /** Rows are in doubt if a line that was not withdrawn may have given them. */
  private void add(long batch, List<RecordHash> withdrawn, long scope, long newestMillis)
      throws SQLException {
    Multiset<Long> all =
        HashMultiset.create(
            Lists.transform(WithdrawnRows.linesOf(connection, batch), RecordHash::seconds));
    ListMultimap<Long, Row> stored =
        Multimaps.index(StoredRows.of(reader, List.of(batch), row -> row), StretchRows::secondsOf);
    // If a line's own rows are held, another's must not pass for them.
    Filter near =
        Filter.where("(batch = %d OR subject = '%s')".formatted(batch, WithdrawnRows.REMAINDER));
    ListMultimap<Long, Row> held =
        Multimaps.index(
            new HeldArea(connection).newestRows(near, Integer.MAX_VALUE), StretchRows::secondsOf);
    for (var second : Multimaps.index(withdrawn, RecordHash::seconds).asMap().entrySet()) {
      List<Row> rows = stored.get(second.getKey());
      List<Row> early = rows.stream().filter(row -> eventOf(row).millis() <= newestMillis).toList();
      if (all.count(second.getKey()) == second.getValue().size() && early.equals(rows)) {
        name(second.getValue(), rows.stream());
        continue;
      }
      ListMultimap<Short, List<Row>> possible =
          possibleLines(Iterables.concat(early, held.get(second.getKey())), scope);
      Multimaps.index(second.getValue(), line -> (short) line.content())
          .asMap()
          .forEach(
              (digest, lines) -> {
                List<List<Row>> found = possible.get(digest);
                if (!found.isEmpty()
                    && (found.size() <= lines.size() || Set.copyOf(found).size() == 1)) {
                  name(lines, found.stream().limit(lines.size()).flatMap(List::stream));
                } else if (!found.isEmpty()) {
                  name(lines, Stream.empty());
                  found.forEach(doubtful::addAll);
                }
              });
    }
  }

  private void name(Collection<RecordHash> lines, Stream<Row> rows) {
    rows.forEach(row -> described.addRows(WithdrawnRows.digest(row)));
    Bar.Builder bar = described.addBarsBuilder();
    for (RecordHash line : lines) {
      bar.addHashes(WithdrawnLines.byPlace(line));
      described.setFirstSecond(Math.min(described.getFirstSecond(), line.seconds()));
      described.setLastSecond(Math.max(described.getLastSecond(), line.seconds()));
    }
  }

  /** A line gave one row, or a flow and its reply. The store may have added their direction. */
  private static ListMultimap<Short, List<Row>> possibleLines(Iterable<Row> rows, long scope) {
    ListMultimap<ErasedRows.Event, Flow> flows =
        Multimaps.index(Iterables.filter(rows, Flow.class), StretchRows::eventOf);
    ListMultimap<Short, List<Row>> possible = ArrayListMultimap.create();
    for (Row row : rows) {
      List<List<Row>> lines = new ArrayList<>(List.of(List.of(row)));
      flows.get(eventOf(row).reversed()).forEach(reply -> lines.add(List.of(row, reply)));
      for (List<Row> line : lines) {
        Stream.of(true, false)
            .map(stated -> (short) (scope ^ digest(line, stated)))
            .distinct()
            .forEach(digest -> possible.put(digest, line));
      }
    }
    return possible;
  }

  private static ErasedRows.Event eventOf(Row row) {
    return ErasedRows.Event.of(row).findAny().orElseThrow();
  }

  private static long secondsOf(Row row) {
    Integer duration = row instanceof LogRow log ? log.durationMillis() : null;
    return Math.floorDiv(eventOf(row).millis() + (duration == null ? 0 : duration), 1_000);
  }

  private static long digest(List<Row> line, boolean statesDirection) {
    StringBuilder text = new StringBuilder();
    for (Row row : line) {
      List<String> values = new ArrayList<>(RowText.format(row));
      int direction = Schema.definition(row.table()).placeInARow(Role.DIRECTION);
      if (!statesDirection && direction >= 0) {
        values.set(direction, "");
      }
      text.append(values);
    }
    return hash(text);
  }

  private List<Long> scopesBy(Log log, long number, long textHash) throws SQLException {
    return lines(log, "cut_length = 0 AND number = " + number).stream()
        .map(line -> line.hash() ^ textHash)
        .distinct()
        .toList();
  }

  private List<RecordHash> lines(Log log, String condition) throws SQLException {
    String sql = "FROM record_hashes WHERE log = %d AND %s".formatted(hash(log.name()), condition);
    return Sql.list(connection, sql, RecordHashes::record);
  }

  private static long hash(CharSequence text) {
    return Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong();
  }

  private static ReadingEnd endOf(String position) throws SQLException {
    try {
      return ReadingEnd.parseFrom(Base64.getDecoder().decode(position));
    } catch (InvalidProtocolBufferException damaged) {
      throw new SQLException(damaged);
    }
  }
}
