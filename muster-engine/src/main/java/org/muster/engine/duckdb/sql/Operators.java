package org.muster.engine.duckdb.sql;

import static java.util.function.Predicate.not;
import static org.muster.engine.rows.QueryException.checkPlan;
import static org.muster.engine.rows.QueryException.invalidPlan;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;

/** Renders one call, whose arguments are already rendered. */
final class Operators {
  /** DuckDB makes a hash join of an IN with more. */
  private static final int MOST_UNHASHED_CONSTANTS = 4;

  private static final int LONGEST_TIME_FORMAT = 1000;

  private final Leaves leaves;
  private final Call call;
  private final Type type;
  private final List<Value> arguments;

  private Operators(Leaves leaves, Call call, Type type, List<Value> arguments) {
    this.leaves = leaves;
    this.call = call;
    this.type = type;
    this.arguments = arguments;
  }

  static Value render(Expression expression, List<Value> columns, Leaves leaves) {
    return switch (expression.getKindCase()) {
      case COLUMN -> Select.column(columns, expression.getColumn());
      case LITERAL -> Literals.render(expression.getLiteral(), expression.getType());
      case CALL -> {
        Call call = expression.getCall();
        List<Value> read =
            showsTheSignOfAZero(expression) && !leaves.isAtSite()
                ? columns.stream().map(Operators::unsignedIfZero).toList()
                : columns;
        List<Value> arguments = render(call.getArgumentsList(), read, leaves);
        Value result =
            new Operators(leaves, call, expression.getType(), metered(call, arguments)).render();
        leaves.names().size().addCall(call, arguments, result);
        yield result;
      }
      case KIND_NOT_SET -> throw invalidPlan("an empty expression");
    };
  }

  static List<Value> render(List<Expression> expressions, List<Value> columns, Leaves leaves) {
    return expressions.stream().map(expression -> render(expression, columns, leaves)).toList();
  }

  /** Has a meter count the texts that DuckDB itself will read to their ends. */
  private static List<Value> metered(Call call, List<Value> arguments) {
    boolean readsWholeTexts =
        switch (call.getOperator()) {
          case LENGTH, MD5, CAST, BUCKET, IN_BUCKETS -> true;
          case EQUAL,
              NOT_EQUAL,
              LESS,
              LESS_OR_EQUAL,
              GREATER,
              GREATER_OR_EQUAL,
              IS_NOT_DISTINCT_FROM,
              IN ->
              !comparesWithFewShortConstants(call);
          default -> false;
        };
    return IntStream.range(0, arguments.size())
        .mapToObj(
            position ->
                readsWholeTexts && !call.getArguments(position).hasLiteral()
                    ? LongTexts.held(arguments.get(position))
                    : arguments.get(position))
        .toList();
  }

  /** Such a test reads little of a long text, and so needs no meter. */
  private static boolean comparesWithFewShortConstants(Call call) {
    return call.getArgumentsCount() <= 1 + MOST_UNHASHED_CONSTANTS
        && call.getArgumentsList().stream().filter(not(Operators::isShortConstant)).count() <= 1;
  }

  private static boolean isShortConstant(Expression value) {
    return value.hasLiteral() && value.getLiteral().getText().length() <= LongTexts.SHORT_BYTES;
  }

  private Value render() {
    return switch (call.getOperator()) {
      case AND -> bracketed(joined(" AND "));
      case OR -> bracketed(joined(" OR "));
      case NOT -> bracketed("NOT " + sql(0));
      case EQUAL -> bracketed(partwise(argument(0), "=", argument(1)));
      case NOT_EQUAL -> compare("<>");
      case LESS -> compare("<");
      case LESS_OR_EQUAL -> compare("<=");
      case GREATER -> compare(">");
      case GREATER_OR_EQUAL -> compare(">=");
      case IS_NULL -> bracketed(argument(0).part(0) + " IS NULL");
      case IS_NOT_DISTINCT_FROM ->
          bracketed(partwise(argument(0), "IS NOT DISTINCT FROM", argument(1)));
      case IN -> in();
      case CASE -> eachPart(this::caseOf);
      case COALESCE -> eachPart(part -> "coalesce(" + joinedParts(part) + ")");
      case CAST -> Casts.cast(argument(0), type);
      case ADD -> ArithmeticSql.add(argument(0), "+", argument(1), type);
      case SUBTRACT -> ArithmeticSql.add(argument(0), "-", argument(1), type);
      case MULTIPLY -> ArithmeticSql.multiply(argument(0), argument(1), type);
      case DIVIDE -> ArithmeticSql.divide(argument(0), argument(1), !isPositive(1), type);
      case MODULO -> ArithmeticSql.modulo(argument(0), argument(1), !isPositive(1), type);
      case NEGATE -> Value.cast("-(" + sql(0) + ")", type);
      case SUBNET -> subnet();
      case IP_IN -> new Value(type, AddressSql.contains(argument(1), argument(0)));
      case TIME_BUCKET -> ArithmeticSql.timeBucket(argument(0), isPositive(0), argument(1), type);
      case FAMILY -> Value.cast(argument(0).part(0), type);
      case MASKLEN -> Value.cast(AddressSql.length(argument(0)), type);
      case HOST -> new Value(type, AddressSql.host(argument(0)));
      case SITE_NAME -> leaves.siteName();
      case UNMASKED ->
          MaskedColumns.partwise(
              argument(0).kind() == Type.Kind.CIDR ? "unmasked_entry" : "unmasked_address",
              AddressSql.convert(argument(0), type));
      case BUCKET -> new Value(type, bucket(1));
      case IN_BUCKETS -> new Value(type, "in_buckets(%s, %s)".formatted(bucket(2), sql(1)));
      case CONCAT -> concatenation();
      case FORMAT_TIME -> formattedTime();
      default -> Templates.render(call.getOperator(), arguments, type);
    };
  }

  /** Compares part by part, which lets DuckDB hash on the parts and filter its scans by them. */
  static String partwise(Value left, String operator, Value right) {
    checkPlan(left.parts().size() == right.parts().size(), "a comparison of unlike types");
    List<String> comparisons = new ArrayList<>();
    for (int i = 0; i < left.parts().size(); i++) {
      comparisons.add(left.part(i) + " " + operator + " " + right.part(i));
    }
    return String.join(" AND ", comparisons);
  }

  /** The first part that differs decides. DuckDB cannot test a packed address for a range. */
  private Value compare(String operator) {
    Value left = argument(0);
    Value right = argument(1);
    checkPlan(left.parts().size() == right.parts().size(), "a comparison of unlike types");
    int last = left.parts().size() - 1;
    StringBuilder earlier = new StringBuilder();
    for (int i = 0; i < last; i++) {
      earlier.append(
          " WHEN %1$s <> %2$s THEN %1$s %3$s %2$s"
              .formatted(left.part(i), right.part(i), operator));
    }
    String byLast = left.part(last) + " " + operator + " " + right.part(last);
    return bracketed(last == 0 ? byLast : "CASE" + earlier + " ELSE " + byLast + " END");
  }

  /** There is a limit on the parts whose length is not known, if there are several. */
  private Value concatenation() {
    List<Expression> parts = call.getArgumentsList();
    boolean limited = parts.stream().filter(not(Operators::hasKnownLength)).count() > 1;
    String counted =
        parts.stream()
            .map(part -> limited && !hasKnownLength(part) ? "1" : "0")
            .collect(Collectors.joining());
    return new Value(type, "text_join('%s', %s)".formatted(counted, joined(", ")));
  }

  /** DuckDB builds the texts before they can be counted, so the format must be short. */
  private Value formattedTime() {
    Expression format = call.getArguments(1);
    checkPlan(format.hasLiteral(), "a format that is not a constant");
    if (format.getLiteral().getText().length() > LONGEST_TIME_FORMAT) {
      throw QueryException.tooMuchText();
    }
    return Templates.render(call.getOperator(), arguments, type);
  }

  private static boolean hasKnownLength(Expression text) {
    Call made = text.getCall();
    return text.hasLiteral()
        || switch (made.getOperator()) {
          case HOST, SITE_NAME -> true;
          case CAST -> made.getArguments(0).getType().getKind() != Type.Kind.TEXT;
          default -> false;
        };
  }

  /**
   * DuckDB makes a join of a longer IN of constants, and copies the sought expression for each
   * candidate of any other. A chain of joins costs the square of its length, so a statement gets
   * only a few, and its other lists are searched from end to end.
   */
  private Value in() {
    String sought = argument(0).packed();
    List<Expression> listed = call.getArgumentsList().subList(1, arguments.size());
    String candidates =
        arguments.stream().skip(1).map(Value::packed).collect(Collectors.joining(", "));
    boolean areConstants = listed.stream().allMatch(Expression::hasLiteral);
    if (listed.size() <= MOST_UNHASHED_CONSTANTS
        || (areConstants && leaves.names().size().tryToAddHashedList())) {
      return bracketed(sought + " IN (" + candidates + ")");
    }
    leaves.names().size().addSearchedList(Value.partsOf(arguments).size());
    String found = "list_contains([%s], %s)".formatted(candidates, sought);
    return bracketed(
        listed.stream().anyMatch(Operators::mayBeNull)
            ? "%s OR nullif(list_position([%s], NULL) IS NOT NULL, true)"
                .formatted(found, candidates)
            : found);
  }

  private static boolean mayBeNull(Expression value) {
    return value.getLiteral().getValueCase() == Literal.ValueCase.VALUE_NOT_SET;
  }

  /** The bucket of the key that starts at this argument. See {@code BucketFunctions}. */
  private String bucket(int firstOfKey) {
    String hash = "0::BIGINT";
    for (Value column : arguments.subList(firstOfKey, arguments.size())) {
      List<Field> fields = Field.of(column.type());
      for (int part = 0; part < fields.size(); part++) {
        hash =
            "hash_%1$s(%2$s, CAST(%3$s AS %1$s))"
                .formatted(fields.get(part), hash, column.part(part));
      }
    }
    return "bucket_of(%s, %s)".formatted(hash, sql(0));
  }

  private String caseOf(int part) {
    checkPlan(arguments.size() >= 3 && arguments.size() % 2 == 1, "a malformed CASE");
    StringBuilder text = new StringBuilder("CASE");
    for (int i = 0; i + 1 < arguments.size(); i += 2) {
      text.append(" WHEN ").append(sql(i)).append(" THEN ").append(argument(i + 1).part(part));
    }
    return text + " ELSE " + arguments.getLast().part(part) + " END";
  }

  private Value subnet() {
    long v4Bits = constant(1).orElse(-1);
    long v6Bits = constant(2).orElse(-1);
    return v4Bits >= 0 && v4Bits <= 32 && v6Bits >= 0 && v6Bits <= 128
        ? AddressSql.subnet(argument(0), (int) v4Bits, (int) v6Bits, type)
        : AddressSql.subnet(argument(0), argument(1), argument(2), type);
  }

  private Value argument(int position) {
    checkPlan(position < arguments.size(), "too few arguments");
    return arguments.get(position);
  }

  private String sql(int position) {
    return argument(position).sql();
  }

  private OptionalLong constant(int position) {
    checkPlan(position < arguments.size(), "too few arguments");
    Literal literal = call.getArguments(position).getLiteral();
    return literal.hasInteger() ? OptionalLong.of(literal.getInteger()) : OptionalLong.empty();
  }

  private boolean isPositive(int position) {
    return constant(position).orElse(0) > 0;
  }

  private String joined(String separator) {
    checkPlan(!arguments.isEmpty(), "too few arguments");
    return arguments.stream().map(Value::sql).collect(Collectors.joining(separator));
  }

  private String joinedParts(int part) {
    return arguments.stream().map(value -> value.part(part)).collect(Collectors.joining(", "));
  }

  private Value bracketed(String sql) {
    return new Value(type, "(" + sql + ")");
  }

  private Value eachPart(IntFunction<String> sql) {
    List<String> parts = new ArrayList<>();
    for (int part = 0; part < Field.of(type).size(); part++) {
      parts.add(sql.apply(part));
    }
    return new Value(type, parts);
  }

  private static boolean showsTheSignOfAZero(Expression cast) {
    return cast.getCall().getOperator() == Call.Operator.CAST
        && cast.getType().getKind() == Type.Kind.TEXT
        && cast.getCall().getArgumentsList().stream()
            .anyMatch(operand -> operand.getType().getKind() == Type.Kind.DOUBLE);
  }

  /**
   * Engines and checks take 0 and -0 in a column for one value, so no text of a checked step may
   * tell them apart. A zero that is computed within the cast has the same sign at every peer.
   */
  private static Value unsignedIfZero(Value value) {
    return value.kind() == Type.Kind.DOUBLE
        ? new Value(value.type(), "(" + value.sql() + " + 0::DOUBLE)")
        : value;
  }
}
