package org.muster.protocol;

import java.util.function.BooleanSupplier;
import org.muster.protocol.query.contributor.Witnesses;
import org.muster.protocol.recovery.Recovery;
import org.muster.protocol.recovery.Standing;

/** What the peer's start and the recovery protocol say of this site's own rows. */
record OwnStanding(BooleanSupplier hasStarted, Recovery recovery) implements Witnesses {
  @Override
  public boolean mayBeCounted() {
    return hasStarted.getAsBoolean() && recovery.standing() == Standing.INTACT;
  }

  @Override
  public void announce() {
    recovery.announce();
  }

  @Override
  public long confirmedSequence() {
    return recovery.confirmedSequence();
  }

  @Override
  public void whenNoted(long sequence, Runnable task) {
    recovery.whenNoted(sequence, task);
  }
}
