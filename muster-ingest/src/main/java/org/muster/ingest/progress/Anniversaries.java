package org.muster.ingest.progress;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.RecordHash.Fate;
import org.muster.store.writing.RecordHashes;
import org.muster.store.writing.RecordHashes.Span;

/**
 * Finds the stored lines that only happen to equal lines of another year, as a poll may that comes
 * in the same second of the same day. Around such a line, each of the two logs has lines that the
 * other lacks, at times that both cover. So neither is a piece or an excerpt of the other.
 */
final class Anniversaries {
  private static final Duration HALF_A_YEAR = Duration.ofDays(183);

  private interface Log {
    @Nullable RecordHash at(long number) throws SQLException;
  }

  private final RecordHashes site;
  private final Map<Long, RecordHash> byNumber = new HashMap<>();
  private final Map<Long, RecordHash> byHash = new HashMap<>();
  private final Map<Short, Range<Long>> secondsByHost = new HashMap<>();

  /**
   * @param renaming the {@link Offer#renaming} that the offered hashes have had, or 0
   */
  Anniversaries(List<RecordHash> offered, long renaming, RecordHashes site) throws SQLException {
    this.site = site;
    RecordHash first = offered.getFirst();
    site.slice(first.log(), first.number() - Judgement.LOOKS_BACK, first.number() - 1)
        .forEach(ours -> add(ours.withHash(ours.hash() ^ renaming)));
    offered.forEach(this::add);
  }

  /** Returns whether a record and an equal stored one may be events of two years. */
  static boolean mayBe(FileRecord ours, RecordHash theirs) {
    return ours.mayBeRetried()
        && Math.abs(ours.writtenSeconds() - theirs.seconds()) > HALF_A_YEAR.toSeconds();
  }

  /**
   * @param matches all the stored records that equal offered ones
   * @param isCandidate selects those of which {@link #mayBe} holds
   */
  Set<RecordHash> among(List<RecordHash> matches, Predicate<RecordHash> isCandidate)
      throws SQLException {
    Set<RecordHash> found = new HashSet<>();
    for (Collection<RecordHash> log : Multimaps.index(matches, RecordHash::log).asMap().values()) {
      OtherLog other = new OtherLog(site, List.copyOf(log));
      Set<Long> shared = log.stream().map(RecordHash::hash).collect(toSet());
      for (RecordHash theirs : log) {
        if (isCandidate.test(theirs) && logsDifferAround(theirs, other, shared)) {
          found.add(theirs);
        }
      }
    }
    return found;
  }

  private void add(RecordHash ours) {
    byNumber.put(ours.number(), ours);
    byHash.put(ours.hash(), ours);
    secondsByHost.merge(ours.host(), Range.singleton(ours.seconds()), Range::span);
  }

  private boolean logsDifferAround(RecordHash theirs, OtherLog other, Set<Long> shared)
      throws SQLException {
    RecordHash ours = requireNonNull(byHash.get(theirs.hash()));
    long shift = theirs.seconds() - ours.seconds();
    Range<Long> ourSpan = requireNonNull(secondsByHost.get(ours.host()));
    Span theirSpan = other.spanOf(theirs.host()).orElseThrow();
    return hasOwnNeighbours(
            byNumber::get,
            ours,
            line -> line.fate() == Fate.NEW && !shared.contains(line.hash()),
            between(theirSpan.firstSeconds() - shift, theirSpan.lastSeconds() - shift))
        && hasOwnNeighbours(
            other::at,
            theirs,
            line -> !byHash.containsKey(line.hash()),
            between(ourSpan.lowerEndpoint() + shift, ourSpan.upperEndpoint() + shift));
  }

  /** A log may have only a part of its first and its last second. */
  private static Predicate<RecordHash> between(long firstSeconds, long lastSeconds) {
    return line -> firstSeconds < line.seconds() && line.seconds() < lastSeconds;
  }

  private static boolean hasOwnNeighbours(
      Log log, RecordHash line, Predicate<RecordHash> isOwn, Predicate<RecordHash> isCoveredByBoth)
      throws SQLException {
    List<RecordHash> neighbours =
        Stream.concat(neighbour(log, line, -1).stream(), neighbour(log, line, 1).stream()).toList();
    return neighbours.stream().allMatch(isOwn) && neighbours.stream().anyMatch(isCoveredByBoth);
  }

  /** Returns its host's nearest line of another second, in one direction. */
  private static Optional<RecordHash> neighbour(Log log, RecordHash line, int step)
      throws SQLException {
    for (long distance = 1; distance <= Judgement.LOOKS_BACK; distance++) {
      RecordHash next = log.at(line.number() + step * distance);
      if (next != null && next.host() == line.host() && next.seconds() != line.seconds()) {
        return Optional.of(next);
      }
    }
    return Optional.empty();
  }
}
