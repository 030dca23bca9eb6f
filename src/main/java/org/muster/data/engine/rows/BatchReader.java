package org.muster.data.engine.rows;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Batch;

/** Reads what {@link BatchWriter} wrote, a page at a time, and trusts none of it. */
final class BatchReader extends AbstractIterator<Rows> {
  private final Rows page;
  private final NumberPacking packing;
  private final CodedInputStream in;
  private long rowsLeft;

  BatchReader(Rows page, NumberPacking packing, Batch batch) {
    this.page = page;
    this.packing = packing;
    this.in = CodedInputStream.newInstance(batch.getData().toByteArray());
    this.rowsLeft = batch.getRows();
  }

  @Override
  protected @Nullable Rows computeNext() {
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

  private void read(Vector vector, int count) throws IOException {
    vector.grow(count);
    long[] values = vector.values();
    int flags = in.readUInt32();
    int present = count;
    if ((flags & BatchWriter.HAS_NULLS) != 0) {
      packing.read(in, values, count);
      for (int row = 0; row < count; row++) {
        if (values[row] != 0) {
          vector.setNull(row);
          present--;
        }
      }
    }
    if (vector.field() == Field.VARCHAR) {
      for (int texts = in.readUInt32(); texts > 0; texts--) {
        vector.intern(in.readStringRequireUtf8());
      }
    }
    packing.read(in, values, present);
    checkRange(vector, present);
    if (present < count) {
      for (int row = count - 1; row >= 0; row--) {
        values[row] = vector.isNull(row) ? 0 : values[--present];
      }
    }
    if ((flags & BatchWriter.HAS_CARRIES) != 0) {
      long[] carries = new long[count];
      packing.read(in, carries, count);
      for (int row = 0; row < count; row++) {
        vector.setCarry(row, carries[row]);
      }
    }
  }

  private static void checkRange(Vector vector, int present) {
    if (vector.field() == Field.VARCHAR || vector.field() == Field.BOOLEAN) {
      int bound = vector.field() == Field.BOOLEAN ? 2 : vector.dictionary().size();
      for (int row = 0; row < present; row++) {
        check(vector.values()[row] >= 0 && vector.values()[row] < bound);
      }
    }
  }

  private static void check(boolean holds) {
    if (!holds) {
      throw QueryException.damagedBatch();
    }
  }
}
