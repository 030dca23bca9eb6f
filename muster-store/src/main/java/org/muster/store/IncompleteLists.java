package org.muster.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Table;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.database.Sql;
import org.muster.store.ledger.Ledger;

/** Finds the gap of a blocklist whose bookmark says that it lacks entries. Thread-safe. */
final class IncompleteLists {
  private record Line(String source, String position, long millis) {}

  private final Cache<Long, List<Gap>> known =
      CacheBuilder.newBuilder().maximumSize(Ledger.KEPT_BLOCKLISTS).build();

  /** Takes a statement only the first time that it is asked about a list. */
  List<Gap> gapsOf(long batch, Snapshot snapshot) throws SQLException {
    List<Gap> gaps = batch == 0 ? List.of() : known.getIfPresent(batch);
    if (gaps == null) {
      gaps = find(batch, snapshot);
      known.put(batch, gaps);
    }
    return gaps;
  }

  private List<Gap> find(long batch, Snapshot snapshot) throws SQLException {
    List<Line> lines = new ArrayList<>();
    snapshot.read(
        _ ->
            lines.addAll(
                Sql.list(
                    snapshot.connection(),
                    "SELECT source, position, committed_at FROM ledger WHERE sequence = ? AND source IS NOT NULL",
                    row -> new Line(row.getString(1), row.getString(2), row.getLong(3)),
                    batch)));
    for (Line line : lines) {
      if (line.source().equals(Bookmark.COPIED_LIST)) {
        return gapsOf(Long.parseLong(line.position()), snapshot);
      }
      if (line.position().endsWith(Bookmark.INCOMPLETE_LIST)) {
        return List.of(
            new Gap(Table.BLOCKLIST, line.millis(), line.millis(), GapCause.MALFORMED, null));
      }
      if (line.position().endsWith(Bookmark.POSSIBLY_CUT_LIST)) {
        return List.of(
            new Gap(Table.BLOCKLIST, line.millis(), line.millis(), GapCause.POSSIBLY_CUT, null));
      }
    }
    return List.of();
  }
}
