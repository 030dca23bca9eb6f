package org.muster.store.database;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.duckdb.DuckDBWritableVector;

/**
 * Reaches the buffers of the driver's vectors, which are laid out as DuckDB's C API documents. A
 * driver that names them otherwise fails here at once, in every test.
 */
public final class VectorBuffers {
  private static final VarHandle WRITE_DATA = buffer(DuckDBWritableVector.class, "data");
  private static final VarHandle WRITE_VALIDITY = buffer(DuckDBWritableVector.class, "validity");
  private static final VarHandle WRITE_VECTOR = buffer(DuckDBWritableVector.class, "vectorRef");

  // The size of DuckDB's own class Vector, and the offsets of three of its pointers.
  private static final int VECTOR_BYTES = 104;
  private static final int DATA_POINTER = 32;
  private static final int BUFFER_POINTER = 72;
  private static final int TEXT_HEAP_POINTER = 88;

  private VectorBuffers() {}

  public static ByteBuffer dataOf(DuckDBWritableVector vector) {
    return ((ByteBuffer) WRITE_DATA.get(vector)).order(ByteOrder.nativeOrder());
  }

  /** A bit for each row, which is set unless the row is NULL. */
  public static ByteBuffer validityOf(DuckDBWritableVector vector) {
    return (ByteBuffer) WRITE_VALIDITY.get(vector);
  }

  /**
   * Must come before any text is written to a vector. It may overwrite the given row.
   *
   * <p>A vector makes a heap for its texts with the allocator of its buffer, which may be one that
   * throws at DuckDB's limit on memory. Neither the C API nor the driver catches that exception, so
   * it would abort the process. A vector without a buffer takes the plain allocator, so the buffer
   * is hidden while the heap is made. The C API has no other way to choose.
   */
  @SuppressWarnings("restricted") // The checks here fail if the vector is laid out otherwise.
  public static void prepareForTexts(DuckDBWritableVector target, int row) {
    MemorySegment vector =
        MemorySegment.ofBuffer((ByteBuffer) WRITE_VECTOR.get(target)).reinterpret(VECTOR_BYTES);
    checkLayout(vector.get(JAVA_LONG, DATA_POINTER) == addressOf(target));
    if (vector.get(JAVA_LONG, TEXT_HEAP_POINTER) != 0) {
      return;
    }
    long buffer = vector.get(JAVA_LONG, BUFFER_POINTER);
    vector.set(JAVA_LONG, BUFFER_POINTER, 0);
    try {
      target.setString(row, "too long to be inlined");
    } finally {
      vector.set(JAVA_LONG, BUFFER_POINTER, buffer);
    }
    checkLayout(vector.get(JAVA_LONG, TEXT_HEAP_POINTER) != 0);
  }

  private static void checkLayout(boolean asExpected) {
    if (!asExpected) {
      throw new LinkageError("This version of DuckDB is not supported");
    }
  }

  /** Tells this vector from all others that exist at the same time. */
  public static long addressOf(DuckDBWritableVector vector) {
    return MemorySegment.ofBuffer((ByteBuffer) WRITE_DATA.get(vector)).address();
  }

  public static VarHandle buffer(Class<?> owner, String name) {
    try {
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .findVarHandle(owner, name, ByteBuffer.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This version of DuckDB's driver is not supported", e);
    }
  }
}
