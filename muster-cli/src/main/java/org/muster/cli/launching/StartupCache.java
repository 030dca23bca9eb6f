package org.muster.cli.launching;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The JVM's ahead-of-time cache of a peer's classes, kept beside the program's jar. With it a peer
 * starts on less CPU. It is recorded from a {@link TrainingPact} at work, and serves only the JVM
 * that recorded it, so a release cannot bring it along.
 */
public final class StartupCache {
  private static final long LONGEST_STEP_MINUTES = 3;

  /** What a cache is recorded for. */
  public enum Contents {
    /** This takes a quarter of the time, and does for a test whose peers have little to do. */
    CLASSES,
    /** Also the methods to compile ahead, and the profiles of those that are optimised. */
    CLASSES_AND_METHODS
  }

  private StartupCache() {}

  /** Makes the cache for a jar, unless another process has, or there already is one. */
  public static synchronized void ensure(Path jar, Contents contents)
      throws IOException, InterruptedException {
    try (FileChannel lock = FileChannel.open(beside(jar, ".lock"), CREATE, WRITE)) {
      lock.lock();
      if (!has(jar, contents)) {
        make(jar, contents);
      }
    }
  }

  static void make(Path jar, Contents contents) throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("muster-training-");
    boolean isThorough = contents == Contents.CLASSES_AND_METHODS;
    Path next = beside(jar, ".next");
    Path log = folder.resolve("compiled");
    String recording = "-XX:AOTConfiguration=" + folder.resolve("recording");
    try {
      Path boot = beside(jar, ".boot");
      CompilingScript.writeBootJar(next);
      replace(boot, next, jar);
      TrainingPact pact = TrainingPact.found(folder);
      List<String> command =
          new ArrayList<>(
              List.of(
                  CompilingScript.loggingTo(log),
                  bootPath(jar),
                  "-XX:AOTMode=record",
                  "-XX:SharedBaseAddress=" + randomAddress(),
                  recording,
                  "-jar",
                  jar.toString(),
                  "peer"));
      command.addAll(0, isThorough ? PeerJvm.forRecording() : List.of("-XX:TieredStopAtLevel=1"));
      command.addAll(pact.configurations());
      Process peers = java(command, folder);
      long lengthOfStart;
      try {
        pact.awaitStart(peers::isAlive);
        lengthOfStart = Files.size(log);
        pact.exercise(isThorough);
      } finally {
        // The recording is written as the process ends.
        peers.destroy();
        awaitEnd(peers);
      }
      Process builder =
          java(
              List.of(
                  "-XX:AOTMode=create",
                  bootPath(jar),
                  recording,
                  "-XX:AOTCache=" + next,
                  "--class-path=" + jar),
              folder);
      if (awaitEnd(builder) != 0) {
        throw new IOException(
            "The JVM could not build the cache: " + Files.readString(folder.resolve("log")));
      }
      Files.deleteIfExists(scriptOf(jar));
      replace(of(jar), next, jar);
      if (isThorough) {
        Files.write(scriptOf(jar), CompilingScript.from(Files.readString(log), lengthOfStart));
      }
    } finally {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /**
   * A multiple of 16 MB between 64 and 256 GB, where a JVM has nothing else. If it has, it moves
   * the cache.
   */
  private static long randomAddress() {
    return new SecureRandom().nextLong(64 << 6, 256 << 6) << 24;
  }

  private static void replace(Path file, Path next, Path jar) throws IOException {
    Files.setLastModifiedTime(next, Files.getLastModifiedTime(jar));
    Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
  }

  static boolean has(Path jar, Contents contents) {
    return isCurrent(jar) && (contents == Contents.CLASSES || Files.exists(scriptOf(jar)));
  }

  /** A cache serves only a JVM that has this option too. */
  static String bootPath(Path jar) {
    return "-Xbootclasspath/a:" + beside(jar, ".boot");
  }

  static Path scriptOf(Path jar) {
    return beside(jar, ".methods");
  }

  static Path of(Path jar) {
    return beside(jar, ".aot");
  }

  /** The JVM knows a jar by its time, so the cache is given the same. */
  public static boolean isCurrent(Path jar) {
    return Files.exists(of(jar)) && of(jar).toFile().lastModified() == jar.toFile().lastModified();
  }

  private static Process java(List<String> arguments, Path folder) throws IOException {
    ProcessBuilder java =
        new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    java.command().addAll(PeerJvm.ALWAYS);
    java.command().addAll(arguments);
    return java.redirectErrorStream(true).redirectOutput(folder.resolve("log").toFile()).start();
  }

  private static int awaitEnd(Process process) throws InterruptedException {
    if (!process.waitFor(LONGEST_STEP_MINUTES, TimeUnit.MINUTES)) {
      process.destroyForcibly();
    }
    return process.waitFor();
  }

  private static Path beside(Path jar, String ending) {
    return jar.resolveSibling(jar.getFileName() + ending);
  }
}
