package org.muster.lab.load;

import org.muster.testkit.synthetic.SyntheticQuestion;

/**
 * One question, and what came of it.
 *
 * @param asker the site that was asked last
 * @param sentMillis when it was due to be sent, even if the client was late
 */
public record Inquiry(
    SyntheticQuestion question,
    AskingTerms terms,
    int asker,
    long sentMillis,
    long repliedMillis,
    Outcome outcome) {
  public long waitMillis() {
    return repliedMillis - sentMillis;
  }

  public boolean answered() {
    return outcome instanceof Outcome.Answered;
  }
}
