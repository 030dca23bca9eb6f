package org.muster.store.repeats;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Settlement;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;
import org.muster.store.database.Upgrade;
import org.muster.store.erasures.ErasedFormerFlows;
import org.muster.store.quarantine.HeldArea.Filter;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;
import org.muster.store.writing.Transaction;

/**
 * What each report of a running total has added to its flow. An entry is written with the rows that
 * it gave. An import's is withdrawn with them, so that its file can be imported again. A
 * collector's stays, or the flow's next report would bring the withdrawn bytes back.
 */
public final class TotalsTable {
  public static final String NAME = "running_totals";

  /** No datagram is delayed for longer, so a collector's older entries need not be told apart. */
  private static final Duration FOLDED_AFTER = Duration.ofMinutes(10);

  /** Of a pause in an exporter's reports, or a jump of the site's clock, only this much counts. */
  private static final Duration LONGEST_HEARD_PAUSE = Duration.ofMinutes(10);

  /** Release 0.2.0 lacked these. Only a collector's entries have the second. */
  public static final ImmutableList<String> LATER_COLUMNS =
      ImmutableList.of("exporter BIGINT", "heard_at BIGINT");

  private static final String RANK = "(size::HUGEINT << 63) + last_moment";
  private static final String SUMS = sumsOf("packets", "bytes", "packets_back", "bytes_back");

  /** An exporter's clock may be this far ahead of the site's. */
  private static final Duration LONGEST_SKEW = Duration.ofDays(1);

  /**
   * Names one report of one flow.
   *
   * @param bucket by which flows are looked up
   */
  public record Key(long exporter, long bucket, long flow, long record) {}

  /** Orders a flow's reports. Neither number is negative. */
  public record Rank(long size, long moment) {}

  /**
   * A report that has been counted.
   *
   * @param datedMillis a flow is forgotten once retention has passed this in all its entries
   * @param awaitedFor a collector's flow is forgotten once its exporter has been heard for so long
   *     without it
   * @param added packets and bytes, and then those of the reply
   */
  public record Entry(
      Key key,
      Rank rank,
      long datedMillis,
      Duration awaitedFor,
      List<Long> added,
      ByteString state) {}

  /**
   * All of a flow's entries.
   *
   * @param state that of the highest rank
   */
  public record Sum(
      long bucket,
      long flow,
      long firstMoment,
      long lastMoment,
      List<Long> added,
      ByteString state) {}

  /** Asks for the rows that have a flow's addresses, ports and protocol, between two times. */
  public record Search(Flow flow, long fromMillis, long toMillis) {}

  private final Transaction transaction;
  private final DuckDBConnection connection;

  public TotalsTable(Transaction transaction) throws SQLException {
    this.transaction = transaction;
    connection = transaction.connection();
  }

  /** Returns the latest flows of each bucket, oldest first. */
  public List<Sum> sums(Collection<Long> buckets, int mostInABucket) throws SQLException {
    if (buckets.isEmpty()) {
      return List.of();
    }
    String sql =
        """
        SELECT bucket, flow, min(first_moment), max(last_moment) AS latest, arg_max(state, %s), %s
        FROM running_totals WHERE bucket IN (SELECT unnest(?::BIGINT[])) GROUP BY bucket, flow
        QUALIFY row_number() OVER (PARTITION BY bucket ORDER BY latest DESC) <= %d ORDER BY latest"""
            .formatted(RANK, SUMS, mostInABucket);
    return Sql.list(
        connection,
        sql,
        row ->
            new Sum(
                row.getLong(1),
                row.getLong(2),
                row.getLong(3),
                row.getLong(4),
                counters(row, 6),
                ByteString.copyFrom(row.getBytes(5))),
        listOf(buckets));
  }

  /** Returns the flow of each of the records that has an entry. */
  public Map<Long, Long> flowsOf(Collection<Long> records) throws SQLException {
    Map<Long, Long> flows = new HashMap<>();
    if (records.isEmpty()) {
      return flows;
    }
    String sql =
        "SELECT record, flow FROM running_totals WHERE record IN (SELECT unnest(?::BIGINT[]))";
    Sql.list(connection, sql, row -> Map.entry(row.getLong(1), row.getLong(2)), listOf(records))
        .forEach(found -> flows.put(found.getKey(), found.getValue()));
    return flows;
  }

  /**
   * Returns the imported batches that have entries of any of the records, or of any of the flows.
   */
  public List<Long> batchesWith(Collection<Long> records, Collection<Long> flows)
      throws SQLException {
    if (records.isEmpty() && flows.isEmpty()) {
      return List.of();
    }
    String sql =
        "SELECT DISTINCT batch FROM running_totals WHERE fold_at IS NULL AND batch > 0 AND (record IN %s OR flow IN %s)"
            .formatted(Sql.numbers(records), Sql.numbers(flows));
    return Sql.list(connection, sql, row -> row.getLong(1));
  }

  /**
   * Adds entries, which belong to the transaction's next batch.
   *
   * @param live they are a collector's
   */
  public void add(Iterable<Entry> entries, boolean live) throws SQLException {
    add(entries, live, System.currentTimeMillis());
  }

  public void add(Iterable<Entry> entries, boolean live, long now) throws SQLException {
    if (live && !Iterables.isEmpty(entries)) {
      discountPauses(
          ImmutableSet.copyOf(Iterables.transform(entries, entry -> entry.key().exporter())), now);
    }
    // This is rounded up to the minute, so that most batches find nothing to fold.
    Long foldAt = Math.ceilDiv(now + FOLDED_AFTER.toMillis(), 60_000) * 60_000;
    try (DuckDBAppender appender = connection.createAppender(NAME)) {
      for (Entry entry : entries) {
        appender
            .beginRow()
            .append(transaction.nextSequence())
            .append(entry.key().bucket())
            .append(entry.key().flow())
            .append(entry.key().record())
            .append(entry.rank().size())
            .append(entry.rank().moment())
            .append(entry.rank().moment())
            .append(entry.datedMillis())
            .append(live ? foldAt : null)
            .append(now + entry.awaitedFor().toMillis())
            .append(entry.state().toByteArray());
        for (long count : entry.added()) {
          appender.append(count);
        }
        appender.append(entry.key().exporter()).append(live ? (Long) now : null).endRow();
      }
      appender.flush();
    }
    // The new entries go on from sums that must not be forgotten first.
    fold(now);
  }

  /**
   * An exporter that was not heard may have reported any of its flows meanwhile. Its entries' times
   * move with the site's clock, also backwards, so the highest is always its latest hearing.
   */
  private void discountPauses(Collection<Long> exporters, long nowMillis) throws SQLException {
    Database.execute(
        connection,
        """
        UPDATE running_totals SET forget_at = forget_at + unheard, heard_at = heard_at + unheard,
          fold_at = fold_at + least(unheard, 0)
        FROM (SELECT exporter AS paused, %d - max(heard_at) AS pause,
            pause - least(greatest(pause, 0), %d) AS unheard
          FROM running_totals WHERE exporter IN %s GROUP BY exporter)
        WHERE exporter = paused AND unheard <> 0 AND heard_at IS NOT NULL"""
            .formatted(nowMillis, LONGEST_HEARD_PAUSE.toMillis(), Sql.numbers(exporters)));
  }

  /**
   * Joins each flow's older entries from collectors into one, and forgets the flows that are over.
   * Otherwise every look-up would read a week's reports. A joined entry gets a negative batch, so
   * no withdrawal removes it.
   */
  private void fold(long nowMillis) throws SQLException {
    String due = "SELECT flow FROM running_totals WHERE fold_at < " + nowMillis;
    if (Database.number(connection, due + " LIMIT 1").isEmpty()) {
      return;
    }
    long batch = -transaction.nextSequence();
    String older =
        "FROM running_totals WHERE (fold_at < %d OR (batch < 0 AND batch > %d)) AND flow IN (%s)"
            .formatted(nowMillis, batch, due);
    Database.execute(
        connection,
        """
        INSERT INTO running_totals
        SELECT %d, bucket, flow, flow, max(size), min(first_moment), max(last_moment), max(dated),
          NULL, arg_max(forget_at, %s), arg_max(state, %<s), %s, max(exporter), max(heard_at)
          %s GROUP BY bucket, flow;
        DELETE %<s;
        DELETE FROM running_totals AS old WHERE batch < 0
          AND forget_at < least(%d, (SELECT coalesce(max(heard_at), 0) FROM running_totals WHERE exporter = old.exporter))
          AND flow NOT IN (SELECT flow FROM running_totals WHERE batch > 0)"""
            .formatted(batch, RANK, SUMS, older, nowMillis));
  }

  /** Settles held totals, whichever source holds them: one flow's reports may come by several. */
  public void settle(Collection<Settlement> settlements) throws SQLException {
    for (var alike : Multimaps.index(settlements, Settlement::stores).asMap().entrySet()) {
      Object[] subjects = alike.getValue().stream().map(Settlement::subject).toArray();
      transaction.settleHeld(
          Filter.of(new HeldSelection(null, HoldCause.RUNNING_TOTAL))
              .and("subject IN (SELECT unnest(?))", connection.createArrayOf("TEXT", subjects)),
          alike.getKey());
    }
  }

  /**
   * Formats before 5 kept no entries, so only their rows show what they have counted. Returns the
   * sums of those, as in {@link Entry#added}, by the index of each search that finds any.
   */
  public Map<Integer, List<Long>> sumsBeforeUpgrade(List<Search> searches) throws SQLException {
    Optional<Upgrade> upgrade = Upgrade.of(connection);
    long latest =
        upgrade.map(done -> done.atMillis() + LONGEST_SKEW.toMillis()).orElse(Long.MIN_VALUE);
    List<Search> early =
        searches.stream().filter(search -> search.flow().timeMillis() < latest).toList();
    if (early.isEmpty()) {
      return Map.of();
    }
    Period period =
        new Period(
            early.stream().mapToLong(Search::fromMillis).min().orElseThrow() * 1000,
            early.stream().mapToLong(Search::toMillis).max().orElseThrow() * 1000 + 1);
    String sql =
        """
        WITH asked AS (
          SELECT unnest($1) AS forth, unnest($2) AS back, unnest($3) AS first, unnest($4) AS last,
            generate_subscripts($1, 1) - 1 AS place),
        ends AS (SELECT unnest([forth, back]) AS ends, unnest([1, 0]) AS is_forth, first, last, place FROM asked)
        SELECT place, %s FROM (SELECT %s FROM %s UNION ALL FROM erased_former_flows) AS old
          JOIN ends ON md5(ends) = hash
        WHERE batch <= %d AND %s AND epoch_ms(ts) BETWEEN first AND last GROUP BY place"""
            .formatted(
                sumsOf(
                    "packets * is_forth",
                    "bytes * is_forth",
                    "packets * (1 - is_forth)",
                    "bytes * (1 - is_forth)"),
                ErasedFormerFlows.OF_A_FLOW,
                TableReader.ofWriter(connection, transaction.before())
                    .rows(Table.FLOWS, new Restriction(period, null)),
                upgrade.orElseThrow().lastSequence(),
                period.condition());
    Map<Integer, List<Long>> sums = new HashMap<>();
    Sql.list(
            connection,
            sql,
            row -> Map.entry(row.getInt(1), counters(row, 2)),
            connection.createArrayOf(
                "TEXT", searches.stream().map(search -> endsOf(search.flow())).toArray()),
            connection.createArrayOf(
                "TEXT",
                searches.stream()
                    .map(search -> endsOf(search.flow().withReply(1, 1, null).getLast()))
                    .toArray()),
            connection.createArrayOf("BIGINT", searches.stream().map(Search::fromMillis).toArray()),
            connection.createArrayOf("BIGINT", searches.stream().map(Search::toMillis).toArray()))
        .forEach(found -> sums.put(found.getKey(), found.getValue()));
    return sums;
  }

  private static String endsOf(Flow flow) {
    return endOf(flow.source(), flow.sourcePort())
        + " "
        + endOf(flow.destination(), flow.destinationPort())
        + " "
        + flow.protocol();
  }

  private static String endOf(IpAddress address, @Nullable Integer port) {
    return Long.toUnsignedString(address.high())
        + " "
        + Long.toUnsignedString(address.low())
        + " "
        + (port == null ? -1 : port);
  }

  /** DuckDB parses a list's text far faster than its driver converts an array. */
  private static String listOf(Collection<Long> numbers) {
    return List.copyOf(numbers).toString();
  }

  private static String sumsOf(String... counters) {
    return String.join(
        ", ",
        Arrays.stream(counters)
            .map(counter -> "least(sum(%s), %d)::BIGINT".formatted(counter, Long.MAX_VALUE))
            .toList());
  }

  private static List<Long> counters(ResultSet row, int first) throws SQLException {
    return List.of(
        row.getLong(first), row.getLong(first + 1), row.getLong(first + 2), row.getLong(first + 3));
  }

  /** Keeps the entries in step with the rows. */
  public static final class Upkeep implements SideTable {
    @Override
    public String name() {
      return NAME;
    }

    @Override
    public String columns() {
      return """
          batch BIGINT, bucket BIGINT, flow BIGINT, record BIGINT, size BIGINT,
          first_moment BIGINT, last_moment BIGINT, dated BIGINT, fold_at BIGINT, forget_at BIGINT, state BLOB,
          packets BIGINT, bytes BIGINT, packets_back BIGINT, bytes_back BIGINT,"""
          + String.join(", ", LATER_COLUMNS);
    }

    @Override
    public void withdrawBatches(Connection connection, String batchCondition) throws SQLException {
      SideTable.super.withdrawBatches(connection, "fold_at IS NULL AND " + batchCondition);
    }

    @Override
    public void eraseAddress(Connection connection, IpAddress address) {
      // Entries hold only hashes. They stay, or a flow's next report would bring its bytes back.
    }

    @Override
    public void dropBefore(Connection connection, long millis) throws SQLException {
      Database.execute(
          connection,
          "DELETE FROM running_totals WHERE dated < %d AND flow NOT IN (SELECT flow FROM running_totals WHERE dated >= %<d AND flow IN (SELECT flow FROM running_totals WHERE dated < %<d))"
              .formatted(millis));
    }
  }
}
