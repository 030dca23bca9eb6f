package org.muster.protocol.overlay;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.roster.SiteRecords;
import org.muster.core.runtime.Cancellable;

/** All peers have one roster, so there is nothing to learn. */
public final class SharedRoster implements RosterSync {
  @Override
  public Cancellable learnOfReadySites(Runnable done) {
    done.run();
    return Cancellable.NOTHING;
  }

  @Override
  public void learnFrom(String site, Consumer<Boolean> done) {
    done.accept(true);
  }

  @Override
  public void learn(String site, List<SiteRecords> records, Consumer<Boolean> done) {
    done.accept(true);
  }
}
