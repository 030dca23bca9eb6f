package org.muster.peer.postgres.statement;

import static java.util.stream.Collectors.joining;
import static org.muster.peer.postgres.statement.SqlText.quote;

import com.google.common.collect.ImmutableSet;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.sql.syntax.ArraySyntax;
import org.muster.sql.syntax.Lexeme;
import org.muster.sql.syntax.Rejection;

/** Translates what PostgreSQL's clients write in catalogue queries, and DuckDB reads otherwise. */
final class CatalogueDialect {
  /** A value of these types is an object's number, which is written and shown as its name. */
  private static final ImmutableSet<String> OBJECT_TYPES =
      ImmutableSet.of("regclass", "regtype", "regproc", "regnamespace");

  private static final ImmutableSet<String> NUMBER_TYPES =
      ImmutableSet.of("oid", "int", "int4", "integer", "int8", "bigint");

  private static final ImmutableSet<String> COMPARISONS = ImmutableSet.of("=", "!", "<", ">", "in");

  /**
   * An escaped character, a class of characters, or one that a regular expression reads otherwise.
   */
  private static final Pattern SIMILAR_PART = Pattern.compile("\\\\.|\\[[^]\\[]*+]|[%_.^$]");

  /** What takes the place of so many tokens. */
  private record Replacement(int length, String sql) {}

  private final SqlText statement;
  private final Settings settings;

  /** The depths of brackets at which the text so far has ended inside a select list. */
  private final BitSet selectLists = new BitSet();

  private CatalogueDialect(SqlText statement, Settings settings) {
    this.statement = statement;
    this.settings = settings;
  }

  static String translate(SqlText given, Settings settings) throws SqlError {
    SqlText statement = unqualified(given);
    CatalogueDialect dialect = new CatalogueDialect(statement, settings);
    SqlText.Edit edit = statement.edit();
    for (int index = 0; index < statement.size(); ) {
      Replacement found =
          statement.kind(index) == Lexeme.Kind.STRING
              ? dialect.literalAt(index)
              : dialect.constructAt(index);
      if (found != null) {
        edit.replace(index, index + found.length(), found.sql());
      }
      index += found == null ? 1 : found.length();
    }
    return edit.result().toString();
  }

  private static SqlText unqualified(SqlText statement) {
    SqlText.Edit edit = statement.edit();
    for (int index = 0; index < statement.size(); index++) {
      if (statement.has(index, "pg_catalog", ".")) {
        edit.replace(index, index + 2, "");
      }
    }
    return edit.result();
  }

  private @Nullable Replacement constructAt(int index) throws SqlError {
    int depth = Math.max(0, statement.token(index).depth());
    if (statement.has(index, "select") || statement.has(index, "from")) {
      selectLists.set(depth, statement.has(index, "select"));
    } else if (statement.has(index, ")")) {
      selectLists.clear(depth + 1);
    }
    if (statement.has(index, "operator", "(")
        && statement.kind(index + 2) == Lexeme.Kind.SYMBOL
        && statement.has(index + 3, ")")) {
      return new Replacement(4, " " + statement.value(index + 2) + " ");
    } else if (statement.has(index, "generate_series", "(") && selectLists.get(depth)) {
      // There DuckDB's gives one list.
      return new Replacement(1, "rows_of_series");
    } else if (statement.has(index, "collate") && statement.isName(index + 1)) {
      return new Replacement(2, "");
    } else if (statement.has(index, "information_schema", ".")) {
      return new Replacement(1, "standard");
    } else if (statement.has(index, "json_build_object", "(")) {
      return new Replacement(1, "json_object");
    } else if (statement.has(index, "current_setting", "(") && isLoneLiteral(index + 2)) {
      // An unknown name gets the error that SHOW gives.
      var _ = settings.show(statement.value(index + 2));
    } else if (statement.has(index, "similar", "to")) {
      return similarTo(index + 2);
    } else if (isAmongLiterals(index)) {
      return amongLiterals(index);
    } else if (isFunctionAsNumber(index)) {
      return new Replacement(1, statement.value(index) + ".number_of_object('regproc')");
    } else if (statement.has(index, "(", "select", "case", "when", "trim", "(", "s", "[")) {
      // Grafana's way of listing the search path, with set-returning functions in FROM.
      return new Replacement(statement.bracketed(index), "('public')");
    } else if (statement.has(index, "(", "c", ".", "reloptions", "|", "|")) {
      // The storage options in psql's \d+.
      return new Replacement(statement.bracketed(index), "([''], '')");
    }
    return objectCastAt(index);
  }

  /**
   * DuckDB has no type that is both a name and a number. Clients cast a literal to compare it with
   * numbers, and anything else to show it, so the one becomes a number and the other a name.
   */
  private @Nullable Replacement objectCastAt(int index) {
    if (statement.has(index, "cast", "(")
        && statement.kind(index + 2) == Lexeme.Kind.STRING
        && endsObjectCast(index + 3)) {
      return new Replacement(6, object(index + 2, index + 4, index + 6));
    } else if (endsObjectCast(index)) {
      return new Replacement(3, "AS TEXT)" + nameCall(index + 1));
    }
    boolean followsOperand =
        statement.has(index - 1, ")")
            || (statement.isName(index - 1)
                && !statement.has(index - 2, ":")
                && !statement.has(index - 1, "null"));
    return followsOperand && isObjectCast(statement, index)
        ? new Replacement(3, nameCall(index + 2))
        : null;
  }

  private @Nullable Replacement literalAt(int index) throws SqlError {
    if (isObjectCast(statement, index + 1)) {
      return new Replacement(4, object(index, index + 3, index + 4));
    }
    boolean isArray =
        (statement.has(index + 1, ":", ":") && statement.has(index + 4, "["))
            || (statement.has(index + 1, "as") && statement.has(index + 3, "["))
            || statement.has(index - 2, "any", "(")
            || statement.has(index - 2, "all", "(");
    return isArray ? new Replacement(1, "[" + elementsOf(statement.value(index)) + "]") : null;
  }

  /** DuckDB takes the pattern for a regular expression. */
  private @Nullable Replacement similarTo(int pattern) throws SqlError {
    if (statement.has(pattern, "null") || statement.kind(pattern) == Lexeme.Kind.PARAMETER) {
      return null;
    } else if (statement.kind(pattern) != Lexeme.Kind.STRING || statement.has(pattern + 1, "|")) {
      throw new SqlError(State.UNSUPPORTED, "Here SIMILAR TO takes one pattern, in quotes.");
    }
    String expression =
        SIMILAR_PART
            .matcher(statement.value(pattern))
            .replaceAll(
                part ->
                    Matcher.quoteReplacement(
                        switch (part.group()) {
                          case "%" -> ".*";
                          case "_" -> ".";
                          case ".", "^", "$" -> "\\" + part.group();
                          default -> part.group();
                        }));
    return new Replacement(3, "SIMILAR TO " + quote("^(?:" + expression + ")$"));
  }

  /** Whether {@code = ANY ('{...}')} or {@code <> ALL ('{...}')} begins here. */
  private boolean isAmongLiterals(int index) {
    boolean isNegated =
        statement.has(index, "<", ">", "all", "(") || statement.has(index, "!", "=", "all", "(");
    int array = index + (isNegated ? 4 : 3);
    return (isNegated
            || (statement.has(index, "=", "any", "(")
                && !COMPARISONS.contains(statement.value(index - 1))))
        && statement.kind(array) == Lexeme.Kind.STRING
        && statement.has(array + 1, ")");
  }

  /** In a list the elements would be texts. After IN they take the type of the other side. */
  private @Nullable Replacement amongLiterals(int index) throws SqlError {
    boolean isNegated = !statement.has(index, "=");
    int length = isNegated ? 6 : 5;
    String elements = elementsOf(statement.value(index + length - 2));
    return elements.isEmpty()
        ? null
        : new Replacement(length, (isNegated ? " NOT IN (" : " IN (") + elements + ")");
  }

  private static String elementsOf(String array) throws SqlError {
    try {
      return ArraySyntax.elementsOf(array).stream()
          .map(element -> element.map(SqlText::quote).orElse("NULL"))
          .collect(joining(","));
    } catch (Rejection | IllegalArgumentException malformed) {
      throw new SqlError(State.INVALID_VALUE, "An array is malformed: " + malformed.getMessage());
    }
  }

  /** Whether a call's only argument is a literal, which a driver may have cast. */
  private boolean isLoneLiteral(int index) {
    return statement.kind(index) == Lexeme.Kind.STRING
        && (statement.has(index + 1, ")")
            || (statement.has(index + 1, ":", ":") && statement.has(index + 4, ")")));
  }

  /** A regproc is shown as a name, but is a number where it is compared, or cast to one. */
  private boolean isFunctionAsNumber(int index) {
    if (!statement.isName(index) || !CatalogueContents.isFunctionColumn(statement.value(index))) {
      return false;
    } else if (statement.has(index + 1, ":", ":")) {
      return NUMBER_TYPES.contains(statement.value(index + 3));
    }
    int before = index - (statement.has(index - 1, ".") ? 3 : 1);
    int after = index + (statement.has(index + 1, "not") ? 2 : 1);
    return COMPARISONS.contains(statement.value(before))
        || statement.has(before - 3, "operator", "(")
        || statement.has(after, "operator", "(")
        || COMPARISONS.contains(statement.value(after))
        || (statement.has(after, "as") && NUMBER_TYPES.contains(statement.value(after + 1)));
  }

  static boolean isObjectCast(SqlText statement, int index) {
    int type = index + (statement.has(index + 2, "pg_catalog", ".") ? 4 : 2);
    return statement.has(index, ":", ":") && OBJECT_TYPES.contains(statement.value(type));
  }

  private boolean endsObjectCast(int index) {
    return statement.has(index, "as")
        && OBJECT_TYPES.contains(statement.value(index + 1))
        && statement.has(index + 2, ")");
  }

  private String object(int literal, int type, int next) {
    String number =
        "number_of_object(%s, %s)"
            .formatted(quote(statement.value(literal)), quote(statement.value(type)));
    return statement.has(next, ":", ":", "text") ? number + nameCall(type) : number;
  }

  /** DuckDB reads {@code x.f(y)} as {@code f(x, y)}, so the operand's start need not be found. */
  private String nameCall(int type) {
    return ".name_of_object(" + quote(statement.value(type)) + ")";
  }
}
