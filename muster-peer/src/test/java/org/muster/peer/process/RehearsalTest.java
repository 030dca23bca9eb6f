package org.muster.peer.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearsalTest {
  @Test
  void findsRowsDespiteWhatAKilledProcessLeftAndLeavesNothing(@TempDir Path folder)
      throws IOException {
    Path scratch = Files.writeString(folder.resolve("rehearsal"), "not a store");
    try (SharedResources resources = new SharedResources(1, 1, folder.resolve("spill"))) {
      assertThat(Rehearsal.run(resources, scratch, Duration.ofDays(1)))
          .hasSameSizeAs(Rehearsal.questions())
          .allSatisfy(rows -> assertThat(rows.toStringUtf8()).startsWith("[["));
    }
    assertThat(scratch).doesNotExist();
  }

  @Test
  void aFailureStopsNothing(@TempDir Path folder) throws IOException {
    Path underAFile = Files.createFile(folder.resolve("file")).resolve("rehearsal");
    try (SharedResources resources = new SharedResources(1, 1, folder.resolve("spill"))) {
      assertThat(Rehearsal.run(resources, underAFile, Duration.ofDays(1))).isEmpty();
    }
  }
}
