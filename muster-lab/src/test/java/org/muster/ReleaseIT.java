package org.muster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.lab.fleet.Hosts;

/** Unpacks the archive that sites install, and checks that it has no test machinery. */
class ReleaseIT {
  @TempDir static Path folder;

  @BeforeAll
  static void unpack() throws IOException, InterruptedException {
    String script =
        "tar -xzf \"$(scripts/release --tarball \"$0\")\" -C \"$0\" --strip-components=1";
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
  void theProgramRunsOnItsOwnJavaAndKnowsItsVersion() throws IOException, InterruptedException {
    assertThat(run(Map.of("MUSTER_JAVA_OPTIONS", "-XshowSettings:properties"), "--version"))
        .isZero();

    assertThat(folder.resolve("output"))
        .content()
        .contains("java.home = " + folder.toRealPath().resolve("runtime"))
        .containsPattern("(?m)^Muster \\d+\\.\\d+\\.\\d+(-dev.*)?$");
  }

  @Test
  void theManualAndTheCompletionKnowTheCommands() throws IOException {
    try (InputStream manual =
        new GZIPInputStream(Files.newInputStream(folder.resolve("share/man/man1/muster.1.gz")))) {
      assertThat(manual)
          .asString(UTF_8)
          .contains(".SS muster steward amend", ".SS muster backup", "silent\\-for");
    }
    assertThat(folder.resolve("share/bash-completion/completions/muster"))
        .content()
        .contains("--silent-for")
        .doesNotContain("chaos");
  }

  @Test
  void noLinkOfTheGuidesLeadsOutOfTheRelease() throws IOException {
    assertThat(Links.brokenIn(folder.resolve("share/doc/muster"))).isEmpty();
  }

  @Test
  void theProgramHasNoCommandForTesting() throws IOException, InterruptedException {
    assertThat(run("peer", "--help")).isZero();
    for (String command : List.of("cluster", "bench", "chaos", "simulate", "demo", "test-peer")) {
      assertThat(run(command, "--dir", "x")).as(command).isEqualTo(2);
      assertThat(Files.readString(folder.resolve("output"))).contains("Unmatched argument");
    }
  }

  @Test
  void aPeerOfThePreparedProgramStartsWithItsCacheAndWithWhatItIsGiven()
      throws IOException, InterruptedException {
    assertThat(run("prepare")).isZero();

    // With this mode the JVM fails unless it can use the cache.
    Map<String, String> given =
        Map.of(
            "MUSTER_CPUS",
            "0.5",
            "MUSTER_MEMORY",
            "2g",
            "MUSTER_JAVA_OPTIONS",
            "-XX:AOTMode=on -XX:+DisplayVMOutput -XX:+PrintCommandLineFlags");
    assertThat(run(given, "peer", "--help")).isZero();
    assertThat(folder.resolve("output"))
        .content()
        .contains("muster.jar.aot", "-XX:MaxHeapSize=1073741824")
        .contains("lib/recorded.json", "1 compiler directives added");
    assertThat(run(Map.of("MUSTER_MEMORY", "lots"), "peer", "--help")).isEqualTo(2);

    Process peer = startLonePeer();
    try {
      await()
          .atMost(Duration.ofMinutes(3))
          .untilAsserted(
              () ->
                  assertThat(folder.resolve("output"))
                      .content()
                      .containsPattern("Compiled \\d{5} methods ahead")
                      .contains("listens to peers"));
    } finally {
      peer.destroyForcibly().waitFor();
    }
  }

  private static Process startLonePeer() throws IOException {
    String script =
        """
        unset MUSTER_BUILD
        ./muster steward init ada
        ./muster site init lone --name lone --kind isp --region eu --networks 10.0.0.0/8 \\
          --address "$0:7400" --api "$0:8400" --sql "$0:5400"
        ./muster pact found example --signatures 1 --founder lone/lone.site --steward ada.steward
        cp charter lone
        MUSTER_CPUS=0.5 MUSTER_MEMORY=1g exec ./muster peer lone/muster.toml""";
    return new ProcessBuilder("bash", "-ec", script, Hosts.loopback(1).getFirst())
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("output").toFile())
        .start();
  }

  private static int run(String... arguments) throws IOException, InterruptedException {
    return run(Map.of(), arguments);
  }

  private static int run(Map<String, String> environment, String... arguments)
      throws IOException, InterruptedException {
    ProcessBuilder program = new ProcessBuilder(folder.resolve("muster").toString());
    program.command().addAll(List.of(arguments));
    program.environment().remove("MUSTER_BUILD");
    program.environment().putAll(environment);
    return program
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("output").toFile())
        .start()
        .waitFor();
  }
}
