package org.muster.client.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StatementsTest {
  @Test
  void onlyABareSemicolonEndsAStatement() {
    assertThat(Statements.of("SELECT 'it''s;' AS \";\" /* ; */; SELECT 2 -- ;"))
        .isEqualTo(new Statements(List.of("SELECT 'it''s;' AS \";\" /* ; */"), "SELECT 2 -- ;"));
    assertThat(Statements.of("SELECT 'open;").complete()).isEmpty();
    assertThat(Statements.of("SELECT $$;$$, E'\\';' /* /* */ ; */;").complete()).hasSize(1);
    assertThat(Statements.of("SELECT 1;; -- it's done"))
        .isEqualTo(new Statements(List.of("SELECT 1"), ""));
  }
}
