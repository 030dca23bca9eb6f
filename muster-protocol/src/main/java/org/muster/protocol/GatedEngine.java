package org.muster.protocol;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.muster.core.query.Contribution;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.dataflow.engine.ContributionFilter;
import org.muster.protocol.dataflow.engine.Engine;
import org.muster.protocol.recovery.Recovery;
import org.muster.protocol.recovery.Standing;

/**
 * Keeps a site's own rows out of answers while its disk or its roster is in doubt. The peer can
 * still compute on the rows of others.
 *
 * <p>An answer confirms a snapshot just as an acknowledgement does, so rows also wait until the
 * witnesses have noted theirs.
 */
final class GatedEngine extends ContributionFilter {
  private static final Contribution RECOVERING =
      Contribution.newBuilder().setAbsent(MissingSite.Reason.RECOVERING).build();

  private final Loop loop;
  private final BooleanSupplier rosterCaughtUp;
  private final Recovery recovery;

  GatedEngine(Loop loop, Engine engine, BooleanSupplier rosterCaughtUp, Recovery recovery) {
    super(engine);
    this.loop = loop;
    this.rosterCaughtUp = rosterCaughtUp;
    this.recovery = recovery;
  }

  @Override
  public Cancellable contribute(Query query, Consumer<Contribution> done) {
    if (!mayBeCounted()) {
      return loop.schedule(0, () -> done.accept(RECOVERING));
    }
    // The witnesses write while the engine computes.
    recovery.announce();
    Release release = new Release(done);
    Cancellable computing = engine.contribute(query, release::whenNoted);
    return () -> {
      release.cancelled = true;
      computing.cancel();
    };
  }

  private boolean mayBeCounted() {
    return rosterCaughtUp.getAsBoolean() && recovery.standing() == Standing.INTACT;
  }

  private final class Release {
    private final Consumer<Contribution> done;
    private boolean cancelled;

    Release(Consumer<Contribution> done) {
      this.done = done;
    }

    void whenNoted(Contribution contribution) {
      if (!contribution.hasRows()) {
        done.accept(contribution);
        return;
      }
      recovery.whenNoted(
          contribution.getRows().getSnapshot().getSequence(),
          () -> {
            if (!cancelled) {
              done.accept(mayBeCounted() ? contribution : RECOVERING);
            }
          });
    }
  }
}
