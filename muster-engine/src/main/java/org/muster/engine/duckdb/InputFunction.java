package org.muster.engine.duckdb;

import java.sql.SQLException;
import java.util.Iterator;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.jspecify.annotations.Nullable;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;

/** The table function {@code input(number, 'FIELD FIELD ...')}: one of an execution's inputs. */
final class InputFunction implements DuckDBTableFunction<Integer, InputFunction.Cursor, Void> {
  @Override
  public Integer bind(DuckDBTableFunctionBindInfo info) throws SQLException {
    int number = info.getParameter(0).getInt();
    String[] fields = info.getParameter(1).getString().split(" ", -1);
    for (int i = 0; i < fields.length; i++) {
      info.addResultColumn("f" + i, DuckDBColumnType.valueOf(fields[i]));
    }
    info.setCardinality(Execution.current().input(number).count(), false);
    return number;
  }

  @Override
  public Cursor init(DuckDBTableFunctionInitInfo info) {
    Execution execution = Execution.current();
    int number = info.<Integer>getBindData();
    int[] wanted = new int[(int) info.getColumnCount()];
    for (int i = 0; i < wanted.length; i++) {
      wanted[i] = (int) info.getColumnIndex(i);
    }
    return execution.inFunction(() -> new Cursor(execution.input(number).read(), wanted));
  }

  @Override
  public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter chunk) {
    return Execution.current().inFunction(() -> info.<Cursor>getInitData().fill(chunk));
  }

  /**
   * Fills whole chunks unless their texts are long, because DuckDB pays for each and blocks are
   * often a few rows.
   */
  static final class Cursor {
    private final Iterator<Rows> pages;
    private final int[] wanted;
    private @Nullable Rows page;
    private int next;

    Cursor(Iterator<Rows> pages, int[] wanted) {
      this.pages = pages;
      this.wanted = wanted;
    }

    int fill(DuckDBDataChunkWriter chunk) {
      int capacity = (int) chunk.capacity();
      int filled = 0;
      long textBytes = 0;
      while (filled < capacity && textBytes < RowSink.RUN_BYTES) {
        if (page == null || next == page.size()) {
          // Asking for the next page may overwrite this one.
          page = null;
          if (!pages.hasNext()) {
            break;
          }
          page = pages.next();
          next = 0;
        }
        int count = Math.min(capacity - filled, page.size() - next);
        for (int i = 0; i < wanted.length; i++) {
          // A statement that only counts rows asks for a column that is not there.
          if (wanted[i] >= 0) {
            VectorMemory.write(page.vector(wanted[i]), next, count, chunk.vector(i), filled);
            textBytes += page.vector(wanted[i]).textBytes();
          }
        }
        next += count;
        filled += count;
      }
      return filled;
    }
  }
}
