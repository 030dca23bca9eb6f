package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.operators.NetworkIndex;

/**
 * An index join, in which each row of one side looks its address up among the addresses or networks
 * of an attached list. The index outlasts the query, so the join's cost does not grow with the
 * list.
 *
 * @param address an INET, over the columns of the side that looks up
 * @param key an INET or a CIDR, over the list's columns
 * @param rest what a pair must meet besides, over the columns of both sides in the join's order
 */
public record ListJoin(
    Join.Kind kind, boolean listIsLeft, Expression address, Expression key, List<Expression> rest) {
  /** Empty unless one of the conditions can be looked up, and no list row is kept unmatched. */
  public static Optional<ListJoin> of(Join join, boolean listIsLeft, int leftWidth) {
    Join.Kind kind = join.getKind();
    if (listIsLeft ? kind != Join.Kind.INNER : kind == Join.Kind.RIGHT || kind == Join.Kind.FULL) {
      return Optional.empty();
    }
    for (Expression condition : join.getConditionsList()) {
      Call.Operator operator = condition.getCall().getOperator();
      List<JoinOperand> pair = JoinOperand.pairOf(condition, leftWidth);
      if (pair.isEmpty()) {
        continue;
      }
      boolean listIsSecond = pair.getLast().isOnLeft() == listIsLeft;
      int other = listIsSecond ? 0 : 1;
      // Whatever network holds a subnet, or is equal to it, also holds the address that it came
      // from.
      Expression written = condition.getCall().getArguments(other);
      boolean isWidened =
          isCallOnAddress(written, Call.Operator.CAST)
              || isCallOnAddress(written, Call.Operator.SUBNET);
      if ((operator == Call.Operator.EQUAL || (operator == Call.Operator.IP_IN && listIsSecond))
          && isAddressOrNetwork(written)
          && (isWidened || written.getType().getKind() == Type.Kind.INET)) {
        Expression address = pair.get(other).expression();
        Expression key = pair.get(1 - other).expression();
        Expression writtenKey = condition.getCall().getArguments(1 - other);
        List<Expression> rest = new ArrayList<>(join.getConditionsList());
        if (!isWidened
            && (operator == Call.Operator.IP_IN
                || writtenKey.getType().getKind() == Type.Kind.INET)) {
          rest.remove(condition);
        }
        return Optional.of(
            new ListJoin(
                kind,
                listIsLeft,
                isWidened ? firstArgument(address) : address,
                isCallOnAddress(writtenKey, Call.Operator.CAST) ? firstArgument(key) : key,
                rest));
      }
    }
    return Optional.empty();
  }

  /** Whether the list is only searched, and gives no columns. */
  public boolean onlyTests() {
    return kind != Join.Kind.INNER && kind != Join.Kind.LEFT;
  }

  /** Whether a row without a match is dropped. */
  public boolean needsMatch() {
    return kind == Join.Kind.INNER || kind == Join.Kind.SEMI;
  }

  /** Whether the in-memory engine can run it on these rows. */
  public boolean suits(Pipeline rows, List<Type> listTypes) {
    Pipeline pairs = Pipeline.outline(inOrder(rows.types(), listTypes));
    return rows.supports(List.of(address)) && rest.stream().allMatch(pairs::supportsCondition);
  }

  private List<Type> resultTypes(List<Type> rowTypes, List<Type> listTypes) {
    return switch (kind) {
      case MARK -> inOrder(rowTypes, List.of(Expressions.truth().getType()));
      case SEMI, ANTI -> rowTypes;
      default -> inOrder(rowTypes, listTypes);
    };
  }

  /** Throws {@link Fallback} as the other operators do. */
  public Pipeline.Held run(
      Pipeline rows, List<Type> listTypes, Rows list, NetworkIndex index, Resources resources) {
    Fallback.unless(suits(rows, listTypes), Fallback.Reason.EXPRESSION);
    // In the logs, the listed addresses are found by their codes.
    Pipeline candidates =
        needsMatch()
                && rows.readsLogs()
                && address.hasColumn()
                && rows.outputs().get(address.getColumn()).hasColumn()
            ? new InMemoryEngine(resources)
                .search(rows, address.getColumn(), index.outermost(), Join.Kind.SEMI)
            : rows;
    ListProbe probe = new ListProbe(this, candidates, listTypes, list, index, resources);
    return InMemoryEngine.gather(probe.read(), resultTypes(rows.types(), listTypes), 0, resources);
  }

  /** The parts of both sides, in the join's order. */
  <T> List<T> inOrder(List<T> ofRows, List<T> ofList) {
    List<T> both = new ArrayList<>(listIsLeft ? ofList : ofRows);
    both.addAll(listIsLeft ? ofRows : ofList);
    return both;
  }

  private static boolean isCallOnAddress(Expression expression, Call.Operator operator) {
    return expression.getCall().getOperator() == operator
        && firstArgument(expression).getType().getKind() == Type.Kind.INET;
  }

  private static boolean isAddressOrNetwork(Expression expression) {
    Type.Kind kind = expression.getType().getKind();
    return kind == Type.Kind.INET || kind == Type.Kind.CIDR;
  }

  private static Expression firstArgument(Expression call) {
    return call.getCall().getArguments(0);
  }
}
