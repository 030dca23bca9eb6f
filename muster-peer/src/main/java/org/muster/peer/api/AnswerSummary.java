package org.muster.peer.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The few facts about an answer that logs and lists show.
 *
 * @param query the query's key, which names it in the sites' audit logs
 */
public record AnswerSummary(String id, String query, int rows, int covered, int members) {
  /** Reads an answer's JSON without building its rows. */
  public static AnswerSummary of(ByteString answer) {
    String id = "";
    String query = "";
    int rows = 0;
    int covered = 0;
    int members = 0;
    try (JsonParser json = Replies.JSON.createParser(answer.newInput())) {
      json.nextToken();
      for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
        json.nextToken();
        switch (field) {
          case "id" -> id = json.getText();
          case "query" -> query = json.getText();
          case "rows" -> rows = countItems(json);
          case "manifest" -> {} // The loop goes on with the manifest's own fields.
          case "members" -> members = json.getIntValue();
          case "covered" -> covered = countItems(json);
          default -> json.skipChildren();
        }
      }
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return new AnswerSummary(id, query, rows, covered, members);
  }

  private static int countItems(JsonParser array) throws IOException {
    int items = 0;
    for (; array.nextToken() != JsonToken.END_ARRAY; array.skipChildren()) {
      items++;
    }
    return items;
  }
}
