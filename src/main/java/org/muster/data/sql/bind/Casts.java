package org.muster.data.sql.bind;

import com.google.common.collect.ImmutableMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.muster.core.plan.Call.Operator;
import org.muster.data.sql.syntax.Rejection;
import org.muster.data.sql.syntax.Syntax;
import org.muster.data.sql.tree.Constant;
import org.muster.data.sql.tree.SqlType;
import org.muster.data.sql.tree.Term;
import org.muster.data.sql.tree.TimeText;

/** Casts that the query asks for. */
final class Casts {
  private static final Map<String, SqlType> TYPES =
      ImmutableMap.<String, SqlType>builder()
          .put("BOOLEAN", SqlType.BOOLEAN)
          .put("SMALLINT", SqlType.INTEGER)
          .put("INTEGER", SqlType.INTEGER)
          .put("BIGINT", SqlType.BIGINT)
          .put("FLOAT", SqlType.DOUBLE)
          .put("DOUBLE", SqlType.DOUBLE)
          .put("VARCHAR", SqlType.TEXT)
          .put("DATE", SqlType.DATE)
          .put("TIMESTAMP", SqlType.TIMESTAMP)
          .put("TIMESTAMP WITH TIME ZONE", SqlType.TIMESTAMP)
          .put("INTERVAL", SqlType.INTERVAL)
          .put("inet", SqlType.INET)
          .put("cidr", SqlType.CIDR)
          .buildOrThrow();

  private Casts() {}

  static Term bind(Syntax cast, TermBinder binder) {
    if (cast.flag("try_cast")) {
      throw new Rejection("TRY_CAST is not supported");
    }
    Syntax type = cast.child("cast_type");
    Syntax operand = cast.child("child");
    if (type.child("type_info").is("name", "cidr")) {
      return AddressFunctions.network(operand, binder);
    }
    Term term = binder.bind(operand);
    // Every other timestamp is in UTC, but this literal may name another zone.
    if (type.is("id", "TIMESTAMP WITH TIME ZONE")
        && term instanceof Constant literal
        && literal.value() instanceof String text) {
      return new Constant(SqlType.TIMESTAMP, TimeText.zonedTimestamp(text));
    }
    return cast(term, type);
  }

  static Term cast(Term term, Syntax type) {
    Syntax details = type.child("type_info");
    if (type.is("id", "DECIMAL")) {
      Term number = toNumeric(Conversions.read(term, SqlType.WHOLE));
      // The parser gives these for a numeric with no precision.
      boolean unconstrained = details.is("width", "18") && details.is("scale", "3");
      return unconstrained
          ? number
          : NumberFunctions.toDigits(
              Operator.ROUND, number, Integer.parseInt(details.text("scale")));
    }
    String name = type.is("id", "UNBOUND") ? details.text("name") : type.text("id");
    SqlType target = TYPES.get(name);
    if (target == null) {
      throw new Rejection("the type " + name.toLowerCase(Locale.ROOT) + " is not supported");
    }
    return cast(term, target);
  }

  static Term cast(Term written, SqlType to) {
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
      return Conversions.cast(NumberFunctions.toDigits(Operator.ROUND, term, 0), to);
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

  private static Term toNumeric(Term term) {
    return switch (term.type().kind()) {
      case INTEGER, BIGINT -> Conversions.cast(term, SqlType.WHOLE);
      case NUMERIC, QUOTIENT -> term;
      case DOUBLE, TEXT -> Arithmetic.quotient(Conversions.cast(term, SqlType.DOUBLE));
      default -> throw new Rejection(term.type() + " cannot be cast to numeric");
    };
  }
}
