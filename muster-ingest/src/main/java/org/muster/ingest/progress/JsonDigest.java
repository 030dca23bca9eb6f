package org.muster.ingest.progress;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Knows a JSON object by its members, in whatever order and spacing. Its hash and its stamp are
 * stored, so they must never change.
 */
final class JsonDigest {
  private static final JsonFactory JSON = new JsonFactory();

  /** No shorter value is a time. */
  private static final int SHORTEST_TIME = 8;

  /** Beats change this with each start. */
  private static final String OF_ONE_RUN = "ephemeral_id";

  private long hash;
  private long stamp = Stamps.NONE;

  private JsonDigest() {}

  /** Gives nothing unless the text is an object that has a time in other members than these. */
  static Optional<JsonDigest> of(String text, Collection<String> ignored) {
    JsonDigest digest = new JsonDigest();
    try (JsonParser parser = JSON.createParser(text)) {
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        digest.hash = digest.read(parser, ignored);
      }
    } catch (IOException notStrictJson) {
      return Optional.empty();
    }
    return digest.stamp == Stamps.NONE ? Optional.empty() : Optional.of(digest);
  }

  long hash() {
    return hash;
  }

  /** The highest of its values' {@link Stamps}. */
  long stamp() {
    return stamp;
  }

  private long read(JsonParser parser, Collection<String> ignored) throws IOException {
    long sum = 0;
    if (parser.currentToken() == JsonToken.START_OBJECT) {
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        if (ignored.contains(name) || name.endsWith(OF_ONE_RUN)) {
          parser.skipChildren();
        } else {
          sum += HashCommon.murmurHash3(31 * read(parser, List.of()) + name.hashCode());
        }
      }
    } else if (parser.currentToken() == JsonToken.START_ARRAY) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        sum = HashCommon.murmurHash3(sum + 1) + read(parser, List.of());
      }
    } else {
      String value = parser.getText();
      stamp = value.length() < SHORTEST_TIME ? stamp : Math.max(stamp, Stamps.of(value));
      sum = FileRecord.hash(value);
    }
    return sum;
  }
}
