package org.muster.ingest.sources;

import static java.util.concurrent.Executors.newSingleThreadExecutor;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No file drops out of sight while logrotate is at work on it. */
class RotationsTest {
  @TempDir Path folder;
  @AutoClose private final ExecutorService logrotate = newSingleThreadExecutor();

  @Test
  void aListHasEveryFileThoughTheyAreBeingRenumbered() throws Exception {
    Rotations rotations =
        new Rotations(folder.resolve("fw.log"), new SourceIndex(System::nanoTime));
    for (int number = 1; number <= 20; number++) {
      Files.writeString(rotation(number), "old " + number + "\n");
    }
    Future<?> renumbering = logrotate.submit(() -> renumber(20, 80));
    do {
      assertThat(rotations.list())
          .map(file -> file.start().firstLine())
          .filteredOn(line -> line.startsWith("old"))
          .hasSize(20)
          .doesNotHaveDuplicates();
    } while (!renumbering.isDone());
    renumbering.get();
  }

  private int renumber(int files, int until) throws IOException {
    for (int highest = files; highest < until; highest++) {
      for (int number = highest; number > 0; number--) {
        Files.move(rotation(number), rotation(number + 1));
      }
      Files.writeString(rotation(1), "new " + highest + "\n");
    }
    return until;
  }

  private Path rotation(int number) {
    return folder.resolve("fw.log." + number);
  }
}
