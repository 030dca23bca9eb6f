package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.testing.ExpectedFailure;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;

class HostErasureTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"203.0.113.177", "::ffff:203.0.113.177"})
  void bothFormsOfAnIpv4AddressGo(String named) throws Exception {
    IpAddress other = IpAddress.parse("192.0.2.1");
    List<Flow> rows =
        Stream.of("203.0.113.177", "::ffff:203.0.113.177", "::203.0.113.177")
            .map(text -> new Flow(0, 5, IpAddress.parse(text), other, null, null, 1, 1, 1, null))
            .toList();
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(LogBatch.of(Table.FLOWS, rows));

      assertThat(HostErasure.of(IpAddress.parse(named), store).withdrawnRows()).isEqualTo(2);
    }
  }

  @Test
  @ExpectedFailure(value = "erasure-misses-free-text", showing = "the rules that are left")
  void soDoesAnAddressInARulesName() throws Exception {
    IpAddress other = IpAddress.parse("192.0.2.1");
    FirewallEvent event =
        new FirewallEvent(0, other, other, 1, 22, 6, "deny", "allow only 203.0.113.177");
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(LogBatch.of(Table.FIREWALL, List.of(event)));
      HostErasure.of(IpAddress.parse("203.0.113.177"), store);

      try (Snapshot snapshot = store.pin()) {
        assertThat(SampleRows.select(snapshot, "rule", Table.FIREWALL))
            .as("the rules that are left")
            .noneMatch(rule -> rule.contains("203.0.113.177"));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, SRC=2001:0DB8:0000:0000:0001:0000:0000:0005 DST=",
    "0, 2001:db8:0:0:1::5",
    "0, [2001:db8::1:0:0:5]:443",
    "1, 2001:db8::1:0:0:50",
    "1, 2001:db8::1:0:5"
  })
  void soDoesAHeldLineHoweverItSpellsAnIpv6Address(int left, String line) throws Exception {
    HeldRecord held = new HeldRecord(HoldCause.POSSIBLY_CUT, "", line, List.of());
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(LogBatch.of(Table.FLOWS, List.of()).withRemarks(List.of(held)));
      HostErasure.of(IpAddress.parse("2001:db8::1:0:0:5"), store);

      assertThat(store.head().doubts().heldRecords()).isEqualTo(left);
    }
  }
}
