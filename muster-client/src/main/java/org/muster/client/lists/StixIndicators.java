package org.muster.client.lists;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the addresses and networks of a STIX 2 bundle's indicators and observables. */
final class StixIndicators {
  private static final Pattern COMPARISON =
      Pattern.compile(
          "(?:ipv[46]-addr:|(?:src|dst)_ref\\.)value\\s*+(?:=|ISSUBSET|IN)\\s*+('[^']*+'|\\([^()]*+\\))");
  private static final Pattern NARROWED = Pattern.compile("\\b(?:AND|FOLLOWEDBY|REPEATS|START)\\b");
  private static final Splitter VALUES =
      Splitter.on(CharMatcher.anyOf("(),'").or(CharMatcher.whitespace())).omitEmptyStrings();

  private StixIndicators() {}

  static boolean isBundle(String text) {
    return text.stripLeading().startsWith("{") && text.contains("\"objects\"");
  }

  static IndicatorFile parse(String text) {
    List<String> addresses = new ArrayList<>();
    int skipped = 0;
    int narrowed = 0;
    for (Entry entry : objectsOf(text)) {
      List<String> found =
          entry.revoked()
              ? List.of()
              : entry.values().filter(value -> IndicatorText.addressIn(value).isPresent()).toList();
      addresses.addAll(found);
      skipped += found.isEmpty() && entry.type().equals("indicator") ? 1 : 0;
      narrowed += !found.isEmpty() && NARROWED.matcher(entry.pattern()).find() ? 1 : 0;
    }
    checkArgument(!addresses.isEmpty(), "The STIX bundle has no address or network.");
    IndicatorFile plain = IndicatorFile.parse(String.join("\n", addresses));
    List<String> notes = new ArrayList<>(plain.notes());
    if (skipped > 0) {
      notes.add("Indicators that are revoked or name no address are left out: " + skipped + ".");
    }
    if (narrowed > 0) {
      notes.add(
          "Patterns of which only the addresses are read, and not the further conditions: "
              + narrowed
              + ".");
    }
    return new IndicatorFile(plain.table(), skipped, List.copyOf(notes));
  }

  private static List<Entry> objectsOf(String text) {
    try {
      Bundle bundle =
          new ObjectMapper()
              .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .readValue(text, Bundle.class);
      return requireNonNullElse(bundle.objects(), List.<Entry>of()).stream()
          .filter(Objects::nonNull)
          .toList();
    } catch (JacksonException malformed) {
      throw new IllegalArgumentException(
          "The file is not a STIX bundle: " + malformed.getOriginalMessage(), malformed);
    }
  }

  private record Bundle(@Nullable List<Entry> objects) {}

  /** Other kinds of object may have any JSON as their value, whose tree could fill the heap. */
  static final class TextOnly extends JsonDeserializer<String> {
    @Override
    public String deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return parser.skipChildren().getValueAsString("");
    }
  }

  private record Entry(
      String type,
      String pattern,
      @JsonDeserialize(using = TextOnly.class) @Nullable String value,
      boolean revoked) {
    @SuppressWarnings("UnusedMethod") // Jackson calls it.
    Entry {
      type = Strings.nullToEmpty(type);
      pattern = Strings.nullToEmpty(pattern);
    }

    Stream<String> values() {
      return type.matches("ipv[46]-addr")
          ? Stream.of(String.valueOf(value))
          : COMPARISON
              .matcher(pattern)
              .results()
              .flatMap(match -> VALUES.splitToStream(match.group(1)));
    }
  }
}
