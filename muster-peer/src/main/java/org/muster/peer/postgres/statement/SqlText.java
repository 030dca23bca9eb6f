package org.muster.peer.postgres.statement;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.sql.syntax.Lexeme;
import org.muster.sql.syntax.Lexeme.Kind;

/**
 * SQL cut into tokens, which is enough to find where statements end, where parameters stand, and
 * which words are not inside strings or comments. Parsing is the planner's business.
 */
public final class SqlText {
  private static final int MOST_CHARACTERS = 1 << 20;

  /**
   * @param value a word in lower case; a name or a plain string without its quotes
   * @param depth how many brackets are open around it
   */
  record Token(Kind kind, String value, int start, int end, int depth) {}

  private final String text;
  private final List<Token> tokens = new ArrayList<>();

  public SqlText(String text) {
    this.text = text;
    int depth = 0;
    for (Lexeme lexeme : Lexeme.split(text)) {
      if (lexeme.kind() != Kind.BLANK) {
        String found = lexeme.in(text);
        depth -= found.equals(")") ? 1 : 0;
        Kind kind = lexeme.kind() == Kind.DOLLAR_STRING ? Kind.STRING : lexeme.kind();
        tokens.add(
            new Token(kind, valueOf(lexeme.kind(), found), lexeme.start(), lexeme.end(), depth));
        depth += found.equals("(") ? 1 : 0;
      }
    }
  }

  public static void checkLength(long characters) throws SqlError {
    if (characters > MOST_CHARACTERS) {
      throw new SqlError(State.OVER_LIMIT, "SQL may have " + MOST_CHARACTERS + " characters.");
    }
  }

  static String quote(String value) {
    return "'" + value.replace("'", "''") + "'";
  }

  /** Splits the text into statements, and leaves out the empty ones. */
  public List<SqlText> statements() {
    List<SqlText> statements = new ArrayList<>();
    int start = 0;
    for (Token token : tokens) {
      if (token.kind() == Kind.SYMBOL && token.value().equals(";")) {
        statements.add(new SqlText(text.substring(start, token.start())));
        start = token.end();
      }
    }
    statements.add(start == 0 ? this : new SqlText(text.substring(start)));
    statements.removeIf(SqlText::isEmpty);
    return statements;
  }

  /** About how much memory this takes. */
  public long bytes() {
    return 4L * text.length() + 100L * tokens.size();
  }

  public boolean isEmpty() {
    return tokens.isEmpty();
  }

  /** The highest n of any $n. */
  public int parameterCount() {
    return tokens.stream()
        .filter(token -> token.kind() == Kind.PARAMETER)
        .mapToInt(token -> Integer.parseInt(token.value()))
        .max()
        .orElse(0);
  }

  /** Returns an upper bound on the length of what {@link #bind} would give. */
  long boundLength(List<String> literals) {
    return text.length()
        + tokens.stream()
            .filter(token -> token.kind() == Kind.PARAMETER)
            .mapToLong(token -> literals.get(Integer.parseInt(token.value()) - 1).length())
            .sum();
  }

  /** Puts SQL in the place of each parameter. */
  SqlText bind(List<String> literals) {
    Edit edit = edit();
    for (int index = 0; index < tokens.size(); index++) {
      if (kind(index) == Kind.PARAMETER) {
        edit.replace(
            index, index + 1, " " + literals.get(Integer.parseInt(value(index)) - 1) + " ");
      }
    }
    return edit.result();
  }

  /** Whether this is a DEALLOCATE or a DISCARD ALL that ends the prepared statement. */
  public boolean deallocates(String name) {
    return has(0, "discard", "all")
        || (has(0, "deallocate") && (has(size() - 1, "all") || has(size() - 1, name)));
  }

  @Override
  public String toString() {
    return text;
  }

  int size() {
    return tokens.size();
  }

  Token token(int index) {
    return tokens.get(index);
  }

  /** Returns a token's kind. An index beyond either end gives an empty symbol. */
  Kind kind(int index) {
    return index >= 0 && index < size() ? tokens.get(index).kind() : Kind.SYMBOL;
  }

  String value(int index) {
    return index >= 0 && index < size() ? tokens.get(index).value() : "";
  }

  boolean isName(int index) {
    return kind(index) == Kind.WORD || kind(index) == Kind.QUOTED_NAME;
  }

  /** Whether these words, names or symbols follow one another from there. */
  boolean has(int index, String... expected) {
    for (int offset = 0; offset < expected.length; offset++) {
      if (kind(index + offset) == Kind.STRING || !value(index + offset).equals(expected[offset])) {
        return false;
      }
    }
    return true;
  }

  /** Returns the index at which these tokens first follow one another, or -1. */
  int find(String... expected) {
    for (int index = 0; index < size(); index++) {
      if (has(index, expected)) {
        return index;
      }
    }
    return -1;
  }

  /** The number of tokens from an opening bracket to its partner, both included. */
  int bracketed(int opening) {
    int end = opening + 1;
    while (end < size() && token(end++).depth() > token(opening).depth()) {}
    return end - opening;
  }

  /** These tokens alone. Blanks stand for what precedes them, so that errors keep their places. */
  SqlText part(int from, int until) {
    int start = token(from).start();
    return new SqlText(" ".repeat(start) + text.substring(start, token(until - 1).end()));
  }

  Edit edit() {
    return new Edit();
  }

  /** Replaces runs of tokens, from left to right. */
  final class Edit {
    private final StringBuilder edited = new StringBuilder();
    private int copied;

    /**
     * Replaces a run of tokens. A shorter replacement is padded, so that errors still point at the
     * right place.
     */
    void replace(int from, int until, String replacement) {
      int start = tokens.get(from).start();
      edited.append(text, copied, start).append(replacement);
      copied = tokens.get(until - 1).end();
      edited.repeat(' ', Math.max(0, copied - start - replacement.length()));
    }

    SqlText result() {
      return copied == 0 ? SqlText.this : new SqlText(edited + text.substring(copied));
    }
  }

  private static String valueOf(Kind kind, String found) {
    return switch (kind) {
      case STRING ->
          found.substring(found.indexOf('\'') + 1, found.length() - 1).replace("''", "'");
      case DOLLAR_STRING ->
          found.substring(found.indexOf('$', 1) + 1, found.lastIndexOf('$', found.length() - 2));
      case QUOTED_NAME -> found.substring(1, found.length() - 1).replace("\"\"", "\"");
      case PARAMETER -> found.substring(1);
      case WORD -> found.toLowerCase(Locale.ROOT);
      case BLANK, NUMBER, SYMBOL, UNFINISHED -> found;
    };
  }
}
