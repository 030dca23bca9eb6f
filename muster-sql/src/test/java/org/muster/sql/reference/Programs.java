package org.muster.sql.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs other programs. */
public final class Programs {
  private Programs() {}

  public static void run(List<String> command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(new File("/")).redirectErrorStream(true);
    builder.environment().remove("MUSTER_BUILD");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(String.join(" ", command) + " failed:\n" + output);
    }
  }

  /** Signals a process and its children. Some may have ended meanwhile. */
  public static void signal(String signal, long pid) throws IOException {
    ProcessHandle process = ProcessHandle.of(pid).orElseThrow();
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "kill -" + signal + " \"$@\"; true", "kill"));
    Stream.concat(Stream.of(process), process.children())
        .forEach(each -> command.add(Long.toString(each.pid())));
    run(command);
  }
}
