package org.muster.core.attestation;

import org.muster.core.query.Query;

/** A question, as far as its answer shows it. Every signature is bound to this. */
public record Subject(long key, String askingSite, long asOfMillis, String sql) {
  public static Subject of(Query query) {
    return new Subject(
        query.getKey(), query.getAskingSite(), query.getAsOfMillis(), query.getSql());
  }
}
