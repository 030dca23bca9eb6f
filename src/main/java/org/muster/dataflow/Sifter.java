package org.muster.dataflow;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.muster.dataflow.wire.Pass;
import org.muster.overlay.SoftTable;
import org.muster.query.Bundle;
import org.muster.query.Contribution;
import org.muster.query.MissingSite;
import org.muster.query.Query;
import org.muster.runtime.Cancellable;
import org.muster.runtime.Scope;

/** A site's part in both passes. It scans once, and keeps the whole contribution between them. */
final class Sifter {
  private static final long MOST_KEPT_BYTES = 128 << 20;

  /** For a second root that has counted the same rows. */
  private static final long KEPT_AFTER_SIFTING_MILLIS = 2_000;

  private final Context context;
  private final SoftTable<ByteString, Contribution.Rows> kept;
  private long keptBytes;

  Sifter(Context context) {
    this.context = context;
    this.kept = new SoftTable<>(context.loop(), rows -> keptBytes -= rows.getSerializedSize());
  }

  Cancellable contribute(
      Query query, ByteString signature, Pass pass, Consumer<Contribution> done) {
    Engine engine = context.engine();
    Contribution.Rows known = kept.get(signature);
    if (Passes.isSecond(pass)) {
      if (known == null || !Passes.isIntact(pass)) {
        return context.loop().schedule(0, () -> done.accept(absent(MissingSite.Reason.FAILED)));
      }
      keep(signature, known, KEPT_AFTER_SIFTING_MILLIS);
      return engine.sift(query, known.getBundle(), pass.getFilter(), replying(known, done));
    }
    if (!pass.getCounting()) {
      return engine.contribute(query, done);
    }
    Scope scope = new Scope();
    Consumer<Contribution.Rows> count =
        rows -> {
          long millis = query.getTerms().getDeadlineMillis();
          keep(signature, rows, Math.clamp(millis, 0, Timetable.LONGEST_MILLIS));
          scope.add(engine.count(query, rows.getBundle(), replying(rows, done)));
        };
    if (known != null) {
      count.accept(known);
      return scope;
    }
    scope.add(
        engine.contribute(
            query,
            whole -> {
              if (!whole.hasRows()) {
                done.accept(whole);
              } else if (keptBytes > MOST_KEPT_BYTES) {
                done.accept(absent(MissingSite.Reason.OVERLOADED));
              } else {
                count.accept(whole.getRows());
              }
            }));
    return scope;
  }

  private void keep(ByteString signature, Contribution.Rows rows, long millis) {
    kept.expire(signature);
    keptBytes += rows.getSerializedSize();
    kept.put(signature, rows, millis);
  }

  private static Consumer<Computed<Bundle>> replying(
      Contribution.Rows whole, Consumer<Contribution> done) {
    return computed ->
        done.accept(
            switch (computed) {
              case Computed.Value(Bundle bundle) ->
                  Contribution.newBuilder().setRows(whole.toBuilder().setBundle(bundle)).build();
              case Computed.QueryFault(String message) ->
                  Contribution.newBuilder().setFailure(message).build();
              case Computed.PeerFault(String _) -> absent(MissingSite.Reason.FAILED);
            });
  }

  private static Contribution absent(MissingSite.Reason reason) {
    return Contribution.newBuilder().setAbsent(reason).build();
  }
}
