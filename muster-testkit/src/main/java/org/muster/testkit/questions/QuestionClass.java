package org.muster.testkit.questions;

import java.util.Locale;

/** The broad classes of question, and how many in a hundred of the hunt's are of each. */
public enum QuestionClass {
  FLAGSHIP(20),
  LOOKUP(25),
  RANKING(25),
  BREAKDOWN(15),
  TWO_STEPS(10),
  /** Joins, windows and percentiles, which may take the whole deadline. */
  HEAVY(5),
  /** Of a shape whose file names no class. */
  OTHER(25);

  private final int percent;

  QuestionClass(int percent) {
    this.percent = percent;
  }

  int percent() {
    return percent;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
