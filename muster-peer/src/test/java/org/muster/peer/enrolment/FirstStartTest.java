package org.muster.peer.enrolment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirstStartTest {
  @TempDir Path temporary;

  @ParameterizedTest
  @CsvSource({
    "mv made marks, true",
    "mv made marks && chmod -R go= marks, true",
    "cp -R made marks, false",
    "cp -a made marks, false",
    "mkdir marks, false"
  })
  void onlyTheOriginalFileShowsAFirstStart(String command, boolean isOriginal) throws Exception {
    FirstStart.expect(temporary.resolve("made"));
    assumeThat(run("test $(stat -c %W made) -gt 0")).as("Birth times are kept").isZero();

    // The kernel's times advance in ticks of up to 10 ms.
    Thread.sleep(30);
    assertThat(run(command)).isZero();
    assertThat(FirstStart.hasOriginal(temporary.resolve("marks"))).isEqualTo(isOriginal);
  }

  private int run(String command) throws Exception {
    return new ProcessBuilder("sh", "-c", command).directory(temporary.toFile()).start().waitFor();
  }
}
