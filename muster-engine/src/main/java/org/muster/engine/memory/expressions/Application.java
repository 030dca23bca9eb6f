package org.muster.engine.memory.expressions;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.HeapPeak;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** A kernel with its operands. Where each has one value for a whole page, it runs on one row. */
final class Application implements Scalar {
  /** Fewer rows are computed as quickly as one. */
  private static final int LEAST_ROWS = 64;

  private static final int[] FIRST_ROW = new int[Page.MOST_ROWS];

  private final Kernel kernel;
  private final List<Scalar> operands;
  private final boolean isChoice;
  private final List<Vector> result;
  private final List<List<Vector>> arguments;
  private final HeapPeak room;

  /** Each call keeps its own results, and so does each constant among its operands. */
  private final long bytesPerRow;

  /**
   * @param isChoice whether the operands are those of a CASE
   */
  Application(Kernel kernel, List<Scalar> operands, boolean isChoice, Type type, Heap heap) {
    this.kernel = kernel;
    this.operands = operands;
    this.isChoice = isChoice;
    result = Rows.empty(Field.of(type)).vectors();
    arguments = new ArrayList<>(Collections.nCopies(operands.size(), List.of()));
    room = new HeapPeak(heap);
    bytesPerRow = 2L * Long.BYTES * (result.size() + operands.size());
  }

  @Override
  public List<Vector> evaluate(Page page) {
    int branch = isChoice ? branchOfAll(page) : -1;
    if (branch >= 0) {
      return operands.get(branch).evaluate(page);
    }
    boolean allRepeat = page.size() >= LEAST_ROWS;
    for (int i = 0; i < operands.size(); i++) {
      List<Vector> fields = operands.get(i).evaluate(page);
      arguments.set(i, fields);
      for (int field = 0; allRepeat && field < fields.size(); field++) {
        allRepeat = fields.get(field).repeats();
      }
    }
    if (allRepeat) {
      applyOnce(page.size());
    } else {
      apply(result, page.size());
    }
    room.reach(bytesPerRow * page.size() + result.get(0).textBytes());
    return result;
  }

  /** The operand that all the rows choose, or -1. */
  private int branchOfAll(Page page) {
    for (int test = 0; test < operands.size() - 1; test += 2) {
      Vector truths = operands.get(test).evaluate(page).getFirst();
      if (!truths.isConstant() || page.size() == 0) {
        return -1;
      }
      if (truths.value(0) != 0) {
        return test + 1;
      }
    }
    return operands.size() - 1;
  }

  private void apply(List<Vector> targets, int size) {
    for (int i = 0; i < targets.size(); i++) {
      targets.get(i).clear();
      targets.get(i).grow(size);
    }
    kernel.apply(arguments, targets, size);
  }

  private void applyOnce(int size) {
    arguments.replaceAll(fields -> new Rows(fields).pick(FIRST_ROW, 1).vectors());
    List<Vector> once = Rows.empty(new Rows(result).fields()).vectors();
    apply(once, 1);
    for (int field = 0; field < once.size(); field++) {
      Vector value = once.get(field);
      result.get(field).clear();
      if (value.isPlain()) {
        result.get(field).repeat(value.value(0), size);
      } else {
        result.get(field).append(value, FIRST_ROW, 0, size);
      }
    }
  }
}
