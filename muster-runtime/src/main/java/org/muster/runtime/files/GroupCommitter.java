package org.muster.runtime.files;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.muster.core.files.Commit;
import org.muster.core.files.Committer;
import org.muster.core.files.Syncer;

/**
 * Commits changes in groups, with one sync under way at a time. The changes that arrive during one
 * group form the next, so an idle disk delays nothing, and a slower disk makes larger groups. A
 * change that fails does not fail the rest of its group. Thread-safe.
 */
final class GroupCommitter implements Committer {
  /**
   * How long after one group has begun the next waits for more changes.
   *
   * @param urgent if any of them came through {@link #commit}
   */
  record Gaps(Duration urgent, Duration patient) {
    static final Gaps NONE = new Gaps(Duration.ZERO, Duration.ZERO);
  }

  private record Arrival(Commit.Step step, Consumer<Optional<IOException>> done) {}

  private record Written(Commit commit, Consumer<Optional<IOException>> done) {}

  private final Executor thread;
  private final Syncer syncer;
  private final Gaps gaps;
  private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();

  /** Has a permit while a change is waiting that came through {@link #commit}. */
  private final Semaphore urgent = new Semaphore(0);

  private long lastGroupAtNanos;

  /**
   * @param thread runs one task at a time
   */
  GroupCommitter(Executor thread, Syncer syncer, Gaps gaps) {
    this.thread = thread;
    this.syncer = syncer;
    this.gaps = gaps;
    lastGroupAtNanos = System.nanoTime() - gaps.patient().toNanos();
  }

  @Override
  public void commit(Commit.Step first, Consumer<Optional<IOException>> done) {
    arrivals.add(new Arrival(first, done));
    urgent.release();
    thread.execute(this::commitAll);
  }

  @Override
  public void commitSoon(Commit.Step first, Consumer<Optional<IOException>> done) {
    arrivals.add(new Arrival(first, done));
    thread.execute(this::commitAll);
  }

  private void commitAll() {
    List<Written> group = new ArrayList<>();
    while (!group.isEmpty() || !arrivals.isEmpty()) {
      if (group.isEmpty()) {
        awaitEndOfGap();
      }
      // Those that arrive during these writes must wait, or the sync might never begin.
      for (int left = arrivals.size(); left > 0; left--) {
        Arrival arrival = arrivals.remove();
        run(arrival.step(), arrival.done(), group);
      }
      group = syncAndGoOn(group);
    }
  }

  private void awaitEndOfGap() {
    var _ = Uninterruptibles.tryAcquireUninterruptibly(urgent, restOf(gaps.patient()));
    Uninterruptibles.sleepUninterruptibly(restOf(gaps.urgent()));
    urgent.drainPermits();
    lastGroupAtNanos = System.nanoTime();
  }

  private Duration restOf(Duration gap) {
    return gap.minusNanos(System.nanoTime() - lastGroupAtNanos);
  }

  /** Returns the changes that have written more. */
  private List<Written> syncAndGoOn(List<Written> group) {
    // A failed sync would succeed if it were repeated, so all who share a path share its outcome.
    Map<Path, Optional<IOException>> outcomes = new HashMap<>();
    syncTogether(group).forEach(path -> outcomes.put(path, Optional.empty()));
    List<Written> next = new ArrayList<>();
    for (Written written : group) {
      run(() -> goOn(written.commit(), outcomes), written.done(), next);
    }
    return next;
  }

  /** Returns the paths that need no sync of their own any more. */
  private Set<Path> syncTogether(List<Written> group) {
    try {
      Set<Path> paths = new LinkedHashSet<>();
      group.forEach(written -> paths.addAll(written.commit().unsynced()));
      return syncer.trySyncTogether(paths) ? paths : Set.of();
    } catch (RuntimeException | OutOfMemoryError failure) {
      // If this escaped, nobody in the group would hear its outcome, or ever save again.
      return Set.of();
    }
  }

  private Commit goOn(Commit commit, Map<Path, Optional<IOException>> outcomes) throws IOException {
    for (Path path : commit.unsynced()) {
      Optional<IOException> failure = outcomes.computeIfAbsent(path, this::sync);
      if (failure.isPresent()) {
        return commit.ifSyncFails().run(failure.get());
      }
    }
    return commit.onceSynced().run();
  }

  private Optional<IOException> sync(Path path) {
    try {
      syncer.sync(path);
      return Optional.empty();
    } catch (IOException failure) {
      return Optional.of(failure);
    } catch (RuntimeException | OutOfMemoryError failure) {
      // The change's fallback must still take back what it has written.
      return Optional.of(new IOException(failure));
    }
  }

  private static void run(
      Commit.Step step, Consumer<Optional<IOException>> done, List<Written> group) {
    Commit commit;
    try {
      commit = step.run();
    } catch (IOException failure) {
      done.accept(Optional.of(failure));
      return;
    } catch (RuntimeException | OutOfMemoryError failure) {
      // Whatever went wrong, this change's owner must be told, and the others must go on.
      done.accept(Optional.of(new IOException(failure)));
      return;
    }
    if (commit.isDone()) {
      done.accept(Optional.empty());
    } else {
      group.add(new Written(commit, done));
    }
  }
}
