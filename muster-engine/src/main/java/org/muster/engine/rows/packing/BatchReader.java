package org.muster.engine.rows.packing;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Batch;
import org.muster.core.runtime.Interruption;
import org.muster.engine.kernels.ValueChecks;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** Reads what {@link BatchWriter} wrote, a page at a time, and trusts none of it. */
final class BatchReader extends AbstractIterator<Rows> {
  private final Rows page;
  private final NumberPacking packing;
  private final PackedInput input;
  private final CodedInputStream in;
  private long rowsLeft;

  BatchReader(Rows page, NumberPacking packing, Batch batch) {
    this.page = page;
    this.packing = packing;
    this.input = new PackedInput(batch.getData());
    this.in = input.stream();
    this.rowsLeft = batch.getRows();
  }

  @Override
  protected @Nullable Rows computeNext() {
    Interruption.check();

    try {
      if (in.isAtEnd()) {
        check(rowsLeft == 0);
        return endOfData();
      }
      int count = in.readUInt32();
      check(count > 0 && count <= Math.min(rowsLeft, BatchWriter.PAGE_ROWS));
      rowsLeft -= count;
      page.clear();
      for (Vector vector : page.vectors()) {
        read(vector, count);
      }
      return page;
    } catch (IOException e) {
      throw QueryException.damagedBatch();
    }
  }

  /**
   * Instead of reading rows, tells each field's listener of its texts, and passes over the numbers.
   *
   * @return false as soon as a listener refuses a text
   */
  boolean findTexts(List<? extends Predicate<String>> ofFields) {
    try {
      while (!in.isAtEnd()) {
        Interruption.check();
        check(in.readUInt32() > 0);
        for (int field = 0; field < ofFields.size(); field++) {
          if (!findTexts(page.vector(field).field(), ofFields.get(field))) {
            return false;
          }
        }
      }
      return true;
    } catch (IOException e) {
      throw QueryException.damagedBatch();
    }
  }

  private boolean findTexts(Field field, Predicate<String> found) throws IOException {
    int flags = in.readUInt32();
    if ((flags & BatchWriter.HAS_NULLS) != 0) {
      NumberPacking.skip(in);
    }
    for (int texts = field == Field.VARCHAR ? in.readUInt32() : 0; texts > 0; texts--) {
      if (!found.test(in.readStringRequireUtf8())) {
        return false;
      }
    }
    if ((flags & BatchWriter.HAS_UNIT) != 0) {
      var _ = in.readUInt64();
    }
    NumberPacking.skip(in);
    if ((flags & BatchWriter.HAS_CARRIES) != 0) {
      NumberPacking.skip(in);
    }
    return true;
  }

  private void read(Vector vector, int count) throws IOException {
    int flags = in.readUInt32();
    long[] marks = (flags & BatchWriter.HAS_NULLS) == 0 ? null : packing.read(input, count);
    int present = marks == null ? count : ValueChecks.countZeros(marks, count);
    if (vector.field() == Field.VARCHAR) {
      int texts = in.readUInt32();
      check(texts <= present);
      for (; texts > 0; texts--) {
        vector.intern(in.readStringRequireUtf8());
      }
    }
    long unit = (flags & BatchWriter.HAS_UNIT) == 0 ? 1 : in.readUInt64();
    packing.read(input, vector, present);
    if (unit != 1) {
      ValueCopies.multiply(vector.values(), present, unit);
    }
    checkRange(vector);
    if (marks != null && present < count) {
      vector.grow(count - present);
      ValueCopies.spreadOut(vector.values(), present, marks, count, vector.allNulls());
    }
    if ((flags & BatchWriter.HAS_CARRIES) != 0) {
      long[] carries = packing.read(input, count);
      for (int row = 0; row < count; row++) {
        vector.setCarry(row, carries[row]);
      }
    }
  }

  private static void checkRange(Vector vector) {
    if (vector.field() == Field.VARCHAR || vector.field() == Field.BOOLEAN) {
      int bound = vector.field() == Field.BOOLEAN ? 2 : vector.dictionary().size();
      check(ValueChecks.areWithin(vector.values(), vector.size(), 0, bound - 1));
    }
  }

  private static void check(boolean holds) {
    if (!holds) {
      throw QueryException.damagedBatch();
    }
  }
}
