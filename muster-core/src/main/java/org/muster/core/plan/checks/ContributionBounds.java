package org.muster.core.plan.checks;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Column;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Project;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Sort;
import org.muster.core.plan.Union;
import org.muster.core.plan.Values;
import org.muster.core.plan.checks.ColumnBounds.Fixed;
import org.muster.core.plan.checks.ColumnBounds.OfSite;
import org.muster.core.schema.ColumnDefinition;
import org.muster.core.schema.Role;
import org.muster.core.schema.Schema;
import org.muster.core.schema.Timestamps;

/**
 * Derives from a plan what every honest contribution to it satisfies. It is an abstract
 * interpretation of stage 0, which starts from the values that a site's store accepts.
 *
 * <p>For example, {@code site} has one value at a site, so a group's {@code count(DISTINCT site)}
 * is 1; {@code bytes} is never negative, so neither is its sum; and the keys of an aggregate are
 * unique. Nothing is assumed about addresses, which a site may show as pseudonyms.
 */
public final class ContributionBounds {
  /** A longer list of values is not looked through. */
  private static final int MOST_VALUES_READ = 100;

  private final List<RelationBounds> shared = new ArrayList<>();

  /** The plan must have passed the {@link PlanChecker}. */
  public ContributionBounds(Plan plan) {
    plan.getStages(0).getSharedList().forEach(relation -> shared.add(of(relation)));
  }

  /** Bounds what a site sends on an exchange of stage 0. */
  public RelationBounds of(Exchange exchange) {
    return of(exchange.getSource());
  }

  /** Bounds a relation of stage 0. */
  public RelationBounds of(Relation relation) {
    return switch (relation.getKindCase()) {
      case SCAN -> scan(relation.getScan());
      case SHARED -> shared.get(relation.getShared());
      case VALUES -> values(relation.getValues());
      case LIST ->
          new RelationBounds(
              Collections.nCopies(relation.getList().getColumnsCount(), ColumnBounds.ANYTHING),
              BigInteger.valueOf(relation.getList().getList().getRows()),
              null);
      case FILTER -> {
        RelationBounds input = of(relation.getFilter().getInput());
        yield input.with(
            new ExpressionBounds(input.columns()).where(relation.getFilter().getCondition()));
      }
      case PROJECT -> project(relation.getProject());
      case AGGREGATE -> aggregate(relation.getAggregate());
      case JOIN -> join(relation.getJoin());
      case SORT -> sort(relation.getSort());
      case UNION -> union(relation.getUnion());
      case WINDOW ->
          widened(of(relation.getWindow().getInput()), relation.getWindow().getCallsCount());
      case RECEIVE, KIND_NOT_SET -> throw new InvalidPlanException("not a relation of stage 0");
    };
  }

  private static RelationBounds scan(Scan scan) {
    List<Column> all = Schema.columns(scan.getTable());
    return new RelationBounds(
        scan.getColumnsList().stream()
            .map(all::get)
            .map(column -> stored(column).withNulls(column.getType().getNullable()))
            .toList(),
        Schema.definition(scan.getTable()).isStored() ? RelationBounds.MOST_ROWS : BigInteger.ONE,
        null);
  }

  /** These are the limits that the rows of {@code core.schema} enforce when they are made. */
  private static ColumnBounds stored(Column column) {
    ColumnDefinition definition = Schema.findColumn(column.getName()).orElseThrow();
    Role role = definition.role();
    return switch (role) {
      case SITE -> ColumnBounds.oneOf(List.of(OfSite.NAME));
      case SITE_KIND -> ColumnBounds.oneOf(List.of(OfSite.KIND));
      case SITE_REGION -> ColumnBounds.oneOf(List.of(OfSite.REGION));
      case CHOICE, DIRECTION ->
          ColumnBounds.oneOf(Iterables.transform(definition.choices(), Fixed::new));
      case TIME, ENTRY_TIME ->
          ColumnBounds.between(1000 * Timestamps.MIN_MILLIS, 1000 * Timestamps.MAX_MILLIS);
      case SOURCE_PORT, DESTINATION_PORT, TCP_FLAGS, PROTOCOL, DURATION, SAMPLING, PACKETS, BYTES ->
          ColumnBounds.between(role.range().lowerEndpoint(), role.range().upperEndpoint());
      case SOURCE, DESTINATION, NETWORK, REPLY, FREE_TEXT, COMMENT -> ColumnBounds.ANYTHING;
    };
  }

  private static RelationBounds values(Values values) {
    List<ColumnBounds> columns = new ArrayList<>();
    for (int column = 0; column < values.getTypesCount(); column++) {
      ColumnBounds any = ColumnBounds.ANYTHING;
      if (values.getRowsCount() <= MOST_VALUES_READ) {
        any = ColumnBounds.NULL.withNulls(false);
        for (Values.Row row : values.getRowsList()) {
          any =
              any.or(ExpressionBounds.of(row.getValues(column), values.getTypes(column).getKind()));
        }
      }
      columns.add(any);
    }
    return new RelationBounds(columns, BigInteger.valueOf(values.getRowsCount()), null);
  }

  private RelationBounds project(Project project) {
    RelationBounds input = of(project.getInput());
    ExpressionBounds computed = new ExpressionBounds(input.columns());
    List<ColumnBounds> columns = new ArrayList<>();
    Map<Integer, Integer> passedTo = new HashMap<>();
    for (Expression expression : project.getExpressionsList()) {
      if (expression.hasColumn()) {
        passedTo.putIfAbsent(expression.getColumn(), columns.size());
      }
      columns.add(computed.of(expression));
    }
    ImmutableSet<Integer> key = input.key();
    return new RelationBounds(
        columns,
        input.mostRows(),
        key != null && passedTo.keySet().containsAll(key)
            ? key.stream().map(passedTo::get).collect(ImmutableSet.toImmutableSet())
            : null);
  }

  private RelationBounds aggregate(Aggregate aggregate) {
    RelationBounds input = of(aggregate.getInput());
    List<Integer> keys = aggregate.getKeysList();
    List<ColumnBounds> columns = new ArrayList<>();
    keys.forEach(key -> columns.add(input.columns().get(key)));
    BigInteger rows = rowsInGroup(input, ImmutableSet.copyOf(keys));
    ExpressionBounds computed = new ExpressionBounds(input.columns());
    aggregate
        .getMeasuresList()
        .forEach(measure -> columns.add(computed.of(measure, rows, keys.isEmpty())));
    return new RelationBounds(
        columns,
        keys.isEmpty() ? BigInteger.ONE : input.mostRows(),
        IntStream.range(0, keys.size()).boxed().collect(ImmutableSet.toImmutableSet()));
  }

  /** The rows of a group differ in those columns of the input's key that are not grouped by. */
  private static BigInteger rowsInGroup(RelationBounds input, ImmutableSet<Integer> groupedBy) {
    ImmutableSet<Integer> key = input.key();
    return key == null
        ? input.mostRows()
        : new RelationBounds(
                input.columns(),
                input.mostRows(),
                ImmutableSet.copyOf(Iterables.filter(key, column -> !groupedBy.contains(column))))
            .mostRows();
  }

  private RelationBounds join(Join join) {
    RelationBounds left = of(join.getLeft());
    return switch (join.getKind()) {
      case SEMI, ANTI -> left;
      case MARK -> widened(left, 1);
      case INNER -> pairs(left, of(join.getRight()));
      case LEFT -> pairs(left, padded(of(join.getRight())));
      case RIGHT -> pairs(padded(left), of(join.getRight()));
      case FULL, UNRECOGNIZED -> {
        // An unmatched row from each side may both be all NULLs, so nothing is a key.
        RelationBounds right = of(join.getRight());
        RelationBounds both = pairs(padded(left), padded(right));
        yield new RelationBounds(both.columns(), both.mostRows().add(both.mostRows()), null);
      }
    };
  }

  /** The rows that an outer join pairs with one row of its other side: matches, or one of NULLs. */
  private static RelationBounds padded(RelationBounds side) {
    return new RelationBounds(
        side.columns().stream().map(column -> column.withNulls(true)).toList(),
        side.mostRows().max(BigInteger.ONE),
        side.key());
  }

  private static RelationBounds pairs(RelationBounds left, RelationBounds right) {
    List<ColumnBounds> columns = new ArrayList<>(left.columns());
    columns.addAll(right.columns());
    return new RelationBounds(
        columns,
        left.mostRows().multiply(right.mostRows()),
        together(left.key(), right.key(), left.columns().size()));
  }

  private static @Nullable ImmutableSet<Integer> together(
      @Nullable ImmutableSet<Integer> left, @Nullable ImmutableSet<Integer> right, int leftWidth) {
    return left == null || right == null
        ? null
        : ImmutableSet.copyOf(
            Iterables.concat(left, Iterables.transform(right, column -> leftWidth + column)));
  }

  private RelationBounds sort(Sort sort) {
    RelationBounds input = of(sort.getInput());
    return sort.hasLimit()
        ? new RelationBounds(
            input.columns(), input.mostRows().min(BigInteger.valueOf(sort.getLimit())), input.key())
        : input;
  }

  private RelationBounds union(Union union) {
    return union.getInputsList().stream()
        .map(this::of)
        .reduce(
            (one, other) ->
                new RelationBounds(
                    IntStream.range(0, one.columns().size())
                        .mapToObj(at -> one.columns().get(at).or(other.columns().get(at)))
                        .toList(),
                    one.mostRows().add(other.mostRows()),
                    null))
        .orElseThrow();
  }

  /** The same rows, followed by columns of which nothing is known. */
  private static RelationBounds widened(RelationBounds rows, int added) {
    List<ColumnBounds> columns = new ArrayList<>(rows.columns());
    columns.addAll(Collections.nCopies(added, ColumnBounds.ANYTHING));
    return rows.with(columns);
  }
}
