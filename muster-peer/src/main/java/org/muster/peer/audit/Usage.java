package org.muster.peer.audit;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.muster.peer.audit.AuditEntry.Outcome;

/**
 * The part of an {@link AuditEntry} from which the budgets are rebuilt. Every start reads an hour
 * of these, so the rest of a line, with its plan or its receipts, is not parsed.
 *
 * @param query the question's key
 * @param charged by the budgets' names in the policy
 */
public record Usage(
    Instant time,
    String asker,
    long query,
    long issuedAtMillis,
    Outcome outcome,
    Map<String, Long> charged) {

  /** Throws a {@link JsonParseException} if the line is damaged. */
  static Usage parse(JsonFactory json, String line) throws IOException {
    Instant time = null;
    String asker = null;
    long query = 0;
    long issuedAtMillis = 0;
    Outcome outcome = null;
    Map<String, Long> charged = new HashMap<>();
    try (JsonParser parser = json.createParser(line)) {
      while (charged.isEmpty() && parser.nextToken() != null) {
        switch (parser.currentToken() == JsonToken.FIELD_NAME ? parser.currentName() : "") {
          case "at" -> time = Instant.parse(text(parser));
          case "site" -> asker = text(parser);
          case "query" -> query = HexFormat.fromHexDigitsToLong(text(parser));
          case "issued_at_millis" -> issuedAtMillis = parser.nextLongValue(0);
          case "outcome" -> outcome = Outcome.valueOf(Ascii.toUpperCase(text(parser)));
          case "charged" -> readAmounts(parser, charged);
          default -> {}
        }
      }
    } catch (DateTimeParseException | IllegalArgumentException malformed) {
      throw new JsonParseException(null, "A value is malformed", malformed);
    }
    if (time == null || asker == null || outcome == null) {
      throw new JsonParseException("A field is missing");
    }
    return new Usage(time, asker, query, issuedAtMillis, outcome, charged);
  }

  private static String text(JsonParser parser) throws IOException {
    parser.nextToken();
    return parser.getValueAsString("");
  }

  private static void readAmounts(JsonParser parser, Map<String, Long> amounts) throws IOException {
    if (parser.nextToken() == JsonToken.START_OBJECT) {
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        amounts.put(name, parser.nextLongValue(0));
      }
    }
  }
}
