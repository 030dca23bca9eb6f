package org.muster.peer.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.ListScan;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Sort;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.core.plan.Values;
import org.muster.core.plan.Window;
import org.muster.core.plan.WindowCall;
import org.muster.core.schema.Schema;
import org.muster.peer.policy.Weight.Detail;

/**
 * Works out a {@link RowBound} for every relation of a plan, from the first stage to the result.
 *
 * <p>The plan may have been written by hand to mislead, so the bounds rest only on what its
 * operators compute and on its types, which have been checked before.
 */
final class PlanBounds {
  /** Over all relations. Joins of shared ones could otherwise double the work again and again. */
  private static final int MAX_COLUMNS = 200_000;

  /** An honest merge changes no bound after its first application. */
  private static final int MERGE_ROUNDS = 3;

  private final Plan plan;
  private final ExpressionBounds expressions = new ExpressionBounds();
  private final Map<Integer, RowBound> sent = new HashMap<>();
  private final Map<Integer, RowBound> received = new HashMap<>();
  private List<RowBound> shared = List.of();
  private int columnsSeen;
  private boolean readsIdentity;
  private final RowBound result;

  PlanBounds(Plan plan) throws Declined {
    this.plan = plan;
    Map<Integer, List<Integer>> exchangesByStage = new HashMap<>();
    for (int number = 0; number < plan.getExchangesCount(); number++) {
      exchangesByStage
          .computeIfAbsent(plan.getExchanges(number).getStage(), _ -> new ArrayList<>())
          .add(number);
    }
    for (int stage = 0; stage < plan.getStagesCount(); stage++) {
      shared = new ArrayList<>();
      for (Relation relation : plan.getStages(stage).getSharedList()) {
        shared.add(bound(relation));
      }
      for (int number : exchangesByStage.getOrDefault(stage, List.of())) {
        exchange(number);
      }
    }
    if (plan.hasCounterexamples()) {
      // The asker learns only whether there are any, but that can depend on addresses too.
      var _ = bound(plan.getCounterexamples());
    }
    result = bound(plan.getResult());
    result.columns().forEach(expressions::examine);
  }

  RowBound result() {
    return result;
  }

  /** What one instance of the producing stage sends on this exchange. */
  RowBound sentOn(int exchange) throws Declined {
    return lookUp(sent, exchange);
  }

  /** False only if the result has a limited number of rows, and a site sends no more than that. */
  boolean sitesSendMoreThanShows() {
    double rows =
        sent.entrySet().stream()
            .filter(exchange -> plan.getExchanges(exchange.getKey()).getStage() == 0)
            .mapToDouble(exchange -> exchange.getValue().rows())
            .sum();
    return Double.isInfinite(rows) || rows > result.rows();
  }

  /**
   * Whether the plan reads no address, source port or free text, and selects no exact time and no
   * single record's size. Even a plan that only counts distinct addresses can find out what they
   * are: the engine sorts them among the asker's own, and the plan can number the rows in that
   * order.
   */
  boolean isStatistics() {
    return !readsIdentity
        && !expressions.hasExaminedIdentity()
        && result.columns().stream().allMatch(weight -> weight.detail() == Detail.SUMMARY);
  }

  /** Whether the plan turns an address into text or a number, which it can then hide anywhere. */
  boolean recodesAddresses() {
    return expressions.hasRecodedAddress();
  }

  private void exchange(int number) throws Declined {
    Exchange exchange = plan.getExchanges(number);
    RowBound source = bound(exchange.getSource());
    sent.put(number, source);
    if (exchange.getKeysCount() > 1) {
      // A row's partition tells a few bits of its keys' hash, and other bits for each other key.
      for (int key : exchange.getKeysList()) {
        expressions.examine(source.column(key));
      }
    }
    boolean oneProducer =
        exchange.getStage() > 0 && plan.getStages(exchange.getStage()).getSingle();
    RowBound all = new RowBound(oneProducer ? source.rows() : RowBound.UNLIMITED, source.columns());
    if (exchange.hasMerge()) {
      all = merged(number, all);
    }
    boolean copied = exchange.getDistribution() == Exchange.Distribution.BROADCAST;
    received.put(number, copied ? all.repeated(RowBound.UNLIMITED) : all);
  }

  /** A merge can be applied any number of times, so its bound is a fixed point. */
  private RowBound merged(int number, RowBound unmerged) throws Declined {
    Exchange exchange = plan.getExchanges(number);
    RowBound current = new RowBound(RowBound.UNLIMITED, unmerged.columns());
    for (int round = 0; round < MERGE_ROUNDS; round++) {
      received.put(number, current);
      List<Weight> wider = either(current.columns(), bound(exchange.getMerge()).columns());
      if (wider.equals(current.columns())) {
        return current;
      }
      current = new RowBound(RowBound.UNLIMITED, wider);
    }
    return new RowBound(
        RowBound.UNLIMITED,
        exchange.getTypesList().stream()
            .map(type -> Weight.packed(Weight.capacity(type), Detail.IDENTITY))
            .toList());
  }

  private RowBound bound(Relation relation) throws Declined {
    RowBound bound =
        switch (relation.getKindCase()) {
          case SCAN -> scan(relation.getScan());
          case RECEIVE -> lookUp(received, relation.getReceive());
          case SHARED -> {
            Declined.unlessWellFormed(
                relation.getShared() >= 0 && relation.getShared() < shared.size());
            yield shared.get(relation.getShared());
          }
          case VALUES -> values(relation.getValues());
          case LIST -> list(relation.getList());
          case FILTER -> {
            RowBound input = bound(relation.getFilter().getInput());
            expressions.examine(expressions.weigh(relation.getFilter().getCondition(), input));
            yield input;
          }
          case PROJECT -> {
            RowBound input = bound(relation.getProject().getInput());
            List<Weight> columns = new ArrayList<>();
            for (Expression expression : relation.getProject().getExpressionsList()) {
              columns.add(expressions.weigh(expression, input));
            }
            yield new RowBound(input.rows(), columns);
          }
          case AGGREGATE -> aggregate(relation.getAggregate());
          case JOIN -> join(relation.getJoin());
          case SORT -> sort(relation.getSort());
          case UNION -> union(relation.getUnion().getInputsList());
          case WINDOW -> window(relation.getWindow());
          case KIND_NOT_SET -> throw Declined.malformed();
        };
    columnsSeen += bound.columns().size();
    Declined.unlessWellFormed(columnsSeen <= MAX_COLUMNS);
    return bound;
  }

  private static RowBound lookUp(Map<Integer, RowBound> bounds, int exchange) throws Declined {
    RowBound bound = bounds.get(exchange);
    if (bound == null) {
      throw Declined.malformed();
    }
    return bound;
  }

  private RowBound scan(Scan scan) throws Declined {
    Declined.unlessWellFormed(Schema.has(scan.getTable()));
    List<StoredColumn> stored = StoredColumn.of(scan.getTable());
    List<Weight> columns = new ArrayList<>();
    for (int position : scan.getColumnsList()) {
      Declined.unlessWellFormed(position >= 0 && position < stored.size());
      Weight column = Weight.of(stored.get(position));
      readsIdentity |= column.detail() == Detail.IDENTITY || column.detail() == Detail.TEXT;
      columns.add(column);
    }
    return new RowBound(
        Schema.definition(scan.getTable()).isStored() ? RowBound.UNLIMITED : 1, columns);
  }

  /** The asker knows its own constants, but not which of them a site's logs have picked. */
  private static RowBound values(Values values) throws Declined {
    List<Weight> columns = new ArrayList<>();
    for (int position = 0; position < values.getTypesCount(); position++) {
      Weight column = Weight.ofWholeNumber(0);
      for (Values.Row row : values.getRowsList()) {
        Declined.unlessWellFormed(position < row.getValuesCount());
        Literal value = row.getValues(position);
        column = column.or(ExpressionBounds.weigh(value));
      }
      columns.add(column.fromOneOf(values.getRowsCount()));
    }
    return new RowBound(Math.max(1, values.getRowsCount()), columns);
  }

  /**
   * As for constants. The plan does not show a list's numbers, so each is taken to be as large as
   * its type allows. The engine holds the list to its declared types and number of rows.
   */
  private static RowBound list(ListScan scan) {
    int rows = Math.max(1, scan.getList().getRows());
    List<Weight> columns = new ArrayList<>();
    for (int position : scan.getColumnsList()) {
      Type type = scan.getList().getTypes(position);
      Weight value =
          switch (type.getKind()) {
            case INTEGER, BIGINT, HUGEINT ->
                Weight.ofWholeNumber(Math.pow(2, Weight.capacity(type)));
            default -> Weight.CONSTANT;
          };
      columns.add(value.fromOneOf(rows));
    }
    return new RowBound(rows, columns);
  }

  private RowBound aggregate(Aggregate aggregate) throws Declined {
    RowBound input = bound(aggregate.getInput());
    List<Weight> columns = new ArrayList<>();
    for (int key : aggregate.getKeysList()) {
      columns.add(input.column(key));
    }
    if (aggregate.getMeasuresCount() > 0) {
      // Measures by exact time can pair a site's rows with a list of times that the asker knows.
      columns.forEach(expressions::examine);
    }
    // A merge is exempt, since its NULL stands for a NULL that the sites have sent.
    boolean mayBeEmpty = aggregate.getKeysCount() == 0 && !aggregate.getInput().hasReceive();
    for (Measure measure : aggregate.getMeasuresList()) {
      columns.add(measure(measure, input, mayBeEmpty || measure.hasFilter()));
    }
    return new RowBound(aggregate.getKeysCount() == 0 ? 1 : input.rows(), columns);
  }

  private Weight measure(Measure measure, RowBound input, boolean mayBeEmpty) throws Declined {
    examine(measure.getOrderByList(), input);
    if (measure.hasFilter()) {
      expressions.examine(input.column(measure.getFilter()));
    }
    if (measure.getFunction() == Measure.Function.COUNT) {
      return Weight.COUNT;
    }
    Declined.unlessWellFormed(measure.getArgumentsCount() > 0);
    for (int position : measure.getArgumentsList()) {
      expressions.examine(input.column(position));
    }
    Weight argument = input.column(measure.getArguments(0));
    return switch (measure.getFunction()) {
      case MIN, MAX, BOOL_AND, BOOL_OR ->
          mayBeEmpty || argument.bits() < 1
              ? argument.aggregated().orNull()
              : argument.aggregated();
      case SUM -> argument.summed(measure.getType());
      case STRING_AGG -> Weight.packed(RowBound.UNLIMITED, argument.detail().and(Detail.SUMMARY));
      default -> Weight.packed(Weight.capacity(measure.getType()), argument.aggregated().detail());
    };
  }

  private RowBound join(Join join) throws Declined {
    RowBound left = bound(join.getLeft());
    RowBound right = bound(join.getRight());
    Join.Kind kind = join.getKind();
    left = kind == Join.Kind.RIGHT || kind == Join.Kind.FULL ? left.orNull() : left;
    right = kind == Join.Kind.LEFT || kind == Join.Kind.FULL ? right.orNull() : right;
    List<Weight> columns = new ArrayList<>(left.repeated(right.rows()).columns());
    columns.addAll(right.repeated(left.rows()).columns());
    RowBound pairs = new RowBound(left.rows() * right.rows(), columns);
    for (Expression condition : join.getConditionsList()) {
      expressions.examine(expressions.weigh(condition, pairs));
    }
    return switch (kind) {
      case INNER, LEFT, RIGHT -> pairs;
      case FULL -> new RowBound(pairs.rows() + left.rows() + right.rows(), columns);
      case SEMI, ANTI -> left;
      case MARK -> {
        List<Weight> marked = new ArrayList<>(left.columns());
        marked.add(Weight.CONSTANT.fromOneOf(2));
        yield new RowBound(left.rows(), marked);
      }
      case UNRECOGNIZED -> throw Declined.malformed();
    };
  }

  private RowBound sort(Sort sort) throws Declined {
    RowBound input = bound(sort.getInput());
    examine(sort.getKeysList(), input);
    Declined.unlessWellFormed(sort.getLimit() >= 0);
    return sort.hasLimit()
        ? new RowBound(Math.clamp((double) sort.getLimit(), 1, input.rows()), input.columns())
        : input;
  }

  private RowBound union(List<Relation> inputs) throws Declined {
    Declined.unlessWellFormed(!inputs.isEmpty());
    RowBound first = bound(inputs.getFirst());
    double rows = first.rows();
    List<Weight> columns = first.columns();
    for (Relation input : inputs.subList(1, inputs.size())) {
      RowBound more = bound(input);
      rows += more.rows();
      List<Weight> both = either(columns, more.columns());
      for (int position = 0; position < both.size(); position++) {
        if (columns.get(position).detail() != more.column(position).detail()) {
          // Counting distinct values among times and constants tests for those constants.
          expressions.examine(both.get(position));
        }
      }
      columns = both;
    }
    int branches = inputs.size();
    return new RowBound(
        rows,
        columns.stream().map(weight -> weight.fromOneOf(branches).repeated(branches)).toList());
  }

  private static List<Weight> either(List<Weight> one, List<Weight> other) throws Declined {
    Declined.unlessWellFormed(one.size() == other.size());
    List<Weight> columns = new ArrayList<>();
    for (int position = 0; position < one.size(); position++) {
      columns.add(one.get(position).or(other.get(position)));
    }
    return columns;
  }

  private RowBound window(Window window) throws Declined {
    RowBound input = bound(window.getInput());
    List<Weight> columns = new ArrayList<>(input.columns());
    for (WindowCall call : window.getCallsList()) {
      examine(call.getOrderByList(), input);
      for (int key : call.getPartitionByList()) {
        expressions.examine(input.column(key));
      }
      List<Weight> arguments = new ArrayList<>();
      for (Expression argument : call.getArgumentsList()) {
        arguments.add(expressions.weigh(argument, input));
      }
      arguments.forEach(expressions::examine);
      Weight value =
          switch (call.getFunction()) {
            case MEASURE -> measure(call.getMeasure(), input, true);
            case LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
                Weight.computed(arguments, call.getType()).fromOneOf(2);
            default -> Weight.packed(Weight.COUNT_BITS, Detail.SUMMARY);
          };
      columns.add(value.repeated(input.rows()));
    }
    return new RowBound(input.rows(), columns);
  }

  private void examine(List<SortKey> keys, RowBound input) throws Declined {
    for (SortKey key : keys) {
      expressions.examine(input.column(key.getColumn()));
    }
  }
}
