package org.muster.engine.duckdb.sql;

import static org.muster.engine.rows.QueryException.checkPlan;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Type;
import org.muster.engine.rows.QueryException;

/** The operators that are one DuckDB expression over arguments that are not addresses. */
final class Templates {
  private static final Pattern ARGUMENT = Pattern.compile("\\$([1-7])");
  private static final String MOMENTS =
      "($1, $2, $3::VARCHAR, $4::VARCHAR, $5::VARCHAR, $6::VARCHAR, $7)";

  private static final ImmutableMap<Operator, String> TEMPLATES =
      ImmutableMap.<Operator, String>builder()
          .put(Operator.FAIL_IF, "CASE WHEN $1 THEN error($2) ELSE false END")
          .put(Operator.SIGNIFICANT_DIGITS, "printf('%.15g', $1)")
          .put(Operator.SUM_DIGITS, "sum_digits($1::VARCHAR, $2::VARCHAR)")
          .put(Operator.PRODUCT_DIGITS, "product_digits($1::VARCHAR, $2::VARCHAR)")
          .put(Operator.INTERVAL_TEXT, "interval_text($1, $2::INTEGER)")
          .put(Operator.QUOTIENT_DIGITS, "quotient_digits($1::VARCHAR, $2::VARCHAR)")
          .put(Operator.VARIANCE_DIGITS, "variance_digits" + MOMENTS)
          .put(Operator.DEVIATION_DIGITS, "deviation_digits" + MOMENTS)
          .put(Operator.ROUND, "round($1)")
          // DuckDB's own round_even is a macro that repeats its argument; this cast rounds alike.
          .put(Operator.ROUND_TO_EVEN, "CAST($1 AS HUGEINT)")
          .put(Operator.TRUNC, "trunc($1)")
          .put(Operator.FLOOR, "floor($1)")
          .put(Operator.CEIL, "ceil($1)")
          .put(Operator.ABS, "abs($1)")
          .put(Operator.SQRT, "sqrt($1)")
          .put(Operator.CBRT, "cbrt($1)")
          .put(Operator.EXP, "finite(exp($1))")
          .put(Operator.LN, "ln($1)")
          .put(Operator.LOG10, "log10($1)")
          .put(Operator.POWER, "finite(pow($1, $2))")
          .put(Operator.BIT_AND, "$1 & $2")
          .put(Operator.BIT_OR, "$1 | $2")
          .put(Operator.LENGTH, "length($1)")
          .put(Operator.SUBSTRING, "substring($1, $2)")
          .put(Operator.LEFT, "left($1, $2)")
          // PostgreSQL negates the count, which overflows, and so drops nothing.
          .put(Operator.RIGHT, "right($1, CASE WHEN $2 = -2147483648 THEN 2147483647 ELSE $2 END)")
          .put(Operator.POSITION, "strpos($1, $2)")
          .put(Operator.REPLACE, GrowingText.REPLACE)
          .put(Operator.TRANSLATE, "translate($1, $2, $3)")
          // DuckDB's own reverse keeps a letter and its accents together.
          .put(
              Operator.REVERSE,
              GrowingText.once(
                  "array_to_string(list_reverse(regexp_extract_all(whole, '(?s).')), '')"))
          .put(Operator.TRIM_LEFT, "ltrim($1, $2)")
          .put(Operator.TRIM_RIGHT, "rtrim($1, $2)")
          .put(Operator.PAD_LEFT, "lpad($1, least($2, 1000), $3)")
          .put(Operator.PAD_RIGHT, "rpad($1, least($2, 1000), $3)")
          .put(
              Operator.SPLIT_PART,
              GrowingText.once(
                  "CASE WHEN whole IS NULL OR $2 IS NULL OR $3 IS NULL THEN NULL"
                      + " WHEN $3 = 0 THEN error('field position must not be zero')"
                      + " WHEN $2 = '' THEN CASE WHEN abs($3) = 1 THEN whole ELSE '' END"
                      + " ELSE split_part(whole, $2, $3) END"))
          .put(Operator.TO_HEX, "lower(to_hex($1))")
          .put(
              Operator.CAPITALISE,
              GrowingText.once(
                  "array_to_string(list_transform(regexp_extract_all(whole, '[a-zA-Z0-9]+|[^a-zA-Z0-9]+'), lambda piece: CASE WHEN regexp_matches(piece, '^[a-zA-Z0-9]') THEN upper(piece[1]) || lower(piece[2:]) ELSE piece END), '')"))
          .put(Operator.MD5, "md5($1)")
          .put(Operator.LIKE, "$1 LIKE $2 ESCAPE $3")
          .put(Operator.REGEX_MATCH, "regexp_matches($1, $2)")
          .put(Operator.REGEX_EXTRACT, "regexp_extract($1, $2, $3)")
          .put(Operator.REGEX_REPLACE, GrowingText.REGEX_REPLACE)
          .put(Operator.REGEX_REPLACE_ALL, GrowingText.REGEX_REPLACE_ALL)
          // DuckDB rewrites a comparison with a bare date_trunc, and then lets NULLs through.
          .put(Operator.DATE_TRUNC, "make_timestamp(epoch_us(date_trunc($1, $2)))")
          .put(Operator.ADD_MONTHS, "$1 + to_months($2)")
          .put(Operator.REPEAT, GrowingText.REPEAT)
          .put(Operator.CODE_POINT, "ascii($1)")
          .put(
              Operator.CHARACTER,
              "CASE WHEN $1 = 0 THEN error('null character not permitted') ELSE chr($1) END")
          .put(Operator.BYTE_LENGTH, "strlen($1)")
          .put(Operator.DATE_PART, "date_part($1, $2)")
          .put(Operator.FORMAT_TIME, "strftime($1, $2)")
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
          default -> TEMPLATES.get(operator);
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
