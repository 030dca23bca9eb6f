package org.muster.peer.policy;

import org.muster.core.execution.Engine;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;

/**
 * The length in bytes that an asker announces, beside its {@link AnnouncedRows}. A number of rows
 * does not bound an answer whose values are lists or free text.
 */
public final class AnnouncedBytes {
  /** Twenty addresses with a dozen ports each. */
  private static final int FIRST_GUESS_BYTES = 1_600;

  /** An answer of one row often has many columns. */
  private static final int LEAST_GUESS_BYTES = 320;

  /** An address, a text of forty characters and a count, as JSON. */
  private static final int ROW_BYTES = 72;

  /** A ranking with a LIMIT up to this is taken to fill it. */
  private static final int LIKELY_LIMIT = 200;

  private AnnouncedBytes() {}

  /**
   * The length to announce at first. It is 0 unless only bytes bound what the plan discloses: its
   * answer has a list or free text, and no LIMIT keeps the sites' contributions as short as the
   * answer.
   */
  public static int guess(Plan plan) {
    if (makesLists(plan)) {
      return FIRST_GUESS_BYTES;
    }
    try {
      PlanBounds bounds = new PlanBounds(plan);
      RowBound result = bounds.result();
      if (!result.hasValueOfAnyLength() || !bounds.sitesSendMoreThanShows()) {
        return 0;
      }
      int guess = Math.clamp(likelyBytes(result), LEAST_GUESS_BYTES, FIRST_GUESS_BYTES);
      // Too few would have the whole query run twice, and the sites would charge for both runs.
      int full = result.rows() <= LIKELY_LIMIT ? (int) (result.rows() * shortRowBytes(plan)) : 0;
      return Math.max(guess, Math.min(full, likelyBytes(result)));
    } catch (Declined malformed) {
      return 0;
    }
  }

  /** The length of a row as JSON, if its texts are a word or two. */
  private static int shortRowBytes(Plan plan) {
    return plan.getColumnsList().stream()
        .mapToInt(
            column ->
                switch (column.getType().getKind()) {
                  case TIMESTAMP -> 28;
                  case INET, CIDR -> 20;
                  case TEXT -> 14;
                  default -> 8;
                })
        .sum();
  }

  /** The likely length of an answer with free text, if it has all the rows that it can have. */
  static int likelyBytes(RowBound result) {
    return (int) Math.min(ROW_BYTES * result.rows(), Engine.MAX_ANSWER_BYTES);
  }

  static boolean makesLists(Plan plan) {
    return RelationTrees.roots(plan).anyMatch(AnnouncedBytes::makesLists)
        || makesLists(plan.getResult());
  }

  private static boolean makesLists(Relation relation) {
    return relation.getAggregate().getMeasuresList().stream()
            .anyMatch(measure -> measure.getFunction() == Measure.Function.STRING_AGG)
        || RelationTrees.inputs(relation).stream().anyMatch(AnnouncedBytes::makesLists);
  }
}
