package org.muster.store.segments;

import java.util.List;

/** The stored {@link Tombstone}s, in memory, so that a reading needs no statement for them. */
public final class Tombstones {
  private volatile List<Tombstone> all;

  public Tombstones(List<Tombstone> all) {
    this.all = all;
  }

  /** One must be here before a head honours it, and stay until its rows' deletion is committed. */
  public void set(List<Tombstone> stored) {
    all = stored;
  }

  public List<Tombstone> upTo(long sequence) {
    return all.stream().filter(each -> each.sequence() <= sequence).toList();
  }
}
