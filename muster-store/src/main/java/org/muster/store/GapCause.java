package org.muster.store;

/** Why records are missing. The names are stored, and manifests show them in lower case. */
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
  HELD
}
