package org.muster.sql.lists;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.sql.syntax.Lexeme;

/** The stored answers that a question reads as tables. The asking peer attaches each as a list. */
public final class AnswerReferences {
  public static final String FUNCTION = "muster_answer";

  private AnswerReferences() {}

  public static List<String> idsIn(String sql) {
    if (!Ascii.toLowerCase(sql).contains(FUNCTION)) {
      return List.of();
    }
    List<String> words =
        Lexeme.split(sql).stream()
            .filter(lexeme -> lexeme.kind() != Lexeme.Kind.BLANK)
            .map(lexeme -> sql.substring(lexeme.start(), lexeme.end()))
            .toList();
    return IntStream.range(2, words.size())
        .filter(
            at ->
                words.get(at - 2).equalsIgnoreCase(FUNCTION)
                    && words.get(at - 1).equals("(")
                    && words.get(at).startsWith("'"))
        .mapToObj(at -> CharMatcher.is('\'').trimFrom(words.get(at)))
        .distinct()
        .toList();
  }

  public static String listName(String id) {
    return "answer_" + id;
  }
}
