package org.muster.peer.policy;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.attestation.Claim;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.MissingSite;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.peer.audit.AuditEntry.Outcome;
import org.muster.peer.audit.AuditEntry.Release;

/**
 * Takes one question past the policy: its plan first, then its running time, then its rows. It runs
 * only once the audit log on the disk names it.
 */
final class Examination implements Cancellable {
  private static final long NOT_STARTED = Long.MIN_VALUE;

  /** Larger rows are hashed off the loop. */
  private static final int MOST_BYTES_HASHED_AT_ONCE = 64 << 10;

  private static final Contribution UNRECORDED =
      Contribution.newBuilder().setAbsent(Reason.DECLINED).build();

  private final Loop loop;
  private final Policy policy;
  private final PolicyLedger ledger;
  private final Budgets budgets;
  private final Query query;
  private final Consumer<Contribution> done;

  /** What has been charged, and is in no entry yet. */
  private final Map<Resource, Long> charged = new EnumMap<>(Resource.class);

  private List<String> columns = List.of();
  private @Nullable Disclosure disclosure;
  private Cancellable work = Cancellable.NOTHING;
  private Cancellable watch = Cancellable.NOTHING;
  private volatile long startedAt = NOT_STARTED;
  private boolean over;

  Examination(Loop loop, PolicyLedger ledger, Query query, Consumer<Contribution> done) {
    this.loop = loop;
    this.policy = ledger.policy();
    this.ledger = ledger;
    this.budgets = ledger.budgets();
    this.query = query;
    this.done = done;
  }

  void begin(GuardedEngine.Scanner scanner) {
    if (!ledger.canRecord()) {
      turnAway(UNRECORDED);
      return;
    }
    try {
      charged.putAll(ledger.admit(query));
    } catch (Declined no) {
      turnAway(explained(no));
      return;
    }
    try {
      columns = PlanTracer.releasedColumns(query.getPlan(), policy);
      disclosure = new Disclosure(query);
      budgets.require(asker(), Map.of(Resource.WORK_MILLIS, 1L));
      take(disclosure.ofRunning());
      ledger.recordStart(query, charged, isOnDisk -> run(scanner, isOnDisk));
      charged.clear();
    } catch (Declined no) {
      watch = loop.schedule(0, () -> decline(no));
    }
  }

  @Override
  public void cancel() {
    work.cancel();
    if (!over) {
      end(Outcome.CANCELLED, null);
    }
  }

  private void run(GuardedEngine.Scanner scanner, boolean isLogged) {
    if (over) {
      return;
    }
    if (!isLogged) {
      end(Outcome.DECLINED, "the audit log could not be written");
      done.accept(UNRECORDED);
      return;
    }
    long limit = budgets.allowed(asker(), Resource.WORK_MILLIS);
    work = scanner.contribute(query, () -> startedAt = loop.now(), this::computed);
    if (limit < RecentQuestions.HOUR_MILLIS) {
      watchRunningTime(limit);
    }
  }

  private void turnAway(Contribution absence) {
    over = true;
    work = loop.schedule(0, () -> done.accept(absence));
  }

  private void watchRunningTime(long limit) {
    long left = limit - workMillis();
    if (left > 0) {
      watch = loop.schedule(left, () -> watchRunningTime(limit));
    } else {
      work.cancel();
      Declined tooLong = budgets.shortOf(asker(), Resource.WORK_MILLIS, limit + 1);
      watch = loop.schedule(0, () -> decline(tooLong));
    }
  }

  private void computed(Contribution contribution) {
    watch.cancel();
    switch (contribution.getKindCase()) {
      case ROWS -> hashAndRelease(contribution);
      case FAILURE -> {
        end(Outcome.FAILED, contribution.getFailure());
        done.accept(
            Contribution.newBuilder().setFailure(policy.shown(contribution.getFailure())).build());
      }
      case ABSENT, KIND_NOT_SET -> {
        end(Outcome.ABSENT, contribution.getAbsent().name());
        done.accept(contribution);
      }
    }
  }

  private void hashAndRelease(Contribution contribution) {
    Bundle bundle = contribution.getRows().getBundle();
    if (bundle.getBatchesList().stream().anyMatch(Batch::getSpilled)) {
      loop.offload(
          () -> digestOf(bundle),
          digest -> digest.ifPresentOrElse(hash -> release(contribution, hash), this::lostRows));
    } else if (bundle.getSerializedSize() > MOST_BYTES_HASHED_AT_ONCE) {
      loop.compute(() -> Claim.digestOf(bundle), hash -> release(contribution, hash));
    } else {
      release(contribution, Claim.digestOf(bundle));
    }
  }

  /** Empty if the rows had been spilled, and the disk has lost them. */
  private static Optional<ByteString> digestOf(Bundle bundle) {
    try {
      return Optional.of(Claim.digestOf(bundle));
    } catch (UncheckedIOException damage) {
      return Optional.empty();
    }
  }

  private void lostRows() {
    if (!over) {
      computed(Contribution.newBuilder().setAbsent(MissingSite.Reason.FAILED).build());
    }
  }

  private void release(Contribution contribution, ByteString digest) {
    if (over) {
      return;
    }
    Contribution.Rows rows = contribution.getRows();
    long bytes = rows.getBundle().getSerializedSize();
    byte[] hintedPlan =
        query.getPlan().hasCounterexamples() || query.getPlan().getListsCount() > 0
            ? query.getPlan().toByteArray()
            : null;
    try {
      Map<Resource, Long> cost = requireNonNull(disclosure).ofReleasing(rows.getBundle());
      cost.put(Resource.TRANSIT_BYTES, bytes);
      if (hintedPlan != null) {
        // In Base64, three bytes take four.
        cost.put(Resource.AUDIT_BYTES, 4L * Math.ceilDiv(hintedPlan.length, 3));
      }
      take(cost);
    } catch (Declined no) {
      decline(no);
      return;
    }
    String snapshot = HexFormat.of().formatHex(rows.getSnapshot().getSnapshot().toByteArray());
    long count = rows.getBundle().getBatchesList().stream().mapToLong(Batch::getRows).sum();
    stop();
    ledger.handOver(
        query,
        new Release(
            snapshot,
            rows.getSnapshot().getSequence(),
            count,
            bytes,
            digest.toByteArray(),
            columns,
            hintedPlan),
        charged,
        () -> done.accept(contribution));
  }

  /** Charges the asker for all of these amounts, or declines and charges for none. */
  private void take(Map<Resource, Long> amounts) throws Declined {
    budgets.require(asker(), amounts);
    charge(amounts);
  }

  private void charge(Map<Resource, Long> amounts) {
    ledger.charge(query, amounts);
    amounts.forEach((resource, amount) -> charged.merge(resource, amount, Long::sum));
  }

  private void decline(Declined no) {
    if (!over) {
      end(Outcome.DECLINED, no.getMessage());
      done.accept(explained(no));
    }
  }

  private void end(Outcome outcome, @Nullable String reason) {
    stop();
    ledger.recordEnd(query, outcome, reason, charged);
  }

  private void stop() {
    over = true;
    watch.cancel();
    charge(Map.of(Resource.WORK_MILLIS, workMillis()));
  }

  private String asker() {
    return query.getAskingSite();
  }

  private long workMillis() {
    long start = startedAt;
    return start == NOT_STARTED ? 0 : loop.now() - start;
  }

  private static Contribution explained(Declined no) {
    return Contribution.newBuilder()
        .setAbsent(Reason.DECLINED)
        .setDecline(no.explanation())
        .build();
  }
}
