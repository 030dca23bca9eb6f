package org.muster.testkit.synthetic;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import org.muster.testkit.questions.QuestionClass;

/** The kinds of question that analysts ask, and how many in a hundred are of each kind. */
public enum QuestionKind {
  FLAGSHIP(20),
  FLAGSHIP_ANY_BLOCKLIST(20),
  TOP_TALKERS(15),
  HISTOGRAM(15),
  LOOKUP(20),
  HOT_JOIN(10),
  /** Not in the attack's mix: it rehashes nearly every flow. */
  SKEWED_JOIN(0),
  /** Not in the mix either: each site sends megabytes. */
  CONVERSATIONS(0),
  /** These two join the attack's mix where a site has a {@link LongHistory}. */
  WEEK_LOOKUP(0),
  DAY_HISTOGRAM(0);

  private final int percent;

  QuestionKind(int percent) {
    this.percent = percent;
  }

  public static Set<QuestionKind> ofAttack() {
    return EnumSet.range(FLAGSHIP, HOT_JOIN);
  }

  /** The attack's mix, with the long-window questions if these logs have a long history. */
  public static Set<QuestionKind> ofAttack(LogDesign logs) {
    Set<QuestionKind> kinds = ofAttack();
    if (logs.longHistoryGigabytes() > 0) {
      kinds.addAll(EnumSet.of(WEEK_LOOKUP, DAY_HISTOGRAM));
    }
    return kinds;
  }

  int percent() {
    return percent;
  }

  QuestionClass questionClass() {
    return switch (this) {
      case FLAGSHIP, FLAGSHIP_ANY_BLOCKLIST -> QuestionClass.FLAGSHIP;
      case TOP_TALKERS -> QuestionClass.RANKING;
      case HISTOGRAM, DAY_HISTOGRAM -> QuestionClass.BREAKDOWN;
      case LOOKUP, HOT_JOIN, WEEK_LOOKUP -> QuestionClass.LOOKUP;
      case SKEWED_JOIN, CONVERSATIONS -> QuestionClass.HEAVY;
    };
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
