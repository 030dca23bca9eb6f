package org.muster.ingest.progress;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.muster.store.batches.Bookmark;
import org.muster.store.writing.WithdrawalMessages.Stretch;

/**
 * Knows the lines that release 0.2.0 withdrew by their place, their file's first line, and either
 * their source or the last of them.
 */
final class FormerStretches {
  private FormerStretches() {}

  /** Returns the numbers of a follower's records that lie in any of the stretches. */
  static Set<Long> numbersIn(List<Stretch> withdrawn, Offer offer, List<Bookmark> bookmarks) {
    List<Long> firstLine =
        bookmarks.stream()
            .filter(bookmark -> FileRecord.hash(bookmark.source()) == offer.log())
            .map(bookmark -> progress(bookmark.position()).getFirstHash())
            .toList();
    Set<Long> numbers = new HashSet<>();
    for (Stretch stretch : withdrawn) {
      FileProgress to = progress(stretch.getTo());
      boolean endsAlike =
          offer.records().stream()
              .anyMatch(
                  record ->
                      record.number() == to.getRecords() - 1
                          && FileRecord.hash(record.text()) == to.getLastHash());
      if ((endsAlike || stretch.getSource().equals(offer.origin().source()))
          && firstLine.contains(to.getFirstHash())) {
        long from = progress(stretch.getFrom()).getRecords();
        Set<Long> spared = Set.copyOf(stretch.getSparedList());
        offer.records().stream()
            .filter(record -> record.timeMillis() <= to.getNewestMillis())
            .map(FileRecord::number)
            .filter(
                number -> from <= number && number < to.getRecords() && !spared.contains(number))
            .forEach(numbers::add);
      }
    }
    return numbers;
  }

  private static FileProgress progress(String position) {
    try {
      return new KnownLog("", position).progress();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
