package org.muster.peer.postgres.statement;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.muster.client.Answer;
import org.muster.peer.saved.JsonFiles;

/**
 * An answer whose rows stay in its JSON until they are sent, since they would take many times as
 * much memory as values.
 *
 * @param answer everything but the rows
 * @param starts where each row starts in the JSON, and then where the last one ends
 */
record PackedRows(Answer answer, ByteString json, ImmutableIntArray starts) implements JsonTable {
  static PackedRows parse(ByteString json) throws IOException {
    try (JsonParser parser = JsonFiles.JSON.createParser(json.newInput())) {
      parser.nextToken();
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        if (parser.nextToken() == JsonToken.START_ARRAY && parser.currentName().equals("rows")) {
          ImmutableIntArray starts = findRows(parser);
          ByteString withoutRows =
              json.substring(0, starts.get(0))
                  .concat(json.substring(starts.get(starts.length() - 1)));
          return new PackedRows(Answer.parse(withoutRows.toStringUtf8()), json, starts);
        }
        parser.skipChildren();
      }
      throw new IOException("it has no rows");
    }
  }

  /** Rows that the engine has computed from the answer's manifest, in place of the answer's own. */
  static PackedRows about(Answer answer, ByteString rows) {
    try (JsonParser parser = JsonFiles.JSON.createParser(rows.newInput())) {
      parser.nextToken();
      return new PackedRows(answer, rows, findRows(parser));
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  private static ImmutableIntArray findRows(JsonParser parser) throws IOException {
    ImmutableIntArray.Builder starts = ImmutableIntArray.builder();
    JsonToken token;
    do {
      token = parser.nextToken();
      starts.add((int) parser.currentTokenLocation().getByteOffset());
      parser.skipChildren();
    } while (token != JsonToken.END_ARRAY);
    return starts.build();
  }

  @Override
  public int count() {
    return starts.length() - 1;
  }

  @Override
  public long bytes() {
    return json.size() + (long) Integer.BYTES * starts.length();
  }

  @Override
  public JsonNode row(int index) {
    try {
      return JsonFiles.JSON.readTree(
          json.substring(starts.get(index), starts.get(index + 1)).toByteArray());
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }
}
