package org.muster.lab.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.lab.testpact.Launcher;

class DemoIT {
  @Test
  void tellsItsStoryAndLeavesNothingBehind(@TempDir Path temporary) throws Exception {
    Launcher.Result demo =
        Launcher.muster(
            Map.of("MUSTER_JAVA_OPTIONS", "-Djava.io.tmpdir=" + temporary), "demo", "--sites=12");

    assertThat(demo.err()).isEmpty();
    assertThat(demo.exit()).isZero();
    assertThat(demo.out())
        .containsPattern("(?m)^[0-9.]+/24 +[0-9]+ +[0-9]+$")
        .containsPattern("(?m)^site-0000 +198.51.100.40 +e[0-9a-f:]+ +inbound +true ")
        .contains("declined by the rule disclosed_rows")
        .containsPattern("site-0011 +MISSING")
        .containsSubsequence(
            "covers 12 of 12 sites", "insists on every site", "Refused.", "byte for byte");
    assertThat(Launcher.processesNaming(temporary.toString())).isEmpty();
    assertThat(temporary).isDirectoryNotContaining("glob:**/muster-demo-*");
  }
}
