package org.muster.peer.policy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.sql.cost.CostEstimator;

/**
 * The number of rows that an asker announces for an answer that has no small LIMIT.
 *
 * <p>Sites are charged for as many rows as the answer could have, which without a LIMIT is 100,000.
 * So the asking peer announces a small number, and the sites charge only for that. If the answer
 * turns out to be longer, the root withholds it and gives its length, and the asking peer asks
 * again with a number that is large enough.
 */
public final class AnnouncedRows {
  private static final int FIRST_GUESS = 100;

  /** A LIMIT up to this is taken to be what the analyst expects. */
  private static final int LIKELY_LIMIT = 1_000;

  /** Statistics have a large budget, of which a guess may ask for this share. */
  private static final double SHARE_OF_LIMIT = 0.9;

  private AnnouncedRows() {}

  /** What to announce at first, or 0 if announcing would save the sites little. */
  public static int guess(Plan plan, CostEstimator estimator, Instant asOf) {
    List<Relation> later = afterTheSites(plan);
    if (onlyCombines(later) || mostRows(plan) <= LIKELY_LIMIT) {
      return 0;
    }
    int listed =
        later.stream().mapToInt(relation -> relation.getValues().getRowsCount()).max().orElse(0);
    // The planner writes lists of two rows itself, and those do not lengthen an answer.
    return Math.max(FIRST_GUESS + (listed > 2 ? listed : 0), foreseen(plan, estimator, asOf));
  }

  /**
   * The length of an answer that has a row for each site, port or minute, and otherwise 0.
   * Announcing too few would have the whole query run twice. But too many would use up the budget,
   * so this is a low estimate, and it is never used for an answer that shows addresses.
   */
  private static int foreseen(Plan plan, CostEstimator estimator, Instant asOf) {
    PlanBounds bounds;
    try {
      bounds = new PlanBounds(plan);
    } catch (Declined malformed) {
      return 0;
    }
    List<Weight> columns = bounds.result().columns();
    if (!bounds.isStatistics() && columns.stream().anyMatch(column -> column.identifying() > 0)) {
      return 0;
    }
    double rows = estimator.bestCase(plan, asOf).resultRows() + FIRST_GUESS / 4.0;
    if (bounds.isStatistics()) {
      double rowBytes = columns.stream().mapToDouble(Weight::bits).sum() / Byte.SIZE;
      double affordable =
          Resource.STATISTICS_BYTES.standard().perQuery() * SHARE_OF_LIMIT / rowBytes;
      return (int) Math.min(2 * rows, Math.min(affordable, Disclosure.MOST_RESULT_ROWS));
    }
    return rows <= Math.max(estimator.sites(), LIKELY_LIMIT) + FIRST_GUESS ? (int) rows : 0;
  }

  private static List<Relation> afterTheSites(Plan plan) {
    List<Relation> later = new ArrayList<>();
    for (int stage = 1; stage < plan.getStagesCount(); stage++) {
      plan.getStages(stage).getSharedList().forEach(shared -> collect(shared, later));
    }
    plan.getExchangesList().stream()
        .filter(exchange -> exchange.getStage() > 0)
        .forEach(exchange -> collect(exchange.getSource(), later));
    collect(plan.getResult(), later);
    return later;
  }

  /** If so, each row that a site sends shows in the answer, and the site is charged for those. */
  private static boolean onlyCombines(List<Relation> relations) {
    return relations.stream().filter(Relation::hasAggregate).count() <= 1
        && relations.stream()
            .noneMatch(
                relation ->
                    relation.hasJoin()
                        || relation.hasFilter()
                        || relation.hasWindow()
                        || relation.getAggregate().getMeasuresList().stream()
                            .anyMatch(AnnouncedRows::needsSingleRows));
  }

  /** Such a measure cannot be the last step of one that the sites have begun. */
  private static boolean needsSingleRows(Measure measure) {
    return measure.getDistinct()
        || measure.getFunction() == Measure.Function.COUNT
        || measure.getFunction() == Measure.Function.COVARIANCE;
  }

  private static double mostRows(Plan plan) {
    try {
      return new PlanBounds(plan).result().rows();
    } catch (Declined malformed) {
      return 0;
    }
  }

  private static void collect(Relation relation, List<Relation> all) {
    all.add(relation);
    RelationTrees.inputs(relation).forEach(input -> collect(input, all));
  }
}
