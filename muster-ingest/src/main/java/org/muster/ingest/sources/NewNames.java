package org.muster.ingest.sources;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.muster.ingest.sources.FolderEvents.Event;

/**
 * Counts the files that get one of a pattern's names, while that is no log's yet. From then on, the
 * log's follower counts them.
 */
final class NewNames implements Closeable {
  /** Counts the files of a new log that its follower will read, up to so many. */
  interface Reach {
    int of(Path log, int most) throws IOException;
  }

  private final Path folder;
  private final FolderEvents events;
  private final Multiset<Path> arrived = HashMultiset.create();

  NewNames(Path folder, Predicate<Path> fits) {
    this.folder = folder;
    events = new FolderEvents(name -> fits.test(folder.resolve(name)));
  }

  /** Call it before a listing. Returns the names that the listing must account for. */
  Set<Path> before(Predicate<Path> isLog) {
    var _ = events.watch(folder);
    count(isLog);
    return Set.copyOf(arrived.elementSet());
  }

  /**
   * Returns each name as often as a file has left it that no follower will read. Call it once the
   * new logs' files are open, so that no file can pass for an earlier one of its name.
   *
   * @param added the logs that the listing has added
   */
  Multiset<Path> takeLost(
      Set<Path> due, FolderListing listing, Set<Path> added, Predicate<Path> isLog, Reach reach)
      throws IOException {
    count(name -> isLog.test(name) && !added.contains(name));
    Multiset<Path> lost = HashMultiset.create();
    for (Path name : List.copyOf(arrived.elementSet())) {
      int files = arrived.count(name);
      if (added.contains(name)) {
        lost.add(name, files - reach.of(name, files));
        arrived.setCount(name, 0);
      } else if (due.contains(name) && listing.accountsFor(name)) {
        arrived.setCount(name, 0);
      } else if (due.contains(name)) {
        // It has come since the listing, or is no file.
        int present = Files.exists(name, NOFOLLOW_LINKS) ? 1 : 0;
        // A rotation that fits the pattern, and has no log to belong to, has become one.
        long rotated = added.stream().filter(log -> Rotations.isRotationOf(name, log)).count();
        lost.add(name, (int) Math.max(0, files - present - rotated));
        arrived.setCount(name, present);
      }
    }
    return lost;
  }

  /** Forgets the files that are still in a folder to which the pattern's path no longer leads. */
  void forgetThoseIn(Path former) {
    for (Path name : List.copyOf(arrived.elementSet())) {
      if (Files.exists(former.resolve(Rotations.nameOf(name)), NOFOLLOW_LINKS)) {
        arrived.remove(name);
      }
    }
  }

  private void count(Predicate<Path> isLog) {
    Map<Integer, Path> movedFrom = new HashMap<>();
    for (Event change : events.take()) {
      Path name = folder.resolve(change.name());
      if (!change.isArrival()) {
        movedFrom.put(change.move(), name);
        continue;
      }
      // A file that gets another name of the pattern is counted there, unless it is rotated.
      Path former = change.move() == 0 ? null : movedFrom.get(change.move());
      if (former != null && Rotations.isRotationOf(former, name)) {
        continue;
      }
      arrived.remove(former);
      if (!isLog.test(name)) {
        arrived.add(name);
      }
    }
  }

  @Override
  public void close() {
    events.close();
  }
}
