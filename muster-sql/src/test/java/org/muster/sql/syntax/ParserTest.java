package org.muster.sql.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ParserTest {
  @Test
  void halfOfACharacterInAStringDoesNotMoveWhatFollows() {
    Syntax broken = Parser.parse("SELECT '\ud800'::text, 1.50", _ -> {});

    assertThat(broken.sameAs(Parser.parse("SELECT '?'::text, 1.50", _ -> {}))).isTrue();
  }
}
