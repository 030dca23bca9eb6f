package org.muster.engine.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import org.duckdb.DuckDBConnection;
import org.muster.store.database.VectorBuffers;

/**
 * Calls the parts of DuckDB's C API that its driver does not wrap. Their arguments and results are
 * all pointers or whole numbers, which are passed in registers, so one signature serves them all. A
 * driver that is laid out otherwise fails here at once, in every test.
 */
@SuppressWarnings("restricted")
final class CApi {
  /** What DuckDB calls back. It ignores the arguments that it is not given, and must not throw. */
  interface Callback {
    long call(long first, long second, long third, long fourth, long fifth);
  }

  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final int MOST_ARGUMENTS = 6;
  private static final MethodHandle CALL =
      Linker.nativeLinker().downcallHandle(taking(MOST_ARGUMENTS));
  private static final VarHandle CONNECTION =
      VectorBuffers.buffer(DuckDBConnection.class, "connRef");

  /** The driver's holder begins with a shared pointer to the database. */
  private static final int CONNECTION_IN_HOLDER = 16;

  private final MemorySegment function;

  /** A connection must have been opened, which loads the library. */
  CApi(String name) {
    function = SymbolLookup.loaderLookup().findOrThrow("duckdb_" + name);
  }

  long call(long... given) {
    long[] all = Arrays.copyOf(given, MOST_ARGUMENTS);
    try {
      return (long) CALL.invokeExact(function, all[0], all[1], all[2], all[3], all[4], all[5]);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable impossible) {
      throw new LinkageError(impossible.getMessage(), impossible);
    }
  }

  /** For a function that takes a handle and copies a text. */
  void call(long handle, String text) {
    try (Arena arena = Arena.ofConfined()) {
      var _ = call(handle, arena.allocateFrom(text).address());
    }
  }

  /** For a function that frees a handle, and is given its address. */
  void destroy(long handle) {
    try (Arena arena = Arena.ofConfined()) {
      var _ = call(arena.allocateFrom(JAVA_LONG, handle).address());
    }
  }

  static long handleOf(Connection connection) throws SQLException {
    ByteBuffer holder = (ByteBuffer) CONNECTION.get(connection.unwrap(DuckDBConnection.class));
    if (holder == null) {
      throw new SQLException("The connection is closed");
    }
    return word(MemorySegment.ofBuffer(holder).address() + CONNECTION_IN_HOLDER, 0);
  }

  /** A pointer to the function, which stays valid for good. */
  static long pointerTo(Callback callback) {
    FunctionDescriptor signature = taking(5);
    try {
      MethodHandle target =
          MethodHandles.lookup().findVirtual(Callback.class, "call", signature.toMethodType());
      return Linker.nativeLinker()
          .upcallStub(target.bindTo(callback), signature, Arena.global())
          .address();
    } catch (ReflectiveOperationException impossible) {
      throw new LinkageError(impossible.getMessage(), impossible);
    }
  }

  static long word(long array, long index) {
    return MEMORY.get(JAVA_LONG, array + index * Long.BYTES);
  }

  static void setWord(long array, long index, long value) {
    MEMORY.set(JAVA_LONG, array + index * Long.BYTES, value);
  }

  static void read(long array, long[] words, int count) {
    MemorySegment.copy(MEMORY, JAVA_LONG, array, words, 0, count);
  }

  static void write(long[] words, int count, long array) {
    MemorySegment.copy(words, 0, MEMORY, JAVA_LONG, array, count);
  }

  private static FunctionDescriptor taking(int arguments) {
    var layouts = new MemoryLayout[arguments];
    Arrays.fill(layouts, JAVA_LONG);
    return FunctionDescriptor.of(JAVA_LONG, layouts);
  }
}
