package org.muster.protocol.query.trust;

import com.google.common.collect.Lists;
import java.util.Collection;
import java.util.stream.Stream;
import org.muster.core.attestation.CheckedSteps;
import org.muster.core.query.Attestation;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Manifest;
import org.muster.core.query.Query;

/**
 * Whose confirmations make a step count. The root waits for them, and the asking peer demands them,
 * since the root may be the liar.
 *
 * <p>The root appoints the checkers, so a holder has no say in its own. But the root holds steps
 * too. For those, one confirmation counts only if it is from the member whom the asking peer
 * expected. The root's confirmation of another's step does not count alone either, since it could
 * appoint itself to check an accomplice. Otherwise two are needed.
 *
 * @param expected the asking peer's own view of who is first in line to check the root's steps
 */
public record Confirmations(Query query, String root, String expected) {
  private static final int WITHOUT_A_DECISIVE_ONE = 2;

  /** Whether this checker's confirmation of that holder's step is enough by itself. */
  private boolean isDecisive(String checker, String holder) {
    String asker = query.getAskingSite();
    if (root.equals(asker) || checker.equals(asker)) {
      return true;
    }
    return holder.equals(root) ? checker.equals(expected) : !checker.equals(root);
  }

  public boolean suffice(Collection<String> checkers, String holder) {
    return checkers.size() >= WITHOUT_A_DECISIVE_ONE
        || checkers.stream().anyMatch(checker -> isDecisive(checker, holder));
  }

  /** Whether a step with these checkers may be part of an answer with that manifest. */
  public boolean suffice(
      Collection<String> checkers, String holder, Manifest manifest, Appointments appointments) {
    return suffice(checkers, holder)
        || !CheckedSteps.needsCheck(holder, manifest)
        || checkers.size() >= Math.max(1, needed(holder, manifest, appointments));
  }

  /** Whether every seal and step of the manifest has the confirmations that it needs. */
  public boolean bearOut(Manifest manifest, Appointments appointments) {
    return Stream.concat(manifest.getSealsList().stream(), manifest.getStepsList().stream())
        .allMatch(
            step ->
                suffice(
                    Lists.transform(step.getChecksList(), Attestation::getSite),
                    step.getSite(),
                    manifest,
                    appointments));
  }

  /**
   * How many confirmations a step needs if none is decisive. It is one fewer than the members that
   * could have given one, since any of those may be the liar, but one if there is only one. Only
   * covered sites count, because a root cannot leave those out and still meet the terms.
   */
  public long needed(String holder, Manifest manifest, Appointments appointments) {
    long able =
        manifest.getCoveredList().stream()
            .map(CoveredSite::getSite)
            .filter(site -> !site.equals(holder) && appointments.mayCheck(site, query))
            .limit(WITHOUT_A_DECISIVE_ONE + 1)
            .count();
    return able > 1 ? able - 1 : able;
  }
}
