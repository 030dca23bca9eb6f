package org.muster.ingest.sources;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.muster.store.SiteStore;
import org.muster.store.batches.Gap;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Outage;
import org.muster.store.errors.StoreException;
import org.muster.store.ledger.BatchEntry;

/**
 * Notes each second what the site's listeners would lose if the peer ended, and at the next start
 * makes a gap from there to the present. So a crash and an orderly stop take the same path.
 */
final class Downtime implements Closeable {
  private static final String NAME = "listeners";
  private static final int PAGE = 1_000;
  private static final Duration NOTE_EVERY = Duration.ofSeconds(1);

  private final SiteStore store;
  private final long sequenceAtStart;
  private final List<RowQueue> queues = new CopyOnWriteArrayList<>();
  private Optional<Outage> leftByLastRun = Optional.empty();
  private boolean hasStarted;

  /** It has its own thread, since a listener's may be stuck in a commit. */
  private @Nullable Poller noting;

  Downtime(SiteStore store) {
    this.store = store;
    sequenceAtStart = store.head().sequence();
  }

  /** Call it once the queue's listener is listening. */
  synchronized void endsFor(RowQueue queue) throws IOException {
    if (noting == null && !hasStarted) {
      leftByLastRun = store.unstoredGaps().lastNote();
      if (leftByLastRun.isEmpty()) {
        leftByLastRun = leftByReleaseWithoutNotes();
      }
    }
    if (leftByLastRun.isPresent()) {
      queue.remark(untilNow(leftByLastRun.get()));
    }
    leftByLastRun.ifPresent(queue::resumeAfter);
    queues.add(queue);
    if (noting == null) {
      noting = new Poller(new SourceStatus(NAME), NOTE_EVERY, this::note);
    }
  }

  /** Call it once a listener has been removed, and its queue has committed everything. */
  synchronized void forget(RowQueue queue) throws IOException {
    if (noting != null && queues.equals(List.of(queue))) {
      noting.close();
      noting = null;
      store.unstoredGaps().deleteNote();
    }
    queues.remove(queue);
  }

  /** Records what the last run's listeners lost, if this run has none to do so. */
  void settleIfNoneListens() throws IOException {
    hasStarted = true;
    leftByLastRun = Optional.empty();
    Optional<Outage> left = queues.isEmpty() ? store.unstoredGaps().lastNote() : Optional.empty();
    if (left.isPresent()) {
      List<Gap> gaps = List.of(untilNow(left.get()));
      try {
        store.append(LogBatch.withoutRows().withRemarks(gaps).from(Origin.source(NAME)));
        store.unstoredGaps().deleteNote();
      } catch (StoreException leftForTheNextStart) {
        var _ = store.unstoredGaps().show(() -> gaps);
      }
    }
  }

  /** If release 0.1.0 made the last batch, its listeners may have lost anything since. */
  private Optional<Outage> leftByReleaseWithoutNotes() throws StoreException {
    if (store.upgrade().filter(upgrade -> upgrade.lastSequence() >= sequenceAtStart).isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        Outage.since(store.writtenAtMillis(sequenceAtStart) - Gap.LONGEST_LAG.toMillis(), 0));
  }

  /**
   * A start that lies ahead was noted by a clock that has since gone back, and so tells nothing.
   */
  Gap untilNow(Outage outage) throws StoreException {
    long fromMillis = outage.atRisk().fromMillis();
    long now = System.currentTimeMillis();
    Gap gap =
        fromMillis <= now
            ? Gap.notListening(fromMillis, now)
            : Gap.notListening(lastCommitUpTo(now), now).reachingBack(Gap.LONGEST_LAG.toMillis());
    return gap.reachingAhead(outage.leadMillis());
  }

  private long lastCommitUpTo(long millis) throws StoreException {
    for (List<BatchEntry> page = store.batches(sequenceAtStart + 1, PAGE, null);
        !page.isEmpty();
        page = store.batches(page.getLast().sequence(), PAGE, null)) {
      for (BatchEntry batch : page) {
        if (batch.committedAtMillis() <= millis) {
          return batch.committedAtMillis();
        }
      }
    }
    return millis;
  }

  private boolean note() throws IOException {
    long now = System.currentTimeMillis();
    store
        .unstoredGaps()
        .note(queues.stream().map(queue -> queue.atRisk(now)).reduce(Outage::and).orElseThrow());
    return false;
  }

  /** Close the queues first, so that the last note has what they could not commit. */
  @Override
  public void close() throws IOException {
    if (noting != null) {
      noting.close();
      note();
    }
  }
}
