package org.muster.client.display;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.muster.client.Answer;

class FormatTest {
  private static final String ANSWER =
      """
      {"id": "abc", "sql": "", "as_of": "", "manifest": {"members": 0, "covered": [], "missing": []},
       "columns": [{"name": "rule", "type": "text"}, {"name": "n", "type": "numeric"}],
       "rows": [["a,\\"b\\"", 170141183460469231731687303715884105727], ["", 0.10], [null, null],
                ["\\u001b[2J", 1]]}""";

  @Test
  void csvKeepsEveryDigitAndTellsNullFromEmpty() throws IOException {
    assertThat(Format.CSV.render(Answer.parse(ANSWER)))
        .startsWith(
            "rule,n\n\"a,\"\"b\"\"\",170141183460469231731687303715884105727\n\"\",0.10\n,\n");
  }

  @Test
  void aSmallNumericHasNoExponent() throws IOException {
    assertThat(Format.CSV.render(Answer.parse(ANSWER.replace("0.10", "0.00000000"))))
        .contains(",0.00000000\n");
  }

  @Test
  void textFromLogsCannotDriveTheTerminal() throws IOException {
    assertThat(Format.TABLE.render(Answer.parse(ANSWER)))
        .contains("\\u001b[2J")
        .doesNotContain("\033");
    assertThat(Format.VERTICAL.render(Answer.parse(ANSWER))).doesNotContain("\033");
  }

  @Test
  void onlyTheWholeReadsAsAHundredPercent() {
    assertThat(CoverageText.share(2_871, 3_000)).isEqualTo("2,871 of 3,000 sites (95.7%)");
    assertThat(CoverageText.share(2_999, 3_000)).endsWith("(99.9%)");
  }
}
