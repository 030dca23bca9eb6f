package org.muster.lab.simulation.model;

import java.util.List;
import org.muster.core.plan.Exchange.Distribution;

/**
 * One exchange of a {@link Shape}, with the sizes that the real engine would see.
 *
 * @param perSite for stage 0: what the median site sends
 * @param grows whether a larger site sends more, as it does of its logs but not of its blocklist
 * @param commonKeys for stage 0: how many common rows a merge leaves at most
 * @param survival for later stages: the share of its input that a partition sends on
 */
record ModelExchange(
    int stage,
    Distribution distribution,
    int bytesPerRow,
    Volume perSite,
    boolean grows,
    long commonKeys,
    double survival) {
  static ModelExchange fromSites(
      Distribution distribution, int bytesPerRow, Volume perSite, long keys) {
    return new ModelExchange(0, distribution, bytesPerRow, perSite, true, keys, 1);
  }

  static ModelExchange fromStage(
      int stage, Distribution distribution, int bytesPerRow, double survival) {
    return new ModelExchange(
        stage, distribution, bytesPerRow, Volume.NOTHING, true, Long.MAX_VALUE, survival);
  }

  ModelExchange sameAtEverySite() {
    return new ModelExchange(
        stage, distribution, bytesPerRow, perSite, false, commonKeys, survival);
  }

  /** A stage after the first. */
  record Reader(boolean single, List<Integer> reads) {
    static Reader everywhere(Integer... reads) {
      return new Reader(false, List.of(reads));
    }

    static Reader once(Integer... reads) {
      return new Reader(true, List.of(reads));
    }
  }
}
