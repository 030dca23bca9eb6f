package org.muster.peer.warming;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.muster.engine.lanes.Cores;

/**
 * Holds back work that can wait, while questions may need the processors. One thread runs this
 * before each small step of such work.
 *
 * <p>A low priority would not do. The compilers take locks that every thread needs, and the
 * collector waits for them, so they must either run at once or not be asked.
 */
public final class SpareTime implements Runnable {
  /** With the rest, that is a sixth of a core, which leaves room under a small quota too. */
  private static final Duration TURN = Duration.ofMillis(50);

  private static final Duration REST = Duration.ofMillis(250);

  /** Cores that are any busier already make threads queue. */
  private static final double LEAST_IDLE_SHARE = 0.15;

  private final BooleanSupplier isAtWork;
  private final BooleanSupplier rest;
  private final Stopwatch turn = Stopwatch.createUnstarted();

  /**
   * @param isAtWork whether questions have lately come, or may be about to
   */
  public SpareTime(BooleanSupplier isAtWork) {
    this(isAtWork, () -> idleShareDuringARest() >= LEAST_IDLE_SHARE);
  }

  /**
   * @param rest waits a little, and tells whether the machine had time to spare meanwhile
   */
  SpareTime(BooleanSupplier isAtWork, BooleanSupplier rest) {
    this.isAtWork = isAtWork;
    this.rest = rest;
  }

  @Override
  public void run() {
    boolean hasTurn = turn.isRunning() && turn.elapsed().compareTo(TURN) < 0;
    while (!hasTurn) {
      hasTurn = !isAtWork.getAsBoolean() || rest.getAsBoolean();
      turn.reset().start();
    }
  }

  /** Zero where the system does not say. */
  private static double idleShareDuringARest() {
    try {
      List<Integer> cores = Cores.allowed();
      double before = Cores.idleSeconds(cores);
      long began = System.nanoTime();
      Uninterruptibles.sleepUninterruptibly(REST);
      return (Cores.idleSeconds(cores) - before) * 1e9 / (System.nanoTime() - began) / cores.size();
    } catch (IOException notLinux) {
      Uninterruptibles.sleepUninterruptibly(REST);
      return 0;
    }
  }
}
