package org.muster.protocol.query.checker;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.query.Bundle;
import org.muster.core.query.CoveredSite;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.role.StepWork;

/**
 * A checker's own computing of one step, which starts when this is made. Its result is a stage's
 * blocks, an answer's rows as one block, or a seal's merged rows as one block. There is none if the
 * inputs do not give one.
 */
final class Rerun {
  private final Job job;
  private final Scope held;
  private boolean isDone;
  private Optional<List<Bundle>> result = Optional.empty();
  private @Nullable Consumer<Optional<List<Bundle>>> reader;

  Rerun(Job job, ShownStep step, List<Bundle> inputs) {
    this.job = job;
    held = job.own(new Scope());
    StepWork work = new StepWork(job.context(), step.query(), step.exhibit().getLayout());
    if (step.isLast()) {
      Rerun.<ByteString>attempt(
          job,
          done -> work.finish(inputs, done),
          rows -> computed(rows.map(text -> List.of(StepWork.blockOf(text)))));
    } else if (step.stage() > 0) {
      attempt(job, done -> work.reduce(step.stage(), inputs, done), this::computed);
    } else {
      merge(step, inputs);
    }
  }

  /**
   * Computes, and gives nothing if the query is at fault. The holder may have signed a result, so
   * that is a disagreement, and must not fail the query.
   */
  static <T> void attempt(
      Job job, Function<Consumer<Computed<T>>, Cancellable> work, Consumer<Optional<T>> done) {
    var _ =
        job.<Optional<T>>compute(
            result ->
                work.apply(
                    computed ->
                        result.accept(
                            computed instanceof Computed.QueryFault<T>
                                ? new Computed.Value<>(Optional.empty())
                                : computed.map(Optional::of))),
            done);
  }

  /** Hands over the result, perhaps before this returns. Call it only once. */
  void whenDone(Consumer<Optional<List<Bundle>>> done) {
    reader = done;
    if (isDone) {
      finish(result);
    }
  }

  private void merge(ShownStep step, List<Bundle> inputs) {
    List<Submission> submissions = new ArrayList<>();
    for (CoveredSite site : step.covered()) {
      Optional<Member> member = job.context().overlay().roster().find(site.getSite());
      if (member.isEmpty()) {
        finish(Optional.empty());
        return;
      }
      Bundle rows = inputs.get(submissions.size());
      submissions.add(
          new Submission(site.getSite(), member.get().kind(), member.get().region(), rows));
    }
    Rerun.<Merged>attempt(
        job,
        done -> job.context().engine().merge(step.query(), submissions, done),
        // Screening reads the roster, and the holder's may differ. So nobody is accused.
        merged ->
            computed(
                merged.filter(all -> all.rejected().isEmpty()).map(all -> List.of(all.rows()))));
  }

  /** A result that has to wait for its reader is counted meanwhile, and may be spilled. */
  private void computed(Optional<List<Bundle>> blocks) {
    if (reader != null || blocks.isEmpty()) {
      finish(blocks);
      return;
    }
    var _ =
        job.<List<Bundle>>compute(
            done -> {
              held.add(job.context().transfers().hold(job.query(), blocks.get(), done));
              return Cancellable.NOTHING;
            },
            kept -> finish(Optional.of(kept)));
  }

  private void finish(Optional<List<Bundle>> blocks) {
    isDone = true;
    result = reader == null ? blocks : Optional.empty();
    if (reader != null) {
      held.cancel();
      reader.accept(blocks);
    }
  }
}
