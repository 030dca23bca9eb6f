package org.muster.protocol.query.root;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.protocol.health.PeerLoads;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.scheduling.Patience;

/**
 * Speculative execution, for a peer that answers probes but does not get on with its role. A role
 * that stays behind the others of its kind gets one backup, within a budget, and the first result
 * wins. A backup that is lost is replaced.
 *
 * <p>A role is behind while at least half of the others have got further, and none has got less
 * far. It gets its backup after {@link RootContext#patienceWith} its holders. An aggregator that is
 * working and has sealed nothing gets none. If it lies, it could as well call its sites missing.
 *
 * <p>A role whose holders all say that their engines stand still is in no queue, and needs no
 * comparison. It gets a backup whatever the others do, unless it is done, or the pact was
 * {@linkplain RootContext#isCrowded crowded} when they stopped.
 */
final class Speculation {
  private static final int LEAST_BUDGET = 2;
  private static final int ROLES_PER_BACKUP = 8;

  private record Lag(int progress, long since) {}

  private final RootContext rootContext;
  private final Job job;
  private final long deadline;
  private final long leastLagMillis;
  private final Map<Role, Lag> lags = new HashMap<>();
  private final Set<Role> backedUp = new HashSet<>();

  Speculation(RootContext rootContext, long deadline) {
    this.rootContext = rootContext;
    this.deadline = deadline;
    this.job = rootContext.job();
    this.leastLagMillis = Patience.leastLagMillis(job.query());
  }

  /**
   * Looks at all the roles of one kind.
   *
   * @param finished the progress from which a role has nothing left to do for now
   */
  void review(List<? extends Role> roles, int finished) {
    List<? extends Role> held = roles.stream().filter(Role::isHeld).toList();
    int least = held.stream().mapToInt(Role::progress).min().orElse(finished);
    long ahead = held.stream().filter(role -> role.progress() > least).count();
    boolean someLag = least < finished && 2 * ahead >= held.size() - 1;
    int budget = Math.max(LEAST_BUDGET, roles.size() / ROLES_PER_BACKUP);
    for (Role role : held) {
      if (standsStill(role) && !role.isDone() && role.backUp()) {
        job.context().counters().add(Counter.BACKUPS, 1);
      }
      Lag lag = lags.get(role);
      if (!someLag || role.progress() > least) {
        lags.remove(role);
        continue;
      }
      if (lag == null || lag.progress() != least) {
        lag = new Lag(least, job.now());
        lags.put(role, lag);
      }
      long patience = rootContext.patienceWith(role.workers(), lag.since());
      if (job.hasReached(Math.max(lag.since(), role.appointedAt()) + patience)
          && !(role.mayAwaitSites() && rootContext.isOneWorking(role.workers(), lag.since()))) {
        backUp(role, budget);
      }
    }
  }

  private boolean standsStill(Role role) {
    return job.now() - role.appointedAt() >= leastLagMillis
        && role.workers().stream().allMatch(this::standsStill);
  }

  private boolean standsStill(String site) {
    PeerLoads loads = job.context().loads();
    long millis = loads.standstillMillisOf(site);
    return millis >= Patience.forStandstillMillis(job.query(), deadline - job.now())
        && (loads.isMute(site) || !rootContext.isCrowded(job.now() - millis));
  }

  private void backUp(Role role, int budget) {
    boolean isAllowed = backedUp.contains(role) ? !role.hasBackup() : backedUp.size() < budget;
    if (isAllowed && role.backUp()) {
      backedUp.add(role);
      job.context().counters().add(Counter.BACKUPS, 1);
    }
  }
}
