package org.muster.protocol.recovery;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.runtime.Loop;

/**
 * Decides when a witness's notebook is written. A request causes a write only if its site's entry
 * is neither on the disk nor on its way there. Notes are repeated when disks are slow, so a repeat
 * must cost them nothing.
 */
final class NotebookWriter {
  /**
   * A note may have to wait for two writes. If each takes longer than this, a spare note cannot
   * count on being on the disk when its batch is acknowledged.
   */
  private static final long SLOW_MILLIS =
      (Recovery.ACKNOWLEDGE_WITHIN_MILLIS - Announcement.GRACE_MILLIS) / 2;

  /** After a slow write, spare notes wait so long for a write that is needed anyway. */
  private static final long REST_MILLIS = 5_000;

  private record Waiter(long change, boolean isSpare, Consumer<Boolean> done) {}

  private final Loop loop;
  private final SavedFile file;
  private final Supplier<ByteString> notebook;
  private final Map<String, Long> lastChangeOf = new HashMap<>();
  private final List<Waiter> waiting = new ArrayList<>();
  private long changes;
  private long savedChanges;
  private long news;
  private long savedNews;
  private boolean isWriting;
  private long restsUntil = Long.MIN_VALUE;

  NotebookWriter(Loop loop, SavedFile file, Supplier<ByteString> notebook) {
    this.loop = loop;
    this.file = file;
    this.notebook = notebook;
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
    await(new Waiter(changes, false, _ -> {}));
  }

  /**
   * Tells {@code done} whether the site's entry is on the disk.
   *
   * @param isSpare whether this peer only stands in for witnesses that are late
   */
  void save(String site, boolean isSpare, Consumer<Boolean> done) {
    await(new Waiter(lastChangeOf.getOrDefault(site, 0L), isSpare, done));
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
    boolean isRested = loop.now() >= restsUntil;
    if (!isWriting && waiting.stream().anyMatch(waiter -> isRested || !waiter.isSpare())) {
      write();
    }
  }

  private void write() {
    isWriting = true;
    long written = changes;
    long writtenNews = news;
    long startedAt = loop.now();
    file.save(
        notebook,
        saved -> {
          isWriting = false;
          if (saved) {
            savedChanges = written;
            savedNews = writtenNews;
          }
          restsUntil = loop.now();
          if (loop.now() - startedAt > SLOW_MILLIS) {
            restsUntil += REST_MILLIS;
            loop.schedule(REST_MILLIS, this::writeIfDue);
          }
          List<Waiter> served = waiting.stream().filter(each -> each.change() <= written).toList();
          waiting.removeIf(each -> each.change() <= written);
          served.forEach(each -> each.done().accept(saved));
          writeIfDue();
        });
  }
}
