package org.muster.engine.memory;

import static org.muster.core.plan.Call.Operator.GREATER;
import static org.muster.core.plan.Call.Operator.GREATER_OR_EQUAL;
import static org.muster.core.plan.Call.Operator.LESS;
import static org.muster.core.plan.Call.Operator.LESS_OR_EQUAL;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeapPeak;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * The result of an {@link Aggregation}. The groups of its first ranges are kept, and the others are
 * made each time that they are read. So a flood's groups need never be on the heap together.
 */
final class Grouped implements Pipeline.Computed {
  /** Making groups again costs less than collecting so much garbage that has grown old. */
  private static final long MOST_KEPT_BYTES = 32 << 20;

  /** More would have left the processor's cache when they are read, which costs what they save. */
  private static final long MOST_QUICK_GROUPS = 1 << 18;

  private static final int FIRST_CODES = 1 << 14;

  /** The groups of an ordinary range take less. */
  private static final long UNCOUNTED_BYTES = 4 << 20;

  private final Aggregation aggregation;
  private final Optional<RangeReader> input;
  private final Resources heap;
  private final List<Type> types;
  private HeldRows kept = new HeldRows();
  private int keptUntil;
  private long keptBytes;
  private boolean isFull;

  /** Whether all are to be kept as soon as someone wants all. */
  private boolean keepsOnDemand;

  Grouped(Aggregation aggregation, Resources heap) {
    this(aggregation, aggregation.ranges(), heap);
  }

  private Grouped(Aggregation aggregation, Optional<RangeReader> input, Resources heap) {
    this.aggregation = aggregation;
    this.input = input;
    this.heap = heap;
    types = aggregation.heldTypes();
  }

  /** Takes all the groups from an earlier pass, or makes them and leaves them to a later one. */
  void begin(Handover passes) {
    Optional<GroupsName> name = aggregation.name();
    name.flatMap(known -> passes.find(known, KeptGroups.class)).ifPresent(this::take);
    if (isCounted()) {
      return;
    }
    keep(Page.MOST_ROWS);
    if (name.isEmpty() || areMany() || !passes.wants(expectedCount() * Long.BYTES * types.size())) {
      return;
    }
    keepAll();
    long bytes = keptBytes + name.get().bytes();
    if (isCounted() && !aggregation.hasSplitRanges()) {
      passes.leave(name.get(), KeptGroups.of(kept, aggregation.dictionaries()), bytes);
    }
  }

  private void take(KeptGroups earlier) {
    Optional<HeldRows> groups = earlier.recodedFor(aggregation);
    if (groups.isPresent() && heap.reserveSpareHeap(earlier.bytes(), 0)) {
      kept = groups.get();
      keptBytes = earlier.bytes();
      keptUntil = aggregation.end();
    }
  }

  /** For groups that several will read. But of very many sources, each may want only a few. */
  void keepMore() {
    if (keyCount() == 1 && aggregation.isLedByStoredAddress() && areMany()) {
      keepsOnDemand = !aggregation.isQuick();
    } else {
      keepAll();
    }
  }

  /** Keeps all that there is room for, but lets go of them if their reservation is taken back. */
  private void keepAll() {
    if (isCounted() || isFull) {
      return;
    }
    HeldRows first = kept;
    int until = keptUntil;
    long bytes = keptBytes;
    heap.onFallback(
        () -> {
          kept = first;
          keptUntil = until;
          keptBytes = bytes;
          isFull = true;
        });
    kept = new HeldRows();
    first.read().forEachRemaining(kept::accept);
    keep(Long.MAX_VALUE);
  }

  private boolean areMany() {
    return !isCounted() && expectedCount() > MOST_QUICK_GROUPS;
  }

  /** Judged by the ranges that are kept. */
  private long expectedCount() {
    return kept.count() * aggregation.end() / Math.max(1, keptUntil);
  }

  /**
   * At least the groups that meet some conditions. If those want few of the first part's addresses,
   * the rows of the others are passed over in the logs, and their groups are never made. So are
   * {@link LoneRows} that cannot reach a floor on a measure.
   */
  Grouped meeting(List<Expression> conditions, CodedRows rows) {
    Optional<RangeReader> fewer =
        isCounted() || conditions.isEmpty() || !aggregation.isLedByStoredAddress()
            ? Optional.empty()
            : new StoredConditions(rows)
                .codesOf(0, conditions)
                .filter(CodeSet::isSparse)
                .map(aggregation::rangesOf)
                .or(() -> conditions.stream().flatMap(each -> above(each).stream()).findFirst());
    if (fewer.isPresent()) {
      return new Grouped(aggregation, fewer, heap);
    }
    if (keepsOnDemand) {
      keepAll();
    }
    return this;
  }

  /** For a reader of only these columns. Groups that are made for it need no measures, if so. */
  Grouped readFor(Collection<Integer> columns) {
    boolean readsMeasure = columns.stream().anyMatch(each -> each >= 1 && each < types.size());
    return keyCount() == 1
            && types.size() > 1
            && !readsMeasure
            && aggregation.isLedByStoredAddress()
            && areMany()
        ? aggregation.ofKeysAlone().map(keys -> new Grouped(keys, heap)).orElse(this)
        : this;
  }

  private Optional<RangeReader> above(Expression condition) {
    Call test = condition.getCall();
    boolean isMirrored = test.getOperator() == LESS || test.getOperator() == LESS_OR_EQUAL;
    if (!isMirrored && test.getOperator() != GREATER && test.getOperator() != GREATER_OR_EQUAL) {
      return Optional.empty();
    }
    long excess = test.getOperator() == GREATER || test.getOperator() == LESS ? 0 : 1;
    return LoneRows.wholeConstant(test.getArguments(isMirrored ? 0 : 1))
        .filter(floor -> floor > 0)
        .flatMap(
            floor ->
                loneRowsFor(test.getArguments(isMirrored ? 1 : 0))
                    .flatMap(lone -> lone.readerAbove(floor - excess)));
  }

  /** Present if the expression is a measure by which a flood's groups can be left out. */
  Optional<LoneRows> loneRowsFor(Expression measure) {
    return areMany()
        ? LoneRows.wholeColumn(measure, types).flatMap(aggregation::loneRowsFor)
        : Optional.empty();
  }

  /** Keeps further ranges while there is room, until it has more than so many groups. */
  void keep(long groups) {
    keepRanges(groups);
    aggregation.freeArrays();
  }

  private void keepRanges(long groups) {
    List<Field> fields = Field.of(types);
    while (!isCounted() && !isFull && kept.count() <= groups) {
      int to = aggregation.endOfRange(keptUntil);
      if (groups < Long.MAX_VALUE && aggregation.end() > MOST_QUICK_GROUPS) {
        // A reader may want only a few of so many, and then has no use for these.
        to =
            Math.min(
                to,
                aggregation.endOfRange(
                    keptUntil, Math.max(FIRST_CODES, 3 * keptUntil), Long.MAX_VALUE));
      }
      List<Rows> made = new ArrayList<>();
      long bytes = 0;
      for (Iterator<Rows> runs =
              aggregation.read(
                  input,
                  keptUntil,
                  to,
                  aggregation.hasRanges(),
                  Optional.empty(),
                  () -> Rows.empty(fields));
          runs.hasNext(); ) {
        Rows run = runs.next();
        if (keptBytes + bytes > MOST_KEPT_BYTES
            || !heap.reserveSpareHeap(run.bytes(), keptBytes + bytes)) {
          heap.releaseHeap(bytes);
          isFull = true;
          return;
        }
        bytes += run.bytes();
        made.add(run);
      }
      made.forEach(kept::accept);
      keptBytes += bytes;
      keptUntil = to;
    }
  }

  /** So many of the first columns tell the groups apart. */
  int keyCount() {
    return aggregation.partCount();
  }

  Aggregation aggregation() {
    return aggregation;
  }

  Pipeline.Computed heldIfWhole() {
    return isCounted() ? new Pipeline.Held(types, kept) : this;
  }

  @Override
  public List<Type> types() {
    return types;
  }

  @Override
  public boolean isCounted() {
    return keptUntil == aggregation.end();
  }

  @Override
  public long count() {
    return isCounted() ? kept.count() : aggregation.mostGroups();
  }

  @Override
  public Iterator<RunPages.Run> runs() {
    return new Reader(false, Optional.empty()).runs(0, aggregation.end());
  }

  @Override
  public Optional<Function<CodeSieve, Iterator<RunPages.Run>>> sifter() {
    return isCounted() || aggregation.readsLogs()
        ? Optional.of(sieve -> new Reader(false, Optional.of(sieve)).runs(0, aggregation.end()))
        : Optional.empty();
  }

  @Override
  public Optional<RunPages.Ranges> ranges() {
    return aggregation.hasRanges()
        ? Optional.of(new Reader(true, Optional.empty()))
        : Optional.empty();
  }

  private final class Reader implements RunPages.Ranges {
    private final Rows room = Rows.empty(Field.of(types));

    private final boolean sorts;
    private final Optional<CodeSieve> sieve;

    Reader(boolean sorts, Optional<CodeSieve> sieve) {
      this.sieve = sieve;
      this.sorts = sorts;
    }

    @Override
    public boolean hasDistinctCodes() {
      return keyCount() == 1;
    }

    @Override
    public boolean haveAscended() {
      return sorts && !aggregation.hasSplitRanges();
    }

    @Override
    public int column() {
      return 0;
    }

    @Override
    public int endOfRange(int from, int mostCodes, long mostRows) {
      return count() <= mostRows
          ? (int) Math.min(aggregation.end(), (long) from + mostCodes)
          : aggregation.endOfRange(from, mostCodes, mostRows);
    }

    @Override
    public Iterator<RunPages.Run> runs(int from, int to) {
      List<RunPages.Run> ready = new ArrayList<>();
      for (Iterator<Rows> runs = kept.read(); from < keptUntil && runs.hasNext(); ) {
        Rows run = runs.next();
        int first = countBefore(run, from);
        int end = countBefore(run, to);
        if (first < end) {
          ready.add(RunPages.Run.of(run).between(first, end));
        }
      }
      return Iterators.concat(
          ready.iterator(),
          counted(
              aggregation.read(input, Math.max(from, keptUntil), to, sorts, sieve, () -> room)));
    }

    /** The aggregation counts a run only while it makes it, and a partition's may be large. */
    private Iterator<RunPages.Run> counted(Iterator<Rows> runs) {
      return new AbstractIterator<>() {
        private final HeapPeak reserved = new HeapPeak(heap);

        @Override
        protected RunPages.@Nullable Run computeNext() {
          reserved.shrinkTo(0);
          if (runs.hasNext()) {
            reserved.reach(room.usedBytes() - UNCOUNTED_BYTES);
            return RunPages.Run.of(runs.next());
          }
          if (room.bytes() > 2 * UNCOUNTED_BYTES) {
            room.vectors().forEach(Vector::free);
          }
          return endOfData();
        }
      };
    }

    private int countBefore(Rows run, int code) {
      Vector codes = run.vector(0);
      if (!aggregation.hasRanges() || codes.value(run.size() - 1) < code) {
        return code == 0 ? 0 : run.size();
      }
      int low = 0;
      int high = codes.value(0) >= code ? 0 : run.size();
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (codes.value(middle) < code) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }
}
