package org.muster.peer.api;

import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.muster.core.roster.Roster;
import org.muster.protocol.recovery.Acceptance;
import org.muster.protocol.recovery.Waiver;

/** The running peer, as its operator sees it. Thread-safe; no method blocks. */
public interface SiteView {
  /**
   * Where this site stands in the pact.
   *
   * @param ready joined, and caught up on the roster and on answers
   * @param recovering its own logs went back in time, and the loss is not yet accepted
   */
  record Status(String site, boolean ready, boolean recovering, Roster roster) {}

  CompletableFuture<Status> status();

  /**
   * Accepts the loss of logs, and completes once that is on disk. It is harmless if nothing was
   * lost.
   */
  CompletableFuture<Acceptance> acceptLoss(Waiver waiver);

  /** What the peer has done since it started, and what it holds now. */
  CompletableFuture<SortedMap<String, Long>> counters();
}
