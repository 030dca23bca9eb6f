package org.muster.client.lists;

import com.google.common.base.Ascii;
import java.text.Normalizer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.client.lists.FileRecords.Line;

/** Finds the strictest label of the Traffic Light Protocol that a file is marked with. */
final class Markings {
  private static final String PROTOCOL =
      "(?:tlp(?:v\\d|level|label|marking)?|traffic[\\W_]?light[\\W_]?protocol)";

  /** AMBER+STRICT means one organisation alone, as RED does here. */
  private static final String COLOUR =
      "(clear|white|green|amber(?:[\\W_]{0,3}strict)?|yellow|red)(?![a-z])";

  /**
   * The first colour that follows the protocol's name, be it after signs or after a few words, and
   * those that slashes join to it.
   */
  private static final Pattern MARKING =
      Pattern.compile(
          "%s(?:[\\W_]{0,80}+|(?![a-z]).{1,40}?(?<![a-z]))(?<colours>%s(?: ?/ ?%s){0,5})"
              .formatted(PROTOCOL, COLOUR, COLOUR));

  private static final Pattern IN_A_CELL = Pattern.compile("(?<![a-z])" + COLOUR);
  private static final Pattern COLUMN_OF_LABELS =
      Pattern.compile(PROTOCOL + "|marking|restriction|sharing");

  /** Escapes of JSON and URLs, HTML's entities and tags without a colour, and invisible signs. */
  private static final Pattern WRAPPING =
      Pattern.compile("\\\\u00\\p{XDigit}{2}|%[23]\\p{XDigit}|&#?\\w{2,6};|</?[a-z]{1,6}>|\\p{Cf}");

  /** STIX names its markings by fixed IDs. */
  private static final Map<String, Tlp> IDS =
      Map.of(
          "5e57c739-391a-4eb3-b6be-7d15ca92d5ed", Tlp.RED,
          "e828b379-4e03-4974-9ac4-e53a884c97c1", Tlp.RED,
          "939a9414-2ddd-4d32-a0cd-375ea402b003", Tlp.RED,
          "f88d31f6-486f-44da-b317-01333bde0b82", Tlp.AMBER,
          "55d920b0-5e8b-4f79-9ee9-91f868d9b421", Tlp.AMBER);

  private Markings() {}

  /**
   * @param heading the names of the records' fields, or nothing if the file gives none
   * @param above the fields of each line that stands above the rows, even as a comment
   */
  static Optional<Tlp> strictestIn(
      String file, List<String> heading, List<List<String>> above, List<Line> records) {
    String text = plain(file);
    Stream<String> cells =
        Stream.of(
                MARKING.matcher(text).results().map(marking -> marking.group("colours")),
                cellsOfLabels(heading, above, records),
                heading.size() > 1 ? Stream.<String>empty() : linesUnderAHeading(text))
            .flatMap(each -> each);
    return Stream.concat(
            cells.flatMap(cell -> IN_A_CELL.matcher(cell).results()).map(Markings::labelOf),
            IDS.keySet().stream().filter(text::contains).map(IDS::get))
        .max(Comparator.naturalOrder());
  }

  private static Stream<String> cellsOfLabels(
      List<String> heading, List<List<String>> above, List<Line> records) {
    // A title that says TLP:GREEN names no column.
    return Stream.concat(
            Stream.of(heading),
            above.stream().filter(line -> !MARKING.matcher(plain(String.join("\n", line))).find()))
        .filter(names -> names.size() > 1)
        .flatMap(
            names ->
                IntStream.range(0, names.size())
                    .filter(column -> COLUMN_OF_LABELS.matcher(plain(names.get(column))).find())
                    .boxed())
        .distinct()
        .flatMap(column -> records.stream().map(line -> plain(line.field(column))));
  }

  /**
   * Where the columns cannot be told apart, any colour under the protocol's name counts, unless
   * that is in a link.
   */
  private static Stream<String> linesUnderAHeading(String text) {
    Pattern name = Pattern.compile("(?<![a-z]|\\.org/)" + PROTOCOL + "(?!\\.?[a-z])");
    return text.stripLeading().startsWith("{")
        ? Stream.empty()
        : text.lines()
            .dropWhile(line -> !name.matcher(line).find() || MARKING.matcher(line).find());
  }

  private static String plain(String text) {
    return WRAPPING
        .matcher(Ascii.toLowerCase(Normalizer.normalize(text, Normalizer.Form.NFKC)))
        .replaceAll(" ");
  }

  private static Tlp labelOf(MatchResult colour) {
    return switch (colour.group(1)) {
      case "clear", "white" -> Tlp.CLEAR;
      case "green" -> Tlp.GREEN;
      case "amber", "yellow" -> Tlp.AMBER;
      default -> Tlp.RED;
    };
  }
}
