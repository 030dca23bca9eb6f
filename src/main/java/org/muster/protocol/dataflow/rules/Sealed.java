package org.muster.protocol.dataflow.rules;

import org.muster.protocol.dataflow.wire.Round;
import org.muster.protocol.dataflow.wire.Seal;

/** A seal, and where its rows are. */
public record Sealed(int cell, String custodian, Seal seal) {
  public Round.Source source() {
    return Round.Source.newBuilder().setCustodian(custodian).setSeal(seal.getId()).build();
  }
}
