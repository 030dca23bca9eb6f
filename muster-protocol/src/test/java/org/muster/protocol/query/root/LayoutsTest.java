package org.muster.protocol.query.root;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.HotKey;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.protocol.query.engine.SitePolicy;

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

  @ParameterizedTest
  @CsvSource({"47000, 8", "250000, 32", "900000, 64", "3000000, 64", "5000000, 128"})
  void aLargePactGivesEachReducerHalfAMillionRows(long rowsOfACell, int partitions) {
    List<Bundle> seals = Collections.nCopies(64, seal(rowsOfACell, 4));

    assertThat(Layouts.choose(JOIN, seals, 1, 64, 3_000).getPartitions()).isEqualTo(partitions);
  }

  /** One cell has a flooded site, and the others have no such rows. */
  @ParameterizedTest
  @CsvSource({"50000, 30", "120000, 13", "128000, 4", "1000000, 5", "1000000, 30"})
  void noLayoutThatAnAggregatorAcceptsFillsItsAccount(long rows, int bytesOfARow) {
    Query query = Query.newBuilder().setPlan(JOIN).setCellBits(6).build();
    Bundle flooded = seal(rows, bytesOfARow);

    int fewest = Math.max(1, Layouts.fewestPartitions(query, flooded));

    assertThat(rows * bytesOfARow / fewest).isLessThan(SitePolicy.USUAL_POOLED_BYTES / 3_000);
    assertThat(rows / fewest).isLessThanOrEqualTo(128_000);
    assertThat(Layouts.choose(JOIN, List.of(flooded), 1, 64, 3_000).getPartitions())
        .isGreaterThanOrEqualTo(fewest);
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

  private static Bundle seal(long rows, int bytesOfARow) {
    return Bundle.newBuilder()
        .addBatches(Batch.newBuilder().setRows(rows).setDataBytes(rows * bytesOfARow))
        .build();
  }

  private static Batch batch(int exchange, long rows, long... rowsByKey) {
    Batch.Builder batch = Batch.newBuilder().setExchange(exchange).setRows(rows);
    for (int key = 0; key < rowsByKey.length; key++) {
      batch.addHeavyKeysBuilder().setHash(key).setRows(rowsByKey[key]);
    }
    return batch.build();
  }
}
