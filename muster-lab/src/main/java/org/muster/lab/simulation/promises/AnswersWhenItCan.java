package org.muster.lab.simulation.promises;

import org.muster.core.query.Outcome;
import org.muster.lab.simulation.pact.AskedQuestion;
import org.muster.lab.simulation.pact.Auditor;
import org.muster.lab.simulation.pact.Pact;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

/**
 * Checks that a fault costs only time, and not an answer. A question with a long deadline must not
 * be refused if the sites that it needs, and two thirds of all, stayed healthy from its start to
 * its end.
 */
public final class AnswersWhenItCan implements Auditor {
  private static final long LONG_DEADLINE_MILLIS = 20_000;
  private static final double LEAST_HEALTHY_SHARE = 2 / 3.0;

  private final Pact pact;

  public AnswersWhenItCan(Pact pact) {
    this.pact = pact;
  }

  @Override
  public void replied(AskedQuestion question, Reply reply) {
    if (!(reply instanceof Reply.Refused(Outcome.Refusal refusal))
        || question.terms().getDeadlineMillis() < LONG_DEADLINE_MILLIS
        || !wasHealthy(question.asker(), question)
        || !question.terms().getRequireSitesList().stream()
            .allMatch(site -> wasHealthy(pact.site(site), question))) {
      return;
    }
    long healthy = pact.sites().stream().filter(site -> wasHealthy(site, question)).count();
    BrokenPromise.unless(
        (double) healthy / pact.sites().size()
            < Math.max(LEAST_HEALTHY_SHARE, question.terms().getMinCoverage()),
        "answers when it can",
        "%s was refused while %d of %d sites were healthy: %s",
        question,
        healthy,
        pact.sites().size(),
        refusal.getMessage());
  }

  private boolean wasHealthy(Site site, AskedQuestion question) {
    return question.canBeComputedBy(site)
        && site.health().wasGood(question.sentAt(), pact.world().now());
  }
}
