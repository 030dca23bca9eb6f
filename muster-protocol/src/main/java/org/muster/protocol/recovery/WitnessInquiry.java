package org.muster.protocol.recovery;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;

/** Asks the witnesses and their substitutes what they remember, when a site starts. */
final class WitnessInquiry {
  /** How long silent witnesses are awaited when those who replied know too little. */
  static final long PATIENCE_MILLIS = 5_000;

  /** A witness that keeps its link up and does not reply for this long counts as silent. */
  private static final long LONGEST_REPLY_MILLIS = 20_000;

  private final Overlay overlay;
  private final Consumer<Note> notes;
  private final Map<String, Cancellable> asked = new LinkedHashMap<>();
  private final Map<String, NoteReply> replies = new HashMap<>();
  private long firstReplyAt;
  private long lastAskedAt;

  WitnessInquiry(Overlay overlay, Consumer<Note> notes) {
    this.overlay = overlay;
    this.notes = notes;
  }

  /**
   * Asks the witnesses that have not been asked yet. Call it repeatedly, because a site that has
   * lost its roster learns of its witnesses only later.
   */
  void askNewcomers() {
    for (String site : Witnesses.withSubstitutes(overlay)) {
      asked.computeIfAbsent(site, this::ask);
    }
  }

  /**
   * Whether to go on without those who have not replied. "I know nothing" is weak evidence: it is
   * also what a witness says that lost its disk together with this site.
   */
  boolean hasHeardEnough() {
    List<String> sites = Witnesses.withSubstitutes(overlay);
    List<String> silent = sites.stream().filter(site -> !replies.containsKey(site)).toList();
    if (silent.isEmpty()) {
      return true;
    }
    boolean overdue =
        overlay.loop().now() - Math.max(firstReplyAt, lastAskedAt) >= LONGEST_REPLY_MILLIS;
    if (replies.isEmpty() || !(overdue || silent.stream().allMatch(overlay.detector()::suspects))) {
      return false;
    }
    return 2 * informed(sites) > Math.min(sites.size(), Witnesses.COUNT)
        || overlay.loop().now() - firstReplyAt >= PATIENCE_MILLIS;
  }

  /**
   * Counts the sites that hold a note. If none does, it counts those that are sure that they never
   * had one. A substitute's word does not count there, because it would not have been told.
   */
  private long informed(List<String> sites) {
    long holders = replies.values().stream().filter(NoteReply::hasEarlier).count();
    return holders > 0
        ? holders
        : sites.stream()
            .limit(Witnesses.COUNT)
            .map(site -> replies.getOrDefault(site, NoteReply.getDefaultInstance()))
            .filter(NoteReply::getNeverTold)
            .count();
  }

  void stop() {
    asked.values().forEach(Cancellable::cancel);
  }

  private Cancellable ask(String site) {
    lastAskedAt = overlay.loop().now();
    NoteRequest question = NoteRequest.getDefaultInstance();
    return overlay
        .calls()
        .call(site, Witness.NOTE, question, Calls.URGENT, reply -> replied(site, reply));
  }

  private void replied(String site, NoteReply reply) {
    if (replies.isEmpty()) {
      firstReplyAt = overlay.loop().now();
    }
    replies.put(site, reply);
    if (reply.hasEarlier()) {
      notes.accept(reply.getEarlier());
    }
  }
}
