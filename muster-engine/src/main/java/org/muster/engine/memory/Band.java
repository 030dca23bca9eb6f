package org.muster.engine.memory;

import com.google.common.collect.ImmutableMap;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * The conditions of a join that keep a value of one side between bounds from the other: a time that
 * is near another, or an address that is in a network. With the subject's side sorted, two binary
 * searches find the matches of a row, and no other pair is looked at.
 *
 * @param subject an expression over the columns of its own side
 * @param bounds expressions over the columns of the other side
 * @param operators how the subject must compare with each of the bounds
 * @param conditions the join's conditions that this replaces
 */
public record Band(
    boolean isOnLeft,
    Expression subject,
    List<Expression> bounds,
    List<Call.Operator> operators,
    List<Expression> conditions) {
  private static final Set<Type.Kind> NUMBERS =
      EnumSet.of(Type.Kind.INTEGER, Type.Kind.BIGINT, Type.Kind.TIMESTAMP, Type.Kind.INTERVAL);
  private static final ImmutableMap<Call.Operator, Call.Operator> MIRRORED =
      ImmutableMap.of(
          Call.Operator.LESS, Call.Operator.GREATER,
          Call.Operator.LESS_OR_EQUAL, Call.Operator.GREATER_OR_EQUAL,
          Call.Operator.GREATER, Call.Operator.LESS,
          Call.Operator.GREATER_OR_EQUAL, Call.Operator.LESS_OR_EQUAL);

  /** The band of a network if there is one, and otherwise that of the subject with most bounds. */
  static Optional<Band> among(List<Expression> conditions, List<Type> types, int leftWidth) {
    Map<JoinOperand, Band> bySubject = new LinkedHashMap<>();
    for (Expression condition : conditions) {
      List<JoinOperand> pair = JoinOperand.pairOf(condition, leftWidth);
      if (pair.isEmpty()) {
        continue;
      }
      Call.Operator operator = condition.getCall().getOperator();
      List<Type.Kind> kinds =
          Expressions.typesOf(condition.getCall().getArgumentsList(), types).stream()
              .map(Type::getKind)
              .toList();
      if (operator == Call.Operator.IP_IN
          && kinds.equals(List.of(Type.Kind.INET, Type.Kind.CIDR))) {
        return Optional.of(of(condition, pair, operator));
      }
      Call.Operator mirrored = MIRRORED.get(operator);
      if (mirrored != null && NUMBERS.containsAll(kinds)) {
        bySubject.merge(pair.getFirst(), of(condition, pair, operator), Band::and);
        bySubject.merge(pair.getLast(), of(condition, pair.reversed(), mirrored), Band::and);
      }
    }
    return bySubject.values().stream().max(Comparator.comparingInt(band -> band.bounds.size()));
  }

  private static Band of(
      Expression condition, List<JoinOperand> subjectAndBound, Call.Operator operator) {
    JoinOperand subject = subjectAndBound.getFirst();
    return new Band(
        subject.isOnLeft(),
        subject.expression(),
        List.of(subjectAndBound.getLast().expression()),
        List.of(operator),
        List.of(condition));
  }

  private Band and(Band other) {
    return new Band(
        isOnLeft,
        subject,
        Stream.concat(bounds.stream(), other.bounds.stream()).toList(),
        Stream.concat(operators.stream(), other.operators.stream()).toList(),
        Stream.concat(conditions.stream(), other.conditions.stream()).toList());
  }

  /** Narrows each row's range of the sorted subjects to those within the row's bounds. */
  void narrow(Pairs.Matches matches, long[][] subjects, Rows boundsOfRun) {
    int[] from = matches.from();
    int[] to = matches.to();
    long[] first = new long[subjects.length];
    long[] last = new long[subjects.length];
    for (int bound = 0; bound < operators.size(); bound++) {
      Interruption.check();
      Call.Operator operator = operators.get(bound);
      Vector values = boundsOfRun.vector(bound);
      for (int row = 0; row < from.length; row++) {
        if (from[row] == to[row] || values.isNull(row)) {
          to[row] = from[row];
        } else if (operator == Call.Operator.IP_IN) {
          endsOf(boundsOfRun, row, first, last);
          from[row] = search(subjects, first, false, from[row], to[row]);
          to[row] = search(subjects, last, true, from[row], to[row]);
        } else {
          first[0] = values.value(row);
          boolean pastEquals =
              operator == Call.Operator.GREATER || operator == Call.Operator.LESS_OR_EQUAL;
          boolean isLower =
              operator == Call.Operator.GREATER || operator == Call.Operator.GREATER_OR_EQUAL;
          (isLower ? from : to)[row] = search(subjects, first, pastEquals, from[row], to[row]);
        }
      }
    }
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

  /** The first place whose subject is not less than the value or, past equals, is greater. */
  private static int search(long[][] subjects, long[] value, boolean pastEquals, int from, int to) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = 0;
      for (int field = 0; order == 0 && field < value.length; field++) {
        order = Long.compare(subjects[field][middle], value[field]);
      }
      if (order < 0 || (order == 0 && pastEquals)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
