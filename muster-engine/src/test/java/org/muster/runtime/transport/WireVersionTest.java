package org.muster.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Type;
import org.muster.core.query.Layout;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.packing.HashPartitioner;
import org.muster.engine.rows.packing.OutputBudget;
import org.muster.engine.rows.packing.Spools;

/** Sites upgrade one by one, and only the version keeps an older peer from misreading rows. */
class WireVersionTest {
  private static final int ROWS = 3000;

  @Test
  void rowsAreDealtAndPackedAsThisVersionHasAlwaysDone() {
    Exchange.Builder exchange = Exchange.newBuilder().addKeys(0).addKeys(1);
    for (Type.Kind kind : new Type.Kind[] {Type.Kind.INET, Type.Kind.TEXT, Type.Kind.HUGEINT}) {
      exchange.addTypesBuilder().setKind(kind);
    }
    Plan plan = Plan.newBuilder().addExchanges(exchange).build();
    HashPartitioner partitioner =
        new HashPartitioner(
            plan,
            0,
            Layout.newBuilder().setPartitions(4).build(),
            new OutputBudget(Spools.TEMPORARY));
    partitioner.accept(sample(exchange.build()));
    Hasher hasher = Hashing.sha256().newHasher();
    partitioner.finish().forEach(batch -> hasher.putBytes(batch.getData().toByteArray()));

    assertThat(WireVersions.CURRENT.written() + " " + hasher.hash().toString().substring(0, 16))
        .as("if the hash changes, raise the version")
        .isEqualTo("3 9d05d75e66146ba4");
  }

  /** The steps by which CONTRIBUTING.md has a format replaced. */
  @Test
  void adjacentReleasesWorkTogetherWhileAFormatIsReplaced() {
    List<WireVersions> releases =
        List.of(
            new WireVersions(3, 3, 3),
            new WireVersions(3, 3, 4),
            new WireVersions(3, 4, 4),
            new WireVersions(4, 4, 4));
    for (int one = 0; one < releases.size(); one++) {
      for (int other = 0; other < releases.size(); other++) {
        WireVersions heard = WireVersions.of(releases.get(other).newHello().build());
        assertThat(releases.get(one).workWith(heard)).isEqualTo(Math.abs(one - other) <= 1);
      }
    }
  }

  private static Rows sample(Exchange exchange) {
    Random random = new Random(1);
    Rows rows = Rows.empty(Field.of(exchange.getTypesList()));
    rows.vectors().forEach(vector -> vector.grow(ROWS));
    for (int row = 0; row < ROWS; row++) {
      rows.vector(0).values()[row] = 4;
      rows.vector(2).values()[row] = Integer.toUnsignedLong(random.nextInt());
      rows.vector(3).values()[row] = rows.vector(3).intern("rule " + random.nextInt(5));
      rows.vector(4).values()[row] = random.nextLong() >>> random.nextInt(Long.SIZE);
      if (row % 100 == 0) {
        rows.vector(3).setNull(row);
        rows.vector(4).setCarry(row, 1);
      }
    }
    return rows;
  }
}
