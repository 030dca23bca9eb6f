package org.muster.protocol.recovery;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.ReplyListener;

/** Tells the witnesses about one snapshot, and reports when enough of them have it on disk. */
final class Announcement {
  /**
   * How long the slowest witnesses are awaited. One that has replied is then asked to pass the note
   * on to them. If there is no quorum, all are, and the rest of the site's vicinity is told too.
   */
  static final long GRACE_MILLIS = 400;

  /**
   * How long the calls stay open. A slow witness may still take the note after the batch has been
   * acknowledged.
   */
  static final long LIFETIME_MILLIS = 3_000;

  private final Overlay overlay;
  private final Note note;
  private final Predicate<Set<String>> isQuorum;
  private final BiConsumer<String, NoteReply> replies;
  private final Set<String> witnesses = new LinkedHashSet<>();
  private final Set<String> told = new HashSet<>();
  private final Set<String> awaited = new HashSet<>();
  private final Set<String> holders = new LinkedHashSet<>();
  private final List<Cancellable> calls = new ArrayList<>();
  private final List<Runnable> awaitingQuorum = new ArrayList<>();
  private final List<Runnable> awaitingAll = new ArrayList<>();
  private final NotePace pace;
  private final long sentAt;
  private boolean appoints;
  private boolean graceIsOver;
  private boolean seeksHelp;
  private boolean hasAskedToPassOn;
  private boolean expired;

  /**
   * @param isQuorum says whether it is enough that these members have the note on disk
   * @param replies hears what the witnesses held before, in case the site has lost that
   */
  Announcement(
      Overlay overlay,
      Note note,
      NotePace pace,
      Predicate<Set<String>> isQuorum,
      BiConsumer<String, NoteReply> replies) {
    this.overlay = overlay;
    this.note = note;
    this.pace = pace;
    this.sentAt = overlay.loop().now();
    this.isQuorum = isQuorum;
    this.replies = replies;
  }

  /**
   * @param appoints whether the note changes the witnesses, which may take the word of others
   */
  void send(Set<String> sites, boolean appoints) {
    this.appoints = appoints;
    witnesses.addAll(sites);
    awaited.addAll(sites);
    sites.forEach(site -> tell(site, false));
    overlay.loop().schedule(GRACE_MILLIS, this::endGrace);
    long lag = pace.lagMillis();
    if (lag > 0) {
      overlay.loop().schedule(GRACE_MILLIS, () -> tellVicinity(pace::isSlow));
    }
    overlay.loop().schedule(GRACE_MILLIS + 2 * lag, this::seekHelpSoon);
    overlay.loop().schedule(LIFETIME_MILLIS + 3 * lag, this::expire);
  }

  /** Whether this announcement is of that note, and has succeeded or still may. */
  boolean serves(Note other) {
    return note.equals(other) && (!expired || isQuorum.test(holders));
  }

  /** Whether slow witnesses are still writing a note that differs from that one by its edition. */
  boolean isBeingWrittenLike(Note other) {
    return pace.lagMillis() > 0
        && !expired
        && !awaited.isEmpty()
        && Notes.withoutEdition(note).equals(Notes.withoutEdition(other));
  }

  /** Runs the task once a quorum has the note, or never. */
  void whenQuorumHasIt(Runnable task) {
    awaitingQuorum.add(task);
    review();
  }

  /**
   * Runs the task once a quorum has the note, and the other witnesses have it too or have had their
   * chance. The note then outlasts the loss of some witnesses' disks.
   */
  void whenAllHaveIt(Runnable task) {
    awaitingAll.add(task);
    review();
  }

  /**
   * Sends a later note without asking for replies, which would only give back this one's. It sends
   * nothing and returns false if a current witness has not replied, because that witness may hold a
   * note that shows a loss.
   */
  boolean followUp(List<String> named, Note later) {
    if (later.getRevision() != note.getRevision() || !holders.containsAll(named)) {
      return false;
    }
    NoteRequest request = NoteRequest.newBuilder().setNote(later).build();
    named.forEach(witness -> overlay.calls().notice(witness, Witness.NOTE, request));
    return true;
  }

  private void tell(String site, boolean isSpare) {
    told.add(site);
    pace.told(site);
    NoteRequest request = request(isSpare);
    var procedure =
        new Procedure<>(
            Witness.NOTE.name(), NoteRequest.parser(), NoteReply.parser(), pace.renewal());
    calls.add(overlay.calls().call(site, procedure, request, Calls.URGENT, listener(site)));
  }

  private NoteRequest request(boolean isSpare) {
    return NoteRequest.newBuilder().setNote(note).setDurable(true).setSpare(isSpare).build();
  }

  private ReplyListener<NoteReply> listener(String site) {
    long toldAt = overlay.loop().now();
    return new ReplyListener<>() {
      @Override
      public void replied(NoteReply reply) {
        replies.accept(site, reply);
        if (!reply.getUnsaved()) {
          pace.wrote(site, toldAt);
          boolean wasHeld = isHeld();
          holders.add(site);
          if (!wasHeld && isHeld()) {
            pace.waitedSince(sentAt);
          }
        }
        awaited.remove(site);
        if (seeksHelp && witnesses.contains(site)) {
          askToPassOn(site);
        }
        review();
      }

      @Override
      public void silent() {
        awaited.remove(site);
        review();
      }
    };
  }

  /** Whether as many have the note as make a quorum, be they witnesses or not. */
  private boolean isHeld() {
    return 2 * holders.size() >= Witnesses.COUNT || isQuorum.test(holders);
  }

  private boolean hasQuorumInReach() {
    return isQuorum.test(Sets.filter(witnesses, site -> !Witnesses.isAway(site, overlay)));
  }

  private void endGrace() {
    graceIsOver = true;
    review();
  }

  /** A quorum that is writing the note gets a moment more. */
  private void seekHelpSoon() {
    if (!isQuorum.test(holders) && isQuorum.test(Sets.filter(witnesses, this::hasGotIt))) {
      overlay.loop().schedule(GRACE_MILLIS / 2, this::seekHelp);
    } else {
      seekHelp();
    }
  }

  private void seekHelp() {
    if (seeksHelp) {
      return;
    }
    seeksHelp = true;
    holders.forEach(this::askToPassOn);
    tellVicinity(_ -> false);
  }

  /** A slow member may have become quick, so it gets the note too, but without a call. */
  private void tellVicinity(Predicate<String> isSlow) {
    if (!isQuorum.test(holders)) {
      Witnesses.vicinityOf(overlay.self(), overlay).stream()
          .filter(site -> !told.contains(site) && !overlay.detector().suspects(site))
          .forEach(
              site -> {
                if (isSlow.test(site)) {
                  overlay.calls().notice(site, Witness.NOTE, request(true));
                } else {
                  tell(site, !appoints);
                }
              });
    }
  }

  /**
   * A witness may reach those that this site cannot. That may complete the quorum, or leave a note
   * that outlasts the quorum's disks.
   */
  private void askToPassOn(String witness) {
    List<String> unreached = witnesses.stream().filter(site -> !hasGotIt(site)).toList();
    if (!unreached.isEmpty() && !(hasAskedToPassOn && isQuorum.test(holders))) {
      hasAskedToPassOn = true;
      overlay
          .calls()
          .notice(witness, Witness.NOTE, NoteRequest.newBuilder().addAllPassTo(unreached).build());
    }
  }

  /** One that is still writing the note would do so no sooner for getting it again. */
  private boolean hasGotIt(String site) {
    return holders.contains(site)
        || (overlay.detector().hasHeardSince(site, sentAt)
            && overlay.detector().isAcknowledged(site));
  }

  private void expire() {
    expired = true;
    if (!isHeld() && hasQuorumInReach()) {
      pace.waitedSince(sentAt);
    }
    calls.forEach(Cancellable::cancel);
  }

  private void review() {
    if (isQuorum.test(holders)) {
      runAll(awaitingQuorum);
      if (awaited.isEmpty() || graceIsOver) {
        runAll(awaitingAll);
      }
    } else if (graceIsOver && !hasQuorumInReach()) {
      seekHelp();
    }
  }

  private static void runAll(List<Runnable> tasks) {
    List<Runnable> due = List.copyOf(tasks);
    tasks.clear();
    due.forEach(Runnable::run);
  }
}
