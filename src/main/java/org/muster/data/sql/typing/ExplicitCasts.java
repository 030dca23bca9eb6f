package org.muster.data.sql.typing;

import java.util.Set;
import org.muster.core.plan.Call.Operator;
import org.muster.data.sql.syntax.Rejection;
import org.muster.data.sql.tree.SqlType;
import org.muster.data.sql.tree.Term;

/** The casts that a query may ask for, which are more than {@link Conversions} makes unasked. */
public final class ExplicitCasts {
  private ExplicitCasts() {}

  public static Term cast(Term written, SqlType to) {
    Term term = Conversions.read(written, to);
    SqlType from = term.type();
    if (from.equals(to)) {
      return term;
    }
    if (to.equals(SqlType.INET) && (from.isAddress() || from.equals(SqlType.TEXT))) {
      return Conversions.cast(term, SqlType.PREFIXED);
    }
    if (from.equals(SqlType.QUOTIENT) && to.equals(SqlType.TEXT)) {
      throw new Rejection("a quotient has no fixed number of digits; write round(x, 2)::text");
    }
    if (from.equals(SqlType.QUOTIENT) && to.isInteger()) {
      return Conversions.cast(Arithmetic.toDigits(Operator.ROUND, term, 0), to);
    }
    Set<SqlType> both = Set.of(from, to);
    if ((from.isNumber() && to.isNumber())
        || both.contains(SqlType.TEXT)
        || both.equals(Set.of(SqlType.BOOLEAN, SqlType.INTEGER))
        || both.equals(Set.of(SqlType.DATE, SqlType.TIMESTAMP))
        || (from.isAddress() && to.isAddress())) {
      return Conversions.cast(term, to);
    }
    throw new Rejection(from + " cannot be cast to " + to);
  }

  public static Term toNumeric(Term term) {
    return switch (term.type().kind()) {
      case INTEGER, BIGINT -> Conversions.cast(term, SqlType.WHOLE);
      case NUMERIC, QUOTIENT -> term;
      case DOUBLE, TEXT -> Arithmetic.quotient(Conversions.cast(term, SqlType.DOUBLE));
      default -> throw new Rejection(term.type() + " cannot be cast to numeric");
    };
  }
}
