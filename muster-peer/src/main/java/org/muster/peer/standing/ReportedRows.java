package org.muster.peer.standing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Doubles;
import java.math.MathContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;

/**
 * The rows that a standing question has reported, against which each new answer is compared.
 *
 * <p>A row is identified by its key columns, and its other columns are its values. A new key is
 * always news. But in a large pact no two answers cover the same sites, so values move and rows
 * come and go although nothing has happened. Two rules keep that from being reported:
 *
 * <ul>
 *   <li>Changed values are news if the answer covers the same sites as the one that they were last
 *       seen in, or as the fullest one, or if they have changed between two answers in a row over
 *       the same sites. Otherwise they are news only if a number has grown by more than a quarter.
 *   <li>A row that has gone is remembered while a site that may have held it is missing, so it is
 *       not news when that site returns.
 * </ul>
 *
 * <p>After an hour, a difference in coverage is taken to be lasting, and explains nothing further.
 *
 * @param sql the question that gave these rows. Another question starts afresh, as do other columns
 *     or keys
 */
record ReportedRows(
    String sql, List<Answer.Column> columns, List<String> keyColumns, List<Basis> bases) {
  static final ReportedRows NONE = new ReportedRows("", List.of(), List.of(), List.of());
  static final int MOST_ROWS = 5_000;

  /** A total is remembered for each column of each row, so there may be fewer wide rows. */
  private static final int MOST_VALUES = 100_000;

  private static final long HOLD_MILLIS = Duration.ofHours(1).toMillis();
  private static final double CLEAR_GROWTH = 0.25;

  /**
   * The types of counts, sums, averages and times. By default, all other columns are keys, and so
   * is any column by which the question groups.
   */
  private static final Set<String> VALUE_TYPES =
      Set.of("bigint", "numeric", "double precision", "timestamp", "interval");

  /** The last digits of a double depend on the order in which the sites' parts were merged. */
  private static final MathContext RELIABLE_DIGITS = new MathContext(9);

  /**
   * The rows that were last seen with their reported values in one answer.
   *
   * @param missing the sites that this answer lacked
   * @param rows by the hashes of their keys
   */
  record Basis(long atMillis, Set<String> missing, Map<Long, Values> rows) {}

  /**
   * The reported values of the rows with one key. There is usually one such row.
   *
   * @param digest a hash of the rows, whatever their order
   * @param totals the number of rows, and then the sum of each column's numbers
   * @param seenAtMillis when an answer last had this key; for a made-up tick, its own time
   * @param fullest the answer with the most sites among those that had these values
   * @param latest the answer that last had this key. Earlier builds saved neither of the two
   */
  record Values(
      long digest,
      List<Double> totals,
      long seenAtMillis,
      @Nullable Sighting fullest,
      @Nullable Sighting latest) {
    boolean hasClearlyOutgrown(Values earlier) {
      return IntStream.range(0, totals.size())
          .anyMatch(
              at -> {
                double before = earlier.totals.get(at);
                return totals.get(at) - before > CLEAR_GROWTH * Math.abs(before);
              });
    }

    /** What to remember after an answer has had those values, which were not reported. */
    Values after(Values seen) {
      Sighting sighting = requireNonNull(seen.latest);
      boolean isFullest =
          sighting.digest() == digest
              && (fullest == null || sighting.missing() <= fullest.missing());
      return new Values(
          digest, totals, seen.seenAtMillis, isFullest ? sighting : fullest, sighting);
    }

    boolean differsOverTheSameSites(Values earlier) {
      Sighting sighting = requireNonNull(latest);
      return sighting.contradicts(earlier.fullest) || sighting.contradicts(earlier.latest);
    }
  }

  /**
   * What one answer had for a key.
   *
   * @param sites a hash of the sites that it lacked
   * @param missing their number
   */
  record Sighting(long digest, long sites, int missing) {
    boolean contradicts(@Nullable Sighting other) {
      return other != null && sites == other.sites && digest != other.digest;
    }
  }

  /** The rows of one answer that have one key. */
  record Group(List<List<JsonNode>> rows, Values values) {}

  /**
   * What is news in an answer.
   *
   * @param next what to remember once it has been reported
   */
  record News(List<List<JsonNode>> appeared, List<List<JsonNode>> changed, ReportedRows next) {
    boolean isEmpty() {
      return appeared.isEmpty() && changed.isEmpty();
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if the answer does not suit these settings.
   *
   * @param grouped the positions of the columns by which the question groups
   */
  News compare(Answer answer, Set<Integer> grouped, Settings settings, long now) {
    return compare(answer, grouped, settings, now, null);
  }

  /**
   * Does the same for a tick that is made up, and so read no record after {@code asOf}. The present
   * tick before it read further. The keys which that one found there have not gone, nor changed.
   */
  News compareMadeUp(
      Answer answer, Set<Integer> grouped, Settings settings, long asOf, ReadAhead ahead) {
    return compare(answer, grouped, settings, asOf, ahead);
  }

  private News compare(
      Answer answer, Set<Integer> grouped, Settings settings, long now, @Nullable ReadAhead ahead) {
    Map<Long, Group> unknown = groupsOf(answer, grouped, settings, now);
    Set<String> missing = missingFrom(answer);
    Basis latest = new Basis(now, missing, new HashMap<>());
    List<Basis> next = new ArrayList<>(List.of(latest));
    List<List<JsonNode>> changed = new ArrayList<>();
    int roomForAbsent = mostRows(answer);
    for (Basis basis : isAbout(answer, settings) ? bases : List.<Basis>of()) {
      boolean hasSameSites = missing.equals(basis.missing());
      boolean hasLostSites = !basis.missing().containsAll(missing);
      Basis held =
          now - basis.atMillis() < HOLD_MILLIS
              ? new Basis(basis.atMillis(), basis.missing(), new HashMap<>())
              : new Basis(now, missing, new HashMap<>());
      for (Map.Entry<Long, Values> known : basis.rows().entrySet()) {
        Values reported = known.getValue();
        Group group = unknown.remove(known.getKey());
        if (ahead != null
            && (reported.seenAtMillis() > now || ahead.explains(known.getKey(), group, reported))) {
          held.rows().put(known.getKey(), reported);
          continue;
        }
        if (group == null) {
          if (hasLostSites && now - reported.seenAtMillis() < HOLD_MILLIS && roomForAbsent-- > 0) {
            held.rows().put(known.getKey(), reported);
          }
          continue;
        }
        Values values = group.values();
        if (values.digest() == reported.digest()) {
          latest.rows().put(known.getKey(), reported.after(values));
        } else if (settings.onlyNew()) {
          latest.rows().put(known.getKey(), values);
        } else if (hasSameSites
            || values.differsOverTheSameSites(reported)
            || values.hasClearlyOutgrown(reported)) {
          latest.rows().put(known.getKey(), values);
          changed.addAll(group.rows());
        } else {
          held.rows().put(known.getKey(), reported.after(values));
        }
      }
      if (!held.rows().isEmpty()) {
        next.add(held);
      }
    }
    unknown.forEach((key, group) -> latest.rows().put(key, group.values()));
    Set<List<JsonNode>> changedRows = new HashSet<>(changed);
    return new News(
        unknown.values().stream().flatMap(group -> group.rows().stream()).toList(),
        answer.rows().stream().filter(changedRows::contains).toList(),
        new ReportedRows(answer.sql(), answer.columns(), settings.keyColumns(), next));
  }

  boolean isAbout(Answer answer, Settings settings) {
    return sql.equals(answer.sql())
        && columns.equals(answer.columns())
        && keyColumns.equals(settings.keyColumns());
  }

  boolean remembers(long key) {
    return bases.stream().anyMatch(basis -> basis.rows().containsKey(key));
  }

  Map<Long, Values> byKey() {
    Map<Long, Values> rows = new HashMap<>();
    bases.forEach(basis -> rows.putAll(basis.rows()));
    return rows;
  }

  /** The same, and rows that have been reported for a past tick. */
  ReportedRows and(Basis late) {
    return new ReportedRows(
        sql, columns, keyColumns, Stream.concat(bases.stream(), Stream.of(late)).toList());
  }

  /** An answer's rows, by the hashes of their keys. It throws as {@link #compare} does. */
  static Map<Long, Group> groupsOf(
      Answer answer, Set<Integer> grouped, Settings settings, long now) {
    int mostRows = mostRows(answer);
    // A local answer comes in pages.
    long count = Math.max(answer.totalRows(), answer.rows().size());
    if (count > mostRows || count > answer.rows().size()) {
      throw new IllegalArgumentException(
          "The answer has %d rows, and a standing question may have %d. Add a LIMIT."
              .formatted(count, Math.min(mostRows, answer.rows().size())));
    }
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
    Set<String> missing = missingFrom(answer);
    long sites = Hashing.sha256().hashString(new TreeSet<>(missing).toString(), UTF_8).asLong();
    Map<Long, Group> groups = new LinkedHashMap<>();
    byKey.forEach(
        (key, rows) -> {
          long digest = rows.stream().mapToLong(row -> hash(row, isRounded)).sum();
          Sighting sighting = new Sighting(digest, sites, missing.size());
          groups.put(
              key, new Group(rows, new Values(digest, totalsOf(rows), now, sighting, sighting)));
        });
    return groups;
  }

  static Set<String> missingFrom(Answer answer) {
    return answer.manifest().missing().stream()
        .map(Answer.Missing::site)
        .collect(Collectors.toSet());
  }

  private static int mostRows(Answer answer) {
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
