package org.muster.engine.memory;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;
import org.muster.engine.rows.ordering.RowOrder;

/**
 * An inner, semi, anti or mark join on equal keys. It may have no condition, as when a site's rows
 * are joined to its one row of {@code sites}.
 *
 * <p>The rows of one side are sorted by their key's number, so the matches of each row of the other
 * side are a range. An inner join may also have a {@link Band}, which narrows that range, and other
 * conditions, which filter the pairs.
 */
public record HashJoin(
    Join.Kind kind,
    List<Expression> leftKeys,
    List<Expression> rightKeys,
    Optional<Band> band,
    List<Expression> rest) {
  private static final Set<Join.Kind> ASKS_IF_ANY =
      EnumSet.of(Join.Kind.SEMI, Join.Kind.ANTI, Join.Kind.MARK);

  public static Optional<HashJoin> of(Join join, List<Type> left, List<Type> right) {
    Pipeline pairs = Pipeline.outline(concat(left, right));
    List<Expression> leftKeys = new ArrayList<>();
    List<Expression> rightKeys = new ArrayList<>();
    List<Expression> rest = new ArrayList<>();
    for (Expression condition : join.getConditionsList()) {
      if (!pairs.supportsCondition(condition)) {
        return Optional.empty();
      }
      List<JoinOperand> pair = JoinOperand.pairOf(condition, left.size());
      if (condition.getCall().getOperator() == Call.Operator.EQUAL
          && !pair.isEmpty()
          && Expressions.typesOf(condition.getCall().getArgumentsList(), pairs.types()).stream()
                  .map(Type::getKind)
                  .distinct()
                  .count()
              == 1) {
        pair.forEach(key -> (key.isOnLeft() ? leftKeys : rightKeys).add(key.expression()));
      } else {
        rest.add(condition);
      }
    }
    Optional<Band> band = Band.among(rest, pairs.types(), left.size());
    boolean suits =
        join.getKind() == Join.Kind.INNER
            || (ASKS_IF_ANY.contains(join.getKind()) && rest.isEmpty());
    band.ifPresent(found -> rest.removeAll(found.conditions()));
    // DuckDB can hash on some conditions that would here be tested for every pair.
    return suits
            && rest.stream()
                .map(each -> each.getCall().getOperator())
                .noneMatch(HashJoin::canBeHashed)
            && KeyTable.suits(Expressions.typesOf(leftKeys, left))
        ? Optional.of(new HashJoin(join.getKind(), leftKeys, rightKeys, band, rest))
        : Optional.empty();
  }

  private static boolean canBeHashed(Call.Operator operator) {
    return operator == Call.Operator.EQUAL
        || operator == Call.Operator.IS_NOT_DISTINCT_FROM
        || operator == Call.Operator.IP_IN;
  }

  /** A semi, anti or mark join. The left side is only read, and need not fit on the heap. */
  Pipeline probe(Pipeline left, Pipeline.Held right, InMemoryEngine engine, Resources resources) {
    Build build = new Build(right, rightKeys, Optional.empty(), engine, resources);
    return engine.marked(left, kind, orConstant(leftKeys), keys -> build.matches(keys, keys).any());
  }

  /** An inner join, but for the conditions that filter its pairs. */
  Pairs pair(Pipeline.Held left, Pipeline.Held right, InMemoryEngine engine, Resources resources) {
    boolean buildsLeft =
        band.map(Band::isOnLeft).orElse(left.rows().count() < right.rows().count());
    Pipeline.Held probed = buildsLeft ? right : left;
    Build build =
        new Build(
            buildsLeft ? left : right,
            buildsLeft ? leftKeys : rightKeys,
            band.map(Band::subject),
            engine,
            resources);
    resources.requireHeap(probed.rows().count(), 2 * Integer.BYTES);
    // A projection of rows on the heap has the same runs as they do.
    Function<List<Expression>, Iterator<Rows>> runsOf =
        outputs -> engine.hold(Pipeline.of(probed).project(outputs)).rows().read();
    Iterator<Rows> keys = runsOf.apply(orConstant(buildsLeft ? rightKeys : leftKeys));
    Optional<Iterator<Rows>> bounds = band.map(Band::bounds).map(runsOf);
    List<Pairs.Matches> matches = new ArrayList<>();
    for (Iterator<Rows> runs = probed.rows().read(); runs.hasNext(); ) {
      matches.add(build.matches(runs.next(), keys.next()));
      band.ifPresent(
          found -> found.narrow(matches.getLast(), build.subjects, bounds.orElseThrow().next()));
    }
    List<Type> types = concat(left.types(), right.types());
    return new Pairs(types, build.rows, build.order, buildsLeft, matches);
  }

  /** The heap for a side's rows in one run, for the table of their keys, and for sorting them. */
  static long bytesToBuild(Pipeline.Held side, List<Expression> keys) {
    int keyFields = Field.of(Expressions.typesOf(keys, side.types())).size();
    return side.count() * Long.BYTES * (Field.of(side.types()).size() + keyFields + 8);
  }

  /** Without keys, all rows match as if they had the same one. */
  private static List<Expression> orConstant(List<Expression> keys) {
    return keys.isEmpty() ? List.of(Expressions.truth()) : keys;
  }

  static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** The side that is put in the hash table. */
  private static final class Build {
    private final Rows rows;
    private final KeyTable table;

    /** The rows that can match, by their key's number and then by the band's subject. */
    private final int[] order;

    /** Where each key's rows start in that order. One more entry says where the last key's end. */
    private final int[] starts;

    /** The fields of the band's subject, in that order. */
    private final long[][] subjects;

    Build(
        Pipeline.Held side,
        List<Expression> keys,
        Optional<Expression> subject,
        InMemoryEngine engine,
        Resources resources) {
      resources.requireHeap(bytesToBuild(side, keys), 1);
      rows = inOneRun(side);
      Pipeline whole = Pipeline.of(new Pipeline.Held(side.types(), HeldRows.of(rows)));
      Function<List<Expression>, List<Vector>> fieldsOf =
          outputs -> inOneRun(engine.hold(whole.project(outputs))).vectors();
      List<Vector> key = fieldsOf.apply(orConstant(keys));
      List<Vector> values = subject.map(List::of).map(fieldsOf).orElse(List.of());
      table = new KeyTable(key.stream().map(Vector::field).toList());
      int[] numbers = new int[rows.size()];
      table.expect(numbers.length);
      table.add(key, numbers);
      // A row with a NULL matches nothing, so it is numbered after every key and then left out.
      int none = table.count();
      for (Vector field : concat(key, values)) {
        for (int row = 0; field.nulls() != null && row < numbers.length; row++) {
          numbers[row] = field.isNull(row) ? none : numbers[row];
        }
      }
      starts = new int[none + 2];
      Vector numbered = new Vector(Field.INTEGER);
      numbered.grow(numbers.length);
      for (int row = 0; row < numbers.length; row++) {
        numbered.values()[row] = numbers[row];
        starts[numbers[row] + 1]++;
      }
      for (int number = 1; number < starts.length; number++) {
        starts[number] += starts[number - 1];
      }
      Rows sortKeys = new Rows(concat(List.of(numbered), values));
      order = new RowOrder().sort(sortKeys, Rows.numbers(0, 1 + values.size()));
      subjects = new long[values.size()][order.length];
      for (int field = 0; field < subjects.length; field++) {
        long[] unsorted = values.get(field).narrowValues();
        Arrays.setAll(subjects[field], place -> unsorted[order[place]]);
      }
    }

    Pairs.Matches matches(Rows run, Rows keys) {
      int[] from = new int[run.size()];
      int[] to = new int[run.size()];
      table.find(keys.vectors(), from);
      for (int row = 0; row < from.length; row++) {
        int number = from[row];
        from[row] = number < 0 ? 0 : starts[number];
        to[row] = number < 0 ? 0 : starts[number + 1];
      }
      return new Pairs.Matches(run, from, to);
    }

    private static Rows inOneRun(Pipeline.Held held) {
      List<Rows> runs = Lists.newArrayList(held.rows().read());
      if (runs.size() == 1) {
        return runs.getFirst();
      }
      Rows all = Rows.empty(Field.of(held.types()));
      runs.forEach(all::append);
      return all;
    }
  }
}
