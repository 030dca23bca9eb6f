package org.muster.engine.duckdb;

import static org.muster.store.database.VectorBuffers.buffer;
import static org.muster.store.database.VectorBuffers.prepareForTexts;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntConsumer;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Interruption;
import org.muster.engine.kernels.UnsignedBytes;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Vector;

/**
 * Copies between DuckDB's vectors and ours. The driver's accessors make a BigInteger of every
 * unsigned or 128-bit value, so this class reads its buffers, which are laid out as DuckDB's C API
 * documents. A driver that names them otherwise fails here at once, in every test.
 */
final class VectorMemory {
  private static final long MOST_TEXT_BYTES = 3 * RowSink.RUN_BYTES;
  private static final VarHandle READ_DATA = buffer(DuckDBReadableVector.class, "data");
  private static final VarHandle READ_VALIDITY = buffer(DuckDBReadableVector.class, "validity");
  private static final VarHandle WRITE_DATA = buffer(DuckDBWritableVector.class, "data");

  private static final VarHandle WRITE_VALIDITY = buffer(DuckDBWritableVector.class, "validity");

  private VectorMemory() {}

  /** Appends all of {@code source}. */
  static void read(DuckDBReadableVector source, Vector target) {
    int count = (int) source.rowCount();
    int first = target.grow(count);
    long[] values = target.values();
    ByteBuffer data = inNativeOrder((ByteBuffer) READ_DATA.get(source));
    ByteBuffer validity = (ByteBuffer) READ_VALIDITY.get(source);
    switch (target.field()) {
      case BOOLEAN, UTINYINT -> readBytes(source, values, first);
      case INTEGER, DATE -> {
        for (int row = 0; row < count; row++) {
          values[first + row] = data.getInt(row * 4);
        }
      }
      case BIGINT, UBIGINT, TIMESTAMP, DOUBLE -> readLongs(source, values, first);
      case HUGEINT -> {
        for (int row = 0; row < count; row++) {
          long low = data.getLong(row * 16);
          values[first + row] = low;
          if (isValid(validity, row)) {
            target.setCarry(first + row, data.getLong(row * 16 + 8) - (low >> 63));
          }
        }
      }
      case VARCHAR -> readTexts(source, data, validity, target, first);
    }
    forEachNull(source, row -> target.setNull(first + row));
  }

  static void readBytes(DuckDBReadableVector source, long[] values, int first) {
    byte[] bytes = new byte[(int) source.rowCount()];
    ((ByteBuffer) READ_DATA.get(source)).get(0, bytes);
    UnsignedBytes.widen(bytes, values, first);
  }

  static void readLongs(DuckDBReadableVector source, long[] values, int first) {
    inNativeOrder((ByteBuffer) READ_DATA.get(source))
        .asLongBuffer()
        .get(values, first, (int) source.rowCount());
  }

  static void forEachNull(DuckDBReadableVector source, IntConsumer action) {
    ByteBuffer validity = (ByteBuffer) READ_VALIDITY.get(source);
    for (int row = 0, count = (int) source.rowCount(); validity != null && row < count; row++) {
      if (row % Long.SIZE == 0
          && row + Long.SIZE <= count
          && validity.getLong(row / Byte.SIZE) == -1) {
        row += Long.SIZE - 1;
      } else if (!isValid(validity, row)) {
        action.accept(row);
      }
    }
  }

  static void writeBytes(
      long[] values, int first, int count, DuckDBWritableVector target, int offset) {
    ((ByteBuffer) WRITE_DATA.get(target)).put(offset, UnsignedBytes.narrow(values, first, count));
  }

  /**
   * Fetching a text is slow and most columns have few, so an earlier row with the same is sought.
   */
  private static void readTexts(
      DuckDBReadableVector source,
      ByteBuffer data,
      @Nullable ByteBuffer validity,
      Vector target,
      int first) {
    long[] values = target.values();
    long[] words = new long[2 * (target.size() - first)];
    data.asLongBuffer().get(words);
    // By a hash of its two words, the row after the last that had a text.
    int[] seen = new int[1 << Byte.SIZE];
    for (int row = 0; 2 * row < words.length; row++) {
      if (isValid(validity, row)) {
        int slot = (int) (HashCommon.mix(words[2 * row] + 31 * words[2 * row + 1]) >>> -Byte.SIZE);
        int earlier = seen[slot] - 1;
        boolean repeats =
            earlier >= 0
                && words[2 * earlier] == words[2 * row]
                && words[2 * earlier + 1] == words[2 * row + 1];
        values[first + row] =
            repeats ? values[first + earlier] : readText(source, data, row, target);
        seen[slot] = row + 1;
      }
    }
  }

  /** Writes {@code count} rows from {@code first} on, to {@code target} from {@code offset} on. */
  static void write(Vector source, int first, int count, DuckDBWritableVector target, int offset) {
    long[] values = source.values();
    ByteBuffer data = inNativeOrder((ByteBuffer) WRITE_DATA.get(target));
    switch (source.field()) {
      case BOOLEAN, UTINYINT -> writeBytes(values, first, count, target, offset);
      case INTEGER, DATE -> {
        for (int row = 0; row < count; row++) {
          data.putInt((offset + row) * 4, (int) values[first + row]);
        }
      }
      case BIGINT, UBIGINT, TIMESTAMP, DOUBLE ->
          data.asLongBuffer().put(offset, values, first, count);
      case HUGEINT -> {
        for (int row = 0; row < count; row++) {
          long low = values[first + row];
          data.putLong((offset + row) * 16, low);
          data.putLong((offset + row) * 16 + 8, source.carry(first + row) + (low >> 63));
        }
      }
      case VARCHAR -> writeTexts(source, first, count, target, offset, data);
    }
    ByteBuffer validity = (ByteBuffer) WRITE_VALIDITY.get(target);
    clearNulls(target, offset, count);
    for (int row = 0; source.nulls() != null && row < count; row++) {
      if (source.isNull(first + row)) {
        int at = (offset + row) >>> 3;
        validity.put(at, (byte) (validity.get(at) & ~(1 << ((offset + row) & 7))));
      }
    }
  }

  /** The driver starts every row as NULL. */
  static void clearNulls(DuckDBWritableVector target, int offset, int count) {
    ByteBuffer validity = (ByteBuffer) WRITE_VALIDITY.get(target);
    for (int at = (offset + 7) >>> 3; at < (offset + count + 7) >>> 3; at++) {
      validity.put(at, (byte) -1);
    }
  }

  /** A text is 16 bytes that hold it or point to it, so a repeated one is copied as those. */
  private static void writeTexts(
      Vector source,
      int first,
      int count,
      DuckDBWritableVector target,
      int offset,
      ByteBuffer data) {
    if (count > 0) {
      prepareForTexts(target, offset);
    }
    int[] writtenAt = new int[source.dictionary().size()];
    for (int row = 0; row < count; row++) {
      if (source.isNull(first + row)) {
        continue;
      }
      int place = (int) source.values()[first + row];
      int end = (offset + row + 1) * 16;
      if (writtenAt[place] == 0) {
        target.setString(offset + row, source.text(first + row));
        writtenAt[place] = end;
      } else {
        data.putLong(end - 16, data.getLong(writtenAt[place] - 16));
        data.putLong(end - 8, data.getLong(writtenAt[place] - 8));
      }
    }
  }

  /** A text begins with its length, so it can be measured without being fetched. */
  static long textBytes(DuckDBReadableVector texts, int row) {
    return textBytes((ByteBuffer) READ_DATA.get(texts), row);
  }

  static long textBytes(DuckDBWritableVector texts, int row) {
    return textBytes((ByteBuffer) WRITE_DATA.get(texts), row);
  }

  /** Whether two rows hold the same short text, or point to the same long one. */
  static boolean isSameText(DuckDBReadableVector texts, int row, int other) {
    return isSameText((ByteBuffer) READ_DATA.get(texts), row, other);
  }

  private static long textBytes(ByteBuffer texts, int row) {
    return Integer.toUnsignedLong(inNativeOrder(texts).getInt(row * 16));
  }

  /** A text that would exhaust the heap is never fetched. */
  private static int readText(
      DuckDBReadableVector source, ByteBuffer data, int row, Vector target) {
    Interruption.check();
    if (target.bytes() + textBytes(data, row) > MOST_TEXT_BYTES) {
      throw QueryException.tooMuchText();
    }
    return target.intern(source.getString(row));
  }

  private static boolean isSameText(ByteBuffer texts, int row, int other) {
    return texts.getLong(row * 16) == texts.getLong(other * 16)
        && texts.getLong(row * 16 + 8) == texts.getLong(other * 16 + 8);
  }

  private static boolean isValid(@Nullable ByteBuffer validity, int row) {
    return validity == null || ((validity.get(row >>> 3) >> (row & 7)) & 1) != 0;
  }

  private static ByteBuffer inNativeOrder(ByteBuffer buffer) {
    return buffer.order(ByteOrder.nativeOrder());
  }
}
