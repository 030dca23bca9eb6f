package org.muster.peer.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.Planner;

class QuestionParametersTest {
  @Test
  void numbersAreNotComparedAsTexts() throws IOException {
    assertThat(bind("SELECT $1 > $2, $3, $4", "[9, 10000000000, true, \"it's\"]"))
        .isEqualToIgnoringWhitespace(
            "SELECT CAST('9' AS integer) > CAST('10000000000' AS bigint), CAST('true' AS boolean), 'it''s'");
  }

  @Test
  void halfOfACharacterIsRefusedAndNotChanged() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> bind("SELECT $1", "[\"\\ud800\"]"))
        .withMessageContaining("half of a character");
  }

  /** The mark stands before the mistake. One value has a line break and a long character. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ^nothing, $1, $2 FROM flows",
        "SELECT $1, $2, $1, ^nothing FROM flows",
        "SELECT $1,\n  $2 + ^nothing FROM flows",
        "SELECT '$1', $2\n  FROM ^$1"
      })
  void aMistakeIsPlacedInTheTextAsItWasWritten(String marked) throws IOException {
    var bound =
        QuestionParameters.bind(marked.replace("^", ""), Replies.JSON.readTree("[\"a\\n😀\", 7]"));
    InvalidQueryException mistake =
        catchThrowableOfType(
            InvalidQueryException.class, () -> new Planner().plan(bound.sql(), Instant.EPOCH));

    assertThat(bound.asWritten(mistake).indexIn(bound.written())).isEqualTo(marked.indexOf('^'));
  }

  private static String bind(String sql, String values) throws IOException {
    return QuestionParameters.bind(sql, Replies.JSON.readTree(values)).sql();
  }
}
