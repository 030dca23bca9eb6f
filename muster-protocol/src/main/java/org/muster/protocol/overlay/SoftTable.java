package org.muster.protocol.overlay;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Loop;

/**
 * Soft state: entries that go away by themselves unless they are renewed. Expiry is the only
 * garbage collector that works when whoever put an entry may never be heard of again.
 */
public final class SoftTable<K, V> {
  private static final long SWEEP_GAP_MILLIS = 1_000;

  private static final class Entry<V> {
    final V value;
    final long putAt;
    long lifetimeMillis;
    long renewedAt;

    Entry(V value, long lifetimeMillis, long now) {
      this.value = value;
      this.lifetimeMillis = lifetimeMillis;
      this.putAt = now;
      this.renewedAt = now;
    }
  }

  private final Loop loop;
  private final Consumer<V> onExpiry;
  private final Map<K, Entry<V>> entries = new LinkedHashMap<>();
  private boolean sweeping;

  public SoftTable(Loop loop, Consumer<V> onExpiry) {
    this.loop = loop;
    this.onExpiry = onExpiry;
  }

  /** An earlier entry under the key expires. */
  public void put(K key, V value, long lifetimeMillis) {
    expire(key);
    entries.put(key, new Entry<>(value, lifetimeMillis, loop.now()));
    scheduleSweep();
  }

  public @Nullable V get(K key) {
    Entry<V> entry = entries.get(key);
    return entry == null ? null : entry.value;
  }

  /**
   * Starts the entry's lifetime again. Null if it is gone, and has to be put anew.
   *
   * @param leastLifetime for an entry of a given age
   */
  @Nullable V renew(K key, LongUnaryOperator leastLifetime) {
    Entry<V> entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    entry.renewedAt = loop.now();
    entry.lifetimeMillis =
        Math.max(entry.lifetimeMillis, leastLifetime.applyAsLong(loop.now() - entry.putAt));
    return entry.value;
  }

  /** Ends the entry's lifetime now. */
  public void expire(K key) {
    Entry<V> entry = entries.remove(key);
    if (entry != null) {
      onExpiry.accept(entry.value);
    }
  }

  /** Takes out this very entry, which has ended by itself. Says whether it was there. */
  public boolean remove(K key, V value) {
    return value.equals(get(key)) && entries.remove(key) != null;
  }

  public long count(Predicate<V> isWanted) {
    return entries.values().stream().filter(entry -> isWanted.test(entry.value)).count();
  }

  /** Oldest first. */
  List<K> keys() {
    return List.copyOf(entries.keySet());
  }

  public int size() {
    return entries.size();
  }

  private void scheduleSweep() {
    if (!sweeping && !entries.isEmpty()) {
      sweeping = true;
      loop.schedule(SWEEP_GAP_MILLIS, this::sweep);
    }
  }

  private void sweep() {
    sweeping = false;
    scheduleSweep();
    for (K key : keys()) {
      Entry<V> entry = entries.get(key);
      if (entry != null && loop.now() - entry.renewedAt > entry.lifetimeMillis) {
        expire(key);
      }
    }
  }
}
