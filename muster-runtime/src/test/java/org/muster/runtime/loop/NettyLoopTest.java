package org.muster.runtime.loop;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.muster.core.runtime.Scope;

class NettyLoopTest {
  private final EventLoops loops = new EventLoops(1);
  private final NettyLoop loop = loops.newLoop();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @AfterEach
  void stop() {
    loops.close();
  }

  @Test
  void goesOnAfterACallbackThrowsAndSkipsACancelledTimer() throws Exception {
    loop.execute(
        () -> {
          loop.schedule(0, () -> events.add("cancelled")).cancel();
          loop.schedule(5, () -> events.add("timer"));
          throw new IllegalStateException("expected by the test");
        });
    assertThat(events.poll(60, SECONDS)).isEqualTo("timer");
    assertThat(loop.failedCallbacks()).isOne();
  }

  @Test
  void randomNumbersDoNotRepeatWhenMoreAreDrawn() {
    assertThat(loop.random().longs(1_000).distinct()).hasSize(1_000);
  }

  @Test
  void aTimerThatThrowsPutsThePeersStateInDoubt() throws Exception {
    Runnable failing =
        () -> {
          throw new IllegalStateException("expected by the test");
        };
    assertThat(loops.inDoubtFor()).isZero();

    loop.schedule(0, failing);
    loop.schedule(5, () -> events.add("timer"));
    assertThat(events.poll(60, SECONDS)).isEqualTo("timer");
    assertThat(loops.inDoubtFor()).isPositive();
  }

  @Test
  void aMessageThatWasHalfHandledIsUndoneOrLeadsToARestart() {
    loop.run(
        () -> {
          events.add("half of a change");
          throw new IllegalStateException("expected by the test");
        });
    assertThat(events.isEmpty() || loops.inDoubtFor().isPositive()).isTrue();
  }

  @Test
  void cancelledWorkHoldsNothingWhileItWaitsForAHungDisk() {
    CompletableFuture<Boolean> disk = new CompletableFuture<>();
    try {
      for (int thread = 0; thread < 16; thread++) {
        loop.offload(disk::join, _ -> {});
      }
      Scope call = new Scope();
      WeakReference<byte[]> copy = offloadWithBytes(call);
      call.cancel();

      System.gc();
      assertThat(copy.get()).isNull();
    } finally {
      disk.complete(true);
    }
  }

  private WeakReference<byte[]> offloadWithBytes(Scope call) {
    byte[] bytes = new byte[100];
    loop.offload(call, () -> bytes.length, _ -> events.add("done with " + bytes.length));
    return new WeakReference<>(bytes);
  }

  @Test
  void offloadedWorkRunsElsewhereAndEndsOnTheLoop() throws Exception {
    loop.offload(
        loop.eventLoop()::inEventLoop,
        workedOnLoop -> events.add(workedOnLoop + " " + loop.eventLoop().inEventLoop()));
    assertThat(events.poll(60, SECONDS)).isEqualTo("false true");
  }

  @Test
  void computingGoesOnWhileEveryThreadForTheDiskIsStalled() throws Exception {
    CompletableFuture<String> disk = new CompletableFuture<>();
    for (int write = 0; write < 100; write++) {
      loop.offload(disk::join, events::add);
    }
    loop.compute(() -> "computed", events::add);

    assertThat(events.poll(60, SECONDS)).isEqualTo("computed");
    disk.complete("written");
  }

  @Test
  void closingOnePeerLeavesItsNeighbourRunning() throws Exception {
    loop.close();
    loop.execute(() -> events.add("closed"));
    loops.newLoop().execute(() -> events.add("neighbour"));
    assertThat(events.poll(60, SECONDS)).isEqualTo("neighbour");
  }
}
