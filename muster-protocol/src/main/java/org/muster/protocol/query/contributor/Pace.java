package org.muster.protocol.query.contributor;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntSupplier;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;

/**
 * Whether this site contributes quickly enough for a loaded pact to wait for it. It does unless it
 * has a backlog, and has lately served fewer than ten queries a second. journal/the-last-call.md
 * has the reasons.
 */
final class Pace {
  private static final long MILLIS_PER_QUERY = 100;
  private static final long MEASURED_MILLIS = 4_000;

  /** A site that has kept the rate over this long is only held up for a moment. */
  private static final long REMEMBERED_MILLIS = 8_000;

  /** With fewer to do, a site is late for a heavy question and not for being slow. */
  private static final int BACKLOG = 8;

  private final Loop loop;
  private final IntSupplier unfinished;
  private final Deque<Long> finishedAt = new ArrayDeque<>();
  private long busySince;

  Pace(Loop loop, IntSupplier unfinished) {
    this.loop = loop;
    this.unfinished = unfinished;
  }

  /** Call it before the request counts as unfinished. */
  void requested() {
    if (unfinished.getAsInt() == 0) {
      busySince = loop.now();
    }
  }

  void finished() {
    finishedAt.add(loop.now());
    forgetOld();
  }

  LoadReport.Pace now() {
    if (unfinished.getAsInt() < BACKLOG) {
      return LoadReport.Pace.KEEPS_UP;
    }
    forgetOld();
    return hasKeptRateSince(Math.max(busySince, loop.now() - MEASURED_MILLIS))
            || hasKeptRateSince(loop.now() - REMEMBERED_MILLIS)
        ? LoadReport.Pace.QUEUES
        : LoadReport.Pace.FALLS_BEHIND;
  }

  private boolean hasKeptRateSince(long from) {
    long finished = finishedAt.stream().filter(moment -> moment >= from).count();
    return (finished + BACKLOG) * MILLIS_PER_QUERY >= loop.now() - from;
  }

  private void forgetOld() {
    while (!finishedAt.isEmpty() && finishedAt.element() < loop.now() - REMEMBERED_MILLIS) {
      finishedAt.remove();
    }
  }
}
