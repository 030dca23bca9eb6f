package org.muster.protocol.recovery;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.overlay.Overlay;

/**
 * Decides when this site's witnesses get a new note, and who they are. It exists only once the
 * witnesses have been heard, because a new note replaces the one that would show a loss.
 *
 * <p>A change of witnesses takes effect when a quorum of the old ones has a note that names the new
 * ones. So a site that asks the old ones is led to the new. If too few of the old are left, half of
 * them and their reserves together will do, since a {@link WitnessInquiry} never overlooks that
 * many. A witness that is away is replaced at once. One that is back waits for a note that goes
 * anyway.
 */
final class Announcer {
  /** A batch that neither a client nor a query waits for is announced within this time. */
  static final long ANNOUNCE_EVERY_MILLIS = 10_000;

  /** The interval at which an idle site repeats its note, because witnesses lose disks. */
  static final long REPEAT_EVERY_MILLIS = 60_000;

  private static final long REVIEW_EVERY_MILLIS = 2_000;

  /**
   * A question may read a snapshot that was the newest a second ago. Its successor's note has this
   * much of that second to spare, and the rest for its round trip.
   */
  private static final long LEISURE_MILLIS = 750;

  /** Gathering batches takes up to half of that. The rest is the witnesses' slack. */
  private static final long GATHERING_MILLIS = 250;

  private static final long NEVER = Long.MAX_VALUE;

  private final Overlay overlay;
  private final Loop loop;
  private final long sequenceAtStart;
  private final Supplier<Note.Builder> present;
  private final Announcements announcements;

  /** The witnesses for which the note was repeated at once. None can have that done more often. */
  private final Set<String> renewedSinceReview = new HashSet<>();

  /** The witnesses that have started since the last review, and may have lost the note. */
  private final Set<String> started = new LinkedHashSet<>();

  /** The witnesses that a later start is sure to ask, or to be led to. */
  private Witnesses settled;

  /** The witnesses that notes name now. */
  private Witnesses named;

  /**
   * The first announcement after the last sign that the witnesses may hold a later note than this
   * peer knows of: from a twin, or from a machine that has since been set back with its memory.
   * Only the replies to that one, or to a later one, rule it out.
   */
  private long firstTrusted;

  private long revision;
  private Note lastSigned = Note.getDefaultInstance();
  private volatile Note lastNoted = Note.getDefaultInstance();
  private long leisureEndsAt;
  private boolean isGathering;
  private long repeatAt = NEVER;

  /** When a review first found that the last note is out of date. */
  private long outdatedSince = NEVER;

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
    this.sequenceAtStart = sequenceAtStart;
    this.present = present;
    announcements = new Announcements(overlay, replies, this::reachedQuorum);
    settled = inquiry.witnesses();
    named = settled;
    revision = inquiry.revision() + 1;
    leisureEndsAt = loop.now();
  }

  void start() {
    loop.schedule(loop.random().nextLong(REVIEW_EVERY_MILLIS), this::review);
  }

  /**
   * Has the note repeated soon for that site if it is a witness, since it may have lost its disk.
   * If it knows that it has, it gets the note before it is ready, because this site may be stopped
   * next.
   */
  void heardStartOf(String site, boolean wentBack) {
    announcements.setResting(site, false);
    if (named.sites().contains(site)) {
      if (wentBack && !hasNothingToProtect() && renewedSinceReview.add(site)) {
        repeatFor(site);
      } else {
        started.add(site);
      }
    }
  }

  void heardRestOf(String spare, boolean isResting) {
    announcements.setResting(spare, isResting);
  }

  private void repeatFor(String witness) {
    announcements.repeatFor(witness, lastSigned);
  }

  /** Asks the witnesses what they hold. Until they have said so, every contribution waits. */
  void suspectOvertaking() {
    firstTrusted = announcements.nextNumber();
    var _ = whenAllHaveNoted(() -> {});
  }

  /** A machine that was set back has lost every connection that it used afterwards. */
  void madeConnection(String member) {
    firstTrusted = announcements.nextNumber();
    // Its word that it has stopped resting may have been lost with the last connection.
    announcements.setResting(member, false);
  }

  /** It may be called from any thread. */
  long notedSequence() {
    return lastNoted.getSequence();
  }

  /** Whether rows of the batches up to this one may leave without a wait. */
  boolean isNoted(long sequence) {
    return sequence <= lastNoted.getSequence() && !mayBeOvertaken();
  }

  boolean mayBeOvertaken() {
    return !announcements.hasQuorumSince(firstTrusted);
  }

  /** Returns the note that {@link #isNoted} depends on, and sends it unless it is under way. */
  Announcement announce(long sequence) {
    return announcements
        .first(each -> each.number >= firstTrusted && each.note.getSequence() >= sequence)
        .orElseGet(this::announce);
  }

  /**
   * Has the newest batch noted. A lone question reads it, and so waits for that. Amid others, it
   * reads a snapshot that is noted already. The batches of the next moment can then share the note,
   * and other sites' notes can share its write.
   */
  void announceForQuestion(LongSupplier newest) {
    long leisureMillis = leisureEndsAt - loop.now();
    leisureEndsAt = loop.now() + LEISURE_MILLIS;
    if (isNoted(newest.getAsLong())) {
      return;
    }
    if (leisureMillis <= 0 || mayBeOvertaken()) {
      var _ = announce(newest.getAsLong());
    } else if (!isGathering && newest.getAsLong() > announcements.newestSequence()) {
      isGathering = true;
      long gatheringMillis = leisureMillis >= 2 * GATHERING_MILLIS ? GATHERING_MILLIS : 0;
      loop.schedule(
          gatheringMillis,
          () -> {
            isGathering = false;
            if (newest.getAsLong() > announcements.newestSequence()) {
              announceWithin(leisureMillis - gatheringMillis);
            }
          });
    }
  }

  /** Runs the task once a quorum has that note, or never. */
  Cancellable whenQuorumHas(Announcement announcement, Runnable task) {
    return announcements.await(announcement, false, task);
  }

  /** Runs the task once the witnesses have noted every batch so far, or never. */
  Cancellable whenAllHaveNoted(Runnable task) {
    if (hasNothingToProtect()) {
      task.run();
      return Cancellable.NOTHING;
    }
    Announcement newest = announcements.newest();
    boolean serves =
        newest != null
            && newest.number >= firstTrusted
            && newest.slackLeftMillis(loop.now()) == 0
            && Notes.withoutEdition(newest.note).equals(Notes.withoutEdition(unsigned()));
    return announcements.await(newest != null && serves ? newest : announce(), true, task);
  }

  /** The old notes let a restored disk prove that it is complete, until a new batch comes. */
  private boolean hasNothingToProtect() {
    Note.Builder note = present.get();
    return note.getRecovering() && note.getSequence() == sequenceAtStart;
  }

  private void review() {
    loop.schedule(REVIEW_EVERY_MILLIS, this::review);
    renewedSinceReview.clear();
    announcements.tidy();
    if (hasNothingToProtect()) {
      return;
    }
    if (loop.now() >= repeatAt || (needsOtherWitnesses() && chooseWitnesses())) {
      announce();
    }
    started.forEach(this::repeatFor);
    started.clear();
    // A start asks these too, so they protect the note before another one names them.
    Witnesses.inReach(overlay).stream().filter(announcements::isUntold).forEach(this::repeatFor);
    Note note = unsigned();
    if (isLastSigned(note)) {
      outdatedSince = NEVER;
    } else {
      outdatedSince = Math.min(outdatedSince, loop.now());
    }
    if (loop.now() - outdatedSince >= ANNOUNCE_EVERY_MILLIS - REVIEW_EVERY_MILLIS) {
      if (Notes.withoutEdition(note).equals(Notes.withoutEdition(lastSigned))) {
        announcements.sendLazily(sign(), named.sites());
      } else {
        announce();
      }
    }
  }

  /** Whether a witness is away, or the roster has changed who they should be. */
  private boolean needsOtherWitnesses() {
    return named.sites().stream().anyMatch(overlay.roster()::hasDeparted)
        || named.sites().stream().anyMatch(overlay.detector()::suspects)
        || named.count() < Witnesses.COUNT
        || !Witnesses.candidatesOf(overlay.self(), overlay).containsAll(named.sites());
  }

  private Announcement announce() {
    return announceWithin(0);
  }

  private Announcement announceWithin(long slackMillis) {
    chooseWitnesses();
    Witnesses before = settled;
    Witnesses after = named;
    Set<String> audience = new LinkedHashSet<>(after.sites());
    audience.addAll(before.sites());
    audience.addAll(Witnesses.inReach(overlay));
    repeatAt = loop.now() + REPEAT_EVERY_MILLIS;
    return announcements.send(
        sign(),
        after,
        has -> after.haveWriteQuorum(has) && canAppoint(before, has),
        audience,
        slackMillis);
  }

  private void reachedQuorum(Announcement announcement) {
    if (Notes.PROGRESS.compare(announcement.note, lastNoted) >= 0) {
      settled = announcement.named;
      lastNoted = announcement.note;
    }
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

  private Note unsigned() {
    List<Long> ids = named.sites().stream().map(Member::idOf).toList();
    return present.get().addAllWitnesses(ids).setRevision(revision).build();
  }

  private boolean isLastSigned(Note unsigned) {
    return !lastSigned.getSignature().isEmpty()
        && unsigned.equals(lastSigned.toBuilder().clearSignature().build());
  }

  private Note sign() {
    Note unsigned = unsigned();
    if (!isLastSigned(unsigned)) {
      lastSigned = Notes.sign(overlay, unsigned);
    }
    outdatedSince = NEVER;
    return lastSigned;
  }
}
