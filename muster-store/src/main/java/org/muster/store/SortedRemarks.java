package org.muster.store;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.muster.store.HeldArea.Released;

/** A batch's remarks, after each settlement has been applied to the records that came before it. */
final class SortedRemarks {
  private record Doubt(HoldCause cause, String subject) {}

  private final ListMultimap<Doubt, HeldRecord> held = LinkedListMultimap.create();
  private final Map<Doubt, Settlement> firstSettlements = new LinkedHashMap<>();
  private final List<Released> released = new ArrayList<>();
  private final List<Gap> gaps = new ArrayList<>();

  SortedRemarks(LogBatch batch, long sequence) {
    for (Remark remark : batch.remarks()) {
      switch (remark) {
        case Gap gap -> add(gap);
        case HeldRecord doubtful ->
            held.put(new Doubt(doubtful.cause(), doubtful.subject()), doubtful);
        case Settlement evidence -> settle(evidence, batch.origin(), sequence);
      }
    }
  }

  Collection<HeldRecord> stillHeld() {
    return held.values().stream().filter(each -> each.cause() != HoldCause.EQUAL_COUNTS).toList();
  }

  Collection<HeldRecord> presumedRepeats() {
    return held.values().stream().filter(each -> each.cause() == HoldCause.EQUAL_COUNTS).toList();
  }

  /** Those that decide about the records of earlier batches. */
  Collection<Settlement> settlements() {
    return firstSettlements.values();
  }

  List<Released> released() {
    return released;
  }

  List<Gap> gaps() {
    return gaps;
  }

  /** Every other line of a log may be malformed, and each must not take a row. */
  private void add(Gap gap) {
    boolean joins =
        !gaps.isEmpty()
            && gap.cause() == GapCause.MALFORMED
            && !gap.isFilling()
            && !gaps.getLast().isFilling()
            && gaps.getLast().cause() == gap.cause()
            && gap.fromMillis() <= gaps.getLast().toMillis()
            && gap.toMillis() >= gaps.getLast().fromMillis();
    gaps.add(joins ? gaps.removeLast().and(gap) : gap);
  }

  private void settle(Settlement evidence, Origin origin, long sequence) {
    Doubt doubt = new Doubt(evidence.cause(), evidence.subject());
    firstSettlements.putIfAbsent(doubt, evidence);
    for (HeldRecord settled : held.removeAll(doubt)) {
      if (evidence.stores()) {
        settled
            .rows()
            .forEach(
                row ->
                    released.add(
                        new Released(
                            origin, row, sequence, settled.line(), ReleasedRecords.NO_MARK)));
      }
    }
  }
}
