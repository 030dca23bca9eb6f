package org.muster.lab.simulation.scenarios;

import java.nio.file.Path;
import org.muster.lab.simulation.costs.CostTable;

/**
 * What the scenario {@code hunt} can be told besides a {@link Setup}'s sizes.
 *
 * @param table the name of a cost table that comes with the sources, or the path of another
 * @param costFactor by which all that running peers spend is multiplied
 * @param thinVictim whether the first flooded site is on a thin link
 * @param commitMillis the time between two batches of a site's logs
 * @param threads that run the machines. It changes nothing but how long the run takes
 */
public record Conditions(
    String table,
    double costFactor,
    int floodedSites,
    boolean thinVictim,
    int commitMillis,
    int surgeSeconds,
    int threads) {

  /** Those of the full-size run that the simulator was fitted to. */
  public static final Conditions USUAL = new Conditions("hunt", 1, 3, false, 10_000, 45, 1);

  CostTable costs() {
    return table.endsWith(".jsonl") ? CostTable.read(Path.of(table)) : CostTable.named(table);
  }

  Conditions withThreads(int count) {
    return new Conditions(
        table, costFactor, floodedSites, thinVictim, commitMillis, surgeSeconds, count);
  }

  /** Returns them as the arguments of {@code muster simulate}, unless they are the usual ones. */
  String arguments() {
    return withThreads(USUAL.threads).equals(USUAL)
        ? ""
        : " --table %s --cost-factor %s --flooded-sites %d%s --commit-millis %d --surge-seconds %d"
            .formatted(
                table,
                costFactor,
                floodedSites,
                thinVictim ? " --thin-victim" : "",
                commitMillis,
                surgeSeconds);
  }
}
