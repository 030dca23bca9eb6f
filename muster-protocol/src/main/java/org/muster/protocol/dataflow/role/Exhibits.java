package org.muster.protocol.dataflow.role;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.core.query.Attestation;
import org.muster.core.query.Bundle;
import org.muster.core.query.Precedence;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.wire.Destination;
import org.muster.protocol.dataflow.wire.Exhibit;
import org.muster.protocol.dataflow.wire.ExhibitReply;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.overlay.ReplyListener;

/**
 * A holder's side of the checks. It shows each step that it has signed, with the step's inputs, to
 * each checker that the root names. Steps are kept until the role ends, for checkers that come
 * later.
 */
public final class Exhibits {
  private record Shown(Exhibit exhibit, List<Bundle> inputs, List<Bundle> outputs) {}

  private final Job job;
  private final String root;
  private final CheckerPool pool;
  private final Set<Destination> checkers = new LinkedHashSet<>();

  /** By the name of the block that holds their inputs. */
  private final Map<Long, Shown> steps = new LinkedHashMap<>();

  private final Table<Destination, Long, Scope> sent = HashBasedTable.create();
  private long added;

  public Exhibits(Job job, String root) {
    this.job = job;
    this.root = root;
    this.pool = new CheckerPool(job.context(), job.query(), job.context().self());
    job.own(() -> sent.values().forEach(Scope::cancel));
  }

  /** Takes the root's present list of checkers. */
  public void showTo(List<Destination> named) {
    for (Destination checker : List.copyOf(checkers)) {
      if (!named.contains(checker)) {
        checkers.remove(checker);
        sent.row(checker).values().forEach(Scope::cancel);
      }
    }
    for (Destination checker : named) {
      if (!checkers.contains(checker) && pool.includes(checker.getSite())) {
        checkers.add(checker);
        job.reviewSoon();
      }
    }
  }

  /**
   * Has a step shown, until the result is cancelled. That lets go of its rows.
   *
   * @param exhibit has the step, its layout, the name of its blocks, and a part for each input
   */
  public Cancellable add(Exhibit.Builder exhibit, List<Bundle> inputs, List<Bundle> outputs) {
    for (int place = 0; place < inputs.size(); place++) {
      exhibit.getInputsBuilder(place).setBatches(inputs.get(place).getBatchesCount());
    }
    outputs.forEach(block -> exhibit.addOutputsBuilder().setBatches(block.getBatchesCount()));
    long block = 2 * added++;
    steps.put(block, new Shown(exhibit.setRoot(root).setBlock(block).build(), inputs, outputs));
    return () -> {
      steps.remove(block);
      sent.column(block).values().forEach(Scope::cancel);
    };
  }

  /** Sends what is due. Call it in each review, since the checkers must be logged first. */
  public void advance() {
    for (Destination checker : checkers) {
      if (job.mayShowRowsTo(List.of(checker.getSite()))) {
        steps.forEach(
            (block, step) -> {
              if (!sent.contains(checker, block)
                  && (pool.isNear(checker.getSite()) || mayGoAnywhere(step.exhibit()))) {
                sent.put(checker, block, show(step, checker));
              }
            });
      }
    }
  }

  /**
   * The root holds the first partition, and may name any member for it. A seal that covers no
   * member who could check it has no rows but this site's and the asker's, and those go on to the
   * reducers.
   */
  private boolean mayGoAnywhere(Exhibit exhibit) {
    Attestation step = exhibit.getStep().getAttestation();
    if (step.getStage() > 0) {
      return step.getPartition() == 0 || root.equals(job.context().self());
    }
    return exhibit.getInputsList().stream()
        .noneMatch(input -> pool.includes(input.getReceipt().getSnapshot().getSite()));
  }

  private Scope show(Shown step, Destination checker) {
    Scope scope = new Scope();
    Exhibit exhibit = step.exhibit().toBuilder().setStore(checker.getStore()).build();
    ReplyListener<ExhibitReply> listener =
        reply -> {
          if (reply.getWantsOutputs()) {
            scope.add(push(checker, exhibit.getBlock() + 1, step.outputs()));
          }
        };
    job.context().overlay().detector().suggestRelay(checker.getSite(), root);
    scope.add(
        job.dht()
            .call(
                checker.getSite(),
                Procedures.EXHIBIT,
                exhibit,
                Precedence.of(job.query()),
                listener));
    scope.add(push(checker, exhibit.getBlock(), step.inputs()));
    return scope;
  }

  /** As one block, which takes far fewer frames than a block for each site would. */
  private Cancellable push(Destination checker, long name, List<Bundle> parts) {
    Bundle.Builder joined = Bundle.newBuilder();
    parts.forEach(part -> joined.addAllBatches(part.getBatchesList()));
    return job.context()
        .transfers()
        .push(
            Precedence.of(job.query()),
            root,
            checker,
            name,
            joined.build(),
            1,
            () -> {},
            job::resign);
  }
}
