package org.muster.sql.bind;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Parameter;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.typing.Conversions;

/** Binds {@code $n}. As in PostgreSQL, the first use that is read fixes its type for all others. */
final class ParameterTypes {
  private final Map<Integer, Optional<String>> values;
  private final Map<Integer, SqlType> types = new TreeMap<>();

  /** A value that is empty is NULL. */
  ParameterTypes(Map<Integer, Optional<String>> values) {
    this.values = values;
  }

  Map<Integer, SqlType> found() {
    return types;
  }

  boolean anyOpenIn(Syntax syntax) {
    return types.size() < values.size()
        && syntax.findAll("identifier").stream().anyMatch(use -> !types.containsKey(number(use)));
  }

  Term bind(Syntax use) {
    return typed(use, literal(use), types.get(number(use)), type -> type);
  }

  /** The elements of a parameter that is used as an array. */
  List<Term> elements(Syntax use, List<Term> ifNull) {
    Constant array = literal(use);
    SqlType type = types.get(number(use));
    SqlType element =
        type == null ? null : Objects.requireNonNullElse(type.element(), SqlType.TEXT);
    List<Term> given = array.isNull() ? ifNull : LiteralBinder.array(array);
    // The type shows only when an element is read.
    return (given.isEmpty() ? List.of(Constant.nullOf(SqlType.UNKNOWN)) : given)
        .stream().map(each -> typed(use, (Constant) each, element, SqlType::arrayOf)).toList();
  }

  /** The value, for a use that says nothing of its type. */
  Constant literal(Syntax use) {
    Optional<String> value = values.get(number(use));
    if (value == null) {
      throw new Rejection("a parameter has no value; write the value itself");
    }
    return new Constant(SqlType.UNKNOWN, value.orElse(null));
  }

  /** Text stays open, so that a driver's string can be compared with an address or a time. */
  private Term typed(
      Syntax use, Constant literal, @Nullable SqlType type, UnaryOperator<SqlType> ofParameter) {
    if (type == null) {
      return new Parameter(
              literal, read -> types.putIfAbsent(number(use), ofParameter.apply(nameable(read))))
          .asTerm();
    }
    return type.equals(SqlType.TEXT) ? literal : Conversions.read(literal, type);
  }

  /** In PostgreSQL, now() is a timestamptz. */
  private static SqlType nameable(SqlType type) {
    return type.equals(SqlType.FROM_NOW) ? SqlType.TIMESTAMPTZ : type;
  }

  private static int number(Syntax use) {
    return Objects.requireNonNullElse(Ints.tryParse(use.text("identifier")), 0);
  }
}
