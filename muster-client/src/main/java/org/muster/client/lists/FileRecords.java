package org.muster.client.lists;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import de.siegmar.fastcsv.reader.CommentStrategy;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Cuts a file of indicators into records. Its first record shows whether it is plain or CSV. */
final class FileRecords {
  /** A comment takes a whole line, or follows a space. */
  private static final Pattern COMMENT = Pattern.compile("(?:^|\\s)(?:#|;|//).*");

  private static final Splitter WORDS =
      Splitter.on(CharMatcher.whitespace().or(CharMatcher.anyOf(",;"))).omitEmptyStrings();

  /** The fields are trimmed. */
  record Line(long number, List<String> fields) {}

  private FileRecords() {}

  static List<Line> of(String file) {
    String text = CharMatcher.is('\uFEFF').trimLeadingFrom(file);
    String first =
        text.lines()
            .map(FileRecords::withoutComment)
            .filter(line -> !line.isEmpty())
            .findFirst()
            .orElse("");
    Optional<Character> separator =
        Stream.of(',', '\t', ';').filter(each -> first.indexOf(each) >= 0).findFirst();
    boolean onlyAddresses =
        WORDS
            .splitToStream(IndicatorText.refanged(first))
            .allMatch(word -> IndicatorText.addressIn(word).isPresent());
    return separator.isEmpty() || onlyAddresses ? plain(text) : delimited(text, separator.get());
  }

  /** Every address of a line is a record. A line without one is kept whole, to be reported. */
  private static List<Line> plain(String text) {
    List<Line> records = new ArrayList<>();
    long number = 0;
    for (String whole : text.lines().toList()) {
      number++;
      String line = withoutComment(whole);
      List<String> words = WORDS.splitToList(IndicatorText.refanged(line));
      // The two ends of a range must not pass for two single addresses.
      List<String> found =
          words.size() == 1 || words.contains("-")
              ? List.of()
              : words.stream().filter(word -> IndicatorText.addressIn(word).isPresent()).toList();
      for (String field :
          found.isEmpty() && !line.isEmpty()
              ? List.of(words.size() == 1 ? words.getFirst() : line)
              : found) {
        records.add(new Line(number, List.of(field)));
      }
    }
    return records;
  }

  private static List<Line> delimited(String text, char separator) {
    try (CsvReader<CsvRecord> csv =
        CsvReader.builder()
            .fieldSeparator(separator)
            .commentStrategy(CommentStrategy.SKIP)
            .allowExtraFields(true)
            .allowMissingFields(true)
            .trimWhitespacesAroundQuotes(true)
            .ofCsvRecord(text)) {
      return csv.stream()
          .map(
              record ->
                  new Line(
                      record.getStartingLineNumber(),
                      record.getFields().stream().map(String::strip).toList()))
          .filter(line -> !line.fields().stream().allMatch(String::isEmpty))
          .toList();
    } catch (CsvParseException | IOException malformed) {
      throw new IllegalArgumentException(
          "The file is not valid CSV: " + malformed.getMessage(), malformed);
    }
  }

  private static String withoutComment(String line) {
    return COMMENT.matcher(line).replaceFirst("").strip();
  }
}
