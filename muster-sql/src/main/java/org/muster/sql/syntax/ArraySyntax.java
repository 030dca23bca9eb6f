package org.muster.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads PostgreSQL's text for an array of one dimension, such as {@code {22,NULL,"a b"}}. */
public final class ArraySyntax {
  private static final Pattern EMPTY = Pattern.compile("\\s*+\\{\\s*+}\\s*+");

  /** An element, quoted or not, with the brace or comma before it. */
  private static final Pattern ELEMENT =
      Pattern.compile(
          "(?s)\\G(?:\\A\\s*+\\{|(?<!\\A),)\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|([^{},\"\\\\]++))");

  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(.)");

  private ArraySyntax() {}

  /** An empty element stands for NULL. */
  public static List<Optional<String>> elementsOf(String literal) {
    List<Optional<String>> elements = new ArrayList<>();
    int end = 0;
    for (Matcher element = ELEMENT.matcher(literal); element.find(); end = element.end()) {
      elements.add(
          element.group(1) == null
              ? Optional.of(element.group(2).strip()).filter(text -> !text.equalsIgnoreCase("null"))
              : Optional.of(ESCAPE.matcher(element.group(1)).replaceAll("$1")));
    }
    if (elements.isEmpty()
        ? !EMPTY.matcher(literal).matches()
        : !literal.substring(end).stripTrailing().equals("}")) {
      throw new Rejection(
          "this is no array of one dimension; write it as '{a,b}' or ARRAY['a', 'b']");
    }
    return elements;
  }
}
