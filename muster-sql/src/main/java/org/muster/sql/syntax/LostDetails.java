package org.muster.sql.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the query's text says but the parser's tree does not. The details are found in the text, and
 * added to the nodes that stand at the same positions, as these fields:
 *
 * <ul>
 *   <li>{@code written_type} of a cast, since the parser has one name for several of PostgreSQL's
 *       types, and drops lengths and the units of intervals;
 *   <li>{@code written_number} of a constant that the parser has rounded to a double;
 *   <li>{@code lateral} of a subquery in FROM;
 *   <li>{@code whole_row} of a column that stands in for {@code t.*};
 *   <li>{@code keyword} of a column that is really a word such as CURRENT_DATE;
 *   <li>{@code function_name} of an operator that had a stand-in.
 * </ul>
 *
 * <p>The parser also drops each key of a GROUP BY that it takes for a repetition, though the two
 * may differ in just these details. So a stand-in that finds no node fails the statement, unless it
 * is certain to have been a true repetition.
 */
final class LostDetails {
  /**
   * Stands for a type whose name is in quotes, as in the message "the type ... is not supported".
   */
  private static final String QUOTED_TYPE = "in quotes";

  /** The parser reads a longer number as a double, as it does one with an exponent. */
  private static final int MOST_EXACT_DIGITS = 38;

  private static final String MODIFIERS = "(?:\\s*+\\([^()]{0,40}+\\))?+";
  private static final String FIELD = "\\s++(?:year|month|day|hour|minute|second)\\b";
  private static final String TYPE =
      "(?:pg_catalog\\s*+\\.\\s*+)?+(?<type>(?:double\\s++precision\\b|interval"
          + FIELD
          + "(?:\\s++to"
          + FIELD
          + ")?+|\\w++(?:\\s++varying\\b)?+)"
          + MODIFIERS
          + "(?:\\s*+with(?:out)?\\s++time\\s++zone\\b)?+)";
  private static final Pattern CAST_TARGET = Pattern.compile("\\s*+" + TYPE);
  private static final Pattern TYPED_LITERAL = Pattern.compile("\\b" + TYPE + "\\s*+(?=\\x00)");
  private static final Pattern STRUCTURE =
      Pattern.compile("\\b(?:cast|lateral)\\s*+\\(|[()]|::|\\bas\\b");
  private static final Pattern NUMBER =
      Pattern.compile("(?<![\\w$])(?:\\d++\\.?+\\d*+|\\.\\d++)(?:e[-+]?\\d++)?");

  private static final Pattern KEYWORD =
      Pattern.compile(
          "(?<![\\w$\\P{ASCII}])(?:current_(?:date|time|timestamp|user|role|catalog|schema)"
              + "|localtime|localtimestamp|user|session_user)(?![\\w$\\P{ASCII}])");

  /** The parser counts bytes. This has the byte offset of each character. */
  private final int[] offsets;

  private final Map<Integer, String> operators = new HashMap<>();
  private final Set<Integer> wholeRows = new HashSet<>();
  private final Set<Integer> keywords = new HashSet<>();
  private final Map<Integer, String> castTypes = new HashMap<>();
  private final Map<Integer, String> literalTypes = new HashMap<>();
  private final NavigableMap<Integer, String> numbers = new TreeMap<>();

  /** How each stand-in, and each operator like one, was written, until it is found in the tree. */
  private final NavigableMap<Integer, String> missing = new TreeMap<>();

  /** What the parser made of those that were found in a GROUP BY, by how they were written. */
  private final SetMultimap<String, String> readingsInKeys = HashMultimap.create();

  /** Where the numbers are that were found as doubles, and how those in a GROUP BY were written. */
  private final Set<Integer> doubles = new HashSet<>();

  private final SetMultimap<Double, String> doublesInKeys = HashMultimap.create();

  /** Where each LATERAL subquery starts and ends. */
  private final NavigableMap<Integer, Integer> laterals = new TreeMap<>();

  /**
   * @param code the query in lower case, with spaces for comments and NULs for what is quoted
   */
  LostDetails(String sql, String code) {
    offsets = new int[sql.length() + 1];
    for (int i = 0; i < sql.length(); i++) {
      char character = sql.charAt(i);
      int bytes =
          character < 0x80 ? 1 : character < 0x800 || Character.isSurrogate(character) ? 2 : 3;
      offsets[i + 1] = offsets[i] + bytes;
    }
    NUMBER
        .matcher(code)
        .results()
        .forEach(each -> numbers.put(offsets[each.start()], each.group()));
    TYPED_LITERAL
        .matcher(code)
        .results()
        .forEach(each -> literalTypes.put(offsets[each.end()], normalize(each.group("type"))));
    KEYWORD.matcher(code).results().forEach(each -> keywords.add(offsets[each.start()]));
    findCastsAndLaterals(code);
  }

  void addOperator(int index, String operator) {
    operators.put(offsets[index], operator);
    missing.put(offsets[index], operator);
  }

  /** Notes an operator that the parser cannot tell from a stand-in. */
  void addLookalike(int index, String operator) {
    missing.put(offsets[index], operator);
  }

  void addWholeRow(int index) {
    wholeRows.add(offsets[index]);
    missing.put(offsets[index], "*");
  }

  void restore(JsonNode tree) {
    restore(tree, false);
    missing.forEach(
        (offset, written) -> {
          boolean matters =
              operators.containsKey(offset)
                  || wholeRows.contains(offset)
                  || !readingsInKeys.isEmpty();
          if (matters && !isUnmistakable(written)) {
            throw mistakable(offset);
          }
        });
    numbers.forEach(
        (offset, written) -> {
          if (!doubles.contains(offset) && isLikeAnotherDouble(written)) {
            throw mistakable(offset);
          }
        });
  }

  private static Rejection mistakable(int offset) {
    return new Rejection(
        "this cannot be told from a similar key of the GROUP BY, or is in a window that is not used; compute the keys in a subquery",
        offset);
  }

  /** Whether the parser rounds the number to a double that a key has with another spelling. */
  private boolean isLikeAnotherDouble(String number) {
    return (number.contains("e") || number.length() > MOST_EXACT_DIGITS)
        && doublesInKeys.get(Double.valueOf(number)).stream().anyMatch(key -> !key.equals(number));
  }

  /** Whether a key has the same spelling, and no key has another that the parser reads alike. */
  private boolean isUnmistakable(String written) {
    Set<String> readings = readingsInKeys.get(written);
    return !readings.isEmpty()
        && readingsInKeys.entries().stream()
            .allMatch(each -> each.getKey().equals(written) || !readings.contains(each.getValue()));
  }

  private void restore(JsonNode tree, boolean inKey) {
    if (tree instanceof ObjectNode node) {
      int offset = offsetOf(node);
      String written =
          node.path("type").asText().equals("OPERATOR_NOT") ? null : missing.remove(offset);
      if (written != null && inKey) {
        readingsInKeys.put(written, node.path("function_name").asText());
      }
      if (operators.containsKey(offset) && !node.path("type").asText().equals("OPERATOR_NOT")) {
        node.put("function_name", operators.get(offset));
      }
      switch (node.path("type").asText()) {
        case "COLUMN_REF" ->
            node.put("whole_row", wholeRows.contains(offset))
                .put("keyword", keywords.contains(offset));
        case "OPERATOR_CAST" -> restoreType(node);
        case "VALUE_CONSTANT" -> restoreNumber(node, inKey);
        case "SUBQUERY" -> node.put("lateral", !node.has("class") && claimLateral(node));
        default -> {}
      }
    }
    if (tree.isArray()) {
      tree.forEach(element -> restore(element, inKey));
    }
    for (Map.Entry<String, JsonNode> field : tree.properties()) {
      restore(field.getValue(), inKey || field.getKey().equals("group_expressions"));
    }
  }

  private void findCastsAndLaterals(String code) {
    Deque<MatchResult> open = new ArrayDeque<>();
    Matcher target = CAST_TARGET.matcher(code);
    for (MatchResult token : STRUCTURE.matcher(code).results().toList()) {
      MatchResult bracket = open.peek();
      String enclosing = bracket == null ? "" : bracket.group();
      int enclosingStart = bracket == null ? 0 : offsets[bracket.start()];
      if (token.group().endsWith("(")) {
        open.push(token);
      } else if (token.group().equals(")")) {
        open.poll();
        if (enclosing.startsWith("lateral")) {
          laterals.put(enclosingStart, offsets[token.end()]);
        }
      } else if (token.group().equals("::") || enclosing.startsWith("cast")) {
        castTypes.put(
            token.group().equals("::") ? offsets[token.start()] : enclosingStart,
            target.region(token.end(), code.length()).lookingAt()
                ? normalize(target.group("type"))
                : QUOTED_TYPE);
      }
    }
  }

  /** The parser also makes casts of its own, as for TRUE, and those get no written type. */
  private void restoreType(ObjectNode cast) {
    boolean isTypedLiteral =
        cast.at("/child/value/type/id").asText().equals("VARCHAR")
            && !cast.at("/cast_type/id").asText().equals("BOOLEAN");
    if (castTypes.containsKey(offsetOf(cast))) {
      cast.put("written_type", castTypes.get(offsetOf(cast)));
    } else if (isTypedLiteral) {
      cast.put(
          "written_type", literalTypes.getOrDefault(offsetOf(cast.path("child")), QUOTED_TYPE));
    }
  }

  /** A negative constant is placed at its sign. */
  private void restoreNumber(ObjectNode constant, boolean inKey) {
    Map.Entry<Integer, String> written = numbers.ceilingEntry(offsetOf(constant));
    if (written != null && constant.at("/value/type/id").asText().equals("DOUBLE")) {
      constant.put("written_number", written.getValue());
      doubles.add(written.getKey());
      if (inKey) {
        doublesInKeys.put(Double.valueOf(written.getValue()), written.getValue());
      }
    }
  }

  /**
   * A subquery has no position, but its parts have. The tree is visited from the top, so the first
   * subquery whose parts all lie within a LATERAL's brackets is the one that the word belongs to.
   */
  private boolean claimLateral(JsonNode subquery) {
    if (laterals.isEmpty()) {
      return false;
    }
    List<Integer> parts =
        subquery.findValues("query_location").stream()
            .filter(JsonNode::isInt)
            .map(JsonNode::intValue)
            .sorted()
            .toList();
    Map.Entry<Integer, Integer> brackets =
        parts.isEmpty()
            ? null
            : laterals.headMap(parts.getFirst(), true).reversed().entrySet().stream()
                .filter(each -> each.getValue() > parts.getLast())
                .findFirst()
                .orElse(null);
    return brackets != null && laterals.remove(brackets.getKey()) != null;
  }

  static int offsetOf(JsonNode node) {
    JsonNode location = node.path("query_location");
    return location.isInt() ? location.intValue() : -1;
  }

  /** One space between words, and none before or within brackets. */
  private static String normalize(String type) {
    return type.replaceAll("\\s++", " ").replaceAll(" ?([(,]) ?| (\\))", "$1$2");
  }
}
