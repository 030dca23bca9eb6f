package org.muster.engine.memory;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;
import org.muster.engine.kernels.Matching;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Rows;

/**
 * The conditions of a join that keep a value of one side between bounds from the other: a time that
 * is near another, or an address that is in a network. With the subject's side sorted, two binary
 * searches find the matches of a row, and no other pair is looked at.
 */
record Band(boolean isOnLeft, List<Edge> edges) {
  private static final Set<Type.Kind> NUMBERS =
      EnumSet.of(Type.Kind.INTEGER, Type.Kind.BIGINT, Type.Kind.TIMESTAMP, Type.Kind.INTERVAL);

  static final ImmutableMap<Call.Operator, Call.Operator> MIRRORED =
      ImmutableMap.of(
          Call.Operator.LESS, Call.Operator.GREATER,
          Call.Operator.LESS_OR_EQUAL, Call.Operator.GREATER_OR_EQUAL,
          Call.Operator.GREATER, Call.Operator.LESS,
          Call.Operator.GREATER_OR_EQUAL, Call.Operator.LESS_OR_EQUAL);

  /**
   * One of the conditions. The subjects of a band differ only by constants, so they sort alike.
   *
   * @param subject over the columns of its own side
   * @param bound over those of the other
   */
  record Edge(Expression subject, Call.Operator operator, Expression bound, Expression condition) {}

  static Optional<Band> ofNetwork(List<Expression> conditions, List<Type> types, int leftWidth) {
    for (Expression condition : conditions) {
      List<JoinOperand> pair = JoinOperand.pairOf(condition, leftWidth);
      if (!pair.isEmpty()
          && condition.getCall().getOperator() == Call.Operator.IP_IN
          && kindsOf(condition, types).equals(List.of(Type.Kind.INET, Type.Kind.CIDR))) {
        return Optional.of(
            new Band(
                pair.getFirst().isOnLeft(), List.of(edge(condition, pair, Call.Operator.IP_IN))));
      }
    }
    return Optional.empty();
  }

  /** That of the side's subject with the most bounds. It may have no edges. */
  static Band ofSide(boolean isLeft, List<Expression> conditions, List<Type> types, int leftWidth) {
    Map<Expression, List<Edge>> bySubject = new LinkedHashMap<>();
    for (Expression condition : conditions) {
      List<JoinOperand> pair = JoinOperand.pairOf(condition, leftWidth);
      Call.Operator operator = condition.getCall().getOperator();
      Call.Operator mirrored = MIRRORED.get(operator);
      if (!pair.isEmpty() && mirrored != null && NUMBERS.containsAll(kindsOf(condition, types))) {
        Edge edge =
            pair.getFirst().isOnLeft() == isLeft
                ? edge(condition, pair, operator)
                : edge(condition, pair.reversed(), mirrored);
        bySubject.computeIfAbsent(withoutOffset(edge.subject), _ -> new ArrayList<>()).add(edge);
      }
    }
    return new Band(
        isLeft,
        bySubject.values().stream().max(Comparator.comparingInt(List::size)).orElse(List.of()));
  }

  static List<Type.Kind> kindsOf(Expression condition, List<Type> types) {
    return Lists.transform(
        Expressions.typesOf(condition.getCall().getArgumentsList(), types), Type::getKind);
  }

  private static Edge edge(Expression condition, List<JoinOperand> pair, Call.Operator operator) {
    return new Edge(pair.getFirst().expression(), operator, pair.getLast().expression(), condition);
  }

  private static Expression withoutOffset(Expression subject) {
    Call call = subject.getCall();
    return (call.getOperator() == Call.Operator.ADD || call.getOperator() == Call.Operator.SUBTRACT)
            && call.getArguments(1).hasLiteral()
        ? withoutOffset(call.getArguments(0))
        : subject;
  }

  /** The conditions that are no part of this band. */
  List<Expression> others(List<Expression> conditions) {
    List<Expression> others = new ArrayList<>(conditions);
    others.removeAll(Lists.transform(edges, Edge::condition));
    return others;
  }

  /** Narrows each candidate's range of the sorted subjects to those within its bounds. */
  void narrow(Matching matches, long[][] subjects, Rows bounds) {
    for (int edge = 0; edge < edges.size(); edge++) {
      Interruption.check();
      Call.Operator operator = edges.get(edge).operator;
      boolean[] nulls = bounds.vector(edge).nulls();
      if (nulls != null) {
        matches.close(nulls);
      }
      if (operator == Call.Operator.IP_IN) {
        narrowToNetworks(matches, subjects, bounds);
      } else {
        matches.narrow(
            new long[][] {subjects[edge]},
            new long[][] {bounds.vector(edge).values()},
            operator == Call.Operator.GREATER || operator == Call.Operator.GREATER_OR_EQUAL,
            operator == Call.Operator.GREATER || operator == Call.Operator.LESS_OR_EQUAL);
      }
    }
  }

  private static void narrowToNetworks(Matching matches, long[][] addresses, Rows networks) {
    long[][] firsts = new long[addresses.length][networks.size()];
    long[][] lasts = new long[addresses.length][networks.size()];
    long[] first = new long[addresses.length];
    long[] last = new long[addresses.length];
    for (int row = 0; row < networks.size(); row++) {
      endsOf(networks, row, first, last);
      for (int field = 0; field < first.length; field++) {
        firsts[field][row] = first[field];
        lasts[field][row] = last[field];
      }
    }
    matches.narrow(addresses, firsts, true, false);
    matches.narrow(addresses, lasts, false, true);
  }

  /**
   * The first and the last address of a network, where each half is ordered as a signed number. An
   * address stands for the network of itself alone.
   */
  static void endsOf(Rows networks, int row, long[] first, long[] last) {
    first[0] = networks.vector(0).value(row);
    last[0] = first[0];
    long bits =
        networks.vectors().size() == 3
            ? 128
            : networks.vector(3).value(row) + (first[0] == 4 ? 96 : 0);
    for (int half = 1; half <= 2; half++, bits -= Long.SIZE) {
      long prefix = networks.vector(half).value(row);
      first[half] = bits <= 0 ? Long.MIN_VALUE : prefix;
      last[half] =
          bits <= 0 ? Long.MAX_VALUE : bits >= Long.SIZE ? prefix : prefix | (-1L >>> bits);
    }
  }
}
