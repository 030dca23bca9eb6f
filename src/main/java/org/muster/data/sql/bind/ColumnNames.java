package org.muster.data.sql.bind;

import com.google.common.collect.ImmutableMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.muster.data.sql.syntax.Syntax;

/** The names that PostgreSQL gives to result columns. */
final class ColumnNames {
  private static final Map<String, String> TYPES =
      ImmutableMap.of(
          "INTEGER", "int4", "BIGINT", "int8", "DECIMAL", "numeric", "DOUBLE", "float8", "VARCHAR",
          "text", "BOOLEAN", "bool");

  private ColumnNames() {}

  static String of(Syntax item) {
    return item.has("alias") ? item.text("alias") : own(item).orElseGet(() -> fallback(item));
  }

  /** The name that the expression has of itself, and keeps through a cast. */
  private static Optional<String> own(Syntax item) {
    return switch (item.text("class")) {
      case "COLUMN_REF" -> Optional.of(item.texts("column_names").getLast());
      case "CAST", "COLLATE" -> own(item.child("child"));
      case "CASE" -> own(item.child("else_expr"));
      case "OPERATOR" ->
          Optional.ofNullable(
              Map.of("OPERATOR_COALESCE", "coalesce", "GROUPING_FUNCTION", "grouping")
                  .get(item.text("type")));
      case "FUNCTION", "WINDOW" ->
          item.flag("is_operator") || item.is("function_name", "regexp_full_match")
              ? Optional.empty()
              : Optional.of(FunctionCalls.nameOf(item));
      case "SUBQUERY" ->
          switch (item.text("subquery_type")) {
            case "EXISTS" -> Optional.of("exists");
            case "SCALAR" ->
                item.child("subquery").child("node").children("select_list").stream()
                    .findFirst()
                    .map(ColumnNames::of);
            default -> Optional.empty();
          };
      default -> Optional.empty();
    };
  }

  private static String fallback(Syntax item) {
    Syntax type = item.child("cast_type");
    if (type.is("id", "UNBOUND")) {
      return type.child("type_info").text("name");
    }
    if (item.is("class", "CAST")) {
      return TYPES.getOrDefault(type.text("id"), type.text("id").toLowerCase(Locale.ROOT));
    }
    return item.is("class", "CASE") ? "case" : "?column?";
  }
}
