package org.muster.sql.syntax;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Rejects a statement of which DuckDB's parser would copy too much. The parser has no limit on its
 * memory and cannot be interrupted, and copies within copies multiply. It copies:
 *
 * <ul>
 *   <li>the operand of a simple CASE, for each WHEN;
 *   <li>a named window, for each use;
 *   <li>the keys of GROUP BY, for each grouping set;
 *   <li>parts of PIVOT, UPDATE and ARRAY(subquery), none of which Muster runs.
 * </ul>
 *
 * <p>Sizes are in lexemes, and are doubles because they can grow exponentially.
 */
final class ParserCopies {
  private static final int MOST_COPIED = 100_000;
  private static final int CHARACTERS_IN_A_LEXEME = 100;
  private static final int COPIES_OF_AN_ARRAY_QUERY = 3;
  private static final ImmutableSet<String> COPY_FOR_EACH_COLUMN =
      ImmutableSet.of("pivot", "pivot_wider", "update");
  private static final ImmutableSet<String> BEFORE_ANY_NAME = ImmutableSet.of(".", "$", "as");
  private static final ImmutableSet<String> BEGIN_A_PARAMETER = ImmutableSet.of("$", "?");

  /** The parser takes this for the end of a number, and what follows it for the next word. */
  private static final Pattern EXPONENT = Pattern.compile("^e\\d[\\d_]*+");

  private static final ImmutableSet<String> BEGIN_A_WINDOW =
      ImmutableSet.of("partition", "order", ")");

  /** What lies between two brackets, or between CASE and END. */
  private static final class Part {
    /** The word before the bracket, or {@code case}. */
    final String kind;

    double size;
    double items = 1;
    double caseOperand = -1;
    boolean definesWindows;
    double groupingSets = 1;
    double sizeBeforeGroupBy;

    Part(String kind) {
      this.kind = kind;
    }
  }

  private final List<String> words;
  private final long usesOfWindows;
  private final Deque<Part> enclosing = new ArrayDeque<>();
  private Part part = new Part("");
  private double copied;

  private ParserCopies(List<String> words) {
    this.words = words;
    usesOfWindows = IntStream.range(0, words.size()).filter(this::namesWindow).count();
  }

  /** How many lexemes the parser will copy. */
  static long count(String sql) {
    ParserCopies copies = new ParserCopies(wordsOf(sql));
    copies.check();
    return (long) copies.copied;
  }

  /** In lower case. A name that only looks like a keyword is put in quotes. */
  private static List<String> wordsOf(String sql) {
    List<String> words = new ArrayList<>();
    boolean afterNumber = false;
    for (Lexeme lexeme : Lexeme.split(sql)) {
      String word = Ascii.toLowerCase(lexeme.in(sql));
      if (lexeme.kind() == Lexeme.Kind.NUMBER
          && !words.isEmpty()
          && BEGIN_A_PARAMETER.contains(words.getLast())) {
        // The parser reads "$0. when" as a field of a parameter, and not as a number and a keyword.
        throw new Rejection(
            "parameters are written $1 to $9999", SourceText.offset(sql, lexeme.start()));
      }
      if (lexeme.kind() != Lexeme.Kind.WORD) {
        if (lexeme.kind() != Lexeme.Kind.BLANK) {
          words.add(word);
        }
      } else if (!words.isEmpty() && BEFORE_ANY_NAME.contains(words.getLast())) {
        words.add('"' + word + '"');
      } else {
        words.add(afterNumber ? EXPONENT.matcher(word).replaceFirst("") : word);
      }
      afterNumber = lexeme.kind() == Lexeme.Kind.NUMBER;
    }
    return words;
  }

  private void check() {
    for (int index = 0; index < words.size(); index++) {
      read(index);
    }
    while (!enclosing.isEmpty()) {
      close();
    }
    endGroupBy();
    if (words.stream().anyMatch(COPY_FOR_EACH_COLUMN::contains)) {
      copy(part.size * words.stream().filter(","::equals).count());
    }
  }

  private void read(int index) {
    switch (word(index)) {
      case "(", "[", "{" -> open(word(index).equals("(") ? bracketAfter(word(index - 1)) : "");
      case "case" -> open("case");
      case ")", "]", "}" -> close();
      case "end" -> {
        if (part.kind.equals("case")) {
          close();
        }
      }
      case "when" -> {
        part.caseOperand = part.caseOperand < 0 ? part.size : part.caseOperand;
        copy(part.kind.equals("case") ? part.caseOperand : 0);
      }
      case "," -> part.items++;
      case "window" -> part.definesWindows = true;
      case "group" -> {
        if (word(index + 1).equals("by")) {
          endGroupBy();
          part.sizeBeforeGroupBy = part.size;
        }
      }
      default -> part.size += Math.ceilDiv(word(index).length(), CHARACTERS_IN_A_LEXEME);
    }
  }

  /** A bracket that follows CASE only begins its operand. */
  private static String bracketAfter(String word) {
    return word.equals("case") ? "" : word;
  }

  private void open(String kind) {
    enclosing.push(part);
    part = new Part(kind);
  }

  private void close() {
    if (enclosing.isEmpty()) {
      return;
    }
    if (!part.kind.equals("sets")) {
      endGroupBy();
    }
    Part inner = part;
    part = enclosing.pop();
    part.size += 1 + inner.size;
    switch (inner.kind) {
      case "as" -> copy(part.definesWindows ? inner.size * usesOfWindows : 0);
      case "array" -> copy(inner.size * COPIES_OF_AN_ARRAY_QUERY);
      case "rollup" -> addGroupingSets(inner.items + 1);
      case "cube" -> addGroupingSets(Math.pow(2, inner.items));
      case "sets" -> addGroupingSets(inner.items + inner.groupingSets - 1);
      default -> {}
    }
  }

  private void addGroupingSets(double count) {
    part.groupingSets =
        part.kind.equals("sets") ? part.groupingSets + count : part.groupingSets * count;
  }

  private void endGroupBy() {
    copy((part.groupingSets - 1) * (part.size - part.sizeBeforeGroupBy));
    part.groupingSets = 1;
  }

  private void copy(double size) {
    part.size += size;
    copied += size;
    if (copied > MOST_COPIED) {
      throw new Rejection(
          "the statement is too complex: the operand of a CASE, a named window or a key of grouping sets is repeated too often");
    }
  }

  private boolean namesWindow(int index) {
    return word(index).equals("over")
        && !(word(index + 1).equals("(") && BEGIN_A_WINDOW.contains(word(index + 2)));
  }

  private String word(int index) {
    return index >= 0 && index < words.size() ? words.get(index) : "";
  }
}
