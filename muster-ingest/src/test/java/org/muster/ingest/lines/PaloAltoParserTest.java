package org.muster.ingest.lines;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.ingest.Findings;

/** The firewall's clock shows 06:00, and the source's zone is UTC. */
class PaloAltoParserTest {
  private static final String FROM_THE_SERIAL =
      ",001,TRAFFIC,end,2562,2027/01/04 06:00:00,192.0.2.1,10.0.0.5,,,edge,,,ssh,vsys1,out,in,e1,,fwd,,0,1,40000,22,"
          + "0,0,0x0,tcp,%s,60,60,0,1,2027/01/04 06:00:00,0,any,,7,0x0,,,,1,0,aged-out,%s,,";

  @ParameterizedTest
  @CsvSource({
    "'', '', 06",
    "'', 2027-01-04T06:00:01.250-05:00, 11",
    "'<14>1 2027-01-04T06:00:00-05:00 fw - - - - ', 1969-12-31T16:00:00.000-08:00, 11",
    "'2027-01-04T06:00:00+01:00 fw ', 2027-01-04T06:00:00.000-05:00, 11",
    "'2027-01-04T07:00:00+01:00 fw ', '', 06"
  })
  void anOffsetCountsIfItIsOfTheFirewallsClock(String header, String fineTime, String hour) {
    for (String action : List.of("allow", "deny")) {
      Findings found =
          read(header + "1,2027/01/04 06:00:00" + FROM_THE_SERIAL.formatted(action, fineTime));
      assertThat(found.lines())
          .singleElement()
          .asString()
          .startsWith("2027-01-04T" + hour + ":00:00");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<14>1 2027-01-04T06:00:00+00:00 fw 1,2027/01/04 - - -  06:00:00",
        "Jan  4 06:00:00 fw 1,2027/01/04: 06:00:00",
        "06:00:00"
      })
  void aRelayMayTakeTheFirstWordForATag(String start) {
    assertThat(read(start + FROM_THE_SERIAL.formatted("deny", "")).rows).hasSize(1);
  }

  @Test
  void aTrafficLogOfAnUnknownFormIsReported() {
    assertThat(read("a,b,c,d" + FROM_THE_SERIAL.formatted("deny", "")).problems).hasSize(1);
  }

  private static Findings read(String line) {
    Findings found = new Findings();
    new PaloAltoParser(Findings.OPTIONS).accept(line, () -> "here", found);
    return found;
  }
}
