package org.muster.sql.syntax;

import com.google.common.base.Ascii;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Rejects a window that extends one which itself extends another. The parser follows only one step
 * of such names, and would drop the first window's PARTITION BY.
 */
final class WindowChains {
  /** The words with which a bracket after AS or OVER can begin, if it does not name a window. */
  private static final Set<String> OPENINGS =
      Set.of("partition", "order", "rows", "range", "groups", "select", "with", "table");

  private WindowChains() {}

  static void reject(String sql) {
    List<Lexeme> lexemes =
        Lexeme.split(sql).stream().filter(lexeme -> lexeme.kind() != Lexeme.Kind.BLANK).toList();
    List<String> words = lexemes.stream().map(each -> Ascii.toLowerCase(each.in(sql))).toList();
    Set<String> extending = new HashSet<>();
    for (int place = 3; place < words.size(); place++) {
      if (words.get(place - 2).equals("as") && namesABase(words, place)) {
        extending.add(unquoted(words.get(place - 3)));
      }
    }
    for (int place = 3; place < words.size(); place++) {
      if (namesABase(words, place) && extending.contains(unquoted(words.get(place)))) {
        throw new Rejection(
            "a window cannot extend one that extends another; write out its PARTITION BY and ORDER BY",
            SourceText.offset(sql, lexemes.get(place).start()));
      }
    }
  }

  private static boolean namesABase(List<String> words, int place) {
    String word = words.get(place);
    return Set.of("as", "over").contains(words.get(place - 2))
        && words.get(place - 1).equals("(")
        && !OPENINGS.contains(word)
        && !(place + 1 < words.size() && words.get(place + 1).equals("("))
        && !word.equals("(")
        && !word.equals(")");
  }

  private static String unquoted(String name) {
    return name.replace("\"", "");
  }
}
