package org.muster.lab.simulation.model;

/**
 * How many rows a batch stands for.
 *
 * @param common rows whose keys many sites have, so that merging shrinks them
 * @param rare rows that no merge shrinks
 * @param hot rows that no merge shrinks, and that share a few keys
 */
record Volume(long common, long rare, long hot) {
  static final Volume NOTHING = new Volume(0, 0, 0);
  static final int HOT_KEYS = 3;

  long rows() {
    return common + rare + hot;
  }

  Volume plus(Volume other) {
    return new Volume(common + other.common, rare + other.rare, hot + other.hot);
  }

  Volume times(double factor) {
    return new Volume(
        Math.round(common * factor), Math.round(rare * factor), Math.round(hot * factor));
  }

  Volume mergedTo(long commonKeys) {
    return new Volume(Math.min(common, commonKeys), rare, hot);
  }
}
