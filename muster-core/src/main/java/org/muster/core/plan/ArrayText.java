package org.muster.core.plan;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How a plan holds an array: as one text, so that whatever packs, checks and bounds texts does the
 * same for arrays. The elements are separated by commas. NULL is written as {@link #NULL}, and any
 * other element as {@link #VALUE} followed by its own text, with {@link #ESCAPES} applied. The text
 * of a timestamp is its microseconds since 1970.
 */
public final class ArrayText {
  public static final String SEPARATOR = ",";
  public static final String NULL = "n";
  public static final String VALUE = "v";

  /** Each key is replaced by its value, in this order. */
  public static final ImmutableMap<String, String> ESCAPES =
      ImmutableMap.of("%", "%25", SEPARATOR, "%2C");

  private ArrayText() {}

  /** The text of each element, which is empty for NULL. There may be millions, so none is kept. */
  public static Iterable<Optional<String>> elements(String array) {
    return Iterables.transform(
        Splitter.on(SEPARATOR).omitEmptyStrings().split(array),
        element ->
            Optional.of(element).filter(text -> text.startsWith(VALUE)).map(ArrayText::unescape));
  }

  /** The array whose {@link #elements} these are. */
  public static String of(Stream<Optional<String>> elements) {
    return elements
        .map(element -> element.map(ArrayText::escape).orElse(NULL))
        .collect(Collectors.joining(SEPARATOR));
  }

  private static String escape(String value) {
    String text = value;
    for (Map.Entry<String, String> escape : ESCAPES.entrySet()) {
      text = text.replace(escape.getKey(), escape.getValue());
    }
    return VALUE + text;
  }

  private static String unescape(String element) {
    String text = element.substring(VALUE.length());
    for (Map.Entry<String, String> escape : ESCAPES.entrySet().asList().reverse()) {
      text = text.replace(escape.getValue(), escape.getKey());
    }
    return text;
  }
}
