package org.muster.store.quarantine;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Row;
import org.muster.core.schema.Timestamps;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Origin;
import org.muster.store.batches.RemarkMessages.EncodedRows;
import org.muster.store.batches.Remarks;
import org.muster.store.database.Sql;
import org.muster.store.errors.HeldAreaFullException;
import org.muster.store.reading.Head;

/** The table of {@link HeldRecord}s. The caller must have begun a transaction to change it. */
public record HeldArea(DuckDBConnection connection, String table) {
  public static final String TABLE = "held";

  /** {@code dated} is the time of a record's newest row, by which retention drops it. */
  static final String COLUMNS =
      """
      batch BIGINT, source TEXT, import_id TEXT, cause TEXT, subject TEXT, held_at BIGINT,
      dated BIGINT, of_blocklist BOOLEAN, bytes INTEGER, addresses TEXT, raw TEXT, rows BLOB,
      line BIGINT""";

  public static final String DEFINITION = "CREATE TABLE held (" + COLUMNS + ")";

  public static final long MOST_RECORDS = 1_000_000;
  static final long MOST_BYTES = 256 << 20;

  /** So much is in memory at a time while records are released. */
  private static final long BYTES_TAKEN_AT_ONCE = 4 << 20;

  private static final String SELECT_RELEASED =
      "SELECT source, import_id, rows, batch, line, " + ReleasedRecords.MARK + " AS mark FROM ";

  public HeldArea(DuckDBConnection connection) {
    this(connection, TABLE);
  }

  /** A test of held records, as SQL with its parameters. */
  public record Filter(String condition, List<Object> parameters) {
    public static Filter of(HeldSelection selection) {
      Filter filter = where("true");
      String source = selection.source();
      HoldCause cause = selection.cause();
      filter = source == null ? filter : filter.and("source = ?", source);
      return cause == null ? filter : filter.and("cause = ?", cause.name());
    }

    public static Filter marked(List<Long> marks) {
      return where(ReleasedRecords.MARK + " IN " + Sql.numbers(marks));
    }

    public static Filter where(String condition) {
      return new Filter(condition, List.of());
    }

    /**
     * A record can name an address that none of its rows has, such as that before a translation.
     */
    public static Filter naming(IpAddress address) {
      String pattern =
          address.family() == 4
              ? "(^|[^0-9.])\\Q" + address + "\\E($|[^0-9])"
              : "(?i)(^|[^0-9a-f:])(" + spellingsOf(address) + ")($|[^0-9a-f:])";
      return new Filter("regexp_matches(addresses || ' ' || raw, ?)", List.of(pattern));
    }

    public Filter and(String test, Object parameter) {
      return new Filter(
          condition + " AND " + test,
          ImmutableList.builder().addAll(parameters).add(parameter).build());
    }
  }

  /**
   * A row that moves to a later batch, such as that of a record which is no longer held.
   *
   * @param line as in {@link HeldRecord}
   * @param mark as in {@link ReleasedRecords}; only a record's first row has one
   */
  public record Released(Origin origin, Row row, long batch, long line, long mark) {}

  /**
   * What is held for another source or cause counts half towards the limits. So the area stays
   * below twice those, and a flood leaves room for the others.
   */
  public void add(long batch, Origin origin, Collection<HeldRecord> records, long nowMillis)
      throws SQLException, HeldAreaFullException {
    record Use(boolean isOwn, String cause, long records, long bytes) {}
    List<Use> uses =
        Sql.list(
            connection,
            "SELECT source = ?, cause, count(*), sum(bytes) FROM " + table + " GROUP BY 1, 2",
            row -> new Use(row.getBoolean(1), row.getString(2), row.getLong(3), row.getLong(4)),
            origin.source());
    Set<String> causes = records.stream().map(held -> held.cause().name()).collect(toSet());
    long count = 0;
    long bytes = 0;
    for (Use use : uses) {
      int share = use.isOwn() && causes.contains(use.cause()) ? 1 : 2;
      count += use.records() / share;
      bytes += use.bytes() / share;
    }
    try (DuckDBAppender appender = connection.createAppender(table)) {
      for (HeldRecord held : records) {
        byte[] rows = Remarks.encodeRows(held.rows()).toByteArray();
        int size = held.raw().length() + rows.length;
        bytes += size;
        if (++count > MOST_RECORDS || bytes > MOST_BYTES) {
          throw new HeldAreaFullException();
        }
        boolean ofBlocklist = held.rows().stream().anyMatch(row -> row.table() == Table.BLOCKLIST);
        appender
            .beginRow()
            .append(batch)
            .append(origin.source())
            .append(origin.importId())
            .append(held.cause().name())
            .append(held.subject())
            .append(nowMillis)
            .append(held.times().max().orElse(nowMillis))
            .append(ofBlocklist)
            .append(size)
            .append(held.addresses().map(IpAddress::toString).collect(joining(" ")))
            .append(held.raw())
            .append(rows)
            .append(held.line())
            .endRow();
      }
      appender.flush();
    }
  }

  /** Returns how many records there were. */
  public int drop(Filter filter) throws SQLException {
    return Sql.update(
        connection,
        "DELETE FROM " + table + " WHERE " + filter.condition(),
        filter.parameters().toArray());
  }

  /** Drops one record for each of the marks, and returns how many there were. */
  public int dropMarked(List<Long> marks) throws SQLException {
    Filter marked =
        Filter.where(
            """
            rowid IN (SELECT place FROM (SELECT rowid AS place, %s AS mark FROM %s)
              JOIN (SELECT mark, count(*) AS copies FROM %s AS marks(mark) GROUP BY 1) USING (mark)
              QUALIFY row_number() OVER (PARTITION BY mark ORDER BY place) <= copies)"""
                .formatted(ReleasedRecords.MARK, table, Sql.numbers(marks)));
    forgetLines(marked);
    return drop(marked);
  }

  /**
   * Removes some of the earliest records, gives their rows, and returns how many records it took.
   */
  public int takeSome(Filter filter, List<Released> rows) throws SQLException {
    long last = reachOf(filter);

    if (last < 0) {
      return 0;
    }
    Filter some = filter.and("rowid <= ?", last);
    String sql = SELECT_RELEASED + table + " WHERE " + some.condition();
    Sql.list(connection, sql, HeldArea::released, some.parameters().toArray())
        .forEach(rows::addAll);
    return drop(some);
  }

  /** Returns the place of the last record that may be taken at once, or -1 if there is none. */
  private long reachOf(Filter filter) throws SQLException {
    String reach =
        """
        SELECT coalesce(max(place), -1) FROM (
          SELECT place, sum(bytes) OVER (ORDER BY place) - bytes AS bytes_before
          FROM (SELECT rowid AS place, bytes FROM %s WHERE %s ORDER BY 1 LIMIT 50000))
        WHERE bytes_before < %d"""
            .formatted(table, filter.condition(), BYTES_TAKEN_AT_ONCE);
    return Sql.list(connection, reach, row -> row.getLong(1), filter.parameters().toArray())
        .getFirst();
  }

  /** Returns the rows of so many records at most, with the newest first. */
  public List<Row> newestRows(Filter filter, int most) throws SQLException {
    String sql =
        SELECT_RELEASED
            + "held WHERE %s ORDER BY dated DESC LIMIT %d".formatted(filter.condition(), most);
    return Sql.list(connection, sql, HeldArea::released, filter.parameters().toArray()).stream()
        .flatMap(List::stream)
        .map(Released::row)
        .toList();
  }

  /** Lets a later reading of their files find these records new. */
  public void forgetLines(Filter filter) throws SQLException {
    Sql.update(
        connection,
        "DELETE FROM record_hashes WHERE %s AND (batch, number) IN (SELECT batch, line FROM %s WHERE %s)"
            .formatted(isOfTheirBatches(filter), table, filter.condition()),
        filter.parameters().toArray());
  }

  /** Files the hashes of repeats under their originals' batch, if that is their subject. */
  public void leaveLinesToOriginals(Filter filter) throws SQLException {
    Filter repeats = filter.and("subject <> '' AND cause = ?", HoldCause.REPEATED_RECORDS.name());
    Sql.update(
        connection,
        """
        UPDATE record_hashes SET batch = original
        FROM (SELECT batch AS holder, line, TRY_CAST(subject AS BIGINT) AS original FROM held WHERE %s)
        WHERE %s AND batch = holder AND number = line"""
            .formatted(repeats.condition(), isOfTheirBatches(repeats)),
        repeats.parameters().toArray());
  }

  /** Spares a join with held records the scan of all other batches' hashes. */
  private String isOfTheirBatches(Filter filter) throws SQLException {
    String sql = "SELECT DISTINCT batch FROM %s WHERE %s".formatted(table, filter.condition());
    return Sql.isAmong(
        "batch", Sql.list(connection, sql, row -> row.getLong(1), filter.parameters().toArray()));
  }

  public List<String> sources(HoldCause cause, String subject) throws SQLException {
    return Sql.list(
        connection,
        "SELECT DISTINCT source FROM held WHERE cause = ? AND subject = ?",
        row -> row.getString(1),
        cause.name(),
        subject);
  }

  /** Removes the earliest records, gives their marks, and returns them as they came. */
  public List<TakenRecord> takeRaw(Filter filter, int most) throws SQLException {
    String sql =
        "SELECT rowid, raw, %s FROM held WHERE %s AND rowid <= %d ORDER BY 1 LIMIT %d"
            .formatted(ReleasedRecords.MARK, filter.condition(), reachOf(filter), most);
    record Taken(long place, String raw, long mark) {}
    List<Taken> found =
        Sql.list(
            connection,
            sql,
            row -> new Taken(row.getLong(1), row.getString(2), row.getLong(3)),
            filter.parameters().toArray());

    if (!found.isEmpty()) {
      drop(filter.and("rowid <= ?", found.getLast().place()));
    }
    return found.stream().map(each -> new TakenRecord(each.raw(), each.mark())).toList();
  }

  /**
   * SQL for a snapshot's held records, with the columns of gaps. Where a record's time is what is
   * in doubt, its gap spans all that it may be. So does that of records which have been settled
   * since.
   */
  public static String asGaps(Head snapshot) {
    return """
        SELECT if(of_blocklist, 'blocklist', NULL), if(is_undated, %3$d, greatest(dated - doubt, %3$d)),
          least(if(is_undated, greatest(dated, held_at), dated + doubt), %4$d), '%5$s', 1
        FROM (SELECT of_blocklist, dated, held_at, if(cause IN ('%6$s', '%7$s'), %8$d, 0) AS doubt,
            cause = '%9$s' AS is_undated
          FROM held WHERE batch <= %1$d)
        UNION ALL
        SELECT NULL, %3$d, %4$d, '%5$s', %2$d - count(*) FROM held WHERE batch <= %1$d
        HAVING count(*) < %2$d"""
        .formatted(
            snapshot.sequence(),
            snapshot.heldRecords(),
            Timestamps.MIN_MILLIS,
            Timestamps.MAX_MILLIS,
            GapCause.HELD,
            HoldCause.REPEATED_HOUR,
            HoldCause.MISSING_OPTIONS,
            Gap.LONGEST_LAG.toMillis(),
            HoldCause.UNKNOWN_TIME);
  }

  public static List<HeldGroup> groups(Connection connection) throws SQLException {
    String sql =
        """
        SELECT source, cause, count(*), min(held_at), first(left(raw, 500)) FROM held
        GROUP BY ALL ORDER BY 3 DESC, 1, 2""";
    return Sql.list(
        connection,
        sql,
        row ->
            new HeldGroup(
                row.getString(1),
                HoldCause.valueOf(row.getString(2)),
                row.getLong(3),
                row.getLong(4),
                row.getString(5)));
  }

  private static List<Released> released(ResultSet held) throws SQLException {
    Origin origin = new Origin(held.getString(1), held.getString(2));
    long batch = held.getLong("batch");
    long line = requireNonNullElse(Sql.nullableLong(held, "line"), HeldRecord.NO_LINE);
    try {
      List<Released> rows = new ArrayList<>();
      for (Row row : Remarks.decodeRows(EncodedRows.parseFrom(held.getBytes(3)))) {
        long mark = rows.isEmpty() ? held.getLong("mark") : ReleasedRecords.NO_MARK;
        rows.add(new Released(origin, row, batch, line, mark));
      }
      return rows;
    } catch (InvalidProtocolBufferException e) {
      throw new SQLException("a held record is damaged", e);
    }
  }

  /** A pattern for an IPv6 address with any leading zeros, and any run of zeros left out. */
  static String spellingsOf(IpAddress address) {
    List<String> groups =
        ByteBuffer.wrap(address.toBytes())
            .asCharBuffer()
            .chars()
            .mapToObj(group -> "0*" + Integer.toHexString(group))
            .toList();
    StringJoiner any = new StringJoiner("|");
    any.add(Pattern.quote(address.toString())).add(String.join(":", groups));
    for (int first = 0; first < groups.size(); first++) {
      for (int last = first; last < groups.size() && groups.get(last).equals("0*0"); last++) {
        any.add(
            String.join(":", groups.subList(0, first))
                + "::"
                + String.join(":", groups.subList(last + 1, groups.size())));
      }
    }
    return any.toString();
  }
}
