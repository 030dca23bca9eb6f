package org.muster.lab.simulation.hostile;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.testpact.ForwardingEngine;

/**
 * An engine that leaves out one input of each step, or counts it twice. Its results are well
 * formed, and its peer signs them in good faith, both as a holder and as a checker.
 */
public final class FalsifyingEngine extends ForwardingEngine {
  public FalsifyingEngine(Engine honest) {
    super(honest);
  }

  @Override
  public Cancellable merge(
      Query query, List<Submission> submissions, Consumer<Computed<Merged>> done) {
    return engine.merge(query, tampered(query, submissions), done);
  }

  @Override
  public Cancellable reduce(
      Query query,
      int stage,
      List<Bundle> blocks,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done) {
    return engine.reduce(query, stage, tampered(query, blocks), layout, done);
  }

  @Override
  public Cancellable finish(Query query, List<Bundle> blocks, Consumer<Computed<ByteString>> done) {
    return engine.finish(query, tampered(query, blocks), done);
  }

  private static <T> List<T> tampered(Query query, List<T> inputs) {
    List<T> changed = new ArrayList<>(inputs);
    if (!inputs.isEmpty() && query.getKey() < 0) {
      changed.removeLast();
    } else if (!inputs.isEmpty()) {
      changed.add(inputs.getLast());
    }
    return changed;
  }
}
