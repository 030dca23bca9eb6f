package org.muster.protocol.query.checker;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.query.Bundle;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Layout;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.role.SharedStages;
import org.muster.protocol.query.role.StepWork;

/**
 * A checker's own computing of its holder's steps. A stage is known by its inputs' digests, so what
 * a preview has started can serve only a signed step that has read the same bytes.
 */
final class Reruns {
  private record Key(int stage, Layout layout, List<ByteString> digests) {}

  private final Job job;
  private final SharedStages<Key, Optional<List<Bundle>>> stages = new SharedStages<>();

  Reruns(Job job) {
    this.job = job;
  }

  /**
   * Gives the step's blocks, or none if its inputs give none. An answer's rows are one block.
   *
   * @param digests those of the inputs, as this peer has computed them
   */
  void redo(
      ShownStep step,
      List<Bundle> inputs,
      List<ByteString> digests,
      Consumer<Optional<List<Bundle>>> done) {
    Layout layout = step.exhibit().getLayout();
    StepWork work = new StepWork(job.context(), job.query(), layout);
    if (step.isLast()) {
      this.<ByteString>attempt(
          rows -> work.finish(inputs, rows),
          rows -> done.accept(rows.map(text -> List.of(StepWork.blockOf(text)))));
    } else if (step.stage() > 0) {
      var _ =
          stages.compute(
              new Key(step.stage(), layout, digests),
              held -> reduce(work, step.stage(), inputs, held),
              done);
    } else {
      merge(
          step.covered(),
          inputs,
          merged -> attempt(blocks -> work.deal(merged, blocks), done),
          () -> done.accept(Optional.empty()));
    }
  }

  /** The holder had a result, so a fault here is a disagreement and must not fail the query. */
  <T> void attempt(Function<Consumer<Computed<T>>, Cancellable> work, Consumer<Optional<T>> done) {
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

  private Cancellable reduce(
      StepWork work, int stage, List<Bundle> inputs, Consumer<Optional<List<Bundle>>> done) {
    this.<List<Bundle>>attempt(
        blocks -> work.reduce(stage, inputs, blocks),
        made ->
            made.ifPresentOrElse(
                blocks -> job.hold(blocks, held -> done.accept(Optional.of(held))),
                () -> done.accept(made)));
    return Cancellable.NOTHING;
  }

  private void merge(
      List<CoveredSite> sites, List<Bundle> inputs, Consumer<Bundle> done, Runnable otherwise) {
    List<Submission> submissions = new ArrayList<>();
    for (CoveredSite site : sites) {
      Optional<Member> member = job.context().overlay().roster().find(site.getSite());
      if (member.isEmpty()) {
        otherwise.run();
        return;
      }
      submissions.add(
          new Submission(
              site.getSite(),
              member.get().kind(),
              member.get().region(),
              inputs.get(submissions.size())));
    }
    // Screening reads the roster, and the holder's may differ.
    this.<Merged>attempt(
        merged -> job.context().engine().merge(job.query(), submissions, merged),
        merged ->
            merged
                .filter(all -> all.rejected().isEmpty())
                .map(Merged::rows)
                .ifPresentOrElse(done, otherwise));
  }
}
