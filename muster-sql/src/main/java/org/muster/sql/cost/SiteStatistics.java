package org.muster.sql.cost;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import java.util.Map;
import org.muster.core.plan.Table;

/**
 * What the asking site knows of the pact's data: samples of its own tables.
 *
 * @param samples none for a table in which the site has no rows
 * @param masksHosts whether nearly all sites show their own hosts as pseudonyms, as far as is known
 */
public record SiteStatistics(Map<Table, TableSample> samples, boolean masksHosts) {
  /** Of a site without logs. */
  public static final SiteStatistics NONE = new SiteStatistics(ImmutableMap.of(), false);

  /** The mean site of the pact for which Muster was designed logs this many flows in 15 minutes. */
  private static final double TYPICAL_FLOWS = 450_000;

  /** How far from the mean the sites of that pact are, with some room. */
  static final double LARGEST_TO_MEAN = 5;

  private static final double MEAN_TO_SMALLEST = 10;

  private static final ImmutableMap<Table, TableSample> TYPICAL =
      ImmutableMap.of(
          Table.FLOWS, TableSample.typical(Table.FLOWS, TYPICAL_FLOWS),
          Table.FIREWALL, TableSample.typical(Table.FIREWALL, TYPICAL_FLOWS / 5),
          Table.BLOCKLIST, TableSample.typical(Table.BLOCKLIST, 20_000),
          Table.SITES, TableSample.typical(Table.SITES, 1));

  TableSample sample(Table table) {
    return samples.getOrDefault(table, requireNonNull(TYPICAL.get(table)));
  }

  /**
   * How many rows the mean site has for each that the table's sample stands for. A site cannot see
   * its own rank. If its traffic would fit the pact for which Muster was designed, it is taken to
   * be in such a pact, and otherwise to be of the mean size.
   */
  double meanToOwn(Table table, Outlook outlook) {
    if (table == Table.SITES) {
      return 1;
    }
    if (!samples.containsKey(table)) {
      return outlook.isHopeful() ? 0 : 1;
    }
    double ratio = TYPICAL_FLOWS / sample(Table.FLOWS).population;
    boolean fits =
        table != Table.BLOCKLIST && ratio >= 1 / LARGEST_TO_MEAN && ratio <= MEAN_TO_SMALLEST;
    return switch (outlook) {
      case EXPECTED -> fits ? ratio : 1;
      case BEST_IN_LARGE_PACT -> fits ? Math.min(ratio, 2) : 1 / LARGEST_TO_MEAN;
      case BEST_IN_SMALL_PACT -> 1 / LARGEST_TO_MEAN;
    };
  }
}
