package org.muster.core.masking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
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
