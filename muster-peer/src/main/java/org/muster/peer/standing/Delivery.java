package org.muster.peer.standing;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Which of a standing question's events is posted next, and when. */
final class Delivery {
  private static final long FIRST_RETRY_MILLIS = 1_000;
  private static final long LONGEST_RETRY_MILLIS = Duration.ofMinutes(5).toMillis();
  private static final long LONGEST_REQUESTED_MILLIS = Duration.ofHours(1).toMillis();

  /** By then it has failed for half a minute. */
  private static final long FAILING_GAP_MILLIS = 32_000;

  private @Nullable String problem;
  private long gapMillis;
  private long lastCallMillis;

  /** The event that says that its analyst may no longer ask. It alone may still be posted. */
  static Optional<ObjectNode> noticeOfPause(Outbox outbox) {
    return outbox.waiting.stream()
        .filter(event -> event.path("code").asText().equals("paused"))
        .findFirst();
  }

  boolean isDue(long now) {
    return now - lastCallMillis >= gapMillis || now < lastCallMillis;
  }

  void retryAtOnce() {
    gapMillis = 0;
  }

  void note(Optional<Webhook.Failure> failure, long now) {
    lastCallMillis = now;
    problem = failure.map(Webhook.Failure::message).orElse(null);
    long doubled = Math.clamp(2 * gapMillis, FIRST_RETRY_MILLIS, LONGEST_RETRY_MILLIS);
    gapMillis =
        failure
            .map(each -> Math.clamp(each.retryAfterMillis(), doubled, LONGEST_REQUESTED_MILLIS))
            .orElse(0L);
  }

  @Nullable String problem() {
    return problem;
  }

  boolean isFailing() {
    return gapMillis >= FAILING_GAP_MILLIS;
  }
}
