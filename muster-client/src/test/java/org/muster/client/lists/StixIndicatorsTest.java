package org.muster.client.lists;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class StixIndicatorsTest {
  @Test
  void readsTheAddressesThatABundleAssertsAndSaysWhatItLeftOut() {
    IndicatorFile file =
        IndicatorFile.parse(
            """
        {"type": "bundle", "objects": [
          {"type": "indicator", "pattern": "[ipv4-addr:value = '192.0.2.1' OR ipv6-addr:value ISSUBSET '2001:db8::/32']"},
          {"type": "indicator", "pattern": "[network-traffic:dst_ref.value IN ('192.0.2.2', '192.0.2.3') AND network-traffic:dst_port = 22]"},
          {"type": "indicator", "pattern": "[ipv4-addr:value != '192.0.2.7' OR ipv4-addr:value NOT IN ('192.0.2.8')]"},
          {"type": "indicator", "pattern": "[ipv4-addr:value = '192.0.2.9']", "revoked": true},
          {"type": "note", "content": "Seen from 192.0.2.10"},
          {"type": "ipv4-addr", "value": "192.0.2.4"}]}""");
    assertThat(file.table().rows())
        .hasToString("[[192.0.2.1], [2001:db8::/32], [192.0.2.2], [192.0.2.3], [192.0.2.4]]");
    assertThat(file.skipped()).isEqualTo(2);
    assertThat(file.notes()).hasSize(2);
  }

  @Test
  void aCutBundleIsRefused() {
    assertThatThrownBy(() -> IndicatorFile.parse("{\"objects\": [{\"value\": \"192.0.2.1\""))
        .hasMessageContaining("not a STIX bundle");
  }
}
