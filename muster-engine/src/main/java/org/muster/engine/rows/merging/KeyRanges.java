package org.muster.engine.rows.merging;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.HeapPeak;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.ordering.RowKey;

/**
 * Reads sorted inputs side by side, and gathers all their rows for one range of keys at a time. No
 * key is in two ranges, so each range can be worked on alone, inside the processor's cache.
 */
public final class KeyRanges {

  /**
   * An input is taken in steps of this share of a range, or finer ones if there are more inputs. A
   * range can exceed its least size by a step of each.
   */
  private static final int STEPS_IN_A_RANGE = 32;

  /** A range's vectors grow by doubling, and it is sorted and copied once. */
  private static final int ROOM_FOR_EACH_BYTE = 3;

  private static final int SORTING_BYTES_PER_ROW = 32;

  private final List<Cursor> cursors = new ArrayList<>();

  private final PriorityQueue<Cursor> unfinished =
      new PriorityQueue<>((one, other) -> one.stepEnd.compareWith(other.stepEnd));
  private final List<Rows> targets = new ArrayList<>();
  private final int leastRows;
  private final boolean keepsKeysWhole;
  private final Heap heap;
  private final HeapPeak room;
  private final Optional<Runnable> overflow;
  private int inputCount;

  public KeyRanges(int leastRows, Heap heap) {
    this(leastRows, true, heap, heap, Optional.empty());
  }

  /**
   * Ranges that end at the same keys however much room there is.
   *
   * @param heap for a page of each input
   * @param ofRange for the range's rows
   * @param overflow takes the rows that have been gathered elsewhere, whenever they have no room
   */
  public static KeyRanges overflowing(int leastRows, Heap heap, Heap ofRange, Runnable overflow) {
    return new KeyRanges(leastRows, true, heap, ofRange, Optional.of(overflow));
  }

  /** Ranges that only follow one another. Equal rows may part, so that no range is large. */
  public static KeyRanges partingEquals(int leastRows, Heap heap) {
    return new KeyRanges(leastRows, false, heap, heap, Optional.empty());
  }

  private KeyRanges(
      int leastRows, boolean keepsKeysWhole, Heap heap, Heap ofRange, Optional<Runnable> overflow) {
    this.overflow = overflow;
    this.keepsKeysWhole = keepsKeysWhole;
    this.leastRows = leastRows;
    this.heap = heap;
    room = new HeapPeak(ofRange);
  }

  /**
   * Adds inputs that have the same fields.
   *
   * @return where their rows of each range will be, until the next overwrites them
   */
  public Rows add(List<Iterator<Rows>> inputs, List<Field> fields, int[] key, boolean byPrefix) {
    Rows target = Rows.empty(fields);
    targets.add(target);
    inputCount += inputs.size();
    for (Iterator<Rows> pages : inputs) {
      if (pages.hasNext()) {
        Cursor cursor = new Cursor(pages, target, key, byPrefix);
        heap.requireHeap(cursor.page.bytes(), 1);
        cursors.add(cursor);
        unfinished.add(cursor);
      }
    }
    return target;
  }

  /**
   * Gathers the next range, and says whether there was one. Throws {@link
   * org.muster.engine.rows.Fallback} if the rows of one key do not fit on the heap, and cannot
   * overflow.
   */
  public boolean advance() {
    if (unfinished.isEmpty()) {
      return false;
    }
    targets.forEach(Rows::clear);
    int taken = 0;
    while (!unfinished.isEmpty() && taken < leastRows) {
      taken += takeEarliestStep();
    }
    if (!unfinished.isEmpty()) {
      RowKey end = unfinished.element().stepEnd.copy();
      while (keepsKeysWhole
          && !unfinished.isEmpty()
          && unfinished.element().stepEnd.compareWith(end) <= 0) {
        var _ = takeEarliestStep();
      }
      unfinished.forEach(cursor -> cursor.takeThrough(end));
    }
    cursors.forEach(Cursor::copyTaken);
    reserveRoom();
    return true;
  }

  private int takeEarliestStep() {
    Cursor earliest = unfinished.remove();
    int rows = earliest.stepEndRow + 1 - earliest.taken;
    if (earliest.takeStep()) {
      unfinished.add(earliest);
    }
    return rows;
  }

  private void reserveRoom() {
    long bytes = 0;
    for (Rows target : targets) {
      bytes +=
          ROOM_FOR_EACH_BYTE * target.usedBytes() + (long) SORTING_BYTES_PER_ROW * target.size();
    }
    if (overflow.isEmpty()) {
      room.reach(bytes);
    } else if (!room.tryReach(bytes)) {
      overflow.get().run();
      targets.forEach(Rows::clear);
    }
  }

  private final class Cursor {
    private final Iterator<Rows> pages;
    private final Rows target;
    private final RowKey stepEnd;
    private Rows page;
    private int stepEndRow;

    // The page's rows that belong to this range or to earlier ones, and those that are copied.
    private int taken;
    private int copied;

    Cursor(Iterator<Rows> pages, Rows target, int[] key, boolean byPrefix) {
      this.pages = pages;
      this.target = target;
      page = pages.next();
      stepEnd = new RowKey(key, byPrefix).at(page, 0);
      planStep();
    }

    /** Says whether there are more rows. */
    boolean takeStep() {
      taken = stepEndRow + 1;
      if (taken == page.size()) {
        copyTaken();
        reserveRoom();
        if (!pages.hasNext()) {
          return false;
        }
        page = pages.next();
        stepEnd.at(page, 0);
        taken = 0;
        copied = 0;
      }
      planStep();
      return true;
    }

    /** The step must go on beyond this end. */
    void takeThrough(RowKey end) {
      taken = stepEnd.firstBeyond(end, taken, stepEndRow);
    }

    void copyTaken() {
      for (int field = 0; copied < taken && field < target.vectors().size(); field++) {
        target.vector(field).appendCompactly(page.vector(field), copied, taken);
      }
      copied = taken;
    }

    private void planStep() {
      int step = Math.ceilDiv(leastRows, Math.max(STEPS_IN_A_RANGE, inputCount));
      stepEndRow = Math.min(page.size(), taken + step) - 1;
      stepEnd.at(stepEndRow);
    }
  }
}
