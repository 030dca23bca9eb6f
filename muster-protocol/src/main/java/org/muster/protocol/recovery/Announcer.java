package org.muster.protocol.recovery;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.overlay.Overlay;

/**
 * Keeps the witnesses' notes about this site up to date, while asking for as few replies as
 * possible.
 */
final class Announcer {
  /** The interval for announcing batches that no client waits for, such as a collector's. */
  static final long ANNOUNCE_EVERY_MILLIS = 10_000;

  /**
   * The interval at which an idle site repeats its note, because witnesses lose disks and change
   * with the roster.
   */
  static final long REPEAT_EVERY_MILLIS = 60_000;

  private final Overlay overlay;
  private final Loop loop;
  private final long sequenceAtStart;
  private final Supplier<Note> present;
  private final BooleanSupplier isIntact;
  private final Consumer<Note> earlierNotes;
  private Note lastNoted = Note.getDefaultInstance();
  private long lastNotedAt;
  private Note lastFollowedUp = Note.getDefaultInstance();
  private long lastFollowedUpAt;
  private @Nullable Announcement lastAnnouncement;

  /**
   * Sends nothing until it is started, or asked to announce.
   *
   * @param earlierNotes hears what the witnesses held before
   */
  Announcer(
      Overlay overlay,
      long sequenceAtStart,
      Supplier<Note> present,
      BooleanSupplier isIntact,
      Consumer<Note> earlierNotes) {
    this.overlay = overlay;
    this.loop = overlay.loop();
    this.sequenceAtStart = sequenceAtStart;
    this.present = present;
    this.isIntact = isIntact;
    this.earlierNotes = earlierNotes;
  }

  /**
   * Starts the regular announcements. Call it only once the witnesses have been heard, because a
   * new note replaces the one that would show a loss.
   */
  void start() {
    loop.schedule(loop.random().nextLong(ANNOUNCE_EVERY_MILLIS), this::announceRegularly);
  }

  private void announceRegularly() {
    Note note = present.get();
    boolean repeatIsDue = loop.now() - lastNotedAt >= REPEAT_EVERY_MILLIS;
    if (repeatIsDue || (!note.equals(lastNoted) && !followUp(note))) {
      announce(false, () -> {});
    }
    loop.schedule(ANNOUNCE_EVERY_MILLIS, this::announceRegularly);
  }

  /**
   * Sends a note without waiting for replies. If it is lost, the next note makes up for it. If no
   * other follows, it is sent again with replies.
   */
  private boolean followUp(Note note) {
    if (note.equals(lastFollowedUp)) {
      return loop.now() - lastFollowedUpAt < 2 * ANNOUNCE_EVERY_MILLIS;
    }
    boolean sent =
        isIntact.getAsBoolean()
            && lastAnnouncement != null
            && lastAnnouncement.followUp(overlay, note);
    if (sent) {
      lastFollowedUp = note;
      lastFollowedUpAt = loop.now();
    }
    return sent;
  }

  void announce(boolean durable, Runnable noted) {
    Note note = present.get();
    if (note.getRecovering() && note.getSequence() == sequenceAtStart) {
      // The site has no new batch to protect, and the old notes let a restored disk prove that it
      // is complete.
      noted.run();
      return;
    }
    Runnable remember =
        () -> {
          lastNoted = note;
          lastNotedAt = loop.now();
          noted.run();
        };
    lastAnnouncement = new Announcement(earlierNotes, remember);
    lastAnnouncement.send(overlay, note, durable);
  }
}
