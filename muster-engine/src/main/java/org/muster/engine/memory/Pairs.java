package org.muster.engine.memory;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * The result of an inner join, as a range of the built side's rows for each probing row. The pairs
 * are made a page at a time as they are read, so an aggregate over them takes no room for them.
 *
 * @param order the built side's rows, in the order that the ranges refer to
 */
@SuppressWarnings("ArrayRecordComponent")
record Pairs(List<Type> types, Rows built, int[] order, boolean builtIsLeft, List<Matches> matches)
    implements Pipeline.Computed {
  /** For each row of a run, its matches from one place in the order to just before another. */
  record Matches(Rows run, int[] from, int[] to) {
    /** Whether each row has a match. */
    Vector any() {
      Vector marks = new Vector(Field.BOOLEAN);
      marks.grow(from.length);
      long[] values = marks.values();
      for (int row = 0; row < from.length; row++) {
        values[row] = from[row] < to[row] ? 1 : 0;
      }
      return marks;
    }
  }

  @Override
  public long count() {
    long count = 0;
    for (Matches each : matches) {
      for (int row = 0; row < each.from.length; row++) {
        count += each.to[row] - each.from[row];
      }
    }
    return count;
  }

  @Override
  public Iterator<RunPages.Run> runs() {
    return Iterators.concat(Iterators.transform(matches.iterator(), Cursor::new));
  }

  /** Gives the pairs of one run. It is itself the block of the latest that it gave. */
  private final class Cursor extends AbstractIterator<RunPages.Run> implements Page.Block {
    private final Matches ofRun;
    private final int[] builtRows = new int[Page.MOST_ROWS];
    private final int[] probingRows = new int[Page.MOST_ROWS];
    private final int[] picks = new int[Page.MOST_ROWS];
    private int row;
    private int matchesGiven;

    Cursor(Matches ofRun) {
      this.ofRun = ofRun;
    }

    @Override
    protected RunPages.@Nullable Run computeNext() {
      int count = 0;
      while (row < ofRun.from.length && count < Page.MOST_ROWS) {
        int next = ofRun.from[row] + matchesGiven;
        int taken = Math.min(ofRun.to[row] - next, Page.MOST_ROWS - count);
        for (int i = 0; i < taken; i++) {
          builtRows[count + i] = order[next + i];
          probingRows[count + i] = row;
        }
        count += taken;
        matchesGiven += taken;
        if (next + taken == ofRun.to[row]) {
          row++;
          matchesGiven = 0;
        }
      }
      return count == 0 ? endOfData() : new RunPages.Run(this, count);
    }

    @Override
    public void appendTo(int field, Vector target, int[] rows, int count) {
      int leftWidth = (builtIsLeft ? built : ofRun.run).vectors().size();
      boolean isBuilt = (field < leftWidth) == builtIsLeft;
      int[] ofSide = isBuilt ? builtRows : probingRows;
      for (int i = 0; i < count; i++) {
        picks[i] = ofSide[rows[i]];
      }
      Vector source =
          (isBuilt ? built : ofRun.run).vector(field < leftWidth ? field : field - leftWidth);
      target.append(source, picks, 0, count);
    }
  }
}
