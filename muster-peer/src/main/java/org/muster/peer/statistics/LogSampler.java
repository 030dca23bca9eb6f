package org.muster.peer.statistics;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Role;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.cost.TableSample;
import org.muster.sql.cost.ValueCodes;
import org.muster.store.Snapshot;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;

/** Draws a sample of each table from one snapshot. Of the logs, it reads only the newest rows. */
public final class LogSampler {
  /** Logs whose newest record is at most this old are taken to go on. */
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(5);

  /**
   * One draw in two forms.
   *
   * @param masked the rows as a question to the pact sees them
   */
  record Samples(SiteStatistics masked, SiteStatistics asLogged) {}

  /** How many rows a log has, and how many of them are recent. */
  record Volume(long stored, long recent) {
    private static final double LEAST_CHANGE = 0.1;

    /** A log that grows at a steady rate stays as its sample shows it, so its size counts less. */
    boolean differsFrom(Volume earlier) {
      return Math.abs(recent - earlier.recent) > LEAST_CHANGE * earlier.recent
          || Math.max(stored, earlier.stored) > 2 * Math.min(stored, earlier.stored);
    }
  }

  /** One value's {@link ValueCodes}, in each form. */
  private record Codes(long shown, long logged) {}

  private final Snapshot snapshot;
  private final TableReader reader;
  private final Statement statement;
  private final Pseudonyms pseudonyms;
  private final Map<Table, TableSample> masked = new EnumMap<>(Table.class);
  private final Map<Table, TableSample> asLogged = new EnumMap<>(Table.class);

  private LogSampler(
      Snapshot snapshot, TableReader reader, Statement statement, Pseudonyms pseudonyms) {
    this.pseudonyms = pseudonyms;
    this.reader = reader;
    this.snapshot = snapshot;
    this.statement = statement;
  }

  /** Of the rows as a question to the pact sees them. */
  public static SiteStatistics sample(Snapshot snapshot, Pseudonyms pseudonyms, Instant now)
      throws SQLException {
    return samples(snapshot, pseudonyms, now).masked();
  }

  static Samples samples(Snapshot snapshot, Pseudonyms pseudonyms, Instant now)
      throws SQLException {
    Map<Table, TableSample> masked = new EnumMap<>(Table.class);
    Map<Table, TableSample> asLogged = new EnumMap<>(Table.class);
    snapshot.read(
        reader -> {
          try (Statement statement = reader.connection().createStatement()) {
            LogSampler sampler = new LogSampler(snapshot, reader, statement, pseudonyms);
            for (Table table : Schema.tablesThat(TableDefinition::isLog)) {
              sampler.sampleLog(table, now);
            }
            for (Table table : Schema.tablesThat(TableDefinition::isList)) {
              sampler.sampleList(table);
            }
            masked.putAll(sampler.masked);
            asLogged.putAll(sampler.asLogged);
          }
        });
    return new Samples(
        new SiteStatistics(masked, pseudonyms.masks()),
        new SiteStatistics(asLogged, pseudonyms.masks()));
  }

  /** The volume of each log. This reads only times. */
  static List<Volume> volumes(Snapshot snapshot, Instant now) throws SQLException {
    List<Volume> volumes = new ArrayList<>();
    snapshot.read(
        reader -> {
          try (Statement statement = reader.connection().createStatement()) {
            LogSampler sampler = new LogSampler(snapshot, reader, statement, Pseudonyms.NONE);
            for (Table table : Schema.tablesThat(TableDefinition::isLog)) {
              long recent = sampler.count(sampler.spanUpTo(table, now.toEpochMilli()));
              volumes.add(new Volume(reader.storedRows(table), recent));
            }
          }
        });
    return volumes;
  }

  private String spanUpTo(Table table, long millis) throws SQLException {
    Period span = new Period((millis - TableSample.SPAN.toMillis()) * 1000 + 1, millis * 1000 + 1);
    return reader.rows(table, new Restriction(span, null));
  }

  private void sampleLog(Table table, Instant now) throws SQLException {
    long newest = Math.min(snapshot.head().newestRecord().orElse(0L), now.toEpochMilli());
    long from = newest - TableSample.SPAN.toMillis();
    String recent = spanUpTo(table, newest);
    long count = count(recent);
    if (count == 0) {
      return;
    }
    long oldest = reader.oldestMillis(table).orElse(newest);
    long oldestRecent = Math.min(Math.max(from, oldest), newest - 1);
    boolean goOn = newest >= now.minus(LONGEST_PAUSE).toEpochMilli();
    // A short burst, such as a file that was imported, is no rate at which the logs go on.
    boolean isRate = newest - oldestRecent >= LONGEST_PAUSE.toMillis();
    long older = Math.max(0, reader.storedRows(table) - count);
    draw(
        table,
        recent,
        count,
        rows ->
            TableSample.ofLog(
                    table,
                    rows,
                    (double) count * TableSample.SPAN.toMillis() / (newest - oldestRecent),
                    Math.min(oldest, oldestRecent) * 1000,
                    goOn && isRate ? Long.MAX_VALUE : newest * 1000)
                .withOlderRows(older, from * 1000));
  }

  private void sampleList(Table table) throws SQLException {
    String relation = reader.rows(table);
    long count = count(relation);
    draw(table, relation, count, rows -> TableSample.ofList(rows, (double) count));
  }

  /**
   * Each row is drawn with the same chance, so the sample has about the size that is wanted. The
   * draw is by the row's hash, so the same logs give the same plans.
   */
  private void draw(
      Table table, String relation, long count, Function<List<long[]>, TableSample> toSample)
      throws SQLException {
    List<Column> columns = Schema.ingestedColumns(table);
    String sql =
        "SELECT %s FROM (SELECT * FROM %s) WHERE hash(*COLUMNS(*)) %% %d < %d ORDER BY ALL"
            .formatted(
                columns.stream().map(LogSampler::fields).collect(Collectors.joining(", ")),
                relation,
                Math.max(1, count),
                TableSample.ROWS);
    TableDefinition definition = Schema.definition(table);
    boolean hasDirection = definition.has(Role.DIRECTION);
    int source = definition.endpoints().map(ends -> definition.position(ends.source())).orElse(-1);
    List<long[]> shownRows = new ArrayList<>();
    List<long[]> loggedRows = new ArrayList<>();
    try (ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        String direction = hasDirection ? result.getString("direction") : null;
        long[] shown = new long[1 + columns.size()];
        long[] logged = new long[shown.length];
        int field = 1;
        for (int position = 1; position < shown.length; position++) {
          Column column = columns.get(position - 1);
          Codes codes =
              isAddress(column)
                  ? ofAddress(position == source, result, field, direction)
                  : ofValue(column, result.getObject(field));
          shown[position] = codes.shown();
          logged[position] = codes.logged();
          field += isAddress(column) ? 3 : 1;
        }
        shownRows.add(shown);
        loggedRows.add(logged);
      }
    }
    if (!shownRows.isEmpty()) {
      TableSample sample = toSample.apply(shownRows);
      masked.put(table, sample);
      asLogged.put(table, pseudonyms.masks() ? toSample.apply(loggedRows) : sample);
    }
  }

  private static String fields(Column column) {
    String name = column.getName();
    return switch (column.getType().getKind()) {
      case INET, CIDR -> "%1$s_family, %1$s_high, %1$s_low".formatted(name);
      case TIMESTAMP -> "epoch_us(" + name + ")";
      case TEXT -> name;
      default -> name + "::BIGINT";
    };
  }

  private Codes ofAddress(boolean isSource, ResultSet result, int field, @Nullable String direction)
      throws SQLException {
    IpAddress address =
        new IpAddress(
            result.getInt(field),
            ((Number) result.getObject(field + 1)).longValue(),
            ((Number) result.getObject(field + 2)).longValue());
    IpAddress pseudonym = pseudonyms.replacement(address.family(), address.high(), address.low());
    boolean isLocal =
        pseudonyms.masks() ? pseudonym != null : seemsLocal(isSource, address, direction);
    return new Codes(
        ValueCodes.ofAddress(pseudonym == null ? address : pseudonym, isLocal),
        ValueCodes.ofAddress(address, isLocal));
  }

  private Codes ofValue(Column column, @Nullable Object value) {
    return switch (value) {
      case String text -> {
        long logged = ValueCodes.ofText(text);
        boolean isMasked = pseudonyms.masks() && Pseudonyms.appliesTo(column);
        yield new Codes(isMasked ? ValueCodes.ofText(pseudonyms.show(text)) : logged, logged);
      }
      case Long number -> new Codes(number, number);
      case null, default -> new Codes(ValueCodes.NULL, ValueCodes.NULL);
    };
  }

  /** Where the site has not listed its networks, the direction can tell, or else the address. */
  private static boolean seemsLocal(
      boolean isSource, IpAddress address, @Nullable String direction) {
    if (direction == null) {
      long bits = address.low();
      return address.family() == 4
          && (bits >>> 24 == 10 || bits >>> 20 == 0xac1 || bits >>> 16 == 0xc0a8);
    }
    return direction.equals("internal") || direction.equals(isSource ? "outbound" : "inbound");
  }

  private static boolean isAddress(Column column) {
    return switch (column.getType().getKind()) {
      case INET, CIDR -> true;
      default -> false;
    };
  }

  private long count(String relation) throws SQLException {
    try (ResultSet result = statement.executeQuery("SELECT count(*) FROM " + relation)) {
      result.next();
      return result.getLong(1);
    }
  }
}
