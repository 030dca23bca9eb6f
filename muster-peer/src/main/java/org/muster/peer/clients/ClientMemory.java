package org.muster.peer.clients;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The budget for what a process holds on behalf of its clients: requests that have not been served,
 * and replies that have not been read. Any thread may use it.
 *
 * <p>An account may grow while the others hold less than the limit, so a reply of any size can be
 * sent. Small accounts have a limit of their own, so large ones cannot shut them out. When there is
 * no room, clients that have stopped reading or sending lose their connections.
 */
public final class ClientMemory {
  /** What a client is told when there is no room. */
  public static final String FULL =
      "This peer holds too much for its other clients. Ask again soon, or ask another peer.";

  private static final int SMALL_PER_LIMIT = 16;

  private final long limit;
  private final Duration patience;
  private final Set<Account> counted = new HashSet<>();

  /**
   * @param patience how long a client may keep the peer waiting while others need its room
   */
  public ClientMemory(long limit, Duration patience) {
    this.limit = limit;
    this.patience = patience;
  }

  public static ClientMemory forHeap(long heapBytes) {
    return new ClientMemory(heapBytes / 8, Duration.ofSeconds(5));
  }

  /**
   * Opens an account.
   *
   * @param freeBytes what it may always hold, which the number of connections bounds
   * @param disconnect ends the connection. It must not block
   */
  public Account open(long freeBytes, Runnable disconnect) {
    return new Account(freeBytes, disconnect);
  }

  /** Adds to the list the accounts that had to make way, whose connections must be ended. */
  private synchronized boolean resize(Account account, long bytes, List<Account> evicted) {
    if (bytes > account.freeBytes && bytes > account.bytes) {
      boolean isSmall = isSmall(bytes);
      List<Account> others =
          counted.stream()
              .filter(other -> other != account && isSmall(other.bytes) == isSmall)
              .sorted(Comparator.comparingLong(other -> -other.bytes))
              .toList();
      long room = (isSmall ? limit / 2 : limit) - others.stream().mapToLong(o -> o.bytes).sum();
      for (Account other : others) {
        if (room <= 0 && other.isStalled()) {
          room += other.bytes;
          other.bytes = 0;
          counted.remove(other);
          evicted.add(other);
        }
      }
      if (room <= 0) {
        return false;
      }
    }
    account.bytes = bytes;
    if (bytes > account.freeBytes) {
      counted.add(account);
    } else {
      counted.remove(account);
    }
    return true;
  }

  private boolean isSmall(long bytes) {
    return bytes <= limit / SMALL_PER_LIMIT;
  }

  /** What is held for one connection, or for one request. */
  public final class Account {
    private final long freeBytes;
    private final Runnable disconnect;
    private long bytes;
    private volatile boolean awaitsClient;
    private volatile long awaitedSinceNanos;

    private Account(long freeBytes, Runnable disconnect) {
      this.freeBytes = freeBytes;
      this.disconnect = disconnect;
    }

    /** Sets how much is held in all, or returns false if there is no room. Less always fits. */
    public boolean hold(long total) {
      List<Account> evicted = new ArrayList<>();
      boolean fits = resize(this, total, evicted);
      evicted.forEach(other -> other.disconnect.run());
      return fits;
    }

    /** The same for bytes that can also wait on a disk, and so leave most of the room to others. */
    public boolean holdIfAmple(long total) {
      synchronized (ClientMemory.this) {
        long held = counted.stream().mapToLong(account -> account.bytes).sum();
        return (total <= freeBytes || held < limit / 4) && hold(total);
      }
    }

    public void release() {
      hold(0);
    }

    /** Notes that from now on the peer waits for the client to read or to send. */
    public void awaitClient() {
      awaitedSinceNanos = System.nanoTime();
      awaitsClient = true;
    }

    /** Notes that from now on the client waits for the peer. */
    public void awaitPeer() {
      awaitsClient = false;
    }

    private boolean isStalled() {
      return awaitsClient && System.nanoTime() - awaitedSinceNanos >= patience.toNanos();
    }
  }
}
