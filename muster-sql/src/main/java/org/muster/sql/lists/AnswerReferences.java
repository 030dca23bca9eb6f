package org.muster.sql.lists;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.core.attestation.Subject;
import org.muster.sql.syntax.Lexeme;

/** The stored answers that a question reads as tables. The asking peer attaches each as a list. */
public final class AnswerReferences {
  public static final String FUNCTION = "muster_answer";

  private static final Pattern LIST_NAME = Pattern.compile("answer_([0-9a-f]{40})");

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

  /**
   * The answers that a signed question read. Its plan's lists name them, however its text spells
   * them. The text adds any that the planner could do without, and whose terms hold all the same.
   */
  public static List<String> idsIn(Subject subject) {
    return Stream.concat(
            subject.lists().stream().flatMap(list -> idOfList(list.name()).stream()),
            idsIn(subject.sql()).stream())
        .distinct()
        .toList();
  }

  public static String listName(String id) {
    return "answer_" + id;
  }

  /** The ID of the answer for which this name is kept, if it is. */
  public static Optional<String> idOfList(String name) {
    Matcher matcher = LIST_NAME.matcher(name);
    return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
  }
}
