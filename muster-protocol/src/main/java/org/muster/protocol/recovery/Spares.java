package org.muster.protocol.recovery;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.protocol.overlay.Overlay;

/**
 * Chooses the members of this site's vicinity that are told of a note which is late. Every one is
 * told that would write it at once. A spare whose disk is behind says that it is resting, and says
 * so again when it no longer is. Until then it is told only of a note whose batches are about to be
 * confirmed without a quorum, or that has had none for as long as it would have put the write off.
 */
final class Spares {
  /** What is known of a spare's disk expires, since the news of a change may have been lost. */
  private static final long MEMORY_MILLIS = 60_000;

  private final Overlay overlay;

  /** Those whose last reply came too late for an acknowledgement. */
  private final Set<String> slow = new HashSet<>();

  /** When each said that it is resting. */
  private final Map<String, Long> resting = new HashMap<>();

  /** The number of the last announcement that each has been sent. */
  private final Map<String, Long> told = new HashMap<>();

  private long lastChosenAt;

  Spares(Overlay overlay) {
    this.overlay = overlay;
  }

  /** Returns the members of the vicinity that are not suspected, witnesses included. */
  List<String> all() {
    return Witnesses.vicinityOf(overlay.self(), overlay).stream()
        .filter(member -> !overlay.detector().suspects(member))
        .toList();
  }

  /** Returns the spares that have been sent neither this note nor a later one. */
  List<String> untoldOf(Announcement late) {
    return all().stream()
        .filter(member -> !late.audience.contains(member))
        .filter(member -> told.getOrDefault(member, 0L) < late.number)
        .toList();
  }

  /** Returns the untold spares that are not resting. */
  List<String> choose(Announcement late) {
    long now = overlay.loop().now();
    if (now - lastChosenAt > MEMORY_MILLIS) {
      slow.clear();
    }
    lastChosenAt = now;
    resting.values().removeIf(since -> now - since > MEMORY_MILLIS);
    return untoldOf(late).stream().filter(member -> !resting.containsKey(member)).toList();
  }

  void told(String member, Announcement announcement) {
    told.put(member, announcement.number);
  }

  /** Whether a reply from this member would probably be too late to be of use. */
  boolean isSlow(String member) {
    return slow.contains(member) || resting.containsKey(member);
  }

  void replied(String member, boolean wasInTime) {
    if (wasInTime) {
      slow.remove(member);
    } else {
      slow.add(member);
    }
  }

  void rests(String member) {
    resting.put(member, overlay.loop().now());
  }

  /** Returns whether the member had been resting. */
  boolean wakes(String member) {
    return resting.remove(member) != null;
  }
}
