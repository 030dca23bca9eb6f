package org.muster.core.masking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.core.testing.ExpectedFailure;

class EmbeddedAddressesTest {
  private final Pseudonyms mask =
      new Pseudonyms(new byte[] {7}, List.of(IpNetwork.parse("10.1.0.0/16")));

  @ParameterizedTest
  @ValueSource(strings = {"2002:a01:203::1", "64:ff9b::a01:203"})
  void anOwnHostInsideA6to4OrNat64AddressIsMaskedInText(String address) {
    assertThat(mask.show("deny from " + address)).doesNotContain("a01:203");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2002:a01:203::1", "64:ff9b::a01:203"})
  void andAsAnAddressOfARecord(String address) {
    IpAddress logged = IpAddress.parse(address);

    assertThat(mask.pseudonymOf(logged).flatMap(mask::hostOf)).contains(logged);
    assertThat(mask.pseudonymOf(IpAddress.parse(address.replace("a01:", "a02:")))).isEmpty();
  }

  /** Under this secret, the block for 6to4 would like the place of the one for IPv4. */
  @Test
  void thoseFormsMoveNoPseudonymOfRelease040() {
    Pseudonyms crowded =
        new Pseudonyms("7426".getBytes(UTF_8), List.of(IpNetwork.parse("0.0.0.0/0")));

    assertThat(crowded.show("10.1.2.3")).isEqualTo("e571:182a:afe3:e0b0::54de:2cc0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pacs.clinic.example", "167838211"})
  @ExpectedFailure(value = "masking-misses-free-text", showing = "not to contain")
  void soIsItsNameOrItsNumber(String spelling) {
    assertThat(mask.show("deny from 10.1.2.3, " + spelling)).doesNotContain(spelling);
  }
}
