package org.muster.protocol.query.trust;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import org.muster.protocol.query.wire.StepSet;

/** Converts between a {@link StepSet} and the digests of its steps' claims, by holder. */
public final class StepSets {
  private StepSets() {}

  public static StepSet encode(long query, SetMultimap<String, ByteString> steps) {
    StepSet.Builder set = StepSet.newBuilder().setKey(query);
    steps.forEach((holder, claim) -> set.addStepsBuilder().setHolder(holder).setClaim(claim));
    return set.build();
  }

  public static ImmutableSetMultimap<String, ByteString> decode(StepSet set) {
    return set.getStepsList().stream()
        .collect(
            ImmutableSetMultimap.toImmutableSetMultimap(
                StepSet.Entry::getHolder, StepSet.Entry::getClaim));
  }
}
