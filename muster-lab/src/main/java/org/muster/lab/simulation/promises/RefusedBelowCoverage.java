package org.muster.lab.simulation.promises;

import java.util.List;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Outcome;
import org.muster.lab.simulation.pact.AskedQuestion;
import org.muster.lab.simulation.pact.Auditor;
import org.muster.lab.simulation.pact.Pact;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;
import org.muster.lab.simulation.pact.Site;

/** Promise 4: an answer meets the client's terms; otherwise a refusal comes by the deadline. */
final class RefusedBelowCoverage implements Auditor {
  private static final String NAME = "refused below coverage";

  private final Pact pact;

  RefusedBelowCoverage(Pact pact) {
    this.pact = pact;
  }

  @Override
  public void replied(AskedQuestion question, Reply reply) {
    switch (reply) {
      case Reply.Answered(SeenAnswer answer) -> checkTerms(question, answer);
      case Reply.Refused(Outcome.Refusal refusal) -> checkNames(question, refusal);
      case Reply.TimedOut _ ->
          BrokenPromise.unless(
              !question.asker().running().wasGood(question.sentAt(), pact.world().now()),
              NAME,
              "%s got no reply by its deadline",
              question);
      case Reply.Failed _, Reply.Overloaded _ -> {}
    }
  }

  private static void checkTerms(AskedQuestion question, SeenAnswer answer) {
    BrokenPromise.unless(
        (double) answer.covered().size() / answer.members() >= question.terms().getMinCoverage(),
        NAME,
        "%s covers %d of %d, below %s",
        question,
        answer.covered().size(),
        answer.members(),
        question.terms().getMinCoverage());
    for (String required : question.terms().getRequireSitesList()) {
      BrokenPromise.unless(
          answer.covered().stream().map(CoveredSite::getSite).anyMatch(required::equals),
          NAME,
          "%s does not cover the required %s",
          question,
          required);
    }
  }

  private void checkNames(AskedQuestion question, Outcome.Refusal refusal) {
    List<String> missing = refusal.getMissingList().stream().map(MissingSite::getSite).toList();
    BrokenPromise.unless(
        missing.stream().filter(pact::has).filter(question::addresses).distinct().count()
            == missing.size(),
        NAME,
        "the refusal of %s names a site twice, or a stranger",
        question);
    List<Site> addressed =
        pact.sites().stream().filter(site -> question.addresses(site.name())).toList();
    long fewest =
        question.terms().hasSites()
            ? addressed.stream().filter(site -> site.wasMemberSince(question.sentAt())).count()
            : pact.foundersLeft();
    int members = refusal.getReached() + missing.size();
    BrokenPromise.unless(
        members >= fewest && members <= addressed.size(),
        NAME,
        "the refusal of %s accounts for %d sites of %d",
        question,
        members,
        pact.sites().size());
  }
}
