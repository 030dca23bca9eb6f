package org.muster.engine.run;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.NetworkSet;

/**
 * Picks columns or rows of an input that is on the heap already. Copying it into DuckDB and out
 * again would cost more than the aggregate that made it.
 */
record Reshaping(Inputs inputs, List<Type> types, HeldRows rows) {
  /** Empty unless every expression is a column, a BIGINT constant or the site's name. */
  Optional<Relation> project(List<Expression> written, Optional<String> site) {
    List<Expression> expressions = written.stream().map(this::withoutNeedlessDefault).toList();
    if (expressions.isEmpty()
        || !expressions.stream()
            .allMatch(each -> isPlain(each) || (site.isPresent() && isSiteName(each)))) {
      return Optional.empty();
    }
    HeldRows projected = new HeldRows();
    rows.read()
        .forEachRemaining(
            run -> {
              List<Vector> vectors = new ArrayList<>();
              for (Expression expression : expressions) {
                vectors.addAll(
                    isSiteName(expression)
                        ? List.of(repeated(site.orElseThrow(), run.size()))
                        : vectorsOf(expression, run));
              }
              projected.accept(new Rows(vectors));
            });
    List<Type> projectedTypes =
        expressions.stream()
            .map(each -> each.hasColumn() ? types.get(each.getColumn()) : each.getType())
            .toList();
    return Optional.of(inputs.add(projectedTypes, projected));
  }

  /** The rows whose address is in the networks, or those whose address is not. */
  Relation search(int column, NetworkSet networks, boolean keepListed) {
    HeldRows kept = new HeldRows();
    rows.read()
        .forEachRemaining(
            run -> {
              long[] listed =
                  networks.holds(new Rows(vectorsOf(Trees.column(column), run))).values();
              int[] picks = new int[run.size()];
              int count = 0;
              for (int row = 0; row < picks.length; row++) {
                picks[count] = row;
                count += (int) (keepListed ? listed[row] : 1 - listed[row]);
              }
              kept.accept(run.pick(picks, count));
            });
    return inputs.add(types, kept);
  }

  /** The rows of these inputs, one after another; empty unless their types are the same. */
  static Optional<Relation> union(List<Reshaping> parts, Place place) {
    Reshaping first = parts.getFirst();
    List<Type> types = Inputs.withoutNullability(first.types);
    if (!parts.stream().allMatch(part -> Inputs.withoutNullability(part.types).equals(types))) {
      return Optional.empty();
    }
    HeldRows all = new HeldRows();
    parts.forEach(part -> part.rows.read().forEachRemaining(all::accept));
    List<Type> nullable =
        types.stream().map(type -> type.toBuilder().setNullable(true).build()).toList();
    return place.hasRoomFor(all, types)
        ? Optional.of(first.inputs.add(nullable, all))
        : Optional.empty();
  }

  /** A count that is a sum of counts comes as COALESCE(sum, 0), though the sum is seldom NULL. */
  private Expression withoutNeedlessDefault(Expression expression) {
    Call call = expression.getCall();
    if (call.getOperator() != Call.Operator.COALESCE || call.getArgumentsCount() != 2) {
      return expression;
    }
    Expression first = call.getArguments(0);
    boolean needless =
        first.hasColumn()
            && isPlain(first)
            && call.getArguments(1).hasLiteral()
            && types.get(first.getColumn()).getKind() == Type.Kind.BIGINT
            && expression.getType().getKind() == Type.Kind.BIGINT
            && Iterators.all(rows.read(), run -> vectorsOf(first, run).getFirst().nulls() == null);
    return needless ? first : expression;
  }

  private boolean isPlain(Expression expression) {
    return expression.hasColumn()
        ? expression.getColumn() >= 0 && expression.getColumn() < types.size()
        : expression.getLiteral().hasInteger()
            && expression.getType().getKind() == Type.Kind.BIGINT;
  }

  private static boolean isSiteName(Expression expression) {
    return expression.getCall().getOperator() == Call.Operator.SITE_NAME
        && expression.getCall().getArgumentsCount() == 0
        && expression.getType().getKind() == Type.Kind.TEXT;
  }

  private static Vector repeated(String text, int count) {
    Vector vector = new Vector(Field.VARCHAR);
    vector.repeat(vector.intern(text), count);
    return vector;
  }

  private List<Vector> vectorsOf(Expression expression, Rows run) {
    if (expression.hasColumn()) {
      return Arrays.stream(Field.positions(types, List.of(expression.getColumn())))
          .mapToObj(run::vector)
          .toList();
    }
    Vector constant = new Vector(Field.BIGINT);
    constant.repeat(expression.getLiteral().getInteger(), run.size());
    return List.of(constant);
  }
}
