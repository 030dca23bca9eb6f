package org.muster.protocol.query.checker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.protocol.query.exchange.BlockStore;
import org.muster.protocol.query.wire.Exhibit;

/** What a holder has pushed to its checker, as the parts that its exhibits name. */
final class Parcels {
  private final BlockStore store;
  private final String holder;

  /** How many of each parcel's batches are no longer needed. */
  private final Map<Long, Long> released = new HashMap<>();

  Parcels(BlockStore store, String holder) {
    this.store = store;
    this.holder = holder;
  }

  /** A part without batches needs no parcel, which may have been released before it. */
  boolean have(List<Exhibit.Part> parts) {
    return parts.stream()
        .allMatch(part -> part.getBatches() == 0 || store.has(holder, part.getBlock()));
  }

  /** Cuts parts out of their parcels. Empty if one is not there, or a batch is named twice. */
  Optional<List<Bundle>> cut(List<Exhibit.Part> parts) {
    Map<Long, BitSet> taken = new HashMap<>();
    List<Bundle> bundles = new ArrayList<>();
    for (Exhibit.Part part : parts) {
      List<Batch> batches = batchesOf(part.getBlock());
      BitSet used = taken.computeIfAbsent(part.getBlock(), _ -> new BitSet());
      int from = part.getBatches() == 0 ? 0 : part.getFirstBatch();
      int to = from + part.getBatches();
      if (from < 0 || to < from || to > batches.size() || !used.get(from, to).isEmpty()) {
        return Optional.empty();
      }
      used.set(from, to);
      bundles.add(Bundle.newBuilder().addAllBatches(batches.subList(from, to)).build());
    }
    return Optional.of(bundles);
  }

  /** No other step will read these parts. A parcel is dropped when that holds of all of it. */
  void release(List<Exhibit.Part> parts) {
    for (Exhibit.Part part : parts) {
      long parcel = part.getBlock();
      if (store.has(holder, parcel)
          && released.merge(parcel, (long) part.getBatches(), Long::sum)
              >= batchesOf(parcel).size()) {
        store.remove(holder, parcel);
        released.remove(parcel);
      }
    }
  }

  private List<Batch> batchesOf(long parcel) {
    return store.has(holder, parcel) ? store.get(holder, parcel).getBatchesList() : List.of();
  }
}
