package org.muster.engine.duckdb.sql;

import com.google.common.math.LongMath;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.schema.Schema;
import org.muster.store.segments.Period;

/** Finds the times of the logs that a plan reads. */
public final class ScanPeriods {

  private ScanPeriods() {}

  /**
   * For each log or blocklist that the plan scans, one period outside which no record can affect
   * the answer.
   */
  public static Map<Table, Period> of(Plan plan) {
    Map<Table, Period> periods = new EnumMap<>(Table.class);
    RelationTrees.roots(plan)
        .forEach(
            relation ->
                collect(
                    relation,
                    () -> false,
                    (table, period, _) -> periods.merge(table, period, Period::span)));
    return periods;
  }

  /**
   * Spans the scans of logs that the question gives a start. A condition on time that cannot be
   * read may give any, so it counts as the earliest.
   */
  public static Optional<Period> windowOf(Plan plan) {
    List<Period> windows = new ArrayList<>();
    Visitor visitor =
        (table, period, hasOtherBounds) -> {
          if (table != Table.BLOCKLIST
              && (period.fromMicros() > Period.ALWAYS.fromMicros()
                  || hasOtherBounds.getAsBoolean())) {
            windows.add(period);
          }
        };
    RelationTrees.roots(plan).forEach(relation -> collect(relation, () -> false, visitor));
    return windows.stream().reduce(Period::span);
  }

  private interface Visitor {
    /** Finding other bounds takes reflection, so it is done only if the visitor asks. */
    void visit(Table table, Period period, BooleanSupplier hasOtherBounds);
  }

  private static void collect(Relation relation, BooleanSupplier isBoundedAbove, Visitor visitor) {
    List<Expression> filters = new ArrayList<>();
    Relation input = relation;
    for (; input.hasFilter(); input = input.getFilter().getInput()) {
      filters.add(input.getFilter().getCondition());
    }
    Scan scan = input.getScan();
    if (input.hasScan() && (isOfLog(scan) || scan.getTable() == Table.BLOCKLIST)) {
      visitor.visit(
          scan.getTable(),
          passedByAll(filters, scan),
          () ->
              isBoundedAbove.getAsBoolean()
                  || filters.stream().anyMatch(test -> isOtherBound(test, scan)));
    }
    List<Relation> inputs = RelationTrees.inputs(input);
    // A bound may come from a table of constants, such as a WITH query.
    Relation top = input;
    BooleanSupplier isBounded =
        () ->
            isBoundedAbove.getAsBoolean()
                || (top.hasJoin()
                    && inputs.stream().anyMatch(ScanPeriods::isConstant)
                    && (testsTime(top.getJoin()) || testsTime(filters)));
    inputs.forEach(below -> collect(below, isBounded, visitor));
  }

  private static boolean isOtherBound(Expression condition, Scan scan) {
    Call call = condition.getCall();
    return (condition.hasCall() && call.getOperator() == Call.Operator.AND)
        ? call.getArgumentsList().stream().anyMatch(part -> isOtherBound(part, scan))
        : passedBy(call, scan).isEmpty() && testsTime(condition);
  }

  /** Whether a part of a plan reads a column of times, apart from its inputs. */
  private static boolean testsTime(Object part) {
    return switch (part) {
      case Relation _ -> false;
      case Expression value when value.hasLiteral() -> false;
      case Expression value when value.hasColumn() ->
          value.getType().getKind() == Type.Kind.TIMESTAMP
              || value.getType().getKind() == Type.Kind.DATE;
      case Message message -> testsTime(message.getAllFields().values());
      case Collection<?> parts -> parts.stream().anyMatch(ScanPeriods::testsTime);
      default -> false;
    };
  }

  private static boolean isConstant(Relation relation) {
    return !relation.hasScan()
        && !relation.hasReceive()
        && RelationTrees.inputs(relation).stream().allMatch(ScanPeriods::isConstant);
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
