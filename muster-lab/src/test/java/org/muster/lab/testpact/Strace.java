package org.muster.lab.testpact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Has strace follow all the threads of a test's own peer, until it is closed. */
public final class Strace implements AutoCloseable {
  private static final String WAITING_FOR_DISK = "fsync,fdatasync,unlink,unlinkat";

  private final Process strace;
  private final Path trace;

  private Strace(long pid, Path folder, String... options) throws IOException {
    trace = folder.resolve("trace");
    List<String> command =
        new ArrayList<>(List.of("strace", "-f", "-p", Long.toString(pid), "-o", trace.toString()));
    command.addAll(List.of(options));
    Path messages = folder.resolve("strace-messages");
    strace = new ProcessBuilder(command).redirectError(messages.toFile()).start();
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(messages).content().contains("attached"));
  }

  /** Records each call on a file or a descriptor, with the thread's name and the file's path. */
  public static Strace recordingFiles(long pid, Path folder) throws IOException {
    return new Strace(pid, folder, "-Y", "-y", "-s", "0", "-e", "trace=%file,%desc");
  }

  /** Holds up each sync and each deletion for so long, as a disk that hangs does. */
  public static Strace stallingDisk(long pid, Path folder, Duration stall) throws IOException {
    String inject = "inject=%s:delay_enter=%ds".formatted(WAITING_FOR_DISK, stall.toSeconds());
    return new Strace(pid, folder, "-e", "trace=" + WAITING_FOR_DISK, "-e", inject);
  }

  /** They are all there once it is closed. */
  public List<String> calls() throws IOException {
    return Files.readAllLines(trace);
  }

  @Override
  public void close() {
    strace.destroy();
    var _ = strace.onExit().join();
  }
}
