package org.muster.ingest.lines;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.google.common.primitives.Longs;
import org.jspecify.annotations.Nullable;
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

  @Nullable String find(String name);

  /** The object that ends the line, after a syslog header if there is one. */
  static JsonNode jsonObject(String line) {
    int start = line.indexOf('{');
    if (start < 0) {
      throw new MalformedException(DropReason.BAD_SYNTAX, "not a JSON object");
    }
    try {
      return JSON.readTree(line.substring(start));
    } catch (JsonProcessingException e) {
      throw new MalformedException(DropReason.BAD_SYNTAX, "not JSON: " + e.getOriginalMessage());
    }
  }

  static Fields of(JsonNode object) {
    return name -> object.hasNonNull(name) ? object.get(name).asText() : null;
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
    Long number = Longs.tryParse(text(name));
    if (number == null) {
      throw new MalformedException(DropReason.BAD_VALUE, name + " is '" + text(name) + "'");
    }
    return number;
  }

  default long numberOrZero(String name) {
    return find(name) == null ? 0 : number(name);
  }

  default @Nullable Integer port(String name, int protocol) {
    return Protocols.hasPorts(protocol) && find(name) != null
        ? Math.toIntExact(number(name))
        : null;
  }
}
