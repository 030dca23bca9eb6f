package org.muster.lab.load;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.muster.client.Answer;
import org.muster.client.PeerException;
import org.muster.lab.fleet.Health;
import org.muster.testkit.questions.BenchQuestion;

/** Asks questions and records how they end. Thread-safe. */
public final class Analyst {
  private static final int MOST_PEERS_TRIED = 5;
  private static final Duration LEAST_TIME_WORTH_ASKING = Duration.ofSeconds(1);

  private final Health health;
  private final BiConsumer<Inquiry, String> witness;

  /** The witness hears each inquiry with the text of its reply. */
  public Analyst(Health health, BiConsumer<Inquiry, String> witness) {
    this.health = health;
    this.witness = witness;
  }

  public Analyst(Health health) {
    this(health, (_, _) -> {});
  }

  /**
   * Asks at a healthy site. If that peer dies, asks another in the time that is left, as the
   * documents tell clients to. The wait goes on counting.
   */
  public Inquiry ask(BenchQuestion question, AskingTerms terms, long dueMillis) {
    return ask(pickSite(), question, terms, dueMillis);
  }

  /** The same, but it first asks at the analyst's own site, if that is healthy. */
  public Inquiry askFrom(int home, BenchQuestion question, AskingTerms terms, long dueMillis) {
    return ask(health.healthyNow().get(home) ? home : pickSite(), question, terms, dueMillis);
  }

  private Inquiry ask(int firstSite, BenchQuestion question, AskingTerms terms, long dueMillis) {
    Duration left = terms.deadline();
    for (int attempt = 1; ; attempt++) {
      Inquiry inquiry =
          attempt(attempt == 1 ? firstSite : pickSite(), question, terms, dueMillis, left);
      left = terms.deadline().minusMillis(inquiry.waitMillis());
      if (!inquiry.outcome().label().equals(Outcome.Failed.NO_REPLY)
          || attempt == MOST_PEERS_TRIED
          || left.compareTo(LEAST_TIME_WORTH_ASKING) < 0) {
        return inquiry;
      }
    }
  }

  public Inquiry askAt(int site, BenchQuestion question, AskingTerms terms) {
    return attempt(site, question, terms, System.currentTimeMillis(), terms.deadline());
  }

  private int pickSite() {
    int[] sites = health.healthyNow().stream().toArray();
    return sites.length == 0 ? 0 : sites[ThreadLocalRandom.current().nextInt(sites.length)];
  }

  private Inquiry attempt(
      int site, BenchQuestion question, AskingTerms terms, long dueMillis, Duration left) {
    var request =
        new org.muster.client.Question(
            question.sql(), terms.minCoverage(), left, terms.asOf(), List.of(), Optional.empty());
    Outcome outcome;
    String reply;
    try {
      Answer answer = health.fleet().client(site).ask(request);
      outcome = Outcome.Answered.of(answer);
      reply = answer.json();
    } catch (PeerException error) {
      String message = String.valueOf(error.getMessage());
      outcome =
          error
              .refusal()
              .<Outcome>map(refusal -> new Outcome.Refused(refusal, message))
              .orElse(new Outcome.Failed(error.code(), message));
      reply = error.json();
    } catch (IOException silence) {
      outcome = new Outcome.Failed(Outcome.Failed.NO_REPLY, String.valueOf(silence.getMessage()));
      reply = "null";
    }
    Inquiry inquiry =
        new Inquiry(question, terms, site, dueMillis, System.currentTimeMillis(), outcome);
    witness.accept(inquiry, reply);
    return inquiry;
  }
}
