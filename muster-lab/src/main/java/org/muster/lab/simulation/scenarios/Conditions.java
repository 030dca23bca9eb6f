package org.muster.lab.simulation.scenarios;

import java.nio.file.Path;
import org.muster.lab.simulation.costs.CostTable;
import org.muster.lab.simulation.pact.Hardships;

/**
 * What the scenario {@code hunt} can be told besides a {@link Setup}'s sizes.
 *
 * @param table the name of a cost table that comes with the sources, or the path of another
 * @param costFactor by which all that running peers spend is multiplied
 * @param thinVictim whether the first flooded site is on a thin link
 * @param commitMillis the time between two batches of a site's logs
 * @param threads that run the machines. It changes nothing but how long the run takes
 * @param cellSize about how many sites make a cell, or 0 for the usual number
 */
public record Conditions(
    String table,
    double costFactor,
    int floodedSites,
    boolean thinVictim,
    int commitMillis,
    int surgeSeconds,
    int threads,
    int cellSize,
    Hardships hardships) {

  /** Those of the full-size run that the simulator was fitted to. */
  public static final Conditions USUAL = new Conditions("hunt", 1, 3, false, 10_000, 45, 1);

  /** With the usual cells, and no hardships. */
  public Conditions(
      String table,
      double costFactor,
      int floodedSites,
      boolean thinVictim,
      int commitMillis,
      int surgeSeconds,
      int threads) {
    this(
        table,
        costFactor,
        floodedSites,
        thinVictim,
        commitMillis,
        surgeSeconds,
        threads,
        0,
        Hardships.NONE);
  }

  CostTable costs() {
    return table.endsWith(".jsonl") ? CostTable.read(Path.of(table)) : CostTable.named(table);
  }

  Conditions withThreads(int count) {
    return new Conditions(
        table,
        costFactor,
        floodedSites,
        thinVictim,
        commitMillis,
        surgeSeconds,
        count,
        cellSize,
        hardships);
  }

  /** Returns them as the arguments of {@code muster simulate}, unless they are the usual ones. */
  String arguments() {
    return withThreads(USUAL.threads).equals(USUAL)
        ? ""
        : " --table %s --cost-factor %s --flooded-sites %d%s --commit-millis %d --surge-seconds %d --cell-size %d --slow-machine %s --cold-factor %s --victims-machine %s --paused-share %s"
            .formatted(
                table,
                costFactor,
                floodedSites,
                thinVictim ? " --thin-victim" : "",
                commitMillis,
                surgeSeconds,
                cellSize,
                hardships.slowSpeed(),
                hardships.coldFactor(),
                hardships.victimsSpeed(),
                hardships.pausedShare());
  }
}
