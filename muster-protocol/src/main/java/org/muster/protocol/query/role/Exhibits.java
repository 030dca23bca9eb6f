package org.muster.protocol.query.role;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.muster.core.query.Attestation;
import org.muster.core.query.Bundle;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.query.exchange.BlockStore;
import org.muster.protocol.query.wire.Destination;
import org.muster.protocol.query.wire.Exhibit;

/**
 * A holder's side of the checks. It shows each step that it has signed, with the step's inputs, to
 * each checker that the root names. Steps are kept until the role ends, for checkers that come
 * later.
 */
public final class Exhibits {
  /** A signed step, and its showing to each checker so far. */
  private static final class Signed {
    final Exhibit exhibit;
    final List<BlockStore.Name> inputs;
    final List<Bundle> outputs;
    final Map<Destination, Cancellable> showings = new LinkedHashMap<>();

    Signed(Exhibit exhibit, List<BlockStore.Name> inputs, List<Bundle> outputs) {
      this.exhibit = exhibit;
      this.inputs = inputs;
      this.outputs = outputs;
    }
  }

  private final Job job;
  private final String root;
  private final BlockStore store;
  private final CheckerPool pool;
  private final Map<Destination, CheckerFeed> feeds = new LinkedHashMap<>();
  private final List<Signed> steps = new ArrayList<>();

  /**
   * @param store must keep the inputs of every step until the role ends
   */
  public Exhibits(Job job, String root, BlockStore store) {
    this.job = job;
    this.root = root;
    this.store = store;
    this.pool = new CheckerPool(job.context(), job.query(), job.context().self());
    job.own(() -> feeds.values().forEach(CheckerFeed::cancel));
  }

  /** Takes the root's present list of checkers. */
  public void showTo(List<Destination> named) {
    for (Destination checker : List.copyOf(feeds.keySet())) {
      if (!named.contains(checker)) {
        requireNonNull(feeds.remove(checker)).cancel();
      }
    }
    for (Destination checker : named) {
      if (!feeds.containsKey(checker) && pool.includes(checker.getSite())) {
        feeds.put(checker, new CheckerFeed(job, root, checker, store));
        job.reviewSoon();
      }
    }
  }

  /**
   * Has the checkers that are ready start on a stage which this peer is only beginning, so that a
   * pass does not wait for its slowest reducer and then again for its slowest checker. See
   * journal/checking-beside-the-reducer.md.
   *
   * @param exhibit as for {@link #add}, but its step has only the stage
   */
  public void preview(Exhibit exhibit, List<BlockStore.Name> inputs) {
    feeds.forEach(
        (checker, feed) -> {
          if (job.mayShowRowsTo(List.of(checker.getSite())) && pool.isNear(checker.getSite())) {
            feed.preview(exhibit, inputs);
          }
        });
  }

  /**
   * Has a step shown, until the result is cancelled. That lets go of its outputs.
   *
   * @param exhibit has the step, its layout, the name of its blocks, and a part for each input
   */
  public Cancellable add(Exhibit exhibit, List<BlockStore.Name> inputs, List<Bundle> outputs) {
    Signed step = new Signed(exhibit, inputs, outputs);
    steps.add(step);
    return () -> {
      steps.remove(step);
      step.showings.values().forEach(Cancellable::cancel);
    };
  }

  /**
   * Sends what is due. Call it in each review, since the checkers must be logged first.
   *
   * @param expected blocks in the store that a later step will probably read
   */
  public void advance(Supplier<List<BlockStore.Name>> expected) {
    feeds.forEach(
        (checker, feed) -> {
          if (!job.mayShowRowsTo(List.of(checker.getSite()))) {
            return;
          }
          boolean isNear = pool.isNear(checker.getSite());
          for (Signed step : steps) {
            if (isNear || mayGoAnywhere(step.exhibit)) {
              step.showings.computeIfAbsent(
                  checker, _ -> feed.show(step.exhibit, step.inputs, step.outputs));
            }
          }
          if (isNear) {
            feed.sendAhead(expected);
          }
        });
  }

  /** The present checkers that have been sent any rows. */
  public List<String> readers() {
    List<String> readers = new ArrayList<>(1);
    feeds.forEach(
        (checker, feed) -> {
          if (feed.hasSent()) {
            readers.add(checker.getSite());
          }
        });
    return readers;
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
}
