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
 * Decides when a process warms its JVM up. That takes nothing from a peer which is coming back, nor
 * from the questions on its machine. See journal/cheap-starts.md.
 */
final class Warming {
  private static final Duration REHEARSAL_TIME = Duration.ofSeconds(5);
  private static final Duration QUIET_TIME = Duration.ofSeconds(2);

  /**
   * By then a peer that has come back to a busy pact has been given questions, and so knows to give
   * way.
   */
  private static final Duration LONGEST_JOINING = Duration.ofSeconds(20);

  /** Counts the plans that the peers have run, once they have started. */
  private final CompletableFuture<LongSupplier> plans = new CompletableFuture<>();

  private final CompletableFuture<Boolean> hadTimeToJoin = new CompletableFuture<>();
  private volatile boolean leaving;
  private CompletableFuture<?> rehearsal = CompletableFuture.completedFuture(null);

  /**
   * @param isFirstStart the site has no logs that an answer could lack, and its pact may be just
   *     starting too
   */
  void begin(SharedResources resources, Path scratchFolder, boolean isFirstStart) {
    Optional<Precompiler> precompiler = Precompiler.ofThisProcess();
    if (isFirstStart) {
      // Beside threads that initialise the same classes in another order, this could deadlock.
      precompiler.ifPresent(Precompiler::initialiseClasses);
    }
    if (precompiler.isPresent() || HeapPages.areSetAside()) {
      Thread.ofPlatform().name("warming").daemon().start(() -> warm(precompiler, isFirstStart));
    }
    // Nothing waits for this. Joining is mostly waiting for others, so the two go on together.
    rehearsal =
        CompletableFuture.runAsync(
            () -> {
              if (isFirstStart || isUnaskedInSpareTime()) {
                Rehearsal.run(resources, scratchFolder, REHEARSAL_TIME, this::isUnasked);
              }
            },
            Thread.ofPlatform().name("rehearsal").daemon()::start);
  }

  /** Real questions warm a peer as well as a rehearsal does. */
  private boolean isUnaskedInSpareTime() {
    if (isUnasked()) {
      BooleanSupplier atWork = new AtWork(LONGEST_JOINING);
      new SpareTime(() -> isUnasked() && atWork.getAsBoolean()).run();
    }
    return isUnasked();
  }

  private void warm(Optional<Precompiler> precompiler, boolean isFirstStart) {
    if (!isFirstStart) {
      plans.join();
    }
    SpareTime pause = new SpareTime(new AtWork(isFirstStart ? Duration.ZERO : LONGEST_JOINING));
    if (HeapPages.areSetAside()) {
      HeapPages.take(pause);
    }
    precompiler.ifPresent(present -> present.compile(pause));
  }

  void peersStarted(LongSupplier plansRun) {
    plans.complete(plansRun);
    var _ = hadTimeToJoin.completeOnTimeout(true, QUIET_TIME.toMillis(), MILLISECONDS);
  }

  /** Completes when the rehearsal has left nothing behind. */
  CompletableFuture<?> stop() {
    leaving = true;
    hadTimeToJoin.complete(false);
    return rehearsal;
  }

  private boolean isUnasked() {
    return hadTimeToJoin.join() && !leaving && plansRun() == 0;
  }

  /** Whether the peers have lately run a plan, or have had no time to be given one. */
  private final class AtWork implements BooleanSupplier {
    private long plansSeen;
    private long untilNanos;

    AtWork(Duration atLeast) {
      untilNanos = System.nanoTime() + atLeast.toNanos();
    }

    @Override
    public boolean getAsBoolean() {
      long run = plansRun();
      if (run != plansSeen) {
        plansSeen = run;
        untilNanos = System.nanoTime() + QUIET_TIME.toNanos();
      }
      return System.nanoTime() - untilNanos < 0;
    }
  }

  private long plansRun() {
    return plans.getNow(() -> 0).getAsLong();
  }
}
