package org.muster.store.segments;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.store.database.Database;
import org.muster.store.database.Sql;

/**
 * Says which of a log's segments lack an address, from a tenth of the bytes that their index would
 * need.
 *
 * <p>For each segment it has the sorted <em>keys</em> of its addresses, on either side. The key of
 * an IPv4 address is that address, and the key of an IPv6 address is its /64, folded into 32 bits.
 * Every segment in the directory also has the key 0. One that is not in it, having been written by
 * an earlier release, may have any address. No plan can read this table, or see its order.
 */
public final class AddressDirectory {
  /** Some of many networks are in every segment. */
  private static final int MOST_NETWORKS = 16;

  private AddressDirectory() {}

  public static String tableName(Table table) {
    return Schema.name(table) + "_addresses";
  }

  /** A log has its directory if it has summaries. */
  public static String definition(Table table) {
    return "CREATE TABLE IF NOT EXISTS %s (segment INTEGER, key UINTEGER)"
        .formatted(tableName(table));
  }

  /** Enters a segment, by its summaries. */
  public static void add(Connection connection, Table table, int segment) throws SQLException {
    Database.execute(
        connection,
        "INSERT INTO %s SELECT %d, key FROM (%s) ORDER BY key"
            .formatted(tableName(table), segment, keys(table, segment)));
  }

  /** Removes the keys that the segment's summaries no longer have. */
  static void trim(Connection connection, Segment segment) throws SQLException {
    Database.execute(
        connection,
        "DELETE FROM %s WHERE segment = %d AND key NOT IN (%s)"
            .formatted(
                tableName(segment.table()),
                segment.number(),
                keys(segment.table(), segment.number())));
  }

  /** Those of the segments that are not in the directory. */
  public static List<Segment> missing(Connection connection, List<Segment> segments)
      throws SQLException {
    return passing(connection, segments, "false");
  }

  /** Those of the segments that may have an address in one of the networks. None means any. */
  public static List<Segment> mayHave(
      Connection connection, List<Segment> segments, Collection<IpNetwork> networks)
      throws SQLException {
    if (networks.isEmpty()
        || networks.size() > MOST_NETWORKS
        || networks.stream()
            .anyMatch(each -> each.address().family() == 6 && each.bits() < Long.SIZE)) {
      return segments;
    }
    return passing(
        connection,
        segments,
        networks.stream().distinct().map(AddressDirectory::test).collect(joining(" OR ")));
  }

  private static List<Segment> passing(Connection connection, List<Segment> segments, String test)
      throws SQLException {
    if (segments.isEmpty()) {
      return segments;
    }
    String sql =
        "SELECT segment FROM %1$s WHERE %2$s AND key = 0 EXCEPT SELECT segment FROM %1$s WHERE %2$s AND (%3$s)"
            .formatted(tableName(segments.getFirst().table()), Segment.isInRangeOf(segments), test);
    Set<Integer> ruledOut = Set.copyOf(Sql.list(connection, sql, row -> row.getInt(1)));
    return segments.stream().filter(each -> !ruledOut.contains(each.number())).toList();
  }

  private static String test(IpNetwork network) {
    IpAddress first = network.address();
    return first.family() == 4
        ? "key BETWEEN %d::UINTEGER AND %d::UINTEGER"
            .formatted(first.low(), first.low() | (0xffff_ffffL >>> network.bits()))
        : "key = %d::UINTEGER".formatted((first.high() ^ (first.high() >>> 32)) & 0xffff_ffffL);
  }

  private static String keys(Table table, int segment) {
    TableDefinition.Endpoints ends = StoredTables.endpoints(table);
    String key =
        "SELECT (if(%1$s_family = 4, %1$s_low, xor(%1$s_high, %1$s_high >> 32)) & 4294967295)::UINTEGER AS key";
    String from = " FROM %s WHERE segment = " + segment;
    String sources = from.formatted(Summary.BY_SOURCE.tableName(table));
    return String.join(
        " UNION ",
        key.formatted(ends.source()) + sources,
        key.formatted(ends.destination()) + from.formatted(Summary.BY_DESTINATION.tableName(table)),
        "(SELECT 0::UINTEGER" + sources + " LIMIT 1)");
  }
}
