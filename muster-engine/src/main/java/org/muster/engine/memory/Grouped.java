package org.muster.engine.memory;

import org.muster.engine.memory.expressions.Page;
import java.util.function.Supplier;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Type;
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

  /** The groups of an ordinary range take less. */
  private static final long UNCOUNTED_BYTES = 4 << 20;

  private final Aggregation aggregation;
  private final Resources heap;
  private final List<Type> types;
  private final List<KeptRun> kept = new ArrayList<>();
  private long keptGroups;
  private int keptUntil;
  private long keptBytes;
  private boolean isFull;

  Grouped(Aggregation aggregation, Resources heap) {
    this.aggregation = aggregation;
    this.heap = heap;
    types = aggregation.heldTypes();
  }

  /** Keeps ranges as they are made, until it has more than a page of groups. */
  void keepFirst() {
    List<Field> fields = Field.of(types);
    keep(Page.MOST_ROWS, () -> Rows.empty(fields), KeptRun.Wide::new);
  }

  /** Keeps all that there is room for, but lets go of them if their reservation is taken back. */
  void keepMore() {
    if (isCounted() || isFull) {
      return;
    }
    int runs = kept.size();
    int until = keptUntil;
    heap.onFallback(
        () -> {
          kept.subList(runs, kept.size()).clear();
          keptUntil = until;
          isFull = true;
        });
    Rows room = Rows.empty(Field.of(types));
    keep(Long.MAX_VALUE, () -> room, KeptRun.Narrow::new);
  }

  /** Keeps further ranges while there is room, until it has more than so many groups. */
  private void keep(long groups, Supplier<Rows> rooms, Function<Rows, KeptRun> form) {
    while (!isCounted() && !isFull && keptGroups <= groups) {
      int to = aggregation.endOfRange(keptUntil);
      List<KeptRun> made = new ArrayList<>();
      long bytes = 0;
      long count = 0;
      for (Iterator<Rows> runs = aggregation.read(keptUntil, to, aggregation.hasRanges(), Optional.empty(), rooms);
          runs.hasNext(); ) {
        KeptRun run = form.apply(runs.next());
        if (keptBytes + bytes > MOST_KEPT_BYTES
            || !heap.reserveSpareHeap(run.bytes(), keptBytes + bytes)) {
          heap.releaseHeap(bytes);
          isFull = true;
          return;
        }
        bytes += run.bytes();
        count += run.all().end();
        made.add(run);
      }
      kept.addAll(made);
      keptBytes += bytes;
      keptGroups += count;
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
    HeldRows held = new HeldRows();
    for (KeptRun run : kept) {
      if (run instanceof KeptRun.Wide(Rows rows)) {
        held.accept(rows);
      }
    }
    return isCounted() && held.count() == keptGroups ? new Pipeline.Held(types, held) : this;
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
    return isCounted() ? keptGroups : aggregation.mostGroups();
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
      for (int i = 0; from < keptUntil && i < kept.size(); i++) {
        KeptRun run = kept.get(i);
        int first = countBefore(run, from);
        int end = countBefore(run, to);
        if (first < end) {
          ready.add(run.all().between(first, end));
        }
      }
      return Iterators.concat(
          ready.iterator(),
          counted(aggregation.read(Math.max(from, keptUntil), to, sorts, sieve, () -> room)));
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

    private int countBefore(KeptRun run, int code) {
      int size = run.all().end();
      if (!aggregation.hasRanges() || run.code(size - 1) < code) {
        return code == 0 ? 0 : size;
      }
      int low = 0;
      int high = run.code(0) >= code ? 0 : size;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (run.code(middle) < code) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }
}
