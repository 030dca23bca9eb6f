package org.muster.peer.policy;

import com.google.common.math.LongMath;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.muster.core.execution.Computed;
import org.muster.core.query.Contribution;
import org.muster.core.query.FailureCause;
import org.muster.core.query.Query;
import org.muster.core.runtime.Loop;
import org.muster.protocol.query.engine.SitePolicy;

/**
 * A real site's policy, with its budgets and its audit log.
 *
 * @param mayAggregateOwnQueries whether a site may be sent the rows for its own queries at the
 *     price of their results. Any other asker pays for all the rows that it is sent
 * @param isCheckedByAsker whether a query's asker will be shown this site's rows as a checker
 * @param observer hears how each check ended, and after how many milliseconds
 */
public record AuditedPolicy(
    Loop loop,
    PolicyLedger ledger,
    Predicate<String> mayAggregateOwnQueries,
    Predicate<Query> isCheckedByAsker,
    ObjLongConsumer<Contribution> observer)
    implements SitePolicy {
  @Override
  public SitePolicy.Check check(Query query, Runnable admitted, Consumer<Contribution> declined) {
    return new PolicyCheck(this, query, admitted, declined);
  }

  @Override
  public void forwarding(Query query, List<String> recipients, Consumer<Boolean> done) {
    ledger.recordForwarding(query, recipients, done);
  }

  @Override
  public void shown(Query query, String checker) {
    ledger.recordReader(query, checker);
  }

  @Override
  public long pooledBytes(String asker) {
    // A site that lowers its own limit must still be able to hold roles.
    long transit = ledger.policy().allowance(Resource.TRANSIT_BYTES).perHour();
    long times = Math.max(1, transit / Resource.TRANSIT_BYTES.standard().perHour());
    return LongMath.saturatedMultiply(
        LongMath.saturatedMultiply(USUAL_POOLED_BYTES, times), ledger.budgets().grantOf(asker));
  }

  /** Sites release their rows on the understanding that the asker gets only the plan's result. */
  @Override
  public <T> Computed<T> redacted(Computed<T> computed) {
    Policy policy = ledger.policy();
    return switch (computed) {
      case Computed.Value<T> _ -> computed;
      // The message of any other cause quotes nothing.
      case Computed.QueryFault<T>(String message, FailureCause cause) ->
          cause.hasProblem() || cause.equals(FailureCause.getDefaultInstance())
              ? new Computed.QueryFault<>(policy.shown(message, cause.getProblem()))
              : computed;
      case Computed.PeerFault<T> fault ->
          policy.quotesData() || fault.isLackOfMemory()
              ? computed
              : new Computed.PeerFault<>("It could not do the work.");
    };
  }

  /** Whether a copy for this recipient discloses all of the rows, and not only a result. */
  boolean isShownToAsker(Query query, String recipient) {
    return recipient.equals(query.getAskingSite()) && !mayAggregateOwnQueries.test(recipient);
  }
}
