package org.muster.lab.simulation.promises;

import org.muster.lab.simulation.pact.AskedQuestion;
import org.muster.lab.simulation.pact.Auditor;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;

/** Promise 2: as many contributions reach the rows as the manifest lists. */
final class CountedOnce implements Auditor {
  @Override
  public void replied(AskedQuestion question, Reply reply) {
    if (reply instanceof Reply.Answered(SeenAnswer answer)) {
      long expected = question.shape().exactAnswer(question.sql(), answer.covered()).count();
      BrokenPromise.unless(
          answer.rows().count() == expected,
          "counted once",
          "%s counts %d batches, but its %d covered sites sent %d",
          question,
          answer.rows().count(),
          answer.covered().size(),
          expected);
    }
  }
}
