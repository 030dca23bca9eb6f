package org.muster.runtime.files;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.files.Commit;

class GroupCommitterTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final CountedSyncs disk = new CountedSyncs(1);
  private final GroupCommitter committer =
      new GroupCommitter(tasks::add, disk, GroupCommitter.Gaps.NONE);
  private final List<String> saved = new ArrayList<>();
  private final List<String> failed = new ArrayList<>();
  private int begun;

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 100})
  void aSlowerDiskMakesLargerGroupsAndFewerSyncs(int arrivalsDuringASync) {
    disk.duringSync =
        () -> {
          for (int arrival = 0; arrival < arrivalsDuringASync && begun < 1_000; arrival++) {
            write("file-" + begun++);
          }
        };
    write("first");
    runTasks();

    assertThat(saved).hasSize(1 + 1_000);
    assertThat(disk.syncs).hasSize(1 + 1_000 / arrivalsDuringASync);
  }

  @Test
  void aChangeThatArrivesDuringASyncOfItsFileWaitsForTheNext() {
    write("file");
    disk.duringSync =
        () -> {
          assertThat(saved).hasSize(disk.syncs.size() - 1);
          if (disk.syncs.size() == 1) {
            write("file");
          }
        };
    runTasks();

    assertThat(saved).hasSize(2);
    assertThat(disk.syncs).hasSize(2);
  }

  @Test
  void aChangeThatFailsDoesNotFailItsGroup() {
    commit(
        "full",
        () -> {
          throw new IOException("No space left on device");
        });
    commit(
        "buggy",
        () -> {
          throw new IllegalStateException("expected by the test");
        });
    disk.failing.add(Path.of("broken"));
    write("broken");
    write("sound");
    runTasks();

    assertThat(failed).containsExactly("full", "buggy", "broken");
    assertThat(saved).containsExactly("sound");
  }

  @Test
  void aFailedSyncFailsEveryChangeThatNeededIt() {
    disk.failing.add(Path.of("folder"));
    write("folder");
    write("folder");
    runTasks();

    assertThat(failed).hasSize(2);
  }

  @Test
  void aSyncThatRunsOutOfMemoryFailsThroughTheFallbacksAndStrandsNobody() {
    List<String> takenBack = new ArrayList<>();
    disk.duringSync =
        () -> {
          throw new OutOfMemoryError("expected by the test");
        };
    for (String file : List.of("a", "b")) {
      Commit.Fallback takeBack =
          failure -> {
            takenBack.add(file);
            throw failure;
          };
      commit(file, () -> new Commit(List.of(Path.of(file)), () -> Commit.DONE, takeBack));
    }
    runTasks();

    assertThat(failed).containsExactly("a", "b").isEqualTo(takenBack);
  }

  @Test
  void laterStepsShareTheirSyncsToo() {
    for (String site : List.of("a", "b")) {
      commit(site, () -> new Commit(List.of(Path.of(site, "draft")), () -> syncOf(site)));
    }
    runTasks();

    assertThat(saved).hasSize(2);
    assertThat(disk.syncs)
        .containsExactly(
            Set.of(Path.of("a/draft"), Path.of("b/draft")), Set.of(Path.of("a"), Path.of("b")));
  }

  @Test
  void aFileSystemThatHangsHoldsUpNoOtherOne(@TempDir Path folder) throws Exception {
    CompletableFuture<Commit> hanging = new CompletableFuture<>();
    CompletableFuture<Optional<IOException>> neighbour = new CompletableFuture<>();
    try (Volumes volumes = new Volumes(2)) {
      assertThat(volumes.of(folder.resolve("a"))).isSameAs(volumes.of(folder.resolve("b")));
      volumes.of(Path.of("/proc")).committer().commit(hanging::join, _ -> {});

      volumes.of(folder).committer().commit(() -> syncOf(folder.toString()), neighbour::complete);

      assertThat(neighbour.get(60, SECONDS)).isEmpty();
      hanging.complete(Commit.DONE);
    }
  }

  @Test
  void withinTheGapSavesWaitForOneAnotherAndAnUrgentChangeTakesThemAlong() throws Exception {
    BlockingQueue<String> ended = new LinkedBlockingQueue<>();
    GroupCommitter gapped =
        new GroupCommitter(
            Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory()),
            disk,
            new GroupCommitter.Gaps(Duration.ZERO, Duration.ofDays(1)));
    gapped.commitSoon(() -> syncOf("first"), _ -> ended.add("first"));
    assertThat(ended.poll(60, SECONDS)).isEqualTo("first");

    gapped.commitSoon(() -> syncOf("note"), _ -> ended.add("note"));
    assertThat(ended.poll(100, MILLISECONDS)).isNull();
    gapped.commit(() -> syncOf("audit"), _ -> ended.add("audit"));

    assertThat(ended.poll(60, SECONDS)).isEqualTo("note");
    assertThat(ended.poll(60, SECONDS)).isEqualTo("audit");
    assertThat(disk.syncs).hasSize(2);
  }

  private static Commit syncOf(String file) {
    return new Commit(List.of(Path.of(file)), () -> Commit.DONE);
  }

  private void write(String file) {
    commit(file, () -> syncOf(file));
  }

  private void commit(String name, Commit.Step step) {
    committer.commit(step, failure -> (failure.isEmpty() ? saved : failed).add(name));
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
