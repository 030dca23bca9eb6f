package org.muster.ingest.lines;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import java.time.ZoneId;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;

/** A JSON object in which a log shipper has put members of its own beside a device's record. */
public final class Wrapper {
  /** Where Logstash, Vector and Fluent Bit put a record's time, or the time when they read it. */
  public static final ImmutableList<String> STAMPS =
      ImmutableList.of("@timestamp", "timestamp", "date");

  /** Zeros may only pad a coarser clock's stamp, and nines may be its rounding error. */
  private static final String FINE_FRACTION = "\\d{3}(?!999)0{0,2}[1-9]";

  private static final Pattern MICROSECONDS =
      Pattern.compile("(\\d{6}|:\\d\\d)[.,]" + FINE_FRACTION);
  private static final Pattern RECEIVED = Pattern.compile("(?=\\d{6}$)" + FINE_FRACTION);

  private final ObjectNode object;

  /** Throws {@link MalformedException} if the text is no JSON object. */
  public Wrapper(String text) {
    try {
      if (!(Fields.JSON.readTree(text) instanceof ObjectNode whole)) {
        throw new MalformedException(DropReason.BAD_SYNTAX, "not a JSON object");
      }
      object = whole;
    } catch (JsonProcessingException e) {
      throw new MalformedException(DropReason.BAD_SYNTAX, "not JSON: " + e.getOriginalMessage());
    }
  }

  /** Throws {@link MalformedException} if the member holds no text. */
  public String line(String name) {
    if (!member(name).isTextual()) {
      throw new MalformedException(DropReason.MISSING_FIELD, "no text in " + name);
    }
    return member(name).asText().stripTrailing();
  }

  /** Reads the first of these members that it has. Gives nothing unless that is one sure time. */
  public OptionalLong millis(List<String> names, ZoneId zone) {
    try {
      return names.stream()
          .map(this::member)
          .filter(value -> !value.isMissingNode())
          .mapToLong(value -> millis(Fields.textOf(value), zone))
          .findFirst();
    } catch (IllegalArgumentException unreadable) {
      return OptionalLong.empty();
    }
  }

  private static long millis(String text, ZoneId zone) {
    return TimeValues.millis(
        text,
        local -> {
          checkArgument(zone.getRules().getValidOffsets(local).size() == 1);
          return local.atZone(zone).toInstant().toEpochMilli();
        });
  }

  /** The line's place in its file, if the shipper gives it. */
  public @Nullable Long offset() {
    return Longs.tryParse(member(object.has("offset") ? "offset" : "log.offset").asText());
  }

  /**
   * Returns whether its offset, or a stamp finer than a millisecond, sets equal lines apart. The
   * manual's syslog-ng sends its microseconds as {@code received}.
   */
  public boolean hasSerial() {
    return offset() != null
        || RECEIVED.matcher(member("received").asText()).lookingAt()
        || STAMPS.stream()
            .map(this::member)
            .anyMatch(
                stamp ->
                    !stamp.isMissingNode() && MICROSECONDS.matcher(Fields.textOf(stamp)).find());
  }

  /** Returns the object's text without these members. */
  public String without(Collection<String> names) {
    return object.deepCopy().remove(names).toString();
  }

  private JsonNode member(String path) {
    return object.has(path) ? object.get(path) : object.at("/" + path.replace('.', '/'));
  }
}
