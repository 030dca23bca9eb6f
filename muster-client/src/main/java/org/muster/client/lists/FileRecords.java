package org.muster.client.lists;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import de.siegmar.fastcsv.reader.CommentStrategy;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.schema.Cells;

/** Cuts a file of indicators into records. Its first record shows whether it is plain or CSV. */
final class FileRecords {
  /** A comment takes a whole line, or follows a space. */
  private static final Pattern COMMENT = Pattern.compile("(?:^|\\s)(?:#|;|//).*");

  private static final Splitter WORDS =
      Splitter.on(CharMatcher.whitespace().or(CharMatcher.anyOf(",;"))).omitEmptyStrings();

  private static final Splitter PARTS = Splitter.on(CharMatcher.anyOf(",;"));

  /**
   * What shows that a line holds a range or a network in several words: a dash or a word such as
   * "to" between numbers, a prefix length that stands apart, or a mask.
   */
  private static final Pattern RANGE =
      Pattern.compile(
          "(?i)(?:[0-9:]|:[0-9a-f]{1,4})"
              + "(?:\\h++(?:[\\p{Pd}\\u2212~/\\u2026]++|\\.{2,}+|to|through|thru|until)"
              + "\\h*+(?:[0-9]{1,3}+(?![0-9])|[0-9a-f]{1,4}:)"
              + "|[\\h,;]++(?:mask\\h++|netmask\\h++)?(?:255\\.[0-9]++|0\\.0)\\.[0-9]++\\.[0-9])");

  /** It is put after a CSV file's last line. If it is not the last record, a quote is open. */
  private static final String END = "end of the file";

  private static final List<String> DROP_COLUMNS = List.of("cidr", "sblid", "rir");
  private static final int MOST_DOUBTS_SHOWN = 5;

  /** The fields are trimmed. */
  record Line(long number, List<String> fields) {
    String field(int column) {
      return column < fields.size() ? fields.get(column) : "";
    }
  }

  private final List<Line> records = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private final List<Line> comments = new ArrayList<>();
  private int doubts;
  private List<List<String>> commentedRows = List.of();

  /** Throws {@link IllegalArgumentException} if the file is CSV, and malformed. */
  FileRecords(String file) {
    String whole = CharMatcher.is('\uFEFF').removeFrom(file);
    String opening = whole.lines().findFirst().orElse("");
    Optional<Character> declared = Cells.declaredSeparator(opening);
    String text = declared.isPresent() ? whole.substring(opening.length()) : whole;
    String first =
        text.lines()
            .map(FileRecords::withoutComment)
            .filter(line -> !line.isEmpty())
            .findFirst()
            .orElse("");
    Optional<Character> separator =
        declared
            .or(() -> Cells.commonestSeparator(first, ",\t;"))
            .or(() -> first.startsWith("\"") ? Optional.of(',') : Optional.empty());
    boolean onlyAddresses =
        WORDS.splitToStream(IndicatorText.refanged(first)).allMatch(FileRecords::isAddress);
    if (first.startsWith("{") && first.endsWith("}") && first.contains("\"cidr\"")) {
      readDropLines(text);
    } else if (separator.isEmpty() || onlyAddresses || (declared.isEmpty() && hasBars(first))) {
      long number = 0;
      for (String line : text.lines().toList()) {
        readPlain(++number, line);
      }
    } else {
      readDelimited(text, separator.get());
    }
    if (doubts > MOST_DOUBTS_SHOWN) {
      notes.add(
          String.format(
              Locale.ROOT, "There are %,d more such places.", doubts - MOST_DOUBTS_SHOWN));
    }
  }

  List<Line> records() {
    return records;
  }

  /** The comments before the records that have as many fields as those, from last to first. */
  List<List<String>> commentedRows() {
    return commentedRows;
  }

  /** Each has one field. */
  List<Line> comments() {
    return comments;
  }

  /** Sentences about the addresses that are in no record, or that may have been meant otherwise. */
  List<String> notes() {
    return notes;
  }

  /** Every address of a line is a record. A line without one is kept whole, to be reported. */
  private void readPlain(long number, String whole) {
    Matcher comment = COMMENT.matcher(whole);
    if (comment.find()) {
      comment(number, comment.group());
    }
    String line = withoutComment(whole);
    List<String> words = WORDS.splitToList(IndicatorText.withUnspacedDots(line));
    Optional<String> block = IndicatorText.blockIn(words);
    if (block.isPresent()) {
      records.add(new Line(number, List.of(block.get())));
      return;
    }
    List<String> found = words.stream().filter(FileRecords::isAddress).toList();
    // The two ends of a range must not pass for two single addresses.
    if (found.isEmpty() || RANGE.matcher(IndicatorText.refanged(line)).find()) {
      if (!line.isEmpty()) {
        boolean isOneWord = words.size() == 1 && IndicatorText.mentionsAddress(line);
        records.add(new Line(number, List.of(isOneWord ? words.getFirst() : line)));
      }
      return;
    }
    found.forEach(word -> records.add(new Line(number, List.of(word))));
    words.stream()
        .filter(word -> !isAddress(word))
        .forEach(word -> leaveOut(number, "a word", word));
    if (found.size() > 1 && PARTS.splitToStream(line).anyMatch(IndicatorText::mentionsSeveral)) {
      doubt(number, "has several addresses, which are read one by one and not as a range", line);
    }
  }

  /** Columns between bars, as Dataplane's are, may have commas in them. */
  private static boolean hasBars(String line) {
    return line.contains(" | ") && Cells.commonestSeparator(line, ",\t;|").equals(Optional.of('|'));
  }

  /** Spamhaus's DROP has an object to a line, and a last one about the list itself. */
  private void readDropLines(String text) {
    records.add(new Line(1, DROP_COLUMNS));
    ObjectMapper json = new ObjectMapper();
    long number = 0;
    for (String line : text.lines().toList()) {
      number++;
      try {
        JsonNode entry = json.readTree(line);
        if (entry.has("cidr")) {
          records.add(
              new Line(
                  number, DROP_COLUMNS.stream().map(name -> entry.path(name).asText()).toList()));
        }
      } catch (JacksonException malformed) {
        records.add(new Line(number, List.of(line)));
      }
    }
  }

  private void readDelimited(String text, char separator) {
    List<CsvRecord> all;
    try (CsvReader<CsvRecord> csv =
        CsvReader.builder()
            .fieldSeparator(separator)
            .commentStrategy(CommentStrategy.READ)
            .allowExtraFields(true)
            .allowMissingFields(true)
            .trimWhitespacesAroundQuotes(true)
            .ofCsvRecord(text + "\n" + END)) {
      all = csv.stream().toList();
    } catch (CsvParseException | IOException malformed) {
      throw new IllegalArgumentException(
          "The file is not valid CSV: " + malformed.getMessage(), malformed);
    }
    checkArgument(
        all.getLast().getFields().equals(List.of(END)),
        "The file is not valid CSV: a quote in line %s is never closed.",
        all.getLast().getStartingLineNumber());
    for (CsvRecord record : all.subList(0, all.size() - 1)) {
      long number = record.getStartingLineNumber();
      List<String> fields = record.getFields().stream().map(String::strip).toList();
      if (record.isComment()) {
        comment(number, "#" + record.getField(0));
      } else if (!fields.stream().allMatch(String::isEmpty)) {
        if (records.isEmpty()) {
          commentedRows = rowsAmongComments(fields.size(), separator);
        }
        records.add(new Line(number, fields));
        // Two stray quotes make one field of all the lines between them.
        record.getFields().stream()
            .flatMap(field -> field.lines().skip(1))
            .forEach(inside -> leaveOut(number, "a quoted field of several lines", inside));
      }
    }
  }

  private List<List<String>> rowsAmongComments(int width, char separator) {
    Splitter names = Splitter.on(separator).trimResults(CharMatcher.anyOf("#\" "));
    return comments.reversed().stream()
        .map(comment -> names.splitToList(comment.field(0)))
        .filter(row -> row.size() == width)
        .toList();
  }

  private void comment(long number, String text) {
    comments.add(new Line(number, List.of(text.strip())));
    leaveOut(number, "a comment", text);
  }

  private void leaveOut(long number, String place, String text) {
    if (IndicatorText.mentionsAddress(text)) {
      doubt(number, "has an address in " + place + ", which is not read as an indicator", text);
    }
  }

  private void doubt(long number, String what, String text) {
    if (++doubts <= MOST_DOUBTS_SHOWN) {
      notes.add("Line %d %s: %s".formatted(number, what, Ascii.truncate(text.strip(), 60, "...")));
    }
  }

  private static boolean isAddress(String word) {
    return IndicatorText.addressIn(word).isPresent();
  }

  private static String withoutComment(String line) {
    return COMMENT.matcher(line).replaceFirst("").strip();
  }
}
