package org.muster.protocol.dataflow.manifest;

import java.util.stream.Stream;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.MissingSite;
import org.muster.protocol.dataflow.wire.Round;
import org.muster.protocol.dataflow.wire.Seal;

/** A seal, and where its rows are. */
public record Sealed(int cell, String aggregator, Seal seal) {
  /** The covered sites, then the missing. */
  public static Stream<String> sitesOf(Seal seal) {
    return Stream.concat(
        seal.getCoveredList().stream().map(CoveredSite::getSite),
        seal.getMissingList().stream().map(MissingSite::getSite));
  }

  public Round.Source source() {
    return Round.Source.newBuilder().setAggregator(aggregator).setSeal(seal.getId()).build();
  }
}
