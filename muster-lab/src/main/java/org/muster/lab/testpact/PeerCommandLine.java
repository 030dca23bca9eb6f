package org.muster.lab.testpact;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The command for a peer process that shares its machine with many others.
 * journal/peer-footprint.md has the measurements behind each option.
 */
final class PeerCommandLine {
  private static final List<String> ALWAYS =
      List.of(
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseSerialGC",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          // Otherwise loading classes sets off full collections.
          "-XX:MetaspaceSize=128m",
          "-XX:TrimNativeHeapInterval=10000");

  /**
   * With a fraction of a core, the optimising compiler costs more than it saves in a whole test.
   */
  private static final String QUICK_COMPILER_ONLY = "-XX:TieredStopAtLevel=1";

  /** They save a tenth of the CPU, but round each area of the JVM up to 2 MB. */
  private static final int SITES_WORTH_HUGE_PAGES = 5;

  /** Writing an answer's rows is rare, and optimising it took a quarter of the compiler's time. */
  private static final String OPTIMISE_ONLY_ROW_LOOPS =
      """
      [{match: "org/muster/engine/rows/JsonRows.*", c2: {Exclude: true}},
       {match: ["org/muster/engine/rows/*.*", "org/muster/engine/memory/*.*"], c2: {Exclude: false}},
       {match: "*.*", c2: {Exclude: true}}]
      """;

  /** A third of the compiling, for loops that run nearly as fast. */
  private static final List<String> OPTIMISE_LIGHTLY =
      List.of(
          "-XX:PerMethodTrapLimit=0",
          "-XX:PerBytecodeTrapLimit=0",
          "-XX:FreqInlineSize=70",
          "-XX:InlineSmallCode=600",
          "-XX:MaxInlineLevel=5",
          "-XX:LoopMaxUnroll=1",
          "-XX:LoopOptsCount=8",
          "-XX:-UseSuperWord",
          "-XX:-DoEscapeAnalysis",
          "-XX:-SplitIfBlocks",
          "-XX:-LoopUnswitching",
          "-XX:-PartialPeelLoop");

  private PeerCommandLine() {}

  /** It names this very build, so a later one changes nothing for a pact that is running. */
  static List<String> of(Path configurations, int sites, PactDesign design) throws IOException {

    boolean fullSize = design.logs() != null && design.logs().scale() >= 0.5;
    List<String> command = java();
    command.add("-XX:ActiveProcessorCount=" + Math.clamp(sites / 25, 2, 4));
    command.addAll(fullSize ? forFullSize(configurations, sites) : forLittleData(sites));
    if (fullSize || sites >= SITES_WORTH_HUGE_PAGES) {
      command.add("-XX:+UseTransparentHugePages");
    }
    if (fullSize) {
      command.addAll(OPTIMISE_LIGHTLY);
    }
    command.addAll(StartupCache.options());
    command.addAll(design.javaOptions());
    command.addAll(List.of("-jar", jar().toString(), "test-peer", configurations.toString()));
    return command;
  }

  private static List<String> forLittleData(int sites) {
    // Left to itself the young generation starts tiny, and a query's garbage is kept as old.
    int youngMegabytes = 32 + 2 * sites;
    return List.of(
        QUICK_COMPILER_ONLY,
        // The usual size with both compilers. Filling a smaller one sets off full collections.
        "-XX:ReservedCodeCacheSize=240m",
        "-Xmn" + youngMegabytes + "m",
        "-Xms" + (3 * youngMegabytes + 5 * (sites - 1)) + "m",
        "-Xmx" + (1024 + 24 * sites) + "m");
  }

  /** In a virtual machine, a heap that grows spends most of each collection on page faults. */
  private static List<String> forFullSize(Path configurations, int sites) throws IOException {
    Path directives =
        Files.writeString(configurations.resolve("compiler.json"), OPTIMISE_ONLY_ROW_LOOPS);
    return List.of(
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:CompilerDirectivesFile=" + directives,
        // Whatever the cache's recording compiled would stay with the quick compiler for good.
        "-XX:-AOTReplayTraining",
        "-XX:+AlwaysPreTouch",
        "-Xmn300m",
        "-Xms" + (650 + 200 * sites) + "m",
        "-Xmx" + (650 + 200 * sites) + "m");
  }

  static List<String> java() {
    List<String> command = new ArrayList<>(ALWAYS);
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    return command;
  }

  /** The jar of the lab program. Tests, which run from folders of classes, are told where it is. */
  static Path jar() {
    try {
      Path code =
          Path.of(
              PeerCommandLine.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      return Files.isRegularFile(code)
          ? code
          : Path.of(Objects.requireNonNull(System.getenv("MUSTER_BUILD")), "muster-lab.jar");
    } catch (URISyntaxException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
