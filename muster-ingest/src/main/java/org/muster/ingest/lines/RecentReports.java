package org.muster.ingest.lines;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.muster.ingest.progress.CiscoKinds;

/**
 * Which kind of message has lately reported a flow, for a Cisco firewall that may report it again
 * in another kind. Each is filed by its time, so a line that is read twice gets the same answer.
 * Thread-safe.
 */
final class RecentReports {
  enum Kind {
    FIRST_HIT(4),
    INTERVAL(5),
    ASA_MESSAGE(6),
    START_EVENT(7),
    END_EVENT(8);

    /** It is stored. Lower ones are those of {@link AsaConnections}. */
    private final byte flag;

    Kind(int flag) {
      this.flag = (byte) flag;
    }
  }

  private static final int MOST = 65_536;
  private static final int MOST_SECONDS_OF_JITTER = 30;

  private final Long2ObjectLinkedOpenHashMap<Kind> kinds = new Long2ObjectLinkedOpenHashMap<>();

  private final MemoryChanges changes;

  RecentReports(MemoryChanges changes) {
    this.changes = changes;
  }

  synchronized void noteHits(String flow, long millis, Kind kind) {
    remember(keyOf(flow) + millis / 1_000, kind);
  }

  /** Returns the report with which an access list's interval began. */
  synchronized Optional<Kind> beginningOfInterval(String flow, long endMillis, long seconds) {
    return near(
        keyOf(flow) + endMillis / 1_000 - seconds,
        Math.min((seconds - 1) / 2, MOST_SECONDS_OF_JITTER));
  }

  /** Returns whether this kind gives the flow's rows, which the first to report it does. */
  synchronized boolean claim(String flow, long startMillis, Kind kind) {
    long key = keyOf(flow) + startMillis / 60_000;
    if (near(key, CiscoKinds.MOST_MINUTES_APART).orElse(kind) != kind) {
      return false;
    }
    remember(key, kind);
    return true;
  }

  synchronized ByteString save() {
    ByteBuffer saved = ByteBuffer.allocate(AsaConnections.SAVED_BYTES * kinds.size());
    kinds.forEach((key, kind) -> saved.putLong(key).put(kind.flag));
    return ByteString.copyFrom(saved.flip());
  }

  /** Returns false if the flag is not one of these. */
  synchronized boolean restore(long key, byte flag) {
    for (Kind kind : Kind.values()) {
      if (kind.flag == flag) {
        remember(key, kind);
        return true;
      }
    }
    return false;
  }

  private Optional<Kind> near(long key, long reach) {
    Kind found = kinds.get(key);
    for (long distance = 1; found == null && distance <= reach; distance++) {
      found = kinds.getOrDefault(key - distance, kinds.get(key + distance));
    }
    return Optional.ofNullable(found);
  }

  private void remember(long key, Kind kind) {
    kinds.putAndMoveToLast(key, kind);
    changes.add(key, kind.flag);
    if (kinds.size() > MOST) {
      kinds.removeFirst();
    }
  }

  /** Keys are stored, so this must not change. */
  private static long keyOf(String flow) {
    return Hashing.farmHashFingerprint64().hashString(flow, UTF_8).asLong();
  }
}
