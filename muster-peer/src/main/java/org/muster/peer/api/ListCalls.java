package org.muster.peer.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.muster.client.lists.IndicatorFile;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.http.HttpException;

/** The HTTP call that reads a file of indicators as the command line does. It stores nothing. */
public final class ListCalls {
  private ListCalls() {}

  public static void addTo(Routes routes, LargeRequests large) {
    routes.add(
        "POST /v1/lists",
        Right.ASK,
        LargeRequests.MAX_BYTES,
        call -> large.serve(call, ListCalls::parse));
  }

  private static void parse(Routes.Call call) throws HttpException, IOException {
    IndicatorFile file;
    try {
      file = IndicatorFile.parse(new String(call.exchange().body().readAllBytes(), UTF_8));
    } catch (IllegalArgumentException unusable) {
      throw new HttpException(400, "bad_request", String.valueOf(unusable.getMessage()));
    }
    ObjectNode reply = Replies.JSON.createObjectNode();
    reply.putPOJO("columns", file.table().columns()).putPOJO("rows", file.table().rows());
    file.notes().forEach(reply.put("skipped", file.skipped()).putArray("notes")::add);
    call.exchange().reply(reply);
  }
}
