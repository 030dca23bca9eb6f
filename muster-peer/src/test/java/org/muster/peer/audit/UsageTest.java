package org.muster.peer.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.muster.peer.audit.AuditEntry.Asked;
import org.muster.peer.audit.AuditEntry.Outcome;
import org.muster.peer.audit.AuditEntry.Release;

class UsageTest {
  private static final JsonFactory JSON = new JsonFactory();
  private static final Instant AT = Instant.parse("2027-01-04T13:00:00.250Z");
  private static final Map<String, Long> CHARGED =
      Map.of("audit_bytes", 7L, "work_millis", 1L << 40);

  @Test
  void itHasWhatTheEntryHasWhateverTheAskerWrote() throws IOException {
    for (Outcome outcome : Outcome.values()) {
      assertThat(Usage.parse(JSON, line(outcome, CHARGED)))
          .isEqualTo(new Usage(AT, "isp", -2, 1234, outcome, CHARGED));
      assertThat(Usage.parse(JSON, line(outcome, null)))
          .isEqualTo(new Usage(AT, "isp", -2, 1234, outcome, Map.of()));
    }
  }

  @Test
  void aLineThatWasCutShortGivesAllOfItsChargesOrIsDamaged() throws IOException {
    String line = line(Outcome.RELEASED, CHARGED);
    int endOfCharges = line.indexOf("},\"release\"") + 1;
    for (int length = 1; length < endOfCharges; length++) {
      String cut = line.substring(0, length);
      assertThatThrownBy(() -> Usage.parse(JSON, cut)).isInstanceOf(JsonProcessingException.class);
    }
    assertThat(Usage.parse(JSON, line.substring(0, endOfCharges)).charged()).isEqualTo(CHARGED);
  }

  @Test
  void aLineThatIsNoEntryIsDamaged() {
    String line = line(Outcome.RELEASED, CHARGED);
    for (String damaged :
        List.of(
            "[]", "\0\0", line.replace("2027-", "20x7-"), line.replace("released", "relxased"))) {
      assertThatThrownBy(() -> Usage.parse(JSON, damaged))
          .isInstanceOf(JsonProcessingException.class);
    }
  }

  private static String line(Outcome outcome, @Nullable Map<String, Long> charged) {
    Asked asked =
        new Asked("isp", "site", "fffffffffffffffe", 1234, 1, "\",\"charged\":{\"audit_bytes\":0}");
    Release release = new Release("s", 1, 2, 3, new byte[4], List.of("at", "site"), new byte[99]);
    return AuditFiles.format(
        new AuditEntry(AT.toString(), asked, outcome, "query", charged, release, null, null));
  }
}
