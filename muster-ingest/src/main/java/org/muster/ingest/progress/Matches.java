package org.muster.ingest.progress;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.muster.core.schema.Flow;
import org.muster.store.batches.TimeSettings;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.RecordHash.Fate;
import org.muster.store.writing.RecordHashes;

/** The records of other logs that equal those of an offer. Each accounts for one repeat at most. */
final class Matches {
  /** A few stray times must not make a follower search all that lies between them. */
  private static final int MOST_PERIODS = 8;

  private static final long SHORTEST_BREAK_SECONDS = 600;
  private static final Range<Long> BEGINNINGS = Range.closed(0L, 100L);
  private static final Range<Long> EVERYTHING = Range.closed(0L, Long.MAX_VALUE);

  private final ListMultimap<Long, Integer> indexesByHash =
      MultimapBuilder.hashKeys().arrayListValues(1).build();
  private final ImmutableListMultimap<Long, RecordHash> byLog;
  private final Multiset<Long> stored = HashMultiset.create();
  private final Multiset<Long> held = HashMultiset.create();
  private final Set<Long> anniversaries = new HashSet<>();
  private final Multiset<Long> claimed = HashMultiset.create();

  Matches(Offer offer, List<RecordHash> offered, RecordHashes site) throws SQLException {
    this(offer, offered, 0, site.enterSettings(offer.scope(), offer.timeSettings(), offered), site);
  }

  /** Finds a named device's records among those that have no device's name. */
  static Matches withoutAName(Offer offer, List<RecordHash> offered, RecordHashes site)
      throws SQLException {
    long renaming = offer.renaming();
    return new Matches(
        offer,
        offered.stream().map(ours -> ours.withHash(ours.hash() ^ renaming)).toList(),
        renaming,
        site.enterSettings(offer.scope() ^ renaming, offer.timeSettings(), List.of()),
        site);
  }

  private Matches(
      Offer offer,
      List<RecordHash> offered,
      long renaming,
      TimeSettings.Used used,
      RecordHashes site)
      throws SQLException {
    List<Range<Long>> periods = periods(offered);
    List<RecordHash> found = new ArrayList<>(search(offer, offered, periods, used, site));
    if (!found.isEmpty()) {
      IntStream.range(0, offered.size()).forEach(i -> indexesByHash.put(offered.get(i).hash(), i));
      found.removeIf(theirs -> renaming == 0 && isAnotherDevices(offer, theirs));
      Predicate<RecordHash> ofAnotherYear = theirs -> mayBeOfAnotherYear(offer, theirs);
      if (found.stream().anyMatch(ofAnotherYear)) {
        Set<RecordHash> byChance =
            new Anniversaries(offered, renaming, site).among(found, ofAnotherYear);
        found.removeAll(byChance);
        byChance.forEach(theirs -> anniversaries.add(theirs.hash()));
      }
      found.forEach(theirs -> (theirs.fate() == Fate.NEW ? stored : held).add(theirs.hash()));
      site.repeats(indexesByHash.keySet(), offer.log(), periods).stream()
          .filter(earlier -> earlier.number() < offered.getFirst().number())
          .forEach(earlier -> claimed.add(earlier.hash()));
    }
    found.sort(Comparator.comparingLong(RecordHash::number));
    byLog = Multimaps.index(found, RecordHash::log);
  }

  /** Each log's are in their order. */
  ImmutableListMultimap<Long, RecordHash> byLog() {
    return byLog;
  }

  /** Returns where the offer has a record, in order. */
  List<Integer> indexesOf(long hash) {
    return indexesByHash.get(hash);
  }

  /** Returns whether the site has an equal line that was taken for an event of another year. */
  boolean hasAnniversary(long hash) {
    return anniversaries.contains(hash);
  }

  boolean mayBeOfAnotherYear(Offer offer, RecordHash theirs) {
    return Anniversaries.mayBe(equalRecord(offer, theirs), theirs);
  }

  /**
   * Takes one of the site's records as the original of a repeat. Returns false if none is left.
   *
   * @param isCopy a sure copy may be that of a held record, which must not be held twice
   */
  boolean claim(long hash, boolean isCopy) {
    int originals = stored.count(hash) + (isCopy && stored.contains(hash) ? held.count(hash) : 0);
    return claimed.count(hash) < originals && claimed.add(hash);
  }

  /** A held record accounts for a repeat only once the stored ones are used up. */
  Stream<Long> batchesThatAccountFor(Set<Long> repeated) {
    return byLog.values().stream()
        .filter(
            theirs ->
                claimed.count(theirs.hash())
                    > (theirs.fate() == Fate.NEW ? 0 : stored.count(theirs.hash())))
        .filter(theirs -> repeated.contains(theirs.hash()))
        .map(RecordHash::batch);
  }

  /**
   * Searching everything takes long, so most searches are by time, in each zone and year in which
   * such logs have been read. Another mapping may have given a table's record any time, but only in
   * an import.
   *
   * <p>A file that does not state its times is dated by the clock, which no setting shows. A
   * follower finds such a file by its records' numbers. An import searches everything where its
   * file begins, or meets the beginning of such a log, and for as long as that lasts.
   */
  private static List<RecordHash> search(
      Offer offer,
      List<RecordHash> offered,
      List<Range<Long>> ownPeriods,
      TimeSettings.Used used,
      RecordHashes site)
      throws SQLException {
    List<Long> hashes = Lists.transform(offered, RecordHash::hash);
    List<Range<Long>> periods = TimeShifts.widen(offer, ownPeriods, used);
    if (offer.reader().follows()) {
      Range<Long> numbers = Range.closed(offered.getFirst().number(), offered.getLast().number());
      return site.originals(
          hashes,
          offer.log(),
          periods,
          offer.reader().mayHaveOtherTimes() ? List.of(numbers) : List.of());
    }
    if (used.settings().stream().anyMatch(offer.timeSettings()::readsOtherFieldsThan)) {
      return site.importedOriginals(hashes, offer.log());
    }
    if (!offer.reader().mayHaveOtherTimes()) {
      List<RecordHash> found = site.originals(hashes, offer.log(), periods, List.of(BEGINNINGS));
      Map<Long, Long> seconds = new HashMap<>();
      offered.forEach(record -> seconds.put(record.hash(), record.seconds()));
      if (found.stream()
          .allMatch(theirs -> Objects.equals(seconds.get(theirs.hash()), theirs.seconds()))) {
        return found;
      }
    }
    return site.originals(hashes, offer.log(), List.of(), List.of(EVERYTHING));
  }

  /** Two devices write the very same line for a broadcast, unless they put their names in it. */
  private boolean isAnotherDevices(Offer offer, RecordHash theirs) {
    return theirs.host() == 0
        && offer.reader().otherSources().contains(theirs.source())
        && equalRecord(offer, theirs).mayBeRetried();
  }

  private FileRecord equalRecord(Offer offer, RecordHash theirs) {
    return offer.records().get(indexesOf(theirs.hash()).getFirst());
  }

  /** Returns periods that cover the records, split at the longest breaks. */
  static List<Range<Long>> periods(List<RecordHash> records) {
    return ranges(records.stream().mapToLong(RecordHash::seconds), SHORTEST_BREAK_SECONDS);
  }

  static List<Range<Long>> startsOf(List<Flow> flows) {
    return ranges(flows.stream().mapToLong(Flow::timeMillis), 1_000 * SHORTEST_BREAK_SECONDS);
  }

  /** Covers one or more times with a few ranges, which leave out the longest breaks. */
  static List<Range<Long>> ranges(LongStream values, long shortestBreak) {
    long[] times = values.sorted().toArray();
    List<Integer> starts =
        IntStream.range(1, times.length)
            .filter(i -> times[i] - times[i - 1] > shortestBreak)
            .boxed()
            .sorted(Comparator.comparingLong(i -> times[i - 1] - times[i]))
            .limit(MOST_PERIODS - 1)
            .sorted()
            .toList();
    List<Range<Long>> periods = new ArrayList<>();
    int from = 0;
    for (int start : starts) {
      periods.add(Range.closed(times[from], times[start - 1]));
      from = start;
    }
    periods.add(Range.closed(times[from], times[times.length - 1]));
    return periods;
  }
}
