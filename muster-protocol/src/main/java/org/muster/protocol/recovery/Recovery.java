package org.muster.protocol.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.recovery.OwnBatches.Mark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides this site's {@link Standing}, and serves as a witness for others. Runs on the loop. */
public final class Recovery {
  /** The longest that a batch's acknowledgement waits for witnesses. */
  static final long ACKNOWLEDGE_WITHIN_MILLIS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final long CHECK_EVERY_MILLIS = 100;
  private static final long RETRY_MILLIS = 1_000;
  private static final int REMEMBERED_MARKS = 64;

  /** So many are sure to fit into the largest note that a witness takes. */
  private static final int NOTED_MISSING_WITHDRAWALS = 12;

  private final Overlay overlay;
  private final Loop loop;
  private final OwnBatches history;
  private final BooleanSupplier rosterCaughtUp;
  private final Witness witness;
  private final WitnessInquiry inquiry;
  private final OwnIncarnation incarnation;
  private final MarkedNote markedNote;
  private final Edition edition;
  private final Anchor anchor;
  private final Reboots reboots;
  private final NoteLines provisionalLines;
  private final long lastWriteMillis;

  private final long run;
  private final Mark atStart;
  private final List<Runnable> afterCheck = new ArrayList<>();

  private LongSupplier copies = () -> 0;
  private volatile Standing standing;
  private volatile long lostUntilMillis;
  private volatile long lastBatchBeforeLoss;

  /** Null until the check is over. */
  private volatile @Nullable Announcer announcer;

  /** Whether the check found no other member to ask, and none has been asked since. */
  private volatile boolean checkedAlone;

  private long provisionalSequence;

  /** The last batch whose sender may have been told that it is stored. */
  private long acknowledgedSequence;

  private long unnotedBatches;

  /** Whether this run has found that its disk is empty or older. */
  private boolean wentBack;

  /** Whether this run has seen any note of an earlier one. */
  private boolean foundNote;

  /** Whether a member had a note that is neither from a backup nor older than the site's mark. */
  private boolean witnessHadNote;

  private boolean hasRefilled;

  /** Witnesses mostly hold the same note, and each look-up queues behind the site's batches. */
  private final ListMultimap<Mark, Note> beingLookedUp = ArrayListMultimap.create();

  /** The marks of this run's latest notes, which need no look-up when witnesses give them back. */
  private final SequencedSet<Mark> ownMarks = new LinkedHashSet<>();

  /** The members that have told this run all that they remembered of the site. */
  private final Set<String> heard = new HashSet<>();

  /** What they remembered. Any other note shows a new loss, which no acceptance covers yet. */
  private final Set<Note> inherited = new HashSet<>();

  private final long numberAtStart;
  private final long placement;
  private int timesCopied;

  /** Whether the operator has accepted a loss in this run. */
  private boolean accepted;

  /**
   * Loads the saved state. It reads the disk, so it blocks.
   *
   * @param marks a disk that is not lost together with the other
   * @param rosterCaughtUp whether the roster is good enough to say who the witnesses are
   */
  public Recovery(
      Overlay overlay, Disk disk, Disk marks, OwnBatches history, BooleanSupplier rosterCaughtUp)
      throws IOException {
    this.overlay = overlay;
    this.history = history;
    this.rosterCaughtUp = rosterCaughtUp;
    loop = overlay.loop();
    witness = new Witness(overlay, disk, marks, this::heardStartOf, this::heardRestOf);
    edition = new Edition(loop, disk);
    anchor = new Anchor(loop, marks);
    markedNote = new MarkedNote(loop, marks);
    incarnation = new OwnIncarnation(overlay, disk, markedNote.atStart(), this::present);
    reboots = new Reboots(overlay, incarnation, marks.boot());
    provisionalLines = new NoteLines(overlay);
    lastWriteMillis =
        Math.max(edition.writtenBeforeStartMillis(), history.writtenAtOpeningMillis());
    standing = incarnation.get().getRecovering() ? Standing.RECOVERING : Standing.CHECKING;
    numberAtStart = incarnation.number();
    placement = overlay.roster().placementOf(overlay.self());
    markedNote.atStart().ifPresent(inherited::add);
    Incarnation saved = incarnation.get();
    // Releases up to 0.4.0 saved only the time.
    lastBatchBeforeLoss =
        saved.getLostUntilMillis() > 0 && !saved.hasLastBatchBeforeLoss()
            ? history.lastBatchBy(saved.getLostUntilMillis())
            : saved.getLastBatchBeforeLoss();
    lostUntilMillis = saved.getLostUntilMillis();
    run = loop.random().nextLong();
    atStart = history.newest();
    provisionalSequence = atStart.sequence();
    acknowledgedSequence = atStart.sequence();
    inquiry = new WitnessInquiry(overlay, incarnation::isCredible, this::compare, () -> wentBack);
  }

  /**
   * Begins to serve as a witness for other sites.
   *
   * @param diskWasLost whether the site knows already that its disk is empty or older
   */
  public void start(boolean diskWasLost) {
    boolean hasRunBefore =
        !witness.beganWithoutNotebook()
            || !incarnation.get().equals(Incarnation.getDefaultInstance());
    if (lostUntilMillis > 0) {
      incarnation.update(next -> next.setLastBatchBeforeLoss(lastBatchBeforeLoss));
    }
    reboots.start(run, hasRunBefore, lastWriteMillis, history.sequenceAtOpening());
    if (witness.beganWithoutNotebook()) {
      incarnation.update(next -> next.setUnfilled(true));
    }
    if (diskWasLost || machineWentBack()) {
      diskWentBack();
    }
    markedNote.atStart().ifPresent(mark -> compare(mark, !anchor.wasMissing()));
    if (!wentBack && !incarnation.get().getRefilling() && !incarnation.get().getRecovering()) {
      // The last run may have ended between saving the roster and saving what follows from it.
      forgetWitnessesIfAlone();
    }
    countCopy();
    if (incarnation.get().getRecovering() && lostUntilMillis == 0) {
      // Release 0.2.0 found the loss, and saved no time.
      storeHasLostRows(_ -> {});
    }
    witness.start();
  }

  /** The files of a move are meant to be copied, so whichever machine starts them is no copy. */
  private void countCopy() {
    Incarnation own = incarnation.get();
    boolean hasMoved = own.getPlacement() < placement;
    timesCopied = hasMoved ? 0 : own.getTimesCopied() + (machineWentBack() ? 1 : 0);
  }

  /**
   * Tells the site, before its start, that its disk is a restored backup. It then vouches for none
   * of the notes in it, which may be as old as those of other restored sites.
   *
   * @param settled runs once the disk itself says what has followed from that
   */
  public void wasRestored(Runnable settled) {
    diskWentBack();
    afterCheck.add(
        () ->
            incarnation.save(
                saved -> {
                  if (saved) {
                    settled.run();
                  }
                }));
  }

  /** Has a change in the number of this peer's copies of answers raise its {@link Edition}. */
  public void countCopiesWith(LongSupplier copies) {
    this.copies = copies;
  }

  /**
   * Has the witnesses asked again before the next contribution, since a twin may have got further.
   */
  public void wasDisplaced() {
    if (announcer != null) {
      announcer.suspectOvertaking();
    }
  }

  /** A machine that was set back with its memory may see no other sign than new connections. */
  public void madeConnection(String member) {
    watchClock();
    if (announcer != null) {
      announcer.madeConnection(member);
    }
  }

  private void watchClock() {
    if (reboots.noticeClockJump(() -> history.newest().sequence())) {
      witness.clockJumped();
      if (announcer != null) {
        announcer.suspectOvertaking();
      }
    }
  }

  /** The spans from which the site may lack batches. It may be called from any thread. */
  public List<Reboot> reboots() {
    return reboots.all();
  }

  /** Whether the roster may be that of an image, since it has not caught up after a reboot. */
  public boolean rosterPredatesReboot() {
    return incarnation.get().getRosterPredatesReboot();
  }

  /** How many restores or copies of a whole machine lie between the site's first state and this. */
  public int timesCopied() {
    return timesCopied;
  }

  /** Returns what the site knows about its disk. It may be called from any thread. */
  public Standing standing() {
    boolean hasNewWitnesses = checkedAlone && overlay.roster().members().size() > 1;
    return standing == Standing.INTACT && hasNewWitnesses ? Standing.CHECKING : standing;
  }

  /** When the site last found that it had lost logs, or 0. It may be called from any thread. */
  public long lostUntilMillis() {
    return lostUntilMillis;
  }

  /** The last batch that may be older than a lost one. It may be called from any thread. */
  public long lastBatchBeforeLoss() {
    return lastBatchBeforeLoss;
  }

  /** Records a loss that the store has found by itself, and says whether that could be saved. */
  public void storeHasLostRows(Consumer<Boolean> saved) {
    incarnation.dateLoss(history.sequenceAtOpening());
    updateStanding();
    incarnation.save(saved);
  }

  /** Whether accepting the loss may bring withdrawn or erased rows back into answers. */
  public boolean hasLostWithdrawals() {
    return incarnation.get().getLostWithdrawals() != 0;
  }

  /** Whether a lost withdrawal that is repeated by this number would take another batch. */
  public boolean mayHaveReused(long sequence) {
    return hasLostWithdrawals() && sequence > incarnation.get().getLastRestoredBatch();
  }

  /** Whether the disk may lack what this peer had stored for others, until {@link #refilled}. */
  public boolean mayLackCopies() {
    return incarnation.get().getRefilling()
        || standing == Standing.CHECKING
        || witness.isUnchecked();
  }

  /** Whether the disk began empty, in this run or an earlier one, until {@link #filled}. */
  public boolean isUnfilled() {
    return incarnation.get().getUnfilled();
  }

  /** Records that the disk has held its share of the answers, after these admissions. */
  public void filled(Map<String, Long> generations) {
    incarnation.update(
        next -> next.setUnfilled(false).clearFilledAmong().putAllFilledAmong(generations));
  }

  public Map<String, Long> filledAmong() {
    return incarnation.get().getFilledAmongMap();
  }

  /** Records that the peer has fetched again what it had stored for others. */
  public void refilled() {
    // Until the check is over, that record is also what shows the disk to be lost.
    hasRefilled = true;
    if (announcer != null) {
      incarnation.update(next -> next.setRefilling(false));
    }
  }

  /** Returns the members whose word a site that is checking its disk still lacks. */
  public List<String> awaitedWitnesses() {
    return standing() == Standing.CHECKING ? inquiry.silent() : List.of();
  }

  /**
   * Runs the task once others have noted every batch committed so far, or after a second. {@link
   * #isNoted} then says which it was.
   */
  public void whenNoted(Runnable task) {
    watchClock();
    long sequence = history.newest().sequence();
    long newBatches = sequence > acknowledgedSequence ? 1 : 0;
    acknowledgedSequence = sequence;
    Once once =
        new Once(
            () -> {
              unnotedBatches += isNoted(sequence) ? 0 : newBatches;
              task.run();
            });
    once.waits.add(loop.schedule(ACKNOWLEDGE_WITHIN_MILLIS, once));
    if (standing == Standing.INTACT) {
      mark();
    } else {
      // If it is still waiting halfway there, even a site whose disk is in doubt marks its batches.
      once.waits.add(loop.schedule(ACKNOWLEDGE_WITHIN_MILLIS / 2, this::mark));
    }
    if (announcer != null) {
      once.waits.add(announcer.whenAllHaveNoted(once));
    } else {
      noteProvisionally();
      afterCheck.add(once);
      once.waits.add(() -> afterCheck.remove(once));
    }
  }

  /** How many batches this run has acknowledged before a quorum had noted them. */
  public long unnotedBatches() {
    return unnotedBatches;
  }

  /** Whether a quorum has noted this batch in this run. It may be called from any thread. */
  public boolean isNoted(long sequence) {
    Announcer started = announcer;
    return started != null && sequence <= started.notedSequence();
  }

  /**
   * Runs the task once a quorum has noted the batches up to this one, or their note has been
   * awaited for a second. It may run before this returns. Only an intact site may call it.
   */
  public void whenNoted(long sequence, Runnable task) {
    Announcer started = requireNonNull(announcer);
    boolean isUnmarked = sequence > Math.max(markedNote.sequence(), atStart.sequence());
    if (isUnmarked) {
      mark();
    }
    Once once = new Once(task);
    long deadline = loop.now() + ACKNOWLEDGE_WITHIN_MILLIS;
    if (started.isNoted(sequence)) {
      afterLookUps(once);
    } else {
      Announcement announcement = started.announce(sequence);
      once.waits.add(started.whenQuorumHas(announcement, () -> afterLookUps(once)));
      long awaitedSince = loop.now() + announcement.slackLeftMillis(loop.now());
      if (isUnmarked) {
        // The mark may be this batch's only trace, so it gets a whole second to reach the disk.
        announcement.awaitedSince = awaitedSince;
      }
      // An earlier answer or acknowledgement that gave up has confirmed these batches already.
      if (beingLookedUp.isEmpty() && !started.mayBeOvertaken()) {
        awaitedSince = Math.min(announcement.awaitedSince, awaitedSince);
      }
      deadline = awaitedSince + ACKNOWLEDGE_WITHIN_MILLIS;
    }
    if (!once.isDone()) {
      once.waits.add(loop.schedule(Math.max(0, deadline - loop.now()), once));
    }
  }

  /** The replies that made the quorum may have brought a note that shows a loss. */
  private void afterLookUps(Once task) {
    if (beingLookedUp.isEmpty()) {
      task.run();
    } else if (!task.isDone()) {
      loop.schedule(CHECK_EVERY_MILLIS, () -> afterLookUps(task));
    }
  }

  private void mark() {
    if (history.newest().sequence() > markedNote.sequence()) {
      markedNote.replace(Notes.sign(overlay, present().build()));
    }
  }

  /**
   * Says that a question has come, and begins to have the newest batch noted unless it has been.
   * Only an intact site may call it.
   */
  public void announce() {
    watchClock();
    requireNonNull(announcer).announceForQuestion(() -> history.newest().sequence());
  }

  /** Returns the last batch that a quorum has noted, or that may have been acknowledged. */
  public long confirmedSequence() {
    return Math.max(acknowledgedSequence, announcer == null ? 0 : announcer.notedSequence());
  }

  /** Protects batches that come during the check, and leaves the notes that it rests on alone. */
  private void noteProvisionally() {
    Note.Builder note = present();
    if (note.getSequence() == provisionalSequence) {
      return;
    }
    provisionalSequence = note.getSequence();
    NoteRequest request =
        NoteRequest.newBuilder()
            .setProvisional(Notes.sign(overlay, note.build()))
            .setDurable(true)
            .build();
    for (String site : inquiry.everyone()) {
      provisionalLines.send(site, request, reply -> compare(site, reply));
    }
  }

  private void heardStartOf(String site, boolean wentBack) {
    if (announcer != null) {
      announcer.heardStartOf(site, wentBack);
    }
  }

  private void heardRestOf(String spare, boolean isResting) {
    if (announcer != null) {
      announcer.heardRestOf(spare, isResting);
    }
  }

  /**
   * Records that the operator accepts whatever this disk has lost, whether or not the loss is known
   * yet.
   *
   * @param done unless it hears that the loss is accepted, the site stays as it was
   */
  public void accept(Waiver waiver, Consumer<Acceptance> done) {
    if (refuses(waiver)) {
      done.accept(Acceptance.WITHDRAWALS_LOST);
      return;
    }
    if (waiver == Waiver.ANY_WITHDRAWALS || incarnation.get().getLostWithdrawals() != 0) {
      incarnation.update(Incarnation.Builder::clearWithdrawalsOwedFrom);
    } else if (standing != Standing.INTACT && !incarnation.get().hasWithdrawalsOwedFrom()) {
      incarnation.update(next -> next.setWithdrawalsOwedFrom(numberAtStart));
    }
    if (hasUnsettledLoss()) {
      incarnation.dateLoss(history.sequenceAtOpening());
      showLoss();
      incarnation.save(_ -> {});
    }
    reboots.confirmByOperator();
    if (standing == Standing.INTACT) {
      accepted = true;
      checkedAlone = false;
      done.accept(Acceptance.ACCEPTED);
      return;
    }
    long next = incarnation.number() + 1;
    incarnation.saveAcceptance(
        next,
        saved -> {
          if (!saved) {
            done.accept(Acceptance.UNSAVED);
            return;
          }
          if (hasLostWithdrawals() && incarnation.get().hasWithdrawalsOwedFrom()) {
            // They were heard of during the save, and the save of that news follows it.
            done.accept(Acceptance.WITHDRAWALS_LOST);
            return;
          }
          accepted = true;
          become(Math.max(next, incarnation.number() + 1), false);
          endCheck();
          whenNoted(() -> done.accept(Acceptance.ACCEPTED));
        });
  }

  /**
   * Whether the disk is empty or older, and no witness has said what that cost. None may ever do
   * so, so an acceptance must leave the gap.
   */
  private boolean hasUnsettledLoss() {
    return switch (standing()) {
      case CHECKING ->
          incarnation.get().getRefilling() || (witness.beganWithoutNotebook() && heard.isEmpty());
      case INTACT -> wentBack && reboots.hasUnconfirmed() && lostUntilMillis < reboots.lastMillis();
      case RECOVERING -> false;
    };
  }

  /**
   * Whether an acceptance would bring back withdrawn rows that the operator has not allowed for.
   */
  public boolean refuses(Waiver waiver) {
    return waiver == Waiver.NO_WITHDRAWALS && hasLostWithdrawals();
  }

  /**
   * Asks this site's witnesses whether its disk has lost logs, until enough of them have replied.
   */
  public void check() {
    boolean caughtUp = rosterCaughtUp.getAsBoolean();
    if (caughtUp) {
      rosterHasCaughtUp();
    }
    if (announcer != null) {
      return;
    }
    inquiry.askNewcomers();
    if (caughtUp) {
      // Until a majority is up, no witness can end its doubt.
      inquiry.askDoubtersAgain();
    }
    boolean upToDate = caughtUp && beingLookedUp.isEmpty();
    if (upToDate && inquiry.hasHeardAllInReach()) {
      // A quorum cannot be awaited for this, since its members may be waiting for this witness.
      witness.ownDiskWasCompared();
    }
    if (upToDate && inquiry.hasHeardEnough() && !awaitsEveryone()) {
      if (mayHaveLostEveryTrace() && seemsIntact()) {
        LOG.warn(
            "No member remembers how far the logs of {} had got. It is counted, with a gap.",
            overlay.self());
        incarnation.dateLoss(history.sequenceAtOpening());
        incarnation.save(_ -> {});
      } else if (mayHaveLostEveryTrace()) {
        LOG.warn(
            "{} or its witnesses have lost their disks, and no member remembers how far its logs had"
                + " got. It is left out of answers until its operator accepts a possible loss.",
            overlay.self());
        incarnation.dateLoss(history.sequenceAtOpening());
        become(incarnation.number() + 1, true);
      }
      endCheck();
    } else {
      noteProvisionally();
      loop.schedule(CHECK_EVERY_MILLIS, this::check);
    }
  }

  /** Without a reboot the disk is no image, so its operator has no newer one to put back. */
  private boolean seemsIntact() {
    Incarnation own = incarnation.get();
    return own.getWitnessed()
        && !own.getRefilling()
        && !own.getRecovering()
        && !reboots.hasUnconfirmed();
  }

  /** Whether the marks are known to have been lost or put back since the last check. */
  public boolean machineWentBack() {
    return anchor.differsFrom(incarnation.get().getAnchor())
        || (anchor.wasMissing() && incarnation.get().getRefilling());
  }

  /**
   * A batch that missed its quorum is noted only in the marks and by the few members that were in
   * reach. So a site that has lost its marks must hear all that could have been among those.
   */
  private boolean awaitsEveryone() {
    return machineWentBack() && !incarnation.get().getRecovering() && !inquiry.silent().isEmpty();
  }

  /**
   * Whether the note of the site's last batch may have been lost too, so that the lack of it proves
   * nothing. The more reason the site has to doubt its own disk, the fewer other disks that takes.
   */
  private boolean mayHaveLostEveryTrace() {
    if (incarnation.get().getRefilling()) {
      // Marks that were copied back are as old as the disk, so only a member's note counts then.
      boolean marksWentBack = anchor.differsFrom(incarnation.get().getAnchor());
      return (incarnation.number() == 0 && !foundNote)
          || inquiry.mayHaveBeenForgotten(incarnation.get().getWitnessed())
          || (marksWentBack && (!inquiry.hasFoundNote() || inquiry.isForgottenByAWitness()))
          || isForgottenByAll();
    }
    if (!incarnation.get().getWitnessed()) {
      // This may be a newcomer. But so looks a disk of f9e5d496, or a machine that was lost whole.
      return !witnessHadNote && inquiry.isForgottenByMostWitnesses();
    }
    // The site's own mark may have gone back with the disk, so it cannot stand in for a note.
    return (!witnessHadNote && inquiry.mayHaveBeenForgotten(true)) || isForgottenByAll();
  }

  /** Those who had the site's note have departed, or have lost their disks without knowing it. */
  private boolean isForgottenByAll() {
    return incarnation.get().getWitnessed()
        && !inquiry.hasFoundNote()
        && inquiry.silent().isEmpty()
        && overlay.roster().members().size() > 1;
  }

  private void endCheck() {
    if (announcer != null) {
      return;
    }
    announcer = new Announcer(overlay, inquiry, atStart.sequence(), this::present, this::noted);
    layAnchorOnceCaughtUp();
    confirmReboots();
    witness.ownDiskWasCompared();
    if (hasRefilled) {
      incarnation.update(next -> next.setRefilling(false));
    }
    checkedAlone = !accepted && overlay.roster().members().size() == 1;
    updateStanding();
    awaitFirstMembers();
    List<Runnable> waiting = List.copyOf(afterCheck);
    afterCheck.clear();
    var _ = announcer.whenAllHaveNoted(() -> waiting.forEach(Runnable::run));
    announcer.start();
    edition.follow(() -> witness.savedNews() + copies.getAsLong());
  }

  private void rosterHasCaughtUp() {
    witness.rosterHasCaughtUp();
    incarnation.update(Incarnation.Builder::clearRosterPredatesReboot);
  }

  /**
   * A disk that is known to be an image may have lost a batch that nobody had noted, of any age.
   */
  private void confirmReboots() {
    if (announcer != null && !wentBack && beingLookedUp.isEmpty()) {
      reboots.confirmByWitnesses();
    }
  }

  /** An operator may end the check before the roster, which went back too, has caught up. */
  private void layAnchorOnceCaughtUp() {
    if (rosterCaughtUp.getAsBoolean()) {
      rosterHasCaughtUp();
      anchor.lay(
          incarnation.get().getAnchor(),
          stamp ->
              incarnation.update(
                  next ->
                      next.setAnchor(stamp).setTimesCopied(timesCopied).setPlacement(placement)));
    } else {
      loop.schedule(RETRY_MILLIS, this::layAnchorOnceCaughtUp);
    }
  }

  /**
   * A founder whose disk dates from the time when it was alone has nobody to ask. So it asks the
   * first members that it learns of, before it is counted among them.
   */
  private void awaitFirstMembers() {
    if (checkedAlone && overlay.roster().members().size() > 1) {
      inquiry.askNewcomers();
      checkedAlone = !beingLookedUp.isEmpty() || !inquiry.hasHeardAllInReach();
    }
    if (checkedAlone) {
      loop.schedule(CHECK_EVERY_MILLIS, this::awaitFirstMembers);
    } else {
      loop.schedule(Announcer.REPEAT_EVERY_MILLIS, this::endInquiry);
    }
  }

  private void endInquiry() {
    provisionalLines.close(_ -> true);
    inquiry.awaitLatecomers();
    incarnation.inquiryEnded();
    if (rosterCaughtUp.getAsBoolean() && inquiry.silent().isEmpty()) {
      incarnation.update(Incarnation.Builder::clearWithdrawalsOwedFrom);
    }
  }

  private void noted(String site, NoteReply reply) {
    Incarnation own = incarnation.get();
    if (!reply.getUnsaved() && (!own.getWitnessed() || own.hasUnheardRise())) {
      incarnation.update(next -> next.setWitnessed(true).clearUnheardRise());
      // The last witness may have replied just before it departed.
      rosterChanged();
    }
    compare(site, reply);
  }

  /** Call it on the loop after each change of the roster. */
  public void rosterChanged() {
    if (standing == Standing.INTACT) {
      forgetWitnessesIfAlone();
    }
  }

  /** The site has seen its notes depart, so it will prove nothing that newcomers have none. */
  private void forgetWitnessesIfAlone() {
    if (overlay.roster().members().size() == 1) {
      incarnation.update(next -> next.setWitnessed(false));
    }
  }

  private void compare(String site, NoteReply reply) {
    if (heard.add(site)) {
      inherited.addAll(List.of(reply.getEarlier(), reply.getProvisional()));
    }
    if (announcer == null && !witnessHadNote) {
      witnessHadNote = !reply.getForgetful() && reply.hasEarlier() && isCurrent(reply.getEarlier());
    }
    if (reply.hasProvisional()) {
      compare(reply.getProvisional(), !anchor.wasMissing());
    }
    if (reply.hasEarlier()) {
      compare(reply.getEarlier(), true);
    }
    reboots.heard(site, reply);
    confirmReboots();
  }

  /** A witness that has missed a batch may have missed later ones too. */
  private boolean isCurrent(Note note) {
    return markedNote.atStart().filter(mark -> Notes.SUBSTANCE.compare(note, mark) < 0).isEmpty()
        && incarnation.isCredible(note);
  }

  /**
   * Compares a witness's note with the batches on the disk.
   *
   * @param hasEndedACheck whether an earlier run is known to have. A newcomer that was stopped
   *     before that has marks and provisional notes, but may never have had a notebook
   */
  private void compare(Note note, boolean hasEndedACheck) {
    Mark noted = new Mark(note.getSequence(), note.getChain());
    boolean isOfThisRun = note.getRun() == run;
    if (isOfThisRun && ownMarks.contains(noted) && note.getEdition() <= edition.number()) {
      return;
    }
    lookForLostWithdrawals(note);
    learnOfEarlierLoss(note);
    if (incarnation.isAllowedFor(note) || !incarnation.isCredible(note)) {
      return;
    }
    foundNote |= !isOfThisRun;
    if ((note.getGeneration() == incarnation.generation() && edition.isBehind(note, isOfThisRun))
        || (!isOfThisRun && hasEndedACheck && witness.beganWithoutNotebook())) {
      diskWentBack();
    }
    // A second peer with this site's key may note batches that this run has stored since its start.
    if ((note.getRecovering() && !isOfThisRun) || noted.sequence() > history.newest().sequence()) {
      judge(note, true);
    } else if (noted.sequence() == atStart.sequence()) {
      judge(note, !noted.equals(atStart));
    } else {
      beingLookedUp.put(noted, note);
      if (beingLookedUp.get(noted).size() == 1) {
        lookUp(noted);
      }
    }
  }

  private void learnOfEarlierLoss(Note note) {
    if (note.getLostUntilMillis() > incarnation.get().getLostUntilMillis()
        && incarnation.isCredible(note)) {
      incarnation.learnOfLoss(note.getLostUntilMillis(), lastBatchOlderThan(note));
      showLoss();
    }
  }

  /** This run's batches are newer than an earlier run's, but not than a twin's or an image's. */
  private long lastBatchOlderThan(Note note) {
    return inherited.contains(note) && note.getRun() != run
        ? history.sequenceAtOpening()
        : history.newest().sequence();
  }

  private void showLoss() {
    lastBatchBeforeLoss = incarnation.get().getLastBatchBeforeLoss();
    lostUntilMillis = incarnation.get().getLostUntilMillis();
  }

  private void lookUp(Mark noted) {
    loop.offload(
        () -> contradicts(noted),
        contradicted -> {
          if (contradicted.isEmpty()) {
            loop.schedule(RETRY_MILLIS, () -> lookUp(noted));
          } else {
            beingLookedUp.removeAll(noted).forEach(note -> judge(note, contradicted.get()));
            confirmReboots();
          }
        });
  }

  private Optional<Boolean> contradicts(Mark noted) {
    try {
      return Optional.of(history.contradicts(noted));
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  private void judge(Note note, boolean lost) {
    if (incarnation.isAllowedFor(note)) {
      return;
    }
    if (lost || !unheardWithdrawals(note).isEmpty()) {
      boolean isAccepted =
          accepted && inherited.contains(note) && !incarnation.get().getRecovering();
      if (!isAccepted && !incarnation.get().getRecovering()) {
        LOG.warn(
            "{} had reached batch {}, and its disk no longer holds that history. It is left out of"
                + " answers until the disk is restored or the loss is accepted.",
            overlay.self(),
            note.getSequence());
        diskWentBack();
      }
      incarnation.riseAbove(note, lastBatchOlderThan(note), !isAccepted);
      lookForLostWithdrawals(note);
      updateStanding();
    } else {
      incarnation.catchUpWith(note);
    }
  }

  /** Returns the note's digests of withdrawals that this disk lacks, and did not know it lacked. */
  private List<Long> unheardWithdrawals(Note note) {
    List<Long> known = incarnation.get().getMissingWithdrawalsList();
    return Stream.concat(
            note.getMissingWithdrawalsList().stream(), Stream.of(note.getWithdrawals()))
        .distinct()
        .filter(digest -> !known.contains(digest) && !history.hasWithdrawals(digest))
        .toList();
  }

  private void lookForLostWithdrawals(Note note) {
    List<Long> unheard = unheardWithdrawals(note);
    if (unheard.isEmpty() || !incarnation.isCredible(note)) {
      return;
    }
    Incarnation own = incarnation.get();
    boolean isOwed =
        own.hasWithdrawalsOwedFrom() && note.getIncarnation() >= own.getWithdrawalsOwedFrom();
    // An empty disk brings no rows back, so an earlier disk's waiver holds for it.
    boolean inheritsWaiver =
        history.sequenceAtOpening() == 0 && !unheard.contains(note.getWithdrawals());
    if ((own.getRecovering() || isOwed) && !inheritsWaiver) {
      if (!own.getRecovering()) {
        become(incarnation.number() + 1, true);
      }
      incarnation.update(
          next ->
              next.setLostWithdrawals(
                      hasLostWithdrawals() ? own.getLostWithdrawals() : unheard.getLast())
                  .addAllMissingWithdrawals(unheard)
                  .setLastRestoredBatch(
                      own.hasLastRestoredBatch()
                          ? own.getLastRestoredBatch()
                          : history.sequenceAtOpening()));
    } else if (inheritsWaiver
        || incarnation.isAllowedFor(note)
        || (accepted && inherited.contains(note))) {
      incarnation.update(next -> next.addAllMissingWithdrawals(unheard));
    }
  }

  /** What this peer kept for others has gone back with the disk. */
  private void diskWentBack() {
    if (!wentBack) {
      wentBack = true;
      witness.ownDiskWentBack();
      if (!incarnation.get().getRefilling() && !incarnation.get().getRecovering()) {
        incarnation.update(next -> next.setLastRestoredBatch(history.sequenceAtOpening()));
      }
      incarnation.update(next -> next.setRefilling(true));
    }
  }

  private void become(long number, boolean recovering) {
    incarnation.become(number, recovering);
    updateStanding();
  }

  private void updateStanding() {
    showLoss();
    Standing withoutLoss = announcer != null ? Standing.INTACT : Standing.CHECKING;
    standing = incarnation.get().getRecovering() ? Standing.RECOVERING : withoutLoss;
    rosterChanged();
  }

  private Note.Builder present() {
    Mark newest = history.newest();
    if (ownMarks.add(newest) && ownMarks.size() > REMEMBERED_MARKS) {
      ownMarks.removeFirst();
    }
    // A later restore must still hear of a lost withdrawal, when this note has replaced the last.
    long lost = incarnation.get().getLostWithdrawals();
    List<Long> missing = incarnation.get().getMissingWithdrawalsList();
    int oldest = Math.max(0, missing.size() - NOTED_MISSING_WITHDRAWALS);
    return Note.newBuilder()
        .addAllMissingWithdrawals(missing.subList(oldest, missing.size()))
        .setWithdrawals(lost != 0 ? lost : history.withdrawalsDigest())
        .setGeneration(incarnation.generation())
        .setIncarnation(incarnation.number())
        .setRecovering(incarnation.get().getRecovering())
        .setSequence(newest.sequence())
        .setChain(newest.chain())
        .setLostUntilMillis(incarnation.get().getLostUntilMillis())
        .setEdition(edition.number())
        .setLastReboot(reboots.lastId())
        .setRun(run);
  }

  private static final class Once implements Runnable {
    private final Runnable task;

    /** The timers and waits that end when it has run. */
    private final Scope waits = new Scope();

    Once(Runnable task) {
      this.task = task;
    }

    boolean isDone() {
      return waits.isCancelled();
    }

    @Override
    public void run() {
      if (!isDone()) {
        waits.cancel();
        task.run();
      }
    }
  }
}
