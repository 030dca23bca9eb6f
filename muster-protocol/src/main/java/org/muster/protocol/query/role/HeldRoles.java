package org.muster.protocol.query.role;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.muster.core.query.Query;
import org.muster.protocol.overlay.FairShare;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.query.trust.Appointments;
import org.muster.protocol.query.wire.Appointment;
import org.muster.protocol.query.wire.Ending;
import org.muster.protocol.query.wire.SignedQuery;
import org.muster.protocol.scheduling.Timetable;

/** The roles of one kind that roots have given this peer. It decides whether to take one more. */
public final class HeldRoles {
  private static final int MOST_ROLES = 2_048;
  private static final Ending OUTDATED = Ending.newBuilder().setOutdated(true).build();

  public static final Ending UNABLE =
      Ending.newBuilder().setResigned("This peer cannot take the query.").build();

  private final Context context;
  private final BooleanSupplier isCaughtUp;
  private final Multiset<String> askers = HashMultiset.create();

  public HeldRoles(Context context, BooleanSupplier isCaughtUp) {
    this.context = context;
    this.isCaughtUp = isCaughtUp;
  }

  public int size() {
    return askers.size();
  }

  /**
   * Gives the query if the caller is its root and this peer can take the role. Otherwise the call
   * has been dealt with.
   */
  public <R> Optional<Query> admit(
      SignedQuery signed, Appointment appointment, Responder<R> root, Function<Ending, R> reply) {
    if (!isCaughtUp.getAsBoolean()) {
      // It would leave out the sites that joined while it was away, and wait for the dead.
      root.reply(reply.apply(UNABLE.toBuilder().setStarting(true).build()));
      return Optional.empty();
    }
    if (context.overlay().diskStalls().mustGiveUpRoles()) {
      root.reply(reply.apply(UNABLE));
      return Optional.empty();
    }
    Optional<Query> opened =
        context.signatures().open(signed, root, reply.apply(UNABLE), reply.apply(OUTDATED));
    Appointments appointments = context.appointments();
    Optional<Query> admitted =
        opened
            .filter(
                query ->
                    appointments.agreesOnCells(query)
                        && appointments.isRoot(root.caller(), query, signed, appointment)
                        && FairShare.hasRoom(
                            MOST_ROLES, size(), () -> askers.count(query.getAskingSite())))
            .flatMap(context.queries()::admit);
    if (opened.isPresent() && admitted.isEmpty()) {
      root.reply(reply.apply(UNABLE));
    }
    return admitted;
  }

  /** Counts the job until it ends, which it does when its root lets it go or its time is up. */
  public void start(Job job, Responder<?> root, long spentMillis) {
    String asker = job.query().getAskingSite();
    askers.add(asker);
    job.own(() -> askers.remove(asker));
    job.own(context.queries().hold(job.query()));
    job.own(context.lists().hold(job.query(), root.caller()));
    long longest = Timetable.longestWork(job.query());
    job.own(context.loop().schedule(longest - Math.clamp(spentMillis, 0, longest), job::cancel));
    job.own(context.overlay().diskStalls().watch(() -> heedDisks(job)));
    root.onAbandoned(job::cancel);
    job.reviewSoon();
  }

  private void heedDisks(Job job) {
    if (context.overlay().diskStalls().mustGiveUpRoles()) {
      job.resign(UNABLE.getResigned());
    } else {
      job.reviewSoon();
    }
  }
}
