package org.muster.peer.postgres.statement;

import static org.muster.peer.postgres.wire.ValueType.BOOLEAN;
import static org.muster.peer.postgres.wire.ValueType.INTEGER;
import static org.muster.peer.postgres.wire.ValueType.OID;
import static org.muster.peer.postgres.wire.ValueType.TEXT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.sql.syntax.Lexeme;

/** Finds the types of parameters in the statements that the planner never sees. */
final class CatalogueParameters {
  private CatalogueParameters() {}

  /** The types that a cast or a function's signature gives to parameters, by their numbers. */
  static Map<Integer, ValueType> statedTypes(SqlText statement) {
    Map<Integer, ValueType> types = new HashMap<>();
    for (int place : placesIn(statement)) {
      statedAt(statement, place)
          .ifPresent(type -> types.putIfAbsent(Integer.valueOf(statement.value(place)), type));
    }
    return types;
  }

  /**
   * Gives each parameter the type of its first use that has one. DuckDB gives up at a use that has
   * none, so each is tried alone.
   *
   * @param typeOfOnlyParameter finds the type of $1 in a statement that has no other
   */
  static Map<Integer, ValueType> typesByUse(
      SqlText statement, Function<String, Optional<ValueType>> typeOfOnlyParameter) {
    Map<Integer, ValueType> types = new HashMap<>();
    for (int place : placesIn(statement)) {
      int number = Integer.parseInt(statement.value(place));
      if (!types.containsKey(number)) {
        typeOfOnlyParameter
            .apply(withOnly(place, statement))
            .flatMap(type -> isSearched(statement, place) ? type.array() : Optional.of(type))
            .ifPresent(type -> types.put(number, type));
      }
    }
    return types;
  }

  /**
   * A statement is described with NULL for its parameters. Where that would give a column another
   * type than a text does, this puts an empty text.
   */
  static SqlText withStandIns(SqlText statement, List<Integer> oids) {
    int from = statement.find("from");
    SqlText.Edit edit = statement.edit();
    for (int place : placesIn(statement)) {
      boolean isColumn =
          statement.token(place).depth() == 0
              && (from < 0 || place < from)
              && List.of("select", ",").contains(statement.value(place - 1))
              && List.of("as", ",", "from", "").contains(statement.value(place + 1));
      int oid = oids.get(Integer.parseInt(statement.value(place)) - 1);
      if ((isColumn || CatalogueDialect.isObjectCast(statement, place + 1))
          && ParameterLiterals.castOf(oid).isEmpty()) {
        edit.replace(place, place + 1, "''");
      }
    }
    return edit.result();
  }

  private static Optional<ValueType> statedAt(SqlText statement, int place) {
    if (statement.has(place + 1, ":", ":")) {
      int type = place + (statement.has(place + 3, "pg_catalog", ".") ? 5 : 3);
      String name = statement.has(type, "int") ? "int4" : statement.value(type);
      return Optional.of(ValueType.named(name + (statement.has(type + 1, "[") ? "[]" : "")));
    } else if (!List.of("(", ",").contains(statement.value(place - 1))
        || !List.of(",", ")").contains(statement.value(place + 1))) {
      return Optional.empty();
    }
    int depth = statement.token(place).depth();
    int position = 0;
    int opening = place;
    for (; opening > 0 && position < 3 && statement.token(opening).depth() >= depth; opening--) {
      position += statement.token(opening).depth() == depth && statement.has(opening, ",") ? 1 : 0;
    }
    return signatureOf(statement.value(opening - 1)).stream().skip(position).findFirst();
  }

  /** The catalogue's functions are macros, whose arguments have no types. */
  private static List<ValueType> signatureOf(String function) {
    return switch (function) {
      case "set_config" -> List.of(TEXT, TEXT, BOOLEAN);
      case "current_setting" -> List.of(TEXT, BOOLEAN);
      case "format_type", "col_description" -> List.of(OID, INTEGER);
      case "obj_description", "shobj_description" -> List.of(OID, TEXT);
      case "pg_get_constraintdef", "pg_get_ruledef", "pg_get_triggerdef", "pg_get_viewdef" ->
          List.of(OID, BOOLEAN);
      case "pg_get_indexdef" -> List.of(OID, INTEGER, BOOLEAN);
      case "pg_get_userbyid", "pg_table_is_visible", "pg_type_is_visible" -> List.of(OID);
      default -> List.of();
    };
  }

  /** A searched array is put in the place of one of its elements. */
  private static String withOnly(int kept, SqlText statement) {
    SqlText.Edit edit = statement.edit();
    for (int place : placesIn(statement)) {
      if (place == kept && isSearched(statement, place)) {
        edit.replace(place - 2, place + 2, " $1");
      } else {
        edit.replace(place, place + 1, place == kept ? "$1" : " NULL ");
      }
    }
    return edit.result().toString();
  }

  private static boolean isSearched(SqlText statement, int place) {
    return List.of("any", "some", "all").contains(statement.value(place - 2))
        && statement.has(place - 1, "(")
        && statement.has(place + 1, ")");
  }

  private static int[] placesIn(SqlText statement) {
    return IntStream.range(0, statement.size())
        .filter(place -> statement.kind(place) == Lexeme.Kind.PARAMETER)
        .toArray();
  }
}
