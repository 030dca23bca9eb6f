package org.muster.protocol.query.root;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.function.Supplier;
import org.muster.core.attestation.CheckedSteps;
import org.muster.core.query.Manifest;
import org.muster.core.query.Precedence;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.trust.StepSets;
import org.muster.protocol.query.wire.Procedures;

/**
 * Which steps of a large pass go unchecked, as its root knows. Once a round has all its steps
 * signed, the asking peer draws the holders to be checked, and spares the others' steps. There is
 * one draw, so a step that is signed after it is always checked. So are the root's own.
 */
final class Sample {
  private enum State {
    UNDRAWN,
    DRAWING,
    DRAWN
  }

  private final Job job;
  private State state;
  private SetMultimap<String, ByteString> spared = ImmutableSetMultimap.of();

  Sample(Job job) {
    this.job = job;
    this.state =
        job.query().getTerms().getSampled() && !job.query().getScout()
            ? State.UNDRAWN
            : State.DRAWN;
  }

  /** Has every step checked, unless the draw has begun. */
  void forgo() {
    if (state == State.UNDRAWN) {
      state = State.DRAWN;
      job.reviewSoon();
    }
  }

  /**
   * Asks for the draw, unless that has been done.
   *
   * @param steps gives the digests of a round's claims, by holder
   */
  void drawAmong(Manifest manifest, Supplier<SetMultimap<String, ByteString>> steps) {
    if (!CheckedSteps.mayBeSampled(manifest)) {
      forgo();
    }
    if (state == State.UNDRAWN) {
      state = State.DRAWING;
      job.own(
          job.dht()
              .call(
                  job.query().getAskingSite(),
                  Procedures.DRAW,
                  StepSets.encode(job.query().getKey(), steps.get()),
                  Precedence.of(job.query()),
                  reply -> {
                    spared = StepSets.decode(reply);
                    state = State.DRAWN;
                    job.reviewSoon();
                  }));
    }
  }

  boolean isDrawn() {
    return state == State.DRAWN;
  }

  /** Whether any of the holder's steps is spared, or may yet be. */
  boolean maySpare(String holder) {
    return !holder.equals(job.context().self()) && (!isDrawn() || spared.containsKey(holder));
  }

  boolean spares(String holder, ByteString claim) {
    return spared.containsEntry(holder, claim);
  }
}
