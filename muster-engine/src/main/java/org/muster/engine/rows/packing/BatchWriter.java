package org.muster.engine.rows.packing;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Type;
import org.muster.core.query.Batch;
import org.muster.core.runtime.Interruption;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.FirstColumn;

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
  private final FirstColumn firstColumn;
  private long @Nullable [] last;
  private boolean sorted;
  private long rowCount;

  /** What was written before all that is in {@link #bytes}. */
  private ByteString spilled = ByteString.EMPTY;

  /**
   * The writers of one thread may share the page and the packing, which are only room to work in.
   */
  public BatchWriter(Exchange exchange, Rows page, NumberPacking packing, OutputBudget budget) {
    this.budget = budget;
    this.page = page;
    this.packing = packing;
    firstColumn = FirstColumn.of(exchange.getTypesList());
    sorted = exchange.getKeysCount() == 0 || exchange.getKeys(0) == 0;
  }

  /** Packs a few rows in the order that they have, as a batch of no particular exchange. */
  public static Batch pack(Rows rows) {
    // The exchange only decides whether the batch is marked as sorted.
    Exchange any = Exchange.newBuilder().addTypes(Type.getDefaultInstance()).build();
    BatchWriter writer =
        new BatchWriter(
            any, Rows.empty(rows.fields()), new NumberPacking(), new OutputBudget(null));
    writer.write(rows, null, rows.size());
    return writer.finish(0).clearSorted().build();
  }

  /**
   * Writes the first {@code count} rows that are picked, or the first of all if there are no picks.
   * They must be in the exchange's order among themselves.
   */
  void write(Rows rows, int @Nullable [] picks, int count) {
    write(rows, picks, 0, count);
  }

  /** The same for a part of the picks. */
  void write(Rows rows, int @Nullable [] picks, int from, int to) {
    try {
      for (int start = from; start < to; start += PAGE_ROWS) {
        Interruption.check();

        int end = Math.min(to, start + PAGE_ROWS);
        page.clear();
        if (picks == null) {
          page.append(rows, start, end);
        } else {
          page.append(rows, picks, start, end);
        }
        // Equal rows must give equal bytes, whatever rows they were picked from.
        page.vectors().forEach(Vector::dropUnusedMarks);
        sorted &=
            firstColumn.isComparable(page)
                && (last == null || firstColumn.compare(page, 0, last) >= 0);
        last = firstColumn.valueAt(page, page.size() - 1);
        int before = out.getTotalBytesWritten();
        out.writeUInt32NoTag(page.size());
        for (Vector vector : page.vectors()) {
          write(vector);
        }
        budget.add(out.getTotalBytesWritten() - before);
        if (budget.wantsSpilled(bytes.size())) {
          spill();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    rowCount += to - from;
  }

  Batch.Builder finish(int exchange) {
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
        .setSorted(sorted)
        .setSpilled(!spilled.isEmpty())
        .setData(spilled.concat(bytes.toByteString()));
  }

  private void spill() throws IOException {
    spilled = spilled.concat(budget.spill(bytes.toByteString()));
    bytes.reset();
  }

  /** Null if all are zero, so that the bytes depend on the page's rows alone. */
  private static long @Nullable [] carriesOf(Vector vector) {
    long[] carries = vector.carries();
    return carries != null && Arrays.stream(carries, 0, vector.size()).anyMatch(carry -> carry != 0)
        ? carries
        : null;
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
    for (int row = 0; row < count && divisor != 1; row++) {
      if (times[row] < 0) {
        return 1;
      } else if (divisor == 0 || times[row] % divisor != 0) {
        divisor = LongMath.gcd(divisor, times[row]);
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
    long[] carries = carriesOf(vector);
    long[] values = vector.values();
    long[] marks = new long[nulls == null ? 0 : vector.size()];
    int present = nulls == null ? vector.size() : 0;
    for (int row = 0; nulls != null && row < marks.length; row++) {
      marks[row] = nulls[row] ? 1 : 0;
      values[present] = values[row];
      present += 1 - (int) marks[row];
    }
    boolean hasNulls = nulls != null;
    long unit = vector.field() == Field.TIMESTAMP ? commonDivisor(values, present) : 1;
    out.writeUInt32NoTag(
        (hasNulls ? HAS_NULLS : 0)
            | (carries == null ? 0 : HAS_CARRIES)
            | (unit > 1 ? HAS_UNIT : 0));
    if (hasNulls) {
      packing.write(marks, marks.length, out);
    }

    if (vector.field() == Field.VARCHAR) {
      out.writeUInt32NoTag(vector.dictionary().size());
      for (String text : vector.dictionary()) {
        out.writeStringNoTag(text);
      }
    }
    if (unit > 1) {
      out.writeUInt64NoTag(unit);
      for (int row = 0; row < present; row++) {
        values[row] /= unit;
      }
    }
    packing.write(values, present, out);
    if (carries != null) {
      packing.write(carries, vector.size(), out);
    }
  }
}
