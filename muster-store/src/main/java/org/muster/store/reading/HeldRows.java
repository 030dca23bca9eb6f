package org.muster.store.reading;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.store.database.VectorBuffers;
import org.muster.store.segments.StoredTables;
import org.muster.store.segments.StoredTables.StoredField;

/** Shows batches that are in memory to one database's statements, as tables. Thread-safe. */
public final class HeldRows {
  private final Map<Long, List<HeldBatch>> lent = new ConcurrentHashMap<>();
  private final AtomicLong loans = new AtomicLong();

  public HeldRows(Connection connection) throws SQLException {
    try (var function = DuckDBFunctions.tableFunction()) {
      function
          .withName("held_rows")
          .withParameters(DuckDBColumnType.BIGINT, DuckDBColumnType.INTEGER)
          .withProjectionPushdown()
          .withFunction(new Function())
          .register(connection);
    }
  }

  /** Statements may read the batches until the loan is closed. */
  public Loan lend(List<HeldBatch> batches) {
    long number = loans.incrementAndGet();
    lent.put(number, batches);
    return new Loan(number, batches);
  }

  /** Some batches, in the order of their numbers. */
  public final class Loan implements AutoCloseable {
    private final long number;
    private final List<HeldBatch> batches;

    private Loan(long number, List<HeldBatch> batches) {
      this.number = number;
      this.batches = batches;
    }

    List<HeldBatch> batches() {
      return batches;
    }

    /** Stands in a FROM clause, and has the {@link StoredTables#columns}. */
    public String rowsOf(Table table) {
      return "held_rows(" + number + ", " + table.getNumber() + ")";
    }

    @Override
    public void close() {
      lent.remove(number);
    }
  }

  /** The batches of one table that have rows. */
  static List<HeldBatch> ofTable(List<HeldBatch> batches, Table table) {
    return batches.stream().filter(batch -> batch.table() == table && batch.rows() > 0).toList();
  }

  private record Request(List<HeldBatch> batches) {}

  private final class Function implements DuckDBTableFunction<Request, Cursor, Void> {
    @Override
    public Request bind(DuckDBTableFunctionBindInfo info) throws SQLException {
      Table table = Table.forNumber(info.getParameter(1).getInt());
      for (StoredField field : StoredTables.fields(table)) {
        info.addResultColumn(field.name(), typeOf(field));
      }
      List<HeldBatch> batches =
          ofTable(requireNonNull(lent.get(info.getParameter(0).getLong())), table);
      info.setCardinality(batches.stream().mapToLong(HeldBatch::rows).sum(), false);
      return new Request(batches);
    }

    private static DuckDBColumnType typeOf(StoredField field) {
      return switch (field.type()) {
        case "text" -> DuckDBColumnType.VARCHAR;
        default -> DuckDBColumnType.valueOf(Ascii.toUpperCase(field.type()));
      };
    }

    @Override
    public Cursor init(DuckDBTableFunctionInitInfo info) {
      int[] wanted = new int[(int) info.getColumnCount()];
      for (int i = 0; i < wanted.length; i++) {
        wanted[i] = (int) info.getColumnIndex(i);
      }
      return new Cursor(info.<Request>getBindData().batches().iterator(), wanted);
    }

    @Override
    public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter chunk) {
      return info.<Cursor>getInitData().fill(chunk);
    }
  }

  private static final class Cursor {
    private static final int TEXT_BYTES = 16;

    private final Iterator<HeldBatch> batches;
    private final int[] wanted;
    private @Nullable HeldBatch batch;
    private int next;

    Cursor(Iterator<HeldBatch> batches, int[] wanted) {
      this.batches = batches;
      this.wanted = wanted;
    }

    int fill(DuckDBDataChunkWriter chunk) {
      int capacity = (int) chunk.capacity();
      int filled = 0;
      while (filled < capacity) {
        if (batch == null || next == batch.rows()) {
          if (!batches.hasNext()) {
            break;
          }
          batch = batches.next();
          next = 0;
        }
        int count = Math.min(capacity - filled, batch.rows() - next);
        for (int i = 0; i < wanted.length; i++) {
          // A statement that only counts rows asks for a column that is not there.
          if (wanted[i] >= 0) {
            write(batch, wanted[i], count, chunk.vector(i), filled);
          }
        }
        next += count;
        filled += count;
      }
      return filled;
    }

    private void write(HeldBatch from, int field, int count, DuckDBWritableVector to, int first) {
      ByteBuffer data = VectorBuffers.dataOf(to);
      int step = from.fields();
      int start = next * step + field;
      int end = first + count;
      boolean isSequence = field == step;
      switch (to.getType()) {
        case BOOLEAN, UTINYINT -> {
          for (int row = first, place = start; row < end; row++, place += step) {
            data.put(row, (byte) from.value(place));
          }
        }
        case INTEGER -> {
          for (int row = first, place = start; row < end; row++, place += step) {
            data.putInt(row * Integer.BYTES, (int) from.value(place));
          }
        }
        case BIGINT, UBIGINT, TIMESTAMP -> {
          long[] column = new long[count];
          for (int row = 0, place = start; row < count; row++, place += step) {
            column[row] = isSequence ? from.sequence() : from.value(place);
          }
          data.asLongBuffer().put(first, column);
        }
        case VARCHAR -> writeTexts(from, start, to, first, end);
        default -> throw new IllegalArgumentException(to.getType() + " cannot be stored");
      }
      ByteBuffer validity = VectorBuffers.validityOf(to);
      for (int row = first, place = start; row < end; ) {
        int at = row / Byte.SIZE;
        int bits = validity.get(at);
        for (int last = Math.min(end, (at + 1) * Byte.SIZE); row < last; row++, place += step) {
          int bit = 1 << (row % Byte.SIZE);
          bits = !isSequence && from.isNull(place) ? bits & ~bit : bits | bit;
        }
        validity.put(at, (byte) bits);
      }
    }

    /** A text is 16 bytes that hold it or point to it, so a repeated one is copied as those. */
    private static void writeTexts(
        HeldBatch from, int start, DuckDBWritableVector to, int first, int end) {
      VectorBuffers.prepareForTexts(to, first);
      ByteBuffer data = VectorBuffers.dataOf(to);
      List<String> texts = from.texts();
      int[] rowAfter = new int[texts.size()];
      for (int row = first, place = start, step = from.fields(); row < end; row++, place += step) {
        if (from.isNull(place)) {
          continue;
        }
        int text = (int) from.value(place);
        if (rowAfter[text] == 0) {
          to.setString(row, texts.get(text));
          rowAfter[text] = row + 1;
        } else {
          int earlier = (rowAfter[text] - 1) * TEXT_BYTES;
          data.putLong(row * TEXT_BYTES, data.getLong(earlier));
          data.putLong(row * TEXT_BYTES + Long.BYTES, data.getLong(earlier + Long.BYTES));
        }
      }
    }
  }
}
