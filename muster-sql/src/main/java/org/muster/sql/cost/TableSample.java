package org.muster.sql.cost;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;

/** Rows drawn at random from one table of one site, and how many rows they stand for. */
public final class TableSample {
  /** A sample of logs is drawn from the newest rows, over this long. */
  public static final Duration SPAN = Duration.ofMinutes(15);

  /** With this many rows, an estimate takes a few milliseconds. */
  public static final int ROWS = 8192;

  /** The share of a site's rows that must go to one host for that to be a flood. */
  private static final double FLOOD_SHARE = 0.2;

  /** The share of those rows that must each have a source of their own. */
  private static final double FLOOD_SOURCES = 0.9;

  private static final int FEWEST_ROWS_OF_FLOOD = 100;

  final long[][] columns;
  final double population;
  final long oldestMicros;
  final long newestMicros;

  /** The log has at most so many rows from before a time, whatever its rate is now. */
  final double olderRows;

  final long olderUntilMicros;

  private TableSample(List<long[]> rows, double population, long oldestMicros, long newestMicros) {
    this.columns = new long[rows.getFirst().length][];
    Arrays.setAll(columns, column -> rows.stream().mapToLong(row -> row[column]).toArray());
    this.population = population;
    this.oldestMicros = oldestMicros;
    this.newestMicros = newestMicros;
    this.olderRows = 0;
    this.olderUntilMicros = oldestMicros;
  }

  private TableSample(
      TableSample sample, long[][] columns, double olderRows, long olderUntilMicros) {
    this.columns = columns;
    this.population = sample.population;
    this.oldestMicros = sample.oldestMicros;
    this.newestMicros = sample.newestMicros;
    this.olderRows = olderRows;
    this.olderUntilMicros = olderUntilMicros;
  }

  /**
   * A sample of a log. A flood is left out, since it says nothing of other sites.
   *
   * @param rows at least one, with {@link ValueCodes} for the columns of the schema
   * @param population how many rows the site logs in {@link #SPAN}
   * @param oldestMicros when the site's logs begin
   * @param newestMicros when they end, or {@link Long#MAX_VALUE} if they go on
   */
  public static TableSample ofLog(
      Table table, List<long[]> rows, double population, long oldestMicros, long newestMicros) {
    List<long[]> usual = withoutFlood(table, rows);
    return new TableSample(
        usual, population * usual.size() / rows.size(), oldestMicros, newestMicros);
  }

  /** A sample of a table that is not a log, and has this many rows. */
  public static TableSample ofList(List<long[]> rows, double population) {
    return new TableSample(rows, population, 0, 0);
  }

  /** Made-up rows like those of the mean site in the pact for which Muster was designed. */
  static TableSample typical(Table table, double population) {
    SplittableRandom random = new SplittableRandom(table.getNumber());
    List<long[]> rows = new ArrayList<>();
    while (rows.size() < Math.min(population, ROWS)) {
      rows.add(
          Schema.columns(table).stream()
              .mapToLong(column -> TypicalValues.draw(column.getName(), random))
              .toArray());
    }
    return new TableSample(rows, population, 0, Long.MAX_VALUE);
  }

  /** The same sample, of a log that has so many rows before the time that was sampled. */
  public TableSample withOlderRows(long rows, long untilMicros) {
    return new TableSample(this, columns, (double) rows, untilMicros);
  }

  /** The same sample, with made-up values in the columns of these names. */
  TableSample without(Table table, Predicate<String> isWithheld) {
    SplittableRandom random = new SplittableRandom(table.getNumber());
    long[][] shown = columns.clone();
    for (int position = 0; position < shown.length; position++) {
      String name = Schema.columns(table).get(position).getName();
      if (isWithheld.test(name)) {
        shown[position] =
            LongStream.generate(() -> TypicalValues.draw(name, random)).limit(size()).toArray();
      }
    }
    return new TableSample(this, shown, olderRows, olderUntilMicros);
  }

  int size() {
    return columns[0].length;
  }

  private static List<long[]> withoutFlood(Table table, List<long[]> rows) {
    TableDefinition definition = Schema.definition(table);
    if (definition.endpoints().isEmpty()) {
      return rows;
    }
    int source = definition.position(definition.endpoints().get().source());
    int destination = definition.position(definition.endpoints().get().destination());
    Map<Long, List<Long>> sourcesOf = new HashMap<>();
    for (long[] row : rows) {
      sourcesOf.computeIfAbsent(row[destination], _ -> new ArrayList<>()).add(row[source]);
    }
    sourcesOf
        .values()
        .removeIf(
            sources ->
                sources.size() < Math.max(FEWEST_ROWS_OF_FLOOD, FLOOD_SHARE * rows.size())
                    || sources.stream().distinct().count() < FLOOD_SOURCES * sources.size());
    List<long[]> rest =
        rows.stream()
            .filter(
                row ->
                    !sourcesOf.containsKey(row[destination]) && !sourcesOf.containsKey(row[source]))
            .toList();
    return rest.isEmpty() ? rows.subList(0, 1) : rest;
  }
}
