package org.muster.store.segments;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.muster.core.plan.Table;
import org.muster.core.schema.Role;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;

/**
 * A table of hourly totals for the rows of a log table's segments.
 *
 * <p>One row of a summary stands for rows of one segment and one hour that agree in the summary's
 * keys. It has their number as {@code row_count}, their earliest and latest times as {@code ts} and
 * {@code last_ts}, and the sums of their {@code packets} and {@code bytes}. It also has the first
 * and last of their pages, which makes the two summaries by address the segments' index. Rows whose
 * source is also their destination are kept apart, as {@code to_self}.
 */
public enum Summary {
  BY_PORT,
  BY_DESTINATION,
  BY_SOURCE;

  /** The columns of which a summary holds sums. */
  public static final Set<String> SUMMED = Set.of("packets", "bytes");

  /** Keys of every summary. They have few values, and many questions filter by them. */
  private static final Set<Role> COMMON_KEYS = Set.of(Role.DIRECTION, Role.REPLY, Role.CHOICE);

  /**
   * An address that occurs in few stripes of a segment gets a row for each, so that the pages
   * between them are skipped. One that is scattered more widely gets one row for them all.
   */
  private static final int PAGES_PER_STRIPE = 8;

  private static final int MOST_STRIPES = 64;

  /** A record with a larger count gets a row of its own, so that no sum overflows a BIGINT. */
  private static final long LARGEST_SUMMAND = 1L << 32;

  /** Whether this column of the table is among the keys. */
  public boolean hasKey(Table table, String column) {
    return ownKeys(table).contains(column) || isCommonKey(column);
  }

  private static boolean isCommonKey(String column) {
    return Schema.findColumn(column).filter(its -> COMMON_KEYS.contains(its.role())).isPresent();
  }

  private Set<String> ownKeys(Table table) {
    return switch (this) {
      case BY_PORT -> Set.of("proto", "dst_port");
      case BY_DESTINATION -> Set.of(StoredTables.endpoints(table).destination());
      case BY_SOURCE -> Set.of(StoredTables.endpoints(table).source());
    };
  }

  private static String toSelf(Table table) {
    TableDefinition.Endpoints ends = StoredTables.endpoints(table);
    return "%1$s_low = %2$s_low AND %1$s_high = %2$s_high AND %1$s_family = %2$s_family"
        .formatted(ends.source(), ends.destination());
  }

  public String tableName(Table table) {
    return Schema.name(table) + "_" + Ascii.toLowerCase(name());
  }

  /** The query that gives the summary's rows, for a relation with a segment's columns. */
  String query(Table table, int segment, String relation) {
    String keys =
        Stream.concat(
                StoredTables.fieldNames(table, column -> hasKey(table, column)).stream(),
                Stream.of("to_self"))
            .collect(joining(", "));
    List<String> summed = StoredTables.fieldNames(table, SUMMED::contains);
    String sums = summed.stream().map(", sum(%1$s)::BIGINT AS %1$s"::formatted).collect(joining());
    String largest = summed.stream().map(name -> ", " + name).collect(joining());
    String stripe = this == BY_PORT ? "0" : "page // " + PAGES_PER_STRIPE;
    String byStripe =
        """
        SELECT %s, floor(epoch_ms(ts) / 3600000) AS hour, %s AS stripe,
          CASE WHEN greatest(0%s) > %d THEN place END AS alone, count(*) AS row_count,
          min(ts) AS first_ts, max(ts) AS last_ts, min(page) AS first_page, max(page) AS last_page%s
        FROM (SELECT *, row_number() OVER () AS place, %s AS to_self FROM %s) GROUP BY ALL"""
            .formatted(keys, stripe, largest, LARGEST_SUMMAND, sums, toSelf(table), relation);
    return """
    SELECT %1$d AS segment, %2$s, sum(row_count)::BIGINT AS row_count, min(first_ts) AS ts,
      max(last_ts) AS last_ts, min(first_page) AS first_page, max(last_page) AS last_page%3$s
    FROM (SELECT *, count(*) OVER (PARTITION BY %2$s, hour) AS stripes FROM (%4$s))
    GROUP BY %2$s, hour, alone, CASE WHEN stripes <= %5$d THEN stripe END"""
        .formatted(segment, keys, sums, byStripe, MOST_STRIPES);
  }

  /** The sort keys of the summary's rows, which say nothing about the order of addresses. */
  String order(Table table, String secret) {
    String own = String.join(", ", StoredTables.fieldNames(table, ownKeys(table)::contains));
    String common = String.join(", ", StoredTables.fieldNames(table, Summary::isCommonKey));
    return Stream.of(this == BY_PORT ? own : Segments.keyedHash(secret, own), common, "ts")
        .filter(keys -> !keys.isEmpty())
        .collect(joining(", "));
  }

  /**
   * A query with the table's stored columns, NULL where the summary lacks them, and then {@code
   * batch}, {@code row_count} and {@code last_ts}.
   */
  public String select(Table table, String condition) {
    String time = Schema.definition(table).time().orElseThrow();
    List<String> held =
        StoredTables.fieldNames(
            table,
            column -> hasKey(table, column) || SUMMED.contains(column) || column.equals(time));
    return Stream.concat(StoredTables.fieldNames(table, _ -> true).stream(), Stream.of("batch"))
        .map(name -> held.contains(name) ? name : "NULL AS " + name)
        .collect(
            joining(
                ", ",
                "SELECT ",
                ", row_count, last_ts FROM " + tableName(table) + " WHERE " + condition));
  }
}
