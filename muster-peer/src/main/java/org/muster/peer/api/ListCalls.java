package org.muster.peer.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import org.muster.client.lists.IndicatorFile;
import org.muster.core.attestation.Subject.UsedList;
import org.muster.core.files.TextInput;
import org.muster.core.plan.ListEncoding;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.http.HttpException;

/** The HTTP calls that read and hash lists as the command line does. They store nothing. */
public final class ListCalls {
  /** These leave room for comments and repeats beside the most that a list may have. */
  private static final int MOST_LINES = 4 * ListEncoding.MOST_ROWS;

  private static final long MOST_SEPARATORS = LargeRequests.MOST_VALUES + MOST_LINES;

  /** Control characters are counted with these, since each takes six in the reply. */
  private static final CharMatcher SEPARATOR =
      CharMatcher.whitespace().or(CharMatcher.anyOf(",;")).or(CharMatcher.javaIsoControl());

  private ListCalls() {}

  public static void addTo(Routes routes, LargeRequests large) {
    routes.add(
        "POST /v1/lists",
        Right.ASK,
        LargeRequests.MAX_BYTES,
        call -> large.serveInTurn(call, ListCalls::parse));
    routes.add(
        "POST /v1/list-hashes",
        Right.ASK,
        LargeRequests.MAX_BYTES,
        call -> large.serveInTurn(call, ListCalls::hash));
  }

  /** Names a question's lists as its answer would. */
  private static void hash(Routes.Call call) throws HttpException, IOException {
    List<UsedList> lists =
        QuestionReader.read(call).question().lists().stream()
            .map(list -> UsedList.of(list.reference()))
            .toList();
    call.exchange().reply(Replies.JSON.createObjectNode().putPOJO("lists", lists));
  }

  private static void parse(Routes.Call call) throws HttpException, IOException {
    IndicatorFile file;
    try {
      file = read(TextInput.reader(call.exchange().body()).readAllAsString());
    } catch (IllegalArgumentException unusable) {
      throw new HttpException(400, "bad_request", String.valueOf(unusable.getMessage()));
    }
    ObjectNode reply = Replies.JSON.createObjectNode();
    reply.putPOJO("columns", file.table().columns()).putPOJO("rows", file.table().rows());
    if (file.table().tlp() != null) {
      reply.putPOJO("tlp", file.table().tlp());
    }
    file.notes().forEach(reply.put("skipped", file.skipped()).putArray("notes")::add);
    // As a String, the reply would take several times as much.
    ByteString.Output json = ByteString.newOutput();
    Replies.JSON.writeValue(json, reply);
    call.exchange().replyJson(json.toByteString());
  }

  /** The pieces are counted first, since each takes a hundred bytes once it is cut out. */
  public static IndicatorFile read(String text) throws HttpException {
    if (text.lines().count() > MOST_LINES || SEPARATOR.countIn(text) > MOST_SEPARATORS) {
      throw new HttpException(
          413,
          "too_large",
          String.format(
              Locale.ROOT,
              "The file has too many lines or words. A list may have 100,000 rows and %,d values.",
              LargeRequests.MOST_VALUES));
    }
    return IndicatorFile.parse(text);
  }
}
