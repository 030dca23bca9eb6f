package org.muster.ingest.sources;

import java.io.Closeable;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.sources.FolderEvents.Event;

/** Counts the files that have had one name, and were gone from it before they could be opened. */
final class Arrivals implements Closeable {
  private @Nullable FolderEvents events;
  private Path path = Path.of("");

  private long unopened;

  /** Call this before each look at the name. */
  void count() {
    if (events != null) {
      unopened += events.take().stream().filter(Event::isArrival).count();
    }
  }

  void forget() {
    unopened = 0;
  }

  /**
   * Returns how many files have passed unseen since the last call.
   *
   * @param name the path to watch from now on
   * @param wasOpened the look has found a new file there
   */
  long takeUnseen(Path name, boolean wasOpened) {
    boolean isSame = name.equals(path);
    if (events == null || !isSame) {
      close();
      path = name;
      events = new FolderEvents(Rotations.nameOf(name)::equals);
    }
    if (!events.watch(name.resolveSibling(".")) || !isSame) {
      unopened = 0;
      return 0;
    }
    unopened -= wasOpened ? 1 : 0;
    long unseen = Math.max(0, unopened);
    if (unopened < 0) {
      count();
    }
    // A network's file system tells nothing of the files that other machines make.
    unopened = Math.max(0, unopened - unseen);
    return unseen;
  }

  @Override
  public void close() {
    if (events != null) {
      events.close();
      events = null;
    }
  }
}
