package org.muster.ingest.progress;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.store.writing.RecordHash;

/** A file laid beside another log, and compared with it up to the first record that differs. */
final class Alignment {

  /** One of the offer's records, and the one that lies beside it. */
  record Pair(int index, RecordHash theirs) {}

  final List<Pair> equal = new ArrayList<>();

  /** The other log ended in a line without its newline, and the offer has more of that line. */
  @Nullable Pair grown;

  /** The first of the offer's records that differs otherwise. */
  @Nullable Pair different;

  private final Map<Short, Long> secondsByHost = new HashMap<>();
  private boolean beyondRetries;

  /**
   * @param earlier the file's last records before the offer. If one differs, nothing is compared
   * @param shift what is added to a record's number to find the one beside it
   */
  Alignment(
      Offer offer, List<RecordHash> earlier, List<RecordHash> offered, OtherLog other, long shift)
      throws SQLException {
    for (RecordHash ours : earlier) {
      RecordHash theirs = other.at(ours.number() + shift);
      if (theirs != null && theirs.hash() != ours.hash()) {
        return;
      } else if (theirs != null) {
        noteTime(ours);
      }
    }
    for (int i = 0; i < offered.size() && different == null; i++) {
      RecordHash ours = offered.get(i);
      RecordHash theirs = other.at(ours.number() + shift);
      if (theirs == null) {
        continue;
      }
      if (theirs.hash() == ours.hash()) {
        equal.add(new Pair(i, theirs));
        noteTime(ours);
        beyondRetries |= !offer.records().get(i).mayBeRetried();
      } else if (offer.hasGrown(i, theirs)) {
        grown = new Pair(i, theirs);
      } else {
        different = new Pair(i, theirs);
      }
    }
  }

  boolean agreesAtAll() {
    return !secondsByHost.isEmpty() || grown != null;
  }

  /** Returns whether packets that were sent again within a second cannot explain the agreement. */
  boolean isBeyondRetries() {
    return beyondRetries;
  }

  private void noteTime(RecordHash record) {
    beyondRetries |=
        secondsByHost.computeIfAbsent(record.host(), _ -> record.seconds()) != record.seconds();
  }
}
