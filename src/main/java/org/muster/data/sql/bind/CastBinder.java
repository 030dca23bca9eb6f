package org.muster.data.sql.bind;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.muster.core.plan.Call.Operator;
import org.muster.data.sql.functions.AddressFunctions;
import org.muster.data.sql.syntax.Rejection;
import org.muster.data.sql.syntax.Syntax;
import org.muster.data.sql.tree.Constant;
import org.muster.data.sql.tree.SqlType;
import org.muster.data.sql.tree.Term;
import org.muster.data.sql.tree.ValueText;
import org.muster.data.sql.typing.Arithmetic;
import org.muster.data.sql.typing.Conversions;
import org.muster.data.sql.typing.ExplicitCasts;

/** Binds CAST and {@code ::}, from the names that the parser gives to types. */
final class CastBinder {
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

  private CastBinder() {}

  static Term bind(Syntax cast, TermBinder binder) {
    if (cast.flag("try_cast")) {
      throw new Rejection("TRY_CAST is not supported");
    }
    Syntax type = cast.child("cast_type");
    Syntax operand = cast.child("child");
    if (type.child("type_info").is("name", "cidr")) {
      return network(operand, binder);
    }
    Term term = binder.bind(operand);
    // Every other timestamp is in UTC, but this literal may name another zone.
    if (type.is("id", "TIMESTAMP WITH TIME ZONE")
        && term instanceof Constant literal
        && literal.value() instanceof String text) {
      return ValueText.zonedTimestamp(text);
    }
    return cast(term, type);
  }

  /** network(x) or x::cidr. Directly within these, set_masklen may be given an address. */
  static Term network(Syntax operand, TermBinder binder) {
    List<Syntax> children = operand.children("children");
    return operand.is("function_name", "set_masklen") && children.size() == 2
        ? AddressFunctions.withLength(binder.arguments("set_masklen", binder.bindAll(children)))
        : ExplicitCasts.cast(binder.bind(operand), SqlType.CIDR);
  }

  static Term cast(Term term, Syntax type) {
    Syntax details = type.child("type_info");
    if (type.is("id", "DECIMAL")) {
      Term number = ExplicitCasts.toNumeric(Conversions.read(term, SqlType.WHOLE));
      // The parser gives these for a numeric with no precision.
      boolean unconstrained = details.is("width", "18") && details.is("scale", "3");
      return unconstrained
          ? number
          : Arithmetic.toDigits(Operator.ROUND, number, Integer.parseInt(details.text("scale")));
    }
    String name = type.is("id", "UNBOUND") ? details.text("name") : type.text("id");
    SqlType target = TYPES.get(name);
    if (target == null) {
      throw new Rejection("the type " + name.toLowerCase(Locale.ROOT) + " is not supported");
    }
    return ExplicitCasts.cast(term, target);
  }
}
