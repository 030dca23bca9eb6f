package org.muster.peer.saved;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.io.StringWriter;
import org.muster.peer.api.QuestionReader;

/**
 * Reads a question's JSON, but keeps its {@code tables} as text. As a tree, a long list would take
 * several times as much memory, at every tick of a standing question.
 */
final class QuestionBodyReader extends JsonDeserializer<ObjectNode> {
  /** The question is too large, apart from its tables. */
  static final class TooLarge extends IOException {}

  @Override
  public ObjectNode deserialize(JsonParser parser, DeserializationContext context)
      throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      return context.reportInputMismatch(this, "a question must be an object");
    }
    ObjectNode question = context.getNodeFactory().objectNode();
    long characters = 0;
    for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
      if (question.has(field)) {
        return context.reportInputMismatch(this, "a field is given twice");
      }
      if (parser.nextToken() == JsonToken.START_OBJECT && field.equals("tables")) {
        question.putRawValue(field, new RawValue(textOfValue(parser)));
      } else {
        // The text is measured first, since its tree may be forty times as large.
        String text = textOfValue(parser);
        characters += field.length() + text.length();
        if (characters > QuestionReader.MAX_QUESTION_BYTES) {
          throw new TooLarge();
        }
        question.set(field, JsonFiles.JSON.readTree(text));
      }
    }
    return question;
  }

  private static String textOfValue(JsonParser parser) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator copy = JsonFiles.JSON.createGenerator(text)) {
      int depth = 0;
      do {
        JsonToken token = depth == 0 ? parser.currentToken() : parser.nextToken();
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        if (token.isNumeric()) {
          // A number is kept as it was written, so that it loses no digit.
          copy.writeNumber(parser.getText());
        } else {
          copy.copyCurrentEvent(parser);
        }
      } while (depth > 0);
    }
    return text.toString();
  }
}
