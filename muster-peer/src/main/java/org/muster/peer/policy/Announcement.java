package org.muster.peer.policy;

import java.time.Instant;
import java.util.Optional;
import java.util.OptionalInt;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.query.Outcome;
import org.muster.core.query.Terms;
import org.muster.protocol.dataflow.engine.Engine;
import org.muster.sql.cost.CostEstimator;

/**
 * The size of answer that an asker expects, and is charged for. Zero announces nothing. A number of
 * rows does not bound an answer whose values are lists or free text, so that has a length in bytes
 * too. Both are corrected as {@link AnnouncedRows} describes.
 */
public record Announcement(int rows, int bytes) {
  public static final Announcement NONE = new Announcement(0, 0);

  /** Twenty addresses with a dozen ports each. */
  private static final int FIRST_GUESS_BYTES = 1_600;

  /** An answer of one row often has many columns. */
  private static final int LEAST_GUESS_BYTES = 320;

  /** An address, a text of forty characters and a count, as JSON. */
  private static final int ROW_BYTES = 72;

  public static Announcement guess(Plan plan, CostEstimator estimator, Instant asOf) {
    return new Announcement(AnnouncedRows.guess(plan, estimator, asOf), guessBytes(plan));
  }

  /** What to announce instead, if this outcome says that too little was. */
  public Optional<Announcement> correctedBy(Outcome outcome) {
    OptionalInt moreRows = AnnouncedRows.correction(outcome);
    if (moreRows.isPresent()) {
      return Optional.of(new Announcement(moreRows.getAsInt(), bytes));
    }
    int length = Math.min(outcome.getCause().getAnswerBytes(), Engine.MAX_ANSWER_BYTES);
    return outcome.hasFailure() && length > 0
        ? Optional.of(new Announcement(rows, length + length / 8))
        : Optional.empty();
  }

  public Terms addTo(Terms terms) {
    return terms.toBuilder().setAnnouncedRows(rows).setAnnouncedBytes(bytes).build();
  }

  /**
   * The length to announce at first. It is 0 unless only bytes bound what the plan discloses: its
   * answer has a list or free text, and no LIMIT keeps the sites' contributions as short as the
   * answer.
   */
  private static int guessBytes(Plan plan) {
    if (makesLists(plan)) {
      return FIRST_GUESS_BYTES;
    }
    try {
      PlanBounds bounds = new PlanBounds(plan);
      return bounds.result().hasValueOfAnyLength() && bounds.sitesSendMoreThanShows()
          ? Math.clamp(likelyBytes(bounds.result()), LEAST_GUESS_BYTES, FIRST_GUESS_BYTES)
          : 0;
    } catch (Declined malformed) {
      return 0;
    }
  }

  /** The likely length of an answer with free text, if it has all the rows that it can have. */
  static int likelyBytes(RowBound result) {
    return (int) Math.min(ROW_BYTES * result.rows(), Engine.MAX_ANSWER_BYTES);
  }

  static boolean makesLists(Plan plan) {
    return RelationTrees.roots(plan).anyMatch(Announcement::makesLists)
        || makesLists(plan.getResult());
  }

  private static boolean makesLists(Relation relation) {
    return relation.getAggregate().getMeasuresList().stream()
            .anyMatch(measure -> measure.getFunction() == Measure.Function.STRING_AGG)
        || RelationTrees.inputs(relation).stream().anyMatch(Announcement::makesLists);
  }
}
