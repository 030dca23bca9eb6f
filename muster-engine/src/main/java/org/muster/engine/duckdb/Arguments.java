package org.muster.engine.duckdb;

import static org.duckdb.DuckDBColumnType.VARCHAR;

import java.util.Arrays;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBReadableVector;

/** A function's arguments for some rows. A text that the next row has too is decoded only once. */
final class Arguments {
  private final DuckDBReadableVector[] vectors;
  private final String[] texts;
  private final int[] rowsOfTexts;

  Arguments(DuckDBDataChunkReader chunk) {
    vectors = new DuckDBReadableVector[(int) chunk.columnCount()];
    Arrays.setAll(vectors, chunk::vector);
    texts = new String[vectors.length];
    rowsOfTexts = new int[vectors.length];
    Arrays.fill(rowsOfTexts, -1);
  }

  int count() {
    return vectors.length;
  }

  DuckDBReadableVector vector(int position) {
    return vectors[position];
  }

  String text(int position, int row) {
    int known = rowsOfTexts[position];
    if (known < 0 || !VectorMemory.isSameText(vectors[position], known, row)) {
      texts[position] = vectors[position].getString(row);
      rowsOfTexts[position] = row;
    }
    return texts[position];
  }

  boolean anyNull(int row) {
    for (DuckDBReadableVector vector : vectors) {
      if (vector.isNull(row)) {
        return true;
      }
    }
    return false;
  }

  /** The length of all the row's texts, none of which may be NULL. */
  long textBytes(int row) {
    long bytes = 0;
    for (DuckDBReadableVector vector : vectors) {
      bytes += vector.getType() == VARCHAR ? VectorMemory.textBytes(vector, row) : 0;
    }
    return bytes;
  }
}
