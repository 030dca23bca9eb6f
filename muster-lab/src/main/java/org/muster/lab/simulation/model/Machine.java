package org.muster.lab.simulation.model;

import java.util.List;

/**
 * Cores that some sites share. A job's share is fixed when it starts.
 *
 * @param speed against that of a site with a machine of its own
 */
public record Machine(List<ModelSite> sites, int cores, double speed) {
  static final Machine UNSHARED = new Machine(List.of(), 1, 1);

  public void moveIn() {
    sites.forEach(site -> site.moveTo(this));
  }

  /** How many times as long a job takes that starts now. */
  double slowdown() {
    return Math.max(1, (1.0 + running()) / cores) / speed;
  }

  private int running() {
    return (int) sites.stream().filter(ModelSite::isComputing).count();
  }
}
