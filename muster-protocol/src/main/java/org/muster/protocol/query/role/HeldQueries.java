package org.muster.protocol.query.role;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.AtomicLongMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Plan;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.core.transport.Messages;

/**
 * Counts the parsed queries that this site's roles hold, each once, and divides the room for them
 * among their askers. Short ones have room of their own, which does not depend on the heap's pool.
 */
public final class HeldQueries {
  /** A guess, which is good enough for a short plan. The fields of a longer one are counted. */
  private static final long BYTES_OF_A_PLANS_BYTE = 12;

  private static final LoadingCache<Plan, Long> MEASURED =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(Messages::bytesOnHeap));

  /** Each role also keeps the signed bytes that it was sent. */
  private static final long BYTES_OF_A_CHARACTER = 4;

  private static final long SHORT_BYTES = 256 << 10;

  /** Hashing a plan would take as long as parsing it. */
  private record Key(String asker, long number, String sql, Plan plan) {
    Key(Query query) {
      this(query.getAskingSite(), query.getKey(), query.getSql(), query.getPlan());
    }

    @Override
    public int hashCode() {
      return Long.hashCode(number);
    }
  }

  private static final class Entry {
    final Key key;
    int roles;

    Entry(Key key) {
      this.key = key;
    }
  }

  private record Room(MemoryAccount account, AtomicLongMap<String> byAsker) {
    /**
     * As in a {@code FairShare}, an asker gets more only while it holds less than is free. The
     * first quarter does not wait for the pool, which a flood may have emptied.
     */
    boolean takes(String asker, long bytes) {
      return byAsker.get(asker) < account.limit() - account.held()
          && bytes <= Math.max(account.roomOnHeap(), account.limit() / 4 - account.held());
    }

    void add(String asker, long bytes) {
      account.add(bytes);
      byAsker.addAndGet(asker, bytes);
      byAsker.removeIfZero(asker);
    }
  }

  private final Map<Key, Entry> entries = new HashMap<>();
  private final Room forLong;
  private final Room forShort;

  public HeldQueries(MemoryAccount account) {
    forLong = new Room(account, AtomicLongMap.create());
    forShort = new Room(MemoryAccount.alone(account.limit() / 2), AtomicLongMap.create());
  }

  /** What a query takes of the heap's accounts, which is nothing if it is short. */
  public static long countedBytesOf(Query query) {
    long bytes = bytesOf(query);
    return bytes > SHORT_BYTES ? bytes : 0;
  }

  /**
   * Gives the query to {@link #hold}, if there is room. It shares what other roles hold already.
   */
  public Optional<Query> admit(Query query) {
    Entry known = entries.get(new Key(query));
    return known != null
        ? Optional.of(query.toBuilder().setSql(known.key.sql).setPlan(known.key.plan).build())
        : Optional.of(query)
            .filter(_ -> roomFor(query).takes(query.getAskingSite(), bytesOf(query)));
  }

  /** Counts a query until the last of its roles has let go of it. */
  public Cancellable hold(Query query) {
    Entry entry = entries.computeIfAbsent(new Key(query), Entry::new);
    Room room = roomFor(query);
    long bytes = bytesOf(query);
    if (entry.roles++ == 0) {
      room.add(entry.key.asker, bytes);
    }

    Scope held = new Scope();
    held.add(
        () -> {
          if (--entry.roles == 0) {
            entries.remove(entry.key);
            room.add(entry.key.asker, -bytes);
          }
        });
    return held;
  }

  private Room roomFor(Query query) {
    return countedBytesOf(query) > 0 ? forLong : forShort;
  }

  private static long bytesOf(Query query) {
    long guess = BYTES_OF_A_PLANS_BYTE * query.getPlan().getSerializedSize();
    return (guess > SHORT_BYTES ? MEASURED.getUnchecked(query.getPlan()) : guess)
        + BYTES_OF_A_CHARACTER * query.getSql().length();
  }
}
