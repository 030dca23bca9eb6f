package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.SampleLogs;

/** Text from a wiki, a mail or a Windows editor has spaces that nobody can see. */
@SuppressWarnings("NullAway.Init")
final class PastedTextTest {
  /** Each value depends on something that is put back into the parser's tree by its position. */
  private static final String VALUES =
      "'10.1.2.3'::inet <<= ANY ('{10.0.0.0/8}'), 'geo-block' LIKE ANY (ARRAY['geo%']), 6 # 2, 1e3, 5e5";

  private static LoadedPact pact;

  @BeforeAll
  static void load() throws IOException {
    pact = new LoadedPact(SampleLogs.draw(1, List.of(0), 2));
  }

  @AfterAll
  static void close() throws IOException {
    pact.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0xa0, 0x2003, 0x200b, 0x2028, 0x202f, 0x2060, 0x3000, 0xfeff})
  void aUnicodeSpaceChangesNothingAfterIt(int codePoint) {
    for (String start :
        List.of("~SELECT ", "SELECT~~~~~", "/* a~wiki */ SELECT ", "--~\nSELECT ")) {
      String sql = start.replace("~", Character.toString(codePoint)) + VALUES;

      assertThat(rowOf(sql)).as(start).isEqualTo("[true,true,4,1000,500000]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/* it's */ 1", "/* \" */ 1", "length(E'\\'')", "length($é€$'$é€$)"})
  void aUnicodeSpaceInQuotesIsKept(String one) {
    assertThat(rowOf("SELECT " + one + ", ascii('\u00a0'), 6 # 2")).isEqualTo("[1,160,4]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1 AS a$b$, '$b$ \u00a0'", "SELECT $$$'$$, '\u00a0';"})
  void aSpaceThatTheParserWouldReplaceRejectsTheQuestion(String sql) {
    assertThatThrownBy(() -> rowOf(sql)).hasMessageContaining("write the space as chr(n)");
  }

  @Test
  void explainMayFollowAByteOrderMark() {
    assertThat(pact.ask("\ufeffEXPLAIN SELECT 1", 1).rows()).isNotEmpty();
  }

  @Test
  void anErrorKeepsItsPlace() {
    assertThatThrownBy(() -> rowOf("/* é\u00a0€ */\u3000SELECT nothing"))
        .hasMessageContaining("column 18");
  }

  private static String rowOf(String sql) {
    return pact.ask(sql, 1).lines().getLast();
  }
}
