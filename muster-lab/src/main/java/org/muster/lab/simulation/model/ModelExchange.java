package org.muster.lab.simulation.model;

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
    double survival)
    implements Flow {
  private static final int BATCH_HEADER_BYTES = 200;

  /** What a flood adds to a site's rare keys, in median sites, as measured. */
  private static final double FLOOD_KEYS = 50;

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

  @Override
  public Volume sentBy(ModelSite site) {
    Volume usual = perSite.times(grows ? site.size() : site.scale()).mergedTo(commonKeys);
    return site.isFlooded() && grows
        ? usual.plus(new Volume(0, perSite.rare(), 0).times(FLOOD_KEYS * site.scale()))
        : usual;
  }

  @Override
  public Volume merged(Volume sum, long contributions) {
    return sum.mergedTo(commonKeys);
  }

  @Override
  public Volume survivors(Volume input) {
    return input.times(survival);
  }

  @Override
  public long bytes(Volume rows, boolean dealt) {
    return BATCH_HEADER_BYTES + rows.rows() * bytesPerRow;
  }
}
