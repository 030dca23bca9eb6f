package org.muster.ingest.packets;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Map;

/**
 * Knows a message that the network has delivered again. It must equal the first in every byte, and
 * so in its sequence number and its time. The number alone proves nothing, since senders restart,
 * and some count wrongly.
 */
public final class RecentMessages {
  private static final int MOST_KEPT = 20_000;

  /** A message is sought by its header, since not every protocol says how long a message is. */
  private record Start(Object sender, long headerHash) {}

  private record Whole(int length, long hash, long arrivedAt) {}

  private final int headerBytes;
  private final Map<Start, Whole> recent =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MOST_KEPT)
          .<Start, Whole>build()
          .asMap();

  /**
   * @param headerBytes these include the sequence number, and no message with records has fewer
   */
  public RecentMessages(int headerBytes) {
    this.headerBytes = headerBytes;
  }

  /** Passes over the buffer's next message if it is a copy, and returns whether it was. */
  public boolean skipCopy(Object sender, ByteBuffer bytes, long nowMillis) {
    Whole first = bytes.remaining() < headerBytes ? null : recent.get(startOf(sender, bytes));
    if (first == null
        || nowMillis - first.arrivedAt() > SequenceGaps.LONGEST_DELAY_MILLIS
        || first.length() > bytes.remaining()
        || first.hash() != hash(bytes, first.length())) {
      return false;
    }
    CheckedReads.skip(bytes, first.length());
    return true;
  }

  /** Notes the message that has been read from this place up to the buffer's position. */
  public void add(Object sender, ByteBuffer bytes, int start, long nowMillis) {
    int length = bytes.position() - start;
    if (length >= headerBytes) {
      ByteBuffer message = bytes.slice(start, length);
      recent.put(startOf(sender, message), new Whole(length, hash(message, length), nowMillis));
    }
  }

  public void clear() {
    recent.clear();
  }

  private Start startOf(Object sender, ByteBuffer message) {
    return new Start(sender, hash(message, headerBytes));
  }

  private static long hash(ByteBuffer bytes, int length) {
    return Hashing.farmHashFingerprint64()
        .hashBytes(bytes.slice(bytes.position(), length))
        .asLong();
  }
}
