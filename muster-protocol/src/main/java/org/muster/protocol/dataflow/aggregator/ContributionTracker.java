package org.muster.protocol.dataflow.aggregator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.core.query.Contribution;
import org.muster.core.query.Decline;
import org.muster.core.query.MissingSite;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.MissingSites;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.trust.FailureReports;
import org.muster.protocol.dataflow.wire.ContributeReply;
import org.muster.protocol.dataflow.wire.ContributeRequest;
import org.muster.protocol.dataflow.wire.FailureReport;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.ReplyListener;

/**
 * Asks every roster member of the aggregator's cell for its contribution, and knows who is missing.
 *
 * <p>It goes over the roster again and again. The root may be waiting for a member that this peer
 * had not heard of, or for one that was still starting.
 */
final class ContributionTracker implements Cancellable {
  private static final long SHORTEST_GAP_MILLIS = 200;
  private static final long LONGEST_GAP_MILLIS = 1_000;

  /** The collection. */
  interface Listener {
    /** Says whether the rows are sound, and have been taken. */
    boolean contributed(String site, ContributeReply reply);

    /** A reply has changed what a seal would say, or else only who is awaited has changed. */
    void changed(boolean worthSealing);
  }

  private final Job job;
  private final ContributeRequest request;
  private final long ceiling;
  private final Listener listener;
  private final Map<String, Reason> missing = new LinkedHashMap<>();
  private final Map<String, Decline> declines = new HashMap<>();

  /** Those whose call is open, or whose reply is final. */
  private final Set<String> asked = new HashSet<>();

  private final List<FailureReport> failures = new ArrayList<>();
  private final Scope calls = new Scope();
  private final Scope laterCalls = new Scope();

  ContributionTracker(Job job, ContributeRequest request, long ceiling, Listener listener) {
    this.job = job;
    this.request = request;
    this.ceiling = ceiling;
    this.listener = listener;
  }

  void start() {
    members().forEach(site -> missing.put(site, Reason.LATE));
    askTheRest(calls);
  }

  /** Leaves open only the calls of the start. */
  void stopAskingAgain() {
    laterCalls.cancel();
  }

  List<String> members() {
    var overlay = job.context().overlay();
    Cells cells = new Cells(overlay.roster(), job.query().getCellBits());
    return cells.members(cells.cellOf(overlay.self())).stream().map(Member::site).toList();
  }

  List<MissingSite> missing() {
    return missing.entrySet().stream()
        .map(site -> MissingSites.of(site.getKey(), site.getValue(), declines.get(site.getKey())))
        .toList();
  }

  List<FailureReport> failures() {
    return Collections.unmodifiableList(failures);
  }

  /** The site's rows were taken, and have since been found to be impossible. */
  void reject(String site) {
    missing.put(site, Reason.FAILED);
  }

  /** Those who are alive, and have not replied. */
  List<String> awaited() {
    return missing.keySet().stream().filter(site -> missing.get(site) == Reason.LATE).toList();
  }

  @Override
  public void cancel() {
    calls.cancel();
  }

  boolean isCancelled() {
    return calls.isCancelled();
  }

  /** The nearer the ceiling, the more often: by then, every moment may decide a refusal. */
  private void askTheRest(Scope scope) {
    if (scope.isCancelled()) {
      return;
    }
    for (String site : members()) {
      if (asked.add(site)) {
        scope.add(job.call(site, Procedures.CONTRIBUTE, request, new Call(site)));
      }
    }
    long left = ceiling - job.context().loop().now();
    job.schedule(
        Math.clamp(left / 10, SHORTEST_GAP_MILLIS, LONGEST_GAP_MILLIS),
        () -> askTheRest(laterCalls));
  }

  private final class Call implements ReplyListener<ContributeReply> {
    private final String site;

    Call(String site) {
      this.site = site;
    }

    @Override
    public void replied(ContributeReply reply) {
      job.context().stragglers().replied(site);
      if (reply.getOtherMembersList().stream().allMatch(job.context().overlay().roster()::knows)) {
        take(reply);
        return;
      }
      // Invented members would lower every answer's coverage, so the site must prove them.
      job.learnFrom(
          site,
          learnt -> {
            if (learnt) {
              take(reply);
            } else {
              asked.remove(site);
              silent();
            }
          });
    }

    private void take(ContributeReply reply) {
      Contribution contribution = reply.getContribution();
      if (failures.size() < FailureReports.ENOUGH) {
        job.context().failures().reportOf(job.query(), site, contribution).ifPresent(failures::add);
      }
      if (contribution.hasRows() && listener.contributed(site, reply)) {
        missing.remove(site);
        listener.changed(true);
      } else {
        Reason reason = reasonOf(contribution);
        if (contribution.hasDecline()) {
          declines.put(site, contribution.getDecline());
        }
        if (reason == Reason.RECOVERING) {
          asked.remove(site);
        }
        listener.changed(missing.put(site, reason) != reason || contribution.hasFailure());
      }
    }

    @Override
    public void silent() {
      missing.put(site, Reason.UNREACHABLE);
      listener.changed(false);
    }

    @Override
    public void back() {
      missing.put(site, Reason.LATE);
      listener.changed(false);
    }

    /** Late means awaited here, and a site that has replied is not. */
    private static Reason reasonOf(Contribution contribution) {
      Reason given = contribution.hasAbsent() ? contribution.getAbsent() : Reason.FAILED;
      return given == Reason.LATE || given == Reason.UNRECOGNIZED ? Reason.FAILED : given;
    }
  }
}
