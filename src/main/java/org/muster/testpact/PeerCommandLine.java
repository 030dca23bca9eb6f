package org.muster.testpact;

import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command for a peer process that shares its machine with many others. */
final class PeerCommandLine {
  private PeerCommandLine() {}

  /** It names this very build, so a later one changes nothing for a pact that is running. */
  static List<String> of(Path configurations, int sites, PactDesign design) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add("-XX:+UseSerialGC");
    command.add("-XX:+UseCompactObjectHeaders");
    command.add("-XX:+ExitOnOutOfMemoryError");
    command.add("-XX:-UsePerfData");
    command.add("-XX:ActiveProcessorCount=" + Math.clamp(sites / 8, 2, 4));
    command.add("-Xms" + (24 + 4 * sites) + "m");
    command.add("-Xmx" + (1024 + 24 * sites) + "m");
    command.addAll(design.javaOptions());
    command.addAll(List.of("-jar", jar().toString(), "peer", configurations.toString()));
    return command;
  }

  private static Path jar() {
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
