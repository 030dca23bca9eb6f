package org.muster.testkit.synthetic;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** The kinds of question that analysts ask, and how many in a hundred are of each kind. */
public enum QuestionKind {
  FLAGSHIP(20),
  FLAGSHIP_ANY_BLOCKLIST(20),
  TOP_TALKERS(15),
  HISTOGRAM(15),
  LOOKUP(20),
  HOT_JOIN(10),
  /** Not in the attack's mix: it rehashes nearly every flow. */
  SKEWED_JOIN(0);

  private final int percent;

  QuestionKind(int percent) {
    this.percent = percent;
  }

  public static Set<QuestionKind> ofAttack() {
    return EnumSet.complementOf(EnumSet.of(SKEWED_JOIN));
  }

  int percent() {
    return percent;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
