package org.muster.peer.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import java.io.IOException;
import org.muster.client.lists.IndicatorFile;
import org.muster.core.plan.ListEncoding;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.http.HttpException;

/** The HTTP call that reads a file of indicators as the command line does. It stores nothing. */
public final class ListCalls {
  /** These leave room for comments and repeats beside the most that a list may have. */
  private static final int MOST_LINES = 4 * ListEncoding.MOST_ROWS;

  private static final int MOST_SEPARATORS = ListEncoding.MOST_VALUES + MOST_LINES;

  private static final CharMatcher SEPARATOR = CharMatcher.whitespace().or(CharMatcher.anyOf(",;"));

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
      file = read(new String(call.exchange().body().readAllBytes(), UTF_8));
    } catch (IllegalArgumentException unusable) {
      throw new HttpException(400, "bad_request", String.valueOf(unusable.getMessage()));
    }
    ObjectNode reply = Replies.JSON.createObjectNode();
    reply.putPOJO("columns", file.table().columns()).putPOJO("rows", file.table().rows());
    file.notes().forEach(reply.put("skipped", file.skipped()).putArray("notes")::add);
    call.exchange().reply(reply);
  }

  /** The pieces are counted first, since each takes a hundred bytes once it is cut out. */
  static IndicatorFile read(String text) throws HttpException {
    if (text.lines().count() > MOST_LINES || SEPARATOR.countIn(text) > MOST_SEPARATORS) {
      throw new HttpException(
          413,
          "too_large",
          "The file has too many lines or words. A list may have 100,000 rows and 2,000,000 values.");
    }
    return IndicatorFile.parse(text);
  }
}
