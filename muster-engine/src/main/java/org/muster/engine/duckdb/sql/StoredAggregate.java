package org.muster.engine.duckdb.sql;

import static org.muster.engine.rows.QueryException.checkPlan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Relation;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.store.segments.Period;
import org.muster.store.segments.Summary;

/**
 * An aggregate over a {@link StoredScan}, perhaps with a projection between them. It is computed
 * from an hourly summary where that gives the same result. An address that is used only as a key is
 * masked once for each group and not for each row, which is sound because masking keeps different
 * addresses apart.
 *
 * @param inputs the aggregate's input columns, as expressions over the columns of the scan's chain
 */
record StoredAggregate(Aggregate aggregate, List<Expression> inputs, StoredScan scan) {
  /** The sought addresses refer to the aggregate's input. */
  static Optional<StoredAggregate> match(
      Aggregate aggregate, Optional<SoughtAddresses> wantedAbove, Leaves leaves) {
    Relation input = aggregate.getInput();
    if (input.hasProject()) {
      List<Expression> expressions = input.getProject().getExpressionsList();
      return StoredScan.match(
              input.getProject().getInput(),
              wantedAbove.flatMap(sought -> sought.below(expressions)),
              leaves)
          .map(
              scan ->
                  new StoredAggregate(
                      aggregate,
                      expressions.stream().map(scan.chain()::overColumns).toList(),
                      scan));
    }
    return StoredScan.match(input, wantedAbove, leaves)
        .map(scan -> new StoredAggregate(aggregate, allColumns(scan), scan));
  }

  Select render(Leaves leaves) {
    Optional<Summary> summary = exactSummary();
    Set<Integer> maskedLater = addressesOnlyGroupedBy();
    Select rows = leaves.names().plain(scan.render(summary, maskedLater));
    List<Value> ofSummary = rows.columns().subList(scan.width(), rows.columns().size());
    Select input =
        leaves
            .names()
            .metered(
                rows.with(
                    Joins.concat(Operators.render(inputs, rows.columns(), leaves), ofSummary)));
    List<Value> measures =
        aggregate.getMeasuresList().stream()
            .map(each -> summary.isPresent() ? ofTotals(each, input) : Measures.render(each, input))
            .toList();
    Select groups = leaves.names().group(input, input.columns(aggregate.getKeysList()), measures);
    List<Value> shown = new ArrayList<>(groups.columns());
    for (int key = 0; key < aggregate.getKeysCount(); key++) {
      Expression source = input(aggregate.getKeys(key));
      if (source.hasColumn() && maskedLater.contains(source.getColumn())) {
        shown.set(key, leaves.shown(scan.column(source.getColumn()), shown.get(key)));
      }
    }
    if (shown.equals(groups.columns())) {
      return groups;
    }
    // The order in which DuckDB gives the groups depends on the real addresses.
    Select masked = leaves.names().close(groups.with(shown));
    List<String> keys = Value.partsOf(masked.columns().subList(0, aggregate.getKeysCount()));
    return leaves.names().close(masked, " ORDER BY " + String.join(", ", keys));
  }

  /** The input's last two columns are the number of records and the time of the latest. */
  private Value ofTotals(Measure measure, Select input) {
    Measure.Builder changed = measure.toBuilder();
    if (countsRows(measure)) {
      changed.setFunction(Measure.Function.SUM).addArguments(inputs.size());
      Value sum = Measures.render(changed.build(), input);
      return new Value(sum.type(), "coalesce(" + sum.sql() + ", 0)");
    }
    if (measure.getFunction() == Measure.Function.MAX && reads(measure, scan.time())) {
      changed.setArguments(0, inputs.size() + 1);
    }
    return Measures.render(changed.build(), input);
  }

  private Optional<Summary> exactSummary() {
    if (scan.definition().endpoints().isEmpty()) {
      return Optional.empty();
    }
    Table table = scan.definition().table();
    if (scan.soughtColumns().size() == 2) {
      Predicate<String> inBoth =
          name ->
              Summary.BY_SOURCE.hasKey(table, name) && Summary.BY_DESTINATION.hasKey(table, name);
      return Optional.of(Summary.BY_SOURCE).filter(_ -> isExactWith(inBoth));
    }
    return Arrays.stream(Summary.values())
        .filter(
            summary -> scan.soughtColumns().stream().allMatch(name -> summary.hasKey(table, name)))
        .filter(summary -> isExactWith(name -> summary.hasKey(table, name)))
        .findFirst();
  }

  /** Whether a summary with these keys gives the same result as the records do. */
  private boolean isExactWith(Predicate<String> isKey) {
    return scan.conditions().stream().allMatch(condition -> isUniform(condition, isKey))
        && aggregate.getKeysList().stream().allMatch(key -> isUniform(input(key), isKey))
        && aggregate.getMeasuresList().stream().allMatch(each -> isExactWith(isKey, each));
  }

  private boolean isExactWith(Predicate<String> isKey, Measure measure) {
    if (measure.hasFilter() && !isUniform(input(measure.getFilter()), isKey)) {
      return false;
    }
    boolean uniform =
        measure.getArgumentsList().stream().allMatch(each -> isUniform(input(each), isKey));
    return switch (measure.getFunction()) {
      case COUNT -> countsRows(measure) || (measure.getDistinct() && uniform);
      case SUM -> !measure.getDistinct() && reads(measure, Summary.SUMMED);
      case MIN, MAX -> uniform || reads(measure, scan.time());
      case BOOL_AND, BOOL_OR, BIT_AND, BIT_OR -> uniform;
      case STRING_AGG, COVARIANCE, UNRECOGNIZED -> false;
    };
  }

  /** Whether it has one value for all the records that a row of the summary stands for. */
  private boolean isUniform(Expression expression, Predicate<String> isKey) {
    if (isKnownOnEitherSide(expression)) {
      return true;
    }
    if (expression.hasColumn()) {
      int position =
          searchOf(expression).map(ScanChain.Search::address).orElse(expression.getColumn());
      String name = scan.column(position).getName();
      return name.equals("site") || isKey.test(name);
    }
    Call call = expression.getCall();
    boolean wholeHours =
        call.getOperator() == Call.Operator.TIME_BUCKET
            && call.getArgumentsCount() == 2
            && call.getArguments(0).getLiteral().getInteger() > 0
            && call.getArguments(0).getLiteral().getInteger() % Period.HOUR_MICROS == 0
            && isColumn(call.getArguments(1), scan.time());
    return wholeHours || call.getArgumentsList().stream().allMatch(each -> isUniform(each, isKey));
  }

  /**
   * Where many addresses are sought on both sides, a summary's row has NULL for the address that
   * was not found. That changes neither its mark, nor {@code CASE WHEN mark THEN address END}.
   */
  private boolean isKnownOnEitherSide(Expression expression) {
    if (scan.soughtColumns().size() < 2 || scan.seeksOneAddressOnBothSides()) {
      return false;
    }
    List<Expression> parts = expression.getCall().getArgumentsList();
    boolean choosesColumn =
        expression.getCall().getOperator() == Call.Operator.CASE
            && parts.size() == 3
            && parts.get(1).hasColumn()
            && parts.get(2).hasLiteral();
    Optional<ScanChain.Search> search =
        choosesColumn
            ? searchOf(parts.getFirst()).filter(each -> each.address() == parts.get(1).getColumn())
            : searchOf(expression);
    return search.filter(scan::seeks).isPresent();
  }

  private Optional<ScanChain.Search> searchOf(Expression mark) {
    return mark.hasColumn() ? scan.chain().searchAt(mark.getColumn()) : Optional.empty();
  }

  private boolean isOfScan(Expression expression) {
    return expression.hasColumn() && searchOf(expression).isEmpty();
  }

  /** The positions in the scan of the addresses that nothing reads but the grouping itself. */
  private Set<Integer> addressesOnlyGroupedBy() {
    Set<Integer> addresses = new HashSet<>();
    aggregate.getKeysList().stream()
        .map(this::input)
        .filter(this::isOfScan)
        .map(Expression::getColumn)
        .filter(position -> scan.column(position).getType().getKind() == Type.Kind.INET)
        .forEach(addresses::add);
    Stream.of(
            scan.conditions().stream(),
            inputs.stream().filter(Expression::hasCall),
            aggregate.getMeasuresList().stream()
                .flatMap(StoredAggregate::columnsOf)
                .map(this::input))
        .flatMap(expressions -> expressions)
        .flatMap(StoredAggregate::columnsOf)
        .forEach(addresses::remove);
    return addresses;
  }

  private static Stream<Integer> columnsOf(Measure measure) {
    return Stream.of(
            measure.getArgumentsList().stream(),
            measure.getOrderByList().stream().map(SortKey::getColumn),
            Stream.of(measure.getFilter()).filter(_ -> measure.hasFilter()))
        .flatMap(columns -> columns);
  }

  private static Stream<Integer> columnsOf(Expression expression) {
    return expression.hasColumn()
        ? Stream.of(expression.getColumn())
        : expression.getCall().getArgumentsList().stream().flatMap(StoredAggregate::columnsOf);
  }

  private static boolean countsRows(Measure measure) {
    return measure.getFunction() == Measure.Function.COUNT
        && measure.getArgumentsCount() == 0
        && !measure.getDistinct();
  }

  private boolean reads(Measure measure, Set<String> names) {
    return measure.getArgumentsCount() == 1 && isColumn(input(measure.getArguments(0)), names);
  }

  private boolean isColumn(Expression expression, Set<String> names) {
    return isOfScan(expression) && names.contains(scan.column(expression.getColumn()).getName());
  }

  private Expression input(int position) {
    checkPlan(position >= 0 && position < inputs.size(), "no such column");
    return inputs.get(position);
  }

  private static List<Expression> allColumns(StoredScan scan) {
    return scan.chain().outputs().stream()
        .map(position -> Expression.newBuilder().setColumn(position).build())
        .toList();
  }
}
