package org.muster.lab.simulation.pact;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.plan.Pass;
import org.muster.core.query.Cautions;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.lab.simulation.model.Passes;
import org.muster.protocol.query.question.AnnouncedSize;
import org.muster.protocol.query.question.QuestionPlanner;
import org.muster.protocol.query.wire.QueryResult.Refused;

/** Gives a model question's passes. Only on a timed machine does that take any time. */
record ModelPlanner(Site asker, Passes passes) implements QuestionPlanner {
  @Override
  public Cancellable planFirst(Consumer<Planned> done) {
    return plan(passes.first(), done);
  }

  @Override
  public Cancellable planNext(
      Supplier<Pass> next, Optional<Refused> earlier, Consumer<Planned> done) {
    return plan(next.get(), done);
  }

  private Cancellable plan(Pass pass, Consumer<Planned> done) {
    Scope planning = new Scope();
    asker.compute(
        costs -> costs.engineFactor() * passes.planMillis(pass),
        () -> {
          if (!planning.isCancelled()) {
            done.accept(new Planned(pass, AnnouncedSize.NONE, Cautions.getDefaultInstance()));
          }
        });
    return planning;
  }
}
