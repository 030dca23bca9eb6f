package org.muster.protocol.recovery;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Loop;
import org.muster.protocol.overlay.Overlay;

/**
 * Keeps the witnesses' notes about this site up to date, and replaces witnesses that are away. It
 * exists only once the witnesses have been heard, because a new note replaces the one that would
 * show a loss.
 *
 * <p>A change of witnesses takes effect when a quorum of the old ones has a note that names the new
 * ones. So a site that asks the old ones is led to the new. If too few of the old are left, half of
 * them and their reserves together will do, since a {@link WitnessInquiry} never overlooks that
 * many.
 */
final class Announcer {
  /** The interval for announcing batches that neither a client nor a query waits for. */
  static final long ANNOUNCE_EVERY_MILLIS = 10_000;

  /** The interval at which an idle site repeats its note, because witnesses lose disks. */
  static final long REPEAT_EVERY_MILLIS = 60_000;

  /** How often the choice of witnesses is reviewed. */
  private static final long REVIEW_EVERY_MILLIS = 2_000;

  private final Overlay overlay;
  private final Loop loop;
  private final NotePace pace;
  private final long sequenceAtStart;
  private final Supplier<Note.Builder> present;
  private final BiConsumer<String, NoteReply> replies;

  /** The witnesses for which the note was repeated at once. None can have that done more often. */
  private final Set<String> renewedSinceReview = new HashSet<>();

  /** The witnesses that a later start is sure to ask, or to be led to. */
  private Witnesses settled;

  /** The witnesses that notes name now. */
  private Witnesses named;

  private long revision;
  private Note lastSigned = Note.getDefaultInstance();
  private volatile Note lastNoted = Note.getDefaultInstance();
  private long lastNotedAt;
  private Note lastFollowedUp = Note.getDefaultInstance();
  private long lastFollowedUpAt;
  private @Nullable Announcement lastAnnouncement;
  private boolean renewalIsDue;

  /** Whether the witnesses may hold a note that this peer does not know of. */
  private boolean mayBeOvertaken;

  /**
   * @param inquiry has found the witnesses of the site's last run
   * @param present says how far the site's batches have got
   * @param replies hears what the witnesses held before
   */
  Announcer(
      Overlay overlay,
      WitnessInquiry inquiry,
      long sequenceAtStart,
      Supplier<Note.Builder> present,
      BiConsumer<String, NoteReply> replies) {
    this.overlay = overlay;
    this.loop = overlay.loop();
    this.pace = new NotePace(overlay);
    this.sequenceAtStart = sequenceAtStart;
    this.present = present;
    this.replies = replies;
    settled = inquiry.witnesses();
    named = settled;
    revision = inquiry.revision() + 1;
  }

  void start() {
    loop.schedule(loop.random().nextLong(ANNOUNCE_EVERY_MILLIS), this::announceRegularly);
    loop.schedule(REVIEW_EVERY_MILLIS, this::reviewWitnesses);
  }

  /**
   * Has the note repeated soon if that site is a witness, since it may have lost its disk. If it
   * knows that it has, it gets the note before it is ready, because this site may be stopped next.
   */
  void heardStartOf(String site, boolean wentBack) {
    if (named.sites().contains(site)) {
      if (wentBack && !hasNothingToProtect() && renewedSinceReview.add(site)) {
        announce(note());
      } else {
        renewalIsDue = true;
      }
    }
  }

  /** Has the next note ask for replies, and {@link #whenQuorumHas} wait for them. */
  void askAgain() {
    if (!mayBeOvertaken) {
      mayBeOvertaken = true;
      lastAnnouncement = null;
    }
  }

  /** It may be called from any thread. */
  long notedSequence() {
    return lastNoted.getSequence();
  }

  /** Runs the task once a quorum has noted the batches up to this one, or never. */
  void whenQuorumHas(long sequence, Runnable task) {
    if (sequence <= lastNoted.getSequence() && !mayBeOvertaken) {
      task.run();
    } else {
      current().whenQuorumHasIt(task);
    }
  }

  /** Runs the task once the witnesses have noted every batch so far, or never. */
  void whenAllHaveNoted(Runnable task) {
    if (hasNothingToProtect()) {
      task.run();
    } else {
      current().whenAllHaveIt(task);
    }
  }

  /** The old notes let a restored disk prove that it is complete, until a new batch comes. */
  private boolean hasNothingToProtect() {
    Note.Builder note = present.get();
    return note.getRecovering() && note.getSequence() == sequenceAtStart;
  }

  private Announcement current() {
    Note note = note();
    return lastAnnouncement != null
            && (lastAnnouncement.serves(note) || lastAnnouncement.isBeingWrittenLike(note))
        ? lastAnnouncement
        : announce(note);
  }

  private void reviewWitnesses() {
    loop.schedule(REVIEW_EVERY_MILLIS, this::reviewWitnesses);
    renewedSinceReview.clear();
    if ((chooseWitnesses() || renewalIsDue) && !hasNothingToProtect()) {
      renewalIsDue = false;
      announce(note());
    }
  }

  private void announceRegularly() {
    loop.schedule(ANNOUNCE_EVERY_MILLIS, this::announceRegularly);
    if (hasNothingToProtect()) {
      return;
    }
    Note note = note();
    if (lastAnnouncement != null && lastAnnouncement.isBeingWrittenLike(note)) {
      return;
    }
    boolean repeatIsDue = loop.now() - lastNotedAt >= REPEAT_EVERY_MILLIS;
    if (repeatIsDue || (!note.equals(lastNoted) && !followUp(note))) {
      announce(note);
    }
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
        !note.getRecovering()
            && lastAnnouncement != null
            && lastAnnouncement.followUp(named.sites(), note);
    if (sent) {
      lastFollowedUp = note;
      lastFollowedUpAt = loop.now();
    }
    return sent;
  }

  private Announcement announce(Note note) {
    Witnesses before = settled;
    Witnesses after = named;
    Predicate<Set<String>> isQuorum =
        holders ->
            after.haveWriteQuorum(holders::contains) && canAppoint(before, holders::contains);
    Announcement announcement = new Announcement(overlay, note, pace, isQuorum, replies);
    lastAnnouncement = announcement;
    Set<String> sites = new LinkedHashSet<>(after.sites());
    sites.addAll(before.sites());
    sites.addAll(Witnesses.inReach(overlay));
    announcement.send(sites, !after.equals(before));
    announcement.whenQuorumHasIt(
        () -> {
          mayBeOvertaken &= !announcement.equals(lastAnnouncement);
          if (Notes.PROGRESS.compare(note, lastNoted) >= 0) {
            settled = after;
            lastNoted = note;
            lastNotedAt = loop.now();
          }
        });
    return announcement;
  }

  /** Whether those that pass the test are enough to name the successors of these witnesses. */
  private boolean canAppoint(Witnesses old, Predicate<String> test) {
    return old.haveWriteQuorum(test)
        || old.withReserves(overlay).stream().filter(test).count() >= Witnesses.COUNT;
  }

  /** Names the nearest members in reach, if they can take over. Returns whether that is news. */
  private boolean chooseWitnesses() {
    settled = settled.withoutDeparted(overlay.roster());
    Witnesses inReach = Witnesses.of(Witnesses.inReach(overlay));
    boolean canTakeOver =
        (inReach.count() > 0 && canAppoint(settled, site -> !overlay.detector().suspects(site)))
            || overlay.roster().members().size() == 1;
    Witnesses chosen = canTakeOver ? inReach : settled;
    if (chosen.equals(named)) {
      return false;
    }
    named = chosen;
    revision++;
    return true;
  }

  private Note note() {
    chooseWitnesses();
    List<Long> ids = named.sites().stream().map(Member::idOf).toList();
    Note unsigned = present.get().addAllWitnesses(ids).setRevision(revision).build();
    if (lastSigned.getSignature().isEmpty()
        || !unsigned.equals(lastSigned.toBuilder().clearSignature().build())) {
      lastSigned = Notes.sign(overlay, unsigned);
    }
    return lastSigned;
  }
}
