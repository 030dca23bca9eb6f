package org.muster.protocol.recovery;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.muster.core.runtime.Loop;
import org.muster.protocol.overlay.Overlay;

/**
 * The times at which this site's machine may have been set back to an image, which looks to it just
 * like a reboot. Each {@link Reboot} is a span of time from which the site may lack batches.
 *
 * <p>A lost batch can hold records of any age. So a span has no start until a read quorum of
 * witnesses, which have not rebooted themselves, has shown that no noted batch is lost.
 */
final class Reboots {
  /** A clock that is stepped by less is only being corrected. */
  static final long CLOCK_JUMP_MILLIS = 60_000;

  private static final int MOST_KEPT = 16;

  private final Overlay overlay;
  private final Loop loop;
  private final OwnIncarnation incarnation;
  private final long boot;

  /** Empty if release 0.4.0 ran last. A note of any other run shows that the disk is an image. */
  private final List<Long> earlierRuns;

  /** The members' replies that show a note from before the last reboot. */
  private final Map<String, NoteReply> replies = new LinkedHashMap<>();

  private volatile List<Reboot> recorded;
  private long wallClockSeen;
  private long seenAt;

  /**
   * @param boot see {@link org.muster.core.runtime.Disk#boot}
   */
  Reboots(Overlay overlay, OwnIncarnation incarnation, long boot) {
    this.overlay = overlay;
    this.loop = overlay.loop();
    this.incarnation = incarnation;
    this.boot = boot;
    earlierRuns = incarnation.get().getRunsList();
    recorded = incarnation.get().getRebootsList();
    wallClockSeen = loop.wallClock();
    seenAt = loop.now();
  }

  /**
   * Records a reboot if the last run was in another boot.
   *
   * @param lastWriteMillis the disk is known to be no older than this
   */
  void start(long run, boolean hasRunBefore, long lastWriteMillis, long lastBatch) {
    if (hasRunBefore && incarnation.get().getBoot() != boot) {
      add(boot, lastWriteMillis, lastBatch);
      incarnation.update(next -> next.setRosterPredatesReboot(true));
    }
    List<Long> kept =
        earlierRuns.subList(Math.max(0, earlierRuns.size() - MOST_KEPT), earlierRuns.size());
    incarnation.update(next -> next.setBoot(boot).clearRuns().addAllRuns(kept).addRuns(run));
  }

  /**
   * Records a reboot if the clock has jumped ahead since the last call, as it does on a machine
   * that was set back together with its memory. Returns whether it has.
   */
  boolean noticeClockJump(LongSupplier lastBatch) {
    long before = wallClockSeen;
    long elapsed = loop.now() - seenAt;
    wallClockSeen = loop.wallClock();
    seenAt = loop.now();
    boolean hasJumped = wallClockSeen - before - elapsed > CLOCK_JUMP_MILLIS;
    if (hasJumped) {
      replies.clear();
      add(loop.random().nextLong(), before, lastBatch.getAsLong());
    }
    return hasJumped;
  }

  private void add(long id, long lastWriteMillis, long lastBatch) {
    long now = loop.wallClock();
    List<Reboot> all = new ArrayList<>(recorded);
    all.add(
        Reboot.newBuilder()
            .setId(id)
            .setPreviousId(lastId())
            .setLastWriteMillis(Math.min(lastWriteMillis, now))
            .setStartMillis(now)
            .setLastBatch(lastBatch)
            .setUnconfirmed(true)
            .build());
    if (all.size() > MOST_KEPT) {
      Reboot oldest = all.removeFirst();
      all.set(0, merge(oldest, all.getFirst()));
    }
    keep(all);
  }

  private static Reboot merge(Reboot earlier, Reboot later) {
    return later.toBuilder()
        .setPreviousId(earlier.getPreviousId())
        .setLastWriteMillis(Math.min(earlier.getLastWriteMillis(), later.getLastWriteMillis()))
        .setStartMillis(Math.max(earlier.getStartMillis(), later.getStartMillis()))
        .setUnconfirmed(earlier.getUnconfirmed() || later.getUnconfirmed())
        .build();
  }

  /** Returns them oldest first. It may be called from any thread. */
  List<Reboot> all() {
    return recorded;
  }

  /** The site's notes carry this, to show which reboots they come after. */
  long lastId() {
    return recorded.isEmpty() ? 0 : recorded.getLast().getId();
  }

  void heard(String member, NoteReply reply) {
    Note note = reply.getEarlier();
    if (hasUnconfirmed()
        && reply.hasEarlier()
        && note.getLastReboot() != lastId()
        && (earlierRuns.isEmpty() || incarnation.get().getRunsList().contains(note.getRun()))
        && incarnation.isCredible(note)) {
      replies.put(member, reply);
    }
  }

  /**
   * Confirms each reboot for which a read quorum has a first-hand note from before it. Call it once
   * all replies have been compared with the disk.
   */
  void confirmByWitnesses() {
    if (!hasUnconfirmed()) {
      return;
    }
    // A note that follows an unknown reboot shows that this disk has forgotten that one's span.
    Set<Long> earlierIds = new HashSet<>();
    List<Reboot> all = new ArrayList<>();
    for (Reboot reboot : recorded) {
      earlierIds.add(reboot.getPreviousId());
      Map<String, NoteReply> earlier =
          Maps.filterValues(
              replies, reply -> earlierIds.contains(reply.getEarlier().getLastReboot()));
      all.add(haveFirstHandQuorum(earlier) ? confirmed(reboot) : reboot);
    }
    keep(all);
  }

  /** The witnesses are those that the newest of the notes names. */
  private boolean haveFirstHandQuorum(Map<String, NoteReply> some) {
    Set<String> firstHand = Maps.filterValues(some, NoteReply::getFirstHand).keySet();
    return some.values().stream()
        .map(NoteReply::getEarlier)
        .max(Notes.PROGRESS)
        .filter(newest -> Witnesses.namedIn(newest, overlay).haveReadQuorum(firstHand::contains))
        .isPresent();
  }

  /** Takes the operator's word in place of the witnesses'. */
  void confirmByOperator() {
    keep(
        recorded.stream()
            .map(each -> confirmed(each).toBuilder().clearLastBatch().build())
            .toList());
  }

  private static Reboot confirmed(Reboot reboot) {
    return reboot.toBuilder().clearUnconfirmed().build();
  }

  long lastMillis() {
    return recorded.isEmpty() ? 0 : recorded.getLast().getStartMillis();
  }

  boolean hasUnconfirmed() {
    return recorded.stream().anyMatch(Reboot::getUnconfirmed);
  }

  private void keep(List<Reboot> all) {
    incarnation.update(next -> next.clearReboots().addAllReboots(all));
    recorded = incarnation.get().getRebootsList();
  }
}
