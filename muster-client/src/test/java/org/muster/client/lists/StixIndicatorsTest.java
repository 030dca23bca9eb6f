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
  void everyAssertedAddressIsTakenOrNamed() {
    IndicatorFile file =
        IndicatorFile.parse(
            """
        {"type": "bundle", "objects": [
          {"type": "observed-data", "objects": {"0": {"type": "ipv4-addr", "value": "192.0.2.1"}}},
          {"type": "indicator", "pattern": "[domain-name:resolves_to_refs[*].value = '192.0.2.2' OR url:value = 'http://192.0.2.3/it\\\\'s']"},
          {"type": "indicator", "pattern": "[ipv4-addr:value = '192.0.2.4' OR software:version = '1.2.3.4']"},
          {"type": "indicator", "pattern": "alert ip 192.0.2.5 any -> any any"},
          {"type": "ipv4-addr", "value": "192.0.2.6-192.0.2.9"}]}""");

    assertThat(file.table().rows())
        .hasToString("[[192.0.2.1], [192.0.2.2], [192.0.2.3], [192.0.2.4]]");
    assertThat(file.notes().toString()).contains("1.2.3.4", "192.0.2.5", "192.0.2.6-192.0.2.9");
  }

  @Test
  void onlyAnIndicatorsLatestVersionCounts() {
    IndicatorFile file =
        IndicatorFile.parse(
            """
        {"type": "bundle", "objects": [
          {"id": "a", "modified": "2026-05-01T00:00:00.5Z", "pattern": "[ipv4-addr:value = '192.0.2.1']"},
          {"id": "a", "modified": "2026-05-01T00:00:00Z", "pattern": "[ipv4-addr:value = '192.0.2.2']"},
          {"id": "b", "modified": "2026-05-01T00:00:00.123456Z", "pattern": "[ipv4-addr:value = '192.0.2.3']"},
          {"id": "b", "modified": "2026-05-02T00:00:00.123456Z", "pattern": "[ipv4-addr:value = '192.0.2.4']"},
          {"id": "b", "modified": "2026-05-03T00:00:00Z", "revoked": true}]}""");

    assertThat(file.table().rows()).hasToString("[[192.0.2.1]]");
  }

  @Test
  void aMalformedTimeIsNotQuoted() {
    String object = "{\"id\": \"a\", \"modified\": \"s3cret\"}";
    assertThatThrownBy(
            () -> IndicatorFile.parse("{\"objects\": [%s, %s]}".formatted(object, object)))
        .hasMessageContaining("ISO 8601")
        .hasMessageNotContaining("s3cret");
  }

  @Test
  void aCutBundleIsRefused() {
    assertThatThrownBy(() -> IndicatorFile.parse("{\"objects\": [{\"value\": \"192.0.2.1\""))
        .hasMessageContaining("not a STIX bundle");
  }
}
