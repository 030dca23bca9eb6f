package org.muster.client.lists;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.client.lists.FileRecords.Line;
import org.muster.core.files.TextInput;
import org.muster.core.lists.HostsFile;
import org.muster.core.lists.ListSurvey;
import org.muster.core.plan.ListEncoding;
import org.muster.core.runtime.Interruption;

/**
 * A file of indicators, read as a table. docs/lists.md gives the rules.
 *
 * @param skipped how many records were left out for having no address
 * @param notes sentences for the analyst, about all that was left out
 * @param marking the strictest label that it is marked with. Its table has only a restriction
 * @param heading the names that its header gives, even as a comment, or nothing
 */
public record IndicatorFile(
    ListTable table,
    int skipped,
    List<String> notes,
    @Nullable Tlp marking,
    List<String> heading,
    ListSurvey survey) {
  private static final int MOST_LINES_SHOWN = 5;
  private static final int NONE = -1;
  private static final char UNREADABLE = '\uFFFD';
  private static final String GZIP = "\u001f" + TextInput.UNREADABLE;
  private static final Pattern NAME = Pattern.compile("[A-Za-z_][\\w -]*+");
  private static final Pattern LIKE_A_VALUE = Pattern.compile("-?\\d++|\\d.*\\..*");
  private static final Pattern NAME_OF_ADDRESSES =
      Pattern.compile(
          "(?i)[^.]++|[\\w.@ ]*(?:ip|ipv[46]|addr|address|cidr|value|indicator)|ip\\.(?:src|dst)");

  /** A comment is a header only with such a name above the addresses. Others are remarks. */
  private static final Pattern COMMENTED_NAME =
      Pattern.compile(
          "(?i)[\\w.@ -]*(?:ip|ipv[46]|addr|address|cidr|net|network|prefix|host|url|ioc|value|indicator)");

  public static IndicatorFile read(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return parse(TextInput.reader(in).readAllAsString());
    } catch (IllegalArgumentException unusable) {
      throw new IOException(file + ": " + unusable.getMessage(), unusable);
    }
  }

  /**
   * Throws {@link IllegalArgumentException}, with a sentence for the analyst, if the text is
   * unusable.
   */
  public static IndicatorFile parse(String text) {
    checkArgument(!text.startsWith(GZIP), "The file is compressed. Unpack it first.");
    return StixIndicators.isBundle(text) ? StixIndicators.parse(text) : parseRecords(text);
  }

  private static IndicatorFile parseRecords(String text) {
    HostsFile hosts = new HostsFile();
    text.lines().filter(IndicatorText::beginsWithAnAddress).forEach(hosts::add);
    checkArgument(!hosts.isLikely(), "The file %s.", HostsFile.FLAW);
    FileRecords file = new FileRecords(text.replace(TextInput.UNREADABLE, UNREADABLE));
    List<Line> all = file.records();
    checkArgument(!all.isEmpty(), "The file has no rows.");
    int width = all.getFirst().fields().size();
    checkArgument(
        (long) width * all.size() <= 2L * ListEncoding.MOST_VALUES,
        "The file has too many lines or columns. A list may have 100,000 rows and 2,000,000 values.");
    int key = addressColumn(all, width);
    boolean hasHeader = isHeader(all, key);
    checkArgument(
        key != NONE || hasHeader,
        IndicatorText.mentionsAddress(text)
            ? "The file mentions addresses, but none stands by itself in a line or a column. Save it as a plain list, CSV or STIX."
            : "The file has no address or network. To attach other values, name its columns in the first line.");
    List<String> notes = new ArrayList<>();
    Set<List<@Nullable String>> rows = new LinkedHashSet<>();
    List<Line> records = all.subList(hasHeader ? 1 : 0, all.size());
    List<Line> kept = new ArrayList<>();
    int skipped = 0;
    for (Line line : records) {
      Interruption.check();
      checkArgument(
          line.fields().size() <= width, "Line %s has more fields than the first.", line.number());
      if (key != NONE
          && line.equals(all.getLast())
          && text.endsWith(line.field(key))
          && IndicatorText.isCutNetwork(line.field(key))) {
        noteOn(List.of(line), "seems to be cut inside its prefix length, and is left out")
            .ifPresent(notes::add);
        skipped++;
        continue;
      }
      Optional<List<@Nullable String>> row = rowOf(line, width, key);
      if (row.isPresent()) {
        rows.add(row.get());
        kept.add(line);
      }
      if (row.isEmpty() && ++skipped <= MOST_LINES_SHOWN) {
        notes.add(
            "Line %d has no address or network, and is left out: %s"
                .formatted(line.number(), Ascii.truncate(line.field(key), 60, "...")));
      }
    }
    if (skipped > MOST_LINES_SHOWN) {
      notes.add(String.format(Locale.ROOT, "So are %,d more lines.", skipped - MOST_LINES_SHOWN));
    }
    notes.addAll(file.notes());
    notes.addAll(doubtsAbout(records, key, hasHeader));
    if (key == NONE) {
      // Unlike an address, another value can itself hold a comment's mark.
      noteOn(file.comments(), "has a comment, which is not read as a value").ifPresent(notes::add);
    }
    int repeats = records.size() - skipped - rows.size();
    if (repeats > 0) {
      notes.add(
          String.format(
              Locale.ROOT, "Rows that repeat an earlier one are left out: %,d.", repeats));
    }
    checkArgument(
        rows.size() <= ListEncoding.MOST_ROWS,
        "The file has %s rows, and a question's lists may have 100,000 in all.",
        rows.size());
    List<String> names = names(hasHeader ? all.getFirst().fields() : List.of(), width, key);
    List<ListTable.Column> columns =
        IntStream.range(0, width)
            .mapToObj(
                column ->
                    new ListTable.Column(
                        names.get(column),
                        column == key ? "inet" : ColumnTypes.typeOf(rows, column)))
            .toList();
    for (int column = 0; column < width; column++) {
      noteOnType(kept, column, columns.get(column)).ifPresent(notes::add);
    }
    List<String> heading = hasHeader ? all.getFirst().fields() : commentedHeader(file, key);
    // A title above the header passes for it, so any line above the first row may name the labels.
    List<List<String>> headings = new ArrayList<>(file.commentedRows());
    all.stream()
        .takeWhile(line -> kept.isEmpty() || !line.equals(kept.getFirst()))
        .forEach(line -> headings.add(line.fields()));
    Tlp marking = Markings.strictestIn(text, heading, headings, records).orElse(null);
    return new IndicatorFile(
        new ListTable(columns, List.copyOf(rows)).marked(marking),
        skipped,
        List.copyOf(notes),
        marking,
        heading,
        survey(text, all, kept, hasHeader, key));
  }

  private static List<String> commentedHeader(FileRecords file, int key) {
    return file.commentedRows().stream()
        .filter(row -> COMMENTED_NAME.matcher(row.get(key)).matches())
        .findFirst()
        .orElse(List.of());
  }

  private static ListSurvey survey(
      String text, List<Line> all, List<Line> kept, boolean hasHeader, int key) {
    List<String> lines = text.lines().toList();
    boolean hasColumns = key == NONE || (hasHeader && all.getFirst().fields().size() > 1);
    Set<Long> entries = kept.stream().map(Line::number).collect(Collectors.toSet());
    ListSurvey survey = new ListSurvey();
    long last = 0;
    // A sentence above one column passes for its name.
    boolean skipsFirst =
        hasHeader && (hasColumns || CharMatcher.is(' ').countIn(all.getFirst().field(0)) < 3);
    for (Line line : all.subList(skipsFirst ? 1 : 0, all.size())) {
      if (line.number() > last) {
        last = line.number();
        boolean isEntry = entries.contains(last);
        survey.begin(
            (isEntry && hasColumns) || last > lines.size() ? "," : lines.get((int) last - 1));
        if (isEntry) {
          survey.entry();
        } else {
          survey.noEntry();
        }
      }
    }
    lines.stream().skip(last).filter(line -> !line.isBlank()).forEach(survey::begin);
    if (!text.endsWith("\n") && !text.endsWith("\r")) {
      survey.unterminated();
    }
    return survey;
  }

  /**
   * This file as the next version of a list, with the names and types that questions know. Throws
   * {@link IllegalArgumentException} if its columns may mean something else.
   */
  public IndicatorFile following(ListTable last, List<String> lastHeading) {
    List<String> all = new ArrayList<>(notes);
    ListTable settled = SettledColumns.apply(last, lastHeading, table, heading, all::add);
    return new IndicatorFile(settled, skipped, all, marking, heading, survey);
  }

  /** A note without what it quotes of the file. */
  public static String withoutQuotation(String note) {
    return note.replaceFirst("(?s)^(Line \\d[^:]*+): .*|, such as .*", "$1.");
  }

  private static List<String> doubtsAbout(List<Line> records, int key, boolean hasHeader) {
    List<Line> several =
        records.stream()
            .filter(
                line ->
                    key != NONE
                        && IndicatorText.mentionsSeveral(line.field(key))
                        && IndicatorText.addressIn(line.field(key)).isPresent())
            .toList();
    List<Line> beside =
        records.stream()
            .filter(
                line ->
                    !hasHeader
                        && IndicatorText.blockIn(line.fields()).isEmpty()
                        && IntStream.range(0, line.fields().size())
                            .anyMatch(
                                column ->
                                    column != key
                                        && IndicatorText.mentionsAddress(line.field(column))))
            .toList();
    List<Line> unreadable =
        records.stream()
            .filter(
                line -> line.fields().stream().anyMatch(field -> field.indexOf(UNREADABLE) >= 0))
            .toList();
    return Stream.of(
            noteOn(several, "has several addresses in one field, of which only the first is read"),
            noteOn(beside, "is read as a row of CSV, and has an address outside the column ip"),
            noteOn(
                unreadable,
                "is not in UTF-8, so its text will match nothing until the file is saved as UTF-8"))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<String> noteOnType(List<Line> lines, int index, ListTable.Column column) {
    List<Line> filled = lines.stream().filter(line -> !line.field(index).isEmpty()).toList();
    return ColumnTypes.doubtAbout(column, Lists.transform(filled, line -> line.field(index)))
        .flatMap(
            doubt ->
                noteOn(
                    filled.stream().filter(line -> doubt.causes().test(line.field(index))).toList(),
                    doubt.words()));
  }

  /** One sentence for all these lines, which shows the first. */
  private static Optional<String> noteOn(List<Line> lines, String what) {
    return lines.stream()
        .findFirst()
        .map(
            line ->
                String.format(
                    Locale.ROOT,
                    "Line %d%s %s: %s",
                    line.number(),
                    lines.size() == 1 ? "" : ", like " + (lines.size() - 1) + " more,",
                    what,
                    Ascii.truncate(String.join(", ", line.fields()), 60, "...")));
  }

  /** The first of the columns that have the most addresses. */
  private static int addressColumn(List<Line> lines, int width) {
    List<Long> counts =
        IntStream.range(0, width)
            .mapToObj(
                column ->
                    lines.stream()
                        .filter(line -> IndicatorText.addressIn(line.field(column)).isPresent())
                        .count())
            .toList();
    long most = counts.stream().max(Comparator.naturalOrder()).orElseThrow();
    return most == 0 ? NONE : counts.indexOf(most);
  }

  /** A hash or a number is no column's name. Nor is a host's, unlike such as {@code source.ip}. */
  private static boolean isHeader(List<Line> all, int key) {
    List<String> fields = all.getFirst().fields();
    String ofKey = key == NONE ? "" : fields.get(key);
    boolean namesAddresses = NAME_OF_ADDRESSES.matcher(ofKey).matches();
    return fields.stream()
            .noneMatch(
                field ->
                    IndicatorText.addressIn(field).isPresent()
                        || IndicatorText.mentionsAddress(field))
        && (fields.size() > 1
            ? fields.stream().noneMatch(LIKE_A_VALUE.asMatchPredicate())
                && (fields.stream().noneMatch(field -> field.contains("."))
                    || (namesAddresses && fields.stream().noneMatch(String::isEmpty)))
            : (namesAddresses || NAME.matcher(fields.getFirst()).matches())
                && NAME.matcher(fields.getFirst().replace('.', '_')).matches()
                && fields.getFirst().length() < 32);
  }

  private static Optional<List<@Nullable String>> rowOf(Line line, int width, int key) {
    List<@Nullable String> row = new ArrayList<>(width);
    for (int column = 0; column < width; column++) {
      String field = line.field(column);
      row.add(
          column == key
              ? IndicatorText.blockIn(
                      line.fields()
                          .subList(Math.min(key, line.fields().size()), line.fields().size()))
                  .or(() -> IndicatorText.addressIn(field))
                  .orElse(null)
              : field.isEmpty() ? null : field);
    }
    return key != NONE && row.get(key) == null ? Optional.empty() : Optional.of(row);
  }

  /** Names that need no quotes in SQL, and differ from one another. */
  private static List<String> names(List<String> header, int width, int key) {
    List<String> names = new ArrayList<>();
    for (int column = 0; column < width; column++) {
      String given = header.isEmpty() ? (column == key ? "ip" : "") : header.get(column);
      String name = CharMatcher.is('_').trimFrom(Ascii.toLowerCase(given).replaceAll("\\W++", "_"));
      names.add(
          NAME.matcher(name).matches() && !names.contains(name) ? name : "column" + (column + 1));
    }
    return names;
  }

  /** One line that says what the table holds, such as {@code 500 rows of (ip inet)}. */
  public String summary() {
    return String.format(
        Locale.ROOT,
        "%,d row%s of (%s)",
        table.rows().size(),
        table.rows().size() == 1 ? "" : "s",
        String.join(
            ", ",
            table.columns().stream().map(column -> column.name() + " " + column.type()).toList()));
  }
}
