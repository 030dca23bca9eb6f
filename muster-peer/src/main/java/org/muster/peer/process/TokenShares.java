package org.muster.peer.process;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.muster.core.runtime.Loop;
import org.muster.peer.access.Callers;
import org.muster.peer.access.Spending;
import org.muster.peer.api.AnswerSummary;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.Verdict;
import org.muster.peer.policy.Meters;

/**
 * Holds each token that has a share of the site's budgets to it. Other sites keep one budget for
 * all of this site's analysts, so only this peer can keep a dashboard from using it up.
 */
final class TokenShares {
  private final String site;
  private final Loop loop;
  private final Meters meters;
  private final Callers callers;
  private final Map<String, Spending> byToken = new ConcurrentHashMap<>();

  TokenShares(String site, Loop loop, Meters meters, Callers callers) {
    this.site = site;
    this.loop = loop;
    this.meters = meters;
    this.callers = callers;
  }

  static Meters.Meter meterOf(String site, Question question) {
    return new Meters.Meter(
        new Meters.Key(site, question.analyst(), question.sql(), question.asOfMillis()));
  }

  /**
   * Asks the pact, unless the token has used its share.
   *
   * @param unstoredRows how many rows the answer had, if it ends without being stored
   */
  CompletableFuture<Verdict> ask(
      Question question,
      Function<Question, CompletableFuture<Verdict>> pact,
      IntSupplier unstoredRows) {
    // A standing question is asked under its token's name, and then its own.
    String token = Splitter.on(' ').splitToList(question.analyst()).getFirst();
    Optional<Integer> percent = callers.percentOf(token);
    if (percent.isEmpty()) {
      return pact.apply(question);
    }
    Spending spending = byToken.computeIfAbsent(token, _ -> new Spending());
    OptionalLong wait = spending.begin(percent.get() / 100.0, now());
    if (wait.isPresent()) {
      return CompletableFuture.completedFuture(
          new Verdict.Overloaded(
              "The token %s has used its share, which is %d%% of this site's hourly budgets. Ask again in %d min."
                  .formatted(token, percent.get(), wait.getAsLong())));
    }
    Meters.Meter meter = meterOf(site, question);
    loop.execute(() -> meters.start(meter));
    CompletableFuture<Verdict> verdict = pact.apply(question);
    var _ =
        verdict.whenComplete(
            (ending, _) -> {
              int rows =
                  ending instanceof Verdict.Answered(ByteString json)
                      ? AnswerSummary.of(json).rows()
                      : unstoredRows.getAsInt();
              loop.execute(() -> spending.end(meters.stop(meter, rows), now()));
            });
    return verdict;
  }

  /** Setting the clock gives no share back. */
  private static long now() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
