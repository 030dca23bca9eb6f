package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.Closeable;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Tells which files have come and gone in a folder, even while the process was paused. Java's own
 * {@code WatchService} tells that some time later, when it no longer fits what the folder shows.
 * Linux gives a user few queues, so the process has just one. Thread-safe.
 */
final class FolderEvents implements Closeable {
  /**
   * A name has got a file, or has lost it.
   *
   * @param move is the same for both names of a file that was renamed, and otherwise 0
   */
  record Event(String name, boolean isArrival, int move) {}

  private static final int IN_MOVED_FROM = 0x40;
  private static final int IN_MOVED_TO = 0x80;
  private static final int IN_CREATE = 0x100;
  private static final int IN_DELETE = 0x200;
  private static final int IN_ISDIR = 0x4000_0000;
  private static final int ARRIVALS = IN_MOVED_TO | IN_CREATE;

  /** Linux merges equal events, so a name's arrivals can be counted only beside its departures. */
  private static final int KINDS = ARRIVALS | IN_MOVED_FROM | IN_DELETE;

  private static final int MOST_WAITING = 16_384;
  private static final int NONE = -1;

  private static final MemorySegment BUFFER = Arena.global().allocate(1 << 14, Integer.BYTES);
  private static final SetMultimap<Integer, FolderEvents> BY_WATCH = HashMultimap.create();
  private static int queue = NONE;

  private final Predicate<String> names;
  private final List<Event> waiting = new ArrayList<>();
  private int watch = NONE;

  FolderEvents(Predicate<String> names) {
    this.names = names;
  }

  /**
   * Watches the folder that a path leads to now. Returns whether another was being watched. A
   * folder that is missing, or is beyond the system's limits, has no events.
   */
  boolean watchAnother(Path folder) {
    synchronized (BY_WATCH) {
      if (queue == NONE) {
        queue = LinuxFiles.newEventQueue();
      }
      int now = LinuxFiles.addWatch(queue, folder, KINDS);
      if (now == watch) {
        return false;
      }
      boolean hadAnother = watch != NONE;
      readQueue();
      close();
      watch = now;
      if (now != NONE) {
        BY_WATCH.put(now, this);
      }
      return hadAnother;
    }
  }

  /** Removes all that has happened until now. */
  List<Event> take() {
    synchronized (BY_WATCH) {
      readQueue();
      List<Event> events = List.copyOf(waiting);
      waiting.clear();
      return events;
    }
  }

  @Override
  public void close() {
    synchronized (BY_WATCH) {
      if (BY_WATCH.remove(watch, this) && !BY_WATCH.containsKey(watch)) {
        LinuxFiles.removeWatch(queue, watch);
      }
      watch = NONE;
    }
  }

  /** See inotify(7) for the layout. */
  private static void readQueue() {
    for (int length; (length = LinuxFiles.read(queue, BUFFER)) > 0; ) {
      ByteBuffer events = BUFFER.asByteBuffer().order(ByteOrder.nativeOrder()).limit(length);
      while (events.hasRemaining()) {
        int folder = events.getInt();
        int kind = events.getInt();
        int move = events.getInt();
        byte[] padded = new byte[events.getInt()];
        events.get(padded);
        String name = CharMatcher.is('\0').trimTrailingFrom(new String(padded, UTF_8));
        for (FolderEvents each : BY_WATCH.get(folder)) {
          if ((kind & KINDS) != 0
              && (kind & IN_ISDIR) == 0
              && each.names.test(name)
              && each.waiting.size() < MOST_WAITING) {
            each.waiting.add(new Event(name, (kind & ARRIVALS) != 0, move));
          }
        }
      }
    }
  }
}
