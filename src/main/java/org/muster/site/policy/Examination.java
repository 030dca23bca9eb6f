package org.muster.site.policy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Batch;
import org.muster.core.query.Contribution;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.site.audit.AuditEntry.Outcome;
import org.muster.site.audit.AuditEntry.Output;
import org.muster.site.audit.AuditEntry.Release;

/** Takes one question past the policy: its plan first, then its running time, then its rows. */
final class Examination implements Cancellable {
  private static final long NOT_STARTED = Long.MIN_VALUE;

  /** Messages that are worth passing on, and quote nothing. */
  private static final List<String> HARMLESS_FAILURES =
      List.of("division by zero", "out of range", "the plan is not valid");

  private final Loop loop;
  private final Policy policy;
  private final Bookkeeper books;
  private final Query query;
  private final Consumer<Contribution> done;
  private Map<Integer, Lineage> outputs = Map.of();
  private RecentQuestions.@Nullable Question question;
  private Cancellable work = Cancellable.NOTHING;
  private Cancellable watch = Cancellable.NOTHING;
  private volatile long startedAt = NOT_STARTED;
  private boolean over;

  Examination(
      Loop loop, Policy policy, Bookkeeper books, Query query, Consumer<Contribution> done) {
    this.loop = loop;
    this.policy = policy;
    this.books = books;
    this.query = query;
    this.done = done;
  }

  void begin(GuardedEngine.Scanner scanner) {
    if (!books.canRecord()) {
      over = true;
      work = loop.schedule(0, () -> done.accept(absent(Reason.FAILED)));
      return;
    }
    try {
      question = books.admit(query);
      outputs = PlanTracer.outputs(query.getPlan(), policy);
      long limit = allowed(Resource.WORK_MILLIS);
      Declined.unless(limit > 0, "its site has used up this hour's work_millis");
      work = scanner.contribute(query, () -> startedAt = loop.now(), this::computed);
      if (limit < RecentQuestions.HOUR_MILLIS) {
        watchRunningTime(limit);
      }
    } catch (Declined no) {
      watch = loop.schedule(0, () -> decline(no));
    }
  }

  @Override
  public void cancel() {
    work.cancel();
    if (!over) {
      end(Outcome.CANCELLED, null, null);
    }
  }

  private void watchRunningTime(long limit) {
    long left = limit - workMillis();
    if (left > 0) {
      watch = loop.schedule(left, () -> watchRunningTime(limit));
    } else {
      work.cancel();
      watch = loop.schedule(0, () -> decline(new Declined("it ran for over " + limit + " ms")));
    }
  }

  private void computed(Contribution contribution) {
    watch.cancel();
    switch (contribution.getKindCase()) {
      case ROWS -> release(contribution);
      case FAILURE -> {
        end(Outcome.FAILED, contribution.getFailure(), null);
        done.accept(policy.quotesData() ? contribution : censored(contribution.getFailure()));
      }
      case ABSENT, KIND_NOT_SET -> {
        end(Outcome.ABSENT, contribution.getAbsent().name(), null);
        done.accept(contribution);
      }
    }
  }

  private void release(Contribution contribution) {
    if (over) {
      return;
    }
    Contribution.Rows rows = contribution.getRows();
    long bytes = rows.getBundle().getSerializedSize();
    Map<Resource, Long> taken = new EnumMap<>(Map.of(Resource.BYTES, bytes));
    List<Output> sent = new ArrayList<>();
    for (Batch batch : rows.getBundle().getBatchesList()) {
      Lineage row = requireNonNull(outputs.get(batch.getExchange()));
      taken.merge(row.detail(), batch.getRows(), Long::sum);
      sent.add(new Output(row.detail().key(), batch.getRows(), StoredColumn.names(row.sources())));
    }
    for (Map.Entry<Resource, Long> amount : taken.entrySet()) {
      long limit = allowed(amount.getKey());
      if (amount.getValue() > limit) {
        decline(
            new Declined(
                "it would take %d %s, and may have %d"
                    .formatted(amount.getValue(), amount.getKey().key(), limit)));
        return;
      }
    }
    String snapshot = HexFormat.of().formatHex(rows.getSnapshot().getSnapshot().toByteArray());
    end(
        Outcome.RELEASED,
        null,
        new Release(snapshot, rows.getSnapshot().getSequence(), bytes, sent));
    done.accept(contribution);
  }

  private long allowed(Resource resource) {
    Policy.Allowance allowance = policy.allowance(resource);
    long leftThisHour =
        allowance.perHour() - books.takenThisHour(requireNonNull(question), resource);
    return Math.clamp(leftThisHour, 0, allowance.perQuery());
  }

  private void decline(Declined no) {
    if (!over) {
      end(Outcome.DECLINED, no.getMessage(), null);
      done.accept(absent(Reason.DECLINED));
    }
  }

  private void end(Outcome outcome, @Nullable String reason, @Nullable Release release) {
    over = true;
    watch.cancel();
    books.record(query, question, outcome, reason, workMillis(), release);
  }

  private long workMillis() {
    long start = startedAt;
    return start == NOT_STARTED ? 0 : loop.now() - start;
  }

  /** A failed cast quotes its input, so a plan could have any value sent out as an error. */
  private static Contribution censored(String message) {
    String safe =
        HARMLESS_FAILURES.stream()
            .filter(message::contains)
            .findFirst()
            .orElse("the question failed on a site's data; that site's audit log says how");
    return Contribution.newBuilder().setFailure(safe).build();
  }

  private static Contribution absent(Reason reason) {
    return Contribution.newBuilder().setAbsent(reason).build();
  }
}
