package org.muster.client.display;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Text in aligned columns under a heading. */
public final class TextTable {
  private TextTable() {}

  public static String of(List<String> heading, List<List<String>> rows) {
    return of(heading, rows, _ -> false);
  }

  static String of(List<String> heading, List<List<String>> rows, IntPredicate toTheRight) {
    List<List<String>> lines = new ArrayList<>();
    lines.add(heading.stream().map(TextTable::harmless).toList());
    rows.forEach(row -> lines.add(row.stream().map(TextTable::harmless).toList()));
    int[] widths = new int[heading.size()];
    for (List<String> line : lines) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], line.get(column).length());
      }
    }
    lines.add(1, IntStream.of(widths).mapToObj("-"::repeat).toList());

    StringBuilder text = new StringBuilder();
    for (List<String> line : lines) {
      text.append(
              IntStream.range(0, widths.length)
                  .mapToObj(at -> pad(line.get(at), widths[at], toTheRight.test(at)))
                  .collect(Collectors.joining("  "))
                  .stripTrailing())
          .append('\n');
    }
    return text.toString();
  }

  static String pad(String text, int width, boolean toTheRight) {
    String padding = " ".repeat(width - text.length());
    return toTheRight ? padding + text : text + padding;
  }

  /** Escapes the control characters that a terminal would obey rather than show. */
  public static String harmless(String text) {
    StringBuilder shown = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            character -> {
              if (Character.isISOControl(character)
                  || Character.getType(character) == Character.FORMAT) {
                shown.append("\\u%04x".formatted(character));
              } else {
                shown.appendCodePoint(character);
              }
            });
    return shown.toString();
  }
}
