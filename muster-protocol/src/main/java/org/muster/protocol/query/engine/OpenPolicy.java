package org.muster.protocol.query.engine;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;

/** Lets everything leave and logs nothing, as a simulated site does. */
public record OpenPolicy(SitePolicy.Permit permit) implements SitePolicy {
  public OpenPolicy() {
    this((_, done) -> done.accept(true));
  }

  @Override
  public SitePolicy.Check check(Query query, Runnable admitted, Consumer<Contribution> declined) {
    return new SitePolicy.Check() {
      @Override
      public void begin() {
        admitted.run();
      }

      @Override
      public Engine.Attempts attempts() {
        return () -> {};
      }

      @Override
      public void workEnded() {}

      @Override
      public Contribution withoutRows(Contribution absenceOrFailure) {
        return absenceOrFailure;
      }

      @Override
      public Optional<Permit> release(
          Contribution.Rows rows,
          ByteString digest,
          List<String> aggregators,
          Map<String, String> checkers) {
        return Optional.of(permit);
      }

      @Override
      public void cancel() {}
    };
  }

  @Override
  public void forwarding(Query query, List<String> recipients, Consumer<Boolean> done) {
    done.accept(true);
  }

  @Override
  public <T> Computed<T> redacted(Computed<T> computed) {
    return computed;
  }
}
