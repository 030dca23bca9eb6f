package org.muster.sql.cost;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.sql.cost.SampledColumn.Meaning;

/**
 * Estimates one join: first the pairs of rows that agree on its keys, and then those of them that
 * pass its other conditions.
 */
final class SampleJoin {
  /** A key that a sample has fewer times than this may be there by chance. */
  private static final int FEWEST_ROWS_OF_COMMON_KEY = 4;

  private final Join.Kind kind;
  private final SampledRows left;
  private final SampledRows right;
  private final Outlook outlook;

  /** Each sampled row of the larger side, or of the kept one, beside an unrelated row. */
  private final SampledRows paired;

  private final List<SampledColumn> leftKey = new ArrayList<>();
  private final List<SampledColumn> rightKey = new ArrayList<>();
  private final List<Expression> residual = new ArrayList<>();
  private boolean byContainment;

  /** The share of the left rows whose key the right side has. */
  private final double matchedShare;

  private final double candidates;
  private final SampledRows matches;

  SampleJoin(
      SampleRelations stage, Join join, SampledRows left, SampledRows right, Outlook outlook) {
    this.kind = join.getKind();
    this.left = left;
    this.right = right;
    this.outlook = outlook;
    boolean overRight = kind == Join.Kind.INNER && right.count() > left.count();
    SampledRows base = overRight ? right : left;
    List<SampledColumn> columns = new ArrayList<>(overRight ? beside(base, left) : left.columns());
    columns.addAll(overRight ? right.columns() : beside(base, right));
    paired = base.withColumns(columns);
    join.getConditionsList().forEach(this::classify);

    double leftKeys = Math.max(1, left.distinct(leftKey, outlook));
    double rightKeys = Math.max(1, right.distinct(rightKey, outlook));
    matchedShare =
        Math.min(1, right.count())
            * (byContainment ? outlook.unknownSelectivity : Math.min(1, rightKeys / leftKeys));
    if (byContainment) {
      candidates = left.count() * matchedShare * Math.max(1, right.count() / rightKeys);
    } else {
      double evenly = left.count() * right.count() / Math.max(leftKeys, rightKeys);
      boolean mayMiss = outlook.isHopeful() && !leftKey.isEmpty();
      boolean repeats = left.count() > 1.1 * leftKeys && right.count() > 1.1 * rightKeys;
      candidates =
          Math.max(
              mayMiss ? 0 : evenly,
              Math.max(pairsOfCommonKeys(), repeats ? pairsBetweenSites(leftKeys, rightKeys) : 0));
    }
    matches = stage.where(paired.withCount(candidates), residual);
  }

  SampledRows result() {
    double matched = Math.min(left.count() * matchedShare, matches.count());
    return switch (kind) {
      case INNER -> matches;
      case LEFT -> paired.withCount(matches.count() + left.count() - matched);
      case RIGHT -> paired.withCount(Math.max(matches.count(), right.count()));
      case FULL ->
          paired.withCount(Math.max(matches.count() + left.count() - matched, right.count()));
      case SEMI -> left.thinned(matched / Math.max(left.count(), 1e-9));
      // Matching keys say too little of the keys that do not match.
      case ANTI ->
          left.thinned(
              leftKey.isEmpty()
                  ? 1 - matched / Math.max(left.count(), 1e-9)
                  : outlook.unknownSelectivity);
      case MARK, UNRECOGNIZED -> {
        List<SampledColumn> columns = new ArrayList<>(left.columns());
        columns.add(new SampledColumn(left.keys(leftKey), Meaning.OPAQUE, 0, 2));
        yield left.withColumns(columns);
      }
    };
  }

  double rowsHandled() {
    return left.count() + right.count();
  }

  /** A join that only tests for a match may stop at the first. */
  double pairsTried() {
    boolean onlyTests = kind == Join.Kind.SEMI || kind == Join.Kind.ANTI || kind == Join.Kind.MARK;
    return onlyTests && (residual.isEmpty() || outlook.isHopeful()) ? 0 : candidates;
  }

  /** Whether each row meets rows of many other sites, so that the pairs grow as sites squared. */
  boolean pairsSites() {
    return Math.min(left.origin().sites(), right.origin().sites()) > 1
        && pairsTried() > 10 * rowsHandled();
  }

  private static List<SampledColumn> beside(SampledRows base, SampledRows other) {
    int[] rows = new int[base.size()];
    for (int row = 0; row < rows.length; row++) {
      rows[row] = (row + 1) % other.size();
    }
    return other.columns().stream().map(column -> column.pick(rows)).toList();
  }

  private void classify(Expression condition) {
    List<Expression> sides = condition.getCall().getArgumentsList();
    Operator operator = condition.getCall().getOperator();
    boolean keyed =
        operator == Operator.EQUAL
            || operator == Operator.IS_NOT_DISTINCT_FROM
            || operator == Operator.IP_IN;
    for (int first = 0; keyed && first < 2; first++) {
      IntSummaryStatistics ofLeft = columnsRead(sides.get(first)).summaryStatistics();
      IntSummaryStatistics ofRight = columnsRead(sides.get(1 - first)).summaryStatistics();
      int width = left.columns().size();
      if (ofLeft.getCount() > 0
          && ofRight.getCount() > 0
          && ofLeft.getMax() < width
          && ofRight.getMin() >= width) {
        List<SampledColumn> shifted = new ArrayList<>(left.columns());
        shifted.addAll(right.columns());
        leftKey.add(new SampleExpressions(left, outlook).compute(sides.get(first)));
        rightKey.add(
            new SampleExpressions(right.withColumns(shifted), outlook)
                .compute(sides.get(1 - first)));
        byContainment |= operator == Operator.IP_IN;
        return;
      }
    }
    residual.add(condition);
  }

  /**
   * The pairs that the keys which are common in both samples make, within each site and between
   * sites. With skewed keys these are far more than an even spread would give.
   */
  private double pairsOfCommonKeys() {
    Frequencies inLeft = left.frequencies(leftKey);
    Frequencies inRight = right.frequencies(rightKey);
    double[] leftTotals = inLeft.totals(left.weights());
    double[] rightTotals = inRight.totals(right.weights());
    double[] elsewhere = left.chancesElsewhere(leftKey, outlook);
    double sites = Math.min(left.origin().sites(), right.origin().sites());
    double pairs = 0;
    for (int row = 0; row < leftTotals.length; row++) {
      int match =
          inLeft.counts[row] < FEWEST_ROWS_OF_COMMON_KEY ? -1 : inRight.firstOf(inLeft.hashes[row]);
      if (match >= 0 && inRight.counts[match] >= FEWEST_ROWS_OF_COMMON_KEY) {
        pairs += leftTotals[row] * rightTotals[match] * (1 + (sites - 1) * elsewhere[row]) / sites;
      }
    }
    return pairs;
  }

  /** The pairs that arise because any two sites have a share of their keys in common. */
  private double pairsBetweenSites(double leftKeys, double rightKeys) {
    double sites = Math.min(left.origin().sites(), right.origin().sites());
    double[] weights = left.weights();
    double[] elsewhere = left.chancesElsewhere(leftKey, outlook);
    double inCommon = 0;
    for (int row = 0; row < weights.length; row++) {
      inCommon += weights[row] * elsewhere[row];
    }
    double keysPerSite =
        Math.max(leftKeys, rightKeys) / Math.pow(sites, SampledColumn.novelty(leftKey));
    return inCommon * right.count() * (sites - 1) / sites / Math.max(1, keysPerSite);
  }

  private static IntStream columnsRead(Expression expression) {
    return expression.hasColumn()
        ? IntStream.of(expression.getColumn())
        : expression.getCall().getArgumentsList().stream().flatMapToInt(SampleJoin::columnsRead);
  }
}
