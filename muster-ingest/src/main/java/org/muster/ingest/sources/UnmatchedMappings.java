package org.muster.ingest.sources;

import com.google.common.cache.CacheBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The mappings of one source whose field no record has had. JSON has no header to check them
 * against. See journal/bugs/misspelt-mapping-gave-null.md.
 */
final class UnmatchedMappings {
  /** A shipper can name other fields with each batch. */
  private static final int MOST_REMEMBERED = 1_000;

  private record Use(String sender, String mapping) {}

  private final Map<Use, Boolean> everMatched = boundedMap();

  /** Only a sender's latest batch counts, so that correcting its map ends the trouble. */
  private final Map<String, List<String>> unmatchedBySender = boundedMap();

  /**
   * Notes a batch, and returns whether it has an unmatched mapping that is new.
   *
   * @param matches for each {@code column=field}, whether a record has had the field
   */
  synchronized boolean note(String sender, Map<String, Boolean> matches) {
    boolean isNews = false;
    List<String> unmatched = new ArrayList<>();
    for (Map.Entry<String, Boolean> match : matches.entrySet()) {
      Use use = new Use(sender, match.getKey());
      boolean isFirstUse = !everMatched.containsKey(use);
      if (!everMatched.merge(use, match.getValue(), Boolean::logicalOr)) {
        unmatched.add(use.mapping());
        isNews |= isFirstUse;
      }
    }
    unmatchedBySender.put(sender, unmatched);
    return isNews;
  }

  synchronized boolean hasMatched(String sender, String mapping) {
    return everMatched.getOrDefault(new Use(sender, mapping), false);
  }

  synchronized Optional<String> trouble() {
    List<String> all =
        unmatchedBySender.values().stream().flatMap(List::stream).distinct().sorted().toList();
    return all.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "its records are held, since none has had the field of %s. Correct the map, or add |: to a field that is only rare"
                .formatted(String.join(" and ", all)));
  }

  private static <K, V> Map<K, V> boundedMap() {
    return CacheBuilder.newBuilder().maximumSize(MOST_REMEMBERED).<K, V>build().asMap();
  }
}
