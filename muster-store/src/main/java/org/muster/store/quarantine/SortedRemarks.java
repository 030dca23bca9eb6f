package org.muster.store.quarantine;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Remark;
import org.muster.store.batches.Settlement;
import org.muster.store.quarantine.HeldArea.Released;

/** A batch's remarks, after each settlement has been applied to the records that came before it. */
public final class SortedRemarks {
  private static final ImmutableSet<GapCause> ASSUMPTIONS =
      Sets.immutableEnumSet(
          GapCause.ASSUMED_DIRECTION, GapCause.ASSUMED_TIME, GapCause.ASSUMED_RATE);

  private record Doubt(HoldCause cause, String subject) {}

  private record Assumption(@Nullable Table table, GapCause cause) {}

  private final ListMultimap<Doubt, HeldRecord> held = LinkedListMultimap.create();
  private final Map<Doubt, Settlement> firstSettlements = new LinkedHashMap<>();
  private final List<Released> released = new ArrayList<>();
  private final List<Gap> gaps = new ArrayList<>();

  /** Every record of a batch may come with an assumption, so those of one kind share a span. */
  private final Map<Assumption, Gap> assumed = new LinkedHashMap<>();

  public SortedRemarks(LogBatch batch, long sequence) {
    for (Remark remark : batch.remarks()) {
      switch (remark) {
        case Gap gap when ASSUMPTIONS.contains(gap.cause()) && gap.records() == null ->
            assumed.merge(new Assumption(gap.table(), gap.cause()), gap, Gap::and);
        case Gap gap -> add(gap);
        case HeldRecord doubtful ->
            held.put(new Doubt(doubtful.cause(), doubtful.subject()), doubtful);
        case Settlement evidence -> settle(evidence, batch.origin(), sequence);
      }
    }
    gaps.addAll(assumed.values());
  }

  public Collection<HeldRecord> stillHeld() {
    return held.values();
  }

  /** Those that decide about the records of earlier batches. */
  public Collection<Settlement> settlements() {
    return firstSettlements.values();
  }

  public List<Released> released() {
    return released;
  }

  public List<Gap> gaps() {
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
