package org.muster.store.erasures;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.LogRow;
import org.muster.core.schema.Role;
import org.muster.core.schema.Row;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.store.database.Sql;
import org.muster.store.reading.Head;
import org.muster.store.writing.Bars;
import org.muster.store.writing.Transaction;
import org.muster.store.writing.WithdrawalMessages.Bar;

/**
 * Knows an erased row that a file or a shipper delivers again, by its time, addresses and ports.
 * See journal/standing-removals.md.
 */
public final class ErasedRows {
  /** Beyond its newest so many rows, an erasure bars all that the address did until then. */
  public static final int MOST_ROWS = 25_000;

  /** Another zone or year moves a time by a multiple of this. */
  private static final long QUARTER_HOUR_MILLIS = 900_000;

  /** A sender's clock may be so far ahead, though its zone is right. */
  private static final long FAST_CLOCK_MILLIS = 300_000;

  /** From the westernmost zone to the easternmost. */
  public static final long ALL_ZONES_MILLIS = 26 * 3_600_000L;

  public record Event(long millis, long source, long destination, long ports) {
    public static Stream<Event> of(Row row) {
      return row instanceof LogRow log
          ? Stream.of(
              new Event(
                  log.timeMillis(),
                  hash(log.source()),
                  hash(log.destination()),
                  ports(log.sourcePort(), log.destinationPort())))
          : Stream.empty();
    }

    public static Event read(ResultSet row) throws SQLException {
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

    @SuppressWarnings("ArgumentSelectionDefectChecker")
    public // A reply goes the other way.
    Event reversed() {
      return new Event(millis, destination, source, 65_536 * (ports % 65_536) + ports / 65_536);
    }

    public long exactly() {
      return Bars.hash(source, destination, ports, millis);
    }

    long atAnyTime() {
      return Bars.hash(source, destination, ports);
    }

    long inAnyZone() {
      return Bars.hash(source, destination, ports, ~Math.floorMod(millis, QUARTER_HOUR_MILLIS));
    }

    boolean hasFraction() {
      return millis % 1_000 != 0;
    }

    /** Names its second, for a row that has a fraction where another format has none. */
    long inItsSecond(boolean withFraction) {
      return Bars.hash(
          source, destination, ports, Math.floorDiv(millis, 1_000), withFraction ? 1 : 0);
    }

    /** Names a row that was dated after its erasure. A true record may yet come with that time. */
    long misdated() {
      return ~exactly();
    }

    Stream<Long> proofs() {
      boolean isMisdated = millis > System.currentTimeMillis() + QUARTER_HOUR_MILLIS;
      return isMisdated
          ? Stream.of(exactly(), source, destination, misdated())
          : Stream.of(exactly(), source, destination);
    }

    /** A parser may orient a line by earlier ones, which another reading lacks. */
    Stream<Event> eitherWay() {
      return Stream.of(this, reversed());
    }

    Stream<Long> likenesses() {
      return eitherWay()
          .flatMap(
              way ->
                  Stream.of(
                      way.inAnyZone(),
                      way.inItsSecond(!hasFraction()),
                      ~way.source,
                      way.misdated()));
    }
  }

  private final Map<Long, Long> barred;
  private final long retainedFromMillis;

  private ErasedRows(Map<Long, Long> barred, Transaction transaction) {
    this.barred = barred;
    this.retainedFromMillis = transaction.head().retainedFromMillis();
  }

  /** The select list from which an {@link Event} is read. */
  public static String columns(Table log) {
    TableDefinition table = Schema.definition(log);
    return "epoch_ms(ts) AS millis, src_ip_high, src_ip_low, dst_ip_high, dst_ip_low, %s, %s"
        .formatted(
            table.has(Role.SOURCE_PORT) ? "src_port" : "0",
            table.has(Role.DESTINATION_PORT) ? "dst_port" : "0");
  }

  /** Looks up which of these rows have been erased. */
  public static ErasedRows among(Transaction transaction, Stream<? extends Row> rows)
      throws SQLException {
    long last = Bars.lastMillis(transaction.connection(), true);
    if (last == Head.NEVER) {
      return new ErasedRows(Map.of(), transaction);
    }
    return new ErasedRows(
        Bars.among(
            transaction.connection(),
            rows.flatMap(Event::of)
                .filter(event -> event.millis() <= last)
                .flatMap(event -> Stream.concat(event.proofs(), event.likenesses()))
                .toList()),
        transaction);
  }

  /** Tests some rows that state no time, and so are dated anew at each reading, by all else. */
  public static Predicate<Row> atAnyTime(Transaction transaction, Stream<Row> undated)
      throws SQLException {
    return barredBy(event -> event.eitherWay().map(Event::atAnyTime), transaction, undated);
  }

  /**
   * As {@link #atAnyTime}, for a file, which may be of any age. Where an erasure left no hashes of
   * its rows, their address is enough.
   */
  public static Predicate<Row> ofAnyAge(Transaction transaction, Stream<Row> undated)
      throws SQLException {
    return barredBy(
        event ->
            Stream.concat(
                Stream.of(event.atAnyTime()),
                event.eitherWay().flatMap(way -> Stream.of(way.source(), ~way.source()))),
        transaction,
        undated);
  }

  private static Predicate<Row> barredBy(
      Function<Event, Stream<Long>> hashes, Transaction transaction, Stream<Row> undated)
      throws SQLException {
    if (Bars.lastMillis(transaction.connection(), true) == Head.NEVER) {
      return _ -> false;
    }
    Set<Row> rows = undated.collect(toSet());
    Map<Long, Long> barred =
        Bars.among(
            transaction.connection(), rows.stream().flatMap(Event::of).flatMap(hashes).toList());
    return row -> rows.contains(row) && Event.of(row).flatMap(hashes).anyMatch(barred::containsKey);
  }

  public boolean includes(Row row) {
    return isBarred(row, Event::proofs);
  }

  /**
   * Whether this is either an erased row that was read in another zone, or a similar one. Of a row
   * that has expired there is nothing to decide, since no snapshot will have it.
   */
  public boolean mayInclude(Row row) {
    return isBarred(
        row, event -> event.millis() < retainedFromMillis ? Stream.empty() : event.likenesses());
  }

  private boolean isBarred(Row row, Function<Event, Stream<Long>> hashes) {
    return !barred.isEmpty()
        && Event.of(row)
            .anyMatch(
                event ->
                    hashes
                        .apply(event)
                        .anyMatch(hash -> event.millis() <= barred.getOrDefault(hash, Head.NEVER)));
  }

  /**
   * Returns what keeps some rows of an address out.
   *
   * @param stored a query that gives their {@link #columns}
   * @param held the rows of the held records that name it
   */
  public static List<Bar> barsOf(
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
      long unhashed = Math.min(events.get(MOST_ROWS - 1).millis(), nowMillis);
      bars.add(allOf(address, unhashed));
      bars.add(perhapsOf(address, Math.min(unhashed + ALL_ZONES_MILLIS, nowMillis)));
    }
    bars.add(Bars.of(Lists.transform(events, Event::inAnyZone), nowMillis));
    if (!events.isEmpty()) {
      bars.add(
          Bars.of(
              events.stream().map(each -> each.inItsSecond(each.hasFraction())).distinct().toList(),
              nowMillis));
      bars.add(Bars.of(events.stream().map(Event::atAnyTime).distinct().toList(), nowMillis));
      long latest = nowMillis + FAST_CLOCK_MILLIS;
      List<Long> hashes =
          Lists.transform(
              events, each -> each.millis() > latest ? each.misdated() : each.exactly());
      bars.add(Bars.of(hashes, events.getFirst().millis()));
    }
    return bars;
  }

  /** Keeps out every row of an address that is dated up to a time. */
  public static Bar allOf(IpAddress address, long untilMillis) {
    return Bars.of(List.of(hash(address)), untilMillis);
  }

  /** Has every row of an address held that is dated up to a time. */
  public static Bar perhapsOf(IpAddress address, long untilMillis) {
    return Bars.of(List.of(~hash(address)), untilMillis);
  }

  private static long hash(IpAddress address) {
    return Bars.hash(address.high(), address.low());
  }
}
