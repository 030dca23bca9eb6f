package org.muster.client.lists;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Infers the types of a file's columns, and finds those that its author may not have meant. */
final class ColumnTypes {
  private static final Pattern WHOLE_NUMBER = Pattern.compile("-?(?:0|[1-9][0-9]{0,17})");

  private static final Pattern DECIMAL =
      Pattern.compile(WHOLE_NUMBER.pattern() + "(?:\\.[0-9]{1,18})?");
  private static final Pattern LIKE_A_NUMBER =
      Pattern.compile("(?!(?:\\d++\\.){3})[-+]?\\d[\\d.,'\\h]*+(?:[eE][-+]?\\d++|%)?");
  private static final Pattern NO_POINT_OR_THOUSANDS =
      Pattern.compile("-?(?:\\d++|[1-9]\\d{0,2}\\.\\d{3})");
  private static final Pattern LOCAL_DATE =
      Pattern.compile(
          "(?:\\d\\d?[-/. ]\\w{1,9}[-/. ]\\d\\d(?:\\d\\d)?|\\d{4}/\\d\\d?/\\d\\d?)(?: .*)?");

  /**
   * @param causes picks the values that raise it
   * @param words what is said of the lines that have those
   */
  record Doubt(Predicate<String> causes, String words) {}

  private ColumnTypes() {}

  static String typeOf(Set<List<@Nullable String>> rows, int column) {
    List<String> values =
        rows.stream().flatMap(row -> Optional.ofNullable(row.get(column)).stream()).toList();
    return Stream.of("bigint", "numeric", "inet", "timestamp")
        .filter(type -> !values.isEmpty() && values.stream().allMatch(value -> fits(type, value)))
        .findFirst()
        .orElse("text");
  }

  static boolean fits(String type, String value) {
    return switch (type) {
      case "bigint" -> WHOLE_NUMBER.matcher(value).matches();
      case "numeric" -> DECIMAL.matcher(value).matches();
      case "inet" -> IndicatorText.addressIn(value).filter(value::equals).isPresent();
      case "timestamp" -> isTime(value);
      default -> true;
    };
  }

  private static boolean isTime(String text) {
    String iso = text.replace(' ', 'T');
    try {
      var _ = Instant.parse(iso.matches(".*T[0-9:.]+") ? iso + "Z" : iso);
      return true;
    } catch (DateTimeParseException other) {
      return false;
    }
  }

  /** As text, numbers and local dates sort wrongly, so the analyst is told of those. */
  static Optional<Doubt> doubtAbout(ListTable.Column column, List<String> values) {
    String place = " in the column " + column.name();
    if (column.type().equals("numeric")
        && values.stream().allMatch(NO_POINT_OR_THOUSANDS.asMatchPredicate())) {
      return Optional.of(
          new Doubt(
              value -> value.contains("."),
              "has a point" + place + ", which is read as a decimal point, and not as thousands"));
    }
    if (column.type().equals("text") && mostAre(LOCAL_DATE, values)) {
      return Optional.of(
          new Doubt(
              LOCAL_DATE.asMatchPredicate(),
              "has no ISO 8601 time" + place + ", which is therefore text"));
    }
    if (column.type().equals("text") && mostAre(LIKE_A_NUMBER, values)) {
      return Optional.of(
          new Doubt(
              DECIMAL.asMatchPredicate().negate(),
              "has no plain number" + place + ", which is therefore text"));
    }
    return Optional.empty();
  }

  private static boolean mostAre(Pattern form, List<String> values) {
    return 2 * values.stream().filter(form.asMatchPredicate()).count() >= values.size();
  }
}
