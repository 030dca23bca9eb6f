package org.muster.protocol.query.checker;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Bundle;
import org.muster.core.query.Finding;
import org.muster.core.query.Verdict;
import org.muster.core.roster.Roster;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.Efforts;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.trust.Disputes;
import org.muster.protocol.query.wire.Exhibit;
import org.muster.protocol.query.wire.ExhibitReply;
import org.slf4j.LoggerFactory;

/**
 * Does one step again, and comes to a verdict.
 *
 * <p>The same inputs always give the same rows. They nearly always give the same bytes too, and
 * then the digests that the holder has signed settle it. But a peer that is short of memory may
 * order or pack its rows differently. So if the bytes differ, the checker asks for the holder's
 * output and compares the rows.
 */
final class StepCheck {
  private enum State {
    AWAITING_INPUTS,
    COMPUTING,
    AWAITING_OUTPUTS,
    COMPARING,
    DECIDED
  }

  private final Job job;
  private final String holder;
  private final Parcels parcels;
  private final Reruns reruns;
  private final Exhibit exhibit;
  private final ShownStep step;
  private State state = State.AWAITING_INPUTS;
  private @Nullable Responder<ExhibitReply> responder;
  private long rowsIn;
  private List<Bundle> own = List.of();
  private @Nullable Verdict verdict;

  StepCheck(Job job, Parcels parcels, Reruns reruns, ShownStep step) {
    this.job = job;
    this.holder = step.holder();
    this.parcels = parcels;
    this.reruns = reruns;
    this.exhibit = step.exhibit();
    this.step = step;
  }

  /** The holder calls again if the reply is lost. */
  void replyTo(Responder<ExhibitReply> call) {
    responder = call;
  }

  Optional<Verdict> verdict() {
    return Optional.ofNullable(verdict);
  }

  void advance() {
    if (state == State.AWAITING_INPUTS && parcels.have(exhibit.getInputsList())) {
      state = State.COMPUTING;
      if (knowsAllSigners()) {
        verifyInputs();
      } else {
        job.learnFrom(holder, _ -> verifyInputs());
      }
    } else if (state == State.AWAITING_OUTPUTS && parcels.have(exhibit.getOutputsList())) {
      state = State.COMPARING;
      withParts(exhibit.getOutputsList(), this::compare);
    }
    if (responder != null && state != State.AWAITING_INPUTS && state != State.COMPUTING) {
      responder.reply(
          ExhibitReply.newBuilder().setWantsOutputs(state == State.AWAITING_OUTPUTS).build());
      responder = null;
    }
  }

  private boolean knowsAllSigners() {
    Roster roster = job.context().overlay().roster();
    return roster.find(holder).isPresent()
        && step.covered().stream().allMatch(site -> roster.find(site.getSite()).isPresent());
  }

  private void verifyInputs() {
    if (!step.isSigned()) {
      decide(Finding.UNCONFIRMED);
      return;
    }
    withParts(
        exhibit.getInputsList(),
        parts ->
            job.digest(
                parts,
                digests -> {
                  if (step.hasRead(digests)) {
                    rowsIn = Efforts.rowsOf(parts);
                    reruns.redo(step, parts, digests, orUnconfirmed(this::computed));
                  } else {
                    decide(Finding.UNCONFIRMED);
                  }
                }));
  }

  private void computed(List<Bundle> blocks) {
    isWhatWasSigned(
        blocks,
        isSame -> {
          if (isSame) {
            decide(Finding.CONFIRMED);
            return;
          }
          job.context().counters().add(Counter.STEPS_COMPARED, 1);
          job.hold(
              blocks,
              held -> {
                own = held;
                state = State.AWAITING_OUTPUTS;
              });
        });
  }

  private void compare(List<Bundle> shown) {
    isWhatWasSigned(
        shown,
        isSigned -> {
          if (isSigned) {
            haveSameRows(own, shown, same -> decide(same ? Finding.CONFIRMED : Finding.WRONG));
          } else {
            decide(Finding.UNCONFIRMED);
          }
        });
  }

  private void isWhatWasSigned(List<Bundle> blocks, Consumer<Boolean> done) {
    if (step.isLast()) {
      job.read(blocks, () -> step.hasWritten(AnswerRows.of(blocks)), done);
    } else {
      job.digest(blocks, digests -> done.accept(step.hasWritten(digests)));
    }
  }

  private void haveSameRows(List<Bundle> blocks, List<Bundle> others, Consumer<Boolean> done) {
    if (step.isLast()) {
      Supplier<Boolean> comparison =
          () ->
              AnswerRows.areSame(
                  job.query().getPlan(), AnswerRows.of(blocks), AnswerRows.of(others));
      List<Bundle> both = ImmutableList.copyOf(Iterables.concat(blocks, others));
      job.read(both, comparison, done);
    } else {
      reruns.<Boolean>attempt(
          same -> job.context().engine().haveSameRows(job.query(), blocks, others, same),
          orUnconfirmed(done));
    }
  }

  private void withParts(List<Exhibit.Part> parts, Consumer<List<Bundle>> done) {
    orUnconfirmed(done).accept(parcels.cut(parts));
  }

  private <T> Consumer<Optional<T>> orUnconfirmed(Consumer<T> done) {
    return value -> value.ifPresentOrElse(done, () -> decide(Finding.UNCONFIRMED));
  }

  /** The audit log has the question under this key. */
  private void logDispute(Finding finding, boolean wasCompared) {
    LoggerFactory.getLogger(StepCheck.class)
        .info(
            "event=step_disputed site={} holder={} query={} stage={} partition={} partitions={} hot_keys={} rows_in={} compared={} finding={}",
            job.context().self(),
            holder,
            HexFormat.of().toHexDigits(job.query().getKey()),
            step.stage(),
            step.attestation().getPartition(),
            exhibit.getLayout().getPartitions(),
            exhibit.getLayout().getHotKeysCount(),
            rowsIn,
            wasCompared,
            finding);
  }

  private void decide(Finding finding) {
    Context context = job.context();
    boolean wasCompared = state == State.COMPARING;
    state = State.DECIDED;
    verdict = context.attestations().verdict(holder, step.claim(), finding);
    if (finding != Finding.CONFIRMED) {
      logDispute(finding, wasCompared);
    }
    if (step.stage() == 0) {
      parcels.release(exhibit.getInputsList());
    }
    own = List.of();
    context.counters().add(Counter.STEPS_CHECKED, 1);
    context.counters().add(Counter.STEPS_DISPUTED, finding == Finding.CONFIRMED ? 0 : 1);
    if (finding == Finding.WRONG) {
      // The root may be the holder or its accomplice, and then asks nobody to settle it.
      context
          .disputes()
          .keep(Disputes.of(job.query(), step.attestation(), step.covered(), List.of(verdict)));
    }
  }
}
