package org.muster.core.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AddressTextTest {
  @ParameterizedTest
  @CsvSource({
    "255.0.2.1, 255.0.2.1",
    "2001:0DB8:0:0:1:0:0:1, 2001:db8::1:0:0:1",
    "1:0:2:3:4:5:6:7, 1:0:2:3:4:5:6:7",
    "1:0:0:2:0:0:0:3, 1:0:0:2::3",
    "::ffff:102:304, ::ffff:1.2.3.4",
    "::ffff:0:0, ::ffff:0.0.0.0",
    "::102:304, ::1.2.3.4",
    "::0.0.1.2, ::102",
    "64:ff9b::1.2.3.4, 64:ff9b::102:304",
    "0:0:0:0:0:0:0:0, ::"
  })
  void printsAsPostgreSqlDoes(String text, String canonical) {
    assertThat(IpAddress.parse(text)).hasToString(canonical);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "1.2.3", "localhost", "fe80::1%1", "1.2.3.4/33", "1.2.3.4/24", "::/-0", "::/"})
  void refuses(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> IpNetwork.parse(text));
  }

  @Test
  void sortsIpv4FirstAndWithoutSign() {
    assertThat(
            Stream.of("1.0.0.0", "255.0.0.0", "::", "::ffff:1.0.0.0", "::8000:0:0:0", "ffff::")
                .map(IpAddress::parse)
                .toList())
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({
    "255.2.3.4, 0, 0.0.0.0/0",
    "255.2.3.4, 23, 255.2.2.0/23",
    "ffff:1:2:3:ffff::1, 48, ffff:1:2::/48",
    "ffff:1:2:3:ffff::1, 64, ffff:1:2:3::/64",
    "ffff:1:2:3:ffff::1, 65, ffff:1:2:3:8000::/65",
    "ffff::1, 128, ffff::1/128",
    "ffff::1, 0, ::/0"
  })
  void masks(String address, int bits, String network) {
    assertThat(IpNetwork.holding(IpAddress.parse(address), bits)).hasToString(network);
    assertThat(IpNetwork.parse(network).contains(IpAddress.parse(address))).isTrue();
  }
}
