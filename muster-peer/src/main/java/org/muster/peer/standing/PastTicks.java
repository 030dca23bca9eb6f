package org.muster.peer.standing;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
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

  private record Found(boolean hadAllSites, Map<Long, Values> rows) {
    int weight() {
      return 100 + rows.values().stream().mapToInt(each -> 10 + each.totals().size()).sum();
    }
  }

  private final TreeMap<Long, Found> byAsOf = new TreeMap<>();

  /** For each site that a tick has lacked, a time before the first such tick. */
  private final Map<String, Long> awaySince = new HashMap<>();

  /** The next tick asks the sites what they have stored since this one; 0 if it is the first. */
  private long toldUntil;

  /** The ticks from this time on are to be asked again. */
  private long doubtedFrom = Long.MAX_VALUE;

  private long lastForgotten;

  /** Before this time there were no ticks, or they have been reported as skipped. */
  private long vouchedFrom;

  long earlierThan(long asOf) {
    return toldUntil == 0 ? asOf : toldUntil;
  }

  OptionalLong next() {
    Long asOf = byAsOf.ceilingKey(doubtedFrom);
    return asOf == null ? OptionalLong.empty() : OptionalLong.of(asOf);
  }

  /** Notes a tick that has been answered for the first time. */
  void add(long asOf, Answer answer, Map<Long, Group> groups, LongConsumer reportSkippedSince) {
    // There are later ticks only if the clock has been set back.
    byAsOf.tailMap(asOf).clear();
    lastForgotten = lastForgotten < asOf ? lastForgotten : 0;
    vouchedFrom = toldUntil == 0 ? asOf : Math.min(asOf, vouchedFrom);
    long earlier = earlierThan(asOf);
    doubtedFrom = Math.min(Math.min(doubtedFrom, earlier + 1), firstLackingRecords(answer));
    if (next().isEmpty()) {
      doubtedFrom = Long.MAX_VALUE;
    }
    note(asOf, Math.min(earlier, asOf - 1), answer, groups);
    forgetOldest();
    Set<String> missing = ReportedRows.missingFrom(answer);
    Map<String, Long> returned = Maps.filterKeys(awaySince, site -> !missing.contains(site));
    long leftAt = returned.values().stream().reduce(asOf, Math::min);
    returned.clear();
    toldUntil = Math.max(leftAt, lastForgotten);
    long lost = Math.max(vouchedFrom, Math.min(doubtedFrom, leftAt + 1));
    if (lost <= lastForgotten) {
      reportSkippedSince.accept(lost);
      vouchedFrom = asOf;
    }
    doubtedFrom = Math.max(doubtedFrom, lastForgotten + 1);
  }

  /**
   * A window that begins at a whole hour, say, may have been longer in an earlier tick than in
   * this.
   */
  private long firstLackingRecords(Answer answer) {
    long first = byAsOf.isEmpty() ? vouchedFrom : Math.min(vouchedFrom, byAsOf.firstKey());
    return answer.manifest().covered().stream()
        .flatMap(site -> site.lateRecords().stream())
        .filter(late -> Timestamps.parse(late.to()) + Backlog.OLDEST_MILLIS >= first)
        .mapToLong(late -> Timestamps.parse(late.from()))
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
    }
  }

  /**
   * What is news in a tick that has been asked again. Whatever a later tick had is not, and nor is
   * what one had since the last earlier tick that covered all sites.
   */
  News compare(
      long asOf, Answer answer, Map<Long, Group> groups, ReportedRows reported, boolean onlyNew) {
    long from =
        byAsOf.headMap(asOf, false).reversed().entrySet().stream()
            .filter(tick -> tick.getValue().hadAllSites())
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(0L);
    Basis fresh = new Basis(asOf, ReportedRows.missingFrom(answer), new HashMap<>());
    List<List<JsonNode>> appeared = new ArrayList<>();
    List<List<JsonNode>> changed = new ArrayList<>();
    groups.forEach(
        (key, group) -> {
          List<Values> known = valuesOf(key, from, Long.MAX_VALUE);
          Values values = group.values();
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

  private List<Values> valuesOf(long key, long from, long to) {
    return byAsOf.subMap(from, true, to, true).values().stream()
        .map(tick -> tick.rows().get(key))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Notes a tick that has been answered again. */
  void replace(long asOf, Answer answer, Map<Long, Group> groups) {
    note(asOf, asOf - 1, answer, groups);
    pass(asOf);
  }

  void pass(long asOf) {
    doubtedFrom = asOf + 1;
  }

  private void note(long asOf, long before, Answer answer, Map<Long, Group> groups) {
    Set<String> missing = ReportedRows.missingFrom(answer);
    missing.forEach(site -> awaySince.merge(site, before, Math::min));
    Map<Long, Values> rows = new HashMap<>(Maps.transformValues(groups, Group::values));
    Found first = byAsOf.put(asOf, new Found(missing.isEmpty(), rows));
    if (first != null) {
      first.rows().forEach(rows::putIfAbsent);
    }
  }
}
