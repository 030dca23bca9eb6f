package org.muster.peer.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.muster.peer.warming.HeapPages;
import org.muster.peer.warming.Precompiler;
import org.muster.peer.warming.SpareTime;

/**
 * Decides when a process warms its JVM up. That takes nothing from a peer which is joining, nor
 * from the questions on its machine. See journal/cheap-starts.md.
 */
final class Warming {
  private static final Duration REHEARSAL_TIME = Duration.ofSeconds(5);

  /** A busy pact has given a peer a question by then. */
  private static final Duration QUIET_TIME = Duration.ofSeconds(2);

  /** A pact that takes longer is itself just starting. */
  private static final Duration LONGEST_JOINING = Duration.ofSeconds(20);

  /** With a third of a core, compiling takes a minute and a half. */
  private static final Duration LONGEST_UNREADY = Duration.ofMinutes(2);

  /** Counts the plans that the peers have run, once they have started. */
  private final CompletableFuture<LongSupplier> plans = new CompletableFuture<>();

  /** Completes when the peers have been members for long enough to be asked, or are leaving. */
  private final CompletableFuture<Boolean> couldBeAsked = new CompletableFuture<>();

  private final CompletableFuture<Boolean> warm = new CompletableFuture<>();
  private volatile boolean isFirstStart;
  private volatile boolean leaving;
  private CompletableFuture<?> rehearsal = CompletableFuture.completedFuture(null);

  /**
   * @param isFirstStart the site has no logs that an answer could lack, and its pact may be just
   *     starting too
   */
  void begin(SharedResources resources, Path scratchFolder, boolean isFirstStart) {
    this.isFirstStart = isFirstStart;
    Optional<Precompiler> precompiler = Precompiler.ofThisProcess();
    if (isFirstStart && precompiler.isPresent()) {
      // Beside threads that initialise the same classes in another order, this could deadlock.
      precompiler.get().initialiseClasses();
    } else {
      warm.complete(true);
    }
    if (precompiler.isPresent() || HeapPages.areSetAside()) {
      Thread.ofPlatform().name("warming").daemon().start(() -> warmInSpareTime(precompiler));
    }
    // Nothing waits for this. Joining is mostly waiting for others, so the two go on together.
    // After a restart, real questions warm a peer as well as a rehearsal does.
    rehearsal =
        CompletableFuture.runAsync(
            () -> {
              if (isFirstStart || isUnasked()) {
                Rehearsal.run(resources, scratchFolder, REHEARSAL_TIME, this::isUnasked);
              }
            },
            Thread.ofPlatform().name("rehearsal").daemon()::start);
  }

  private void warmInSpareTime(Optional<Precompiler> precompiler) {
    SpareTime pause = new SpareTime(new AtWork(plans.join()));
    if (HeapPages.areSetAside()) {
      HeapPages.take(pause);
    }
    precompiler.ifPresent(present -> present.compile(pause));
    warm.complete(true);
  }

  void peersStarted(LongSupplier plansRun, CompletableFuture<?> joined) {
    plans.complete(plansRun);
    var _ = couldBeAsked.completeOnTimeout(true, LONGEST_JOINING.toMillis(), MILLISECONDS);
    var _ =
        joined.thenRun(
            () -> {
              var _ = couldBeAsked.completeOnTimeout(true, QUIET_TIME.toMillis(), MILLISECONDS);
              var _ = warm.completeOnTimeout(false, LONGEST_UNREADY.toMillis(), MILLISECONDS);
            });
  }

  boolean isFirstStart() {
    return isFirstStart;
  }

  /** A new site that nobody asks can finish compiling before it says that it is ready. */
  boolean isWarmOrNeeded() {
    return warm.isDone() || plansRun() > 0;
  }

  /** Completes when the rehearsal has left nothing behind. */
  CompletableFuture<?> stop() {
    leaving = true;
    couldBeAsked.complete(false);
    return rehearsal;
  }

  private boolean isUnasked() {
    return couldBeAsked.join() && !leaving && plansRun() == 0;
  }

  /** Whether the peers have lately run a plan, or have had no time to be given one. */
  private final class AtWork implements BooleanSupplier {
    private final LongSupplier plansRun;
    private long plansSeen;
    private long untilNanos = System.nanoTime();

    AtWork(LongSupplier plansRun) {
      this.plansRun = plansRun;
    }

    @Override
    public boolean getAsBoolean() {
      long run = plansRun.getAsLong();
      if (run != plansSeen) {
        plansSeen = run;
        untilNanos = System.nanoTime() + QUIET_TIME.toNanos();
      }
      return !couldBeAsked.isDone() || System.nanoTime() - untilNanos < 0;
    }
  }

  private long plansRun() {
    return plans.getNow(() -> 0).getAsLong();
  }
}
