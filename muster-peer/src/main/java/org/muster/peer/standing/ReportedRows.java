package org.muster.peer.standing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.peer.standing.Findings.Group;

/**
 * The keys that a standing question has reported, against which each answer is compared. Ticks may
 * come in any order: a key is new if it is unknown, or if it had gone before the tick's time.
 *
 * <p>In a large pact no two answers cover the same sites, so values move and rows come and go
 * although nothing has happened. Two rules keep that from being reported:
 *
 * <ul>
 *   <li>Changed values are news if two answers over the same sites differ. Otherwise they are news
 *       if a number has grown by more than a quarter, or they are {@link #outdated}.
 *   <li>A row has not gone while a site that may have held it is missing.
 * </ul>
 *
 * <p>After an hour, a difference in coverage is taken to be lasting, and explains nothing further.
 *
 * @param sql the question that gave these rows. Another question starts afresh, as do other columns
 *     or keys
 * @param absences the sites that answers lacked, by {@link Sighting#sites}
 * @param forgottenUntil ticks up to this time may have had keys for which there was no more room
 */
record ReportedRows(
    String sql,
    List<Answer.Column> columns,
    List<String> keyColumns,
    Map<Long, Known> keys,
    Map<Long, Set<String>> absences,
    long forgottenUntil) {
  static final ReportedRows NONE =
      new ReportedRows("", List.of(), List.of(), Map.of(), Map.of(), 0);
  static final long HOLD_MILLIS = Duration.ofHours(1).toMillis();
  private static final double CLEAR_GROWTH = 0.25;

  /**
   * @param seenAt the latest tick that had the key
   * @param goneAt the first tick after that which shows that it has gone, or 0
   * @param peaks the greatest of each total that has been reported since it was new
   * @param values null once it has gone
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Known(long seenAt, long goneAt, List<Double> peaks, @Nullable Values values) {}

  /**
   * What was last reported for a key.
   *
   * @param agreed the latest answer that had these values, which was as of {@code agreedAt}. That
   *     is 0 once they are known to be outdated
   * @param fullest the answer with the most sites among those that had them
   * @param latest the answer that last had the key
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Values(
      long digest,
      List<Double> totals,
      long agreedAt,
      Sighting agreed,
      Sighting fullest,
      Sighting latest) {
    Values(Group group, long asOf, Sighting seen) {
      this(group.digest(), group.totals(), asOf, seen, seen, seen);
    }

    /** What to remember after a sighting that was not reported. */
    Values after(long asOf, Sighting seen) {
      if (seen.digest == digest) {
        return new Values(
            digest, totals, asOf, seen, seen.missing <= fullest.missing ? seen : fullest, seen);
      }
      return asOf - agreedAt < HOLD_MILLIS
          ? new Values(digest, totals, agreedAt, agreed, fullest, seen)
          : new Values(
              digest, totals, asOf, new Sighting(digest, seen.sites, seen.missing), fullest, seen);
    }

    Values outdated() {
      return new Values(digest, totals, 0, agreed, fullest, latest);
    }

    boolean areChangedBy(Group group, Sighting seen) {
      return seen.digest != digest
          && (agreedAt == 0
              || seen.contradicts(agreed)
              || seen.contradicts(fullest)
              || seen.contradicts(latest)
              || exceeds(group.totals(), totals, CLEAR_GROWTH));
    }
  }

  /**
   * What one answer had for a key.
   *
   * @param sites a hash of the sites that it lacked
   * @param missing their number
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Sighting(long digest, long sites, int missing) {
    boolean contradicts(Sighting other) {
      return sites == other.sites && digest != other.digest;
    }
  }

  /**
   * What is news in an answer.
   *
   * @param unlikeTick unless 0, an earlier tick, which had other values but also other sites
   * @param hasUnreported whether any values differ from those that were reported
   * @param next what to remember once it has been reported
   */
  record News(
      List<List<JsonNode>> appeared,
      List<List<JsonNode>> changed,
      long unlikeTick,
      boolean hasUnreported,
      ReportedRows next) {
    boolean isEmpty() {
      return appeared.isEmpty() && changed.isEmpty();
    }

    News among(Findings fresh) {
      Predicate<List<JsonNode>> isFresh = Set.copyOf(fresh.rows())::contains;
      return new News(
          appeared.stream().filter(isFresh).toList(),
          changed.stream().filter(isFresh).toList(),
          unlikeTick,
          hasUnreported,
          next);
    }
  }

  News compare(Findings found, Settings settings, long asOf) {
    Comparison comparison = new Comparison(found, settings, asOf);
    comparison.noteAbsent();
    found.groups().forEach(comparison::noteOfTick);
    return comparison.news();
  }

  /**
   * A sweep does not say when a key had its rows. It is new unless a tick since then has had it.
   */
  News compareSweep(Findings found, Settings settings, long since, long asOf) {
    Comparison comparison = new Comparison(found, settings, asOf);
    found.groups().forEach((key, group) -> comparison.noteOfSweep(key, group, since));
    return comparison.news();
  }

  boolean isAbout(Answer answer, Settings settings) {
    return sql.equals(answer.sql())
        && columns.equals(answer.columns())
        && keyColumns.equals(settings.keyColumns());
  }

  /** Otherwise what was seen under a clock that was far ahead would be no news until that time. */
  ReportedRows setBackTo(long now) {
    Map<Long, Known> redated = new HashMap<>(keys);
    redated.replaceAll(
        (_, known) ->
            Math.max(known.seenAt, known.goneAt) > now
                ? new Known(Math.min(now, known.seenAt), 0, known.peaks, known.values)
                : known);
    return new ReportedRows(
        sql, columns, keyColumns, redated, absences, Math.min(now, forgottenUntil));
  }

  /** These keys have truly changed, so their next values are news over any sites. */
  ReportedRows outdated(Set<Long> changed) {
    Map<Long, Known> marked = new HashMap<>(keys);
    marked.replaceAll(
        (key, known) ->
            changed.contains(key) && known.values != null
                ? new Known(known.seenAt, known.goneAt, known.peaks, known.values.outdated())
                : known);
    return new ReportedRows(sql, columns, keyColumns, marked, absences, forgottenUntil);
  }

  private static boolean exceeds(List<Double> totals, List<Double> earlier, double share) {
    return IntStream.range(0, totals.size())
        .anyMatch(at -> totals.get(at) - earlier.get(at) > share * Math.abs(earlier.get(at)));
  }

  private final class Comparison {
    final Findings found;
    final Settings settings;
    final long asOf;
    final Set<String> missing;
    final long sites;
    final boolean isContinued;
    final Map<Long, Known> next;
    final List<List<JsonNode>> appeared = new ArrayList<>();
    final List<List<JsonNode>> changed = new ArrayList<>();
    long unlikeTick;
    boolean hasUnreported;

    Comparison(Findings found, Settings settings, long asOf) {
      this.found = found;
      this.settings = settings;
      this.asOf = asOf;
      missing = Findings.missingFrom(found.answer());
      sites = Hashing.sha256().hashString(new TreeSet<>(missing).toString(), UTF_8).asLong();
      isContinued = isAbout(found.answer(), settings);
      next = new HashMap<>(isContinued ? keys : Map.of());
    }

    void noteAbsent() {
      next.replaceAll(
          (key, known) ->
              !found.groups().containsKey(key)
                      && asOf > known.seenAt
                      && (known.goneAt == 0 || asOf < known.goneAt)
                      && (asOf - known.seenAt >= HOLD_MILLIS || hasAllSitesOf(known))
                  ? new Known(known.seenAt, asOf, known.peaks, null)
                  : known);
    }

    boolean hasAllSitesOf(Known known) {
      if (known.values == null) {
        return missing.isEmpty();
      }
      Set<String> lacked = absences.get(known.values.latest.sites);
      return lacked != null && lacked.containsAll(missing);
    }

    void noteOfTick(long key, Group group) {
      Known known = next.get(key);
      Sighting seen = sighting(group);
      if (known == null || (known.goneAt != 0 && asOf > known.goneAt)) {
        noteNew(key, group);
      } else if (asOf < known.seenAt) {
        noteOfThePast(key, known, group);
      } else {
        long goneAt = known.goneAt == asOf ? 0 : known.goneAt;
        Values values = known.values;
        List<Double> peaks = known.peaks;
        if (values == null || settings.onlyNew()) {
          peaks = peaksAfter(known, group);
          values = new Values(group, asOf, seen);
        } else if (values.areChangedBy(group, seen)) {
          changed.addAll(group.rows());
          peaks = greater(peaks, group.totals());
          values = new Values(group, asOf, seen);
        } else {
          if (seen.digest != values.digest && seen.digest != values.latest.digest) {
            unlikeTick = unlikeTick == 0 ? known.seenAt : Math.min(unlikeTick, known.seenAt);
          }
          hasUnreported |= seen.digest != values.digest;
          values = values.after(asOf, seen);
        }
        next.put(key, new Known(asOf, goneAt, peaks, values));
      }
    }

    void noteOfSweep(long key, Group group, long since) {
      Known known = next.get(key);
      if (known == null || (known.goneAt != 0 && known.seenAt < since)) {
        noteNew(key, group);
      } else {
        noteOfThePast(key, known, group);
      }
    }

    void noteOfThePast(long key, Known known, Group group) {
      next.put(key, new Known(known.seenAt, known.goneAt, peaksAfter(known, group), known.values));
    }

    void noteNew(long key, Group group) {
      appeared.addAll(group.rows());
      next.put(key, new Known(asOf, 0, group.totals(), new Values(group, asOf, sighting(group))));
    }

    /** Values of the past are news only if they go beyond all that has been reported. */
    List<Double> peaksAfter(Known known, Group group) {
      // A sum of doubles may differ in its last digits.
      if (settings.onlyNew() || !exceeds(group.totals(), known.peaks, 1e-9)) {
        return known.peaks;
      }
      changed.addAll(group.rows());
      return greater(known.peaks, group.totals());
    }

    static List<Double> greater(List<Double> some, List<Double> others) {
      return Streams.zip(some.stream(), others.stream(), Math::max).toList();
    }

    Sighting sighting(Group group) {
      return new Sighting(group.digest(), sites, missing.size());
    }

    /** The keys that were seen longest ago make room. */
    News news() {
      long forgotten = isContinued ? forgottenUntil : 0;
      int surplus = next.size() - 2 * Findings.mostRows(found.answer());
      if (surplus > 0) {
        for (Map.Entry<Long, Known> oldest :
            Map.copyOf(next).entrySet().stream()
                .filter(each -> !found.groups().containsKey(each.getKey()))
                .sorted(Comparator.comparingLong(each -> each.getValue().seenAt))
                .limit(surplus)
                .toList()) {
          next.remove(oldest.getKey());
          forgotten = Math.max(forgotten, oldest.getValue().seenAt);
        }
      }
      Map<Long, Set<String>> lacked = new HashMap<>();
      for (Known known : next.values()) {
        if (known.values != null) {
          lacked.computeIfAbsent(
              known.values.latest.sites, hash -> hash == sites ? missing : absences.get(hash));
        }
      }
      Answer answer = found.answer();
      return new News(
          appeared,
          changed,
          unlikeTick,
          hasUnreported,
          new ReportedRows(
              answer.sql(), answer.columns(), settings.keyColumns(), next, lacked, forgotten));
    }
  }
}
