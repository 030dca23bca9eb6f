package org.muster.protocol.query.contributor;

/**
 * Says whether this site's own rows may be counted, and has others remember how far its logs had
 * got.
 */
public interface Witnesses {
  /** False while its disk or its roster is in doubt. The peer can still compute on others' rows. */
  boolean mayBeCounted();

  /** Begins to have the newest batch noted. Only while the site may be counted. */
  void announce();

  /**
   * The last batch that has been noted, or may have been acknowledged. A query must read that far.
   */
  long confirmedSequence();

  /** Runs the task once the batches up to this one are noted, or that has taken too long. */
  void whenNoted(long sequence, Runnable task);
}
