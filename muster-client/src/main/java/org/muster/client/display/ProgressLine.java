package org.muster.client.display;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.MusterClient.Progress;
import org.muster.client.Question;

/**
 * Shows a question's place in its line, or the sites that it has reached, and how long it has left.
 */
public final class ProgressLine {
  private static final int BAR_WIDTH = 20;

  private final long deadlineNanos;
  private volatile @Nullable Progress progress;

  private ProgressLine(Duration deadline) {
    this.deadlineNanos = System.nanoTime() + deadline.toNanos();
  }

  public static Answer ask(
      MusterClient client, Question question, PrintWriter output, boolean terminal)
      throws IOException {
    ProgressLine line = new ProgressLine(question.deadline());
    try (StatusLine status = new StatusLine(output, terminal)) {
      status.follow(line::text);
      return client.ask(question, latest -> line.progress = latest);
    }
  }

  private String text() {
    long secondsLeft = Math.max(0, Math.ceilDiv(deadlineNanos - System.nanoTime(), 1_000_000_000));
    return describe(progress) + "; " + secondsLeft + " s left";
  }

  private static String describe(@Nullable Progress progress) {
    if (progress == null) {
      return "asking";
    }
    Integer ahead = progress.queuedBehind();
    if (ahead != null) {
      return ahead == 0 ? "queued, next in line" : "queued behind " + ahead;
    }
    int filled = BAR_WIDTH * progress.reached() / Math.max(1, progress.members());
    return "[%s] reached %s"
        .formatted(
            TextTable.pad("#".repeat(Math.min(filled, BAR_WIDTH)), BAR_WIDTH, false),
            CoverageText.share(progress.reached(), progress.members()));
  }
}
