package org.muster.data.engine.duckdb;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.masking.Pseudonyms;
import org.muster.data.engine.rows.Rows;
import org.muster.data.engine.rows.Vector;
import org.muster.data.engine.rows.operators.Masking;

/**
 * Masks the chunks of rows that one statement reads from the store.
 *
 * <p>An address has three parts, and a DuckDB function gives one. So each chunk is asked for three
 * times in a row, and the latest result is kept.
 */
final class ChunkMasking {
  private final Pseudonyms pseudonyms;
  private List<Vector> latestStored = List.of();
  private List<Vector> latestShown = List.of();

  ChunkMasking(Pseudonyms pseudonyms) {
    this.pseudonyms = pseudonyms;
  }

  /** Takes the parts of a column of addresses or networks, which has no NULL. */
  List<Vector> addresses(Rows stored) {
    if (!isLatest(stored.vectors())) {
      Rows copy = Rows.empty(stored.fields());
      copy.append(stored);
      latestShown = Masking.show(copy.vectors(), pseudonyms);
      latestStored = stored.vectors();
    }
    return latestShown;
  }

  Vector texts(Vector stored) {
    return Masking.show(List.of(stored), pseudonyms).getFirst();
  }

  private boolean isLatest(List<Vector> parts) {
    return parts.size() == latestStored.size()
        && IntStream.range(0, parts.size()).allMatch(i -> same(parts.get(i), latestStored.get(i)));
  }

  private static boolean same(Vector one, Vector other) {
    return Arrays.equals(one.values(), 0, one.size(), other.values(), 0, other.size());
  }
}
