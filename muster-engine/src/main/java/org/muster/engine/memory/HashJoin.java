package org.muster.engine.memory;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.operators.KeyTable;

/**
 * A join of any kind. One side is built into a {@link JoinTable} by its keys, and the other probes
 * that a page at a time. Of the other conditions, some may make a {@link Band}, and the rest filter
 * the pairs. Addresses stay codes if they can, in the keys and in the result.
 */
public final class HashJoin {
  /** Choosing the side to build is worth a count of the logs only if both may have more rows. */
  private static final int FEW_ROWS = 1 << 14;

  /** Each expression is over the columns of its own side. */
  record Key(Expression left, Expression right, boolean nullsMatch) {
    Expression of(boolean isLeft) {
      return isLeft ? left : right;
    }
  }

  private final Join.Kind kind;
  private final List<Key> keys;
  private final Optional<Band> network;
  private final List<Expression> others;

  HashJoin(Join.Kind kind, List<Key> keys, Optional<Band> network, List<Expression> others) {
    this.kind = kind;
    this.keys = keys;
    this.network = network;
    this.others = others;
  }

  public static Optional<HashJoin> of(Join join, List<Type> left, List<Type> right) {
    List<Type> types = concat(left, right);
    Pipeline pairs = Pipeline.outline(types);
    List<Key> keys = new ArrayList<>();
    List<Expression> others = new ArrayList<>();
    for (Expression condition : join.getConditionsList()) {
      if (!pairs.supportsCondition(condition)) {
        return Optional.empty();
      }
      List<JoinOperand> pair = JoinOperand.pairOf(condition, left.size());
      if (equates(condition)
          && !pair.isEmpty()
          && Set.copyOf(Band.kindsOf(condition, types)).size() == 1) {
        List<JoinOperand> sides = pair.getFirst().isOnLeft() ? pair : pair.reversed();
        keys.add(
            new Key(
                sides.getFirst().expression(),
                sides.getLast().expression(),
                condition.getCall().getOperator() != Call.Operator.EQUAL));
      } else {
        others.add(
            TimeGap.of(condition, types)
                .filter(_ -> pair.isEmpty())
                .map(TimeGap::condition)
                .orElse(condition));
      }
    }
    Optional<Band> network = Band.ofNetwork(others, types, left.size());
    // DuckDB can hash on some conditions that would here be tested for every pair.
    boolean missesKey =
        network.map(band -> band.others(others)).orElse(others).stream()
            .filter(each -> equates(each) || each.getCall().getOperator() == Call.Operator.IP_IN)
            .anyMatch(each -> !JoinOperand.pairOf(each, left.size()).isEmpty());
    return missesKey
            || join.getKind() == Join.Kind.UNRECOGNIZED
            || !KeyTable.suits(Expressions.typesOf(Lists.transform(keys, Key::left), left))
        ? Optional.empty()
        : Optional.of(new HashJoin(join.getKind(), keys, network, others));
  }

  private static boolean equates(Expression condition) {
    Call.Operator operator = condition.getCall().getOperator();
    return operator == Call.Operator.EQUAL || operator == Call.Operator.IS_NOT_DISTINCT_FROM;
  }

  static <T> List<T> concat(List<T> first, List<T> second) {
    List<T> both = new ArrayList<>(first);
    both.addAll(second);
    return both;
  }

  static boolean givesPairs(Join.Kind kind) {
    return kind != Join.Kind.SEMI && kind != Join.Kind.ANTI && kind != Join.Kind.MARK;
  }

  /** Whether the result has rows of this side that are in no pair. */
  static boolean givesSingles(Join.Kind kind, boolean isLeft) {
    return kind == Join.Kind.FULL
        || (kind != Join.Kind.INNER && isLeft == (kind != Join.Kind.RIGHT));
  }

  public Pipeline run(Pipeline left, Pipeline right, Resources resources) {
    if (kind == Join.Kind.ANTI && right.isEmpty()) {
      return left;
    }
    if (kind == Join.Kind.INNER && keys.isEmpty()) {
      Optional<Pipeline> widened =
          withOnlyRow(left, right, false, resources)
              .or(() -> withOnlyRow(right, left, true, resources))
              .filter(pairs -> pairs.supports(others));
      if (widened.isPresent()) {
        return widened.get().filter(others);
      }
    }
    return run(left, right, keepsCodes(left, right), resources);
  }

  private Pipeline run(Pipeline left, Pipeline right, boolean keepsCodes, Resources resources) {
    List<Type> types = concat(left.types(), right.types());
    OpenInput first = new OpenInput(left, keepsCodes, List.of(), resources);
    OpenInput second = new OpenInput(right, keepsCodes && givesPairs(kind), List.of(), resources);
    Optional<Key> common = JoinRanges.worthSortingBy(keys, first, second);
    if (common.isPresent() && !first.isSortedBy(common.get().left)) {
      first = new OpenInput(left, keepsCodes, List.of(common.get().left), resources);
    }
    if (common.isPresent()
        && first.isSortedBy(common.get().left)
        && !second.isSortedBy(common.get().right)) {
      second =
          new OpenInput(
              right, keepsCodes && givesPairs(kind), List.of(common.get().right), resources);
    }
    // A NULL is decoded as the first code is, before it is masked.
    if ((mayBeNull(true) && first.lacksCodes()) || (mayBeNull(false) && second.lacksCodes())) {
      return run(left, right, false, resources);
    }
    Band band = network.isPresent() ? network.get() : bandOfBuiltSide(first, second, types);
    List<Expression> rest = band.others(others);
    // An inner join's pairs are filtered as any rows are, which decodes only what is read.
    List<Expression> tested = kind == Join.Kind.INNER ? List.of() : rest;
    boolean readsRows = givesPairs(kind) || band.isOnLeft() || !rest.isEmpty();
    JoinTable table =
        band.isOnLeft()
            ? new JoinTable(first, second, keys, band, readsRows, resources)
            : new JoinTable(second, first, keys, band, readsRows, resources);
    Pipeline result =
        result(
            first,
            second,
            new JoinProbe(kind, table, tested, resources),
            band.isOnLeft(),
            resources);
    return kind == Join.Kind.INNER ? result.filter(rest) : result;
  }

  private Pipeline result(
      OpenInput left, OpenInput right, JoinProbe probe, boolean buildsLeft, Resources resources) {
    List<Type> types = new ArrayList<>(orNull(left.types(), mayBeNull(true)));
    int leftWidth = types.size();
    long mostRows = left.pages().mostRows();
    if (givesPairs(kind)) {
      types.addAll(orNull(right.types(), mayBeNull(false)));
      mostRows =
          Math.min(
              1L << 60, LongMath.saturatedMultiply(mostRows + 1, right.pages().mostRows() + 1));
    } else if (kind == Join.Kind.MARK) {
      types.add(Expressions.truth().getType());
    }
    Map<Integer, AddressDictionary> dictionaries = left.dictionaries(0);
    dictionaries.putAll(right.dictionaries(leftWidth));
    Optional<RunPages.Ranges> ranges =
        (buildsLeft ? right.ranges(leftWidth, probe::runs) : left.ranges(0, probe::runs))
            .filter(_ -> probe.givesRanges());
    Pipeline rows = Produced.of(types, dictionaries, mostRows, probe::runs, ranges, resources);
    List<Expression> outputs = new ArrayList<>(rows.outputs());
    for (int column : dictionaries.keySet()) {
      if (mayBeNull(column < leftWidth)) {
        outputs.set(column, nullWithItsCode(column, (CodedSource) rows.source()));
      }
    }
    return new Pipeline(rows.source(), List.of(), outputs);
  }

  private boolean mayBeNull(boolean isLeft) {
    return givesSingles(kind, !isLeft);
  }

  /** Other operators take it that no code is NULL, so they never see such a column bare. */
  private static Expression nullWithItsCode(int column, CodedSource source) {
    Expression address = Expressions.column(column);
    Type type = source.columns().get(column);
    Expression isAbsent = Expressions.condition(Call.Operator.IS_NULL, source.coded(address));
    return Expressions.call(
        type,
        Call.Operator.CASE,
        List.of(
            Expressions.condition(Call.Operator.NOT, isAbsent), address, Expressions.nullOf(type)));
  }

  private static List<Type> orNull(List<Type> types, boolean mayBeNull) {
    return mayBeNull
        ? types.stream().map(type -> type.toBuilder().setNullable(true).build()).toList()
        : types;
  }

  /** Only an inner join has its pairs tested after they are decoded. */
  private boolean keepsCodes(Pipeline left, Pipeline right) {
    List<Type> types = concat(left.types(), right.types());
    Predicate<Type> isAddress = type -> type.getKind() == Type.Kind.INET;
    boolean testsAddress =
        kind != Join.Kind.INNER
            && others.stream()
                .flatMap(each -> Expressions.columnsOf(each).stream())
                .map(types::get)
                .anyMatch(isAddress);
    return !testsAddress
        && OpenInput.canKeepCodes(left)
        && (!givesPairs(kind) || OpenInput.canKeepCodes(right));
  }

  /**
   * The smaller side is built. But if only the left rows are wanted, it is cheaper to stream them,
   * and then each can stop at its first match.
   */
  private Band bandOfBuiltSide(OpenInput left, OpenInput right, List<Type> types) {
    boolean counts = Math.min(left.pages().mostRows(), right.pages().mostRows()) > FEW_ROWS;
    long leftRows = counts ? left.countRows() : left.pages().mostRows();
    long rightRows = counts ? right.countRows() : right.pages().mostRows();
    Band ofLeft = Band.ofSide(true, others, types, left.types().size());
    boolean buildsLeft =
        givesPairs(kind)
            ? leftRows < rightRows
            : rightRows > FEW_ROWS && leftRows < rightRows / 2 && ofLeft.others(others).isEmpty();
    return buildsLeft ? ofLeft : Band.ofSide(false, others, types, left.types().size());
  }

  /** The rows with constants beside them, if the other side is one row, as that of the site is. */
  private static Optional<Pipeline> withOnlyRow(
      Pipeline rows, Pipeline other, boolean otherIsLeft, Resources resources) {
    if (!(other.source() instanceof Pipeline.Held held)
        || held.count() != 1
        || !other.conditions().isEmpty()) {
      return Optional.empty();
    }
    try {
      return Optional.of(rows.beside(new InMemoryEngine(resources).hold(other), otherIsLeft));
    } catch (Fallback notPlain) {
      return Optional.empty();
    }
  }
}
