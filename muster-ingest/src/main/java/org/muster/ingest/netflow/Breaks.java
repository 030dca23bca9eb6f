package org.muster.ingest.netflow;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.muster.ingest.SequenceLoss;
import org.muster.ingest.netflow.MessageStream.Count;
import org.muster.ingest.totals.RunningTotal;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/**
 * Finds what an exporter has lost between two {@link MessageStream}s: the new one neither goes on
 * from the last, nor starts at the beginning. If the last one goes on after all, there are two
 * devices or two rows of numbers, and nothing was lost.
 */
final class Breaks {
  /** For so much longer than an overtaken message, the earlier stream is awaited. */
  private static final long PATIENCE_MILLIS = Duration.ofMinutes(1).toMillis();

  private static final int MOST_AWAITED = 64;

  private record Break(
      MessageStream before, MessageStream after, SequenceLoss loss, long noticedAt) {}

  private final Consumer<SequenceLoss> gaps;
  private final Deque<Break> awaited = new ArrayDeque<>();

  Breaks(Consumer<SequenceLoss> gaps) {
    this.gaps = gaps;
  }

  /** Notes the first message of a stream that follows another of its exporter. */
  void began(MessageStream before, MessageStream after, Header first, Count count, long nowMillis) {
    Header last = before.last();
    // Raw messages do not name their sender, and options may be numbered apart.
    if (last == null
        || first.exporter().sender().isEmpty()
        || isFirst(first, count)
        || (count.flows() == 0 && count.options() > 0)) {
      return;
    }
    long moved = (int) (first.bootMillis() - last.bootMillis());
    boolean isIpfix = first.exporter().isIpfix();
    boolean goesOn =
        before.numbersBefore(first) > 0
            && (isIpfix || Math.abs(moved) <= 2 * RunningTotal.JITTER_MILLIS);
    boolean isAnew =
        isIpfix
            || first.sender().equals(last.sender())
            || first.bootMillis() >= last.exportMillis() - RunningTotal.JITTER_MILLIS;
    if (goesOn || isAnew) {
      long numbers =
          goesOn ? before.numbersBefore(first) : Integer.toUnsignedLong(first.sequence());
      // In IPFIX, nothing says from where a new port has counted.
      Long records =
          first.exporter().version() == Exporter.NETFLOW_V5 ? Long.valueOf(numbers) : null;
      Gap gap =
          new Gap(null, last.exportMillis(), first.exportMillis(), GapCause.SEQUENCE_GAP, records);
      SequenceLoss loss = new SequenceLoss(first.exporter().sender(), isIpfix ? 1 : numbers, gap);
      awaited.add(new Break(before, after, loss, nowMillis));
    }
    if (awaited.size() > MOST_AWAITED) {
      gaps.accept(awaited.removeFirst().loss());
    }
  }

  /** Notes a further message of a stream. */
  void wentOn(MessageStream stream, Header header, Count count) {
    awaited.removeIf(
        each ->
            each.before().equals(stream)
                || (each.after().equals(stream) && isFirst(header, count)));
  }

  /** Says that a stream has proved to be one of several rows of numbers. */
  void excuse(MessageStream stream) {
    awaited.removeIf(each -> each.after().equals(stream));
  }

  /** Exporters count from 0 or from 1, and some count a message's own records. */
  private static boolean isFirst(Header header, Count count) {
    int own = header.exporter().isIpfix() ? count.flows() + count.options() : 0;
    return header.sequence() >= 0 && header.sequence() <= Math.max(1, own);
  }

  /** Returns the gaps that were noticed before this time, and are not yet sure. */
  List<Gap> noticedBefore(long millis) {
    return awaited.stream()
        .filter(each -> each.noticedAt() < millis)
        .map(each -> each.loss().gap())
        .toList();
  }

  void giveUpBefore(long millis) {
    while (!awaited.isEmpty() && awaited.getFirst().noticedAt() < millis - PATIENCE_MILLIS) {
      gaps.accept(awaited.removeFirst().loss());
    }
  }
}
