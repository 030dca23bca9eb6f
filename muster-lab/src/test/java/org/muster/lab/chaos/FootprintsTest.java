package org.muster.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FootprintsTest {
  @Test
  void theHistoryOfAnswersCountsAsALeakOnlyBeyondItsCeiling(@TempDir Path state)
      throws IOException {
    Path history = Files.createDirectory(state.resolve("answer-history"));
    long atFirst = Footprints.filesUnder(state.toFile());
    for (int page = 0; page < 51; page++) {
      Files.createFile(history.resolve("page-" + page));
    }
    assertThat(Footprints.filesUnder(state.toFile())).isEqualTo(atFirst);

    Files.createFile(history.resolve("one-too-many"));
    Files.createFile(state.resolve("stray"));
    assertThat(Footprints.filesUnder(state.toFile())).isEqualTo(atFirst + 2);
  }
}
