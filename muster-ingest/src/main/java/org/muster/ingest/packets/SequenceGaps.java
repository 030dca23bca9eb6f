package org.muster.ingest.packets;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;
import org.muster.ingest.SequenceLoss;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/**
 * Finds the sequence numbers that one sender has used, and that have not arrived. A number that is
 * passed over is awaited for a moment, since its message may only have been overtaken.
 */
public final class SequenceGaps {
  /** How long a message that has been overtaken is awaited. */
  public static final long PATIENCE_MILLIS = 2_000;

  /** A message whose clock is further behind was not overtaken: the clock has begun again. */
  public static final long LONGEST_DELAY_MILLIS = 60_000;

  /** A longer step that passes zero is a restart from a high number, and no loss. */
  public static final int LONGEST_STEP_PAST_ZERO = 1 << 24;

  private static final int MOST_AWAITED = 64;

  /**
   * The numbers of one message, which wrap.
   *
   * @param count how many numbers it takes; negative if that is not known
   * @param clockMillis by the sender's clock or uptime
   * @param timeMillis when it was sent, in the terms of its rows
   */
  public record Message(int first, int count, long clockMillis, long timeMillis) {}

  private record Hole(long fromMillis, long toMillis, long noticedAt) {}

  private final boolean numbersRecords;
  private final Consumer<SequenceLoss> gaps;
  private final String sender;

  /** By numbers that do not wrap. */
  private final RangeMap<Long, Hole> holes = TreeRangeMap.create();

  private Message last;
  private long lastFirst;
  private long oldestRowMillis;
  private boolean isInterrupted;

  /**
   * @param numbersRecords the numbers count records, and not messages
   */
  public SequenceGaps(
      String sender, Message first, boolean numbersRecords, Consumer<SequenceLoss> gaps) {
    this.sender = sender;
    this.numbersRecords = numbersRecords;
    this.gaps = gaps;
    last = first;
    oldestRowMillis = first.timeMillis();
  }

  /**
   * Returns the numbers of a new run, which counts from 1, and may have lost its first messages.
   */
  public SequenceGaps restartAt(Message first, long nowMillis) {
    giveUpBefore(Long.MAX_VALUE);
    SequenceGaps next = new SequenceGaps(sender, first, numbersRecords, gaps);
    if (first.first() > 1) {
      next.holes.put(
          Range.closedOpen(1L - first.first(), 0L),
          new Hole(oldestRowMillis, first.timeMillis(), nowMillis));
    }
    return next;
  }

  /** The message with the highest numbers so far. */
  public Message last() {
    return last;
  }

  public boolean isNext(Message message) {
    return last.count() >= 0 && message.first() == last.first() + last.count();
  }

  /** Returns whether the message was passed over, and is still awaited. */
  public boolean awaits(Message message) {
    return holes.get(lastFirst + (message.first() - last.first())) != null;
  }

  /** Returns whether the sender has begun to count anew, so that this is no message to add. */
  public boolean isRestart(Message message) {
    int step = message.first() - last.first();
    long later = message.clockMillis() - last.clockMillis();
    return step < 0
        ? later > 0 || later < -LONGEST_DELAY_MILLIS
        : step > LONGEST_STEP_PAST_ZERO
            && Integer.compareUnsigned(message.first(), last.first()) < 0;
  }

  /**
   * Notes that a message has arrived.
   *
   * @param nowMillis by any clock that {@link #giveUpBefore} also uses
   */
  public void add(Message message, long nowMillis) {
    int step = message.first() - last.first();
    long first = lastFirst + step;
    if (step < 0) {
      Map.Entry<Range<Long>, Hole> hole = holes.getEntry(first);
      if (hole != null) {
        holes.remove(
            Range.closedOpen(
                first,
                message.count() < 0 ? hole.getKey().upperEndpoint() : first + message.count()));
      }
      return;
    }
    if (!isInterrupted && last.count() >= 0 && step > last.count()) {
      holes.put(
          Range.closedOpen(lastFirst + last.count(), first),
          new Hole(oldestRowMillis, message.timeMillis(), nowMillis));
      if (holes.asMapOfRanges().size() > MOST_AWAITED) {
        giveUpBefore(Long.MAX_VALUE);
      }
    }
    // A message without records shares its number with the next, which may have overtaken it.
    if (step > 0 || message.count() != 0) {
      isInterrupted = false;
      last = message;
      lastFirst = first;
      oldestRowMillis = message.timeMillis();
    }
  }

  /**
   * Notes a row of the last message. A flow is dated by its start, so lost ones may lie as far
   * before their messages as those that arrived.
   */
  public void noteRow(long timeMillis) {
    oldestRowMillis = Math.min(oldestRowMillis, timeMillis);
  }

  /** Stops awaiting the numbers around the one that lies this far from the last message's. */
  public void excuse(int step) {
    Map.Entry<Range<Long>, Hole> hole = holes.getEntry(lastFirst + step);
    if (hole != null) {
      holes.remove(hole.getKey());
    }
  }

  /** Reports all that is missing. What lies between this file and the next may be in a third. */
  public void endFile() {
    giveUpBefore(Long.MAX_VALUE);
    isInterrupted = true;
  }

  /** Reports the numbers that were passed over before this time, and are still missing. */
  public void giveUpBefore(long millis) {
    for (Iterator<Map.Entry<Range<Long>, Hole>> each = holes.asMapOfRanges().entrySet().iterator();
        each.hasNext(); ) {
      Map.Entry<Range<Long>, Hole> missing = each.next();
      Hole hole = missing.getValue();
      if (hole.noticedAt() < millis) {
        long count = missing.getKey().upperEndpoint() - missing.getKey().lowerEndpoint();
        Gap gap =
            new Gap(
                null,
                hole.fromMillis(),
                hole.toMillis(),
                GapCause.SEQUENCE_GAP,
                numbersRecords ? count : null);
        gaps.accept(new SequenceLoss(sender, count, gap));
        each.remove();
      }
    }
  }
}
