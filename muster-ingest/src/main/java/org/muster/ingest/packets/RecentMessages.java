package org.muster.ingest.packets;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Knows a message that the network has delivered again. It must equal the first in every byte, and
 * so in its sequence number and its time. The number alone proves nothing, since senders restart,
 * and some count wrongly.
 */
public final class RecentMessages {
  private static final int MOST_KEPT = 20_000;

  /** A message is sought by its header, since not every protocol says how long a message is. */
  private record Start(Object sender, long headerHash) {}

  private record Whole(Object sender, long hash) {}

  private final int headerBytes;
  private final Map<Start, ImmutableSet<Integer>> lengths = bounded();
  private final Map<Whole, Long> arrivals = bounded();

  /**
   * @param headerBytes these include the sequence number, and no message with records has fewer
   */
  public RecentMessages(int headerBytes) {
    this.headerBytes = headerBytes;
  }

  /** Passes over the buffer's next message if it is a copy, and returns that. */
  public @Nullable ByteBuffer takeCopy(Object sender, ByteBuffer bytes, long nowMillis) {
    if (bytes.remaining() < headerBytes) {
      return null;
    }
    for (int length : lengths.getOrDefault(startOf(sender, bytes), ImmutableSet.of())) {
      Long first =
          length > bytes.remaining() ? null : arrivals.get(new Whole(sender, hash(bytes, length)));
      if (first != null && nowMillis - first <= SequenceGaps.LONGEST_DELAY_MILLIS) {
        return CheckedReads.take(bytes, length);
      }
    }
    return null;
  }

  /** Notes the message that has been read from this place up to the buffer's position. */
  public void add(Object sender, ByteBuffer bytes, int start, long nowMillis) {
    int length = bytes.position() - start;
    if (length >= headerBytes) {
      ByteBuffer message = bytes.slice(start, length);
      arrivals.put(new Whole(sender, hash(message, length)), nowMillis);
      lengths.merge(
          startOf(sender, message),
          ImmutableSet.of(length),
          (known, added) ->
              known.containsAll(added) ? known : Sets.union(known, added).immutableCopy());
    }
  }

  public void clear() {
    lengths.clear();
    arrivals.clear();
  }

  private static <K, V> Map<K, V> bounded() {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumSize(MOST_KEPT)
        .<K, V>build()
        .asMap();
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
