package org.muster.engine.memory;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * One pass's view of what its question's earlier passes have made at this site. They read one
 * snapshot, and a later pass mostly repeats what a scout has computed. See
 * journal/between-passes.md.
 */
public final class Handover {
  private record Left(Record snapshot, Map<Record, Object> values, long bytes) {}

  private final CountedCache cache;
  private final Record question;
  private final Record snapshot;
  private final boolean isScout;
  private final Map<Record, Object> values = new HashMap<>();
  private long bytes;

  Handover(CountedCache cache, Record question, Record snapshot, boolean isScout) {
    this.cache = cache;
    this.question = question;
    this.snapshot = snapshot;
    this.isScout = isScout;
    Left left = cache.find(question, Left.class).orElse(null);
    if (left != null && left.snapshot.equals(snapshot)) {
      values.putAll(left.values);
      bytes = left.bytes;
    }
  }

  /** Whether anything may be found, or will be wanted. */
  public boolean isInUse() {
    return isScout || !values.isEmpty();
  }

  /** The name must say all that the value depends on, but for the snapshot. */
  public <T> Optional<T> find(Record name, Class<T> type) {
    return Optional.ofNullable(values.get(name)).map(type::cast);
  }

  /**
   * Whether a later pass will come, and there is room for so much more. A full cache refuses what
   * is new: dropping the oldest would drop just what is wanted next.
   */
  public boolean wants(long more) {
    return isScout && bytes + more <= Math.min(cache.limit() / 4, cache.spareRoom());
  }

  /** Nobody may change the value afterwards. */
  public void leave(Record name, Object value, long itsBytes) {
    if (wants(itsBytes) && values.putIfAbsent(name, value) == null) {
      bytes += itsBytes;
    }
  }

  /** Must be called once the pass has its rows. */
  public void finish() {
    cache.forget(question);
    if (!values.isEmpty() && wants(0)) {
      cache.keep(question, new Left(snapshot, Map.copyOf(values), bytes), bytes);
    }
  }
}
