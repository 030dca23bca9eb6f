package org.muster.peer.policy;

import static org.muster.peer.policy.ExpressionTracer.column;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Project;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Scan;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Values;
import org.muster.core.plan.Window;
import org.muster.core.plan.WindowCall;
import org.muster.core.plan.checks.PlanChecker;
import org.muster.core.schema.Schema;

/**
 * Follows stored columns through the part of a plan that runs at a site, to the rows that leave.
 */
final class PlanTracer {

  private final ExpressionTracer expressions;
  private final List<List<Lineage>> shared = new ArrayList<>();

  private PlanTracer(Policy policy) {
    this.expressions = new ExpressionTracer(policy);
  }

  /** The names of the stored columns that the rows which leave the site are made from. */
  static List<String> releasedColumns(Plan plan, Policy policy) throws Declined {
    Declined.unlessWellFormed(plan.getStagesCount() > 0);
    PlanTracer tracer = new PlanTracer(policy);
    for (Relation relation : plan.getStages(0).getSharedList()) {
      tracer.shared.add(tracer.trace(relation));
    }
    Lineage released = Lineage.CONSTANT;
    for (int number = 0; number < plan.getExchangesCount(); number++) {
      if (plan.getExchanges(number).getStage() == 0) {
        released = released.and(tracer.output(plan.getExchanges(number)));
      }
    }
    return StoredColumn.names(released.sources());
  }

  private Lineage output(Exchange exchange) throws Declined {
    List<Lineage> columns = trace(exchange.getSource());
    Declined.unlessWellFormed(columns.size() == exchange.getTypesCount());
    Lineage row = Lineage.CONSTANT;
    for (int position = 0; position < columns.size(); position++) {
      row = row.and(expressions.use(columns.get(position)));
    }
    return row;
  }

  /** A new list, which the caller may change. */
  private List<Lineage> trace(Relation relation) throws Declined {
    List<Lineage> columns =
        switch (relation.getKindCase()) {
          case SCAN -> scan(relation.getScan());
          case SHARED -> shared(relation.getShared());
          case VALUES -> values(relation.getValues());
          case LIST ->
              new ArrayList<>(
                  Collections.nCopies(relation.getList().getColumnsCount(), Lineage.CONSTANT));
          case FILTER -> {
            List<Lineage> input = trace(relation.getFilter().getInput());
            require(relation.getFilter().getCondition(), input);
            yield input;
          }
          case PROJECT -> project(relation.getProject());
          case AGGREGATE -> aggregate(relation.getAggregate());
          case JOIN -> join(relation.getJoin());
          case SORT -> {
            List<Lineage> input = trace(relation.getSort().getInput());
            sortKeys(relation.getSort().getKeysList(), input);
            yield input;
          }
          case UNION -> union(relation.getUnion().getInputsList());
          case WINDOW -> window(relation.getWindow());
          case RECEIVE, KIND_NOT_SET -> throw Declined.malformed();
        };
    Declined.unlessWellFormed(columns.size() <= PlanChecker.MOST_COLUMNS_AT_A_SITE);
    return columns;
  }

  private static List<Lineage> scan(Scan scan) throws Declined {
    Declined.unlessWellFormed(Schema.has(scan.getTable()));
    List<StoredColumn> stored = StoredColumn.of(scan.getTable());
    List<Lineage> columns = new ArrayList<>();
    for (int position : scan.getColumnsList()) {
      Declined.unlessWellFormed(position >= 0 && position < stored.size());
      columns.add(Lineage.of(stored.get(position)));
    }
    return columns;
  }

  private List<Lineage> shared(int number) throws Declined {
    Declined.unlessWellFormed(number >= 0 && number < shared.size());
    return new ArrayList<>(shared.get(number));
  }

  private static List<Lineage> values(Values values) {
    return new ArrayList<>(Collections.nCopies(values.getTypesCount(), Lineage.CONSTANT));
  }

  private List<Lineage> project(Project project) throws Declined {
    List<Lineage> input = trace(project.getInput());
    List<Lineage> columns = new ArrayList<>();
    for (Expression expression : project.getExpressionsList()) {
      columns.add(expressions.trace(expression, input));
    }
    return columns;
  }

  private List<Lineage> aggregate(Aggregate aggregate) throws Declined {
    List<Lineage> input = trace(aggregate.getInput());
    List<Lineage> columns = new ArrayList<>();
    for (int key : aggregate.getKeysList()) {
      columns.add(expressions.use(column(input, key)));
    }
    for (Measure measure : aggregate.getMeasuresList()) {
      columns.add(measure(measure, input));
    }
    return columns;
  }

  private Lineage measure(Measure measure, List<Lineage> input) throws Declined {
    Lineage result = sortKeys(measure.getOrderByList(), input);
    for (int position : measure.getArgumentsList()) {
      result = result.and(expressions.use(column(input, position)));
    }
    return measure.hasFilter()
        ? result.and(expressions.use(column(input, measure.getFilter())))
        : result;
  }

  private List<Lineage> join(Join join) throws Declined {
    List<Lineage> columns = trace(join.getLeft());
    int leftColumns = columns.size();
    columns.addAll(trace(join.getRight()));
    Lineage match = Lineage.CONSTANT;
    for (Expression condition : join.getConditionsList()) {
      match = match.and(require(condition, columns));
    }
    switch (join.getKind()) {
      case INNER, LEFT, RIGHT, FULL -> {}
      case SEMI, ANTI -> columns.subList(leftColumns, columns.size()).clear();
      case MARK -> {
        columns.subList(leftColumns, columns.size()).clear();
        columns.add(match);
      }
      case UNRECOGNIZED -> throw Declined.malformed();
    }
    return columns;
  }

  private Lineage require(Expression condition, List<Lineage> columns) throws Declined {
    return expressions.use(expressions.trace(condition, columns));
  }

  private List<Lineage> union(List<Relation> inputs) throws Declined {
    Declined.unlessWellFormed(!inputs.isEmpty());
    List<Lineage> columns = trace(inputs.getFirst());
    for (Relation input : inputs.subList(1, inputs.size())) {
      List<Lineage> more = trace(input);
      Declined.unlessWellFormed(more.size() == columns.size());
      for (int position = 0; position < more.size(); position++) {
        Lineage one = columns.get(position);
        Lineage other = more.get(position);
        if (!one.equals(other)) {
          columns.set(position, expressions.use(one).and(expressions.use(other)));
        }
      }
    }
    return columns;
  }

  private List<Lineage> window(Window window) throws Declined {
    List<Lineage> input = trace(window.getInput());
    List<Lineage> columns = new ArrayList<>(input);
    for (WindowCall call : window.getCallsList()) {
      Lineage result = sortKeys(call.getOrderByList(), input);
      for (int key : call.getPartitionByList()) {
        result = result.and(expressions.use(column(input, key)));
      }
      result = result.and(measure(call.getMeasure(), input));
      for (Expression argument : call.getArgumentsList()) {
        result = result.and(expressions.use(expressions.trace(argument, input)));
      }
      columns.add(result);
    }
    return columns;
  }

  private Lineage sortKeys(List<SortKey> keys, List<Lineage> input) throws Declined {
    Lineage order = Lineage.CONSTANT;
    for (SortKey key : keys) {
      order = order.and(expressions.use(column(input, key.getColumn())));
    }
    return order;
  }
}
