package org.muster.ingest.lines;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** For an ASA's latest connections, whether the side that is listed first began. Thread-safe. */
final class AsaConnections {
  private static final int MOST = 65_536;
  static final int SAVED_BYTES = Long.BYTES + 1;
  private static final int FIRST_BEGAN = 1;
  private static final int CLOSED = 2;

  private final Long2ObjectLinkedOpenHashMap<Boolean> open = new Long2ObjectLinkedOpenHashMap<>();

  /** A teardown may be sent again. These are kept apart, so that they displace no open one. */
  private final Long2ObjectLinkedOpenHashMap<Boolean> closed = new Long2ObjectLinkedOpenHashMap<>();

  private final MemoryChanges changes;

  AsaConnections(MemoryChanges changes) {
    this.changes = changes;
  }

  synchronized void built(Fields message, boolean firstBegan) {
    long key = keyOf(message);
    remember(open, key, firstBegan);
    changes.add(key, firstBegan ? FIRST_BEGAN : 0);
  }

  /** Returns whether the first side began; null if that is not known. */
  synchronized @Nullable Boolean tornDown(Fields message) {
    long key = keyOf(message);
    if (open.containsKey(key)) {
      boolean firstBegan = open.remove(key);
      remember(closed, key, firstBegan);
      changes.add(key, firstBegan ? CLOSED | FIRST_BEGAN : CLOSED);
    }
    return closed.get(key);
  }

  /** Returns the connections, oldest first. A closed one's row may not have been stored yet. */
  synchronized ByteString save() {
    ByteBuffer saved = ByteBuffer.allocate(SAVED_BYTES * (open.size() + closed.size()));
    open.forEach((key, first) -> saved.putLong(key).put((byte) (first ? FIRST_BEGAN : 0)));
    closed.forEach(
        (key, first) -> saved.putLong(key).put((byte) (first ? CLOSED | FIRST_BEGAN : CLOSED)));
    return ByteString.copyFrom(saved.flip());
  }

  synchronized void restore(long key, byte flags) {
    if ((flags & CLOSED) != 0) {
      open.remove(key);
    }
    remember((flags & CLOSED) == 0 ? open : closed, key, (flags & FIRST_BEGAN) != 0);
  }

  private static void remember(
      Long2ObjectLinkedOpenHashMap<Boolean> connections, long key, Boolean firstBegan) {
    connections.putAndMoveToLast(key, firstBegan);
    if (connections.size() > MOST) {
      connections.removeFirst();
    }
  }

  /**
   * Several firewalls may share a log, so a connection's number alone does not identify it. Keys
   * are stored, so this must not change.
   */
  private static long keyOf(Fields message) {
    Hasher key = Hashing.farmHashFingerprint64().newHasher();
    for (String part : List.of("id", "source", "destination")) {
      key.putString(message.text(part), UTF_8).putChar(' ');
    }
    return key.hash().asLong();
  }
}
