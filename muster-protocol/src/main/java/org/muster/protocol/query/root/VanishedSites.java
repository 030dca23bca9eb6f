package org.muster.protocol.query.root;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.muster.core.query.MissingSite;
import org.muster.protocol.health.PeerHealth;
import org.muster.protocol.query.role.Job;

/**
 * Tells a root when its query depends on sites that have been silent for minutes, and so is not
 * worth waiting for.
 *
 * <p>A long silence may also be a partition that has just healed, which the aggregators notice only
 * at their next retry. So the root first dials a sample of those sites itself. If any of them
 * replies, it waits as usual.
 */
final class VanishedSites {
  private static final int SAMPLE = 16;

  private final Job job;
  private final PeerHealth health;
  private List<String> dialled = List.of();
  private long dialledAt;
  private long repliesDueAt;

  VanishedSites(Job job) {
    this.job = job;
    this.health = job.context().health();
  }

  /**
   * Returns a sentence for the refusal if the choice cannot meet its terms without such sites. The
   * root calls it in each review.
   */
  Optional<String> whyHopeless(Choice choice, Predicate<String> isLongSilent) {
    List<String> vanished =
        new ArrayList<>(
            choice.manifest().getMissingList().stream()
                .map(MissingSite::getSite)
                .filter(isLongSilent)
                .toList());
    if (vanished.isEmpty()
        || !choice.isHopelessWithout(new HashSet<>(vanished), job.query().getTerms())) {
      return Optional.empty();
    }
    if (dialled.isEmpty()) {
      Collections.shuffle(vanished, job.context().loop().random());
      dialled = List.copyOf(vanished.subList(0, Math.min(SAMPLE, vanished.size())));
      dialledAt = job.now();
      repliesDueAt = health.lookAfresh(dialled);
    }
    if (!job.hasReached(repliesDueAt)
        || dialled.stream().anyMatch(site -> health.hasHeardSince(site, dialledAt))) {
      return Optional.empty();
    }
    return Optional.of(
        "Silent for minutes or longer: %d of the missing sites. Stewards can expel those that have vanished."
            .formatted(vanished.size()));
  }
}
