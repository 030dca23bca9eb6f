package org.muster.client.lists;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.StoppableReader;
import org.muster.core.schema.Timestamps;

/** Reads the addresses and networks of a STIX 2 bundle's indicators and observables. */
final class StixIndicators {
  private static final String STRING = "'(?:[^'\\\\]++|\\\\.)*+'";
  private static final String OPERANDS =
      "\\s*+\\(?+\\s*+" + STRING + "(?:\\s*+,\\s*+" + STRING + ")*+";
  private static final Pattern STIX_PATTERN = Pattern.compile("[\\s(]*+\\[");
  private static final Pattern DENIAL = Pattern.compile("(?:!=|\\bNOT\\s*+[=A-Z]++)" + OPERANDS);
  private static final Pattern QUOTED = Pattern.compile(STRING);

  /**
   * A test of any object's value by an operator that asserts it. A version such as 1.2.3.4 is no
   * value.
   */
  private static final Pattern COMPARISON =
      Pattern.compile("[:.]value\\s*+(?:=|ISSUBSET|IN)" + OPERANDS);

  private static final Pattern NARROWED = Pattern.compile("\\b(?:AND|FOLLOWEDBY|REPEATS|START)\\b");
  private static final int MOST_SHOWN = 5;

  private StixIndicators() {}

  static boolean isBundle(String text) {
    return text.stripLeading().startsWith("{") && text.contains("\"objects\"");
  }

  static IndicatorFile parse(String text) {
    List<String> addresses = new ArrayList<>();
    int skipped = 0;
    int narrowed = 0;
    List<String> untaken = new ArrayList<>();
    for (Entry entry : latestVersions(objectsOf(text))) {
      List<String> asserted = entry.revoked() ? List.of() : entry.values().toList();
      List<String> found =
          asserted.stream().flatMap(value -> IndicatorText.addressIn(value).stream()).toList();
      Stream.concat(
              asserted.stream().filter(value -> IndicatorText.addressIn(value).isEmpty()),
              entry.revoked() ? Stream.empty() : entry.otherTexts())
          .filter(IndicatorText::mentionsAddress)
          .forEach(value -> untaken.add(Ascii.truncate(value, 60, "...")));
      addresses.addAll(found);
      skipped += found.isEmpty() && entry.type().equals("indicator") ? 1 : 0;
      narrowed += !found.isEmpty() && NARROWED.matcher(entry.pattern()).find() ? 1 : 0;
    }
    checkArgument(!addresses.isEmpty(), "The STIX bundle has no address or network.");
    IndicatorFile plain = IndicatorFile.parse(String.join("\n", addresses) + "\n");
    List<String> notes = new ArrayList<>(plain.notes());
    if (skipped > 0) {
      notes.add("Indicators that are revoked or name no address are left out: " + skipped + ".");
    }
    if (!untaken.isEmpty()) {
      notes.add(
          "Other texts that mention an address are left out: %d, such as %s"
              .formatted(untaken.size(), String.join("; ", Iterables.limit(untaken, MOST_SHOWN))));
    }
    if (narrowed > 0) {
      notes.add(
          "Patterns of which only the addresses are read, and not the further conditions: "
              + narrowed
              + ".");
    }
    Tlp marking = Markings.strictestIn(text, List.of(), List.of(), List.of()).orElse(null);
    return new IndicatorFile(
        plain.table().marked(marking),
        skipped,
        List.copyOf(notes),
        marking,
        List.of(),
        plain.survey());
  }

  /** A revocation is final, whatever its date. Objects with one ID and one date all count. */
  private static List<Entry> latestVersions(List<Entry> all) {
    Comparator<Entry> byVersion =
        Comparator.comparing(Entry::revoked).thenComparingLong(Entry::modifiedAt);
    Map<String, Entry> latest =
        all.stream()
            .collect(Collectors.toMap(Entry::id, entry -> entry, BinaryOperator.maxBy(byVersion)));
    return all.stream()
        .filter(
            entry -> {
              Entry last = latest.getOrDefault(entry.id(), entry);
              return entry.id().isEmpty()
                  || entry.equals(last)
                  || byVersion.compare(entry, last) == 0;
            })
        .toList();
  }

  private static List<Entry> objectsOf(String text) {
    try {
      Bundle bundle =
          new ObjectMapper()
              .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .readValue(new StoppableReader(text), Bundle.class);
      checkArgument(
          !bundle.more(),
          "The file is only one page of a TAXII collection. Ask its server for all in one.");
      return requireNonNullElse(bundle.objects(), List.<Entry>of()).stream()
          .filter(Objects::nonNull)
          .toList();
    } catch (JacksonException malformed) {
      // The parser's own words quote the text, which may hold a feed's key.
      JsonLocation place = requireNonNullElse(malformed.getLocation(), JsonLocation.NA);
      throw new IllegalArgumentException(
          "The file is not a STIX bundle: it is malformed at " + place.offsetDescription() + ".");
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  private record Bundle(@Nullable List<Entry> objects, boolean more) {}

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
      String id,
      String modified,
      String pattern,
      @JsonDeserialize(using = TextOnly.class) @Nullable String value,
      boolean revoked,
      @Nullable Map<String, Entry> objects) {
    @SuppressWarnings("UnusedMethod") // Jackson calls it.
    Entry {
      type = Strings.nullToEmpty(type);
      id = Strings.nullToEmpty(id);
      modified = Strings.nullToEmpty(modified);
      pattern = Strings.nullToEmpty(pattern);
    }

    long modifiedAt() {
      try {
        return modified.isEmpty() || id.isEmpty() ? 0 : Timestamps.parse(modified);
      } catch (IllegalArgumentException quotesTheText) {
        throw new IllegalArgumentException(
            "The file is not a STIX bundle: an object's 'modified' is no ISO 8601 time.");
      }
    }

    Stream<String> values() {
      if (isAddress(type)) {
        return Stream.of(String.valueOf(value));
      } else if (objects != null && !objects.isEmpty()) {
        // STIX 2.0 keeps its observables inside observed-data.
        return objects.values().stream().filter(Objects::nonNull).flatMap(Entry::values);
      }
      return COMPARISON.matcher(pattern).results().flatMap(match -> stringsIn(match.group()));
    }

    /** The other strings of a pattern, or all of one that is in another language than STIX's. */
    Stream<String> otherTexts() {
      String rest = COMPARISON.matcher(pattern).replaceAll("");
      return STIX_PATTERN.matcher(pattern).lookingAt()
          ? stringsIn(DENIAL.matcher(rest).replaceAll(""))
          : Stream.of(rest);
    }

    private static Stream<String> stringsIn(String text) {
      return QUOTED
          .matcher(text)
          .results()
          .map(quoted -> quoted.group().substring(1, quoted.group().length() - 1).strip());
    }

    private static boolean isAddress(String type) {
      return type.matches("ipv[46]-addr");
    }
  }
}
