package org.muster.peer.standing;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.muster.client.Answer;
import org.muster.core.schema.Timestamps;
import org.muster.peer.standing.ReportedRows.Basis;
import org.muster.peer.standing.ReportedRows.Group;
import org.muster.peer.standing.ReportedRows.News;
import org.muster.peer.standing.ReportedRows.Values;

/**
 * What a standing question's latest ticks have found, and which of them lacked records that are
 * there now: those that a site has stored since, and those of a site that has come back. They are
 * asked again, oldest first. If one is no longer remembered, it is reported as skipped.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class PastTicks {
  /** About a megabyte on the disk: 1,000 empty answers, or 125 with 50 rows. */
  private static final int MOST_WEIGHT = 100_000;

  /** What a refused tick lacks. No answered tick does, so no row counts as having gone in it. */
  private static final Set<String> ALL_SITES = Set.of("");

  private record Found(Set<String> missing, Map<Long, Values> rows) {
    int weight() {
      return 100
          + missing.size()
          + rows.values().stream().mapToInt(each -> 10 + each.totals().size()).sum();
    }
  }

  private final TreeMap<Long, Found> byAsOf = new TreeMap<>();

  /** For each site that a tick has lacked, a time before the first such tick. */
  private final Map<String, Long> awaySince = new HashMap<>();

  /** The next tick asks the sites what they have stored since this one; 0 if it is the first. */
  private long toldUntil;

  /** The ticks from this time on are to be asked again. */
  private long doubtedFrom = Long.MAX_VALUE;

  /** The ticks that got no answer when asked again, and that the others no longer wait for. */
  private final LinkedHashSet<Long> setAside = new LinkedHashSet<>();

  /** Whether the last tick to be asked again got no answer. Those set aside then come last. */
  private boolean hasJustFailed;

  /** If so, those that are set aside wait for the next tick. */
  private boolean hasFailedSinceLatest;

  private long lastForgotten;

  private long first;

  /** The first tick that could not be asked again, unless that has been reported. */
  private long lostFrom = Long.MAX_VALUE;

  private long lossReportedAt;

  long earlierThan(long asOf) {
    return toldUntil == 0 ? asOf : toldUntil;
  }

  Optional<Long> next() {
    Optional<Long> inTurn =
        byAsOf.tailMap(doubtedFrom).keySet().stream()
            .filter(asOf -> !setAside.contains(asOf))
            .findFirst();
    Optional<Long> retry = hasFailedSinceLatest ? Optional.empty() : setAside.stream().findFirst();
    return hasJustFailed ? inTurn.or(() -> retry) : retry.or(() -> inTurn);
  }

  /** Notes a tick that has been answered for the first time. */
  void add(long asOf, Answer answer, Map<Long, Group> groups, LongConsumer reportSkippedSince) {
    // There are later ticks only if the clock has been set back.
    byAsOf.tailMap(asOf).clear();
    setAside.retainAll(byAsOf.keySet());
    hasFailedSinceLatest = false;
    lastForgotten = lastForgotten < asOf ? lastForgotten : 0;
    if (!hasHadAnAnswer()) {
      first = byAsOf.isEmpty() ? asOf : byAsOf.firstKey();
    }
    first = Math.min(asOf, first);
    long earlier = earlierThan(asOf);
    doubtedFrom =
        Math.min(
            Math.min(doubtedFrom, earlier + 1),
            firstLackingRecords(answer, Math.max(first, lastForgotten + 1)));
    if (byAsOf.ceilingKey(doubtedFrom) == null) {
      doubtedFrom = Long.MAX_VALUE;
    }
    note(asOf, Math.min(earlier, asOf - 1), answer, groups);
    forgetOldest();
    Set<String> missing = ReportedRows.missingFrom(answer);
    Map<String, Long> returned = Maps.filterKeys(awaySince, site -> !missing.contains(site));
    long leftAt = returned.values().stream().reduce(asOf, Math::min);
    returned.clear();
    toldUntil = Math.max(leftAt, lastForgotten);
    long lacking = Longs.min(doubtedFrom, leftAt + 1, firstLackingRecords(answer, first));
    if (lacking <= lastForgotten) {
      lostFrom = Math.min(lostFrom, lacking);
    }
    if (lostFrom != Long.MAX_VALUE && Math.abs(asOf - lossReportedAt) >= Backlog.OLDEST_MILLIS) {
      reportSkippedSince.accept(lostFrom);
      lostFrom = Long.MAX_VALUE;
      lossReportedAt = asOf;
    }
    doubtedFrom = Math.max(doubtedFrom, lastForgotten + 1);
  }

  /**
   * Counts rows as found by the latest tick, which could not see them. They are then no news in a
   * tick that is asked again.
   */
  void credit(Map<Long, Values> rows) {
    if (!byAsOf.isEmpty()) {
      rows.forEach(byAsOf.lastEntry().getValue().rows()::putIfAbsent);
    }
  }

  /** Notes a tick that was refused. It is asked again once another has been answered. */
  void addRefused(long asOf) {
    byAsOf.putIfAbsent(asOf, new Found(ALL_SITES, Map.of()));
    doubtedFrom = Math.min(doubtedFrom, asOf);
    forgetOldest();
  }

  boolean hasHadAnAnswer() {
    return toldUntil != 0;
  }

  /** State that 0.3.0 saved may list further ticks that are to be asked again. */
  @JsonSetter("unsure")
  void doubt(List<Long> ticks) {
    doubtedFrom = ticks.stream().reduce(doubtedFrom, Math::min);
  }

  /**
   * A window that begins at a whole hour, say, may have been longer in an earlier tick than in
   * this.
   */
  private static long firstLackingRecords(Answer answer, long from) {
    return answer.manifest().covered().stream()
        .flatMap(site -> Stream.ofNullable(site.lateRecords()))
        .flatMap(List::stream)
        .filter(late -> Timestamps.parse(late.to()) + Backlog.OLDEST_MILLIS >= from)
        .mapToLong(late -> Math.max(from, Timestamps.parse(late.from())))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void forgetOldest() {
    int weight = byAsOf.values().stream().mapToInt(Found::weight).sum();
    while (byAsOf.size() > 2
        && (weight > MOST_WEIGHT
            || byAsOf.higherKey(byAsOf.firstKey()) < byAsOf.lastKey() - Backlog.OLDEST_MILLIS)) {
      lastForgotten = byAsOf.firstKey();
      weight -= byAsOf.pollFirstEntry().getValue().weight();
      if (setAside.remove(lastForgotten)) {
        lostFrom = Math.min(lostFrom, lastForgotten);
      }
    }
  }

  /**
   * What is news in a tick that has been asked again. Whatever a later tick had is not, and nor is
   * what an earlier one had that {@linkplain #countsFrom still counts}, or a key that has been
   * reported and has not gone since.
   */
  News compare(
      long asOf, Answer answer, Map<Long, Group> groups, ReportedRows reported, boolean onlyNew) {
    Basis fresh = new Basis(asOf, ReportedRows.missingFrom(answer), new HashMap<>());
    List<List<JsonNode>> appeared = new ArrayList<>();
    List<List<JsonNode>> changed = new ArrayList<>();
    groups.forEach(
        (key, group) -> {
          long from = countsFrom(key, asOf, fresh.missing());
          List<Values> known = valuesOf(key, from, Long.MAX_VALUE);
          Values values = group.values();
          if (known.isEmpty() && reported.remembers(key)) {
            return;
          }
          if (known.isEmpty()) {
            fresh.rows().put(key, values);
            appeared.addAll(group.rows());
          } else if (!onlyNew
              && known.stream().noneMatch(each -> each.digest() == values.digest())
              && (valuesOf(key, asOf, asOf).stream().anyMatch(values::differsOverTheSameSites)
                  || valuesOf(key, from, asOf).stream().allMatch(values::hasClearlyOutgrown))) {
            changed.addAll(group.rows());
          }
        });
    return new News(appeared, changed, appeared.isEmpty() ? reported : reported.and(fresh));
  }

  /** What is news in a sweep: whatever no remembered tick has had. */
  News compareSweep(long asOf, Map<Long, Group> groups, ReportedRows reported, boolean onlyNew) {
    Basis fresh = new Basis(asOf, Set.of(), new HashMap<>());
    List<List<JsonNode>> appeared = new ArrayList<>();
    List<List<JsonNode>> changed = new ArrayList<>();
    groups.forEach(
        (key, group) -> {
          List<Values> known = valuesOf(key, 0, Long.MAX_VALUE);
          if (known.isEmpty() && !reported.remembers(key)) {
            fresh.rows().put(key, group.values());
            appeared.addAll(group.rows());
          } else if (!onlyNew
              && known.stream().noneMatch(each -> each.digest() == group.values().digest())) {
            changed.addAll(group.rows());
          }
        });
    return new News(appeared, changed, appeared.isEmpty() ? reported : reported.and(fresh));
  }

  /**
   * Looks back until the key had gone, by the rule of {@link ReportedRows}, or until a tick had it
   * and lacked no sites but these.
   */
  private long countsFrom(long key, long asOf, Set<String> missing) {
    List<Set<String>> missingWhileAbsent = new ArrayList<>();
    for (Map.Entry<Long, Found> tick : byAsOf.headMap(asOf, false).reversed().entrySet()) {
      Set<String> lacked = tick.getValue().missing();
      if (!tick.getValue().rows().containsKey(key)) {
        missingWhileAbsent.add(lacked);
      } else if (missingWhileAbsent.stream().anyMatch(lacked::containsAll)) {
        return tick.getKey() + 1;
      } else if (missing.containsAll(lacked)) {
        return tick.getKey();
      } else {
        missingWhileAbsent.clear();
      }
    }
    return 0;
  }

  private List<Values> valuesOf(long key, long from, long to) {
    return byAsOf.subMap(from, true, to, true).values().stream()
        .map(tick -> tick.rows().get(key))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Notes a tick that has been answered again. */
  void replace(long asOf, Answer answer, Map<Long, Group> groups) {
    note(asOf, asOf - 1, answer, groups);
    moveBeyond(asOf);
  }

  void giveUp(long asOf) {
    lostFrom = Math.min(lostFrom, asOf);
    moveBeyond(asOf);
  }

  /**
   * Notes that a tick was asked again in vain. After a lone failure it keeps its turn, because a
   * late row that it lacks would seem to have gone in it, and be news again in the next.
   *
   * @return whether it is set aside, so that others can be asked
   */
  boolean noteFailure(long asOf) {
    boolean isSetAside = hasJustFailed || setAside.contains(asOf);
    if (isSetAside) {
      moveBeyond(asOf);
      setAside.add(asOf);
    }
    hasJustFailed = true;
    hasFailedSinceLatest = true;
    return isSetAside;
  }

  private void moveBeyond(long asOf) {
    // One that was set aside is asked out of turn, so earlier ones may still be waiting.
    if (!setAside.remove(asOf)) {
      doubtedFrom = Math.max(doubtedFrom, asOf + 1);
    }
    hasJustFailed = false;
  }

  private void note(long asOf, long before, Answer answer, Map<Long, Group> groups) {
    Set<String> missing = ReportedRows.missingFrom(answer);
    missing.forEach(site -> awaySince.merge(site, before, Math::min));
    Map<Long, Values> rows = new HashMap<>(Maps.transformValues(groups, Group::values));
    Found first = byAsOf.put(asOf, new Found(missing, rows));
    if (first != null) {
      first.rows().forEach(rows::putIfAbsent);
    }
  }
}
