package org.muster.runtime.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskWatchTest {
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private final List<Boolean> told = new ArrayList<>();
  @AutoClose private DiskWatch watch;
  @TempDir Path folder;

  @BeforeEach
  void start() {
    watch =
        new DiskWatch(
            folder,
            (step, done) ->
                waiting.add(
                    () -> {
                      try {
                        step.run().finishAlone();
                        done.accept(Optional.empty());
                      } catch (IOException failure) {
                        done.accept(Optional.of(failure));
                      }
                    }));
    var _ = watch.listen(() -> told.add(watch.isStalled()));
  }

  @Test
  void aStallIsToldOnceAndQueuesOneProbe() {
    look(100);
    assertThat(waiting).hasSize(1);
    waiting.remove().run();

    assertThat(told).containsExactly(true, false);
  }

  @Test
  void aSlowDiskIsNotStalledAndKeepsNoFile() {
    for (int probe = 0; probe < 2 * DiskWatch.PROBES_PER_WRITE; probe++) {
      look(DiskWatch.LOOKS_UNTIL_STALLED);
      waiting.remove().run();
    }

    assertThat(told).isEmpty();
    assertThat(folder).isEmptyDirectory();
  }

  private void look(int times) {
    for (int look = 0; look < times; look++) {
      watch.look();
    }
  }
}
