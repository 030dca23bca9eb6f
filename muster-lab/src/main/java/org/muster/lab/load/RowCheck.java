package org.muster.lab.load;

import java.io.IOException;
import java.util.Optional;
import org.muster.testkit.questions.BenchQuestion;

/** A way to work out whether an answer's rows are those of its manifest. */
public interface RowCheck {
  /** What is wrong with the rows, in words. Throws if it cannot tell. */
  Optional<String> difference(BenchQuestion question, Outcome.Answered answer) throws IOException;
}
