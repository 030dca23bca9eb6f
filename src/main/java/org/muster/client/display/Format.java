package org.muster.client.display;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.muster.client.Answer;

/** The ways to write an answer's rows. */
public enum Format {
  TABLE,
  /** One value a line, for rows too wide for the screen. */
  VERTICAL,
  /** As in RFC 4180. NULL is an empty field, and an empty text is quoted. */
  CSV,
  /** The whole answer, exactly as the peer gave it. */
  JSON;

  /** Whether programs read it, so that nothing else may go to the same stream. */
  public boolean isForPrograms() {
    return this == CSV || this == JSON;
  }

  public String render(Answer answer) {
    List<String> names = answer.columns().stream().map(Answer.Column::name).toList();
    return switch (this) {
      case TABLE -> table(names, answer.rows());
      case VERTICAL -> vertical(names, answer.rows());
      case CSV -> csv(names, answer.rows());
      case JSON -> answer.json() + "\n";
    };
  }

  private static String table(List<String> names, List<List<JsonNode>> rows) {
    List<Boolean> numeric =
        IntStream.range(0, names.size())
            .mapToObj(column -> rows.stream().anyMatch(row -> row.get(column).isNumber()))
            .toList();
    return Table.of(
        names,
        rows.stream().map(row -> row.stream().map(Format::text).toList()).toList(),
        numeric::get);
  }

  private static String vertical(List<String> names, List<List<JsonNode>> rows) {
    int width = names.stream().mapToInt(String::length).max().orElse(0);
    StringBuilder text = new StringBuilder();
    for (int row = 0; row < rows.size(); row++) {
      text.append("-- row ").append(row + 1).append('\n');
      for (int column = 0; column < names.size(); column++) {
        String name = Table.pad(names.get(column), width, false);
        text.append(Table.harmless(name + "  " + text(rows.get(row).get(column)))).append('\n');
      }
    }
    return text.toString();
  }

  private static String csv(List<String> names, List<List<JsonNode>> rows) {
    StringBuilder text = new StringBuilder();
    text.append(names.stream().map(Format::quoted).collect(Collectors.joining(",", "", "\n")));
    for (List<JsonNode> row : rows) {
      text.append(
          row.stream()
              .map(value -> value.isNull() ? "" : quoted(text(value)))
              .collect(Collectors.joining(",", "", "\n")));
    }
    return text.toString();
  }

  private static String quoted(String field) {
    return field.isEmpty() || CharMatcher.anyOf(",\"\r\n").matchesAnyOf(field)
        ? '"' + field.replace("\"", "\"\"") + '"'
        : field;
  }

  private static String text(JsonNode value) {
    if (value.isNull()) {
      return "NULL";
    }
    return value.isContainerNode() ? value.toString() : value.asText();
  }
}
