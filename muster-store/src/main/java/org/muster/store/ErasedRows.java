package org.muster.store;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Row;
import org.muster.store.WithdrawalMessages.Bar;

/**
 * Knows an erased row that a file or a shipper delivers again, by its time, addresses and ports.
 * See journal/standing-removals.md.
 */
public final class ErasedRows {
  static final String COLUMNS =
      "epoch_ms(ts) AS millis, src_ip_high, src_ip_low, dst_ip_high, dst_ip_low, src_port, dst_port";

  /** Beyond its newest so many rows, an erasure bars all that the address did until then. */
  static final int MOST_ROWS = 25_000;

  /** Another zone or year moves a time by a multiple of this. */
  private static final long QUARTER_HOUR_MILLIS = 900_000;

  private record Event(long millis, long source, long destination, long ports) {
    static Stream<Event> of(Row row) {
      return switch (row) {
        case Flow flow ->
            of(
                flow.timeMillis(),
                flow.source(),
                flow.destination(),
                ports(flow.sourcePort(), flow.destinationPort()));
        case FirewallEvent event ->
            of(
                event.timeMillis(),
                event.source(),
                event.destination(),
                ports(event.sourcePort(), event.destinationPort()));
        case BlockedNetwork _ -> Stream.empty();
      };
    }

    private static Stream<Event> of(long millis, IpAddress from, IpAddress to, long ports) {
      return Stream.of(new Event(millis, hash(from), hash(to), ports));
    }

    static Event read(ResultSet row) throws SQLException {
      return new Event(
          row.getLong(1), address(row, 2), address(row, 4), ports(row.getInt(6), row.getInt(7)));
    }

    private static long address(ResultSet row, int column) throws SQLException {
      return Bars.hash(
          Long.parseUnsignedLong(row.getString(column)),
          Long.parseUnsignedLong(row.getString(column + 1)));
    }

    private static long ports(@Nullable Integer source, @Nullable Integer destination) {
      return 65_536L * requireNonNullElse(source, 0) + requireNonNullElse(destination, 0);
    }

    long exactly() {
      return Bars.hash(source, destination, ports, millis);
    }

    long inAnyZone() {
      return Bars.hash(source, destination, ports, ~Math.floorMod(millis, QUARTER_HOUR_MILLIS));
    }

    Stream<Long> hashes() {
      return Stream.of(exactly(), inAnyZone(), source, destination);
    }
  }

  private ErasedRows() {}

  /** Returns a test that tells which of these rows have been erased. */
  public static Predicate<Row> among(Transaction transaction, Stream<? extends Row> rows)
      throws SQLException {
    long last = Bars.lastMillis(transaction.connection(), true);
    if (last == Head.NEVER) {
      return _ -> false;
    }
    Map<Long, Long> barred =
        Bars.among(
            transaction.connection(),
            rows.flatMap(Event::of)
                .filter(event -> event.millis() <= last)
                .flatMap(Event::hashes)
                .toList());
    Predicate<Event> isBarred =
        event ->
            event
                .hashes()
                .anyMatch(hash -> event.millis() <= barred.getOrDefault(hash, Head.NEVER));
    return row -> !barred.isEmpty() && Event.of(row).anyMatch(isBarred);
  }

  /** Returns a batch without the rows and held records that have been erased. */
  public static LogBatch leftOutOf(LogBatch batch, Transaction transaction) throws SQLException {
    Predicate<Row> isErased =
        among(
            transaction,
            Stream.concat(
                Streams.stream(batch.rows()), batch.remarks().stream().flatMap(LogBatch::rowsOf)));
    return batch.without(isErased);
  }

  /**
   * Returns what keeps some rows of an address out.
   *
   * @param stored a query that gives their {@link #COLUMNS}
   * @param held the rows of the held records that name it
   */
  static List<Bar> barsOf(
      Connection connection, IpAddress address, String stored, List<Row> held, long nowMillis)
      throws SQLException {
    List<Event> events =
        new ArrayList<>(
            Sql.list(connection, stored + " ORDER BY millis DESC LIMIT " + MOST_ROWS, Event::read));
    long erased = hash(address);
    held.stream()
        .flatMap(Event::of)
        .filter(event -> event.source() == erased || event.destination() == erased)
        .forEach(events::add);
    events.sort(Comparator.comparingLong(Event::millis).reversed());

    List<Bar> bars = new ArrayList<>();
    if (events.size() >= MOST_ROWS) {
      bars.add(allOf(address, Math.min(events.get(MOST_ROWS - 1).millis(), nowMillis)));
    }

    bars.add(Bars.of(Lists.transform(events, Event::inAnyZone), nowMillis));
    List<Event> ahead = events.stream().filter(event -> event.millis() > nowMillis).toList();
    ahead.stream()
        .mapToLong(Event::millis)
        .max()
        .ifPresent(newest -> bars.add(Bars.of(Lists.transform(ahead, Event::exactly), newest)));
    return bars;
  }

  /** Keeps out every row of an address that is dated up to a time. */
  static Bar allOf(IpAddress address, long untilMillis) {
    return Bars.of(List.of(hash(address)), untilMillis);
  }

  private static long hash(IpAddress address) {
    return Bars.hash(address.high(), address.low());
  }
}
