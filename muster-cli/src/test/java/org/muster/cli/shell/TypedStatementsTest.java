package org.muster.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TypedStatementsTest {
  @Test
  void aPastedBlockHasItsCommands() {
    assertThat(
            TypedStatements.of(
                "-- ours\n\\local\nSELECT '\\q';\r\n\\save it's.csv\r\nSELECT\n\\only a\n2; -- \\q"))
        .isEqualTo(
            new TypedStatements(
                List.of(
                    "\\local",
                    "-- ours\n\nSELECT '\\q'",
                    "\\save it's.csv",
                    "\\only a",
                    "SELECT\n\n2"),
                ""));
  }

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
