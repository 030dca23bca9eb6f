package org.muster.lab.simulation.scenarios;

import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.plan.Pass;
import org.muster.core.query.Cautions;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.query.question.AnnouncedSize;
import org.muster.protocol.query.question.QuestionPlanner;
import org.muster.protocol.query.wire.QueryResult.Refused;

/**
 * Plans a question's passes on a simulated loop, and brings on retries. It loses findings of some
 * scouts, so that their proofs fail, and announces a single row for some answers.
 */
final class SteppedPlanner implements QuestionPlanner {
  private static final int LONGEST_PLANNING_MILLIS = 100;

  private final Loop loop;
  private final Pass first;
  private final Multiset<String> pathsTaken;
  private String previous = "nothing";

  /** Each pass adds a path, such as "Hinted after Scout". */
  SteppedPlanner(Loop loop, Pass first, Multiset<String> pathsTaken) {
    this.loop = loop;
    this.first = first;
    this.pathsTaken = pathsTaken;
  }

  @Override
  public Cancellable planFirst(Consumer<Planned> done) {
    return planNext(() -> first, Optional.empty(), done);
  }

  @Override
  public Cancellable planNext(
      Supplier<Pass> next, Optional<Refused> earlier, Consumer<Planned> done) {
    return loop.schedule(
        loop.random().nextInt(LONGEST_PLANNING_MILLIS), () -> done.accept(planned(next.get())));
  }

  private Planned planned(Pass pass) {
    String kind = pass.getClass().getSimpleName();
    pathsTaken.add(kind + " after " + previous);
    previous = kind;
    Cautions none = Cautions.getDefaultInstance();
    if (loop.random().nextInt(3) > 0) {
      return new Planned(pass, AnnouncedSize.NONE, none);
    }
    if (pass instanceof Pass.Scout scout) {
      return new Planned(forgetful(scout), AnnouncedSize.NONE, none);
    }
    pathsTaken.add("one row announced");
    return new Planned(pass, new AnnouncedSize(1, 0), none);
  }

  /** It keeps the last finding, which may be a threshold, and half of the others. */
  private static Pass forgetful(Pass.Scout scout) {
    return new Pass.Scout(
        scout.plan(),
        findings ->
            scout.next().apply(List.copyOf(findings.subList(findings.size() / 2, findings.size()))),
        scout.plain());
  }
}
