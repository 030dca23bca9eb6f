package org.muster.peer.postgres.wire;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** PostgreSQL's text for an array of one dimension, such as {@code {22,NULL,"a b"}}. */
public final class ArrayLiterals {
  private static final String NULL = "NULL";
  private static final Pattern NEEDS_NO_QUOTES =
      Pattern.compile("(?i)(?!null\\z)[^\\s{},\"\\\\]++");

  private ArrayLiterals() {}

  /** An empty element stands for NULL. */
  public static String write(List<Optional<String>> elements) {
    return elements.stream()
        .map(element -> element.map(ArrayLiterals::quoted).orElse(NULL))
        .collect(joining(",", "{", "}"));
  }

  private static String quoted(String text) {
    return NEEDS_NO_QUOTES.matcher(text).matches()
        ? text
        : '"' + text.replaceAll("[\"\\\\]", "\\\\$0") + '"';
  }
}
