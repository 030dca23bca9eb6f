package org.muster.engine.memory;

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
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;

/**
 * An inner, semi, anti or mark join whose conditions all equate a column of each side. It may have
 * no condition, as when a site's rows are joined to its one row of {@code sites}.
 */
public record HashJoin(Join.Kind kind, List<Integer> leftKeys, List<Integer> rightKeys) {
  private static final Set<Join.Kind> KINDS =
      EnumSet.of(Join.Kind.INNER, Join.Kind.SEMI, Join.Kind.ANTI, Join.Kind.MARK);

  private static final int NONE = -1;

  public static Optional<HashJoin> of(Join join, List<Type> left, List<Type> right) {
    List<Integer> leftKeys = new ArrayList<>();
    List<Integer> rightKeys = new ArrayList<>();
    for (Expression condition : join.getConditionsList()) {
      List<Expression> operands = condition.getCall().getArgumentsList();
      if (condition.getCall().getOperator() != Call.Operator.EQUAL
          || operands.size() != 2
          || !operands.stream().allMatch(Expression::hasColumn)) {
        return Optional.empty();
      }
      int one = Math.min(operands.getFirst().getColumn(), operands.getLast().getColumn());
      int other =
          Math.max(operands.getFirst().getColumn(), operands.getLast().getColumn()) - left.size();
      if (one < 0
          || one >= left.size()
          || other < 0
          || other >= right.size()
          || left.get(one).getKind() != right.get(other).getKind()) {
        return Optional.empty();
      }
      leftKeys.add(one);
      rightKeys.add(other);
    }
    return KINDS.contains(join.getKind())
            && KeyTable.suits(leftKeys.stream().map(left::get).toList())
        ? Optional.of(new HashJoin(join.getKind(), leftKeys, rightKeys))
        : Optional.empty();
  }

  Pipeline run(Pipeline.Held left, Pipeline.Held right, Resources resources) {
    boolean swapped = kind == Join.Kind.INNER && left.rows().count() < right.rows().count();
    Build build =
        swapped ? new Build(left, leftKeys, resources) : new Build(right, rightKeys, resources);
    Pipeline.Held probe = swapped ? right : left;
    int[] probeFields = Field.positions(probe.types(), swapped ? rightKeys : leftKeys);
    if (kind != Join.Kind.INNER) {
      return marked(left, kind, run -> marksOf(build.firstMatches(run, probeFields)), resources);
    }
    List<Type> types = Stream.concat(left.types().stream(), right.types().stream()).toList();
    HeldRows pairs = new HeldRows();
    for (Iterator<Rows> runs = probe.rows().read(); runs.hasNext(); ) {
      Rows run = runs.next();
      int[] matches = build.firstMatches(run, probeFields);
      long count = 0;
      for (int match : matches) {
        count += match == NONE ? 0 : build.remaining[match];
      }
      Fallback.unless(
          count < Integer.MAX_VALUE / 2
              && resources.reserveHeap(count, Long.BYTES * (1 + Field.of(types).size())));
      pairs.accept(build.pairs(run, matches, (int) count, swapped));
    }
    return Pipeline.of(new Pipeline.Held(types, pairs));
  }

  /** A semi, anti or mark join, given a function that says which rows of a run have a match. */
  static Pipeline marked(
      Pipeline.Held left, Join.Kind kind, Function<Rows, Vector> matches, Resources resources) {
    Fallback.unless(resources.reserveHeap(left.rows().count(), Long.BYTES));
    HeldRows rows = new HeldRows();
    left.rows()
        .read()
        .forEachRemaining(
            run -> rows.accept(new Rows(concat(run.vectors(), List.of(matches.apply(run))))));
    int width = left.types().size();
    Type truth = Type.newBuilder().setKind(Type.Kind.BOOLEAN).build();
    Pipeline all = Pipeline.of(new Pipeline.Held(concat(left.types(), List.of(truth)), rows));
    if (kind == Join.Kind.MARK) {
      return all;
    }
    Expression mark = Expressions.column(width);
    Expression kept =
        kind == Join.Kind.SEMI ? mark : Expressions.condition(Call.Operator.NOT, mark);
    return all.filter(List.of(kept)).project(Expressions.columns(width));
  }

  private static Vector marksOf(int[] matches) {
    Vector marks = new Vector(Field.BOOLEAN);
    marks.grow(matches.length);
    Arrays.setAll(marks.values(), row -> matches[row] == NONE ? 0 : 1);
    return marks;
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** The side that is put in the hash table. The rows of each key form a linked list. */
  private static final class Build {
    private final Rows rows;
    private final KeyTable table;
    private final int[] firstOfKey;
    private final int[] next;

    /** For each row, the length of its list from there on. */
    private final int[] remaining;

    Build(Pipeline.Held side, List<Integer> keys, Resources resources) {
      int[] fields = Field.positions(side.types(), keys);
      rows = Rows.empty(Field.of(side.types()));
      int bytesPerRow = Long.BYTES * (rows.vectors().size() + 2 * fields.length + 10);
      Fallback.unless(resources.reserveHeap(side.rows().count(), bytesPerRow));
      side.rows().read().forEachRemaining(rows::append);
      List<Vector> key = Arrays.stream(fields).mapToObj(rows::vector).toList();
      table = new KeyTable(key.stream().map(Vector::field).toList());
      int[] numbers = new int[rows.size()];
      if (!key.isEmpty()) {
        table.add(key, numbers);
      }
      firstOfKey = new int[Math.max(1, table.count())];
      Arrays.fill(firstOfKey, NONE);
      next = new int[rows.size()];
      remaining = new int[rows.size()];
      for (int row = 0; row < numbers.length; row++) {
        if (!hasNull(key, row)) {
          next[row] = firstOfKey[numbers[row]];
          remaining[row] = 1 + (next[row] == NONE ? 0 : remaining[next[row]]);
          firstOfKey[numbers[row]] = row;
        }
      }
    }

    /** For each row of the other side, the start of its list of matches. */
    int[] firstMatches(Rows run, int[] fields) {
      int[] matches = new int[run.size()];
      if (fields.length > 0) {
        table.find(Arrays.stream(fields).mapToObj(run::vector).toList(), matches);
      }
      for (int row = 0; row < matches.length; row++) {
        matches[row] = matches[row] < 0 ? NONE : firstOfKey[matches[row]];
      }
      return matches;
    }

    Rows pairs(Rows run, int[] matches, int count, boolean isLeft) {
      int[] theirs = new int[count];
      int[] ours = new int[count];
      int pair = 0;
      for (int row = 0; row < matches.length; row++) {
        for (int match = matches[row]; match != NONE; match = next[match]) {
          theirs[pair] = row;
          ours[pair++] = match;
        }
      }
      List<Vector> built = rows.pick(ours, count).vectors();
      List<Vector> probed = run.pick(theirs, count).vectors();
      return new Rows(isLeft ? concat(built, probed) : concat(probed, built));
    }

    private static boolean hasNull(List<Vector> key, int row) {
      for (Vector field : key) {
        if (field.isNull(row)) {
          return true;
        }
      }
      return false;
    }
  }
}
