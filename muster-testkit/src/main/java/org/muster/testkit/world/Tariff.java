package org.muster.testkit.world;

import java.util.function.ToDoubleFunction;

/**
 * What a {@link TimedMachine} charges for each thing that a process does. Times are milliseconds of
 * a core of the usual speed, except where said.
 *
 * @param waking of a loop that has slept, and so finds the processor's caches cold
 * @param callback each time that the loop runs a task, a timer or a frame's handler
 * @param frames what the process pays to send a frame, and again to receive one
 * @param kernel what the machine's network pays for the same, outside the process
 * @param handshake at each end of a new connection
 * @param offload for each piece of work that leaves the loop
 * @param sync the processor time of one sync
 * @param syncWait how long a sync usually takes by the clock
 * @param computing what {@code Loop.compute} costs, by the class that calls it
 */
public record Tariff(
    double waking,
    double callback,
    Transfer frames,
    Transfer kernel,
    double handshake,
    double offload,
    double sync,
    double syncWait,
    ToDoubleFunction<Class<?>> computing) {

  public static final Tariff FREE =
      new Tariff(0, 0, new Transfer(0, 0), new Transfer(0, 0), 0, 0, 0, 0, _ -> 0);

  /** The cost of moving a frame. */
  public record Transfer(double millisPerFrame, double nanosPerByte) {
    double millis(int frames, long bytes) {
      return frames * millisPerFrame + bytes * nanosPerByte / 1e6;
    }
  }
}
