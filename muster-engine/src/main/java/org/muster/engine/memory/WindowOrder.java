package org.muster.engine.memory;

import com.google.common.base.Suppliers;
import com.google.common.collect.ObjectArrays;
import java.util.List;
import java.util.function.Supplier;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.core.plan.WindowCall;
import org.muster.core.runtime.Interruption;
import org.muster.engine.kernels.Frames;
import org.muster.engine.kernels.LaneSort;
import org.muster.engine.kernels.OrderLanes;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.SqlOrder;

/** Some whole partitions in the order of a window, in the terms of {@link Frames}. */
final class WindowOrder {
  @SuppressWarnings("ArrayRecordComponent")
  record Spans(int[] firsts, int[] ends) {}

  private final Rows rows;
  private final List<Type> types;
  private final List<SortKey> orderBy;
  private final int size;
  private final long[][] partitionLanes;
  private final int[] order;
  private final Spans partitions;
  private final Supplier<Spans> peers;

  /**
   * There must be a row.
   *
   * @param ties order the rows that are peers
   */
  WindowOrder(
      Rows rows,
      List<Type> types,
      List<SortKey> partitionBy,
      List<SortKey> orderBy,
      List<SortKey> ties,
      LaneSort sorter) {
    this.rows = rows;
    this.types = types;
    this.orderBy = orderBy;
    size = rows.size();
    partitionLanes = SqlOrder.lanesOf(rows, types, partitionBy);
    long[][] peerLanes =
        ObjectArrays.concat(partitionLanes, SqlOrder.lanesOf(rows, types, orderBy), long[].class);
    sorter.sort(
        ObjectArrays.concat(peerLanes, SqlOrder.lanesOf(rows, types, ties), long[].class), size);
    order = sorter.order();
    partitions = spansOfEquals(partitionLanes);
    peers = Suppliers.memoize(() -> spansOfEquals(peerLanes));
  }

  int size() {
    return size;
  }

  int[] order() {
    return order;
  }

  int[] places() {
    return Rows.numbers(0, size);
  }

  Spans partitions() {
    return partitions;
  }

  Spans peers() {
    return peers.get();
  }

  /** A frame that ends before it begins is empty. */
  Spans frames(WindowCall call) {
    return new Spans(
        edges(call.getLower(), call.getRows(), false),
        edges(call.getUpper(), call.getRows(), true));
  }

  /** As {@link Frames#pickAfter}. */
  int[] pickAfter(int[] anchors, long distance, Spans spans) {
    int[] picks = new int[size];
    Frames.pickAfter(anchors, distance, order, spans.firsts, spans.ends, size, picks);
    return picks;
  }

  /** The same for the row of each frame that comes first by these lanes. */
  int[] pickFirst(long[][] lanes, Spans frames) {
    LaneSort byValue = new LaneSort(Interruption::check);
    byValue.sort(lanes, size);
    int[] ranks = new int[size];
    int[] picks = new int[size + 1];
    byValue.group(size, ranks, picks);
    Frames.pickLeast(ranks, order, frames.firsts, frames.ends, size, picks);
    return picks;
  }

  /** The two arrays may be one. */
  void sum(long[] values, Spans frames, long[] sums) {
    Fallback.unless(
        Frames.sum(values, order, frames.firsts, frames.ends, size, new long[size + 1], sums),
        Fallback.Reason.UNUSUAL_VALUE);
  }

  private Spans spansOfEquals(long[][] lanes) {
    Spans spans = new Spans(new int[size], new int[size]);
    Frames.spanEquals(lanes, order, size, spans.firsts, spans.ends);
    return spans;
  }

  private int[] edges(WindowCall.Bound bound, boolean countsRows, boolean isEnd) {
    WindowCall.Bound.Kind kind = bound.getKind();
    boolean isCurrent = kind == WindowCall.Bound.Kind.CURRENT_ROW;
    if (kind == WindowCall.Bound.Kind.UNBOUNDED || (isCurrent && !countsRows)) {
      Spans spans = isCurrent ? peers() : partitions;
      return isEnd ? spans.ends : spans.firsts;
    }
    long distance = isCurrent ? 0 : bound.getDistance().getInteger();
    long step = (kind == WindowCall.Bound.Kind.PRECEDING ? -distance : distance) + (isEnd ? 1 : 0);
    int[] edges = new int[size];
    if (countsRows) {
      Frames.shift(step, partitions.firsts, partitions.ends, size, edges);
    } else {
      reach(step, isEnd, edges);
    }
    return edges;
  }

  /** No distance leads from a NULL to a value, or back. */
  private void reach(long step, boolean isEnd, int[] edges) {
    SortKey key = orderBy.getFirst();
    Vector keys = rows.vector(Field.positions(types, List.of(key.getColumn()))[0]);
    long[] values = keys.narrowValues();
    long most = (keys.field() == Field.INTEGER ? Integer.MAX_VALUE : 1L << 62) - Math.abs(step) - 1;
    for (int row = 0; row < size; row++) {
      Fallback.unless(values[row] >= -most && values[row] <= most, Fallback.Reason.UNUSUAL_VALUE);
    }
    boolean[] nulls = keys.nulls();
    Spans spans =
        nulls == null
            ? partitions
            : spansOfEquals(
                ObjectArrays.concat(partitionLanes, OrderLanes.ofNulls(nulls, 1, size)));
    long[] ascending = OrderLanes.flipped(values, key.getDescending() ? -1 : 0, size);
    Frames.reach(ascending, step, order, spans.firsts, spans.ends, size, edges);
    for (int place = 0; nulls != null && place < size; place++) {
      if (nulls[order[place]]) {
        edges[place] = (isEnd ? spans.ends : spans.firsts)[place];
      }
    }
  }
}
