package org.muster.core.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampsTest {
  @ParameterizedTest
  @CsvSource({
    "2028-02-29T23:59:58.007Z, 2028-02-29T23:59:58.007Z",
    "1969-12-31T23:59:59.999Z, 1969-12-31T23:59:59.999Z",
    "1969-12-31T23:59:59.9999Z, 1969-12-31T23:59:59.999Z",
    "2027-01-04 13:00:00, 2027-01-04T13:00:00.000Z",
    "2027-01-04T13:00+05:30, 2027-01-04T07:30:00.000Z",
    "2027-01-04T13:00:00.5-0100, 2027-01-04T14:00:00.500Z",
    "2027-01-04 13:00:00+01, 2027-01-04T12:00:00.000Z",
    "2027-01-04, 2027-01-04T00:00:00.000Z"
  })
  void reads(String text, String canonical) {
    assertThat(Timestamps.format(Timestamps.parse(text))).isEqualTo(canonical);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-02-29T00:00:00.000Z",
        "2027-01-04T13:60:00.000Z",
        "2027-02-30",
        "1799000000"
      })
  void refuses(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Timestamps.parse(text));
  }
}
