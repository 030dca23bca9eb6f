package org.muster.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Lets a query use, as names, words that DuckDB's grammar keeps for itself and PostgreSQL's does
 * not: {@code min(ts) first}, or a WITH query called {@code anti}. A word that stops the parser is
 * disguised, and put back in the tree.
 */
final class Keywords {
  private static final int MOST_DISGUISES = 40;

  private static final Pattern NAME =
      Pattern.compile(
          "(?:anti|asof|describe|glob|lambda|pivot|positional|qualify|semi|show|summarize|unpack|unpivot"
              + "|access|action|after|before|connection|current|data|depth|event|first|groups|index|interval|key|label|last|level"
              + "|location|map|matched|method|name|names|new|next|old|owner|percent|policy|position|prior|range|row|rows|rule|sample"
              + "|seconds|minutes|hours|days|sequence|server|session|share|source|start|target|ties|time|timestamp|type|value|version|zone)\\b");

  private Keywords() {}

  /** The parser's reply. If disguises do not help, that is its first complaint. */
  static JsonNode parseAllowingNames(String sql, Function<String, JsonNode> parser) {
    JsonNode first = parser.apply(sql);
    JsonNode reply = first;
    StringBuilder text = new StringBuilder(sql);
    Map<String, String> wordsByDisguise = new HashMap<>();
    for (int count = 0; count < MOST_DISGUISES && reply.path("error").asBoolean(); count++) {
      Matcher word = NAME.matcher(text).region(indexOfError(sql, reply), sql.length());
      if (!reply.has("position") || !word.lookingAt()) {
        break;
      }
      String disguise = "_" + word.group().substring(1);
      if (Pattern.compile("\\b" + disguise + "\\b").matcher(sql).find()) {
        break;
      }
      wordsByDisguise.put(disguise, word.group());
      text.setCharAt(word.start(), '_');
      reply = parser.apply(text.toString());
    }
    if (reply.path("error").asBoolean()) {
      return first;
    }
    return wordsByDisguise.isEmpty() ? reply : restore(reply, text.toString(), wordsByDisguise);
  }

  /** Errors, unlike nodes, are placed by character. */
  static int indexOfError(String sql, JsonNode reply) {
    return sql.offsetByCodePoints(
        0, Math.clamp(reply.path("position").asInt(), 0, sql.codePointCount(0, sql.length())));
  }

  /** Puts names back in the tree that was made of this text. Strings are left as they are. */
  static JsonNode restore(JsonNode tree, String text, Map<String, String> words) {
    return restore(tree, text.getBytes(UTF_8), words);
  }

  private static JsonNode restore(JsonNode tree, byte[] text, Map<String, String> words) {
    if (tree instanceof ObjectNode object) {
      boolean isLiteral =
          tree.path("class").asText().equals("CONSTANT") && !isWrittenAsName(tree, text);
      object.properties().stream()
          .filter(field -> !(isLiteral && field.getKey().equals("value")))
          .forEach(field -> field.setValue(restore(field.getValue(), text, words)));
    } else if (tree instanceof ArrayNode array) {
      for (int i = 0; i < array.size(); i++) {
        array.set(i, restore(array.get(i), text, words));
      }
    }
    return tree.isTextual()
        ? TextNode.valueOf(words.getOrDefault(tree.asText(), tree.asText()))
        : tree;
  }

  /** The parser makes a constant of the name in {@code extract("Hour" FROM ts)}. */
  private static boolean isWrittenAsName(JsonNode constant, byte[] text) {
    int offset = LostDetails.offsetOf(constant);
    return offset >= 0 && offset < text.length && (text[offset] == '"' || text[offset] == '_');
  }
}
