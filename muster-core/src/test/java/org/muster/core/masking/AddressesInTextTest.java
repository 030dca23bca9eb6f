package org.muster.core.masking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.runtime.Interruption;
import org.muster.core.schema.IpAddress;

class AddressesInTextTest {
  @Test
  void maskingStopsInTheMiddleOfALongText() {
    Interruption job = new Interruption();
    Runnable masking =
        () ->
            AddressesInText.replace(
                "1::1 ".repeat(100),
                _ -> {
                  job.request();
                  return Optional.empty();
                });

    assertThatThrownBy(() -> job.run(masking)).isInstanceOf(CancellationException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "192.0.2.7, 192.0.2.7, erased",
    "192.0.2.7, ::ffff:192.0.2.7, erased",
    "192.0.2.7, from 192.0.2.7:22 to 192.0.2.70, from erased:22 to 192.0.2.70",
    "2001:db8::1, 2001:db8::1:80, 2001:db8::1:80",
    "2001:db8::1, [2001:DB8:0::1]:80, [erased]:80"
  })
  void anErasureTakesOnlyItsAddressOutOfAText(String host, String text, String rest) {
    assertThat(AddressesInText.without(IpAddress.parse(host), text)).isEqualTo(rest);
  }

  @Test
  void anAddressIsFoundAmongFurtherColons() {
    IpAddress own = IpAddress.parse("2001:db8::");

    assertThat(
            AddressesInText.replace(
                "x 2001:db8:::: y",
                found -> Optional.of(IpAddress.parse("fd00::1")).filter(_ -> found.equals(own))))
        .isEqualTo("x fd00::1:: y");
  }
}
