package org.muster.sql.syntax;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One piece of SQL text, cut as PostgreSQL would cut it. Whatever looks at a query before the
 * parser does must agree with the parser on where strings and comments end, so all of it uses this.
 */
public record Lexeme(Kind kind, int start, int end) {
  /** What a piece is. */
  public enum Kind {
    /**
     * Space, or a comment. Unicode's spaces count, as pasted text has them and nobody sees them.
     */
    BLANK,
    STRING,
    /** A string between marks such as {@code $$} or {@code $tag$}. */
    DOLLAR_STRING,
    QUOTED_NAME,
    PARAMETER,
    WORD,
    NUMBER,
    /** Any other character, by itself. */
    SYMBOL,
    /** A string, name or comment that is still open when the text ends. */
    UNFINISHED
  }

  /** Unicode's spaces, those of no width, and the byte order mark, for use in a character class. */
  static final String SPACES = "\\p{Z}\\x85\\u200b-\\u200f\\u2060\\ufeff";

  /** As in PostgreSQL, any other character beyond ASCII is a letter. */
  private static final String LETTERS = "a-zA-Z_[\\P{ASCII}&&[^" + SPACES + "]]";

  private static final Pattern NEXT =
      Pattern.compile(
          """
          (?<blank>[\\s%1$s]++|--[^\\n\\r]*+)
          |(?<comment>/\\*)
          |(?<string>[eE]'(?:[^'\\\\]++|\\\\.|'')*+'|'(?:[^']++|'')*+')
          |(?<name>"(?:[^"]++|"")*+")
          |(?<unfinished>(?:[eE]?'|").*+)
          |(?<parameter>\\$[1-9]\\d{0,3}+(?!\\d))
          |(?<dollars>\\$(?:[%2$s][%2$s\\d]*+)?\\$)
          |(?<word>[%2$s][%2$s\\d$]*+)
          |(?<number>\\d++(?:\\.\\d*+)?|\\.\\d++)
          |."""
              .formatted(SPACES, LETTERS),
          Pattern.COMMENTS | Pattern.DOTALL);
  private static final Map<String, Kind> KINDS_BY_GROUP =
      ImmutableMap.of(
          "blank",
          Kind.BLANK,
          "string",
          Kind.STRING,
          "name",
          Kind.QUOTED_NAME,
          "unfinished",
          Kind.UNFINISHED,
          "parameter",
          Kind.PARAMETER,
          "word",
          Kind.WORD,
          "number",
          Kind.NUMBER);

  /** The pattern would try every other kind before it came to these. */
  private static final String COMMONEST_SYMBOLS = "(),:=";

  private static final Pattern COMMENT_MARK = Pattern.compile("/\\*|\\*/");

  /** The pieces cover the whole text, in order. */
  public static List<Lexeme> split(String text) {
    List<Lexeme> lexemes = new ArrayList<>();
    iterate(text).forEachRemaining(lexemes::add);
    return lexemes;
  }

  /** The same pieces, each cut only when it is asked for. */
  public static Iterator<Lexeme> iterate(String text) {
    Matcher found = NEXT.matcher(text);
    return new AbstractIterator<>() {
      private int start;

      @Override
      protected @Nullable Lexeme computeNext() {
        if (start < text.length() && COMMONEST_SYMBOLS.indexOf(text.charAt(start)) >= 0) {
          start++;
          return new Lexeme(Kind.SYMBOL, start - 1, start);
        }
        if (!found.region(start, text.length()).lookingAt()) {
          return endOfData();
        }
        Lexeme lexeme = read(text, found);
        start = lexeme.end;
        return lexeme;
      }
    };
  }

  public String in(String text) {
    return text.substring(start, end);
  }

  private static Lexeme read(String text, Matcher found) {
    if (found.start("comment") >= 0) {
      return comment(text, found.start());
    }
    if (found.start("dollars") >= 0) {
      int closing = text.indexOf(found.group(), found.end());
      return closing < 0
          ? new Lexeme(Kind.UNFINISHED, found.start(), text.length())
          : new Lexeme(Kind.DOLLAR_STRING, found.start(), closing + found.group().length());
    }
    for (Map.Entry<String, Kind> group : KINDS_BY_GROUP.entrySet()) {
      if (found.start(group.getKey()) >= 0) {
        return new Lexeme(group.getValue(), found.start(), found.end());
      }
    }
    return new Lexeme(Kind.SYMBOL, found.start(), found.end());
  }

  /** Comments nest. */
  private static Lexeme comment(String text, int start) {
    Matcher mark = COMMENT_MARK.matcher(text).region(start, text.length());
    for (int open = 0; mark.find(); ) {
      open += mark.group().equals("/*") ? 1 : -1;
      if (open == 0) {
        return new Lexeme(Kind.BLANK, start, mark.end());
      }
    }
    return new Lexeme(Kind.UNFINISHED, start, text.length());
  }
}
