package org.muster.peer.api;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;

/**
 * Reads answers as tables. A burst of questions on one answer then shares its list. Thread-safe.
 */
public final class RecentTables {
  private static final Cache<HashCode, AnswerTable> BY_TEXT =
      CacheBuilder.newBuilder().maximumSize(1).expireAfterAccess(Duration.ofMinutes(1)).build();

  private RecentTables() {}

  /** Blocks until the {@link ReadingRoom} is free, and throws as {@link AnswerTable#of} does. */
  public static AnswerTable read(ByteString json) {
    HashCode key = Hashing.sha256().hashBytes(json.asReadOnlyByteBuffer());
    AnswerTable table = BY_TEXT.getIfPresent(key);
    if (table == null) {
      try {
        table = ReadingRoom.read(ReadingRoom.bytesOfTree(json), () -> AnswerTable.of(json));
      } catch (IOException malformed) {
        throw new UncheckedIOException(malformed);
      }
      BY_TEXT.put(key, table);
    }
    return table;
  }
}
