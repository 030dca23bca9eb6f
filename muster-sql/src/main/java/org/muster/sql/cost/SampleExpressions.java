package org.muster.sql.cost;

import static org.muster.sql.cost.ValueCodes.NULL;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Call;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Network;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;
import org.muster.core.schema.IpAddress;
import org.muster.sql.cost.SampledColumn.Meaning;

/**
 * Computes expressions over a sample. It knows the operators that filters and keys are usually made
 * of, and only roughly. Any other gives an opaque column.
 */
record SampleExpressions(SampledRows rows, Outlook outlook) {
  private static final ImmutableMap<String, Long> UNIT_MICROS =
      ImmutableMap.of(
          "second", 1_000_000L,
          "minute", 60_000_000L,
          "hour", 3_600_000_000L,
          "day", 86_400_000_000L,
          "week", 604_800_000_000L,
          "month", 2_592_000_000_000L);

  private static final long[] ALWAYS = {1};

  private static final Network PSEUDONYMS =
      Network.newBuilder()
          .setAddress(ByteString.copyFrom(Pseudonyms.RANGE.address().toBytes()))
          .setBits(Pseudonyms.RANGE.bits())
          .build();

  SampledColumn compute(Expression expression) {
    Interruption.check();
    if (expression.hasColumn()) {
      return rows.columns().get(expression.getColumn());
    }
    if (expression.hasLiteral()) {
      return literal(expression.getLiteral());
    }
    Call call = expression.getCall();
    List<SampledColumn> arguments = call.getArgumentsList().stream().map(this::compute).toList();
    SampledColumn column =
        understood(expression, arguments)
            .orElseGet(
                () -> SampledColumn.derived(rows.keys(arguments), Meaning.OPAQUE, arguments));
    return expression.getType().getKind() == Type.Kind.BOOLEAN ? column.withDomain(2) : column;
  }

  static SampledColumn literal(Literal literal) {
    return switch (literal.getValueCase()) {
      case VALUE_NOT_SET -> SampledColumn.constant(NULL, Meaning.NUMBER);
      case BOOLEAN -> SampledColumn.constant(literal.getBoolean() ? 1 : 0, Meaning.NUMBER);
      case INTEGER -> SampledColumn.constant(literal.getInteger(), Meaning.NUMBER);
      case DIGITS -> number(Double.parseDouble(literal.getDigits()));
      case FLOATING -> number(literal.getFloating());
      case TEXT -> SampledColumn.constant(ValueCodes.ofText(literal.getText()), Meaning.TEXT);
      case NETWORK ->
          SampledColumn.constant(
              ValueCodes.ofAddress(
                  IpAddress.of(literal.getNetwork().getAddress().toByteArray()), false),
              Meaning.ADDRESS);
    };
  }

  private static SampledColumn number(double value) {
    return SampledColumn.constant(
        (long) value, value == Math.rint(value) ? Meaning.NUMBER : Meaning.OPAQUE);
  }

  private Optional<SampledColumn> understood(Expression expression, List<SampledColumn> arguments) {
    Call call = expression.getCall();
    if (call.getOperator() == Operator.SITE_NAME) {
      return Optional.of(SampledColumn.SITE);
    }
    if (testsForPseudonym(call) && arguments.getFirst().meaning() == Meaning.ADDRESS) {
      return Optional.of(strict(arguments.subList(0, 1), (a, _) -> bit(ValueCodes.isLocal(a))));
    }
    if (arguments.stream().anyMatch(this::cannotBeRead)) {
      return Optional.empty();
    }
    SampledColumn first = arguments.getFirst();
    SampledColumn last = arguments.getLast();
    return Optional.ofNullable(
        switch (call.getOperator()) {
          case AND -> connect(arguments, 0);
          case OR -> connect(arguments, 1);
          case IS_NULL -> each(Meaning.NUMBER, arguments, row -> bit(first.at(row) == NULL));
          case EQUAL, IS_NOT_DISTINCT_FROM -> equality(arguments, true);
          case NOT_EQUAL -> equality(arguments, false);
          case LESS -> areNumbers(arguments) ? comparison(arguments, 0b001) : null;
          case LESS_OR_EQUAL -> areNumbers(arguments) ? comparison(arguments, 0b011) : null;
          case GREATER -> areNumbers(arguments) ? comparison(arguments, 0b100) : null;
          case GREATER_OR_EQUAL -> areNumbers(arguments) ? comparison(arguments, 0b110) : null;
          case IN -> among(first, arguments.subList(1, arguments.size()));
          case CASE -> choice(arguments);
          case COALESCE -> firstKnown(arguments);
          case CAST -> expression.getType().getKind() == Type.Kind.TEXT ? null : first;
          case SUBNET ->
              each(
                  Meaning.ADDRESS,
                  arguments,
                  row -> ValueCodes.subnet(first.at(row), arguments.get(1).at(row), last.at(row)));
          case FAMILY -> strict(arguments, (a, _) -> ValueCodes.family(a)).withDomain(2);
          case IP_IN -> last.isConstant() ? within(arguments, call.getArguments(1)) : null;
          case TIME_BUCKET -> buckets(last, first.at(0));
          case DATE_TRUNC ->
              buckets(
                  last, UNIT_MICROS.getOrDefault(call.getArguments(0).getLiteral().getText(), 1L));
          default ->
              areNumbers(arguments)
                  ? arithmetic(expression).map(rule -> strict(arguments, rule)).orElse(null)
                  : null;
        });
  }

  private static boolean testsForPseudonym(Call call) {
    return call.getOperator() == Operator.IP_IN
        && call.getArguments(1).getLiteral().getNetwork().equals(PSEUDONYMS);
  }

  /** How often this site sees a given address says little of how often the others do. */
  private boolean cannotBeRead(SampledColumn argument) {
    return switch (argument.meaning()) {
      case OPAQUE, SITE -> true;
      case ADDRESS -> outlook.isHopeful() && argument.isConstant();
      case NUMBER, TEXT -> false;
    };
  }

  private static Optional<LongBinaryOperator> arithmetic(Expression expression) {
    Type.Kind kind = expression.getType().getKind();
    boolean whole = kind != Type.Kind.DOUBLE && kind != Type.Kind.DECIMAL;
    return Optional.ofNullable(
        switch (expression.getCall().getOperator()) {
          case NOT -> (a, _) -> 1 - a;

          case ADD -> Long::sum;
          case SUBTRACT -> (a, b) -> a - b;
          case MULTIPLY -> (a, b) -> a * b;
          case DIVIDE -> whole ? (a, b) -> b == 0 ? NULL : a / b : null;
          case MODULO -> (a, b) -> b == 0 ? NULL : a % b;
          case BIT_AND -> (a, b) -> a & b;
          case BIT_OR -> (a, b) -> a | b;
          case SHIFT_LEFT -> (a, b) -> a << b;
          case SHIFT_RIGHT -> (a, b) -> a >> b;
          default -> null;
        });
  }

  /** AND is decided by any argument that is 0, and OR by any that is 1. */
  private SampledColumn connect(List<SampledColumn> arguments, long deciding) {
    long[] codes = roomFor(arguments);
    Arrays.fill(codes, 1 - deciding);
    for (long outcome : new long[] {NULL, deciding}) {
      for (SampledColumn argument : arguments) {
        SampleKernels.copyWhere(argument.codes(), outcome, argument.codes(), codes);
      }
    }
    return SampledColumn.derived(codes, Meaning.NUMBER, arguments);
  }

  private SampledColumn among(SampledColumn value, List<SampledColumn> options) {
    Set<Long> listed = new HashSet<>();
    options.forEach(option -> listed.add(option.at(0)));
    boolean address = value.meaning() == Meaning.ADDRESS;
    return strict(
        List.of(value),
        (a, _) -> bit(listed.contains(address ? ValueCodes.withoutLocality(a) : a)));
  }

  private SampledColumn within(List<SampledColumn> arguments, Expression network) {
    int bits = network.getLiteral().getNetwork().getBits();
    return strict(
        arguments,
        (a, b) ->
            bit(
                ValueCodes.subnet(ValueCodes.withoutLocality(a), bits, bits)
                    == ValueCodes.subnet(b, bits, bits)));
  }

  /** All sites have the same buckets of time, so only a window's length bounds their number. */
  private SampledColumn buckets(SampledColumn time, long micros) {
    long width = Math.max(micros, 1);
    long[] starts = strict(List.of(time), (a, _) -> a - Math.floorMod(a, width)).codes();
    double most = Math.min(time.domain(), Math.ceil(time.domain() * 1000 / width) + 1);
    return new SampledColumn(starts, Meaning.NUMBER, 0, most);
  }

  private SampledColumn choice(List<SampledColumn> arguments) {
    long[] codes = roomFor(arguments);
    SampleKernels.copyWhere(ALWAYS, 1, arguments.getLast().codes(), codes);
    for (int test = arguments.size() / 2 * 2 - 2; test >= 0; test -= 2) {
      SampleKernels.copyWhere(
          arguments.get(test).codes(), 1, arguments.get(test + 1).codes(), codes);
    }
    return SampledColumn.derived(codes, arguments.get(1).meaning(), arguments);
  }

  private SampledColumn firstKnown(List<SampledColumn> arguments) {
    SampledColumn first = arguments.getFirst();
    long[] codes = roomFor(arguments);
    SampleKernels.copyWhere(ALWAYS, 1, first.codes(), codes);
    SampleKernels.copyWhere(first.codes(), NULL, arguments.getLast().codes(), codes);
    return SampledColumn.derived(codes, first.meaning(), arguments);
  }

  private SampledColumn equality(List<SampledColumn> arguments, boolean wanted) {
    return arguments.getFirst().meaning() == Meaning.ADDRESS
        ? strict(
            arguments,
            (a, b) ->
                bit((ValueCodes.withoutLocality(a) == ValueCodes.withoutLocality(b)) == wanted))
        : comparison(arguments, wanted ? 0b010 : 0b101);
  }

  private SampledColumn comparison(List<SampledColumn> arguments, int truths) {
    long[] codes = roomFor(arguments);
    SampleKernels.compare(arguments.getFirst().codes(), arguments.getLast().codes(), truths, codes);
    return SampledColumn.derived(codes, Meaning.NUMBER, arguments);
  }

  private static boolean areNumbers(List<SampledColumn> arguments) {
    return arguments.stream().allMatch(argument -> argument.meaning() == Meaning.NUMBER);
  }

  /** An operator of the first and the last argument, which gives NULL if either is. */
  private SampledColumn strict(List<SampledColumn> arguments, LongBinaryOperator rule) {
    long[] codes = roomFor(arguments);
    SampleKernels.strict(arguments.getFirst().codes(), arguments.getLast().codes(), rule, codes);
    return SampledColumn.derived(codes, Meaning.NUMBER, arguments);
  }

  private SampledColumn each(Meaning meaning, List<SampledColumn> inputs, IntToLongFunction value) {
    long[] codes = roomFor(inputs);
    Arrays.setAll(codes, value);
    return SampledColumn.derived(codes, meaning, inputs);
  }

  private long[] roomFor(List<SampledColumn> inputs) {
    return new long[inputs.stream().allMatch(SampledColumn::isConstant) ? 1 : rows.size()];
  }

  private static long bit(boolean value) {
    return value ? 1 : 0;
  }
}
