package org.muster.engine.duckdb.sql;

import static org.muster.engine.rows.QueryException.checkPlan;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Type;
import org.muster.engine.rows.DigitsFunction;
import org.muster.engine.rows.QueryException;
import org.muster.engine.text.TextFunction;

/** The operators that are one DuckDB expression over arguments that are not addresses. */
final class Templates {
  private static final Pattern ARGUMENT = Pattern.compile("\\$([1-7])");
  private static final ImmutableMap<Operator, String> TEMPLATES =
      ImmutableMap.<Operator, String>builder()
          .put(Operator.FAIL_IF, "CASE WHEN $1 THEN error($2) ELSE false END")
          .put(Operator.SIGNIFICANT_DIGITS, "printf('%.15g', $1)")
          .put(Operator.DOUBLE_DIGITS, "double_digits(finite($1::DOUBLE))")
          .put(Operator.INTERVAL_TEXT, "interval_text($1, $2::INTEGER)")
          .put(Operator.ROUND, "round($1)")
          // DuckDB's own round_even is a macro that repeats its argument; this cast rounds alike.
          .put(Operator.ROUND_TO_EVEN, "CAST($1 AS HUGEINT)")
          .put(Operator.TRUNC, "trunc($1)")
          .put(Operator.FLOOR, "floor($1)")
          .put(Operator.CEIL, "ceil($1)")
          .put(Operator.ABS, "abs($1)")
          .put(Operator.SQRT, "sqrt($1)")
          .put(Operator.CBRT, "real_cbrt($1::DOUBLE)")
          .put(Operator.EXP, "finite(real_exp($1::DOUBLE))")
          .put(Operator.LN, "real_ln($1::DOUBLE)")
          .put(Operator.LOG10, "real_log10($1::DOUBLE)")
          .put(Operator.POWER, "finite(real_power($1::DOUBLE, $2::DOUBLE))")
          .put(Operator.BIT_AND, "$1 & $2")
          .put(Operator.BIT_OR, "$1 | $2")
          .put(Operator.LENGTH, "length($1)")
          .put(Operator.TO_HEX, "lower(to_hex($1))")
          .put(Operator.MD5, "md5($1)")
          .put(Operator.DATE_TRUNC, "date_trunc($1, $2)")
          .put(Operator.ADD_MONTHS, "$1 + to_months($2)")
          .put(Operator.CODE_POINT, "ascii($1)")
          .put(
              Operator.CHARACTER,
              "CASE WHEN $1 = 0 THEN error('null character not permitted') ELSE chr($1) END")
          .put(Operator.BYTE_LENGTH, "strlen($1)")
          .put(Operator.DATE_PART, "date_part($1, $2)")
          .put(Operator.FORMAT_TIME, "text_copy(strftime($1, $2))")
          .put(Operator.FORMAT_NUMBER, "format_number($1::VARCHAR, $2)")
          .put(Operator.ADDRESS_ADD, "address_add($1, $2::BIGINT)")
          .put(Operator.ADDRESS_DIFFERENCE, "address_difference($1, $2)")
          .put(Operator.ADDRESS_AND, "address_and($1, $2)")
          .put(Operator.ADDRESS_OR, "address_or($1, $2)")
          .put(Operator.ADDRESS_NOT, "address_not($1)")
          .buildOrThrow();

  private Templates() {}

  static Value render(Operator operator, List<Value> arguments, Type type) {
    String template =
        switch (operator) {
          case SHIFT_LEFT, SHIFT_RIGHT -> shift(operator, type);
          default ->
              TextFunction.of(operator)
                  .map(Templates::call)
                  .or(() -> DigitsFunction.of(operator).map(Templates::call))
                  .orElse(TEMPLATES.get(operator));
        };
    if (template == null) {
      throw QueryException.invalidPlan("an operator that this peer does not know");
    }
    String sql =
        ARGUMENT
            .matcher(template)
            .replaceAll(
                found -> {
                  int position = Integer.parseInt(found.group(1)) - 1;
                  checkPlan(position < arguments.size(), "too few arguments");
                  return Matcher.quoteReplacement("(" + arguments.get(position).sql() + ")");
                });
    return Value.cast(sql, type);
  }

  private static String call(TextFunction function) {
    List<Type.Kind> kinds = function.parameters();
    return IntStream.range(0, kinds.size())
        .mapToObj(i -> "$" + (i + 1) + (kinds.get(i) == Type.Kind.BIGINT ? "::BIGINT" : ""))
        .collect(Collectors.joining(", ", function.nameInDuckDb() + "(", ")"));
  }

  private static String call(DigitsFunction function) {
    return IntStream.rangeClosed(1, function.arguments())
        .mapToObj(position -> "$" + position + "::VARCHAR")
        .collect(Collectors.joining(", ", function.nameInDuckDb() + "(", ")"));
  }

  /** PostgreSQL shifts as the processor does: the count wraps, and so does the result. */
  private static String shift(Operator operator, Type type) {
    int bits = type.getKind() == Type.Kind.INTEGER ? Integer.SIZE : Long.SIZE;
    String count = "($2 & " + (bits - 1) + ")";
    if (operator == Operator.SHIFT_RIGHT) {
      return "$1 >> " + count;
    }
    String half = "(1::HUGEINT << " + (bits - 1) + ")";
    return "(($1::HUGEINT * (1::HUGEINT << "
        + count
        + ") + "
        + half
        + ") & ("
        + half
        + " * 2 - 1)) - "
        + half;
  }
}
