package org.muster.protocol.answers;

/**
 * How near one peer's answers are to their limits.
 *
 * @param bytes what the copies on this peer's disk take
 * @param roomBytes how much more they may take
 * @param quotaUsedBytes what this site's own questions have stored in the current day of the quota
 * @param hasFilesTooNew some copies were written by a later version, and cannot be read
 */
public record AnswerUsage(
    int copies,
    long bytes,
    long roomBytes,
    long quotaUsedBytes,
    long quotaBytes,
    boolean hasFilesTooNew) {

  /**
   * Returns the size of the largest copy that this peer would take. A larger one goes to the next
   * replica in rank.
   */
  public long largestCopyBytes() {
    return AnswerLimits.largestCopy(roomBytes);
  }
}
