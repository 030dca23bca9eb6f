package org.muster.protocol.recovery;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.muster.protocol.overlay.Overlay;

/**
 * Chooses the members of this site's vicinity that are told of a note which is late. All are told
 * that may write it before its batch is acknowledged. Those that were too slow for that take turns,
 * one for each note, since telling them all would multiply the work of a disk that is behind.
 */
final class Spares {
  /** After so long without a late note, nothing is known of anybody's disk. */
  private static final long MEMORY_MILLIS = 60_000;

  private final Overlay overlay;
  private final NoteLines lines;

  /** In the order of their next turns. */
  private final Set<String> slow = new LinkedHashSet<>();

  private long lastChosenAt;

  Spares(Overlay overlay, NoteLines lines) {
    this.overlay = overlay;
    this.lines = lines;
  }

  /** Returns the members of the vicinity that are not suspected, witnesses included. */
  List<String> all() {
    return Witnesses.vicinityOf(overlay.self(), overlay).stream()
        .filter(member -> !overlay.detector().suspects(member))
        .toList();
  }

  /**
   * @param isAwaited whether a client or a question waits. Only then does a slow member get a turn
   */
  List<String> choose(Predicate<String> isUntold, boolean isAwaited) {
    if (overlay.loop().now() - lastChosenAt > MEMORY_MILLIS) {
      slow.clear();
    }
    lastChosenAt = overlay.loop().now();
    List<String> untold = all().stream().filter(isUntold).toList();
    List<String> chosen = new ArrayList<>(untold);
    chosen.removeAll(slow);
    if (isAwaited) {
      slow.stream()
          .filter(member -> untold.contains(member) && !lines.isBusy(member))
          .findFirst()
          .ifPresent(chosen::add);
    }
    return chosen;
  }

  void replied(String member, boolean wasInTime) {
    slow.remove(member);
    if (!wasInTime) {
      slow.add(member);
    }
  }
}
