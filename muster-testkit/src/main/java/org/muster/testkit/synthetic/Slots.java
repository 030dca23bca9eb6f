package org.muster.testkit.synthetic;

/**
 * A changing set of sources that needs no table. Each slot has one tenant for 15 minutes and then
 * another, so a longer window sees more sources, as in real logs.
 */
record Slots(long key, int count) {
  /** The key of the slot that a roll picks. All slots are equally likely. */
  long pick(long roll) {
    return Dice.roll(key, Dice.below(roll, count));
  }

  /** A roll that names the slot's tenant at that time. */
  static long tenant(long slotKey, long sinceOriginMillis) {
    long age = sinceOriginMillis + Dice.below(slotKey, TrafficModel.WINDOW_MILLIS);
    return Dice.roll(slotKey, Math.floorDiv(age, TrafficModel.WINDOW_MILLIS));
  }
}
