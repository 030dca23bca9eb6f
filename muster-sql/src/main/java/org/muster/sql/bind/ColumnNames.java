package org.muster.sql.bind;

import java.util.Map;
import java.util.Optional;
import org.muster.sql.syntax.Syntax;

/** The names that PostgreSQL gives to result columns. */
final class ColumnNames {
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
          item.is("type", "ARRAY_EXTRACT")
              ? own(item.children("children").getFirst())
              : Optional.ofNullable(
                  Map.of("OPERATOR_COALESCE", "coalesce", "GROUPING_FUNCTION", "grouping")
                      .get(item.text("type")));
      case "FUNCTION", "WINDOW" ->
          item.flag("is_operator")
                  || item.text("function_name").matches("regexp_full_match|\\w*like_escape")
              ? Optional.empty()
              : Optional.of(ofCall(item));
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

  private static String ofCall(Syntax call) {
    String name = FunctionCalls.nameOf(call);
    return name.equals("trim") ? "btrim" : Intervals.hasUnit(call) ? "interval" : name;
  }

  private static String fallback(Syntax item) {
    if (item.has("written_type")) {
      return CastBinder.TypeName.of(item).name().replaceFirst(" .*", "");
    }
    return item.is("class", "CASE") ? "case" : "?column?";
  }
}
