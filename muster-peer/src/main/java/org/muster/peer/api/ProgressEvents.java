package org.muster.peer.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Progress;
import org.muster.peer.http.Exchange;

/** Streams one query's progress. A site that has been reached is named once, not in each event. */
final class ProgressEvents implements Consumer<Progress> {
  private final Exchange exchange;
  private final Set<String> named = new HashSet<>();

  ProgressEvents(Exchange exchange) {
    this.exchange = exchange;
  }

  @Override
  public void accept(Progress progress) {
    exchange.thread().execute(() -> send(progress));
  }

  private void send(Progress progress) {
    if (exchange.isKeepingUp()) {
      exchange.event("progress", eventFor(progress, named));
    }
  }

  /**
   * Gives the next event, and brings the set of named sites up to date. A site that would be late
   * if the query ended now is still awaited, so the event does not call it missing.
   */
  static ObjectNode eventFor(Progress progress, Set<String> named) {
    ObjectNode event =
        Replies.JSON
            .createObjectNode()
            .put("members", progress.getMembers())
            .put("reached", progress.getReachedCount());
    if (progress.hasQueuedBehind()) {
      event.put("queued_behind", progress.getQueuedBehind());
    }
    ArrayNode newlyReached = event.putArray("newly_reached");
    for (String site : progress.getReachedList()) {
      if (named.add(site)) {
        newlyReached.add(site);
      }
    }
    progress.getMissingList().forEach(site -> named.remove(site.getSite()));
    List<MissingSite> missing =
        progress.getMissingList().stream()
            .filter(site -> site.getReason() != MissingSite.Reason.LATE)
            .toList();
    return event.set("missing", Replies.missing(missing));
  }
}
