package org.muster.testpact;

import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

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

  private PeerCommandLine() {}

  /** It names this very build, so a later one changes nothing for a pact that is running. */
  static List<String> of(Path configurations, int sites, PactDesign design) {
    boolean large = design.logs() != null && design.logs().scale() >= 0.1;
    int youngMegabytes = (large ? 64 : 32) + 2 * sites;
    List<String> command = java();
    command.add(QUICK_COMPILER_ONLY);
    command.add("-XX:ActiveProcessorCount=" + Math.clamp(sites / 8, 2, 4));
    // Left to itself the young generation starts tiny, and a query's garbage is kept as old.
    command.add("-Xmn" + youngMegabytes + "m");
    command.add("-Xms" + 3 * youngMegabytes + "m");
    command.add("-Xmx" + (1024 + 24 * sites) + "m");
    command.addAll(StartupCache.options());
    command.addAll(design.javaOptions());
    command.addAll(List.of("-jar", jar().toString(), "peer", configurations.toString()));
    return command;
  }

  static List<String> java() {
    List<String> command = new ArrayList<>(ALWAYS);
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    return command;
  }

  static Path jar() {
    try {
      Path code =
          Path.of(
              PeerCommandLine.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      // Under Maven, the code may be the folder of classes beside the jar.
      return code.resolveSibling("muster.jar");
    } catch (URISyntaxException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
