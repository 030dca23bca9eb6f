package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.muster.ingest.SequenceLoss;
import org.muster.ingest.netflow.MessageStream.Count;

/**
 * Sorts messages into streams by their sequence numbers. That shows where messages were lost, where
 * an exporter has restarted, and which ports of one address are different devices.
 */
final class Numbering {
  private static final int MOST_SENDERS = 10_000;

  private final Consumer<SequenceLoss> gaps;
  private final Consumer<Sender> whenSeparate;
  private final Cache<Sender, MessageStream> streams = bounded();
  private final Cache<Exporter, Sender> latest = bounded();
  private final Cache<Sender, Boolean> separate = bounded();
  private long changes;

  /**
   * @param whenSeparate hears of each port that proves to be a device of its own
   */
  Numbering(Consumer<SequenceLoss> gaps, Consumer<Sender> whenSeparate) {
    this.gaps = gaps;
    this.whenSeparate = whenSeparate;
  }

  /** Returns whether the message's port has begun to count anew. */
  boolean isRestart(Header header) {
    MessageStream own = streams.getIfPresent(header.sender());
    return own != null && own.isRestart(header);
  }

  MessageStream add(Header header, Count count, long nowMillis) {
    Sender sender = header.sender();
    Sender other = latest.asMap().put(sender.exporter(), sender);
    MessageStream own = streams.getIfPresent(sender);
    MessageStream theirs =
        other == null || other.equals(sender) ? null : streams.getIfPresent(other);
    MessageStream stream = own;
    if (other != null && theirs != null && !theirs.equals(own)) {
      if (own == null || !own.isNext(header, count)) {
        stream = theirs.isNext(header, count) && !isSeparate(sender) ? theirs : own;
      } else if (!theirs.mayHaveOvertaken(header)) {
        markSeparate(sender);
        markSeparate(other);
      }
    }
    if (stream == null || stream.isRestart(header)) {
      stream = new MessageStream(header, count, gaps);
    } else {
      stream.add(header, count, nowMillis);
    }
    if (!stream.equals(own)) {
      streams.put(sender, stream);
      if (own != null) {
        own.giveUpBefore(Long.MAX_VALUE);
      }
    }
    return stream;
  }

  /** Returns whether one port has gone on with the other's numbers. */
  boolean areOneStream(Sender one, Sender other) {
    MessageStream stream = streams.getIfPresent(one);
    return stream != null && stream.equals(streams.getIfPresent(other));
  }

  /**
   * Returns whether a port has taken turns with another of its address, with numbers of its own.
   * Until then, a new port may be the same device's, after a restart or behind NAT.
   */
  boolean isSeparate(Sender sender) {
    return separate.getIfPresent(sender) != null;
  }

  /** Reports the messages that were missed before this time, and have not come since. */
  void giveUpBefore(long millis) {
    streams.asMap().values().forEach(stream -> stream.giveUpBefore(millis));
  }

  void endFile() {
    streams.asMap().values().forEach(MessageStream::endFile);
  }

  long changes() {
    return changes;
  }

  void saveInto(SavedTemplates.Builder saved) {
    separate.asMap().keySet().forEach(sender -> saved.addSeparatePorts(sender.toSaved()));
  }

  void savePositionsInto(SavedTemplates.Builder saved) {
    Map<MessageStream, SavedTemplates.Position.Builder> positions = new LinkedHashMap<>();
    streams
        .asMap()
        .forEach(
            (sender, stream) ->
                positions.computeIfAbsent(stream, MessageStream::save).addPorts(sender.toSaved()));
    positions.values().forEach(saved::addPositions);
  }

  void restore(SavedTemplates saved) {
    saved.getSeparatePortsList().forEach(port -> separate.put(Sender.of(port), true));
    for (SavedTemplates.Position position : saved.getPositionsList()) {
      MessageStream stream = MessageStream.restore(position, gaps);
      position.getPortsList().forEach(port -> streams.put(Sender.of(port), stream));
    }
  }

  private void markSeparate(Sender sender) {
    if (sender.port() != 0 && separate.asMap().put(sender, true) == null) {
      changes++;
      whenSeparate.accept(sender);
    }
  }

  static <K, V> Cache<K, V> bounded() {
    return CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MOST_SENDERS).build();
  }
}
