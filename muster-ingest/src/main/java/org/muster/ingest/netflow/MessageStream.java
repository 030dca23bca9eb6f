package org.muster.ingest.netflow;

import com.google.common.hash.Hashing;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.SequenceLoss;
import org.muster.ingest.packets.SequenceGaps;
import org.muster.ingest.totals.RunningTotal;

/** The messages that one run of one device has numbered in a row, from whichever ports. */
final class MessageStream {
  private static final int MOST_VOTES = 3;

  /** The numbers of two messages that arrive out of order differ by no more than this. */
  private static final int MOST_OVERTAKEN = 1_000;

  /**
   * Messages of which none is missing.
   *
   * @param sinceMillis when the first was sent
   */
  record Stretch(long id, int firstSequence, long sinceMillis) {
    static Stretch from(Header first) {
      long id =
          Hashing.farmHashFingerprint64()
              .newHasher()
              .putInt(first.sender().port())
              .putInt(first.sequence())
              .putLong(first.exportMillis())
              .hash()
              .asLong();
      return new Stretch(id, first.sequence(), first.exportMillis());
    }
  }

  /**
   * The records of a message.
   *
   * @param whole false if it has more, which could not be read
   */
  record Count(int flows, int options, boolean whole) {
    static final Count NONE = new Count(0, 0, true);
    static final Count UNKNOWN = new Count(0, 0, false);

    Count plus(Count other) {
      return new Count(flows + other.flows, options + other.options, whole && other.whole);
    }
  }

  private final Stretch beginning;
  private final SequenceGaps numbers;
  private Stretch stretch;
  private int lastSequence;

  /** The latest message, if the stream has had flows in this run of the peer, or in this file. */
  private @Nullable Header last;

  /**
   * RFC 7011 numbers a message by the records before it. softflowd counts the message's own flows
   * too, and no options. This is positive if the latest messages have done so.
   */
  private int inclusiveVotes;

  MessageStream(Header first, Count count, Consumer<SequenceLoss> gaps) {
    beginning = Stretch.from(first);
    stretch = beginning;
    lastSequence = first.sequence();
    inclusiveVotes =
        first.exporter().isIpfix() && count.flows() > 0 && first.sequence() == count.flows()
            ? 1
            : 0;
    numbers =
        new SequenceGaps(
            first.exporter().sender(),
            numbersOf(first, count, inclusiveVotes),
            first.exporter().version() != Exporter.NETFLOW_V9,
            gaps);
  }

  long id() {
    return beginning.id();
  }

  long sinceMillis() {
    return beginning.sinceMillis();
  }

  Stretch stretch() {
    return stretch;
  }

  /** Returns the sequence number that the standards give the message after this one. */
  static int next(Header header, Count count) {
    return header.sequence() + numbersOf(header, count, 0).count();
  }

  @Nullable Header last() {
    return last;
  }

  void heard(Header header, Count count) {
    if (last != null || count.flows() > 0) {
      last = header;
    }
  }

  /** Returns how many numbers lie between the last message and this one. */
  int numbersBefore(Header header) {
    return distanceTo(header) - Math.max(0, numbers.last().count());
  }

  boolean isNext(Header header, Count count) {
    return (count.whole() || inclusiveVotes <= 0)
        && numbers.isNext(following(header, count, votesAfter(header, count)));
  }

  boolean isRestart(Header header) {
    int first = numbers.last().first() + header.sequence() - lastSequence;
    return numbers.isRestart(
        new SequenceGaps.Message(first, 0, header.exportMillis(), header.exportMillis()));
  }

  /** Returns how far a message's number lies beyond the last one's. */
  int distanceTo(Header header) {
    return header.sequence() - lastSequence;
  }

  /**
   * Returns whether a message was sent after these numbers had passed its own, and so was not
   * overtaken. Then the step over it was from one row to another, and no loss.
   */
  boolean disown(Header header) {
    boolean isApart =
        isRestart(header)
            || (header.sequence() - stretch.firstSequence() < 0
                && distanceTo(header) < 0
                && header.exportMillis() > stretch.sinceMillis());
    if (isApart) {
      numbers.excuse(distanceTo(header));
    }
    return isApart;
  }

  /** Returns whether a message may belong just before this stream's first. */
  boolean mayHaveOvertaken(Header header) {
    int ahead = beginning.firstSequence() - header.sequence();
    return ahead > 0 && ahead <= MOST_OVERTAKEN && header.exportMillis() <= beginning.sinceMillis();
  }

  void add(Header header, Count count, long nowMillis) {
    inclusiveVotes = votesAfter(header, count);
    SequenceGaps.Message message = following(header, count, inclusiveVotes);
    // Some exporters leave options out of their count, so a short step is no loss.
    if (message.first() - numbers.last().first() > numbers.last().count()) {
      stretch = Stretch.from(header);
    }
    numbers.add(message, nowMillis);
    if (numbers.last().equals(message)) {
      lastSequence = header.sequence();
    }
  }

  void noteRow(long timeMillis) {
    numbers.noteRow(
        Math.max(timeMillis, numbers.last().timeMillis() - RunningTotal.LONGEST_PAUSE_MILLIS));
  }

  void endFile() {
    last = null;
    numbers.endFile();
  }

  void giveUpBefore(long millis) {
    numbers.giveUpBefore(millis);
  }

  SavedTemplates.Position.Builder save() {
    return SavedTemplates.Position.newBuilder()
        .setSequence(lastSequence)
        .setCount(numbers.last().count())
        .setExportMillis(numbers.last().timeMillis())
        .setInclusiveVotes(inclusiveVotes);
  }

  static MessageStream restore(SavedTemplates.Position saved, Consumer<SequenceLoss> gaps) {
    Header last =
        new Header(
            Sender.of(saved.getPorts(0)), saved.getExportMillis(), 0, 0, saved.getSequence());
    MessageStream stream =
        new MessageStream(last, new Count(saved.getCount(), 0, saved.getCount() >= 0), gaps);
    stream.inclusiveVotes = saved.getInclusiveVotes();
    return stream;
  }

  private int votesAfter(Header header, Count count) {
    if (!header.exporter().isIpfix() || !count.whole()) {
      return inclusiveVotes;
    }
    int step = header.sequence() - lastSequence;
    int vote = Boolean.compare(step == count.flows() && step > 0, step == numbers.last().count());
    return Math.clamp((long) inclusiveVotes + vote, -MOST_VOTES, MOST_VOTES);
  }

  /** Places a message by its distance from the last, which holds across a change of the votes. */
  private SequenceGaps.Message following(Header header, Count count, int votes) {
    SequenceGaps.Message last = numbers.last();
    int step = header.sequence() - lastSequence;
    if (votes > 0 && count.whole()) {
      step += Math.max(0, last.count()) - count.flows();
    } else if (votes > 0) {
      step = Math.min(step, last.count());
    }
    return new SequenceGaps.Message(
        last.first() + step,
        numbersOf(header, count, votes).count(),
        header.exportMillis(),
        header.exportMillis());
  }

  private static SequenceGaps.Message numbersOf(Header header, Count count, int votes) {
    int records = !count.whole() ? -1 : votes > 0 ? count.flows() : count.flows() + count.options();
    return new SequenceGaps.Message(
        header.sequence(),
        header.exporter().version() == Exporter.NETFLOW_V9 ? 1 : records,
        header.exportMillis(),
        header.exportMillis());
  }
}
