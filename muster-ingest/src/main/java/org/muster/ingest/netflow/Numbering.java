package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.SequenceLoss;
import org.muster.ingest.netflow.MessageStream.Count;
import org.muster.store.batches.Gap;

/**
 * Sorts messages into streams by their sequence numbers. That shows where messages were lost, where
 * an exporter has restarted, and which ports of one address are different devices.
 */
final class Numbering {
  private static final int MOST_SENDERS = 10_000;
  private static final int MOST_RESTING = 4;

  private final Consumer<SequenceLoss> gaps;
  private final Consumer<Sender> whenSeparate;
  private final Breaks breaks;
  private final Cache<Sender, MessageStream> streams = bounded();
  private final Cache<Sender, List<MessageStream>> resting = bounded();
  private final Cache<Exporter, Sender> latest = bounded();
  private final Cache<Sender, Boolean> separate = bounded();
  private long changes;

  /**
   * @param whenSeparate hears of each port that proves to be a device of its own
   */
  Numbering(Consumer<SequenceLoss> gaps, Consumer<Sender> whenSeparate) {
    this.gaps = gaps;
    breaks = new Breaks(gaps);
    this.whenSeparate = whenSeparate;
  }

  /**
   * Takes up the stream that a message belongs to, since a port's rows of numbers may take turns.
   *
   * @param previous the message before it in its row, if that is known
   * @return whether the port may have begun to count anew
   */
  boolean turnTo(Header header, @Nullable Header previous) {
    Sender sender = header.sender();
    MessageStream own = streams.getIfPresent(sender);
    if (own == null || previous == null || own.distanceTo(previous) == 0) {
      return own != null && own.isRestart(header);
    }
    for (MessageStream other : restingAt(sender)) {
      if (other.distanceTo(previous) == 0) {
        restingAt(sender).remove(other);
        rest(sender, own);
        streams.put(sender, other);
        return false;
      }
    }
    boolean isBelow = own.disown(header);
    if (isBelow) {
      breaks.excuse(own);
    }
    if (isBelow || own.distanceTo(previous) > 0) {
      rest(sender, own);
      streams.invalidate(sender);
    }
    return isBelow;
  }

  private List<MessageStream> restingAt(Sender sender) {
    return resting.asMap().computeIfAbsent(sender, _ -> new ArrayList<>());
  }

  private void rest(Sender sender, MessageStream stream) {
    List<MessageStream> others = restingAt(sender);
    others.addFirst(stream);
    if (others.size() > MOST_RESTING) {
      others.removeLast().giveUpBefore(Long.MAX_VALUE);
    }
  }

  private Iterable<MessageStream> all() {
    return Iterables.concat(streams.asMap().values(), Iterables.concat(resting.asMap().values()));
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
      MessageStream before = stream != null ? stream : theirs;
      stream = new MessageStream(header, count, gaps);
      if (before == null && !restingAt(sender).isEmpty()) {
        before = restingAt(sender).getFirst();
      }
      if (before != null && (own != null || !isSeparate(sender))) {
        breaks.began(before, stream, header, count, nowMillis);
      }
    } else {
      stream.add(header, count, nowMillis);
      breaks.wentOn(stream, header, count);
    }
    stream.heard(header, count);
    if (!stream.equals(own)) {
      streams.put(sender, stream);
      if (own != null) {
        own.giveUpBefore(Long.MAX_VALUE);
        rest(sender, own);
      }
    }
    return stream;
  }

  /** Returns whether a message that has yet to be added takes another port's very next number. */
  boolean goesOnFrom(Sender other, Header header, Count count) {
    MessageStream theirs = streams.getIfPresent(other);
    MessageStream own = streams.getIfPresent(header.sender());
    return theirs != null
        && theirs.isNext(header, count)
        && !isSeparate(header.sender())
        && (own == null || !own.isNext(header, count));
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
    all().forEach(stream -> stream.giveUpBefore(millis));
    breaks.giveUpBefore(millis);
  }

  /** See {@link Breaks#noticedBefore}. */
  List<Gap> breaksBefore(long millis) {
    return breaks.noticedBefore(millis);
  }

  void endFile() {
    all().forEach(MessageStream::endFile);
    breaks.giveUpBefore(Long.MAX_VALUE);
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
