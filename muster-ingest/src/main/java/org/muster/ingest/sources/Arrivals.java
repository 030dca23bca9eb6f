package org.muster.ingest.sources;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.stream.Collectors.toSet;

import java.io.Closeable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.sources.FolderEvents.Event;
import org.muster.store.SiteStore;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/**
 * Accounts for every file that comes to some names of one folder. Each is opened, or goes on to
 * another of the names, or else is reported as {@link Unseen}. A pattern and the followers of its
 * logs share one, so no file depends on who was watching when it came. For one thread at a time.
 */
final class Arrivals implements Closeable {
  /** So many files have had a name since a time, and have left it before they could be opened. */
  record Unseen(long files, long sinceMillis) {
    static final Unseen NONE = new Unseen(0, Long.MAX_VALUE);

    /** For files that nobody has counted. */
    static Unseen anySince(long millis) {
      return new Unseen(Integer.MAX_VALUE, millis);
    }

    Unseen and(Unseen more) {
      return new Unseen(files + more.files, Math.min(sinceMillis, more.sinceMillis));
    }

    /** Their gap, for a name that has had no record. A writer's clock may be behind. */
    Gap lines(SiteStore store) {
      long newest = store.head().times().newestMillis();
      long from = newest > 0 ? Math.min(newest, sinceMillis) : sinceMillis;
      return Arrears.linesAfter(from, System.currentTimeMillis(), GapCause.UNWATCHED);
    }

    /** For two counts of the same files. */
    Unseen or(Unseen other) {
      return other.files > files ? other : this;
    }
  }

  private static final class Account {
    final long sinceMillis;

    /** The name's present file has not been opened. */
    boolean isWaiting;

    /** Those that left before the last file was opened, and those that have left since. */
    long leftEarlier;

    long left;

    /** A rotation stays on the account of its log, which seeks it, unless it is opened as a log. */
    @Nullable Account rotatedFrom;

    Account(long sinceMillis) {
      this.sinceMillis = sinceMillis;
    }

    void depart() {
      left += isWaiting ? 1 : 0;
      isWaiting = false;
    }

    /** One that has left is accounted for under another name. */
    void excuseOne() {
      if (left > 0) {
        left--;
      } else if (leftEarlier > 0) {
        leftEarlier--;
      }
    }

    long unseen() {
      return leftEarlier + left;
    }
  }

  private final Path folder;
  private final FolderEvents events;
  private final Map<String, Account> accounts = new HashMap<>();
  private long countedMillis = System.currentTimeMillis();

  /** The first half of the last renaming, if that was of a file which had not been opened. */
  private @Nullable Event moved;

  Arrivals(Path folder, Predicate<String> names) {
    this.folder = folder;
    events = new FolderEvents(names);
  }

  static Arrivals at(Path name) {
    return new Arrivals(name.resolveSibling("."), Rotations.nameOf(name)::equals);
  }

  /** Goes on in the folder that the path leads to now. The former's files have left their names. */
  void watch() {
    if (events.watchAnother(folder)) {
      count();
      accounts.values().forEach(Account::depart);
    }
  }

  /** Call this before each look at a name. */
  void count() {
    long now = System.currentTimeMillis();
    for (Event event : events.take()) {
      Account account = accounts.get(event.name());
      if (event.isArrival()) {
        arrive(event);
      } else if (account != null && account.isWaiting) {
        account.depart();
        moved = event.move() == 0 ? null : event;
      }
    }
    countedMillis = now;
  }

  private void arrive(Event event) {
    Account account = accounts.computeIfAbsent(event.name(), _ -> new Account(countedMillis));
    account.depart();
    account.isWaiting = true;
    account.rotatedFrom = null;
    Event from = moved;
    Account former = from == null || from.move() != event.move() ? null : accounts.get(from.name());
    if (from == null || former == null) {
      return;
    }
    if (Rotations.isRotationOf(folder.resolve(from.name()), folder.resolve(event.name()))) {
      account.rotatedFrom = former;
    } else {
      former.excuseOne();
      account.rotatedFrom = former.rotatedFrom;
    }
  }

  /** Notes a file of which there may have been no event. Count the events first. */
  void expect(Path name, long sinceMillis) {
    accounts.computeIfAbsent(
        Rotations.nameOf(name),
        _ -> {
          Account account = new Account(sinceMillis);
          account.isWaiting = true;
          return account;
        });
  }

  /** Notes that a look has opened a new file. */
  void opened(Path name) {
    if (!isWaiting(name)) {
      count();
    }
    Account account = accounts.get(Rotations.nameOf(name));
    if (account != null) {
      account.isWaiting = false;
      if (account.rotatedFrom != null) {
        account.rotatedFrom.excuseOne();
        account.rotatedFrom = null;
      }
      account.leftEarlier += account.left;
      account.left = 0;
    }
  }

  /** Notes that a look has found the file that was open. It has come back, or got a new link. */
  void stayed(Path name) {
    Account account = accounts.get(Rotations.nameOf(name));
    if (account != null) {
      account.isWaiting = false;
      account.left = 0;
    }
  }

  /** Returns the files that a name has lost. Call it after each look. */
  Unseen take(Path name) {
    // A network's file system tells nothing of the files that other machines remove.
    boolean isGone = isWaiting(name) && Files.notExists(name, NOFOLLOW_LINKS);
    if (isGone) {
      count();
    }
    Account account = accounts.remove(Rotations.nameOf(name));
    if (account == null) {
      return Unseen.NONE;
    }
    if (isGone) {
      account.depart();
    } else if (account.isWaiting) {
      expect(name, account.sinceMillis);
    }
    return account.unseen() == 0 ? Unseen.NONE : new Unseen(account.unseen(), account.sinceMillis);
  }

  /** Returns the names that have an account. */
  Set<Path> names() {
    return accounts.keySet().stream().map(folder::resolve).collect(toSet());
  }

  boolean hasUnseen(Path name) {
    Account account = accounts.get(Rotations.nameOf(name));
    return account != null && account.unseen() > 0;
  }

  /** For a name whose files another reads. */
  void forget(Path name) {
    accounts.remove(Rotations.nameOf(name));
  }

  private boolean isWaiting(Path name) {
    Account account = accounts.get(Rotations.nameOf(name));
    return account != null && account.isWaiting;
  }

  @Override
  public void close() {
    events.close();
  }
}
