package org.muster.ingest.lines;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.RecordSink;

/** One JSON object on each line, read through a {@link ColumnMapping}. */
public final class JsonLinesParser extends LineParser {
  private final LineOptions options;

  public JsonLinesParser(LineOptions options) {
    this.options = options;
  }

  @Override
  void parse(String line, RecordSink sink) {
    JsonNode object = Fields.jsonObject(line);
    options.columns().emit(name -> find(object, name), options.clock().getZone(), sink);
  }

  /**
   * Finds a value by a path with dots. Elasticsearch treats {@code {"a.b": 1}} and {@code {"a":
   * {"b": 1}}} alike, so each dot may or may not lead into an object. The values of a list are
   * joined by commas.
   */
  private static @Nullable String find(JsonNode object, String path) {
    JsonNode value = object.path(path);
    if (value.isValueNode()) {
      return Fields.textOf(value);
    }
    if (value.isArray() && !value.isEmpty()) {
      return Streams.stream(value).map(Fields::textOf).collect(joining(","));
    }
    for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
      String found = find(object.path(path.substring(0, dot)), path.substring(dot + 1));
      if (found != null) {
        return found;
      }
    }
    return null;
  }
}
