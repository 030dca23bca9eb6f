package org.muster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unpacks the archive that sites install, and checks that it has no test machinery. */
class ReleaseIT {
  @TempDir static Path folder;

  @BeforeAll
  static void unpack() throws IOException, InterruptedException {
    String script = "tar -xzf \"$(scripts/release \"$0\")\" -C \"$0\" --strip-components=1";
    assertThat(new ProcessBuilder("bash", "-ec", script, folder.toString()).start().waitFor())
        .isZero();
  }

  @Test
  void noJarHasAClassOfTheLabOrTheTestKit() throws IOException {
    List<String> entries = new ArrayList<>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path jar : files.filter(file -> file.toString().endsWith(".jar")).toList()) {
        try (ZipFile zip = new ZipFile(jar.toFile())) {
          zip.stream().forEach(entry -> entries.add(entry.getName()));
        }
      }
    }
    assertThat(entries).contains("org/muster/cli/Main.class");
    assertThat(entries.stream().filter(name -> name.matches("org/muster/(lab|testkit)/.*")))
        .isEmpty();
  }

  @Test
  void theProgramHasNoCommandForTesting() throws IOException, InterruptedException {
    assertThat(run("peer", "--help")).isZero();
    for (String command : List.of("cluster", "bench", "chaos", "simulate", "demo", "test-peer")) {
      assertThat(run(command, "--dir", "x")).as(command).isEqualTo(2);
      assertThat(Files.readString(folder.resolve("output"))).contains("Unmatched argument");
    }
  }

  private static int run(String... arguments) throws IOException, InterruptedException {
    ProcessBuilder program = new ProcessBuilder(folder.resolve("muster").toString());
    program.command().addAll(List.of(arguments));
    program.environment().remove("MUSTER_BUILD");
    return program
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("output").toFile())
        .start()
        .waitFor();
  }
}
