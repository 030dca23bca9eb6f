package org.muster.client.display;

import java.io.Console;
import java.io.PrintWriter;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Says how some work is going, until it is closed. A terminal gets one line that is redrawn and
 * then erased; a file gets a line each second.
 */
public final class StatusLine implements AutoCloseable {
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintWriter output;
  private final boolean terminal;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  public StatusLine(PrintWriter output, boolean terminal) {
    this.output = output;
    this.terminal = terminal;
  }

  @SuppressWarnings("SystemConsoleNull") // System.console() can be null again since JDK 25.
  public static boolean isTerminal() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  /** Keeps showing the supplier's text. The supplier is called on another thread. */
  public void follow(Supplier<String> text) {
    long periodMillis = terminal ? 100 : 1000;
    var _ =
        timer.scheduleAtFixedRate(
            () -> print(terminal ? text.get() : text.get() + "\n"),
            periodMillis,
            periodMillis,
            TimeUnit.MILLISECONDS);
  }

  /** Prints a line that stays. */
  public void note(String line) {
    print(line + "\n");
  }

  @Override
  public void close() {
    timer.close();
    print("");
  }

  private void print(String text) {
    output.append(terminal ? ERASE_LINE + text : text).flush();
  }
}
