package org.muster.peer.context;

import static com.google.common.base.Preconditions.checkArgument;
import static org.muster.peer.api.Replies.JSON;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.maxmind.db.Metadata;
import java.io.IOException;
import java.util.List;
import org.muster.core.plan.ListEncoding;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.Timestamps;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.LargeRequests;
import org.muster.peer.api.Routes;
import org.muster.peer.http.HttpException;

/**
 * The HTTP call that describes addresses. Its reply is this peer's own, and no part of an answer.
 */
public final class ContextCalls {
  private static final long MAX_BYTES = 8 << 20;

  /** It gives up on a body with far too many values, before their tree can fill the heap. */
  private static final ObjectMapper BOUNDED_JSON =
      new ObjectMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxTokenCount(2L * ListEncoding.MOST_ROWS)
                      .build())
              .build());

  private ContextCalls() {}

  public static void addTo(Routes routes, NetworkDatabases databases, LargeRequests large) {
    routes.add(
        "POST /v1/context",
        Right.ASK,
        MAX_BYTES,
        call -> large.serve(call, _ -> serve(call, databases.files())));
  }

  private static void serve(Routes.Call call, List<DatabaseFile> files)
      throws HttpException, IOException {
    try {
      JsonNode body = call.exchange().readJson(BOUNDED_JSON::readTree);
      call.exchange().reply(describe(body.path("addresses"), files));
    } catch (IllegalArgumentException unusable) {
      throw new HttpException(
          400, "bad_request", "No context can be given: " + unusable.getMessage() + ".");
    }
  }

  private static JsonNode describe(JsonNode addresses, List<DatabaseFile> files) {
    checkArgument(
        addresses.isArray() && addresses.size() <= ListEncoding.MOST_ROWS,
        "\"addresses\" must be an array of up to 100,000 addresses or networks");
    ObjectNode reply = JSON.createObjectNode();
    ArrayNode databases = reply.putArray("databases");
    for (DatabaseFile file : files) {
      Metadata metadata = file.reader().getMetadata();
      databases
          .addObject()
          .put("type", metadata.databaseType())
          .put("built_at", Timestamps.format(metadata.buildTime().toEpochMilli()));
    }
    ArrayNode context = reply.putArray("context");
    for (JsonNode address : addresses) {
      Details details = NetworkDatabases.describe(files, IpNetwork.parseMasking(address.asText()));
      context
          .addObject()
          .put("address", address.asText())
          .put("asn", details.asn())
          .put("owner", details.owner())
          .put("country", details.country());
    }
    return reply;
  }
}
