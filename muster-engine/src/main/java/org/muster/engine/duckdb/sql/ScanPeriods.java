package org.muster.engine.duckdb.sql;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.schema.Schema;
import org.muster.store.Period;

/** Finds the times of the logs that a plan reads. */
public final class ScanPeriods {

  private ScanPeriods() {}

  /**
   * For each log or blocklist that the plan scans, one period outside which no record can affect
   * the answer.
   */
  public static Map<Table, Period> of(Plan plan) {
    Map<Table, Period> periods = new EnumMap<>(Table.class);
    RelationTrees.roots(plan).forEach(relation -> collect(relation, periods));
    return periods;
  }

  private static void collect(Relation relation, Map<Table, Period> periods) {
    List<Expression> filters = new ArrayList<>();
    Relation input = relation;
    for (; input.hasFilter(); input = input.getFilter().getInput()) {
      filters.add(input.getFilter().getCondition());
    }
    Scan scan = input.getScan();
    if (input.hasScan() && (isOfLog(scan) || scan.getTable() == Table.BLOCKLIST)) {
      periods.merge(scan.getTable(), passedByAll(filters, scan), Period::span);
    }
    RelationTrees.inputs(input).forEach(below -> collect(below, periods));
  }

  private static boolean isOfLog(Scan scan) {
    return scan.getTable() != Table.UNRECOGNIZED && Schema.definition(scan.getTable()).isLog();
  }

  private static Period passedByAll(List<Expression> conditions, Scan scan) {
    Period period = Period.ALWAYS;
    for (Expression condition : conditions) {
      Call call = condition.getCall();
      period =
          period.intersect(
              condition.hasCall() && call.getOperator() == Call.Operator.AND
                  ? passedByAll(call.getArgumentsList(), scan)
                  : passedBy(call, scan).orElse(Period.ALWAYS));
    }
    return period;
  }

  /**
   * Whether a column is the time of a log's records, under any filters, searches and projections.
   */
  public static boolean isTime(int position, Relation relation) {
    return switch (relation.getKindCase()) {
      case SCAN -> isTime(position, relation.getScan());
      case FILTER, JOIN -> isTime(position, RelationTrees.inputs(relation).getFirst());
      case PROJECT -> {
        List<Expression> values = relation.getProject().getExpressionsList();
        yield position < values.size()
            && values.get(position).hasColumn()
            && isTime(values.get(position).getColumn(), relation.getProject().getInput());
      }
      default -> false;
    };
  }

  private static boolean isTime(int position, Scan scan) {
    return isOfLog(scan)
        && position >= 0
        && position < scan.getColumnsCount()
        && Schema.definition(scan.getTable())
            .timePosition()
            .equals(Optional.of(scan.getColumns(position)));
  }

  /** The times that a call lets through, if it compares the time with a constant. */
  static Optional<Period> passedBy(Call call, Scan scan) {
    if (call.getArgumentsCount() != 2) {
      return Optional.empty();
    }
    boolean mirrored = call.getArguments(0).hasLiteral();
    Expression subject = call.getArguments(mirrored ? 1 : 0);
    Expression constant = call.getArguments(mirrored ? 0 : 1);
    if (!subject.hasColumn()
        || !isTime(subject.getColumn(), scan)
        || !constant.getLiteral().hasInteger()
        || constant.getType().getKind() != Type.Kind.TIMESTAMP) {
      return Optional.empty();
    }
    long at = constant.getLiteral().getInteger();
    long justAfter = LongMath.saturatedAdd(at, 1);
    Period before = new Period(Long.MIN_VALUE, at);
    Period upTo = new Period(Long.MIN_VALUE, justAfter);
    Period from = new Period(at, Long.MAX_VALUE);
    Period after = new Period(justAfter, Long.MAX_VALUE);
    return switch (call.getOperator()) {
      case LESS -> Optional.of(mirrored ? after : before);
      case LESS_OR_EQUAL -> Optional.of(mirrored ? from : upTo);
      case GREATER -> Optional.of(mirrored ? before : after);
      case GREATER_OR_EQUAL -> Optional.of(mirrored ? upTo : from);
      case EQUAL -> Optional.of(from.intersect(upTo));
      default -> Optional.empty();
    };
  }
}
