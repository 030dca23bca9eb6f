package org.muster.lab.load;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.muster.testkit.questions.BenchQuestion;

/**
 * One question, and what came of it.
 *
 * @param asker the site that was asked last
 * @param sentMillis when it was due to be sent, even if the client was late
 */
public record Inquiry(
    BenchQuestion question,
    AskingTerms terms,
    int asker,
    long sentMillis,
    long repliedMillis,
    Outcome outcome) {
  public long waitMillis() {
    return repliedMillis - sentMillis;
  }

  /** The rules of their policies by which any sites declined it. */
  public Set<String> decliningRules() {
    return switch (outcome) {
      case Outcome.Answered answer -> answer.roll().decliningRules();
      case Outcome.Refused refused ->
          refused.refusal().missing().stream()
              .flatMap(site -> Stream.ofNullable(site.rule()))
              .collect(Collectors.toSet());
      case Outcome.Failed _ -> Set.of();
    };
  }

  public boolean answered() {
    return outcome instanceof Outcome.Answered;
  }
}
