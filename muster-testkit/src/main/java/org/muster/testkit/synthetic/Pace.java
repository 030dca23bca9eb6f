package org.muster.testkit.synthetic;

/** Spreads a steady number of items over the slices, and numbers the items through all of them. */
record Pace(double perSlice) {
  interface Visitor {
    void accept(long item, long millis);
  }

  static Pace perWindow(double items) {
    return new Pace(items * Batch.SLICE_MILLIS / TrafficModel.WINDOW_MILLIS);
  }

  /** The items are evenly spaced in time. */
  void forEach(long slice, long startMillis, Visitor visitor) {
    long first = (long) Math.floor(slice * perSlice);
    int count = (int) ((long) Math.floor((slice + 1) * perSlice) - first);
    double spacing = (double) Batch.SLICE_MILLIS / count;
    for (int index = 0; index < count; index++) {
      visitor.accept(first + index, startMillis + (long) (index * spacing));
    }
  }
}
