package org.muster.lab.simulation.promises;

import java.util.List;
import java.util.stream.Stream;
import org.muster.lab.simulation.pact.Pact;
import org.muster.lab.simulation.pact.Site;

/**
 * The sites' operators. One accepts a loss only where the faults that were injected leave no peer
 * able to tell what is lost. So a site that waits for any other reason fails {@link Progress}.
 */
final class Operators {
  private static final int WITNESS_QUORUM = 4;
  private static final int POSSIBLE_WITNESSES = 16;
  private static final int POSSIBLE_REPLICAS = 64;

  private final Pact pact;

  Operators(Pact pact) {
    this.pact = pact;
  }

  /** Acts at the sites that are not ready, and never could be. */
  void endHopelessWaits() {
    running()
        .filter(site -> lacksWitnessesForGood(site) || lacksReplicasForGood(site))
        .forEach(Site::acceptLoss);
    pact.sites().stream().filter(Site::awaitsUselessContacts).forEach(Site::acceptLoss);
  }

  /** Acts at the recovering sites whose last batch may have been noted on lost disks alone. */
  void acceptUntraceableLosses() {
    running()
        .filter(
            site ->
                site.isRecovering() && (site.notes().isUntraceable() || isNewAmongLostDisks(site)))
        .forEach(Site::acceptLoss);
  }

  /** A sound member that joined after the site may never have heard from it, and proves nothing. */
  private boolean isNewAmongLostDisks(Site site) {
    List<Site> earlier = pact.sites().subList(0, pact.sites().indexOf(site));
    return site.notes()
        .isNewAmongLostDisks(
            site.nearestOthers(POSSIBLE_WITNESSES).stream()
                .filter(
                    other ->
                        pact.beganWith(other)
                            || earlier.contains(other)
                            || other.diskWasHarmedSince(0))
                .map(Site::name)
                .toList());
  }

  private Stream<Site> running() {
    return pact.sites().stream().filter(site -> site.host().isUp() && !site.isExpelled());
  }

  /**
   * Whether a note of the site may have been held only by members that have since been destroyed,
   * expelled or wiped. A newcomer has not anchored its marks yet, so without its disk it looks like
   * a site that has lost its whole machine. The only trace of its last batch may then be at a
   * single neighbour, so one destroyed member is enough.
   */
  private boolean lacksWitnessesForGood(Site site) {
    List<String> expelled = pact.sites().stream().filter(Site::isExpelled).map(Site::name).toList();
    return site.awaitsDestroyedWitnesses()
        && (site.hasLostItsDiskAsANewcomer()
            || (site.notes().namesWitnesses()
                ? site.notes().hasLostAQuorum(expelled)
                : mayHaveLostAQuorum(site)));
  }

  /** A site that finds no note must take any of its nearest members for a witness. */
  private boolean mayHaveLostAQuorum(Site site) {
    return Stream.concat(
                site.nearestOthers(POSSIBLE_WITNESSES).stream(),
                pact.sites().stream().filter(Site::isExpelled))
            .filter(other -> other.diskWasHarmedSince(0))
            .distinct()
            .count()
        >= WITNESS_QUORUM;
  }

  /**
   * Whether all the copies of an answer may have been on disks that are lost now, the site's among
   * them. Had a destroyed one only been cut off, it would hold the last copy. The answer may be
   * from before the sound newcomers joined, when fewer copies were promised.
   */
  private boolean lacksReplicasForGood(Site site) {
    if (!site.awaitsAnswers() || !site.hasUnmendedDisk()) {
      return false;
    }
    List<Site> others = site.nearestOthers(POSSIBLE_REPLICAS - 1);
    long lost = 1 + others.stream().filter(Site::hasUnmendedDisk).count();
    long earlierSize =
        1
            + others.stream()
                .filter(other -> pact.beganWith(other) || other.hasUnmendedDisk())
                .count();
    return others.stream().anyMatch(Site::isDestroyed)
        && lost >= SameAnswerForever.promisedCopies((int) earlierSize);
  }
}
