package org.muster.dataflow;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import org.muster.dataflow.wire.Pass;
import org.muster.plan.Exchange;
import org.muster.plan.Plan;
import org.muster.plan.Stage;
import org.muster.query.Query;

/**
 * A query with a sieve runs as two attempts. The first counts buckets, and its result is a filter.
 * The second is the ordinary plan, over the rows of the same snapshots that pass the filter.
 */
final class Passes {
  private Passes() {}

  static Pass first(Query query) {
    return Pass.newBuilder().setCounting(query.getPlan().hasSieve()).build();
  }

  static Pass second(ByteString filter) {
    return Pass.newBuilder().setFilter(filter).setFilterDigest(digestOf(filter)).build();
  }

  static boolean isSecond(Pass pass) {
    return !pass.getFilterDigest().isEmpty();
  }

  static boolean isIntact(Pass pass) {
    return !isSecond(pass) || digestOf(pass.getFilter()).equals(pass.getFilterDigest());
  }

  /** The query as custodians and reducers run it in this pass. */
  static Query queryFor(Query query, Pass pass) {
    if (!pass.getCounting()) {
      return query;
    }
    return query.toBuilder()
        .setPlan(
            Plan.newBuilder()
                .setSieve(query.getPlan().getSieve().toBuilder().setCounting(true))
                .addStages(Stage.getDefaultInstance())
                .addStages(Stage.newBuilder().addReads(0))
                .addStages(Stage.newBuilder().addReads(1).setSingle(true))
                .addExchanges(Exchange.getDefaultInstance())
                .addExchanges(
                    Exchange.newBuilder()
                        .setStage(1)
                        .setDistribution(Exchange.Distribution.GATHER)))
        .build();
  }

  private static ByteString digestOf(ByteString filter) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(filter.asReadOnlyByteBuffer()).asBytes());
  }
}
