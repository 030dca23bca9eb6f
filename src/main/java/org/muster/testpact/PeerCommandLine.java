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

  /** With little to compute, the optimising compiler costs more than it ever saves. */
  private static final List<String> LIGHT_WORK = List.of("-XX:TieredStopAtLevel=1");

  /**
   * Twenty times the usual thresholds, so that it is spent on loops over rows and not on starting.
   */
  private static final List<String> HEAVY_WORK =
      List.of(
          "-XX:Tier4InvocationThreshold=100000",
          "-XX:Tier4MinInvocationThreshold=12000",
          "-XX:Tier4CompileThreshold=300000",
          "-XX:Tier4BackEdgeThreshold=800000");

  private PeerCommandLine() {}

  /** It names this very build, so a later one changes nothing for a pact that is running. */
  static List<String> of(Path configurations, int sites, PactDesign design) {
    boolean light = sites <= 4 && (design.logs() == null || design.logs().scale() < 0.1);
    List<String> command = java();
    command.addAll(light ? LIGHT_WORK : HEAVY_WORK);
    command.add("-XX:ActiveProcessorCount=" + Math.clamp(sites / 8, 2, 4));
    command.add("-Xms" + (32 + 6 * sites) + "m");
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
