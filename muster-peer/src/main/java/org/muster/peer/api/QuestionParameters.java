package org.muster.peer.api;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.syntax.Lexeme;

/**
 * Puts values in place of $1, $2 and so on. A text becomes a string literal, whose use gives it its
 * type. A number or a boolean keeps its own.
 */
final class QuestionParameters {
  /**
   * A question's text with the values in place.
   *
   * @param written the text as it was given
   * @param lengths those of the literals, in the order in which they stand
   */
  record Bound(String sql, String written, ImmutableIntArray lengths) {
    /** Places a mistake in the text as it was given. One within a value is at its parameter. */
    InvalidQueryException asWritten(InvalidQueryException mistake) {
      if (mistake.line() == 0 || lengths.isEmpty()) {
        return mistake;
      }
      int index = mistake.indexIn(sql);
      int passed = 0;
      for (Lexeme lexeme : Lexeme.split(written)) {
        if (lexeme.kind() == Lexeme.Kind.PARAMETER && lexeme.start() < index) {
          int end = lexeme.start() + lengths.get(passed++);
          index = index < end ? lexeme.start() : lexeme.end() + index - end;
        }
      }
      return mistake.after(written.substring(0, index));
    }
  }

  private QuestionParameters() {}

  static Bound none(String sql) {
    return new Bound(sql, sql, ImmutableIntArray.of());
  }

  /** Throws {@link IllegalArgumentException}, with a sentence for the analyst. */
  static Bound bind(String sql, JsonNode values) {
    checkArgument(
        values.isArray()
            && values
                .valueStream()
                .noneMatch(value -> value.isContainerNode() || value.isFloatingPointNumber()),
        "parameters must be an array of texts, whole numbers, booleans and nulls. Give a fraction as a text.");
    StringBuilder bound = new StringBuilder();
    ImmutableIntArray.Builder lengths = ImmutableIntArray.builder();
    int highest = 0;
    for (Lexeme lexeme : Lexeme.split(sql)) {
      String text = sql.substring(lexeme.start(), lexeme.end());
      if (lexeme.kind() == Lexeme.Kind.PARAMETER) {
        int number = requireNonNullElse(Ints.tryParse(text.substring(1)), 0);
        checkArgument(values.has(number - 1), "There is no value for %s.", text);
        highest = Math.max(highest, number);
        text = literal(values.get(number - 1));
        lengths.add(text.length());
      }
      checkArgument(
          bound.append(text).length() <= QuestionReader.MAX_QUESTION_BYTES,
          "With its parameters, the question is too long.");
    }
    checkArgument(
        highest == values.size(),
        "The question has %s parameters, but %s values are given.",
        highest,
        values.size());
    return new Bound(bound.toString(), sql, lengths.build());
  }

  /** The spaces keep it from joining a neighbouring string or word. */
  private static String literal(JsonNode value) {
    if (value.isNull()) {
      return " NULL ";
    }
    checkArgument(
        UTF_8.newEncoder().canEncode(value.asText()), "A parameter holds half of a character.");
    String string = " '" + value.asText().replace("'", "''") + "' ";
    return value.isTextual() ? string : " CAST(" + string + "AS " + typeOf(value) + ") ";
  }

  private static String typeOf(JsonNode value) {
    if (value.isBoolean()) {
      return "boolean";
    }
    return switch (value.numberType()) {
      case INT -> "integer";
      case LONG -> "bigint";
      default -> "numeric";
    };
  }
}
