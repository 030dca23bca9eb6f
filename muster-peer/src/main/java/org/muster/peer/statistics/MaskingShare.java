package org.muster.peer.statistics;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.muster.core.query.CoveredSite;
import org.muster.protocol.verification.SignedAnswer;
import org.muster.sql.cost.SiteStatistics;

/**
 * Learns from the manifests of answers whether the other sites mask their hosts. A plan that relies
 * on masking is right either way, but has each site that does not mask send all of its rows.
 *
 * <p>Thread-safe. If two threads race, both read a manifest, and either result will do.
 */
public final class MaskingShare {
  private static final double NEARLY_ALL = 0.95;

  /** A large pact's manifest takes some milliseconds to read, and sites seldom change. */
  private static final Duration READ_EVERY = Duration.ofMinutes(5);

  private record Reading(long atMillis, boolean nearlyAllMask) {}

  private volatile Optional<Reading> latest = Optional.empty();

  /** Until there has been an answer, the other sites are taken to do as this one does. */
  public SiteStatistics applyTo(SiteStatistics own) {
    return latest
        .map(reading -> new SiteStatistics(own.samples(), reading.nearlyAllMask))
        .orElse(own);
  }

  /** Notes an answer, given as its JSON. Not for the event loop. */
  public void learnFrom(ByteString answer, long nowMillis) {
    if (latest.filter(last -> nowMillis - last.atMillis < READ_EVERY.toMillis()).isPresent()) {
      return;
    }
    List<CoveredSite> covered;
    try {
      covered = SignedAnswer.parse(answer).manifest().getCoveredList();
    } catch (IOException malformed) {
      return;
    }
    long masking = covered.stream().filter(CoveredSite::getMasked).count();
    latest = Optional.of(new Reading(nowMillis, masking >= NEARLY_ALL * covered.size()));
  }
}
