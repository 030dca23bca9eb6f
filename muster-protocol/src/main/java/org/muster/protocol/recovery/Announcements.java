package org.muster.protocol.recovery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.overlay.FailureDetector;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.ReplyListener;

/** Sends this site's notes, keeps track of who has which on disk, and tells those who wait. */
final class Announcements {
  /** How long an acknowledgement waits for the slowest witnesses, once it has a quorum. */
  private static final long GRACE_MILLIS = 400;

  /** A note without a quorum goes to the {@link Spares} after this time. */
  private static final long LATE_MILLIS = Recovery.ACKNOWLEDGE_WITHIN_MILLIS / 2;

  /**
   * An awaited note then goes to all that have not been sent it. It must arrive before its waiters
   * give up, since a crash loses frames that are under way.
   */
  private static final long LAST_CALL_MILLIS = Recovery.ACKNOWLEDGE_WITHIN_MILLIS - 200;

  /** If no note reaches a quorum for this long, the witnesses are not merely slow. */
  private static final long STALLED_MILLIS = 10_000;

  private final class Waiter implements Cancellable {
    private final Announcement announcement;
    private final boolean wantsAll;
    private final Runnable task;

    Waiter(Announcement announcement, boolean wantsAll, Runnable task) {
      this.announcement = announcement;
      this.wantsAll = wantsAll;
      this.task = task;
    }

    boolean isServed() {
      return hasQuorum(announcement)
          && (!wantsAll || announcement.graceIsOver || allInReachHave(announcement));
    }

    @Override
    public void cancel() {
      waiters.remove(this);
    }
  }

  private final Overlay overlay;
  private final Loop loop;
  private final FailureDetector detector;
  private final NoteLines lines;
  private final Spares spares;
  private final BiConsumer<String, NoteReply> replies;
  private final Consumer<Announcement> reachedQuorum;

  /** The last announcement that each member has on its disk. */
  private final Map<String, Announcement> written = new LinkedHashMap<>();

  /** The last that each has replied to, even if only to say that it could not write it. */
  private final Map<String, Announcement> answered = new LinkedHashMap<>();

  /** The announcements of the last second or so, oldest first, and always the newest. */
  private final Deque<Announcement> recent = new ArrayDeque<>();

  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private @Nullable Announcement lastLate;
  private long lastNumber;
  private long lastWithQuorum;
  private Note lastNoted = Note.getDefaultInstance();

  /** Since when a note has been under way without any reaching a quorum. */
  private long stalledSince;

  /**
   * @param replies hears what the members held before, in case the site has lost that
   * @param reachedQuorum hears of it before those who wait do
   */
  Announcements(
      Overlay overlay,
      BiConsumer<String, NoteReply> replies,
      Consumer<Announcement> reachedQuorum) {
    this.overlay = overlay;
    this.replies = replies;
    this.reachedQuorum = reachedQuorum;
    loop = overlay.loop();
    detector = overlay.detector();
    lines = new NoteLines(overlay);
    spares = new Spares(overlay);
  }

  /** The number that the next announcement will have. */
  long nextNumber() {
    return lastNumber + 1;
  }

  boolean hasQuorumSince(long number) {
    return lastWithQuorum >= number;
  }

  @Nullable Announcement newest() {
    return recent.peekLast();
  }

  /** The last batch that has been announced, or -1. */
  long newestSequence() {
    return recent.isEmpty() ? -1 : recent.getLast().note.getSequence();
  }

  /** Returns the oldest recent announcement that passes the test. */
  Optional<Announcement> first(Predicate<Announcement> test) {
    return recent.stream().filter(test).findFirst();
  }

  Announcement send(
      Note note,
      Witnesses named,
      Predicate<Predicate<String>> isQuorum,
      Set<String> audience,
      long slackMillis) {
    if (hasQuorumSince(lastNumber)) {
      stalledSince = loop.now();
    }
    Announcement announcement =
        new Announcement(++lastNumber, note, named, isQuorum, audience, loop.now(), slackMillis);
    while (!recent.isEmpty()
        && loop.now() - recent.getFirst().sentAt > 2 * Recovery.ACKNOWLEDGE_WITHIN_MILLIS) {
      recent.removeFirst();
    }
    recent.add(announcement);
    announcement.timer = loop.schedule(slackMillis + GRACE_MILLIS, () -> endGrace(announcement));
    audience.forEach(member -> tell(member, announcement));
    // The only member needs nobody's reply.
    checkQuorum(announcement);
    review();
    return announcement;
  }

  /** Sends a note that shows no new batch, which the members may write whenever they like. */
  void sendLazily(Note note, List<String> members) {
    NoteRequest request = NoteRequest.newBuilder().setNote(note).build();
    members.forEach(member -> lines.send(member, request, reply -> replies.accept(member, reply)));
  }

  /**
   * Gives the newest note to a member that may have lost it.
   *
   * @param note the newest announcement's, or one with a later edition
   */
  void repeatFor(String member, Note note) {
    if (!recent.isEmpty()) {
      tell(
          member,
          recent.getLast(),
          NoteRequest.newBuilder().setNote(note).setDurable(true).build());
    }
  }

  /**
   * Runs the task once a quorum has the note, or never. It may run before this returns.
   *
   * @param wantsAll whether the other witnesses must have it too, or have had their chance. The
   *     note then outlasts the loss of some witnesses' disks
   */
  Cancellable await(Announcement announcement, boolean wantsAll, Runnable task) {
    Waiter waiter = new Waiter(announcement, wantsAll, task);
    if (waiter.isServed()) {
      task.run();
      return Cancellable.NOTHING;
    }
    waiters.add(waiter);
    if (!announcement.isAwaited()) {
      long slackMillis = announcement.slackLeftMillis(loop.now());
      announcement.awaitedSince = loop.now() + slackMillis;
      announcement.lastCall =
          loop.schedule(slackMillis + LAST_CALL_MILLIS, () -> hurry(announcement));
      if (announcement.isLate) {
        tellSpares(announcement);
      }
    }
    return waiter;
  }

  /** Whether the newest note has yet to be sent to this member. */
  boolean isUntold(String member) {
    return !recent.isEmpty() && !hasAnswered(member, recent.getLast()) && !lines.isBusy(member);
  }

  /** Hears whether a spare's disk is so slow that it would put a note off. */
  void setResting(String member, boolean isResting) {
    if (isResting) {
      spares.rests(member);
    } else if (spares.wakes(member) && lastLate != null) {
      tellSpares(lastLate);
    }
  }

  /** Call it every few seconds. */
  void tidy() {
    Announcement newest = recent.peekLast();
    if (newest == null) {
      return;
    }
    Predicate<String> hasDeparted = overlay.roster()::hasDeparted;
    written.keySet().removeIf(hasDeparted);
    answered.keySet().removeIf(hasDeparted);
    lines.close(
        hasDeparted.or(member -> !newest.audience.contains(member) && detector.isAbsent(member)));
    if (!hasQuorum(newest) && loop.now() - stalledSince >= STALLED_MILLIS) {
      stalledSince = loop.now();
      // Each of these has never been told, or has said that it could not write the note.
      Set<String> everyone = new LinkedHashSet<>(newest.audience);
      everyone.addAll(spares.all());
      everyone.stream()
          .filter(member -> !has(member, newest) && !lines.isBusy(member))
          .forEach(member -> tell(member, newest));
    }
  }

  private void tell(String member, Announcement announcement) {
    tell(member, announcement, request(announcement, member));
  }

  private void tell(String member, Announcement announcement, NoteRequest request) {
    long toldAt = loop.now();
    lines.send(
        member,
        request,
        new ReplyListener<>() {
          @Override
          public void replied(NoteReply reply) {
            if (!announcement.audience.contains(member)) {
              spares.replied(member, !reply.getUnsaved() && loop.now() - toldAt <= LATE_MILLIS);
            }
            if (reply.getResting()) {
              spares.rests(member);
            }
            heard(member, announcement, reply);
          }

          @Override
          public void silent() {
            review();
          }
        });
  }

  private NoteRequest request(Announcement announcement, String member) {
    return NoteRequest.newBuilder()
        .setNote(announcement.note)
        .setDurable(true)
        .setSlackMillis((int) announcement.slackLeftMillis(loop.now()))
        .setSpare(!announcement.audience.contains(member) && hasQuorumInReach(announcement))
        .build();
  }

  /** Without one, the spares are also those who appoint new witnesses. */
  private boolean hasQuorumInReach(Announcement announcement) {
    return announcement.isQuorum.test(
        member -> announcement.audience.contains(member) && !detector.suspects(member));
  }

  private void heard(String member, Announcement announcement, NoteReply reply) {
    replies.accept(member, reply);
    answered.merge(member, announcement, Announcements::later);
    if (!reply.getUnsaved()) {
      written.merge(member, announcement, Announcements::later);
      if (!hasQuorum(announcement)) {
        // This member may complete the quorum of an earlier note, which it has skipped.
        written.values().stream()
            .filter(other -> other.number <= announcement.number && !hasQuorum(other))
            .distinct()
            .toList()
            .forEach(this::checkQuorum);
      }
      if (announcement.graceIsOver) {
        goRoundCuts(announcement);
      }
    }
    review();
  }

  private static Announcement later(Announcement one, Announcement other) {
    return one.number > other.number ? one : other;
  }

  private void checkQuorum(Announcement announcement) {
    if (!hasQuorum(announcement)
        && announcement.isQuorum.test(member -> has(member, announcement))) {
      lastWithQuorum = announcement.number;
      lastNoted = announcement.note;
      stalledSince = loop.now();
      hurry(announcement);
      reachedQuorum.accept(announcement);
    }
  }

  private void endGrace(Announcement announcement) {
    announcement.graceIsOver = true;
    goRoundCuts(announcement);
    if (!hasQuorum(announcement)) {
      boolean isInReach = announcement.isQuorum.test(member -> !isCutOff(member, announcement));
      announcement.timer =
          loop.schedule(isInReach ? LATE_MILLIS - GRACE_MILLIS : 0, () -> becomeLate(announcement));
    }
    review();
  }

  private void becomeLate(Announcement announcement) {
    announcement.isLate = true;
    if (!hasQuorum(announcement)) {
      lastLate = announcement;
      tellSpares(announcement);
      loop.schedule(NotebookFile.SPARE_DELAY_MILLIS - LATE_MILLIS, () -> rouseSpares(announcement));
    }
  }

  private boolean needsHelp(Announcement announcement) {
    boolean isOnlyARepeat =
        !announcement.isAwaited() && Notes.SUBSTANCE.compare(recent.getLast().note, lastNoted) == 0;
    return !hasQuorum(announcement) && !isOnlyARepeat;
  }

  /** The note's batches are about to be confirmed, and the site may not outlive that by much. */
  private void hurry(Announcement announcement) {
    announcement.lastCall.cancel();
    announcement.isDue = true;
    announcement.audience.forEach(member -> lines.hurry(member, announcement.note));
    if (announcement.graceIsOver) {
      goRoundCuts(announcement);
    }
    tellRestingSpares(announcement, NoteRequest.newBuilder().setSpare(true));
  }

  private void tellSpares(Announcement late) {
    if (!needsHelp(late)) {
      return;
    }
    Announcement newest = recent.getLast();
    boolean mayAppoint = !hasQuorumInReach(newest);
    for (String member : mayAppoint ? spares.untoldOf(late) : spares.choose(late)) {
      if (mayAppoint || !(spares.isSlow(member) || lines.isBusy(member))) {
        tell(member, newest);
        lines.hurry(member, late.note);
      } else {
        NoteRequest request = request(newest, member).toBuilder().setAsksOfRest(true).build();
        overlay.calls().notice(member, Witness.NOTE, request);
      }
      spares.told(member, newest);
    }
  }

  /** Has the resting spares write the note now, as they would if they had been sent it at first. */
  private void rouseSpares(Announcement late) {
    tellRestingSpares(late, NoteRequest.newBuilder());
  }

  /** The newest note covers every batch so far, so this happens about once a second at most. */
  private void tellRestingSpares(Announcement late, NoteRequest.Builder terms) {
    if (!needsHelp(late)) {
      return;
    }
    Announcement newest = recent.getLast();
    NoteRequest request = terms.setNote(newest.note).setDurable(true).build();
    for (String member : spares.untoldOf(late)) {
      overlay.calls().notice(member, Witness.NOTE, request);
      spares.told(member, newest);
    }
  }

  /**
   * Sends the note through a witness that has it, to those whose machines are not taking what this
   * site sends, and in the end to those that are merely silent. That may complete the quorum, or
   * leave a note that outlasts the quorum's disks.
   */
  private void goRoundCuts(Announcement announcement) {
    List<String> cutOff = new ArrayList<>();
    for (String member : announcement.audience) {
      if (hasAnswered(member, announcement) || detector.isAbsent(member)) {
        continue;
      }
      if (isCutOff(member, announcement)) {
        detector.check(member, GRACE_MILLIS);
        cutOff.add(member);
      } else if (announcement.isDue && !detector.hasHeardSince(member, announcement.sentAt)) {
        cutOff.add(member);
      }
    }
    for (String member : cutOff) {
      for (String relay : announcement.audience) {
        boolean isNeeded = !announcement.relays.containsKey(member) || !hasQuorum(announcement);
        if (isNeeded && has(relay, announcement) && announcement.relays.put(member, relay)) {
          overlay.calls().noticeThrough(relay, member, Witness.NOTE, request(announcement, member));
        }
      }
    }
  }

  /** A link that carries rows is seldom acknowledged in full, so that alone shows no cut. */
  private boolean isCutOff(String member, Announcement announcement) {
    return !detector.isAcknowledged(member)
        && (detector.isBackingOff(member) || !detector.hasHeardSince(member, announcement.sentAt));
  }

  private void review() {
    for (Announcement announcement : recent) {
      if (!announcement.graceIsOver
          && hasQuorum(announcement)
          && announcement.audience.stream().allMatch(member -> hasAnswered(member, announcement))) {
        announcement.graceIsOver = true;
        announcement.timer.cancel();
      }
    }
    List<Waiter> served = new ArrayList<>();
    waiters.removeIf(waiter -> waiter.isServed() && served.add(waiter));
    served.forEach(waiter -> waiter.task.run());
  }

  private boolean allInReachHave(Announcement announcement) {
    return announcement.audience.stream()
        .allMatch(member -> hasAnswered(member, announcement) || detector.suspects(member));
  }

  private boolean hasQuorum(Announcement announcement) {
    return hasQuorumSince(announcement.number);
  }

  private boolean has(String member, Announcement announcement) {
    Announcement last = written.get(member);
    return last != null && last.number >= announcement.number;
  }

  private boolean hasAnswered(String member, Announcement announcement) {
    Announcement last = answered.get(member);
    return last != null && last.number >= announcement.number;
  }
}
