package org.muster.protocol.query.role;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.muster.core.execution.Computed;
import org.muster.core.query.Bundle;
import org.muster.core.query.FailureCause;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteRecords;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.query.exchange.Transfers;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.wire.Ending;
import org.muster.protocol.scheduling.Patience;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The timers, calls and computing of one role in one query. They all stop when it is cancelled, or
 * when any of them fails.
 *
 * <p>A role is a state machine with one function, its <em>review</em>, that looks at all that it
 * knows and takes whichever steps are due. An event only records what happened and asks for a
 * review. So the order in which events come cannot matter, and none can interrupt another.
 */
public final class Job implements Cancellable {
  private static final Logger LOG = LoggerFactory.getLogger(Job.class);

  private static final int TICKS_BETWEEN_REVIEWS = 4;

  private final Context context;
  private final Query query;
  private final Dht dht;
  private final Recipients recipients;
  private final Runnable review;
  private final Consumer<Ending> onFault;
  private final Trace trace;
  private final Scope scope = new Scope();
  private BooleanSupplier awaitsMany = () -> false;
  private long reviewedAt = Long.MIN_VALUE / 2;
  private boolean reviewIsDue;
  private boolean isSpent;
  private Cancellable alarm = Cancellable.NOTHING;
  private long alarmAt = Long.MAX_VALUE;

  public Job(Context context, Query query, Runnable review, Consumer<Ending> onFault) {
    this.context = context;
    this.query = query;
    this.dht = context.dht().confinedTo(query);
    this.recipients = new Recipients(this, context.self());
    this.review = review;
    this.onFault = onFault;
    this.trace = new Trace(context, query);
    scope.add(() -> alarm.cancel());
    scope.add(trace::end);
  }

  public Trace trace() {
    return trace;
  }

  public Context context() {
    return context;
  }

  public Dht dht() {
    return dht;
  }

  public Query query() {
    return query;
  }

  public long now() {
    return context.loop().now();
  }

  /** Has this cancelled when the job ends. */
  public <T extends Cancellable> T own(T part) {
    scope.add(part);
    return part;
  }

  /**
   * A review looks at all of a role's peers, and each of those causes one. So while the role awaits
   * many and processors are short, the events of several {@linkplain Loop#tickMillis ticks} share a
   * review. Those of a look-up, or of a query near its deadline, never wait.
   */
  public void gatherEventsWhile(BooleanSupplier awaitsMany) {
    this.awaitsMany = awaitsMany;
  }

  /** Reviews the role after the present callback, once for any number of requests. */
  public void reviewSoon() {
    if (reviewIsDue) {
      return;
    }
    long restsUntil = reviewedAt + TICKS_BETWEEN_REVIEWS * context.loop().tickMillis();
    if (restsUntil > now()
        && awaitsMany.getAsBoolean()
        && !Precedence.isDueSoon(Precedence.of(query), context.loop().wallClock())) {
      reviewAt(restsUntil);
    } else {
      reviewNext();
    }
  }

  private void reviewNext() {
    if (!reviewIsDue) {
      reviewIsDue = true;
      context
          .loop()
          .execute(
              () -> {
                reviewIsDue = false;
                reviewedAt = now();
                guarded(review);
              });
    }
  }

  /**
   * Whether that moment has come. If not, the role is reviewed when it does, as by {@link
   * #reviewAt}.
   */
  public boolean hasReached(long moment) {
    reviewAt(moment);
    return moment <= now();
  }

  /**
   * Reviews the role at that moment, if it is still to come. Only the earliest such timer is kept,
   * so each review must ask again.
   */
  public void reviewAt(long moment) {
    if (moment > now() && moment < alarmAt && !scope.isCancelled()) {
      alarm.cancel();
      alarmAt = moment;
      alarm =
          context
              .loop()
              .schedule(
                  moment - now(),
                  () -> {
                    alarmAt = Long.MAX_VALUE;
                    reviewNext();
                  });
    }
  }

  /**
   * Whether a suspected site should still be waited for, since it may merely be busy. If so, the
   * role is reviewed when that ends.
   */
  public boolean mayBeBusy(String site, long collectingFrom, long collectingUntil) {
    long limit = Patience.forBusySiteUntil(collectingFrom, collectingUntil);
    return !hasReached(Math.min(limit, context.health().mayBeBusyUntil(site)));
  }

  /**
   * Whether these peers may be sent rows, which they may once the audit log names them, and the
   * asker never. This has them logged, and the role is reviewed when that is done.
   */
  boolean mayShowRowsTo(List<String> sites) {
    return recipients.admit(sites);
  }

  /** Charges for rows that are about to go to that site. If they may not, the role soon ends. */
  public boolean payToSend(String site, long bytes) {
    if (!isSpent && !context.outflows().tryCharge(query, site, bytes)) {
      isSpent = true;
      context.counters().add(Counter.ROLES_DECLINED, 1);
      Ending spent =
          Ending.newBuilder()
              .setResigned("It has sent that cell all that it may for this asking site.")
              .setSpent(true)
              .build();
      context.loop().execute(() -> fail(spent));
    }
    return !isSpent;
  }

  /** Has the engine do some work, gives {@code done} the result, and then reviews the role. */
  public <T> Cancellable compute(
      Function<Consumer<Computed<T>>, Cancellable> work, Consumer<T> done) {
    return own(
        work.apply(
            computed -> {
              switch (context.policy().redacted(computed)) {
                case Computed.Value<T>(T value) -> finish(done, value);
                case Computed.QueryFault<T>(String message, FailureCause cause) ->
                    fail(Ending.newBuilder().setFailure(message).setCause(cause).build());
                case Computed.PeerFault<T> fault ->
                    fail(
                        Ending.newBuilder()
                            .setResigned(fault.message())
                            .setLacksMemory(fault.isLackOfMemory())
                            .build());
              }
            }));
  }

  /** Hashes the rows, gives {@code done} the digests, and then reviews the role. */
  public void digest(List<Bundle> bundles, Consumer<List<ByteString>> done) {
    read(bundles, () -> Transfers.digestsOf(bundles), done);
  }

  /** Does work that reads the rows, gives {@code done} its result, and then reviews the role. */
  public <T> void read(List<Bundle> bundles, Supplier<T> work, Consumer<T> done) {
    var _ =
        this.<T>compute(
            result -> {
              context.transfers().read(bundles, work, result);
              return Cancellable.NOTHING;
            },
            done);
  }

  /**
   * Holds blocks that are to be sent, until the job ends. It gives {@code done} the blocks to use,
   * which may have been spilled, and then reviews the role.
   */
  public void hold(List<Bundle> blocks, Consumer<List<Bundle>> done) {
    var _ = this.<List<Bundle>>compute(held -> context.transfers().hold(query, blocks, held), done);
  }

  /**
   * Copies what is new in a site's roster, tells {@code done} whether that worked, and then reviews
   * the role.
   */
  public void learnFrom(String site, Consumer<Boolean> done) {
    context.rosterSync().learnFrom(site, learnt -> finish(done, learnt));
  }

  /**
   * Learns the newcomers whose records a site has enclosed, which saves the two round trips of
   * {@link #learnFrom}. It goes on whether or not they are genuine, and at once if none is news.
   */
  public void learnEnclosed(String site, List<SiteRecords> enclosed, Runnable next) {
    Roster roster = context.overlay().roster();
    List<SiteRecords> news = new ArrayList<>();
    for (SiteRecords records : enclosed) {
      if (news.size() < Roster.MOST_ENCLOSED && !roster.knows(records.getSite())) {
        news.add(records);
      }
    }
    if (news.isEmpty()) {
      next.run();
    } else {
      context.rosterSync().learn(site, news, genuine -> finish(_ -> next.run(), genuine));
    }
  }

  public void resign(String reason) {
    fail(Ending.newBuilder().setResigned(reason).build());
  }

  public boolean isCancelled() {
    return scope.isCancelled();
  }

  @Override
  public void cancel() {
    scope.cancel();
  }

  private <T> void finish(Consumer<T> done, T value) {
    guarded(() -> done.accept(value));
    reviewSoon();
  }

  /**
   * Runs a step unless the job has ended. If it throws, this one query fails rather than go on with
   * half-changed state.
   */
  private void guarded(Runnable step) {
    try {
      if (!scope.isCancelled()) {
        step.run();
      }
    } catch (RuntimeException bug) {
      LOG.error(
          "event=broken_invariant site={} query={}",
          context.self(),
          HexFormat.of().toHexDigits(query.getKey()),
          bug);
      context.counters().add(Counter.BROKEN_INVARIANTS, 1);
      fail(Ending.newBuilder().setFailure("Muster has a bug: " + bug).build());
    }
  }

  private void fail(Ending ending) {
    if (!scope.isCancelled()) {
      cancel();
      onFault.accept(ending);
    }
  }
}
