package org.muster.engine.memory;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Expression;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.RunRoom;
import org.muster.engine.rows.Vector;

/**
 * A pipeline's rows, one range of an address at a time, so that each run comes wholly after the one
 * before. A run is overwritten by the next.
 */
final class AscendingRuns extends AbstractIterator<Rows> {
  private static final int ROWS_IN_RANGE = 1 << 17;

  /** Wider rows are held in ranges of fewer codes, or they would take the room of their input. */
  private static final int MOST_FIELDS_IN_LONG_RANGE = 8;

  private static final int CODES_IN_SHORT_RANGE = 1 << 15;

  /** So many are sorted in one piece as cheaply. */
  private static final int FEW_ROWS = 1 << 15;

  private final Pages pages;
  private final Subnets leader;
  private final AddressDictionary dictionary;
  private final Scalar outputs;
  private final Scalar codes;
  private final Rows run;
  private final Heap heap;
  private final boolean pagesAscend;
  private PeekingIterator<Page> range = Iterators.peekingIterator(Collections.emptyIterator());
  private int nextCode;
  private int lastCode;
  private long reservedBytes;

  private AscendingRuns(Pipeline pipeline, Pages pages, Subnets leader, Heap heap) {
    this.pages = pages;
    this.leader = leader;
    this.heap = heap;
    pagesAscend =
        pages instanceof RunPages runs && runs.hasDistinctCodes() && leader.areAddresses();
    CodedRows coded = pages.coded().orElseThrow();
    dictionary = coded.dictionaryOf(leader.column());
    outputs = coded.interpreter().compile(pipeline.outputs());
    codes = coded.interpreter().compile(coded.source().coded(Expressions.column(leader.column())));
    run = Rows.empty(Field.of(pipeline.types()));
  }

  /**
   * The rows in the order of some columns, if they have codes or are many. They must be sorted
   * unless the first column that is no constant is the address by which they can be read, or its
   * subnet.
   */
  static Optional<Iterator<Rows>> of(Pipeline pipeline, List<Integer> order, Resources resources) {
    if (!(pipeline.source() instanceof CodedSource source)) {
      return pipeline.source() instanceof Pipeline.Computed rows && rows.count() > FEW_ROWS
          ? Optional.of(new SortedCodes(pipeline, Pages.of(pipeline, resources), order, resources))
          : Optional.empty();
    }
    List<Expression> first = new ArrayList<>();
    for (int i = 0; i < order.size() && first.isEmpty(); i++) {
      Optional.of(pipeline.outputs().get(order.get(i)))
          .filter(each -> !each.hasLiteral())
          .ifPresent(first::add);
    }
    Pages pages =
        Pages.of(pipeline.forOutputsAlone(), Subnets.columnsAmong(first, source), resources);
    Optional<Subnets> leader =
        first.isEmpty() ? Optional.empty() : Subnets.of(first.getFirst(), source);
    return Optional.of(
        leader.isPresent() && pages.sortedBy().equals(Optional.of(leader.get().column()))
            ? new AscendingRuns(pipeline, pages, leader.get(), resources)
            : new SortedCodes(pipeline, pages, order, resources));
  }

  @Override
  protected @Nullable Rows computeNext() {
    run.clear();
    while (run.size() == 0 && (range.hasNext() || nextCode < dictionary.size())) {
      if (!range.hasNext()) {
        int from = nextCode;
        boolean isLong = pagesAscend || run.vectors().size() <= MOST_FIELDS_IN_LONG_RANGE;
        int inRange = isLong ? Aggregation.CODES_IN_RANGE : CODES_IN_SHORT_RANGE;
        int mostCodes = pages.mostRows() <= FEW_ROWS ? dictionary.size() : inRange;
        nextCode = leader.roundUp(dictionary, pages.endOfRange(from, mostCodes, ROWS_IN_RANGE));
        range = Iterators.peekingIterator(pages.read(from, nextCode));
      }
      if (pagesAscend && range.hasNext()) {
        return new Rows(outputs.evaluate(requireNonNull(range.next())));
      }
      while (hasRoom() && range.hasNext() && !mayEndBefore(requireNonNull(range.peek()))) {
        run.append(new Rows(outputs.evaluate(requireNonNull(range.next()))));
      }
    }
    if (run.size() > 0) {
      return run;
    }
    heap.releaseHeap(reservedBytes);
    return endOfData();
  }

  /** A short run stays in the processor's cache. Every page must pass here before it is taken. */
  private boolean mayEndBefore(Page page) {
    if (!(pages instanceof RunPages runs && runs.haveAscended())) {
      return false;
    }
    Vector ofPage = codes.evaluate(page).getFirst();
    if (run.size() >= Page.MOST_ROWS / 2
        && ofPage.value(0) >= leader.roundUp(dictionary, lastCode + 1)) {
      return true;
    }
    lastCode = (int) ofPage.value(page.size() - 1);
    return false;
  }

  /** A range without room goes in several runs, which must then be merged. */
  private boolean hasRoom() {
    long more = run.size() == 0 ? 0 : run.bytes() - RunRoom.FREE_BYTES - reservedBytes;
    if (more > 0 && !heap.reserveHeap(more, 1)) {
      return false;
    }
    reservedBytes += Math.max(0, more);
    return true;
  }
}
