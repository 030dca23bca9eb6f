package org.muster.lab.testpact;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.muster.testkit.synthetic.SyntheticQuestion.samples;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.muster.client.MusterClient;
import org.muster.client.Question;
import org.slf4j.LoggerFactory;

/**
 * The JVM's ahead-of-time cache of a peer's classes, kept beside the jar. With it a peer starts
 * sooner, answers its first question about four times as fast, and shares its classes' memory with
 * the other processes. It is recorded from a small pact at work, once for each build.
 */
public final class StartupCache {
  /** More make more code hot, and every peer compiles all of that as it starts. */
  private static final int TRAINING_ROUNDS = 2;

  private StartupCache() {}

  /** Makes the cache unless there is one. Peers run without it, so a failure is only a warning. */
  public static synchronized void prepare() {
    try (FileChannel lock = FileChannel.open(beside("startup.lock"), CREATE, WRITE)) {
      lock.lock();
      if (!isCurrent()) {
        Path folder = Files.createTempDirectory("muster-training-");
        try {
          build(record(folder));
        } finally {
          MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
      }
    } catch (IOException trouble) {
      LoggerFactory.getLogger(StartupCache.class)
          .warn("Peers will start more slowly, without a cache: {}", trouble.toString());
    }
  }

  /** For a peer's JVM. Without relocation, the cache's pages are shared between processes. */
  static List<String> options() {
    return isCurrent()
        ? List.of(
            "-XX:AOTCache=" + cache(),
            "-Xlog:aot=off",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0",
            // Compiles what the recording found hot while the peer starts, not while analysts wait.
            "-XX:+UnlockExperimentalVMOptions",
            "-XX:+AOTCompileEagerly")
        : List.of();
  }

  /** The JVM knows a jar by its time, so the cache is given the same. */
  private static boolean isCurrent() {
    return cache().toFile().lastModified() == PeerCommandLine.jar().toFile().lastModified();
  }

  private static Path record(Path folder) throws IOException {
    Path recording = folder.resolve("recording");
    PactDesign design =
        PactDesign.of(3)
            .withSitesPerProcess(3)
            .withLogs(0.002)
            .withJavaOptions(List.of("-XX:AOTMode=record", "-XX:AOTConfiguration=" + recording));
    try (TestPact pact = TestPact.found(folder, design).start()) {
      MusterClient client = pact.site(0).client();
      client.ingest("blocklist", BodyPublishers.ofString("network,reason,added_at\n::/0,,\n"), "1");
      for (int round = 0; round < TRAINING_ROUNDS; round++) {
        for (var sample : samples()) {
          Question question = Question.of(sample.sql()).withDeadline(Duration.ofMinutes(1));
          client.fetch(client.ask(question).id());
        }
      }
    }
    return recording;
  }

  private static void build(Path recording) throws IOException {
    Path next = beside("startup.next");
    List<String> command = PeerCommandLine.java();
    command.addAll(
        List.of(
            "-XX:AOTMode=create",
            "-XX:AOTConfiguration=" + recording,
            "-XX:AOTCache=" + next,
            "--class-path=" + PeerCommandLine.jar()));
    Process java =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD)
            .start();
    if (Children.awaitExit(java) != 0) {
      throw new IOException("The JVM could not build it from the recording");
    }
    Files.setLastModifiedTime(next, Files.getLastModifiedTime(PeerCommandLine.jar()));
    Files.move(next, cache(), StandardCopyOption.ATOMIC_MOVE);
  }

  private static Path cache() {
    return beside("startup.aot");
  }

  private static Path beside(String name) {
    return PeerCommandLine.jar().resolveSibling(name);
  }
}
