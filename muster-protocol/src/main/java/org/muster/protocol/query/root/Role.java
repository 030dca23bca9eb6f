package org.muster.protocol.query.root;

import java.util.List;

/** One aggregator's or reducer's place in a query, as {@link Speculation} sees it. */
interface Role {
  /** Whether a live peer holds it. */
  boolean isHeld();

  /** How far its furthest holder has got. It is comparable only among roles of one kind. */
  int progress();

  /** Whether it may only be waiting for sites, as any other holder would have to. */
  default boolean mayAwaitSites() {
    return false;
  }

  /** Whether nothing more is wanted of its holder's engine, as things stand. */
  boolean isDone();

  /** When its newest holder was given its present work. */
  long appointedAt();

  /** The live peers whose work on it could still be used. */
  List<String> workers();

  /** Whether more than one live peer holds it. */
  boolean hasBackup();

  /** Starts a speculative attempt at one more peer. Says whether there was one to take it. */
  boolean backUp();
}
