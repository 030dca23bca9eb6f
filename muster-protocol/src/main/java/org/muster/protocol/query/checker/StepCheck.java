package org.muster.protocol.query.checker;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.query.Bundle;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Finding;
import org.muster.core.query.Verdict;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.query.exchange.BlockStore;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.Efforts;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.role.StepWork;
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
  private final BlockStore store;
  private final Exhibit exhibit;
  private final ShownStep step;
  private State state = State.AWAITING_INPUTS;
  private @Nullable Responder<ExhibitReply> responder;
  private List<Bundle> inputs = List.of();
  private List<Bundle> own = List.of();
  private @Nullable Verdict verdict;

  StepCheck(Job job, String holder, BlockStore store, Exhibit exhibit) {
    this.job = job;
    this.holder = holder;
    this.store = store;
    this.exhibit = exhibit;
    this.step = new ShownStep(job.context(), job.query(), holder, exhibit);
  }

  /** The holder calls again if the reply is lost. */
  void replyTo(Responder<ExhibitReply> call) {
    responder = call;
  }

  Optional<Verdict> verdict() {
    return Optional.ofNullable(verdict);
  }

  void advance() {
    if (state == State.AWAITING_INPUTS && step.hasArrived(exhibit.getInputsList(), store)) {
      state = State.COMPUTING;
      if (knowsAllSigners()) {
        verifyInputs();
      } else {
        job.learnFrom(holder, _ -> verifyInputs());
      }
    } else if (state == State.AWAITING_OUTPUTS
        && step.hasArrived(exhibit.getOutputsList(), store)) {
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
                    inputs = parts;
                    redo(this::computed);
                  } else {
                    decide(Finding.UNCONFIRMED);
                  }
                }));
  }

  /** Gives the step's blocks. An answer's rows are one block. */
  private void redo(Consumer<List<Bundle>> done) {
    StepWork work = new StepWork(job.context(), job.query(), exhibit.getLayout());
    if (step.isLast()) {
      this.<ByteString>compute(
          rows -> work.finish(inputs, rows), rows -> done.accept(List.of(StepWork.blockOf(rows))));
    } else if (step.stage() > 0) {
      compute(blocks -> work.reduce(step.stage(), inputs, blocks), done);
    } else {
      merge(merged -> compute(blocks -> work.deal(merged, blocks), done));
    }
  }

  private void merge(Consumer<Bundle> done) {
    List<Submission> submissions = new ArrayList<>();
    for (CoveredSite site : step.covered()) {
      Optional<Member> member = job.context().overlay().roster().find(site.getSite());
      if (member.isEmpty()) {
        decide(Finding.UNCONFIRMED);
        return;
      }
      submissions.add(
          new Submission(
              site.getSite(),
              member.get().kind(),
              member.get().region(),
              inputs.get(submissions.size())));
    }
    this.<Merged>compute(
        merged -> job.context().engine().merge(job.query(), submissions, merged),
        merged -> {
          if (merged.rejected().isEmpty()) {
            done.accept(merged.rows());
          } else {
            // Screening reads the roster, and the holder's may differ.
            decide(Finding.UNCONFIRMED);
          }
        });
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
      compute(same -> job.context().engine().haveSameRows(job.query(), blocks, others, same), done);
    }
  }

  private void withParts(List<Exhibit.Part> parts, Consumer<List<Bundle>> done) {
    step.cut(parts, store).ifPresentOrElse(done, () -> decide(Finding.UNCONFIRMED));
  }

  /**
   * The holder has signed a result, so a fault here is a disagreement and must not fail the query.
   */
  private <T> void compute(Function<Consumer<Computed<T>>, Cancellable> work, Consumer<T> done) {
    var _ =
        job.<Optional<T>>compute(
            result ->
                work.apply(
                    computed ->
                        result.accept(
                            computed instanceof Computed.QueryFault<T>
                                ? new Computed.Value<>(Optional.empty())
                                : computed.map(Optional::of))),
            value -> value.ifPresentOrElse(done, () -> decide(Finding.UNCONFIRMED)));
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
            Efforts.rowsOf(inputs),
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
    inputs = List.of();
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
