package org.muster.ingest.progress;

import static java.time.ZoneOffset.UTC;
import static java.time.temporal.ChronoUnit.SECONDS;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.muster.store.batches.TimeSettings;

/** Works out the times that an offer's records would have got in other zones and years. */
final class TimeShifts {
  /** No two offsets are further apart. */
  private static final Duration WIDEST_SHIFT = Duration.ofHours(36);

  /** A stray time may be ages away, and a zone's offsets repeat long before this. */
  private static final int MOST_TRANSITIONS = 1_000;

  /** A clock or a file that has lost its date says 1970. */
  private static final int MOST_YEARS_APART = 100;

  /** Each is a scan, and DuckDB limits how many one statement has. */
  private static final int MOST_PERIODS = 256;

  private TimeShifts() {}

  /**
   * Returns the offer's periods, which must be in order, and their like in every zone and year in
   * which such logs have been read.
   */
  static List<Range<Long>> widen(Offer offer, List<Range<Long>> periods, TimeSettings.Used used) {
    ZoneId zone = offer.timeSettings().zone();
    // A flow is filed under its end, but may have got its offset at its start.
    long earliest = offer.records().stream().mapToLong(FileRecord::timeMillis).min().orElseThrow();
    OffsetDateTime from = Instant.ofEpochMilli(earliest).atOffset(UTC).minus(WIDEST_SHIFT);
    OffsetDateTime to = inUtc(periods.getLast().upperEndpoint()).plus(WIDEST_SHIFT);
    Set<Integer> ourOffsets = offsets(zone, from, to);
    RangeSet<Long> all = TreeRangeSet.create(periods);
    for (int years = -MOST_YEARS_APART; years <= MOST_YEARS_APART; years++) {
      if (used.years().subSet(from.getYear() + years, to.getYear() + years + 1).isEmpty()) {
        continue;
      }
      Set<Integer> shifts = new HashSet<>();
      for (TimeSettings other : used.settings()) {
        // In another year, summer time begins on another day in the same zone too.
        if (years != 0 || !other.zone().equals(zone)) {
          for (int theirs : offsets(other.zone(), from.plusYears(years), to.plusYears(years))) {
            ourOffsets.forEach(ours -> shifts.add(ours - theirs));
          }
        }
      }
      for (Range<Long> period : periods) {
        long first = anniversaries(period.lowerEndpoint(), years).min().orElseThrow();
        long last = anniversaries(period.upperEndpoint(), years).max().orElseThrow();
        shifts.forEach(shift -> all.add(Range.closed(first + shift, last + shift)));
      }
    }
    return all.asRanges().size() > MOST_PERIODS ? List.of(all.span()) : List.copyOf(all.asRanges());
  }

  /** The date as written may lie on either side of a leap day that is near. */
  private static LongStream anniversaries(long seconds, int years) {
    return LongStream.of(seconds - WIDEST_SHIFT.toSeconds(), seconds + WIDEST_SHIFT.toSeconds())
        .map(near -> seconds + SECONDS.between(inUtc(near), inUtc(near).plusYears(years)));
  }

  private static OffsetDateTime inUtc(long seconds) {
    return Instant.ofEpochSecond(seconds).atOffset(UTC);
  }

  private static Set<Integer> offsets(ZoneId zone, OffsetDateTime from, OffsetDateTime to) {
    ZoneRules rules = zone.getRules();
    Instant end = to.toInstant();
    Set<Integer> seconds = new HashSet<>();
    seconds.add(rules.getOffset(from.toInstant()).getTotalSeconds());
    ZoneOffsetTransition next = rules.nextTransition(from.toInstant());
    for (int i = 0; i < MOST_TRANSITIONS && next != null && next.getInstant().isBefore(end); i++) {
      seconds.add(next.getOffsetAfter().getTotalSeconds());
      next = rules.nextTransition(next.getInstant());
    }
    return seconds;
  }
}
