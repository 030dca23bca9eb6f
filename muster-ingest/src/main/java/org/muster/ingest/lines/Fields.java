package org.muster.ingest.lines;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Cells;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Protocols;

/** One record's values by name, whatever their syntax was. */
interface Fields {
  /**
   * A reader that keeps all the digits of decimals. As a double, a time could be rounded into the
   * previous millisecond.
   */
  ObjectReader JSON =
      new ObjectMapper()
          .reader()
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  CharMatcher BRACKETS = CharMatcher.anyOf("[] \t");

  /** Makes something of a JSON object's tokens. */
  interface ObjectReading<T> {
    T read(JsonParser tokens) throws IOException;
  }

  @Nullable String find(String name);

  /** Returns the values of a list of several, joined by commas; null for any other field. */
  default @Nullable String findList(String name) {
    return null;
  }

  /** Returns whether neither the record nor a header has the name, even with an empty value. */
  default boolean lacks(String name) {
    return false;
  }

  /** Skips a line that only begins or ends a JSON array, and returns whether this is one. */
  static boolean skipsBrackets(String line, ParsedRecord parsed) {
    boolean isOne = BRACKETS.matchesAllOf(line);
    if (isOne) {
      // Earlier releases took it for a malformed record, which has a number.
      parsed.reportedAlready(0);
    }
    return isOne;
  }

  /** The object that ends the line, after a syslog header if there is one. */
  static JsonNode jsonObject(String line) {
    return jsonObject(line, JSON::readTree);
  }

  static <T> T jsonObject(String line, ObjectReading<T> reading) {
    int start = line.indexOf('{');
    if (start < 0) {
      throw new MalformedException(DropReason.BAD_SYNTAX, "not a JSON object");
    }
    try (JsonParser tokens = JSON.createParser(withoutEndOfElement(line.substring(start)))) {
      return reading.read(tokens);
    } catch (JsonProcessingException e) {
      throw new MalformedException(DropReason.BAD_SYNTAX, "not JSON: " + e.getOriginalMessage());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  /** The object may be an element of an array that has one to a line. */
  private static String withoutEndOfElement(String text) {
    String bare = text.stripTrailing();
    return bare.endsWith(",") || bare.endsWith("]") ? bare.substring(0, bare.length() - 1) : text;
  }

  static Fields of(JsonNode object) {
    return name -> object.hasNonNull(name) ? textOf(object.get(name)) : null;
  }

  /** Returns a value's text. A decimal has no exponent, unless it would be absurdly long. */
  static String textOf(JsonNode value) {
    boolean plain = value.isBigDecimal() && Math.abs((long) value.decimalValue().scale()) <= 30;
    return plain ? value.decimalValue().toPlainString() : value.asText("");
  }

  /** The named groups of a match. */
  static Fields of(Matcher match) {
    return name -> match.namedGroups().containsKey(name) ? match.group(name) : null;
  }

  /** The values of a record under a header. */
  static Fields of(List<String> header, List<String> values) {
    if (values.size() != header.size()) {
      throw new MalformedException(
          DropReason.BAD_SYNTAX, values.size() + " fields, but the header has " + header.size());
    }
    return name -> {
      int index = header.indexOf(name);
      return index < 0 ? null : values.get(index);
    };
  }

  /** Finds a value by its name, or else by the first of its other names that has one. */
  default @Nullable String findFirst(String name, List<String> otherNames) {
    String value = find(name);
    for (int i = 0; value == null && i < otherNames.size(); i++) {
      value = find(otherNames.get(i));
    }
    return value;
  }

  /** Reads TCP flags, as a decimal or hexadecimal number, or as letters such as {@code .A..S.}. */
  default @Nullable Integer tcpFlags(String name, int protocol) {
    String text = protocol == Protocols.TCP ? find(name) : null;
    if (text == null) {
      return null;
    }
    if (text.startsWith("0x")) {
      return Integer.valueOf(text.substring(2), 16);
    }
    String lowestBitFirst = "FSRPAUEC";
    if (!CharMatcher.anyOf(lowestBitFirst + ".").matchesAllOf(text)) {
      return Math.toIntExact(number(name));
    }
    return text.chars()
        .filter(letter -> letter != '.')
        .reduce(0, (flags, letter) -> flags | 1 << lowestBitFirst.indexOf(letter));
  }

  default String text(String name) {
    String text = find(name);
    if (text == null) {
      throw new MalformedException(DropReason.MISSING_FIELD, "no " + name);
    }
    return text;
  }

  default IpAddress address(String name) {
    return IpAddress.parse(text(name));
  }

  default long number(String name) {
    return numberIn(name, text(name));
  }

  private static long numberIn(String name, String text) {
    try {
      return Cells.wholeNumber(text);
    } catch (IllegalArgumentException e) {
      throw new MalformedException(DropReason.BAD_VALUE, name + ": " + e.getMessage());
    }
  }

  default long numberOrZero(String name) {
    String text = find(name);
    return text == null ? 0 : numberIn(name, text);
  }

  default @Nullable Integer port(String name, int protocol) {
    String text = Protocols.hasPorts(protocol) ? find(name) : null;
    return text == null ? null : Math.toIntExact(numberIn(name, text));
  }
}
