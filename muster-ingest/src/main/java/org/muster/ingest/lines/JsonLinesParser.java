package org.muster.ingest.lines;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.TextInput;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.lines.JsonPaths.Found;

/** One JSON object on each line, read through a {@link ColumnMapping}. */
public final class JsonLinesParser extends LineParser {
  private final ColumnMapping columns;
  private final JsonPaths paths;
  private final ImportedTimes times;
  private final Map<String, List<String>> unseenFields;

  public JsonLinesParser(LineOptions options) {
    columns = options.columns();
    paths = JsonPaths.of(columns.fields());
    times = ImportedTimes.of(options);
    unseenFields = new LinkedHashMap<>(columns.statedFields());
  }

  @Override
  public Map<String, Boolean> mappingMatches() {
    Map<String, Boolean> matches = new LinkedHashMap<>();
    columns
        .statedFields()
        .forEach(
            (column, names) ->
                matches.put(
                    column + "=" + String.join("|", names), !unseenFields.containsKey(column)));
    return matches;
  }

  @Override
  boolean mayHaveZeros(String line) {
    return line.contains("\0\0{");
  }

  @Override
  void parse(String line, ParsedRecord parsed) {
    if (Fields.skipsBrackets(line, parsed)) {
      return;
    }
    Map<String, Found> found =
        Fields.jsonObject(line.replace(TextInput.UNREADABLE, '\uFFFD'), paths::read);
    if (line.indexOf(TextInput.UNREADABLE) >= 0
        && found.values().stream().anyMatch(each -> each.value().toString().contains("\uFFFD"))) {
      throw new MalformedException(DropReason.BAD_VALUE, "a mapped value is not UTF-8");
    }
    unseenFields.values().removeIf(names -> !Collections.disjoint(found.keySet(), names));
    columns.emit(new Picked(found), times, parsed);
  }

  private record Picked(Map<String, Found> found) implements Fields {
    private @Nullable JsonNode at(String path) {
      Found best = found.get(path);
      return best == null ? null : best.value();
    }

    @Override
    public boolean lacks(String name) {
      return !found.containsKey(name);
    }

    @Override
    public @Nullable String find(String name) {
      JsonNode value = at(name);
      if (value == null || value.size() > 1) {
        return null;
      }
      return Fields.textOf(value.isArray() ? value.get(0) : value);
    }

    @Override
    public @Nullable String findList(String name) {
      JsonNode value = at(name);
      return value == null || value.size() < 2
          ? null
          : Streams.stream(value).map(Fields::textOf).collect(joining(","));
    }
  }
}
