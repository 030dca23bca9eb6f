package org.muster.protocol.query.role;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.muster.core.attestation.Digests;
import org.muster.core.query.Bundle;
import org.muster.core.query.Precedence;
import org.muster.protocol.query.wire.Destination;

/**
 * The blocks that one execution of one step has made, one for each receiving partition. They are
 * kept until the role ends, so that every reducer that ever holds a partition gets the same rows.
 */
public final class Output {
  private final Job job;
  private final String root;
  private final long name;
  private final List<Bundle> blocks;
  private final Set<Destination> pushed = new HashSet<>();
  private final Set<Destination> delivered = new HashSet<>();

  public Output(Job job, String root, long name, List<Bundle> blocks) {
    this.job = job;
    this.root = root;
    this.name = name;
    this.blocks = blocks;
  }

  /** The digests of the blocks, given those of their rows. */
  public List<ByteString> digests(List<ByteString> ofRows) {
    return Digests.ofBlocks(name, ofRows);
  }

  /**
   * Pushes each block to its partition's reducer, unless that has been done. Call it in each
   * review, since the reducers must be logged first.
   */
  public void pushTo(List<Destination> reducers) {
    List<Destination> receivers = reducers.subList(0, blocks.size());
    if (hasGoneTo(reducers)
        || !job.mayShowRowsTo(Lists.transform(receivers, Destination::getSite))) {
      return;
    }
    for (int partition = 0; partition < blocks.size(); partition++) {
      Destination reducer = reducers.get(partition);
      if (pushed.add(reducer)
          && job.payToSend(reducer.getSite(), blocks.get(partition).getSerializedSize())) {
        // The root replaces a reducer that it cannot reach, so it can relay to any that it keeps.
        job.context().health().suggestRelay(reducer.getSite(), root);
        Runnable done =
            () -> {
              delivered.add(reducer);
              if (delivered.containsAll(receivers)) {
                job.reviewSoon();
              }
            };
        job.own(
            job.context()
                .transfers()
                .push(
                    Precedence.of(job.query()),
                    root,
                    reducer,
                    name,
                    blocks.get(partition),
                    blocks.size(),
                    done,
                    job::resign));
      }
    }
  }

  public boolean hasGoneTo(List<Destination> reducers) {
    return pushed.containsAll(reducers.subList(0, blocks.size()));
  }

  public boolean isDeliveredTo(List<Destination> reducers) {
    return delivered.containsAll(reducers.subList(0, blocks.size()));
  }
}
