package org.muster.engine.rows.packing;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Batch;
import org.muster.core.runtime.Interruption;
import org.muster.engine.kernels.ValueChecks;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Writes a batch as a sequence of pages.
 *
 * <p>A page is its number of rows and then each field: a byte of flags, which rows are NULL if any
 * is, the dictionary if it is text, the unit if it is a time, the values that are not NULL, and the
 * carries if there are any.
 */
public final class BatchWriter {
  /** One of DuckDB's vectors. */
  public static final int PAGE_ROWS = 2048;

  static final int HAS_NULLS = 1;
  static final int HAS_CARRIES = 2;
  static final int HAS_UNIT = 4;

  private final Rows page;
  private final NumberPacking packing;
  private final OutputBudget budget;
  private final ByteString.Output bytes = ByteString.newOutput();
  private final CodedOutputStream out = CodedOutputStream.newInstance(bytes, 512);
  private long rowCount;
  private long textBytes;

  /** What was written before all that is in {@link #bytes}. */
  private ByteString spilled = ByteString.EMPTY;

  /** The writers of one thread may share the packing, which is only room to work in. */
  BatchWriter(List<Field> fields, NumberPacking packing, OutputBudget budget) {
    this.budget = budget;
    this.packing = packing;
    page = Rows.empty(fields);
  }

  /** Packs a few rows in the order that they have, as a batch of no particular exchange. */
  public static Batch pack(Rows rows) {
    BatchWriter writer =
        new BatchWriter(rows.fields(), new NumberPacking(), new OutputBudget(null));
    writer.write(rows, null, 0, rows.size());
    return writer.finish(0).build();
  }

  /**
   * Writes some of the rows that are picked, or some of all if there are no picks. An unfinished
   * page waits for more, so the bytes do not depend on how the rows were divided among calls.
   */
  void write(Rows rows, int @Nullable [] picks, int from, int to) {
    for (int start = from; start < to; ) {
      int end = Math.min(to, start + PAGE_ROWS - page.size());
      if (picks == null) {
        page.append(rows, start, end);
      } else {
        page.append(rows, picks, start, end);
      }
      if (page.size() == PAGE_ROWS) {
        endPage();
      }
      start = end;
    }
    rowCount += to - from;
  }

  /** Writes the unfinished page if it takes more of the heap than this. */
  void endPageBeyond(long mostBytes) {
    if (page.usedBytes() > mostBytes) {
      endPage();
    }
  }

  Batch.Builder finish(int exchange) {
    endPageBeyond(0);
    try {
      out.flush();
      if (!spilled.isEmpty()) {
        spill();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Batch.newBuilder()
        .setExchange(exchange)
        .setRows(rowCount)
        .setTextBytes(textBytes)
        .setSpilled(!spilled.isEmpty())
        .setData(spilled.concat(bytes.toByteString()));
  }

  private void endPage() {
    Interruption.check();
    try {
      int before = out.getTotalBytesWritten();
      out.writeUInt32NoTag(page.size());
      for (Vector vector : page.vectors()) {
        // Equal rows must give equal bytes, whatever rows they were picked from.
        vector.dropUnusedMarks();
        int start = out.getTotalBytesWritten();
        write(vector);
        if (vector.field() == Field.VARCHAR) {
          textBytes += out.getTotalBytesWritten() - start;
        }
        vector.clear();
      }
      budget.add(out.getTotalBytesWritten() - before);
      if (budget.wantsSpilled(bytes.size())) {
        spill();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void spill() throws IOException {
    spilled = spilled.concat(budget.spill(bytes.toByteString()));
    bytes.reset();
  }

  /**
   * The greatest common divisor of some times, or 1 if they are all equal. Times count
   * microseconds, but logs have milliseconds and buckets have minutes, so this saves 10 to 26 bits
   * a value.
   */
  private static long commonDivisor(long[] times, int count) {
    if (count < 2 || Arrays.mismatch(times, 0, count - 1, times, 1, count) < 0) {
      return 1;
    }
    long divisor = 0;
    for (int row = 0;
        row < count;
        row = ValueChecks.firstIndivisible(times, row + 1, count, divisor)) {
      divisor = times[row] < 0 ? 1 : LongMath.gcd(divisor, times[row]);
      if (divisor == 1) {
        break;
      }
    }
    return divisor;
  }

  /** Spoils the vector, which is the page's own copy. */
  private void write(Vector vector) throws IOException {
    if (vector.repeats()) {
      out.writeUInt32NoTag(0);
      NumberPacking.writeRepeated(vector.value(0), out);
      return;
    }
    boolean[] nulls = vector.nulls();
    long[] carries = vector.carries();
    long[] values = vector.values();
    long[] marks = nulls == null ? null : packing.marksOf(nulls, vector.size());
    int present = marks == null ? vector.size() : ValueCopies.closeUp(values, marks, vector.size());
    long unit = vector.field() == Field.TIMESTAMP ? commonDivisor(values, present) : 1;
    out.writeUInt32NoTag(
        (marks == null ? 0 : HAS_NULLS)
            | (carries == null ? 0 : HAS_CARRIES)
            | (unit > 1 ? HAS_UNIT : 0));
    if (marks != null) {
      packing.write(marks, vector.size(), out);
    }

    if (vector.field() == Field.VARCHAR) {
      out.writeUInt32NoTag(vector.dictionary().size());
      for (String text : vector.dictionary()) {
        out.writeStringNoTag(text);
      }
    }
    if (unit > 1) {
      out.writeUInt64NoTag(unit);
      ValueCopies.divide(values, present, unit);
    }
    packing.write(values, present, out);
    if (carries != null) {
      packing.write(carries, vector.size(), out);
    }
  }
}
