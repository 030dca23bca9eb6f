package org.muster.protocol.recovery;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Set;
import java.util.function.Predicate;
import org.muster.core.runtime.Cancellable;

/**
 * One note on its way to the witnesses' disks. {@link Announcements} takes it through its steps.
 */
final class Announcement {
  /** Rises with each. A member that has written a later one counts for this one too. */
  final long number;

  final Note note;

  /** The witnesses that the note names. */
  final Witnesses named;

  /** Says whether it is enough that the members which pass a test have the note on disk. */
  final Predicate<Predicate<String>> isQuorum;

  /** Those that get it at once: the witnesses, and any whose place they take. */
  final Set<String> audience;

  final long sentAt;

  /** How long the witnesses may put its write off. It is neither awaited nor late until then. */
  final long slackMillis;

  /** The witnesses through which it has gone to each of the others. */
  final SetMultimap<String, String> relays = HashMultimap.create(0, 1);

  Cancellable timer = Cancellable.NOTHING;
  Cancellable lastCall = Cancellable.NOTHING;
  boolean graceIsOver;
  boolean isLate;

  /** Whether its batches have been confirmed, or are about to be, with or without a quorum. */
  boolean isDue;

  /** When a client or a question began to wait for it, if one has. */
  long awaitedSince = Long.MAX_VALUE;

  Announcement(
      long number,
      Note note,
      Witnesses named,
      Predicate<Predicate<String>> isQuorum,
      Set<String> audience,
      long sentAt,
      long slackMillis) {
    this.number = number;
    this.note = note;
    this.named = named;
    this.isQuorum = isQuorum;
    this.audience = audience;
    this.sentAt = sentAt;
    this.slackMillis = slackMillis;
  }

  long slackLeftMillis(long now) {
    return Math.max(0, sentAt + slackMillis - now);
  }

  boolean isAwaited() {
    return awaitedSince != Long.MAX_VALUE;
  }
}
