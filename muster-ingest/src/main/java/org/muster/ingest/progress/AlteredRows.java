package org.muster.ingest.progress;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Row;
import org.muster.core.schema.Timestamps;
import org.muster.store.EarlierRows;
import org.muster.store.SiteStore;
import org.muster.store.StoreException;

/**
 * Notices a file that a release without {@link Progress} imported as other rows: in another time
 * zone, with another mapping of columns or, if it is raw sFlow, under another date.
 */
final class AlteredRows {
  private static final int ROWS_COMPARED = 16;

  private AlteredRows() {}

  /**
   * Returns whether most of a file's first rows are stored in one such way.
   *
   * @param log the file's log, of which nothing has been stored
   * @param mapped a mapping of columns made the rows
   */
  static boolean areStored(List<Row> rows, String log, boolean mapped, SiteStore store)
      throws StoreException {
    List<Row> first = rows.stream().distinct().limit(ROWS_COMPARED).toList();
    EarlierRows old = EarlierRows.oldOrOf(store, log);
    if (first.isEmpty() || old.newestMillis() == Long.MIN_VALUE) {
      return false;
    }
    SetMultimap<Long, Row> byShift = HashMultimap.create();
    Set<Row> withOtherTimes = new HashSet<>();
    boolean undated = mayBeRawSflow(first);
    ObjLongConsumer<Row> compare =
        (stored, _) -> {
          for (Row row : first) {
            long shift = Trail.timeOf(stored) - Trail.timeOf(row);
            if (RowKey.apartFromTime(stored) == RowKey.apartFromTime(row)) {
              if (shift != 0 && (undated || isBetweenZones(shift))) {
                byShift.put(shift, row);
              }
            } else if (mapped && isBetweenZones(shift) && areAlike(stored, row, shift)) {
              byShift.put(shift, row);
            }
            if (mapped && shift != 0 && RowKey.apartFromTime(stored) == RowKey.apartFromTime(row)) {
              withOtherTimes.add(row);
            }
          }
        };
    if (undated) {
      old.findWithin(Timestamps.MAX_MILLIS - Timestamps.MIN_MILLIS, first, compare);
    } else {
      old.findInAnyZone(first, compare);
    }
    if (mapped) {
      old.findAtTheirTimes(first, compare);
      old.findWithin(EarlierRows.ZONE_REACH_MILLIS, first, compare);
    }
    return 2 * withOtherTimes.size() > first.size()
        || byShift.asMap().values().stream().anyMatch(some -> 2 * some.size() > first.size());
  }

  /**
   * Under another mapping, a row keeps an address or its ports. In another zone too, it must keep
   * both addresses.
   */
  private static boolean areAlike(Row stored, Row row, long shift) {
    Set<IpAddress> shared = Sets.intersection(addresses(stored), addresses(row));
    return shift == 0
        ? !shared.isEmpty() || haveSamePorts(stored, row)
        : shared.equals(addresses(row));
  }

  private static boolean haveSamePorts(Row one, Row other) {
    List<Integer> ports = ports(one);
    return ports.getFirst() != 0 && ports.equals(ports(other));
  }

  /** Returns the source port and the destination port, with zero for one that is missing. */
  private static List<Integer> ports(Row row) {
    return switch (row) {
      case Flow flow ->
          List.of(
              requireNonNullElse(flow.sourcePort(), 0),
              requireNonNullElse(flow.destinationPort(), 0));
      case FirewallEvent event ->
          List.of(
              requireNonNullElse(event.sourcePort(), 0),
              requireNonNullElse(event.destinationPort(), 0));
      default -> List.of(0, 0);
    };
  }

  private static Set<IpAddress> addresses(Row row) {
    return switch (row) {
      case Flow flow -> ImmutableSet.of(flow.source(), flow.destination());
      case FirewallEvent event -> ImmutableSet.of(event.source(), event.destination());
      default -> Set.of();
    };
  }

  private static boolean isBetweenZones(long shift) {
    return shift % EarlierRows.ZONE_STEP_MILLIS == 0
        && Math.abs(shift) <= EarlierRows.ZONE_REACH_MILLIS;
  }

  /** All the rows of such a file are single sampled packets, and have the file's time. */
  private static boolean mayBeRawSflow(List<Row> rows) {
    long time = Trail.timeOf(rows.getFirst());
    return rows.stream()
        .allMatch(
            row ->
                row instanceof Flow flow
                    && flow.timeMillis() == time
                    && flow.packets() == 1
                    && flow.sampling() != null);
  }
}
