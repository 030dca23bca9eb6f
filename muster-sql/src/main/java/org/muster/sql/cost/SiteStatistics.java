package org.muster.sql.cost;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.function.BiPredicate;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;

/**
 * What the asking site knows of the pact's data: samples of its own tables.
 *
 * @param samples none for a table in which the site has no rows
 * @param masksHosts whether nearly all sites show their own hosts as pseudonyms, as far as is known
 */
public record SiteStatistics(Map<Table, TableSample> samples, boolean masksHosts) {
  /** Of a site without logs. */
  public static final SiteStatistics NONE = new SiteStatistics(ImmutableMap.of(), false);

  /** The log by whose rate a site's size is judged. */
  private static final Table YARDSTICK = Table.FLOWS;

  /** The mean site of the pact for which Muster was designed logs this many flows in 15 minutes. */
  private static final double TYPICAL_FLOWS = 450_000;

  /** How far from the mean the sites of that pact are, with some room. */
  static final double LARGEST_TO_MEAN = 5;

  private static final double MEAN_TO_SMALLEST = 10;

  private static final ImmutableMap<Table, TableSample> TYPICAL =
      Maps.toMap(Schema.TABLES, table -> TableSample.typical(table, typicalRows(table)));

  private static double typicalRows(Table table) {
    return switch (Schema.definition(table).kind()) {
      case LOG -> table == YARDSTICK ? TYPICAL_FLOWS : TYPICAL_FLOWS / 5;
      case LIST -> 20_000;
      case ROSTER -> 1;
    };
  }

  /** Statistics from which no estimate can tell anything of some columns' values. */
  public SiteStatistics without(BiPredicate<Table, String> isWithheld) {
    return new SiteStatistics(
        Maps.toMap(
            samples.keySet(),
            table -> sample(table).without(table, column -> isWithheld.test(table, column))),
        masksHosts);
  }

  public boolean hasLogs() {
    return samples.keySet().stream().anyMatch(table -> Schema.definition(table).isLog());
  }

  TableSample sample(Table table) {
    return samples.getOrDefault(table, requireNonNull(TYPICAL.get(table)));
  }

  /**
   * How many rows the mean site has for each that the table's sample stands for. A site cannot see
   * its own rank. If its traffic would fit the pact for which Muster was designed, it is taken to
   * be in such a pact, and otherwise to be of the mean size.
   */
  double meanToOwn(Table table, Outlook outlook) {
    TableDefinition definition = Schema.definition(table);
    if (!definition.isStored()) {
      return 1;
    }
    if (!samples.containsKey(table)) {
      return outlook.isHopeful() ? 0 : 1;
    }
    double ratio = TYPICAL_FLOWS / sample(YARDSTICK).population;
    boolean fits = definition.isLog() && ratio >= 1 / LARGEST_TO_MEAN && ratio <= MEAN_TO_SMALLEST;
    return switch (outlook) {
      case EXPECTED -> fits ? ratio : 1;
      case BEST_IN_LARGE_PACT -> fits ? Math.min(ratio, 2) : 1 / LARGEST_TO_MEAN;
      case BEST_IN_SMALL_PACT -> 1 / LARGEST_TO_MEAN;
    };
  }
}
