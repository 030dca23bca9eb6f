package org.muster.testkit.world;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The waits that led to a callback, latest first. Each callback hands its trail on to the frames,
 * timers and jobs that it starts. So the trail of a reply is its critical path, whatever the
 * protocol.
 *
 * @param host where the wait was. For a frame that is the sender
 * @param owner for a timer or for work off the loop, the class of the task
 */
public record Trail(
    @Nullable Trail before,
    int length,
    Wait kind,
    long from,
    long until,
    @Nullable Host host,
    Class<?> owner) {

  /** What was waited for. */
  public enum Wait {
    /** A frame's way from one host to another. */
    FLIGHT,
    /** Its wait for a connection and for both hosts' lines. */
    LINK,
    /** A loop that was busy, or had no processor. */
    LOOP,
    TIMER,
    /** The engine's earlier jobs. */
    QUEUE,
    ENGINE,
    DISK,
    COMPUTING,
    /** All the time until a link opened. The trail before that is not known. */
    OPENING,
    /** The same until a link broke. */
    BREAKING
  }

  static final Trail NONE = new Trail(null, 0, Wait.TIMER, 0, 0, null, Object.class);

  /** Shorter waits are left out, since most would cost more to note than to simulate. */
  private static final long SHORTEST_MILLIS = 4;

  /** Periodic timers would make endless trails, so the older half is dropped at this length. */
  private static final int LONGEST = 256;

  public Trail then(Wait wait, long start, long end, Host where) {
    return then(wait, start, end, where, Object.class);
  }

  Trail then(Wait wait, long start, long end, Host where, Class<?> task) {
    if (end - start < SHORTEST_MILLIS) {
      return this;
    }
    Trail kept = length < LONGEST ? this : laterHalf();
    return new Trail(kept, kept.length + 1, wait, start, end, where, task);
  }

  /** The waits that ended after this time, latest first. */
  public List<Trail> since(long time) {
    List<Trail> waits = new ArrayList<>();
    for (Trail wait = this; wait.before != null && wait.until > time; wait = wait.before) {
      waits.add(wait);
    }
    return waits;
  }

  private Trail laterHalf() {
    Trail copy = NONE;
    for (Trail wait : since(Long.MIN_VALUE).subList(0, LONGEST / 2).reversed()) {
      copy =
          new Trail(copy, copy.length + 1, wait.kind, wait.from, wait.until, wait.host, wait.owner);
    }
    return copy;
  }
}
