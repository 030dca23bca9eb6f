package org.muster.client.display;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.MusterClient.Progress;
import org.muster.client.Question;

/** Shows how many sites a question has reached, and how long it has left. */
public final class ProgressLine {
  private static final String ERASE_LINE = "\r\033[K";
  private static final int BAR_WIDTH = 20;

  private final PrintWriter output;
  private final boolean terminal;
  private final long deadlineNanos;
  private volatile @Nullable Progress progress;

  private ProgressLine(PrintWriter output, boolean terminal, Duration deadline) {
    this.output = output;
    this.terminal = terminal;
    this.deadlineNanos = System.nanoTime() + deadline.toNanos();
  }

  /** A terminal gets one line that is redrawn and then erased; a file, a line each second. */
  public static Answer ask(
      MusterClient client, Question question, PrintWriter output, boolean terminal)
      throws IOException {
    ProgressLine line = new ProgressLine(output, terminal, question.deadline());
    long periodMillis = terminal ? 100 : 1000;
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleAtFixedRate(line::draw, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
      return client.ask(question, latest -> line.progress = latest);
    } finally {
      output.print(terminal ? ERASE_LINE : "");
      output.flush();
    }
  }

  private void draw() {
    long secondsLeft = Math.max(0, Math.ceilDiv(deadlineNanos - System.nanoTime(), 1_000_000_000));
    String text = describe(progress) + "; " + secondsLeft + " s left";
    output.print(terminal ? ERASE_LINE + text : text + "\n");
    output.flush();
  }

  private static String describe(@Nullable Progress progress) {
    if (progress == null) {
      return "asking";
    }
    int filled = BAR_WIDTH * progress.reached() / Math.max(1, progress.members());
    return "[%s] reached %s"
        .formatted(
            Table.pad("#".repeat(Math.min(filled, BAR_WIDTH)), BAR_WIDTH, false),
            Coverage.share(progress.reached(), progress.members()));
  }
}
