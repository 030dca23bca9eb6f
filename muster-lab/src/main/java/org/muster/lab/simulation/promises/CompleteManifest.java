package org.muster.lab.simulation.promises;

import java.util.HashSet;
import java.util.Set;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.MissingSite;
import org.muster.lab.simulation.model.ModelSite;
import org.muster.lab.simulation.pact.AskedQuestion;
import org.muster.lab.simulation.pact.Auditor;
import org.muster.lab.simulation.pact.Pact;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;
import org.muster.lab.simulation.pact.Site;

/** Promise 1: the manifest names every member once, and real snapshots that are fresh enough. */
final class CompleteManifest implements Auditor {
  private static final String NAME = "complete manifest";

  private final Pact pact;

  CompleteManifest(Pact pact) {
    this.pact = pact;
  }

  @Override
  public void replied(AskedQuestion question, Reply reply) {
    if (!(reply instanceof Reply.Answered(SeenAnswer answer))) {
      return;
    }
    Set<String> named = new HashSet<>();
    for (CoveredSite covered : answer.covered()) {
      checkName(question, covered.getSite(), named);
      checkSnapshot(question, covered);
      BrokenPromise.unless(
          question.canBeComputedBy(pact.site(covered.getSite())),
          NAME,
          "%s covers %s, whose version gives it another meaning",
          question,
          covered.getSite());
    }
    for (MissingSite missing : answer.missing()) {
      checkName(question, missing.getSite(), named);
      BrokenPromise.unless(
          missing.getReason() != MissingSite.Reason.OUTDATED
              || !question.canBeComputedBy(pact.site(missing.getSite())),
          NAME,
          "%s wrongly calls %s outdated",
          question,
          missing.getSite());
    }
    BrokenPromise.unless(
        named.size() == answer.members(),
        NAME,
        "%s claims %d members and names %d",
        question,
        answer.members(),
        named.size());
    if (question.terms().hasSites() || 2 * answer.covered().size() > answer.members()) {
      for (Site site : pact.sites()) {
        BrokenPromise.unless(
            named.contains(site.name())
                || !question.addresses(site.name())
                || !site.wasMemberSince(question.sentAt()),
            NAME,
            "%s does not name %s",
            question,
            site.name());
      }
    }
  }

  private void checkName(AskedQuestion question, String site, Set<String> named) {
    BrokenPromise.unless(pact.has(site), NAME, "%s names the stranger %s", question, site);
    BrokenPromise.unless(question.addresses(site), NAME, "%s was not for %s", question, site);
    BrokenPromise.unless(named.add(site), NAME, "%s names %s twice", question, site);
  }

  private void checkSnapshot(AskedQuestion question, CoveredSite covered) {
    ModelSite logs = pact.site(covered.getSite()).model();
    long sequence = covered.getSequence();
    BrokenPromise.unless(
        sequence >= logs.leastSequenceAt(question.sentAt())
            && sequence <= logs.sequenceAt(pact.world().now())
            && covered.getSnapshot().equals(logs.snapshot(sequence).getSnapshot()),
        NAME,
        "%s lists snapshot %d of %s, which is too old or never was",
        question,
        sequence,
        covered.getSite());
  }
}
