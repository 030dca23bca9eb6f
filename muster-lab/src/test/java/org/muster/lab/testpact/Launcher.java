package org.muster.lab.testpact;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs {@code ./muster} as a user would. */
public final class Launcher {
  public static final String PATH = Path.of("muster").toAbsolutePath().toString();

  /** How a command ended, and what it printed. */
  public record Result(int exit, String out, String err) {}

  private Launcher() {}

  public static Result muster(Object... arguments) throws IOException, InterruptedException {
    return muster(Map.of(), arguments);
  }

  public static Result muster(Map<String, String> environment, Object... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(PATH));
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    return run(environment, command);
  }

  public static Result run(Map<String, String> environment, List<String> command)
      throws IOException, InterruptedException {
    Path out = Files.createTempFile("muster-", ".out");
    Path err = Files.createTempFile("muster-", ".err");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectOutput(out.toFile()).redirectError(err.toFile());
    builder.environment().putAll(environment);
    Process process = builder.start();
    try {
      process.getOutputStream().close();
      if (!process.waitFor(5, TimeUnit.MINUTES)) {
        throw new AssertionError(command + " did not end: " + Files.readString(err));
      }
      return new Result(process.exitValue(), withoutJvmNotices(out), withoutJvmNotices(err));
    } finally {
      process.destroy();
      Files.delete(out);
      Files.delete(err);
    }
  }

  /** Every JVM reports the options that it took from variables such as JAVA_TOOL_OPTIONS. */
  private static String withoutJvmNotices(Path output) throws IOException {
    return Files.readString(output).replaceAll("(?m)^(NOTE: )?Picked up \\w+_OPTIONS: .*\n", "");
  }

  /** The command lines of running processes that mention the text. */
  public static List<String> processesNaming(String text) {
    return ProcessHandle.allProcesses()
        .flatMap(process -> process.info().commandLine().stream())
        .filter(line -> line.contains(text))
        .toList();
  }
}
