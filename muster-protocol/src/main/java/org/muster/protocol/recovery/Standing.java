package org.muster.protocol.recovery;

/** What a site knows about its own disk. Only an intact site is counted in answers. */
public enum Standing {
  /** It has just started, and has not yet heard enough from its witnesses. */
  CHECKING,
  /** It holds every batch that it is known to have acknowledged, or their loss is accepted. */
  INTACT,
  /** Batches are gone, and the operator has not accepted that. */
  RECOVERING
}
