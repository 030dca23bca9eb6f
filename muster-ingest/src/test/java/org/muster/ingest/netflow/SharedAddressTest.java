package org.muster.ingest.netflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.ingest.Exports.version9;
import static org.muster.ingest.Exports.version9FlowSets;
import static org.muster.ingest.Exports.version9OptionSets;

import java.nio.ByteBuffer;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.muster.core.schema.Flow;
import org.muster.ingest.Findings;
import org.muster.store.batches.GapCause;

/** Two devices export from one address, as they do behind NAT. */
class SharedAddressTest {
  private final Findings found = new Findings();
  private final NetflowDecoder decoder = new NetflowDecoder(found);

  @Test
  void oneThatBootedWithAnotherDoesNotGetItsRateWithoutADoubt() {
    send(1, 0, version9OptionSets(Map.of(34, 100)));
    send(2, 500, version9FlowSets(Map.of(1, 70)));

    assertThat(found.rows).hasSize(1);
    if (((Flow) found.rows.getFirst()).sampling() != null) {
      assertThat(found.gaps()).as("the doubt of a borrowed rate").contains(GapCause.ASSUMED_RATE);
    }
  }

  @Test
  void theSettingSaysThatTheyAreOne() {
    decoder.use(Findings.stating("one_device=true"));
    send(1, 0, version9OptionSets(Map.of(34, 100)));
    send(2, 500, version9FlowSets(Map.of(1, 70)));

    assertThat(found.rows).map(row -> ((Flow) row).sampling()).containsExactly(100);
    assertThat(found.gaps()).isEmpty();
  }

  private void send(int port, int sequence, byte[] sets) {
    decoder.decode(
        "router", port, "test", ByteBuffer.wrap(version9(ExportForms.NOON, sequence, 0, sets)), 0);
  }
}
