package org.muster.engine.rules;

import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.Step;
import org.muster.engine.physical.Trees;
import org.muster.engine.rows.operators.NetworkSet;

/**
 * A join whose only condition is that a network on its right holds an address on its left.
 *
 * @param address the column of the left side
 * @param networks gives the one column of the right side
 */
record Containment(int address, Step networks) {
  private static final List<Type> NETWORKS =
      List.of(Type.newBuilder().setKind(Type.Kind.CIDR).setNullable(true).build());

  static Optional<Containment> of(Step step, PhysicalPlanner planner) {
    Join join = step.relation().getJoin();
    Call call =
        join.getConditionsCount() == 1
            ? join.getConditions(0).getCall()
            : Call.getDefaultInstance();
    // A list that is spelt out is shared if it is tested twice, as for both ends of a flow.
    Step behind = planner.behind(step.inputs().getLast());
    boolean isSpeltOut = behind.relation().hasValues();
    boolean marksByValues = isSpeltOut && join.getKind() == Join.Kind.MARK;
    List<Expression> sides = call.getArgumentsList();
    if (sides.size() != 2
        || !(isSpeltOut || Trees.allLeaves(join.getRight(), leaf -> !leaf.hasShared()))) {
      return Optional.empty();
    }
    // A set takes a single address for the network that holds only that.
    boolean contains = call.getOperator() == Call.Operator.IP_IN;
    Call widening = sides.getLast().getCall();
    if (marksByValues
        && contains
        && widening.getOperator() == Call.Operator.CAST
        && widening.getArgumentsList().stream().anyMatch(Containment::isAddress)) {
      sides = List.of(sides.getFirst(), widening.getArguments(0));
    }
    boolean equates =
        marksByValues
            && call.getOperator() == Call.Operator.EQUAL
            && sides.stream().allMatch(Containment::isAddress);
    if (!(contains || equates) || !sides.stream().allMatch(Expression::hasColumn)) {
      return Optional.empty();
    }
    List<Type> left = step.input().types();
    int first = equates && sides.getFirst().getColumn() >= left.size() ? 1 : 0;
    int address = sides.get(first).getColumn();
    int network = sides.get(1 - first).getColumn() - left.size();
    if (network < 0
        || address < 0
        || address >= left.size()
        || left.get(address).getKind() != Type.Kind.INET) {
      return Optional.empty();
    }
    return Optional.of(
        new Containment(
            address,
            planner.project(
                isSpeltOut ? behind : step.inputs().getLast(),
                List.of(Expressions.column(network)))));
  }

  private static boolean isAddress(Expression value) {
    return value.getType().getKind() == Type.Kind.INET;
  }

  /** The set to search. That of a blocklist is kept between queries. */
  NetworkSet collect(PlanExecutor executor) {
    Exchange name = Exchange.newBuilder().setSource(networks.relation()).build();
    return executor
        .place()
        .kept(name, NetworkSet.class)
        .orElseGet(
            () -> {
              NetworkSet set = new NetworkSet(executor.place().workspace()::insistOnHeap);
              executor.runApart(networks, NETWORKS, set);
              set.finish();
              executor.place().keep(name, set, set.bytes());
              return set;
            });
  }
}
