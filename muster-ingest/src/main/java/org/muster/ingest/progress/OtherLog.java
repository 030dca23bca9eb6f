package org.muster.ingest.progress;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.RecordHashes;
import org.muster.store.writing.RecordHashes.Span;

/** A stored log that has some of an offer's records. The rest of it is read as it is needed. */
final class OtherLog {
  private static final int PAGE = 8_192;

  /** A flood of equal lines could lie anywhere. If its place is not found, it is held. */
  private static final int MOST_SHIFTS = 32;

  private final RecordHashes site;
  private final List<RecordHash> matches;
  private final Map<Long, RecordHash> byNumber = new HashMap<>();
  private final Set<Long> pagesRead = new HashSet<>();
  private final List<Span> spans = new ArrayList<>();

  /**
   * @param matches at least one of its records, in order
   */
  OtherLog(RecordHashes site, List<RecordHash> matches) {
    this.site = site;
    this.matches = matches;
  }

  long name() {
    return matches.getFirst().log();
  }

  long source() {
    return matches.getFirst().source();
  }

  List<RecordHash> matches() {
    return matches;
  }

  /** Null beyond the log's ends, and for a record that was malformed, withdrawn or has expired. */
  @Nullable RecordHash at(long number) throws SQLException {
    long page = number / PAGE;
    if (number >= 0 && pagesRead.add(page)) {
      site.slice(name(), page * PAGE, page * PAGE + PAGE - 1)
          .forEach(record -> byNumber.put(record.number(), record));
    }
    return byNumber.get(number);
  }

  /** Returns the likeliest differences between a record's numbers in this log and in the offer. */
  List<Long> shifts(List<RecordHash> offered, Matches all) {
    Multiset<Long> votes = LinkedHashMultiset.create();
    for (List<RecordHash> equal :
        Multimaps.asMap(Multimaps.index(matches, RecordHash::hash)).values()) {
      List<Integer> indexes = all.indexesOf(equal.getFirst().hash());
      // Where one of two logs begins, so does their overlap. So one side's first is in it.
      for (int index : indexes) {
        for (RecordHash theirs : index == indexes.getFirst() ? equal : equal.subList(0, 1)) {
          votes.add(theirs.number() - offered.get(index).number());
        }
      }
    }
    Stream<Long> likeliest = Multisets.copyHighestCountFirst(votes).elementSet().stream();
    return Stream.concat(Stream.of(0L), likeliest).distinct().limit(MOST_SHIFTS).toList();
  }

  Optional<Span> spanOf(short host) throws SQLException {
    return spans().stream().filter(span -> span.host() == host).findAny();
  }

  /** Returns whether the log's first or last record has one of the hashes. */
  boolean hasAtItsEdge(Set<Long> hashes, boolean last) throws SQLException {
    long edge =
        last
            ? spans().stream().mapToLong(Span::lastNumber).max().orElseThrow()
            : spans().stream().mapToLong(Span::firstNumber).min().orElseThrow();
    return matches.stream()
        .anyMatch(record -> record.number() == edge && hashes.contains(record.hash()));
  }

  boolean hasHeldRecords() throws SQLException {
    return spans().stream().anyMatch(Span::hasHeld);
  }

  private List<Span> spans() throws SQLException {
    if (spans.isEmpty()) {
      spans.addAll(site.spans(name()));
    }
    return spans;
  }
}
