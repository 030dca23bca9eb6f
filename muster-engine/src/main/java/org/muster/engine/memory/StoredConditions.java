package org.muster.engine.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Network;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;
import org.muster.engine.kernels.Bucketing;
import org.muster.engine.memory.StoredCondition.All;
import org.muster.engine.memory.StoredCondition.Any;
import org.muster.engine.memory.StoredCondition.HasAddress;
import org.muster.engine.memory.StoredCondition.HasValue;
import org.muster.engine.memory.StoredCondition.IsTrue;
import org.muster.engine.memory.expressions.Constants;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.ValueSet;

/** Turns expressions into {@link StoredCondition}s, for one scan. */
record StoredConditions(CodedRows rows) {
  private static final Set<Type.Kind> WHOLE =
      EnumSet.of(Type.Kind.INTEGER, Type.Kind.BIGINT, Type.Kind.TIMESTAMP);

  private static final Set<Type.Kind> BOOLEAN = EnumSet.of(Type.Kind.BOOLEAN);

  /** Codes of texts have no order. */
  private static final Set<Call.Operator> OF_CODES =
      EnumSet.of(
          Call.Operator.EQUAL, Call.Operator.NOT_EQUAL, Call.Operator.IN, Call.Operator.IS_NULL);

  /** The conjuncts that the rows must meet, from the cheapest on. */
  List<StoredCondition> of(List<Expression> conditions) {
    return combined(whereEach(conditions, true), true);
  }

  /** The codes that some conditions leave of a column of addresses, if they test it. */
  Optional<CodeSet> codesOf(int column, List<Expression> conditions) {
    for (StoredCondition conjunct : of(conditions)) {
      if (conjunct instanceof HasAddress test && test.column() == column) {
        return Optional.of(test.codes());
      }
    }
    return Optional.empty();
  }

  /** Some conjuncts with one more. */
  static List<StoredCondition> and(List<StoredCondition> conjuncts, StoredCondition more) {
    return combined(HashJoin.concat(conjuncts, List.of(more)), true);
  }

  private List<StoredCondition> whereEach(List<Expression> expressions, boolean truth) {
    List<StoredCondition> parts = new ArrayList<>();
    for (Expression each : expressions) {
      parts.add(where(each, truth));
    }
    return parts;
  }

  /** Passes the rows for which the expression has this truth, and so is not NULL. */
  private StoredCondition where(Expression expression, boolean truth) {
    List<Expression> operands = expression.getCall().getArgumentsList();
    Call.Operator operator = expression.getCall().getOperator();
    if (expression.hasLiteral()) {
      Literal constant = expression.getLiteral();
      return joined(List.of(), constant.hasBoolean() && constant.getBoolean() == truth);
    }
    if (expression.hasColumn()) {
      return isColumnOf(expression, BOOLEAN)
          ? new HasValue(expression.getColumn(), ValueSet.of(truth ? 1 : 0))
          : leaf(expression, truth);
    }
    return switch (operator) {
      case NOT -> where(operands.getFirst(), !truth);
      case AND, OR -> joined(whereEach(operands, truth), truth == (operator == Call.Operator.AND));
      case IS_NOT_DISTINCT_FROM -> {
        Literal constant = operands.getLast().getLiteral();
        if (!constant.hasBoolean()) {
          yield leaf(expression, truth);
        }
        StoredCondition same = where(operands.getFirst(), constant.getBoolean());
        yield truth ? same : opposite(same);
      }
      case COALESCE -> whereFirstKnown(operands, truth);
      default -> leaf(expression, truth);
    };
  }

  private StoredCondition leaf(Expression expression, boolean truth) {
    Call call = expression.getCall();
    Optional<StoredCondition> test = ofAddress(expression, truth);
    if (test.isEmpty()) {
      test = ofValue(call.getOperator(), call.getArgumentsList(), truth);
    }
    return test.isPresent()
        ? test.get()
        : new IsTrue(truth ? expression : Expressions.condition(Call.Operator.NOT, expression));
  }

  /** Passes just the rows that the other does not. */
  private static StoredCondition opposite(StoredCondition condition) {
    return switch (condition) {
      case All all -> new Any(all.parts().stream().map(StoredConditions::opposite).toList());
      case Any any -> new All(any.parts().stream().map(StoredConditions::opposite).toList());
      case HasValue test -> new HasValue(test.column(), test.values().complement());
      case HasAddress test -> new HasAddress(test.column(), test.codes().complement());
      case IsTrue test ->
          new IsTrue(
              Expressions.condition(
                  Call.Operator.NOT,
                  Expressions.condition(
                      Call.Operator.IS_NOT_DISTINCT_FROM, test.expression(), Expressions.truth())));
    };
  }

  private StoredCondition whereFirstKnown(List<Expression> operands, boolean truth) {
    StoredCondition later = where(operands.getLast(), truth);
    for (Expression operand : operands.subList(0, operands.size() - 1).reversed()) {
      StoredCondition isNull = leaf(Expressions.condition(Call.Operator.IS_NULL, operand), true);
      later = joined(List.of(where(operand, truth), joined(List.of(isNull, later), true)), false);
    }
    return later;
  }

  private static StoredCondition joined(List<StoredCondition> parts, boolean needsAll) {
    List<StoredCondition> fewer = combined(parts, needsAll);
    return fewer.size() == 1 ? fewer.getFirst() : needsAll ? new All(fewer) : new Any(fewer);
  }

  /** Makes one test of those on one column. What could fail stays last, and in its order. */
  private static List<StoredCondition> combined(List<StoredCondition> parts, boolean needsAll) {
    Map<Integer, CodeSet> addresses = new LinkedHashMap<>();
    Map<Integer, ValueSet> values = new LinkedHashMap<>();
    List<StoredCondition> others = new ArrayList<>();
    for (StoredCondition part : parts) {
      List<StoredCondition> flat =
          switch (part) {
            case All all when needsAll -> all.parts();
            case Any any when !needsAll -> any.parts();
            default -> List.of(part);
          };
      for (StoredCondition each : flat) {
        switch (each) {
          case HasAddress test ->
              addresses.merge(test.column(), test.codes(), needsAll ? CodeSet::and : CodeSet::or);
          case HasValue test ->
              values.merge(
                  test.column(), test.values(), needsAll ? ValueSet::and : StoredConditions::union);
          default -> others.add(each);
        }
      }
    }
    List<StoredCondition> all = new ArrayList<>();
    addresses.forEach((column, codes) -> all.add(new HasAddress(column, codes)));
    values.forEach((column, set) -> all.add(new HasValue(column, set)));
    all.addAll(others);
    return all;
  }

  private static ValueSet union(ValueSet one, ValueSet other) {
    return one.complement().and(other.complement()).complement();
  }

  private Optional<StoredCondition> ofValue(
      Call.Operator operator, List<Expression> operands, boolean truth) {
    if (operands.isEmpty()) {
      return Optional.empty();
    }
    boolean mirrored = operands.size() == 2 && operands.getFirst().hasLiteral();
    List<Expression> ordered = mirrored ? operands.reversed() : operands;
    Expression subject = withoutWidening(ordered.getFirst());
    List<Expression> constants = ordered.subList(1, ordered.size());
    Optional<long[]> stored = numbersOf(subject, operator, constants);
    if (stored.isEmpty()) {
      return Optional.empty();
    }
    long[] numbers = stored.get();
    ValueSet whereTrue =
        switch (operator) {
          case IS_NULL -> ValueSet.NULL;
          case EQUAL, IN -> ValueSet.of(numbers);
          case NOT_EQUAL -> others(ValueSet.of(numbers));
          case LESS_OR_EQUAL -> onward(numbers[0], mirrored);
          case GREATER_OR_EQUAL -> onward(numbers[0], !mirrored);
          case LESS -> others(onward(numbers[0], !mirrored));
          case GREATER -> others(onward(numbers[0], mirrored));
          default -> null;
        };
    return whereTrue == null
        ? Optional.empty()
        : Optional.of(new HasValue(subject.getColumn(), truth ? whereTrue : others(whereTrue)));
  }

  /** The constants as the subject's column stores them. */
  private Optional<long[]> numbersOf(
      Expression subject, Call.Operator operator, List<Expression> constants) {
    boolean isText = rows.source().codesOfText(subject).isPresent() && OF_CODES.contains(operator);
    if (!isText && !isColumnOf(subject, WHOLE) && !isColumnOf(subject, BOOLEAN)) {
      return Optional.empty();
    }
    LongArrayList numbers = new LongArrayList();
    Set<String> texts = new HashSet<>();
    for (Expression each : constants) {
      Literal constant = each.getLiteral();
      if (isText && constant.hasText()) {
        texts.add(constant.getText());
      } else if (!isText && constant.hasInteger()) {
        numbers.add(constant.getInteger());
      } else {
        return Optional.empty();
      }
    }
    List<String> all = texts.isEmpty() ? List.of() : rows.textsOf(subject.getColumn());
    for (int code = 0; code < all.size(); code++) {
      if (texts.contains(all.get(code))) {
        numbers.add(code);
      }
    }
    Interruption.check();
    return Optional.of(numbers.toLongArray());
  }

  private static ValueSet onward(long first, boolean upward) {
    return upward
        ? ValueSet.between(first, Long.MAX_VALUE)
        : ValueSet.between(Long.MIN_VALUE, first);
  }

  private static ValueSet others(ValueSet values) {
    return values.complement().withNull(false);
  }

  private Expression withoutWidening(Expression expression) {
    Type.Kind kind = expression.getType().getKind();
    boolean widens =
        expression.getCall().getOperator() == Call.Operator.CAST
            && (kind == Type.Kind.BIGINT || kind == Type.Kind.HUGEINT)
            && isColumnOf(
                expression.getCall().getArguments(0),
                EnumSet.of(Type.Kind.INTEGER, Type.Kind.BIGINT));
    return widens ? expression.getCall().getArguments(0) : expression;
  }

  private boolean isColumnOf(Expression expression, Set<Type.Kind> kinds) {
    List<Type> columns = rows.source().columns();
    return expression.hasColumn()
        && expression.getColumn() < columns.size()
        && kinds.contains(columns.get(expression.getColumn()).getKind());
  }

  private Optional<StoredCondition> ofAddress(Expression expression, boolean truth) {
    List<Expression> operands = expression.getCall().getArgumentsList();
    Call.Operator operator = expression.getCall().getOperator();
    Optional<HasAddress> found =
        switch (operator) {
          case EQUAL, NOT_EQUAL -> among(operands).or(() -> among(operands.reversed()));
          case IN -> among(operands);
          case IN_BUCKETS -> hinted(expression.getCall());
          case IP_IN -> operands.getFirst().hasColumn() ? among(operands) : Optional.empty();
          default ->
              expression.hasColumn()
                  ? rows.source().searchOf(expression).map(this::found)
                  : Optional.empty();
        };
    if (found.isEmpty()) {
      return Optional.empty();
    }
    HasAddress test = found.get();
    rows.reserve(test.codes().mostBytes());
    return Optional.of(
        truth == (operator != Call.Operator.NOT_EQUAL)
            ? test
            : new HasAddress(test.column(), test.codes().complement()));
  }

  private HasAddress found(CodedSource.Search search) {
    return new HasAddress(
        search.column(), rows.dictionaryOf(search.column()).codesIn(search.networks()));
  }

  /**
   * The first operand is an address, its subnet or its family, and the others must be constants.
   */
  private Optional<HasAddress> among(List<Expression> operands) {
    Call function = operands.getFirst().getCall();

    boolean ofSubnet = function.getOperator() == Call.Operator.SUBNET;
    boolean ofFamily = function.getOperator() == Call.Operator.FAMILY;
    Expression address = ofSubnet || ofFamily ? function.getArguments(0) : operands.getFirst();
    if (!address.hasColumn() || !rows.source().isAddress(address.getColumn())) {
      return Optional.empty();
    }
    for (int bits = 1; bits < function.getArgumentsCount(); bits++) {
      if (!function.getArguments(bits).getLiteral().hasInteger()) {
        return Optional.empty();
      }
    }
    List<Literal> possible = new ArrayList<>();
    for (int i = 1, count = operands.size(); i < count; i++) {
      Literal constant = operands.get(i).getLiteral();
      if (ofFamily ? !constant.hasInteger() : !constant.hasNetwork()) {
        return Optional.empty();
      }
      if (!ofSubnet || hasLength(constant.getNetwork(), function)) {
        possible.add(constant);
      }
    }
    AddressDictionary dictionary = rows.dictionaryOf(address.getColumn());
    CodeSet codes =
        ofFamily
            ? dictionary.codesOfFamilies(possible.stream().map(Literal::getInteger).toList())
            : dictionary.codesIn(Constants.column(possible, operands.getLast().getType()));
    return Optional.of(new HasAddress(address.getColumn(), codes));
  }

  /** The one key must be an address or its subnet. */
  private Optional<HasAddress> hinted(Call test) {
    Expression key = test.getArgumentsList().getLast();
    boolean ofSubnet = key.getCall().getOperator() == Call.Operator.SUBNET;
    Expression address = ofSubnet ? key.getCall().getArguments(0) : key;
    List<Literal> bits =
        key.getCall().getArgumentsList().stream().skip(1).map(Expression::getLiteral).toList();
    if (test.getArgumentsCount() != 3
        || !isColumnOf(address, Set.of(Type.Kind.INET))
        || (ofSubnet && !(isLength(bits.getFirst(), 32) && isLength(bits.getLast(), 128)))) {
      return Optional.empty();
    }
    CodeSet codes =
        rows.dictionaryOf(address.getColumn())
            .codesIn(
                test,
                ofSubnet ? (int) bits.getFirst().getInteger() : Bucketing.ADDRESS,
                ofSubnet ? (int) bits.getLast().getInteger() : Bucketing.ADDRESS,
                rows.memory().hashes());
    return Optional.of(new HasAddress(address.getColumn(), codes));
  }

  private static boolean isLength(Literal bits, int most) {
    return bits.hasInteger() && bits.getInteger() >= 0 && bits.getInteger() <= most;
  }

  /**
   * An address's subnet is a given network if the address is in it, and it has the right length.
   */
  private static boolean hasLength(Network network, Call subnet) {
    int argument = network.getAddress().size() == Integer.BYTES ? 1 : 2;
    return network.getBits() == subnet.getArguments(argument).getLiteral().getInteger();
  }
}
