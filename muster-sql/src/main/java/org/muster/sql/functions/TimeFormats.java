package org.muster.sql.functions;

import com.google.common.collect.ImmutableMap;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;

/** PostgreSQL's templates for times, as {@code to_char} and {@code to_timestamp} take them. */
final class TimeFormats {
  private static final Pattern FORMAT_PART =
      Pattern.compile(
          "\\G(?:YYYY|HH24|HH12|MM|DD(?!D)|MI|SS(?!S)|MS|US"
              + "|yyyy|hh24|hh12|mm|dd(?!d)|mi|ss(?!s)|ms|us|Dy|Mon(?!th)|\"[^\"%\\\\]*\"|[-:/., ])");
  private static final Map<String, String> FORMATS =
      ImmutableMap.<String, String>builder()
          .put("YYYY", "%Y")
          .put("MM", "%m")
          .put("DD", "%d")
          .put("HH24", "%H")
          .put("HH12", "%I")
          .put("MI", "%M")
          .put("SS", "%S")
          .put("MS", "%g")
          .put("US", "%f")
          .put("Dy", "%a")
          .put("Mon", "%b")
          .buildOrThrow();

  /** The fields that can be read, from the largest unit to the smallest, with a value for each. */
  private static final ImmutableMap<String, String> READABLE =
      ImmutableMap.of(
          "%Y",
          "2000", "%m", "01", "%d", "01", "%H", "00", "%M", "00", "%S", "00", "%g", "000", "%f",
          "000000");

  private TimeFormats() {}

  static Term write(Arguments call) {
    String written = call.constantText(1, "YYYY");
    String format = String.join("", parts(written));
    Term time = call.timestamp(0);
    return written.isEmpty()
        ? Constant.nullOf(SqlType.TEXT)
        : Apply.of(Operator.FORMAT_TIME, SqlType.TEXT, time, Constant.text(format));
  }

  /**
   * Reads a constant that follows its template exactly. PostgreSQL also accepts other separators
   * and missing digits, and guesses what they mean. Those are rejected.
   */
  static Term read(Arguments call) {
    List<String> parts = parts(call.constantText(1, "YYYY-MM-DD"));
    List<String> fields = parts.stream().filter(FORMATS::containsValue).toList();
    if (fields.stream().distinct().filter(READABLE::containsKey).count() < fields.size()
        || !fields.contains("%Y")) {
      throw new Rejection(
          "to_timestamp needs YYYY, and supports MM, DD, HH24, MI, SS, MS and US once each");
    }
    StringBuilder pattern = new StringBuilder();
    StringBuilder example = new StringBuilder();
    for (String part : parts) {
      String digits = READABLE.get(part);
      example.append(digits == null ? part : digits);
      pattern.append(digits == null ? Pattern.quote(part) : "(\\d{" + digits.length() + "})");
    }
    String text = call.constantText(0, example.toString());
    Matcher found = Pattern.compile(pattern.toString()).matcher(text);
    if (!found.matches()) {
      throw new Rejection(
          "to_timestamp needs a text that follows its format exactly, such as '" + example + "'");
    }
    int[] values =
        READABLE.entrySet().stream()
            .map(
                field ->
                    fields.contains(field.getKey())
                        ? found.group(fields.indexOf(field.getKey()) + 1)
                        : field.getValue())
            .mapToInt(Integer::parseInt)
            .toArray();
    return new Constant(SqlType.TIMESTAMPTZ, microseconds(values, text));
  }

  /** The values are those of {@link #READABLE}. */
  private static long microseconds(int[] values, String text) {
    try {
      // PostgreSQL has no year 0.
      ChronoField.YEAR_OF_ERA.checkValidValue(values[0]);
      Instant second =
          LocalDateTime.of(values[0], values[1], values[2], values[3], values[4], values[5])
              .toInstant(ZoneOffset.UTC);
      return ChronoUnit.MICROS.between(Instant.EPOCH, second) + 1_000L * values[6] + values[7];
    } catch (DateTimeException e) {
      throw new Rejection("date/time field value out of range: \"" + text + "\"");
    }
  }

  /** The template's fields, as {@code strftime} names them, and the texts between them. */
  private static List<String> parts(String template) {
    List<String> parts = new ArrayList<>();
    Matcher part = FORMAT_PART.matcher(template);
    int end = 0;
    while (part.find()) {
      String literal = part.group().replace("\"", "");
      parts.add(
          FORMATS.getOrDefault(
              part.group(), FORMATS.getOrDefault(part.group().toUpperCase(Locale.ROOT), literal)));
      end = part.end();
    }
    if (end < template.length()) {
      throw new Rejection("a format of times supports " + String.join(", ", FORMATS.keySet()));
    }
    return parts;
  }
}
