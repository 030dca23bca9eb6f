package org.muster.protocol.answers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Cautions;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Manifest;
import org.muster.core.query.Query;
import org.muster.core.query.Warning;

class AnswerWarningsTest {
  private static final long HOUR = 3_600_000;

  private final CoveredSite.Builder site =
      CoveredSite.newBuilder().setOldestRecordMillis(HOUR).setNewestRecordMillis(9 * HOUR);

  @Test
  void aLateRecordDoesNotHideWhatRetentionHasDropped() {
    site.setRetainedFromMillis(2 * HOUR);
    assertThat(ofHours2To4()).isEmpty();
    site.setRetainedFromMillis(3 * HOUR);
    assertThat(ofHours2To4()).containsExactly("partial_window");
  }

  @Test
  void aRecordThatIsDatedAheadDoesNotHideThatTheLogsHaveEnded() {
    site.setNewestIsAhead(true).setNewestTimelyMillis(4 * HOUR);
    assertThat(ofHours2To4()).isEmpty();
    site.setNewestTimelyMillis(3 * HOUR);
    assertThat(ofHours2To4()).containsExactly("partial_window");
  }

  private List<String> ofHours2To4() {
    Cautions.Builder window =
        Cautions.newBuilder().setFromMillis(2 * HOUR).setUntilMillis(4 * HOUR);
    return AnswerWarnings.of(
            Query.newBuilder().setCautions(window).build(),
            Manifest.newBuilder().addCovered(site).build())
        .stream()
        .map(Warning::getCode)
        .toList();
  }
}
