package org.muster.protocol.recovery;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;

/**
 * Knows which entries of a witness's notebook are on the disk. A request causes a write only if its
 * site's entry is neither there nor on its way, and all that come during one write share the next.
 * A note that has slack waits for others to share its write.
 */
final class NotebookFile {
  /** On a slower disk, a spare's note would not be written before its batch is acknowledged. */
  private static final long SLOW_MILLIS = 300;

  /** How long a spare's note on such a disk waits for a write that is needed anyway. */
  static final long SPARE_DELAY_MILLIS = 5_000;

  /** No caller can keep a note in memory for longer. */
  private static final long LONGEST_SLACK_MILLIS = 1_000;

  /** A spare's note is needed only once this peer is not resting. */
  private record Waiter(long change, long neededAt, boolean isSpare, Consumer<Boolean> done) {}

  private final Loop loop;
  private final SavedFile file;
  private final Supplier<ByteString> notebook;
  private final Runnable restHasEnded;
  private final Map<String, Long> lastChangeOf = new HashMap<>();
  private final List<Waiter> waiting = new ArrayList<>();
  private long changes;
  private long savedChanges;
  private long news;
  private long savedNews;
  private boolean isWriting;
  private long startedAt;
  private long lastWriteMillis;
  private Cancellable timer = Cancellable.NOTHING;
  private long timerAt = Long.MAX_VALUE;
  private long sparesDueAt = Long.MIN_VALUE;

  /**
   * @param restHasEnded runs when {@link #isResting} has become false, and at other times when it
   *     is
   */
  NotebookFile(Loop loop, SavedFile file, Supplier<ByteString> notebook, Runnable restHasEnded) {
    this.loop = loop;
    this.file = file;
    this.notebook = notebook;
    this.restHasEnded = restHasEnded;
  }

  void changed(String site) {
    lastChangeOf.put(site, ++changes);
  }

  /** Counts a note that said more than a new edition, which would otherwise echo for ever. */
  void countNews() {
    news++;
  }

  long savedNews() {
    return savedNews;
  }

  /** Saves a change that belongs to no one site. */
  void saveNewState() {
    changes++;
    saveAll();
  }

  void saveAll() {
    await(new Waiter(changes, loop.now(), false, _ -> {}));
  }

  /** Tells {@code done} whether the site's entry is on the disk. */
  void save(String site, long slackMillis, Consumer<Boolean> done) {
    long neededAt = loop.now() + Math.clamp(slackMillis, 0, LONGEST_SLACK_MILLIS);
    await(new Waiter(lastChangeOf.getOrDefault(site, 0L), neededAt, false, done));
  }

  /** The same, for a site whose witnesses are late. If this disk is slow too, that is no hurry. */
  void saveSpare(String site, Consumer<Boolean> done) {
    await(new Waiter(lastChangeOf.getOrDefault(site, 0L), loop.now(), true, done));
  }

  /** Whether a spare's note would have to wait, because of a slow write. */
  boolean isResting() {
    return loop.now() < sparesDueAt || (isWriting && loop.now() - startedAt > SLOW_MILLIS);
  }

  private void goOn() {
    writeIfDue();
    if (!isResting()) {
      restHasEnded.run();
    }
  }

  private void await(Waiter waiter) {
    if (waiter.change() <= savedChanges) {
      waiter.done().accept(true);
    } else {
      waiting.add(waiter);
      writeIfDue();
    }
  }

  private void writeIfDue() {
    if (isWriting) {
      return;
    }
    long dueAt = Long.MAX_VALUE;
    for (Waiter waiter : waiting) {
      dueAt = Math.min(dueAt, waiter.isSpare() ? sparesDueAt : waiter.neededAt() - lastWriteMillis);
    }
    if (dueAt <= loop.now()) {
      write();
    } else if (dueAt < timerAt) {
      timer.cancel();
      timerAt = dueAt;
      timer = loop.schedule(dueAt - loop.now(), this::write);
    }
  }

  private void write() {
    timer.cancel();
    timerAt = Long.MAX_VALUE;
    isWriting = true;
    long written = changes;
    long writtenNews = news;
    startedAt = loop.now();
    file.save(
        notebook,
        saved -> {
          isWriting = false;
          if (saved) {
            savedChanges = written;
            savedNews = writtenNews;
          }
          sparesDueAt = loop.now();
          lastWriteMillis = loop.now() - startedAt;
          if (lastWriteMillis > SLOW_MILLIS) {
            sparesDueAt += SPARE_DELAY_MILLIS;
            loop.schedule(SPARE_DELAY_MILLIS, this::goOn);
          }
          List<Waiter> served = waiting.stream().filter(each -> each.change() <= written).toList();
          waiting.removeIf(each -> each.change() <= written);
          served.forEach(each -> each.done().accept(saved));
          goOn();
        });
  }
}
