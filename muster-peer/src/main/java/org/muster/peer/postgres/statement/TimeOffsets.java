package org.muster.peer.postgres.statement;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.muster.sql.syntax.ArraySyntax;
import org.muster.sql.syntax.Rejection;

/** Drivers send times without a type, and in the client's zone: {@code 2027-01-04 14:00+01}. */
final class TimeOffsets {
  private static final Pattern WITH_OFFSET =
      Pattern.compile(
          "\\s*(\\d{4}-\\d\\d-\\d\\d(?:[ T]\\d\\d:\\d\\d[:.\\d]*+)?) ?[-+](?!00:?0{0,2}\\s*$)\\d\\d(?::?\\d\\d)?\\s*");

  private TimeOffsets() {}

  /** The text may be a time or an array of times. */
  static boolean hasOffset(String text) {
    return WITH_OFFSET.matcher(text).matches()
        || elementsOf(text).stream()
            .flatMap(Optional::stream)
            .anyMatch(WITH_OFFSET.asMatchPredicate());
  }

  /** PostgreSQL ignores the offset of what it reads as a timestamp. */
  static String withoutOffset(String text) {
    List<Optional<String>> elements = hasOffset(text) ? elementsOf(text) : List.of();
    return elements.isEmpty()
        ? localTime(text)
        : elements.stream()
            .map(each -> each.map(TimeOffsets::localTime).map(TimeOffsets::quote).orElse("NULL"))
            .collect(Collectors.joining(",", "{", "}"));
  }

  private static String localTime(String time) {
    var parts = WITH_OFFSET.matcher(time);
    return parts.matches() ? parts.group(1) : time;
  }

  private static String quote(String element) {
    return '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  private static List<Optional<String>> elementsOf(String text) {
    try {
      return text.contains("{") ? ArraySyntax.elementsOf(text) : List.of();
    } catch (Rejection notAnArray) {
      return List.of();
    }
  }
}
