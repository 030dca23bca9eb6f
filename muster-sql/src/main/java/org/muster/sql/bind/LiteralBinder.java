package org.muster.sql.bind;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.muster.sql.syntax.ArraySyntax;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.ValueText;

/** Reads the parser's constants. */
final class LiteralBinder {
  private LiteralBinder() {}

  static Constant read(Syntax constant) {
    Syntax value = constant.child("value");
    value.markRead();
    if (value.flag("is_null")) {
      return Constant.nullOf(SqlType.UNKNOWN);
    }
    Syntax type = value.child("type");
    return switch (type.text("id")) {
      case "VARCHAR" -> new Constant(SqlType.UNKNOWN, value.text("value"));
      case "BOOLEAN" -> Constant.of(value.flag("value"));
      case "INTEGER", "BIGINT", "HUGEINT", "UHUGEINT" -> whole(digits(value.child("value")));
      case "DECIMAL" ->
          Constant.numeric(
              new BigDecimal(
                  digits(value.child("value")),
                  Integer.parseInt(type.child("type_info").text("scale"))));
      // To PostgreSQL, 1e6 is a numeric.
      case "DOUBLE" -> asWritten(constant, SqlType.WHOLE);
      default -> throw constant.reject("this kind of constant is not supported");
    };
  }

  /** A number that the parser has rounded to a double, read again from the query's text. */
  static Constant asWritten(Syntax constant, SqlType type) {
    Syntax value = constant.child("value");
    value.markRead();
    String sign = value.text("value").startsWith("-") ? "-" : "";
    return ValueText.parse(sign + constant.text("written_number"), type);
  }

  /** The elements of '{a,b}'. */
  static List<Term> array(Constant literal) {
    return ArraySyntax.elementsOf(literal.asText()).stream()
        .<Term>map(element -> new Constant(SqlType.UNKNOWN, element.orElse(null)))
        .toList();
  }

  private static Constant whole(BigInteger value) {
    if (value.bitLength() >= Long.SIZE) {
      return Constant.numeric(new BigDecimal(value));
    }
    return new Constant(
        value.bitLength() < Integer.SIZE ? SqlType.INTEGER : SqlType.BIGINT, value.longValue());
  }

  private static BigInteger digits(Syntax value) {
    return value.has("upper")
        ? new BigInteger(value.text("upper"))
            .shiftLeft(Long.SIZE)
            .add(new BigInteger(value.text("lower")))
        : new BigInteger(value.text());
  }
}
