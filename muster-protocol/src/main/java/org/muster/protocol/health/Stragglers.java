package org.muster.protocol.health;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.query.wire.ContributeRequest;
import org.muster.protocol.query.wire.Procedures;

/**
 * Remembers which sites of this cell an aggregator should wait for only briefly, since they would
 * otherwise slow every query. They are still asked, and covered if they keep up with the others.
 *
 * <p>Such a site is <em>mute</em>: it answers probes, but has sat out whole collections without a
 * reply to any query. One reply, however late, makes it an ordinary site again.
 *
 * <p>Each peer finds that out for itself, so that no member can have a site left out of others'
 * answers. But a peer cannot aggregate its own query, and its stand-in may have had no occasion to
 * learn. So the asking peer's verdicts count as well, for that one query.
 */
public final class Stragglers {
  /**
   * A site is mute after this many misses. One miss may only be a heavy question at a large site.
   */
  private static final int MISSES_WHEN_MUTE = 2;

  /** A question that allows this many times as long as those it missed waits for it after all. */
  private static final double CLEARLY_LONGER = 1.25;

  /** Shorter trials, one after another, could keep a slow engine busy and never see it finish. */
  private static final long SHORTEST_RETRIAL_MILLIS = 15_000;

  /** The collections that one site has missed since its last reply. */
  private static final class Misses {
    final long since;
    int count;
    long longestMillis;
    boolean onTrial;

    Misses(long since) {
      this.since = since;
    }

    void add(long millis) {
      count++;
      longestMillis = Math.max(longestMillis, millis);
    }
  }

  private final Overlay overlay;
  private final Map<String, Long> repliedAt = new HashMap<>();
  private final Map<String, Misses> misses = new HashMap<>();

  Stragglers(Overlay overlay) {
    this.overlay = overlay;
  }

  public void replied(String site) {
    repliedAt.put(site, overlay.loop().now());
    misses.remove(site);
  }

  /**
   * The site has let this long go by, though the rest of its cell was prompt.
   *
   * @return whether that counts as a miss, which it does not if the site replied to another query
   */
  public boolean missed(String site, long millis) {
    long since = overlay.loop().now() - millis;
    boolean counts = !hasRepliedSince(site, since);
    if (counts) {
      misses.computeIfAbsent(site, _ -> new Misses(since)).add(millis);
    }
    return counts;
  }

  public boolean isMute(String site) {
    Misses record = misses.get(site);
    return record != null && record.count >= MISSES_WHEN_MUTE;
  }

  /** The sites that a collection of this length may go on without, and how long each was mute. */
  public Map<String, Long> muteForMillis(long millis) {
    return ImmutableMap.copyOf(
        Maps.transformValues(
            Maps.filterKeys(misses, site -> isHopeless(site, millis)),
            record -> overlay.loop().now() - record.since));
  }

  /**
   * Whether a collection that could take this long may go on without all of these sites.
   *
   * @param byAsker the asking peer's {@link #muteForMillis}. A later reply to this peer refutes it
   */
  public boolean areAll(List<String> sites, long millis, Map<String, Long> byAsker) {
    return sites.stream()
        .allMatch(
            site -> {
              Long muteFor = byAsker.get(site);
              return isHopeless(site, millis)
                  || (muteFor != null && !hasRepliedSince(site, overlay.loop().now() - muteFor));
            });
  }

  /**
   * Keeps one request open for its full time at a site that has missed a collection, and counts it
   * as a further miss if no reply comes. The queries that go on without it cancel theirs, so a site
   * that is only slow could never show that it works. The request costs the site nothing, since the
   * question that it missed may only have been heavy.
   *
   * <p>The request is renewed until the site replies or leaves the pact. Otherwise its recovery
   * would be noticed only after a question had gone on without it.
   */
  public void keepOnTrial(Dht dht, String site, ContributeRequest request, long millis) {
    Misses record = misses.computeIfAbsent(site, _ -> new Misses(overlay.loop().now()));
    if (record.onTrial) {
      return;
    }
    record.onTrial = true;
    tryUntilItReplies(dht, site, request.toBuilder().setTrial(true).build(), record, millis);
    overlay.loop().schedule(millis, () -> record.add(millis));
  }

  private void tryUntilItReplies(
      Dht dht, String site, ContributeRequest trial, Misses record, long millis) {
    Cancellable call =
        dht.call(site, Procedures.CONTRIBUTE, trial, Long.MAX_VALUE, _ -> replied(site));
    overlay
        .loop()
        .schedule(
            millis,
            () -> {
              call.cancel();
              record.onTrial =
                  record.equals(misses.get(site)) && overlay.roster().find(site).isPresent();
              if (record.onTrial) {
                long next = Math.max(millis, SHORTEST_RETRIAL_MILLIS);
                tryUntilItReplies(dht, site, trial, record, next);
              }
            });
  }

  private boolean hasRepliedSince(String site, long moment) {
    Long last = repliedAt.get(site);
    return last != null && last >= moment;
  }

  private boolean isHopeless(String site, long millis) {
    Misses record = misses.get(site);
    return record != null && isMute(site) && millis < CLEARLY_LONGER * record.longestMillis;
  }
}
