package org.muster.sql.functions;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Call.Operator;
import org.muster.core.schema.NumberTemplate;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.typing.Arithmetic;
import org.muster.sql.typing.Comparisons;
import org.muster.sql.typing.Conversions;
import org.muster.sql.typing.ExplicitCasts;

/** Functions that write a number for people to read. */
final class NumberFormats {
  private static final List<String> UNITS = List.of(" kB", " MB", " GB", " TB", " PB");
  private static final int UNIT_BITS = 10;

  /** A size is shown in the first unit of which it has, after rounding, fewer than this many. */
  private static final long MOST_UNITS = 10 << UNIT_BITS;

  private NumberFormats() {}

  /** to_char of a number. */
  static Term withTemplate(Arguments call) {
    Term number = call.number(0);
    if (number.type().equals(SqlType.DOUBLE)) {
      throw new Rejection("to_char takes a numeric; write to_char(x::numeric, ...)");
    }
    String template = call.constantText(1, "9");
    int decimals;
    try {
      decimals = NumberTemplate.parse(template).fraction().length();
    } catch (IllegalArgumentException e) {
      throw new Rejection(String.valueOf(e.getMessage()));
    }
    return Apply.of(
        Operator.FORMAT_NUMBER,
        SqlType.TEXT,
        number.type().isExact() ? number : Arithmetic.toDigits(Operator.ROUND, number, decimals),
        Constant.text(template));
  }

  /** pg_size_pretty. */
  static Term asSize(Arguments call) {
    Term size = Conversions.read(call.get(0), SqlType.BIGINT);
    if (!size.type().isExact()) {
      throw new Rejection("pg_size_pretty takes an exact number; write round(x::numeric)");
    }
    Term whole = Arithmetic.toDigits(Operator.TRUNC, size, 0);
    Term magnitude = Terms.compute(Operator.ABS, whole);
    List<Term> branches = new ArrayList<>();
    branches.add(Comparisons.compare(Operator.LESS, magnitude, Constant.bigint(MOST_UNITS)));
    branches.add(labelled(size, " bytes"));
    long unit = 1;
    for (String name : UNITS) {
      unit <<= UNIT_BITS;
      if (!name.equals(UNITS.getLast())) {
        branches.add(
            Comparisons.compare(
                Operator.LESS, magnitude, Constant.bigint(MOST_UNITS * unit - unit / 2)));
      }
      branches.add(labelled(roundedQuotient(whole, unit), name));
    }
    return Apply.of(Operator.CASE, SqlType.TEXT, branches);
  }

  /** Divides a whole number by an even one, and rounds halves away from zero. */
  private static Term roundedQuotient(Term whole, long divisor) {
    Term halves =
        Terms.compute(Operator.DIVIDE, whole, Constant.numeric(BigDecimal.valueOf(divisor / 2)));
    return Arithmetic.toDigits(
        Operator.ROUND, Arithmetic.multiply(halves, Constant.numeric(new BigDecimal("0.5"))), 0);
  }

  private static Term labelled(Term number, String unit) {
    return Terms.compute(
        Operator.CONCAT, ExplicitCasts.cast(number, SqlType.TEXT), Constant.text(unit));
  }
}
