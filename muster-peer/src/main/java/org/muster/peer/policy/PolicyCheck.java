package org.muster.peer.policy;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.execution.Engine;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.peer.audit.AuditEntry.Outcome;
import org.muster.peer.audit.AuditEntry.Release;
import org.muster.protocol.query.engine.SitePolicy;

/** Holds one query to the policy: its plan first, then its running time, then its rows. */
final class PolicyCheck implements SitePolicy.Check {
  private static final Contribution UNRECORDED =
      Contribution.newBuilder().setAbsent(Reason.DECLINED).build();

  private final AuditedPolicy site;
  private final Loop loop;
  private final PolicyLedger ledger;
  private final WorkClock work;
  private final Query query;
  private final Runnable admitted;
  private final Consumer<Contribution> declined;

  /** What has been charged, and is in no entry yet. */
  private final Map<Resource, Long> charged = new EnumMap<>(Resource.class);

  /** All that has been charged, for copies too. */
  private final Map<Resource, Long> total = new EnumMap<>(Resource.class);

  private List<String> columns = List.of();
  private @Nullable Disclosure disclosure;
  private Cancellable timer = Cancellable.NOTHING;
  private long begunAt;
  private boolean isWorking;
  private boolean over;

  PolicyCheck(AuditedPolicy site, Query query, Runnable admitted, Consumer<Contribution> declined) {
    this.site = site;
    this.loop = site.loop();
    this.ledger = site.ledger();
    this.work = new WorkClock(loop);
    this.query = query;
    this.admitted = admitted;
    this.declined = declined;
  }

  @Override
  public void begin() {
    begunAt = loop.now();
    if (!ledger.canRecord()) {
      turnAway(UNRECORDED);
      return;
    }
    try {
      charged.putAll(ledger.admit(query));
      count(charged);
    } catch (Declined no) {
      turnAway(explained(no));
      return;
    }
    try {
      columns = PlanTracer.releasedColumns(query.getPlan(), ledger.policy());
      disclosure = new Disclosure(query);
      ledger.budgets().require(asker(), Map.of(Resource.WORK_MILLIS, 1L));
      take(disclosure.ofRunning());
      ledger.recordStart(query, charged, this::admitIf);
      charged.clear();
    } catch (Declined no) {
      timer = loop.schedule(0, () -> decline(no));
    }
  }

  private void admitIf(boolean isLogged) {
    if (over) {
      return;
    }
    if (!isLogged) {
      end(Outcome.DECLINED, "the audit log could not be written");
      declined.accept(observed(UNRECORDED));
      return;
    }
    long limit = ledger.budgets().allowed(asker(), Resource.WORK_MILLIS);
    if (limit < RecentQuestions.HOUR_MILLIS) {
      timer = loop.schedule(limit, () -> watchRunningTime(limit));
    }
    isWorking = true;
    admitted.run();
  }

  private void watchRunningTime(long limit) {
    long left = limit - work.millis();
    if (left > 0) {
      timer = loop.schedule(left, () -> watchRunningTime(limit));
    } else {
      decline(ledger.budgets().shortOf(asker(), Resource.WORK_MILLIS, limit + 1));
    }
  }

  @Override
  public Engine.Attempts attempts() {
    return work;
  }

  @Override
  public void workEnded() {
    timer.cancel();
    if (isWorking) {
      isWorking = false;
      charge(Map.of(Resource.WORK_MILLIS, work.millis()));
    }
  }

  @Override
  public Contribution withoutRows(Contribution absenceOrFailure) {
    if (!absenceOrFailure.hasFailure()) {
      end(Outcome.ABSENT, absenceOrFailure.getAbsent().name());
      return observed(absenceOrFailure);
    }
    String failure = absenceOrFailure.getFailure();
    end(Outcome.FAILED, failure);
    return observed(
        Contribution.newBuilder()
            .setFailure(ledger.policy().shown(failure, absenceOrFailure.getProblem()))
            .build());
  }

  @Override
  public Optional<SitePolicy.Permit> release(
      Contribution.Rows rows,
      ByteString digest,
      List<String> aggregators,
      Map<String, String> checkers) {
    Bundle bundle = rows.getBundle();
    long bytes = bundle.getSerializedSize();
    byte[] plan = query.getPlan().toByteArray();
    try {
      Map<Resource, Long> cost =
          site.isCheckedByAsker().test(query)
              ? requireNonNull(disclosure).ofShowing(bundle)
              : requireNonNull(disclosure).ofReleasing(bundle);
      cost.put(Resource.TRANSIT_BYTES, ReleasedRows.transitBytesOf(bundle));
      // In Base64, three bytes take four.
      cost.put(Resource.AUDIT_BYTES, 4L * Math.ceilDiv(plan.length, 3));
      take(cost);
    } catch (Declined no) {
      decline(no);
      return Optional.empty();
    }
    over = true;
    observed(Contribution.newBuilder().setRows(rows).build());
    String snapshot = HexFormat.of().formatHex(rows.getSnapshot().getSnapshot().toByteArray());
    long count = 0;
    for (Batch batch : bundle.getBatchesList()) {
      count += batch.getRows();
    }
    Release release =
        new Release(
            snapshot,
            rows.getSnapshot().getSequence(),
            count,
            bytes,
            digest.toByteArray(),
            columns,
            plan);
    ReleasedRows released =
        new ReleasedRows(
            site,
            query,
            bundle,
            aggregators,
            checkers,
            query.getTerms().getMetered() ? this::count : _ -> {});
    released.log(release, charged);
    return Optional.of(released);
  }

  @Override
  public void cancel() {
    timer.cancel();
    if (!over) {
      end(Outcome.CANCELLED, null);
    }
  }

  private void turnAway(Contribution absence) {
    over = true;
    timer = loop.schedule(0, () -> declined.accept(observed(absence)));
  }

  /** Charges the asker for all of these amounts, or declines and charges for none. */
  private void take(Map<Resource, Long> amounts) throws Declined {
    charge(ledger.budgets().billFor(asker(), query.getPlan(), amounts));
  }

  private void charge(Map<Resource, Long> amounts) {
    ledger.charge(query, amounts);
    amounts.forEach((resource, amount) -> charged.merge(resource, amount, Long::sum));
    count(amounts);
  }

  private void count(Map<Resource, Long> amounts) {
    if (query.getTerms().getMetered()) {
      amounts.forEach((resource, amount) -> total.merge(resource, amount, Long::sum));
      ledger.meters().chargedHere(query, chargedShare());
    }
  }

  @Override
  public float chargedShare() {
    return ledger.budgets().shareOf(asker(), total);
  }

  private void decline(Declined no) {
    end(Outcome.DECLINED, no.getMessage());
    declined.accept(observed(explained(no)));
  }

  private void end(Outcome outcome, @Nullable String reason) {
    over = true;
    workEnded();
    ledger.recordEnd(query, outcome, reason, charged);
  }

  private Contribution observed(Contribution outcome) {
    site.observer().accept(outcome, loop.now() - begunAt);
    return outcome;
  }

  private String asker() {
    return query.getAskingSite();
  }

  private static Contribution explained(Declined no) {
    return Contribution.newBuilder()
        .setAbsent(Reason.DECLINED)
        .setDecline(no.explanation())
        .build();
  }
}
