package org.muster.sql.filter;

import java.math.BigInteger;
import java.util.Optional;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Table;
import org.muster.core.plan.checks.ContributionBounds;

/**
 * The stored column that a column at the sites comes from, unchanged.
 *
 * @param fromMicros no row that is read is older than this
 */
record Origin(Table table, int column, long fromMicros) {
  /** The position of {@code ts} in both tables of logs. */
  private static final int TIME = 1;

  /** Empty if the column is computed, or is not from the logs. */
  static Optional<Origin> of(Relation relation, int column, Plan plan, ContributionBounds bounds) {
    return switch (relation.getKindCase()) {
      case SCAN -> inScan(relation.getScan(), column, relation, bounds);
      case SHARED -> of(plan.getStages(0).getShared(relation.getShared()), column, plan, bounds);
      case FILTER -> {
        Relation input = relation.getFilter().getInput();
        yield input.hasScan()
            ? inScan(input.getScan(), column, relation, bounds)
            : of(input, column, plan, bounds);
      }
      case PROJECT -> {
        Expression output = relation.getProject().getExpressions(column);
        yield output.hasColumn()
            ? of(relation.getProject().getInput(), output.getColumn(), plan, bounds)
            : Optional.empty();
      }
      case AGGREGATE -> {
        Aggregate groups = relation.getAggregate();
        yield column < groups.getKeysCount()
            ? of(groups.getInput(), groups.getKeys(column), plan, bounds)
            : Optional.empty();
      }
      case JOIN -> {
        Join join = relation.getJoin();
        int leftWidth = bounds.of(join.getLeft()).columns().size();
        yield column < leftWidth
            ? of(join.getLeft(), column, plan, bounds)
            : of(join.getRight(), column - leftWidth, plan, bounds);
      }
      default -> Optional.empty();
    };
  }

  private static Optional<Origin> inScan(
      Scan scan, int column, Relation filtered, ContributionBounds bounds) {
    if (scan.getTable() != Table.FLOWS && scan.getTable() != Table.FIREWALL) {
      return Optional.empty();
    }
    int time = scan.getColumnsList().indexOf(TIME);
    BigInteger from = time < 0 ? BigInteger.ZERO : bounds.of(filtered).columns().get(time).least();
    long micros = from.max(BigInteger.ZERO).min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
    return Optional.of(new Origin(scan.getTable(), scan.getColumns(column), micros));
  }
}
