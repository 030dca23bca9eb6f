package org.muster.peer.metrics;

import static io.prometheus.metrics.model.snapshots.Unit.nanosToSeconds;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.protobuf.ByteString;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.Locale;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Outcome;
import org.muster.peer.api.AnswerSummary;
import org.muster.peer.api.ForwardingQuestions;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Verdict;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one {@code key=value} log line for each query that was asked at this peer, when it ends,
 * and records its wait in a histogram.
 *
 * <p>The line holds neither the SQL nor the answer's ID. The ID is the key that decrypts the
 * answer, and a process log usually has more readers than the answers should.
 */
final class QueryLog extends ForwardingQuestions {
  private static final Logger LOG = LoggerFactory.getLogger(QueryLog.class);

  private static final Pattern NEEDS_NO_QUOTES = Pattern.compile("[\\w.@-]+");

  /**
   * How a query ended.
   *
   * @param details more pairs for the log line, each after a space
   */
  private record Ending(String outcome, String details) {}

  private final String site;
  private final Histogram waits;

  QueryLog(Questions questions, String site, Histogram waits) {
    super(questions);
    this.site = site;
    this.waits = waits;
  }

  /** Returns the very future that it was given, so that cancelling it still cancels the query. */
  @Override
  protected CompletableFuture<Verdict> around(
      Question question, Function<Question, CompletableFuture<Verdict>> ask) {
    long startNanos = System.nanoTime();
    CompletableFuture<Verdict> pending = ask.apply(question);
    var _ =
        pending.whenComplete(
            (verdict, problem) -> {
              long nanos = System.nanoTime() - startNanos;
              Ending ending = ending(verdict, problem);
              waits.labelValues(ending.outcome()).observe(nanosToSeconds(nanos));
              LOG.info(
                  "event=query site={} analyst={} outcome={} wait_ms={} deadline_ms={}{}",
                  site,
                  quoted(question.analyst()),
                  ending.outcome(),
                  nanos / 1_000_000,
                  question.terms().getDeadlineMillis(),
                  ending.details());
            });
    return pending;
  }

  private static Ending ending(@Nullable Verdict verdict, @Nullable Throwable problem) {
    return switch (verdict) {
      case null -> new Ending(problem instanceof CancellationException ? "cancelled" : "error", "");
      case Verdict.Answered(ByteString json) ->
          new Ending("answered", describe(AnswerSummary.of(json)));
      case Verdict.Refused(Outcome.Refusal refusal) ->
          new Ending(
              "refused",
              coverage(refusal.getReached(), refusal.getReached() + refusal.getMissingCount()));
      case Verdict.Local _ -> new Ending("local", "");
      case Verdict.Unstored _ -> new Ending("unchanged", "");
      case Verdict.Invalid _ -> new Ending("invalid", "");
      case Verdict.Failed _, Verdict.Unavailable _ -> new Ending("failed", "");
      case Verdict.TurnedAway _ -> new Ending("too_expensive", "");
      case Verdict.Overloaded _ -> new Ending("overloaded", "");
    };
  }

  private static String describe(AnswerSummary answer) {
    return coverage(answer.covered(), answer.members()) + " query=" + quoted(answer.query());
  }

  private static String coverage(int covered, int members) {
    return String.format(
        Locale.ROOT,
        " coverage=%.4f covered=%d members=%d",
        covered / (double) Math.max(1, members),
        covered,
        members);
  }

  /** Quotes and escapes a value if need be, so that it cannot forge another pair or line. */
  private static String quoted(String value) {
    return NEEDS_NO_QUOTES.matcher(value).matches() ? value : TextNode.valueOf(value).toString();
  }
}
