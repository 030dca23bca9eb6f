package org.muster.core.masking;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;

/**
 * What masking hides about one version of a site's blocklist: which pseudonyms lie in an entry that
 * is narrower or wider than one of the site's own networks. Only the result of testing an address
 * against an entry may leave the site. Thread-safe once all are added.
 */
public final class MaskedBlocklist {
  /** DuckDB asks for each part of a value in turn, for 2,048 rows at a time. */
  private static final int CACHE_SIZE = 1 << 12;

  private static final int BYTES_PER_ENTRY = 400;

  private record Cached(IpAddress shown, IpNetwork real) {}

  private final Pseudonyms pseudonyms;
  private final Map<IpNetwork, IpNetwork> entriesByShown = new HashMap<>();

  /** A test of one entry against another sees only the first address of the inner one. */
  private final Map<IpAddress, IpNetwork> ownByFirstShown = new HashMap<>();

  /** Empty unless an entry lacks hosts. Threads may race here, since an element is immutable. */
  private @Nullable Cached[] cache = new Cached[0];

  public MaskedBlocklist(Pseudonyms pseudonyms) {
    this.pseudonyms = pseudonyms;
  }

  /** Takes an entry as it is stored. */
  public void add(IpNetwork entry) {
    if (entry.bits() == entry.address().width()) {
      return;
    }
    IpNetwork shown = pseudonyms.show(entry);
    if (pseudonyms.changesMembersOf(entry)) {
      entriesByShown.put(shown, entry);
      if (!shown.equals(entry)) {
        ownByFirstShown.put(shown.address(), entry);
      }
      cache = isFaithful() ? new Cached[CACHE_SIZE] : cache;
    } else if (pseudonyms.hostOf(shown.address()).isPresent()) {
      entriesByShown.put(shown, entry);
    }
  }

  /** Whether each entry, as it is shown, holds just the shown addresses that it should. */
  public boolean isFaithful() {
    return cache.length == 0;
  }

  public long bytes() {
    return (long) BYTES_PER_ENTRY * (1 + entriesByShown.size() + cache.length / 2);
  }

  /**
   * The entry with own hosts that is shown like this, or null. Any other network must be tested as
   * it is shown: one that the asker has chosen would read a host's address out bit by bit.
   */
  public @Nullable IpNetwork entryShownAs(IpNetwork shown) {
    return entriesByShown.get(shown);
  }

  /** What to test against such an entry, in place of this address. */
  public IpNetwork unmasked(IpAddress shown) {
    if (!Pseudonyms.RANGE.contains(shown)) {
      return pseudonyms.unmasked(shown);
    }
    int slot = shown.hashCode() & (CACHE_SIZE - 1);
    Cached cached = cache[slot];
    if (cached == null || !cached.shown.equals(shown)) {
      IpNetwork part = ownByFirstShown.get(shown);
      cached = new Cached(shown, part == null ? pseudonyms.unmasked(shown) : part);
      cache[slot] = cached;
    }
    return cached.real;
  }
}
