package org.muster.lab.simulation.promises;

import java.util.List;
import org.muster.lab.simulation.model.Provenance;
import org.muster.lab.simulation.pact.AskedQuestion;
import org.muster.lab.simulation.pact.Auditor;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;

/** Promise 2: as many contributions reach the rows as the manifest lists. */
final class CountedOnce implements Auditor {
  @Override
  public void replied(AskedQuestion question, Reply reply) {
    if (reply instanceof Reply.Answered(SeenAnswer answer)) {
      List<Long> expected =
          question
              .shape()
              .passes()
              .exactAnswers(question.sql(), answer.covered())
              .map(Provenance::count)
              .toList();
      BrokenPromise.unless(
          expected.contains(answer.rows().count()),
          "counted once",
          "%s counts %d batches, but its %d covered sites sent %s",
          question,
          answer.rows().count(),
          answer.covered().size(),
          expected);
    }
  }
}
