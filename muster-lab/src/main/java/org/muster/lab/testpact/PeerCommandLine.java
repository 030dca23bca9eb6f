package org.muster.lab.testpact;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import org.muster.cli.launching.PeerJvm;
import org.muster.cli.launching.StartupCache;
import org.slf4j.LoggerFactory;

/**
 * The command for a process of a test pact. Its JVM has the options that {@code muster peer} gives
 * a user who has as much CPU and memory.
 *
 * <p>The peers run this very build, so a later one changes nothing for a pact that is running. To
 * compare two builds under one load, set {@code MUSTER_PEER_BUILD} to the other's folder.
 */
public final class PeerCommandLine {
  /** What the target gives a site: a third of a core, on a machine with 4 GiB for each core. */
  private static final double CPUS_OF_A_SITE = 1 / 3.0;

  private static final long MEGABYTES_OF_A_SITE = 4096 / 3;

  /** Sites in one process share their code and their threads. */
  private static final long MEGABYTES_OF_A_FURTHER_SITE = 320;

  /** They save a tenth of the CPU, but round each area of the JVM up to 2 MB. */
  private static final int SITES_WORTH_HUGE_PAGES = 5;

  private static final String OTHER_BUILD = "MUSTER_PEER_BUILD";

  private PeerCommandLine() {}

  /**
   * Does what {@code muster prepare} does. Peers run without it, so a failure is only a warning.
   */
  public static void prepare(StartupCache.Contents contents) {
    try {
      if (!runsAnotherBuild()) {
        StartupCache.ensure(jar(), contents);
      } else if (!StartupCache.isCurrent(jar())) {
        // Only that build knows how to found the pact from which its cache is recorded.
        var _ = outputOf(new ProcessBuilder(java(), "-jar", jar().toString(), "prepare"));
      }
    } catch (IOException trouble) {
      LoggerFactory.getLogger(PeerCommandLine.class)
          .warn("Peers will start more slowly, without a cache: {}", trouble.toString());
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Small sites compile nothing ahead. */
  static void prepareFor(PactDesign design) {
    prepare(
        isFullSize(design)
            ? StartupCache.Contents.CLASSES_AND_METHODS
            : StartupCache.Contents.CLASSES);
  }

  /** Another build chooses its own, so that each is measured as it ships. */
  private static List<String> optionsFor(PeerJvm given) throws IOException {
    if (!runsAnotherBuild()) {
      return given.options(jar());
    }
    String jar = jar().toString();
    ProcessBuilder choosing = new ProcessBuilder(java(), "-cp", jar, PeerJvm.class.getName(), jar);
    Map<String, String> environment = choosing.environment();
    environment.put("MUSTER_CPUS", Double.toString(given.cpus().orElseThrow()));
    environment.remove("MUSTER_MEMORY");
    given.megabytes().ifPresent(megabytes -> environment.put("MUSTER_MEMORY", megabytes + "m"));
    return outputOf(choosing).lines().toList();
  }

  private static String outputOf(ProcessBuilder program) throws IOException {
    Process process = program.redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    try {
      if (process.waitFor() != 0) {
        throw new IOException(output);
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IOException(interrupted);
    }
    return output;
  }

  private static String java() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  static List<String> of(Path configurations, int sites, PactDesign design) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(java());

    if (isFullSize(design)) {
      long megabytes = MEGABYTES_OF_A_SITE + (sites - 1) * MEGABYTES_OF_A_FURTHER_SITE;
      PeerJvm given =
          new PeerJvm(OptionalDouble.of(sites * CPUS_OF_A_SITE), OptionalLong.of(megabytes));
      command.addAll(optionsFor(given));
    } else {
      PeerJvm given = new PeerJvm(OptionalDouble.of(CPUS_OF_A_SITE), OptionalLong.empty());
      command.addAll(optionsFor(given));
      command.addAll(sharedHeap(sites));
    }
    command.addAll(design.javaOptions());
    var m = java.util.regex.Pattern.compile("site-0*(\\d+)").matcher(configurations.toString());
    if (m.find()) {
      var variants = System.getenv("VARIANTS").split(",");
      for (String line : java.nio.file.Files.readAllLines(Path.of(variants[Integer.parseInt(m.group(1)) % variants.length]))) {
        if (line.startsWith("!")) { command.removeIf(o -> o.startsWith(line.substring(1))); } else { command.add(line.replace("JAR", jar().toString())); }
      }
    }
    command.addAll(List.of("-jar", jar().toString(), "test-peer", configurations.toString()));
    return command;
  }

  private static boolean isFullSize(PactDesign design) {
    return design.logs() != null && design.logs().scale() >= 0.5;
  }

  /** What a user who runs many small sites on one machine would put in MUSTER_JAVA_OPTIONS. */
  private static List<String> sharedHeap(int sites) {
    int youngMegabytes = 32 + 2 * sites;
    return List.of(
        "-Xmn" + youngMegabytes + "m",
        "-Xms" + (3 * youngMegabytes + 5 * (sites - 1)) + "m",
        "-Xmx" + (1024 + 24 * sites) + "m",
        "-XX:" + (sites >= SITES_WORTH_HUGE_PAGES ? "+" : "-") + "UseTransparentHugePages");
  }

  static boolean runsAnotherBuild() {
    return System.getenv(OTHER_BUILD) != null;
  }

  private static Path jar() {
    String other = System.getenv(OTHER_BUILD);
    return other == null ? ownJar() : Path.of(other, "muster-lab.jar").toAbsolutePath();
  }

  /** Tests, which run from folders of classes, are told where it is. */
  private static Path ownJar() {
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
