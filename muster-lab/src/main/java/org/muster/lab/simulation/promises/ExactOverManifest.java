package org.muster.lab.simulation.promises;

import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.AskedQuestion;
import org.muster.lab.simulation.pact.Auditor;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;

/** Promise 3: the rows come from the listed snapshots, and from one attempt at each step. */
final class ExactOverManifest implements Auditor {
  private static final String NAME = "exact over the manifest";

  @Override
  public void replied(AskedQuestion question, Reply reply) {
    if (reply instanceof Reply.Answered(SeenAnswer answer)) {
      BrokenPromise.unless(
          answer.sql().equals(question.sql())
              && question
                  .shape()
                  .passes()
                  .exactAnswers(answer.sql(), answer.covered())
                  .anyMatch(answer.rows()::equals),
          NAME,
          "%s has rows from other snapshots, or from a mix of attempts",
          question);
    }
    if (reply instanceof Reply.Failed(String message)) {
      BrokenPromise.unless(
          question.shape() == Shape.DIVISION_BY_ZERO
              || (question.asker().isExpelled() && message.contains("not signed by a member")),
          NAME,
          "%s is sound, but was blamed: %s",
          question,
          message);
    }
  }
}
