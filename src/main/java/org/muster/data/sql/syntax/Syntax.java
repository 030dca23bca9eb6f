package org.muster.data.sql.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.muster.core.runtime.Interruption;

/** One node of the parser's tree. A node with no position of its own has that of its parent. */
public final class Syntax {
  private final JsonNode json;
  private final int offset;

  Syntax(JsonNode json, int parentOffset) {
    Interruption.check();

    JsonNode location = json.path("query_location");
    this.json = json;
    this.offset = location.isInt() ? location.intValue() : parentOffset;
  }

  /** Whether the field is there, and is neither an empty list nor an empty text. */
  public boolean has(String field) {
    JsonNode value = json.path(field);
    return value.isContainerNode() ? !value.isEmpty() : !value.asText("").isEmpty();
  }

  public Syntax child(String field) {
    return new Syntax(json.path(field), offset);
  }

  /** The elements of a list; none if it is absent. */
  public List<Syntax> children(String field) {
    return child(field).elements();
  }

  public List<Syntax> elements() {
    List<Syntax> elements = new ArrayList<>();
    json.forEach(element -> elements.add(new Syntax(element, offset)));
    return elements;
  }

  /** A field's text; empty if it is absent. */
  public String text(String field) {
    return json.path(field).asText("");
  }

  public String text() {
    return json.asText("");
  }

  public List<String> texts(String field) {
    return children(field).stream().map(Syntax::text).toList();
  }

  public boolean is(String field, String text) {
    return text(field).equals(text);
  }

  public boolean flag(String field) {
    return json.path(field).asBoolean(false);
  }

  /** Whether the two were written alike, wherever they were written and whatever their aliases. */
  public boolean sameAs(Syntax other) {
    return same(json, other.json);
  }

  public Rejection reject(String message) {
    // Some expressions, such as COALESCE, are placed only by their parts.
    int place =
        json.has("class") && !json.path("query_location").isInt()
            ? json.findValues("query_location").stream()
                .filter(JsonNode::isInt)
                .mapToInt(JsonNode::intValue)
                .min()
                .orElse(offset)
            : offset;
    return new Rejection(message, place);
  }

  private static boolean same(JsonNode one, JsonNode other) {
    if (one.isObject()) {
      Set<String> fields = Sets.newHashSet(one.fieldNames());
      other.fieldNames().forEachRemaining(fields::add);
      fields.remove("query_location");
      if (one.has("class")) {
        fields.remove("alias");
      }
      return fields.stream().allMatch(field -> same(one.path(field), other.path(field)));
    }
    if (one.isArray()) {
      return one.size() == other.size()
          && IntStream.range(0, one.size()).allMatch(i -> same(one.get(i), other.get(i)));
    }
    return one.equals(other);
  }
}
