package org.muster.protocol.query.role;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.scheduling.Patience;

/** The peers that may read the rows which one role passes on: those that the audit log names. */
final class Recipients {
  private final Job job;
  private final Set<String> proposed = new HashSet<>();
  private final Set<String> logged = new HashSet<>();

  Recipients(Job job, String self) {
    this.job = job;
    proposed.add(self);
    logged.add(self);
  }

  boolean admit(List<String> sites) {
    if (sites.stream().anyMatch(site -> job.context().appointments().isBarred(site, job.query()))) {
      return false;
    }
    List<String> others =
        sites.stream().distinct().filter(site -> !proposed.contains(site)).toList();
    if (proposed.addAll(others)) {
      log(others);
    }
    return logged.containsAll(sites);
  }

  private void log(List<String> sites) {
    Context context = job.context();
    Cancellable limit =
        job.own(context.loop().schedule(Patience.forLoggingMillis(job.query()), this::resign));
    context
        .policy()
        .forwarding(
            job.query(),
            sites,
            isLogged -> {
              limit.cancel();
              if (isLogged) {
                logged.addAll(sites);
                job.reviewSoon();
              } else {
                context.loop().execute(this::resign);
              }
            });
  }

  private void resign() {
    job.resign("It cannot log where the rows go.");
  }
}
