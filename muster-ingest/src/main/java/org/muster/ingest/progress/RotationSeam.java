package org.muster.ingest.progress;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.RecordHash.Fate;
import org.muster.store.writing.RecordHashes.Span;

/**
 * Tells whether the lines that a file shares with another log are packets that were retried in the
 * second of a rotation.
 *
 * @param file the file's latest records, in which the undecided repeats count as held
 * @param shared those of the repeats that the other log has. Each could be a retry
 */
record RotationSeam(List<RecordHash> file, List<RecordHash> shared, OtherLog other) {
  /** A syslog daemon may write a second's last line after the next second's first. */
  private static final long DISORDER_SECONDS = 1;

  /** For a log that the follower saw being rotated away. No retry follows a pause. */
  boolean followsKeptLog(boolean afterAPause) throws SQLException {
    return all((span, seconds) -> seconds >= span.lastSeconds() - DISORDER_SECONDS)
        && !hasOlderRepeats()
        && !(afterAPause && beginsWithAnExcerpt());
  }

  /**
   * One line has no order. The rounds of a flood come in one order too, but the kept log has each
   * of their lines often.
   */
  private boolean beginsWithAnExcerpt() {
    List<Long> leading = leading(file).stream().map(RecordHash::hash).distinct().toList();
    ListMultimap<Long, RecordHash> theirs = Multimaps.index(other.matches(), RecordHash::hash);
    List<List<RecordHash>> found =
        leading.stream().filter(theirs::containsKey).map(theirs::get).toList();
    List<Long> places =
        found.stream()
            .filter(equal -> equal.size() == 1)
            .map(equal -> equal.getFirst().number())
            .toList();
    return places.size() > 1
        && 2 * places.size() > found.size()
        && Comparators.isInStrictOrder(places, Long::compare);
  }

  private static List<RecordHash> leading(List<RecordHash> records) {
    return records.stream().takeWhile(record -> record.fate() != Fate.NEW).toList();
  }

  /**
   * For any other log, which the file may have been cut from, or may overlap. Repeats elsewhere in
   * either of the two show that it is an excerpt, and no rotation.
   */
  boolean adjoins() throws SQLException {
    boolean meet =
        (isAtStartOf(file) && all((span, seconds) -> seconds == span.lastSeconds()))
            || (isAtStartOf(file.reversed())
                && all((span, seconds) -> seconds == span.firstSeconds())
                && !looksCopied(file.reversed()));
    return meet && !other.hasHeldRecords() && !hasRepeatsInside() && !looksCopied(file);
  }

  /** Tests each shared record's time against its host's span in the other log. */
  private boolean all(BiPredicate<Span, Long> fits) throws SQLException {
    for (RecordHash record : shared) {
      if (other.spanOf(record.host()).filter(span -> fits.test(span, record.seconds())).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** An edited copy may take several batches, of which the last has only the last second. */
  private boolean hasOlderRepeats() {
    RecordHash first = shared.getFirst();
    return file.stream()
        .anyMatch(
            record ->
                record.fate() == Fate.HELD
                    && record.host() == first.host()
                    && record.seconds() < first.seconds() - DISORDER_SECONDS);
  }

  private boolean hasRepeatsInside() {
    return file.stream()
        .filter(record -> record.fate() == Fate.HELD)
        .anyMatch(inFirstSecondOf(file).or(inFirstSecondOf(file.reversed())).negate());
  }

  private boolean isAtStartOf(List<RecordHash> records) {
    return shared.stream().allMatch(inFirstSecondOf(records));
  }

  private static Predicate<RecordHash> inFirstSecondOf(List<RecordHash> records) {
    Map<Short, Long> firstSeconds = new HashMap<>();
    records.forEach(record -> firstSeconds.putIfAbsent(record.host(), record.seconds()));
    return record -> Long.valueOf(record.seconds()).equals(firstSeconds.get(record.host()));
  }

  /** A copy has nothing of its own, or all of the log, or sets out with the log's very edge. */
  private boolean looksCopied(List<RecordHash> fromTheSeam) throws SQLException {
    List<RecordHash> leading = leading(fromTheSeam);
    return leading.size() == file.size()
        || other.hasAtItsEdge(hashes(leading), true)
        || other.hasAtItsEdge(hashes(leading), false)
        || (other.hasAtItsEdge(hashes(shared), true) && other.hasAtItsEdge(hashes(shared), false));
  }

  private static Set<Long> hashes(List<RecordHash> records) {
    return records.stream().map(RecordHash::hash).collect(toSet());
  }
}
