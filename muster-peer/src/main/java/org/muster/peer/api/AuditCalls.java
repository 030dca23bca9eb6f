package org.muster.peer.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.collect.EvictingQueue;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.muster.peer.audit.AuditEntry;
import org.muster.peer.audit.AuditFiles;

/** The HTTP call that shows an administrator who asked this site what, and what left it. */
public final class AuditCalls {
  private static final int MOST_ENTRIES = 500;

  private AuditCalls() {}

  public static void addTo(Routes routes, AuditFiles files, Executor threads) {
    new BlockingCalls(routes, threads)
        .addForAdministrators(
            "GET /v1/audit", call -> newest(files, call.exchange().parameter("site")));
  }

  /** Looks back further only while there are too few entries, since the log may hold gigabytes. */
  private static JsonNode newest(AuditFiles files, Optional<String> site) throws IOException {
    EvictingQueue<AuditEntry> newest = EvictingQueue.create(MOST_ENTRIES);
    Instant since = Instant.now();
    for (Duration span :
        List.of(
            Duration.ofMinutes(1), Duration.ofHours(1), Duration.ofDays(1), Duration.ofDays(7))) {
      if (newest.remainingCapacity() > 0) {
        newest.clear();
        since = Instant.now().minus(span);
        files.read(
            since,
            entry -> {
              if (site.map(entry.asked().site()::equals).orElse(true)) {
                newest.add(entry.withoutAttachments());
              }
            });
      }
    }
    ObjectNode reply =
        Replies.JSON
            .createObjectNode()
            .put(
                "since",
                newest.remainingCapacity() > 0 ? since.toString() : newest.iterator().next().at());
    ArrayNode entries = reply.putArray("entries");
    List.copyOf(newest)
        .reversed()
        .forEach(entry -> entries.addRawValue(new RawValue(AuditFiles.format(entry))));
    return reply;
  }
}
