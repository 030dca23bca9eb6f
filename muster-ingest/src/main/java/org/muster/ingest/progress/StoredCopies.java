package org.muster.ingest.progress;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.store.Bookmark;
import org.muster.store.EarlierRows;

/**
 * Finds the rows of a batch that the site has under another log's name, or from a release that kept
 * no {@link Progress}. Files overlap like that when they have been joined or cut into pieces, or
 * are exports of the same period.
 *
 * <p>Equal rows alone prove nothing, since two devices may log one packet, and a packet may come
 * twice. They are copies only if the two logs agree line for line, for as long as both last.
 */
public final class StoredCopies {
  /** Stands for the log of all the rows that were stored in state format 2 and before. */
  private static final String UNKNOWN_LOG = "";

  /** How sure it is that a row is a copy of a stored one. The surest comes first. */
  public enum Verdict {
    /** The logs agree line for line. */
    COPY,
    /** They do, but only briefly. Or an earlier release stored much the same rows. */
    LIKELY_COPY,
    IN_DOUBT,
    /** The logs share some lines, and each has others in between, as two devices have. */
    SHARED_LINE,
    /** Likewise, but only the rows are known to be equal. Or a packet was retried at a rotation. */
    UNLIKELY_COPY,
    NEW
  }

  /** What lies between the equal rows. */
  private enum Between {
    /** As far as is known, the other log has no rows there that the batch lacks. */
    NONE_OF_ITS_OWN,
    ITS_OWN,
    /** It has some, and the batch has some that it lacks. So neither is a part of the other. */
    OWN_OF_BOTH
  }

  /** Rows that agree with the other log's line for line, and how many of its landmarks say so. */
  private record Run(List<Row> rows, long landmarks) {}

  /** What the site has of the batch's rows from one other log. */
  private static final class OtherLog {
    final Multiset<Long> keys = HashMultiset.create();
    final Set<Long> batches = new HashSet<>();

    /** The hashes of some of its records, by the keys of their rows. */
    final SetMultimap<Long, Long> landmarks = HashMultimap.create();

    /** The same, by the numbers of their rows. */
    final Map<Long, Long> landmarksByRow = new HashMap<>();

    /** See {@link Progress#getWithoutPiecesMap}. */
    final Map<Long, Long> withoutPieces = new HashMap<>();

    long rowsInItsBatches;

    void addLandmarks(Progress progress) {
      Trail trail = new Trail(progress);
      landmarks.putAll(trail.recordsByKey());
      withoutPieces.putAll(progress.getWithoutPiecesMap());
      // A line that was cut has another hash when it is whole.
      long whole = trail.rows() - (progress.getCutLength() > 0 ? 1 : 0);
      landmarksByRow.putAll(trail.landmarksByRow().headMap(whole));
    }
  }

  private final List<Row> rows;
  private final List<Long> records;
  private final Map<Long, Long> withoutPieces;
  private final List<Long> numbers;
  private final boolean afterCopies;
  private final boolean ofOneDevice;
  private final List<Long> keys;
  private final Multiset<Long> offered;

  /** The keys that any other log has. */
  private final Set<Long> found = new HashSet<>();

  /**
   * @param records the hash of each row's record
   * @param withoutPieces for hashes of lines that came after a piece of another, those without it
   * @param numbers how many rows come before each in its file
   * @param afterCopies earlier rows of the file are known to have been left out
   * @param ofOneDevice it is known that no other device would write the file's very lines
   */
  public StoredCopies(
      List<Row> rows,
      List<Long> records,
      Map<Long, Long> withoutPieces,
      List<Long> numbers,
      boolean afterCopies,
      boolean ofOneDevice) {
    this.rows = rows;
    this.records = records;
    this.withoutPieces = withoutPieces;
    this.numbers = numbers;
    this.afterCopies = afterCopies;
    this.ofOneDevice = ofOneDevice;
    keys = rows.stream().map(RowKey::of).toList();
    offered = HashMultiset.create(keys);
  }

  /**
   * Returns a verdict for each row. A stored row has one copy at most.
   *
   * @param leftOut the keys of the rows that earlier batches have left out as copies
   */
  public List<Verdict> judge(EarlierRows stored, KnownLog.Finder site, Multiset<Long> leftOut)
      throws IOException {
    Map<Long, List<Verdict>> copies = new HashMap<>();
    for (Map.Entry<String, OtherLog> log : find(stored).entrySet()) {
      String name = log.getKey();
      Between between = between(log.getValue(), stored);
      Verdict verdict =
          name.equals(UNKNOWN_LOG)
              ? byRows(log.getValue(), between)
              : byRecords(name, log.getValue(), between, site);
      for (long key : log.getValue().keys) {
        copies.computeIfAbsent(key, _ -> new ArrayList<>()).add(verdict);
      }
    }
    copies.values().forEach(verdicts -> verdicts.sort(null));
    Multiset<Long> used = HashMultiset.create(leftOut);
    List<Verdict> verdicts = new ArrayList<>();
    for (long key : keys) {
      List<Verdict> ofKey = copies.getOrDefault(key, List.of());
      int next = ofKey.isEmpty() ? 0 : used.add(key, 1);
      verdicts.add(next < ofKey.size() ? ofKey.get(next) : Verdict.NEW);
    }
    return verdicts;
  }

  private Map<String, OtherLog> find(EarlierRows stored) throws IOException {
    long newest = stored.newestMillis();
    Map<Long, Multiset<Long>> byBatch = new HashMap<>();
    for (List<Row> ofTable :
        rows.stream()
            .filter(row -> Trail.timeOf(row) <= newest)
            .flatMap(RowKey::bothWays)
            .collect(groupingBy(Row::table))
            .values()) {
      stored.findNear(
          ofTable,
          (row, batch) -> {
            long key = RowKey.of(row);
            if (offered.contains(key)) {
              found.add(key);
              byBatch.computeIfAbsent(batch, _ -> HashMultiset.create()).add(key);
            }
          });
    }
    Map<String, OtherLog> logs = new HashMap<>();
    if (byBatch.isEmpty()) {
      return logs;
    }
    for (Map.Entry<Long, EarlierRows.Batch> batch : stored.batches(byBatch.keySet()).entrySet()) {
      Bookmark bookmark = batch.getValue().bookmark();
      OtherLog log =
          logs.computeIfAbsent(
              bookmark == null ? UNKNOWN_LOG : bookmark.source(), _ -> new OtherLog());
      log.keys.addAll(byBatch.getOrDefault(batch.getKey(), HashMultiset.create()));
      log.batches.add(batch.getKey());
      log.rowsInItsBatches += batch.getValue().rows();
      if (bookmark != null) {
        log.addLandmarks(new KnownLog(bookmark.source(), bookmark.position()).progress());
      }
    }
    return logs;
  }

  /**
   * A file that was stored before is mostly made of stored rows, or begins with most of those that
   * were stored together. Another device has only a row in common here and there.
   */
  private Verdict byRows(OtherLog log, Between between) {
    Multiset<Long> unmatched = HashMultiset.create(log.keys);
    long equal = 0;
    long upToTheLast = 0;
    for (int i = 0; i < keys.size(); i++) {
      if (unmatched.remove(keys.get(i))) {
        equal++;
        upToTheLast = i + 1L;
      }
    }
    long compared = Math.min(keys.size(), Math.max(upToTheLast, log.rowsInItsBatches));
    return 2 * equal >= compared && between != Between.OWN_OF_BOTH
        ? Verdict.LIKELY_COPY
        : Verdict.IN_DOUBT;
  }

  private Verdict byRecords(String name, OtherLog log, Between between, KnownLog.Finder site)
      throws IOException {
    Progress now =
        new KnownLog(name, site.positions(List.of(name)).getOrDefault(name, "")).progress();
    if (now.getHasGap()) {
      // Its file has lost lines, so the earlier landmarks are no longer in their places.
      log.landmarksByRow.clear();
    }
    log.addLandmarks(now);
    Run run = longestRun(log, now.getRows());
    if (run.rows().stream().map(Trail::timeOf).distinct().count() >= Trail.TIMES_AS_PROOF) {
      // It takes two landmarks to show that the log has no further rows among these.
      if (run.landmarks() == 1 && between != Between.NONE_OF_ITS_OWN) {
        return Verdict.IN_DOUBT;
      }
      return run.rows().size() >= Trail.LAST_ROWS ? Verdict.COPY : Verdict.LIKELY_COPY;
    }
    int sameRecords = 0;
    boolean otherRecords = false;
    for (int i = 0; i < keys.size(); i++) {
      long key = keys.get(i);
      int stored = log.keys.count(key);
      Set<Long> known = log.landmarks.get(key);
      if (stored > 0 && isAmong(records.get(i), known, log)) {
        sameRecords++;
      } else if (stored > 0) {
        // Were these rows all that log's, one of them would have to be a landmark.
        otherRecords |= Math.min(stored, offered.count(key)) + known.size() > stored;
      }
    }
    // A device writes a line once. A table may be exported again in other words.
    if (sameRecords == 0 && otherRecords && Opening.isOfLines(name)) {
      return Verdict.NEW;
    }
    if (between == Between.OWN_OF_BOTH) {
      if (mayBeJoined(log, sameRecords)) {
        return Verdict.IN_DOUBT;
      }
      return sameRecords > 0 ? Verdict.SHARED_LINE : Verdict.UNLIKELY_COPY;
    }
    return areRetries(log, now) ? Verdict.UNLIKELY_COPY : Verdict.IN_DOUBT;
  }

  /** In either log, a line may have had a piece before it, such as a tarball's header. */
  private boolean isAmong(long record, Set<Long> landmarks, OtherLog log) {
    long line = withoutPieces.getOrDefault(record, record);
    return landmarks.contains(record)
        || landmarks.stream().anyMatch(hash -> log.withoutPieces.getOrDefault(hash, hash) == line);
  }

  /**
   * Returns whether the other log may have been joined from this file's lines and other devices'.
   * Both then have rows of their own, since the file may have grown, or only some of its lines may
   * have been taken.
   *
   * @param sameRecords how many of the equal rows are known to have equal records
   */
  private boolean mayBeJoined(OtherLog log, int sameRecords) {
    boolean manyTimes =
        equalRows(log).stream().map(Trail::timeOf).distinct().count() >= Trail.TIMES_AS_PROOF;
    long leading = keys.stream().takeWhile(log.keys::contains).count();
    boolean beginsAsCopy =
        leading >= Trail.LAST_ROWS
            || (leading > 0 && afterCopies)
            || (leading > 0 && sameRecords > 0 && Trail.comesOnlyOnce(rows.getFirst()))
            || Math.min(leading, sameRecords) >= Trail.LINES_AS_SIGN;
    IntSummaryStatistics places = equalPlaces(log).summaryStatistics();
    boolean mostAreEqual = 2 * places.getCount() > places.getMax() - places.getMin();
    return (ofOneDevice && sameRecords > 0 && manyTimes)
        || (mostAreEqual && (manyTimes || beginsAsCopy || sameRecords >= Trail.LAST_ROWS));
  }

  /**
   * Lays the batch beside the log, so that a row meets a landmark with its record. Returns the rows
   * that then lie beside the log, if all are stored and none meets another record.
   */
  private Run longestRun(OtherLog log, long rowsOfLog) {
    // A record that comes twice does not say where the batch lies.
    Map<Long, Long> numbersByRecord = new HashMap<>();
    for (int i = 0; i < rows.size(); i++) {
      if (i == 0 || !records.get(i).equals(records.get(i - 1))) {
        numbersByRecord.merge(records.get(i), numbers.get(i), (_, _) -> -1L);
      }
    }
    Set<Long> shifts = new HashSet<>();
    log.landmarksByRow.forEach(
        (row, record) -> {
          long number = numbersByRecord.getOrDefault(record, -1L);
          if (number >= 0) {
            shifts.add(row - number);
          }
        });
    Run longest = new Run(List.of(), 0);
    for (long shift : shifts) {
      int from = indexOf(-shift);
      int to = Math.max(from, indexOf(rowsOfLog - shift));
      if (to - from > longest.rows().size()
          && IntStream.range(from, to).allMatch(i -> agrees(i, log, shift))) {
        long landmarks =
            numbers.subList(from, to).stream()
                .filter(number -> log.landmarksByRow.containsKey(number + shift))
                .count();
        longest = new Run(rows.subList(from, to), landmarks);
      }
    }
    return longest;
  }

  private boolean agrees(int index, OtherLog log, long shift) {
    Long record = records.get(index);
    return found.contains(keys.get(index))
        && log.landmarksByRow.getOrDefault(numbers.get(index) + shift, record).equals(record);
  }

  /** Returns the index of the first row with this number or a higher one. */
  private int indexOf(long number) {
    int index = Collections.binarySearch(numbers, number);
    return index < 0 ? -index - 1 : index;
  }

  /**
   * Returns whether the file looks like the one that came after the log at a rotation: the equal
   * rows are all of the log's last second, and the file has not begun as a copy would.
   */
  private boolean areRetries(OtherLog log, Progress progress) {
    boolean beginsWithThem =
        numbers.getFirst() == 0
            && keys.stream().takeWhile(log.keys::contains).count() >= Trail.LINES_AS_SIGN;
    return !afterCopies
        && !beginsWithThem
        && log.keys.size() < progress.getRows()
        && equalRows(log).stream()
            .allMatch(
                row ->
                    !Trail.comesOnlyOnce(row) && Trail.timeOf(row) == progress.getNewestMillis());
  }

  private Between between(OtherLog log, EarlierRows stored) throws IOException {
    List<Row> equal = equalRows(log);
    Table table = equal.getFirst().table();
    List<Row> all = rows.stream().filter(row -> row.table() == table).toList();
    equal = equal.stream().filter(row -> row.table() == table).toList();
    Optional<Range<Long>> covered =
        Stream.of(all, equal).flatMap(some -> covered(some).stream()).reduce(Range::span);
    if (covered.isEmpty()) {
      return Between.NONE_OF_ITS_OWN;
    }
    Range<Long> period = covered.get();
    EarlierRows.Extent its =
        stored.between(table, log.batches, period.lowerEndpoint(), period.upperEndpoint());
    long shared =
        equal.stream()
            .filter(row -> period.contains(Trail.timeOf(row)))
            .map(RowKey::of)
            .distinct()
            .mapToLong(log.keys::count)
            .sum();
    if (its.rows() <= shared) {
      return Between.NONE_OF_ITS_OWN;
    }
    IntSummaryStatistics places = equalPlaces(log).summaryStatistics();
    IntPredicate isAmidIts =
        i -> {
          long time = Trail.timeOf(rows.get(i));
          return (places.getMin() < i && i < places.getMax())
              || (its.firstMillis() < time && time < its.lastMillis());
        };
    boolean hasOwn =
        IntStream.range(0, rows.size())
            .filter(i -> rows.get(i).table() == table && !found.contains(keys.get(i)))
            .anyMatch(isAmidIts);
    return hasOwn ? Between.OWN_OF_BOTH : Between.ITS_OWN;
  }

  /**
   * Returns the period in which the rows that come before and after these in their file should have
   * none. That is their own, less at each end as much as they are out of order.
   */
  private static Optional<Range<Long>> covered(List<Row> rows) {
    LongSummaryStatistics times = new LongSummaryStatistics();
    long disorder = 0;
    for (Row row : rows) {
      times.accept(Trail.timeOf(row));
      disorder = Math.max(disorder, times.getMax() - Trail.timeOf(row));
    }
    long from = times.getMin() + disorder;
    long to = times.getMax() - disorder;
    return from + 1 < to ? Optional.of(Range.open(from, to)) : Optional.empty();
  }

  private List<Row> equalRows(OtherLog log) {
    return equalPlaces(log).mapToObj(rows::get).toList();
  }

  private IntStream equalPlaces(OtherLog log) {
    return IntStream.range(0, rows.size()).filter(i -> log.keys.contains(keys.get(i)));
  }
}
