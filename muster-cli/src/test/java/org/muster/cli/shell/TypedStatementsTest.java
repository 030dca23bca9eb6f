package org.muster.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TypedStatementsTest {
  @Test
  void onlyABareSemicolonEndsAStatement() {
    assertThat(TypedStatements.of("SELECT 'it''s;' AS \";\" /* ; */; SELECT 2 -- ;"))
        .isEqualTo(
            new TypedStatements(List.of("SELECT 'it''s;' AS \";\" /* ; */"), "SELECT 2 -- ;"));
    assertThat(TypedStatements.of("SELECT 'open;").complete()).isEmpty();
    assertThat(TypedStatements.of("SELECT $$;$$, E'\\';' /* /* */ ; */;").complete()).hasSize(1);
    assertThat(TypedStatements.of("SELECT 1;; -- it's done"))
        .isEqualTo(new TypedStatements(List.of("SELECT 1"), ""));
  }
}
