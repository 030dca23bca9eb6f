package org.muster.core.masking;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.IpNetwork;

/**
 * What masking hides about one version of a site's blocklist: which pseudonyms lie in an entry that
 * is narrower or wider than one of the site's own networks. Thread-safe once all are added.
 */
public final class MaskedBlocklist {
  /** DuckDB asks for each part of a value in turn, for 2,048 rows at a time. */
  private static final int CACHE_SIZE = 1 << 12;

  private static final int BYTES_PER_ENTRY = 200;

  private record Cached(IpNetwork shown, IpNetwork logged) {}

  private final Pseudonyms pseudonyms;
  private final Map<IpNetwork, IpNetwork> partsByOpaque = new HashMap<>();

  /** Empty unless an entry lacks hosts. Threads may race here, since an element is immutable. */
  private @Nullable Cached[] cache = new Cached[0];

  public MaskedBlocklist(Pseudonyms pseudonyms) {
    this.pseudonyms = pseudonyms;
  }

  /** Takes an entry as it is stored. */
  public void add(IpNetwork entry) {
    if (pseudonyms.changesMembersOf(entry)) {
      IpNetwork shown = pseudonyms.show(entry);
      if (!shown.equals(entry)) {
        partsByOpaque.put(shown, entry);
      }
      if (cache.length == 0) {
        cache = new Cached[CACHE_SIZE];
      }
    }
  }

  /** Whether each entry, as it is shown, holds just the shown addresses that it should. */
  public boolean isFaithful() {
    return cache.length == 0;
  }

  public long bytes() {
    return (long) BYTES_PER_ENTRY * (1 + partsByOpaque.size() + cache.length);
  }

  /**
   * What to use in place of an entry, or of any address that is tested against one. Only the test's
   * result may leave the site.
   */
  public IpNetwork unmasked(IpNetwork shown) {
    if (!Pseudonyms.RANGE.contains(shown.address())) {
      return pseudonyms.blurred(shown);
    }
    int slot = shown.hashCode() & (CACHE_SIZE - 1);
    Cached cached = cache[slot];
    if (cached == null || !cached.shown.equals(shown)) {
      IpNetwork part = partsByOpaque.get(shown);
      cached = new Cached(shown, part == null ? pseudonyms.behind(shown) : part);
      cache[slot] = cached;
    }
    return cached.logged;
  }
}
