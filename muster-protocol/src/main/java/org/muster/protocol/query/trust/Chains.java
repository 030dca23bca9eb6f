package org.muster.protocol.query.trust;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.List;
import org.muster.core.attestation.Digests;
import org.muster.core.plan.Plan;
import org.muster.core.query.Attestation;
import org.muster.core.query.Chain;
import org.muster.core.query.Layout;
import org.muster.core.query.Manifest;
import org.muster.protocol.query.wire.Step;
import org.muster.protocol.query.wire.Topology;

/** Follows an answer's blocks from its seals to its rows, one digest at a time. */
public final class Chains {
  private Chains() {}

  /** The chain of these steps, of which the seals' come first. */
  public static Chain of(Layout layout, List<Step> steps) {
    Chain.Builder chain = Chain.newBuilder().setLayout(layout);
    steps.forEach(step -> chain.addOutputsBuilder().addAllDigests(step.getOutputsList()));
    return chain.build();
  }

  /**
   * Whether the manifest has every step that the plan needs under one layout, and each has signed
   * for reading exactly the blocks that its producers have signed for writing.
   */
  public static boolean holds(Chain chain, Plan plan, Manifest manifest) {
    Layout layout = chain.getLayout();
    if (layout.getPartitions() < 1
        || layout.getPartitions() > Topology.MOST_PARTITIONS
        || chain.getOutputsCount() != manifest.getSealsCount() + manifest.getStepsCount()) {
      return false;
    }
    Topology topology = new Topology(plan, layout.getPartitions());
    Iterator<Attestation> steps =
        Iterables.concat(manifest.getSealsList(), manifest.getStepsList()).iterator();
    Iterator<Chain.Outputs> outputs = chain.getOutputsList().iterator();
    ListMultimap<Integer, List<ByteString>> written = ArrayListMultimap.create();
    for (int stage = 0; stage <= topology.lastStage(); stage++) {
      int width = stage == 0 ? manifest.getSealsCount() : topology.width(stage);
      int blocks = stage == topology.lastStage() ? 1 : topology.receivers(stage);
      for (int place = 0; place < width; place++) {
        if (!steps.hasNext()) {
          return false;
        }
        Attestation step = steps.next();
        List<ByteString> digests = outputs.next().getDigestsList();
        int partition = stage == 0 ? 0 : place;
        List<ByteString> read =
            stage == 0 ? List.of() : topology.inputs(stage, partition, written::get);
        if (step.getStage() != stage
            || step.getPartition() != partition
            || digests.size() != blocks
            || !step.getOutputs().equals(Digests.sum(digests))
            || !step.getBasis().equals(Digests.ofBasis(plan, layout, read, digests))) {
          return false;
        }
        written.put(stage, digests);
      }
    }
    return !steps.hasNext();
  }
}
