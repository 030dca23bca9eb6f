package org.muster.protocol.dataflow.role;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dataflow.wire.ContributeRequest;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.overlay.Overlay;

/**
 * Remembers which sites of this cell an aggregator should wait for only briefly, since they would
 * otherwise slow every query. They are still asked, and covered if they keep up with the others.
 *
 * <p>Such a site is <em>mute</em>: it answers probes, but has sat out whole collections without a
 * reply to any query. One reply, however late, makes it an ordinary site again.
 */
public final class Stragglers {
  /**
   * A site is mute after this many misses. One miss may only be a heavy question at a large site.
   */
  private static final int MISSES_WHEN_MUTE = 2;

  /** A question that allows this many times as long as those it missed waits for it after all. */
  private static final double CLEARLY_LONGER = 1.25;

  /** The collections that one site has missed since its last reply. */
  private static final class Misses {
    int count;
    long longestMillis;
    boolean onTrial;
  }

  private final Overlay overlay;
  private final Map<String, Long> repliedAt = new HashMap<>();
  private final Map<String, Misses> misses = new HashMap<>();

  public Stragglers(Overlay overlay) {
    this.overlay = overlay;
  }

  public void replied(String site) {
    repliedAt.put(site, overlay.loop().now());
    misses.remove(site);
  }

  /** The site has let this long go by, though the rest of its cell was prompt. */
  public void missed(String site, long millis) {
    if (repliedAt.getOrDefault(site, Long.MIN_VALUE) < overlay.loop().now() - millis) {
      Misses record = misses.computeIfAbsent(site, _ -> new Misses());
      record.count++;
      record.longestMillis = Math.max(record.longestMillis, millis);
    }
  }

  public boolean isMute(String site) {
    Misses record = misses.get(site);
    return record != null && record.count >= MISSES_WHEN_MUTE;
  }

  /** Whether a collection that could take this long may go on without all of these sites. */
  public boolean areAll(List<String> sites, long millis) {
    return sites.stream().allMatch(site -> isHopeless(site, millis));
  }

  /**
   * Keeps one request open for its full time at a site that has missed a collection, and counts it
   * as a further miss if no reply comes. The queries that go on without it cancel theirs, so a site
   * that is only slow could never show that it works.
   */
  public void keepOnTrial(Dht dht, String site, ContributeRequest request, long millis) {
    Misses record = misses.get(site);
    if (record == null || record.onTrial) {
      return;
    }
    record.onTrial = true;
    Cancellable call =
        dht.call(site, Procedures.CONTRIBUTE, request, Long.MAX_VALUE, _ -> replied(site));
    overlay
        .loop()
        .schedule(
            millis,
            () -> {
              call.cancel();
              record.onTrial = false;
              record.count++;
            });
  }

  private boolean isHopeless(String site, long millis) {
    Misses record = misses.get(site);
    return record != null && isMute(site) && millis < CLEARLY_LONGER * record.longestMillis;
  }
}
