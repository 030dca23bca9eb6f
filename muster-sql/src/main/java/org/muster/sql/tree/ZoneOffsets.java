package org.muster.sql.tree;

import org.muster.core.plan.Call.Operator;

/** The term that looks up a time zone's offset. The times in it are no bounds of the query's. */
public final class ZoneOffsets {
  private static final String OUT_OF_RANGE =
      "a time zone is applied only to times from ten years before now() to one year after";

  private ZoneOffsets() {}

  /** The offset, which fails the query for a time outside the years that it knows. */
  public static Term of(Term isOutside, Term offset) {
    return Terms.failIf(isOutside, OUT_OF_RANGE, offset);
  }

  public static boolean isOne(Term term) {
    return term instanceof Apply call
        && call.is(Operator.CASE)
        && call.argument(0).argumentsOf(Operator.FAIL_IF).contains(Constant.text(OUT_OF_RANGE));
  }

  public static boolean areIn(Term term) {
    return isOne(term)
        || (term instanceof Apply call && call.arguments().stream().anyMatch(ZoneOffsets::areIn));
  }
}
