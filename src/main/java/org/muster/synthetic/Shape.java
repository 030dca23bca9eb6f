package org.muster.synthetic;

import java.util.Locale;

/** The kinds of question that analysts ask, and how many in a hundred are of each kind. */
public enum Shape {
  FLAGSHIP(20),
  FLAGSHIP_ANY_BLOCKLIST(20),
  TOP_TALKERS(15),
  HISTOGRAM(15),
  LOOKUP(20),
  HOT_JOIN(10);

  private final int percent;

  Shape(int percent) {
    this.percent = percent;
  }

  public int percent() {
    return percent;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
