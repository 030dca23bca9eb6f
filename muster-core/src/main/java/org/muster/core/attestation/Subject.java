package org.muster.core.attestation;

import org.muster.core.query.Query;

/**
 * The fields that identify a question in its answer. Every signature covers them, so that it cannot
 * be reused for another question.
 */
public record Subject(long key, String askingSite, long asOfMillis, String sql) {
  public static Subject of(Query query) {
    return new Subject(
        query.getKey(), query.getAskingSite(), query.getAsOfMillis(), query.getSql());
  }
}
