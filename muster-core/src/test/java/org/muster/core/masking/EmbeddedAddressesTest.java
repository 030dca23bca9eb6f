package org.muster.core.masking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.IpNetwork;
import org.muster.core.testing.ExpectedFailure;

class EmbeddedAddressesTest {
  private final Pseudonyms mask =
      new Pseudonyms(new byte[] {7}, List.of(IpNetwork.parse("10.1.0.0/16")));

  @ParameterizedTest
  @ValueSource(strings = {"2002:a01:203::1", "64:ff9b::a01:203"})
  @ExpectedFailure(value = "masking-misses-free-text", showing = "a01:203")
  void anOwnHostInsideA6to4OrNat64AddressIsMaskedInText(String address) {
    assertThat(mask.show("deny from " + address)).doesNotContain("a01:203");
  }
}
