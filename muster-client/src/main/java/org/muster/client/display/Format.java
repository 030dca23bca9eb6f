package org.muster.client.display;

import com.fasterxml.jackson.databind.JsonNode;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;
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

  /** A numeric has no more. A double may, and then keeps its exponent. */
  private static final int MOST_PLAIN_DIGITS = 38;

  /**
   * Returns whether programs read this format, in which case nothing else may go to the same
   * stream.
   */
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

  /** Writes a page that follows another. */
  public String renderFurther(Answer page) {
    return this == CSV ? csv(List.of(), page.rows()) : render(page);
  }

  private static String table(List<String> names, List<List<JsonNode>> rows) {
    List<Boolean> numeric =
        IntStream.range(0, names.size())
            .mapToObj(column -> rows.stream().anyMatch(row -> row.get(column).isNumber()))
            .toList();
    return TextTable.of(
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
        String name = TextTable.pad(names.get(column), width, false);
        text.append(TextTable.harmless(name + "  " + text(rows.get(row).get(column)))).append('\n');
      }
    }
    return text.toString();
  }

  private static String csv(List<String> names, List<List<JsonNode>> rows) {
    StringWriter text = new StringWriter();
    try (CsvWriter csv =
        CsvWriter.builder()
            .quoteStrategy(QuoteStrategies.EMPTY)
            .lineDelimiter(LineDelimiter.LF)
            .build(text)) {
      if (!names.isEmpty()) {
        csv.writeRecord(names);
      }
      for (List<JsonNode> row : rows) {
        csv.writeRecord(row.stream().map(value -> value.isNull() ? null : text(value)).toList());
      }
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return text.toString();
  }

  private static String text(JsonNode value) {
    if (value.isNull()) {
      return "NULL";
    } else if (value.isBigDecimal()
        && Math.abs(value.decimalValue().scale()) <= MOST_PLAIN_DIGITS) {
      return value.decimalValue().toPlainString();
    }
    return value.isContainerNode() ? value.toString() : value.asText();
  }
}
