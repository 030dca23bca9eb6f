package org.muster.core.runtime;

import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.muster.core.memory.HeapAlarm;
import org.muster.core.memory.NoRoomException;

/**
 * Lets another thread, or the {@link HeapAlarm}, stop one piece of work.
 *
 * <p>The work finds its interruption through its thread, so any loop whose length depends on a
 * query can call {@link #check} without being handed anything. {@link Thread#interrupt} is not used
 * for this, because it would also close any file channel that the thread is reading.
 */
public final class Interruption {
  private static final ScopedValue<Interruption> CURRENT = ScopedValue.newInstance();

  /** Some loops check at every row, and a look at the heap reads the clock. */
  private static final int CHECKS_FOR_A_LOOK = 8;

  /** A registration made by {@link #watch}. Closing it removes the registration. */
  public interface Watch extends AutoCloseable {
    @Override
    void close();
  }

  private final HeapAlarm alarm;
  private final int ringsAtStart;
  private volatile boolean requested;
  private @Nullable Runnable stopNativeCall;

  /** Only the working thread touches it. */
  private int checks;

  public Interruption() {
    this(HeapAlarm.OF_THIS_PROCESS);
  }

  Interruption(HeapAlarm alarm) {
    this.alarm = alarm;
    ringsAtStart = alarm.rings();
  }

  /** Runs work that this interruption can stop, on the calling thread. */
  public void run(Runnable work) {
    ScopedValue.where(CURRENT, this).run(work);
  }

  /** Works like {@link #run}, for work that has a result. */
  public <T, X extends Throwable> T call(ScopedValue.CallableOp<T, X> work) throws X {
    return ScopedValue.where(CURRENT, this).call(work);
  }

  /**
   * Asks the work to stop. Native code may miss a request that comes just as it starts, so callers
   * repeat this until the work has ended.
   */
  public synchronized void request() {
    requested = true;
    if (stopNativeCall != null) {
      stopNativeCall.run();
    }
  }

  /**
   * Throws {@link CancellationException} if the calling thread's work has been asked to stop, and
   * {@link NoRoomException} if the heap has been nearly full since that work began.
   */
  public static void check() {
    if (CURRENT.isBound()) {
      CURRENT.get().throwIfStopped();
    }
  }

  private void throwIfStopped() {
    if (requested) {
      throw new CancellationException();
    }
    if (++checks % CHECKS_FOR_A_LOOK == 0) {
      alarm.look();
    }
    if (alarm.rings() != ringsAtStart) {
      throw new NoRoomException(
          "This peer's memory is nearly full. Ask again soon, simplify the question, or ask another peer.");
    }
  }

  /**
   * Says how to stop a call into native code, which cannot call {@link #check}. The action is never
   * run once the watch is closed, so it cannot stop later work on the same connection.
   */
  public static Watch watch(Runnable stop) {
    check();
    if (!CURRENT.isBound()) {
      return () -> {};
    }
    Interruption current = CURRENT.get();
    current.setStopNativeCall(stop);
    return () -> current.setStopNativeCall(null);
  }

  private synchronized void setStopNativeCall(@Nullable Runnable stop) {
    stopNativeCall = stop;
  }
}
