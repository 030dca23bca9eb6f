package org.muster.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuestionTest {
  @Test
  void aMissingSiteThatHasLeftIsNotAskedLater() throws IOException {
    Answer earlier =
        Answer.parse(
            """
            {"sql": "SELECT 1", "as_of": "2027-01-04T13:00:00Z", "columns": [], "rows": [],
             "manifest": {"covered": [], "missing": [
               {"site": "back", "reason": "unreachable"}, {"site": "gone", "reason": "unreachable"}]}}""");

    assertThat(Question.of("").forThoseMissingFrom(earlier, List.of("back", "other")).addressees())
        .isEqualTo(Addressees.Sites.named(List.of("back")));
    assertThatThrownBy(() -> Question.of("").forThoseMissingFrom(earlier, List.of("other")))
        .hasMessageContaining("still members");
  }
}
