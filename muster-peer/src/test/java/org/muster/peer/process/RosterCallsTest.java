package org.muster.peer.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RosterCallsTest {
  @Test
  void aMemberWhoseNewKeyIsNotYetInUseIsNotRecommendedForExpulsion() {
    assertThat(RosterCalls.adviceOnSilence(List.of("survivor"), _ -> true))
        .contains("new admission for survivor,", "muster site join")
        .doesNotContain("expel those");
    assertThat(RosterCalls.adviceOnSilence(List.of("newcomer", "survivor"), "survivor"::equals))
        .contains("new admission for survivor,", "have admitted newcomer, which", "expel those");
  }
}
