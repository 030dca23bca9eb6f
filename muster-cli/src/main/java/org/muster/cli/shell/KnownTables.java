package org.muster.cli.shell;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jline.reader.Candidate;
import org.jline.reader.Completer;
import org.jline.reader.LineReader;
import org.jline.reader.ParsedLine;
import org.muster.client.display.Format;
import org.muster.client.display.TextTable;

/** The peer's tables: describes them, and completes their names and their columns. */
final class KnownTables implements Completer {
  private static final List<String> KEYWORDS =
      List.of(
          "SELECT",
          "DISTINCT",
          "FROM",
          "JOIN",
          "LEFT",
          "WHERE",
          "GROUP",
          "ORDER",
          "BY",
          "HAVING",
          "LIMIT",
          "WITH",
          "EXISTS",
          "BETWEEN",
          "INTERVAL",
          "MINUTE",
          "DESC",
          "UNION");
  private static final List<String> FUNCTIONS =
      List.of(
          "count(", "sum(", "avg(", "min(", "max(", "now()", "subnet(", "ip_in(", "time_bucket(");

  private final List<JsonNode> tables;

  /** From the reply to {@code GET /v1/tables}. */
  KnownTables(JsonNode reply) {
    tables = reply.path("tables").valueStream().toList();
  }

  /** Describes one table, or all of them if the name is empty. */
  String describe(String wanted) {
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode table : tables) {
      if (wanted.isEmpty()) {
        List<String> columns = table.path("columns").findValuesAsText("name");
        rows.add(List.of(name(table), String.join(", ", columns)));
      } else if (name(table).equalsIgnoreCase(wanted)) {
        for (JsonNode column : table.path("columns")) {
          String nulls = column.path("nullable").asBoolean() ? "may be NULL" : "";
          rows.add(List.of(name(column), column.path("type").asText(), nulls));
        }
        return TextTable.of(List.of("column", "type", ""), rows);
      }
    }
    return rows.isEmpty()
        ? "There is no table " + wanted + ". \\d lists them.\n"
        : TextTable.of(List.of("table", "columns"), rows);
  }

  @Override
  public void complete(LineReader reader, ParsedLine line, List<Candidate> candidates) {
    String previous = line.wordIndex() == 0 ? "" : line.words().get(line.wordIndex() - 1);
    if (line.word().startsWith("\\")) {
      for (Command command : Command.values()) {
        candidates.add(candidate(command.spelling, true));
      }
    } else if (previous.matches("(?i)from|join|\\\\d")) {
      tables.forEach(table -> candidates.add(candidate(name(table), true)));
    } else if (previous.equals(Command.FORMAT.spelling)) {
      for (Format format : Format.values()) {
        candidates.add(candidate(format.name().toLowerCase(Locale.ROOT), true));
      }
    } else {
      columnsFor(line.line()).forEach(column -> candidates.add(candidate(column, false)));
      FUNCTIONS.forEach(function -> candidates.add(candidate(function, false)));
      KEYWORDS.forEach(keyword -> candidates.add(candidate(keyword, true)));
    }
  }

  /** Returns the columns of the tables that the text names, or of all tables if it names none. */
  private List<String> columnsFor(String sql) {
    List<JsonNode> named =
        tables.stream()
            .filter(
                table ->
                    Pattern.compile("(?i)\\b" + Pattern.quote(name(table)) + "\\b")
                        .matcher(sql)
                        .find())
            .toList();
    return (named.isEmpty() ? tables : named)
        .stream()
            .flatMap(table -> table.path("columns").findValuesAsText("name").stream())
            .distinct()
            .toList();
  }

  private static Candidate candidate(String word, boolean spaceFollows) {
    return new Candidate(word, word, null, null, null, null, spaceFollows);
  }

  private static String name(JsonNode named) {
    return named.path("name").asText();
  }
}
