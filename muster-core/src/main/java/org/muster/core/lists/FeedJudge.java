package org.muster.core.lists;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides which of one feed's replies come into force. One thread at a time may use it. */
public final class FeedJudge {
  /** The entries of the latest reply, if that awaits a second look. */
  private long awaited;

  /**
   * Returns false if the reply may have been served while it was being written. Only the next one
   * can tell that from a list that has shrunk: it comes into force unless it is still growing.
   *
   * @param last null if there is no version, or it had no entries
   * @see ListSurvey#objectionToFeed
   */
  public boolean admits(
      ListSurvey reply, @Nullable ListShape last, boolean wasListed, boolean announcesItsEnd)
      throws RefusedListException {
    Optional<String> objection = reply.objectionToFeed(last, wasListed, announcesItsEnd);
    if (objection.isPresent()) {
      throw new RefusedListException("the reply " + objection.get());
    }
    long entries = reply.shape().entries();
    boolean waits = last != null && reply.mayBeUnfinished(last) && 10 * entries > 11 * awaited;
    awaited = waits ? entries : 0;
    return !waits;
  }
}
