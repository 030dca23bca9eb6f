package org.muster.store.batches;

/**
 * Why records are missing, or may be wrong. The names are stored, and manifests show them in lower
 * case.
 *
 * <p>The last five are <em>doubts</em>: two ordinary histories give the same bytes, and the site
 * has stored the likelier reading.
 */
public enum GapCause {
  /** Records came faster than the store took them. */
  QUEUE_FULL,

  /** Datagrams came faster than they were read, and the kernel dropped some. */
  SOCKET_FULL,

  /** An exporter's sequence numbers show that messages did not arrive. */
  SEQUENCE_GAP,

  /** Flows came whose template never did. */
  MISSING_TEMPLATE,

  /** A log says that its writer failed to capture records, as AWS's SKIPDATA does. */
  NOT_CAPTURED,

  /** A file was rotated away before it had been read. */
  MISSED_FILE,

  /** The site's disk has lost batches. Nothing is left to say how their records were dated. */
  LOST_LOGS,

  /** Records were in doubt, and there was no room to hold them. */
  HELD_AREA_FULL,

  /** Records wait in memory for a store that is full or behind. This ends once it takes them. */
  NOT_STORED,

  /** A peer with listeners was down, or ended before it had stored what they had received. */
  NOT_LISTENING,

  /** Records came that could not be read. */
  MALFORMED,

  /** Records are held, since they are in doubt. This ends once they are stored or dropped. */
  HELD,

  /** Nothing proves that a followed log lost no lines while the peer was not watching it. */
  UNWATCHED,

  /** A sender that used to report has stopped. */
  SILENT_SENDER,

  /** The machine has rebooted, and may have been set back to an earlier image. */
  REBOOTED,

  /** A record was stored that may be a copy of an earlier one. */
  POSSIBLY_REPEATED,

  /** A record was stored whose last value may have lost its end. */
  POSSIBLY_CUT,

  /** The bytes of both directions of a connection were stored as one direction's. */
  ASSUMED_DIRECTION,

  /** Records were stored under the likelier of two times. */
  ASSUMED_TIME,

  /** Flows were stored under a sampling rate that their exporter did not state. */
  ASSUMED_RATE;

  public boolean isDoubt() {
    return compareTo(POSSIBLY_REPEATED) >= 0;
  }
}
