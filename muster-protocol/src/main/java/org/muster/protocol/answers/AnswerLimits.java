package org.muster.protocol.answers;

/**
 * How much disk answers may take. They never expire, so these limits are all that bounds them.
 *
 * @param reserveBytes free space that answers leave to the site's own logs
 * @param baseQuotaBytes what one site may ask to have stored in a day, in the smallest pact
 */
public record AnswerLimits(long reserveBytes, long baseQuotaBytes) {
  public static final AnswerLimits DEFAULT = new AnswerLimits(1L << 30, 2L << 30);

  /**
   * The quota grows by its base amount for every so many members, because a manifest names each
   * member.
   */
  private static final int MEMBERS_PER_BASE_QUOTA = 1_024;

  /**
   * A copy is taken only if the free room is this many times its size. The last of the room then
   * goes to many small answers, and not to one large one.
   */
  private static final int ROOM_PER_COPY_BYTE = 64;

  /**
   * One site's answers may take this many times the room that is left. So a site that asks without
   * end gets three quarters of the room, and the others share the rest.
   */
  private static final int SHARE_PER_ROOM_BYTE = 3;

  /**
   * Repair stops when the copies take this many times the room that is left. It cannot tell whose
   * answers it fetches, so it would otherwise bring in what a site was refused as beyond its share.
   */
  private static final int REPAIRED_PER_ROOM_BYTE = 8;

  /** The defaults, with a reserve of at most a quarter of the disk. */
  public static AnswerLimits forDisk(long totalBytes) {
    return DEFAULT.withReserve(Math.min(DEFAULT.reserveBytes, totalBytes / 4));
  }

  public AnswerLimits withReserve(long bytes) {
    return new AnswerLimits(bytes, baseQuotaBytes);
  }

  /**
   * How many more bytes answers may take. They leave the reserve free, and at least as much as they
   * take themselves, so that logs can go on growing on a disk of any size.
   */
  long room(long freeBytes, long answerBytes) {
    return Math.max(0, Math.min(freeBytes - reserveBytes, (freeBytes - answerBytes) / 2));
  }

  static long largestCopy(long room) {
    return room / ROOM_PER_COPY_BYTE;
  }

  /** Whether a site whose answers take so many bytes at a replica may store another there. */
  static boolean isWithinShare(long siteBytes, long room) {
    return siteBytes / SHARE_PER_ROOM_BYTE <= room;
  }

  static boolean hasRoomForRepair(long answerBytes, long room) {
    return answerBytes / REPAIRED_PER_ROOM_BYTE <= room;
  }

  /** What one site's questions may store in a day, counting each answer once. */
  long dailyQuota(int members) {
    return baseQuotaBytes + baseQuotaBytes * members / MEMBERS_PER_BASE_QUOTA;
  }

  /**
   * What one replica takes from one site in a day. A site that keeps to its own quota does not meet
   * this one: it allows for a replica with twice the average share of the answers, and for a day at
   * the replica that overlaps two of that site's days.
   */
  long dailyQuotaAtReplica(int members) {
    return 2 * dailyQuota(members) * Math.min(2 * Placement.COPIES, members) / Math.max(1, members);
  }
}
