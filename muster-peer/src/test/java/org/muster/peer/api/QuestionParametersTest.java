package org.muster.peer.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import org.junit.jupiter.api.Test;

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

  private static String bind(String sql, String values) throws IOException {
    return QuestionParameters.bind(sql, Replies.JSON.readTree(values));
  }
}
