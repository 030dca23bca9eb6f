package org.muster.engine.memory.expressions;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;
import org.muster.engine.kernels.Matching;
import org.muster.engine.rows.Bounds;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;

/**
 * The rows that expressions are evaluated on at one time: some rows of one block. A field is copied
 * out of the block when it is first read, so columns and rows that nobody wants cost nothing.
 */
public final class Page {
  public static final int MOST_ROWS = 4096;

  /** Rows in any layout. */
  public interface Block {
    /** Appends one field of the first {@code count} rows named, which ascend. */
    void appendTo(int field, Vector target, int[] rows, int count);

    /**
     * Fills an empty vector with one field of a page's rows. It may read the page's other fields.
     */
    default void fill(int field, Vector target, Page page) {
      appendTo(field, target, page.rows, page.size);
    }

    /** The block's combinations, if all of these fields are among them. */
    default @Nullable Combinations combinationsOf(int[] fields) {
      return null;
    }

    /** Bounds on a field in all of the block's rows, if it is a number and they are at hand. */
    default @Nullable Bounds boundsOf(int field) {
      return null;
    }
  }

  private final List<Type> types;
  private List<Field> fields = List.of();
  private @Nullable Vector[] copied = {};
  private final List<Vector> filled = new ArrayList<>();
  private Block block = (_, _, _, _) -> {};
  private int[] rows = {};
  private int size;
  private int[] some = {};
  private int[] placesInOther = {};

  public Page(List<Type> types) {
    this.types = types;
  }

  /** Makes this the page of other rows. What was computed from the earlier ones becomes invalid. */
  public Page turnTo(Block otherBlock, int[] otherRows, int count) {
    Interruption.check();
    block = otherBlock;
    rows = otherRows;
    size = count;
    for (int i = 0; i < filled.size(); i++) {
      filled.get(i).clear();
    }
    filled.clear();
    return this;
  }

  /** Keeps only some of this page's rows, given their places in it. The array is overwritten. */
  public Page narrowTo(int[] places, int count) {
    Matching.pick(rows, places, count, places);
    return turnTo(block, places, count);
  }

  /** Makes this the page of some rows of another, given their places in that one. */
  public Page turnToSome(Page other, int[] places, int count) {
    some =
        some.length < count ? new int[Math.max(count, Math.min(MOST_ROWS, 2 * some.length))] : some;
    Matching.pick(other.rows, places, count, some);
    placesInOther = places;
    return turnTo(other.block, some, count);
  }

  /** Those that {@link #turnToSome} was last given. */
  int[] placesInOther() {
    return placesInOther;
  }

  public int size() {
    return size;
  }

  /** The numbers of the page's rows in its block. The array may be longer. */
  public int[] rows() {
    return rows;
  }

  @Nullable Combinations combinationsOf(int[] fields) {
    return block.combinationsOf(fields);
  }

  @Nullable Bounds boundsOf(int field) {
    return block.boundsOf(field);
  }

  public Vector field(int position) {
    if (copied.length == 0) {
      fields = Field.of(types);
      copied = new Vector[fields.size()];
    }
    Vector vector = copied[position];
    if (vector == null) {
      vector = new Vector(fields.get(position));
      copied[position] = vector;
    }
    if (vector.size() < size) {
      filled.add(vector);
      block.fill(position, vector, this);
    }
    return vector;
  }
}
