package org.muster.peer.standing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Doubles;
import java.math.MathContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.muster.client.Answer;

/**
 * An answer's rows, by the hashes of their keys. A row is identified by its key columns, and its
 * other columns are its values.
 */
record Findings(Answer answer, Map<Long, Group> groups) {
  static final int MOST_ROWS = 5_000;

  /** A total is remembered for each column of each row, so there may be fewer wide rows. */
  private static final int MOST_VALUES = 100_000;

  /**
   * The types of counts, sums, averages and times. By default, all other columns are keys, and so
   * is any column by which the question groups.
   */
  private static final Set<String> VALUE_TYPES =
      Set.of("bigint", "numeric", "double precision", "timestamp", "interval");

  /** The last digits of a double depend on the order in which the sites' parts were merged. */
  private static final MathContext RELIABLE_DIGITS = new MathContext(9);

  /**
   * The rows that have one key. There is usually one.
   *
   * @param digest a hash of the rows, whatever their order
   * @param totals the number of rows, and then the sum of each column's numbers
   */
  record Group(List<List<JsonNode>> rows, long digest, List<Double> totals) {}

  /**
   * Throws {@link IllegalArgumentException} if the answer does not suit these settings.
   *
   * @param grouped the positions of the columns by which the question groups
   */
  static Findings of(Answer answer, Set<Integer> grouped, Settings settings) {
    List<Integer> keys = keysOf(answer, grouped, settings.keyColumns());
    if (settings.onlyNew() && keys.isEmpty() && answer.rows().size() > 1) {
      throw new IllegalArgumentException(
          "No column tells this answer's rows apart, so a new row would never be reported. Name the key columns.");
    }
    IntPredicate isRounded =
        at -> !keys.contains(at) && answer.columns().get(at).type().startsWith("double precision");
    Map<Long, List<List<JsonNode>>> byKey =
        answer.rows().stream()
            .collect(
                Collectors.groupingBy(
                    row -> hash(keys.stream().map(row::get).toList(), _ -> false),
                    LinkedHashMap::new,
                    Collectors.toList()));
    Map<Long, Group> groups = new LinkedHashMap<>();
    byKey.forEach(
        (key, rows) -> {
          long digest = rows.stream().mapToLong(row -> hash(row, isRounded)).sum();
          groups.put(key, new Group(rows, digest, totalsOf(rows)));
        });
    return new Findings(answer, groups);
  }

  /** Without the keys that have the same rows in the others. */
  Findings less(Findings others) {
    Map<Long, Group> rest = new LinkedHashMap<>(groups);
    others.groups.forEach(
        (key, other) ->
            rest.computeIfPresent(key, (_, own) -> own.digest == other.digest ? null : own));
    return new Findings(answer, rest);
  }

  List<List<JsonNode>> rows() {
    return groups.values().stream().flatMap(group -> group.rows.stream()).toList();
  }

  /** Throws {@link IllegalArgumentException} if there are too many rows to remember. */
  Findings checked() {
    // A local answer comes in pages.
    long unread = Math.max(0, answer.totalRows() - answer.rows().size());
    if (unread > 0 || rows().size() > mostRows(answer)) {
      throw new IllegalArgumentException(
          "The answer has %d rows, and a standing question may have %d. Add a LIMIT."
              .formatted(unread + rows().size(), Math.min(mostRows(answer), answer.rows().size())));
    }
    return this;
  }

  static Set<String> missingFrom(Answer answer) {
    return answer.manifest().missing().stream()
        .map(Answer.Missing::site)
        .collect(Collectors.toSet());
  }

  static int mostRows(Answer answer) {
    return Math.min(MOST_ROWS, MOST_VALUES / Math.max(1, answer.columns().size()));
  }

  private static List<Integer> keysOf(Answer answer, Set<Integer> grouped, List<String> named) {
    List<Answer.Column> columns = answer.columns();
    List<String> names = columns.stream().map(Answer.Column::name).toList();
    if (!names.containsAll(named)) {
      throw new IllegalArgumentException(
          "The key columns must be among the answer's: " + String.join(", ", names) + ".");
    }
    IntPredicate isKey =
        named.isEmpty()
            ? at -> grouped.contains(at) || isKeyType(columns.get(at).type())
            : at -> named.contains(names.get(at));
    return IntStream.range(0, columns.size()).filter(isKey).boxed().toList();
  }

  private static boolean isKeyType(String type) {
    return !VALUE_TYPES.contains(type) && !type.endsWith("[]");
  }

  private static List<Double> totalsOf(List<List<JsonNode>> rows) {
    double[] totals = new double[1 + rows.getFirst().size()];
    totals[0] = rows.size();
    for (int column = 0; column < rows.getFirst().size(); column++) {
      int at = column;
      totals[1 + at] = rows.stream().mapToDouble(row -> row.get(at).doubleValue()).sum();
    }
    return Doubles.asList(totals);
  }

  private static long hash(List<JsonNode> values, IntPredicate isRounded) {
    String text =
        IntStream.range(0, values.size())
            .mapToObj(at -> canonical(values.get(at), isRounded.test(at)))
            .collect(Collectors.joining(","));
    return Hashing.sha256().hashString(text, UTF_8).asLong();
  }

  private static String canonical(JsonNode value, boolean isRounded) {
    return value.isFloatingPointNumber()
        ? value
            .decimalValue()
            .round(isRounded ? RELIABLE_DIGITS : MathContext.UNLIMITED)
            .stripTrailingZeros()
            .toPlainString()
        : value.toString();
  }
}
