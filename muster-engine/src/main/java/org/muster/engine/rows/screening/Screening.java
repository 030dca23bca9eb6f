package org.muster.engine.rows.screening;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.execution.Submission;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.checks.ContributionBounds;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.packing.Batches;

/**
 * Finds, among the contributions to one merge, those that no log could have produced.
 *
 * <p>Unpacking rows costs more than checking them. So the merge goes ahead on the assumption that
 * all are honest, and its pages are checked as it reads them. If {@link #complete} then rejects
 * anyone, the merge is done again without them.
 */
public final class Screening implements Batches.Inspector {
  private record Candidate(Submission submission, List<BatchCheck> checks) {}

  /** By the number of the exchange, for those that come from the sites. */
  private final Map<Integer, BatchCheck.Rules> rules = new LinkedHashMap<>();

  private final List<Candidate> candidates = new ArrayList<>();
  private final IdentityHashMap<Batch, BatchCheck> checks = new IdentityHashMap<>();
  private final Map<String, String> rejected = new LinkedHashMap<>();

  /** Rejects at once the contributions that have the wrong batches, or claim too many rows. */
  public Screening(Plan plan, List<Submission> submissions) {
    ContributionBounds bounds = new ContributionBounds(plan);
    for (int number = 0; number < plan.getExchangesCount(); number++) {
      Exchange exchange = plan.getExchanges(number);
      if (exchange.getStage() == 0) {
        rules.put(
            number,
            new BatchCheck.Rules(exchange, plan.getStages(0).getSharedList(), bounds.of(exchange)));
      }
    }
    for (Submission submission : submissions) {
      passes(submission, () -> admit(submission));
    }
  }

  /** The rows of all that have not been rejected so far. */
  public List<Bundle> accepted() {
    return candidates.stream().map(candidate -> candidate.submission().rows()).toList();
  }

  public ImmutableMap<String, String> rejected() {
    return ImmutableMap.copyOf(rejected);
  }

  @Override
  public Iterator<Rows> inspect(Batch batch, Iterator<Rows> pages) {
    BatchCheck check = checks.get(batch);
    return check == null ? pages : check.inspect(pages);
  }

  /** Finishes every check, and says whether all that were still accepted have passed. */
  public boolean complete() {
    return !candidates.removeIf(
        each -> !passes(each.submission(), () -> each.checks().forEach(BatchCheck::complete)));
  }

  private void admit(Submission submission) {
    List<Batch> batches = submission.rows().getBatchesList();
    BatchCheck.require(
        batches.stream().map(Batch::getExchange).toList().equals(List.copyOf(rules.keySet())),
        "there is not one batch for each exchange");
    List<BatchCheck> own = new ArrayList<>();
    for (BatchCheck.Rules each : rules.values()) {
      Batch batch = batches.get(own.size());
      own.add(new BatchCheck(each, submission, batch));
      checks.put(batch, own.getLast());
    }
    candidates.add(new Candidate(submission, own));
  }

  private boolean passes(Submission submission, Runnable check) {
    try {
      check.run();
      return true;
    } catch (QueryException breach) {
      rejected.put(submission.site(), String.valueOf(breach.getMessage()));
      return false;
    }
  }
}
