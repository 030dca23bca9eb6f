package org.muster.protocol.query.root;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.HotKey;
import org.muster.core.query.Layout;

class LayoutsTest {
  private static final Plan JOIN =
      Plan.newBuilder()
          .addExchanges(Exchange.newBuilder().setSpreadAgainst(1))
          .addExchanges(Exchange.newBuilder().setSpreadAgainst(0))
          .build();

  @Test
  void reducersFollowTheRowsUpToOneInEachCell() {
    assertThat(layout(batch(0, 10), batch(1, 10)).getPartitions()).isOne();
    assertThat(layout(batch(0, 1_000_000), batch(1, 10)).getPartitions()).isEqualTo(8);
  }

  @Test
  void aSampleStandsForTheSitesThatHaveNotSealedYet() {
    List<Bundle> sample = List.of(Bundle.newBuilder().addBatches(batch(0, 16_000)).build());
    assertThat(Layouts.choose(JOIN, sample, 1, 8, 100).getPartitions()).isOne();
    assertThat(Layouts.choose(JOIN, sample, 1 / 8.0, 8, 100).getPartitions()).isEqualTo(8);
  }

  @Test
  void veryManyRowsGetSeveralReducersInACell() {
    assertThat(layout(batch(0, 100_000_000), batch(1, 10)).getPartitions()).isEqualTo(16);
  }

  @Test
  void onlyOneSideOfAHotKeyIsSpread() {
    Layout layout =
        layout(
            batch(0, 100_000, 30_000, 9_000, 8_000, 5),
            batch(1, 100_000, 10_000, 20_000, 8_000, 5));
    assertThat(layout.getHotKeysList())
        .extracting(HotKey::getHash, HotKey::getExchange)
        .containsExactlyInAnyOrder(tuple(0L, 0), tuple(1L, 1), tuple(2L, 0));
  }

  private static Layout layout(Batch left, Batch right) {
    return Layouts.choose(
        JOIN,
        Collections.nCopies(8, Bundle.newBuilder().addBatches(left).addBatches(right).build()),
        1,
        8,
        100);
  }

  private static Batch batch(int exchange, long rows, long... rowsByKey) {
    Batch.Builder batch = Batch.newBuilder().setExchange(exchange).setRows(rows);
    for (int key = 0; key < rowsByKey.length; key++) {
      batch.addHeavyKeysBuilder().setHash(key).setRows(rowsByKey[key]);
    }
    return batch.build();
  }
}
