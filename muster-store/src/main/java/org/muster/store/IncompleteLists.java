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

/**
 * Finds how a blocklist came, and its gap if its bookmark says that it lacks entries. Thread-safe.
 */
final class IncompleteLists {
  /**
   * @param batch the one that brought the list, before any copy with released entries
   */
  record Delivery(long batch, List<Gap> gaps) {}

  private record Line(String source, String position, long millis) {
    List<Gap> gap(GapCause cause) {
      return List.of(new Gap(Table.BLOCKLIST, millis, millis, cause, null));
    }
  }

  private final Cache<Long, Delivery> known =
      CacheBuilder.newBuilder().maximumSize(Ledger.KEPT_BLOCKLISTS).build();

  /** Takes a statement only the first time that it is asked about a list. */
  Delivery deliveryOf(long batch, Snapshot snapshot) throws SQLException {
    Delivery delivery = batch == 0 ? new Delivery(0, List.of()) : known.getIfPresent(batch);
    if (delivery == null) {
      delivery = find(batch, snapshot);
      known.put(batch, delivery);
    }
    return delivery;
  }

  private Delivery find(long batch, Snapshot snapshot) throws SQLException {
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
        return deliveryOf(Long.parseLong(line.position()), snapshot);
      }
      if (line.position().endsWith(Bookmark.INCOMPLETE_LIST)) {
        return new Delivery(batch, line.gap(GapCause.MALFORMED));
      }
      if (line.position().endsWith(Bookmark.POSSIBLY_CUT_LIST)) {
        return new Delivery(batch, line.gap(GapCause.POSSIBLY_CUT));
      }
    }
    return new Delivery(batch, List.of());
  }
}
