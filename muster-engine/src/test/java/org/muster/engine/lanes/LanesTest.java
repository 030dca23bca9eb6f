package org.muster.engine.lanes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Interruption;
import org.muster.core.runtime.ThreadPriority;

class LanesTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final AtomicInteger running = new AtomicInteger();
  private final AtomicInteger mostRunning = new AtomicInteger();

  /** Uses the processor until it is stopped or released. */
  private final class Spin implements Lanes.Work {
    final AtomicInteger starts = new AtomicInteger();
    final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    volatile boolean released;

    @Override
    public void run() {
      starts.incrementAndGet();
      mostRunning.accumulateAndGet(running.incrementAndGet(), Math::max);
      try {
        while (!released) {
          Interruption.check();
        }
        ended.complete(true);
      } finally {
        running.decrementAndGet();
      }
    }

    @Override
    public void shed() {
      ended.complete(false);
    }
  }

  /** Takes no notice of being cancelled, and ends when its future is completed. */
  private record Deaf(String asker, CompletableFuture<Boolean> started, CompletableFuture<?> end)
      implements Lanes.Work {
    Deaf(String asker, CompletableFuture<?> end) {
      this(asker, new CompletableFuture<>(), end);
    }

    @Override
    public void run() {
      started.complete(true);
      end.join();
    }

    @Override
    public void shed() {
      started.complete(false);
    }
  }

  /** Asks for memory, says how much it was given, and keeps that until its future is completed. */
  private record Greedy(long bytes, CompletableFuture<Long> given, CompletableFuture<?> end)
      implements Lanes.Work {
    Greedy(long bytes, CompletableFuture<?> end) {
      this(bytes, new CompletableFuture<>(), end);
    }

    @Override
    public void run() {
      JobMemory memory = JobMemory.current();
      given.complete(memory.growTo(bytes) ? memory.bytes() : 0);
      end.join();
    }

    @Override
    public void shed() {}
  }

  @Test
  void jobsThatNeedMuchMemoryWaitForOneAnotherAndOthersDoNotWaitForThem() {
    CompletableFuture<Boolean> over = CompletableFuture.completedFuture(true);
    Greedy first = new Greedy(300, new CompletableFuture<>());
    Greedy second = new Greedy(300, over);
    Greedy impossible = new Greedy(601, over);
    Greedy small = new Greedy(120, over);
    try (Lanes lanes = new Lanes("test", 1, 100, 0, 1_000)) {
      List.of(first, second, impossible, small).forEach(job -> lanes.submit(0, 0, job));

      assertThat(first.given).succeedsWithin(PATIENCE).isEqualTo(600L);
      assertThat(impossible.given).succeedsWithin(PATIENCE).isEqualTo(0L);
      assertThat(small.given).succeedsWithin(PATIENCE).isEqualTo(150L);
      assertThat(second.given).isNotDone();
      first.end.complete(null);
      assertThat(second.given).succeedsWithin(PATIENCE).isEqualTo(600L);
    }
  }

  @Test
  void aStuckJobIsNoticedAndHoldsUpOnlyItsAsker() {
    try (Lanes lanes = new Lanes("test", 1, 100, 0, Duration.ofMillis(100))) {
      Deaf stuck = new Deaf("mallory", new CompletableFuture<>());
      Cancellable job = lanes.submit(0, 0, stuck);
      assertThat(stuck.started).succeedsWithin(PATIENCE);
      assertThat(lanes.longestStuck()).isZero();

      job.cancel();
      Awaitility.await().atMost(PATIENCE).until(() -> lanes.longestStuck().isPositive());
      assertThat(runsFor("mallory", lanes)).succeedsWithin(PATIENCE).isEqualTo(false);
      assertThat(runsFor("alice", lanes)).succeedsWithin(PATIENCE).isEqualTo(true);

      stuck.end.complete(null);
      Awaitility.await().atMost(PATIENCE).until(() -> lanes.longestStuck().isZero());
      assertThat(runsFor("mallory", lanes)).succeedsWithin(PATIENCE).isEqualTo(true);
    }
  }

  private static CompletableFuture<Boolean> runsFor(String asker, Lanes lanes) {
    Deaf job = new Deaf(asker, CompletableFuture.completedFuture(null));
    lanes.submit(0, 0, job);
    return job.started;
  }

  @Test
  void aShortJobPassesManyLongOnesAndTheyAllFinishInTheEnd() {
    try (Lanes lanes = new Lanes("test", 1, 100, 0)) {
      List<Spin> longJobs = Stream.generate(Spin::new).limit(5).toList();
      longJobs.forEach(job -> lanes.submit(0, 0, job));

      assertThat(submitShort(lanes)).succeedsWithin(PATIENCE).isEqualTo(true);

      longJobs.forEach(job -> job.released = true);
      longJobs.forEach(job -> assertThat(job.ended).succeedsWithin(PATIENCE).isEqualTo(true));
      assertThat(longJobs.getFirst().starts).as("a job that found room").hasValue(1);
      assertThat(mostRunning).hasValueLessThanOrEqualTo(4);
    }
  }

  @Test
  void cancelledJobsStopAndDoNotStartAgainInAnyLane() {
    try (Lanes lanes = new Lanes("test", 1, 100, 0)) {
      List<Spin> longJobs = Stream.generate(Spin::new).limit(3).toList();
      List<Cancellable> handles = longJobs.stream().map(job -> lanes.submit(0, 0, job)).toList();
      assertThat(submitShort(lanes)).succeedsWithin(PATIENCE);

      handles.reversed().forEach(Cancellable::cancel);

      await().atMost(PATIENCE).during(Duration.ofMillis(200)).until(() -> running.get() == 0);
      assertThat(longJobs).noneMatch(job -> job.ended.isDone());
    }
  }

  @Test
  void aHeavyJobPassesAnEndlessOneAndKeepsItsPriority() {
    try (Lanes lanes = new Lanes("test", 1, 100, 0)) {
      lanes.submit(0, 0, new Spin());
      CompletableFuture<String> niceness = new CompletableFuture<>();
      lanes.submit(
          1,
          0,
          new Lanes.Work() {
            @Override
            public void run() {
              ThreadMXBean times = ManagementFactory.getThreadMXBean();
              long end = times.getCurrentThreadCpuTime() + Duration.ofSeconds(3).toNanos();
              while (times.getCurrentThreadCpuTime() < end) {
                Interruption.check();
              }
              niceness.complete(niceness());
            }

            @Override
            public void shed() {
              niceness.cancel(false);
            }
          });

      assertThat(niceness).succeedsWithin(PATIENCE).isEqualTo(niceness());
    }
  }

  @Test
  void aJobThatDeclaresItselfLongLeavesTheFirstLaneWithoutUsingItsTime() {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    try (Lanes lanes = new Lanes("test", 1, 100, 0)) {
      for (int i = 0; i < 3; i++) {
        lanes.submit(
            0,
            0,
            work(
                () -> {
                  Lanes.declareLong();
                  release.join();
                }));
      }
      assertThat(submitShort(lanes)).succeedsWithin(Duration.ofSeconds(20));
      release.complete(true);
    }
  }

  @Test
  void slicesRunOnTheAllowedCoresAtALowPriorityAndStopWithTheirJob() {
    List<Spin> slices = Stream.generate(Spin::new).limit(5).toList();
    CompletableFuture<String> niceness = new CompletableFuture<>();
    try (Lanes lanes = new Lanes("test", 4, 100, 0);
        ScanThreads threads = new ScanThreads(2)) {
      List<ScanThreads.Slice> all = new ArrayList<>(List.of(() -> niceness.complete(niceness())));
      slices.forEach(slice -> all.add(slice::run));
      Cancellable job = lanes.submit(0, 0, work(() -> threads.runAll(all)));
      await().atMost(PATIENCE).until(() -> running.get() == 2);
      job.cancel();
      await().atMost(PATIENCE).during(Duration.ofMillis(200)).until(() -> running.get() == 0);
      assertThat(mostRunning).hasValue(2);
      assertThat(niceness.join())
          .satisfiesAnyOf(
              text -> assertThat(text).isEmpty(),
              text -> assertThat(Integer.parseInt(text)).isGreaterThanOrEqualTo(15));
    }
  }

  @Test
  void anUrgentJobPassesTheRunningOnesAtTheProcesssOwnPriority() {
    try (Lanes lanes = new Lanes("test", 1, 100, 10)) {
      Deaf scan = new Deaf("", new CompletableFuture<>());
      lanes.submit(0, 0, scan);
      assertThat(scan.started).succeedsWithin(PATIENCE);

      CompletableFuture<String> niceness = new CompletableFuture<>();
      lanes.submit(1, 0, new Urgent(() -> niceness.complete(niceness())));

      assertThat(niceness).succeedsWithin(Duration.ofSeconds(20)).isEqualTo(niceness());
      scan.end.complete(null);
    }
  }

  @Test
  void urgentJobsDoNotWaitForOneThatHoldsTheirThread() {
    try (Lanes lanes = new Lanes("test", 1, 100, 10)) {
      Deaf merge = new Deaf("", new CompletableFuture<>());
      lanes.submit(0, 0, new Urgent(merge::run));
      assertThat(merge.started).succeedsWithin(PATIENCE);

      CompletableFuture<Boolean> lookUp = new CompletableFuture<>();
      lanes.submit(1, 0, new Urgent(() -> lookUp.complete(true)));

      assertThat(lookUp).succeedsWithin(Duration.ofSeconds(20));
      merge.end.complete(null);
    }
  }

  /** Each round ends with nothing left to wake a thread, so a lost waking would stop it. */
  @Test
  void everyJobRunsOnceWhateverTheMixOfUrgentLongAndCancelledOnes() throws InterruptedException {
    Random random = new Random(1);
    try (Lanes lanes = new Lanes("test", 2, 100, 0)) {
      for (int round = 0; round < 5_000; round++) {
        int jobs = 1 + random.nextInt(6);
        Semaphore runs = new Semaphore(0);
        for (int job = 0; job < jobs; job++) {
          boolean isLong = random.nextInt(4) == 0;
          Runnable body =
              () -> {
                if (isLong) {
                  Lanes.declareLong();
                }
                runs.release();
              };
          lanes.submit(
              random.nextInt(3), 0, random.nextBoolean() ? new Urgent(body) : work(body::run));
          if (random.nextInt(4) == 0) {
            lanes.submit(random.nextInt(3), 0, new Urgent(() -> {})).cancel();
          }
        }
        assertThat(runs.tryAcquire(jobs, 20, TimeUnit.SECONDS)).as("round %d", round).isTrue();
        assertThat(runs.availablePermits()).isZero();
      }
    }
  }

  @Test
  void threadsThatAWorkerStartsDoNotAddItsNicenessToTheirOwn() {
    CompletableFuture<String> byWorker = new CompletableFuture<>();
    CompletableFuture<String> byProcess = new CompletableFuture<>();
    try (Lanes lanes = new Lanes("test", 1, 100, 10);
        ScanThreads threads = new ScanThreads(1)) {
      lanes.submit(0, 0, work(() -> threads.runAll(List.of(() -> byWorker.complete(niceness())))));
      Thread.ofPlatform().start(ThreadPriority.lowered(15, () -> byProcess.complete(niceness())));

      assertThat(byWorker).succeedsWithin(PATIENCE).isEqualTo(byProcess.join());
    }
  }

  private record Urgent(Runnable body) implements Lanes.Work {
    @Override
    public void run() {
      body.run();
    }

    @Override
    public void shed() {}

    @Override
    public boolean isUrgent() {
      return true;
    }
  }

  private static Lanes.Work work(ScanThreads.Slice body) {
    return new Lanes.Work() {
      @Override
      public void run() {
        try {
          body.run();
        } catch (SQLException e) {
          throw new AssertionError(e);
        }
      }

      @Override
      public void shed() {}
    };
  }

  /** Of the calling thread. Empty on a system other than Linux. */
  private static String niceness() {
    try {
      String status = Files.readString(Path.of("/proc/thread-self/stat"));
      return Splitter.on(' ').splitToList(status.substring(status.lastIndexOf(')'))).get(17);
    } catch (IOException notLinux) {
      return "";
    }
  }

  private CompletableFuture<Boolean> submitShort(Lanes lanes) {
    Spin job = new Spin();
    job.released = true;
    lanes.submit(1, 0, job);
    return job.ended;
  }
}
