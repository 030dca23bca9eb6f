package org.muster.store;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.muster.store.errors.StoreException;

/** Names a store and its batches so far, so that a later copy can show that it has them all. */
public record Lineage(long createdAtMillis, long sequence, ByteString chain) {
  /** Empty unless {@link #text} wrote it. */
  public static Optional<Lineage> parse(String text) {
    if (!text.matches("-?\\d{1,18} \\d{1,18} (\\p{XDigit}{2})+")) {
      return Optional.empty();
    }
    List<String> parts = Splitter.on(' ').splitToList(text);
    return Optional.of(
        new Lineage(
            Long.parseLong(parts.get(0)),
            Long.parseLong(parts.get(1)),
            ByteString.copyFrom(HexFormat.of().parseHex(parts.get(2)))));
  }

  public static Lineage of(SiteStore store) throws StoreException {
    return new Lineage(store.createdAtMillis(), store.head().sequence(), store.head().chain());
  }

  public String text() {
    return createdAtMillis + " " + sequence + " " + HexFormat.of().formatHex(chain.toByteArray());
  }

  /**
   * Whether it is the same store, and has taken all these batches. Retention may have dropped some.
   */
  public boolean isContinuedBy(SiteStore store) throws StoreException {
    return store.createdAtMillis() == createdAtMillis
        && store.head().sequence() >= sequence
        && store.chainAt(sequence).orElse(chain).equals(chain);
  }
}
