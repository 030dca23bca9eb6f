package org.muster.engine.rows.packing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Type;
import org.muster.core.query.Batch;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.RandomRows;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.RowOrder;

class PackingTest {
  private static final Exchange ADDRESSES =
      Exchange.newBuilder().addTypes(Type.newBuilder().setKind(Type.Kind.INET)).addKeys(0).build();
  private static final List<Field> FIELDS = Field.of(ADDRESSES.getTypesList());

  private final NumberPacking packing = new NumberPacking();
  private final Random random = new Random(1);

  @Test
  void numbersOfEveryWidthComeBack() throws IOException {
    for (int round = 0; round < 2000; round++) {
      long[] values = new long[1 + random.nextInt(200)];
      int shift = round % 64;
      long base = random.nextBoolean() ? 0 : random.nextLong();
      boolean heavyTail = random.nextBoolean();
      Arrays.setAll(
          values,
          _ -> base + (random.nextLong() >>> (heavyTail && random.nextInt(9) > 0 ? 60 : shift)));
      if (random.nextBoolean()) {
        Arrays.sort(values);
      }
      ByteString.Output bytes = ByteString.newOutput();
      CodedOutputStream out = CodedOutputStream.newInstance(bytes);
      packing.write(values, values.length, out);
      out.flush();
      Vector read = new Vector(Field.BIGINT);
      packing.read(new PackedInput(bytes.toByteString()), read, values.length);
      assertThat(read.values()).isEqualTo(values);
    }
  }

  @Test
  void scatteredAddressesTakeUnderTwentyBitsEach() {
    assertThat(addresses(20_000).getData().size()).isLessThan(20 * 20_000 / 8);
  }

  @Test
  void timesComeBackAndCostNothingForTheirUnit() {
    long start = 1_800_000_000_000_000L;
    for (long unit : new long[] {1, 1_000, 60_000_000, -60_000_000}) {
      Rows times = Rows.empty(List.of(Field.TIMESTAMP));
      times.vector(0).grow(2_000);
      Arrays.setAll(
          times.vector(0).values(), _ -> Long.signum(unit) * start + unit * random.nextInt(16));
      times.vector(0).setNull(7);

      Batch batch = BatchWriter.pack(times);

      Vector read = new Batches(times.fields(), List.of(batch)).read().next().vector(0);
      assertThat(read.values()).startsWith(times.vector(0).values());
      assertThat(unit < 0 || batch.getData().size() < 2_000).isTrue();
    }
  }

  @Test
  void damagedBytesAreRejectedOrReadButNeverCrashTheReader() {
    Batch batch = addresses(300);
    int rejected = 0;
    for (int round = 0; round < 3000; round++) {
      byte[] bytes = batch.getData().toByteArray();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      Batch damaged = batch.toBuilder().setData(ByteString.copyFrom(bytes)).build();
      try {
        new Batches(FIELDS, List.of(damaged))
            .copyTo(run -> assertThat(run.size()).isEqualTo(300), RowSink.RUN_BYTES);
      } catch (QueryException expected) {
        rejected++;
      }
    }
    assertThat(rejected).isPositive();
  }

  /** Audit logs hold digests of packed rows, which a replay must give again. */
  @Test
  void theBytesAreThoseOfTheFirstRelease() {
    Hasher digest = Hashing.sha256().newHasher();
    for (int round = 0; round < 300; round++) {
      digest.putBytes(
          BatchWriter.pack(RandomRows.draw(random, 1 + random.nextInt(5000)))
              .getData()
              .toByteArray());
    }
    assertThat(digest.hash())
        .hasToString("1f9d761c43c40a185d8c4e619c52fa2f86e0cf692d540f7a2d037fd565ef4415");
  }

  /** Whole blocks of narrow numbers are written by other loops than the rest. */
  @Test
  void soAreTheBitsOfNarrowNumbers() {
    Hasher digest = Hashing.sha256().newHasher();
    for (int round = 0; round < 600; round++) {
      int bits = 1 + round % 18;
      boolean isSkewed = random.nextBoolean();
      Rows rows = Rows.empty(List.of(Field.BIGINT));
      long value = 0;
      for (int row = 0; row < 300; row++) {
        long number = random.nextInt(1 << bits) >> (isSkewed ? random.nextInt(bits) : 0);
        value = round % 3 == 0 ? number : value + (random.nextInt(200) == 0 ? -number : number);
        rows.vector(0).repeat(value, 1);
      }
      digest.putBytes(BatchWriter.pack(rows).getData().toByteArray());
    }
    assertThat(digest.hash())
        .hasToString("d69e661d8802830db3aa1337ac71aeabb80fd513f05ea358ca31fef29f49e3d6");
  }

  @Test
  void theBytesDoNotDependOnWhereRunsEnd() {
    Exchange exchange = Exchange.newBuilder().addAllTypes(RandomRows.TYPES).build();
    for (int round = 0; round < 30; round++) {
      Rows rows = RandomRows.draw(random, 7000);
      int[] order = new RowOrder().sort(rows, RowOrder.fieldsOf(exchange));
      Packer whole = new Packer(0, exchange, false, new OutputBudget(null));
      Packer inRuns = new Packer(0, exchange, false, new OutputBudget(null));
      Rows run = Rows.empty(rows.fields());

      whole.accept(rows);
      for (int from = 0; from < rows.size(); from += run.size()) {
        run.clear();
        run.append(rows, order, from, Math.min(rows.size(), from + random.nextInt(3000)));
        inRuns.accept(run);
      }

      assertThat(inRuns.finish()).isEqualTo(whole.finish());
    }
  }

  @Test
  void aHeavyKeyIsCountedAcrossTheRangesOfAMerge() {
    Exchange.Builder exchange = Exchange.newBuilder().addKeys(0);
    exchange.addTypesBuilder().setKind(Type.Kind.BIGINT);
    Packer packer = new Packer(0, exchange.build(), true, new OutputBudget(null));

    // Of each 100,000 rows, the first 30,000 have one key.
    for (int start = 0; start < 1_000_000; start += 8_000) {
      Vector keys = new Vector(Field.BIGINT);
      for (int row = start; row < start + 8_000; row++) {
        keys.repeat(row % 100_000 < 30_000 ? row - row % 100_000 : row, 1);
      }
      packer.acceptSorted(new Rows(List.of(keys)));
    }

    assertThat(packer.finish().getHeavyKeysList())
        .hasSize(10)
        .allMatch(key -> key.getRows() == 30_000);
  }

  private Batch addresses(int count) {
    Rows rows = Rows.empty(FIELDS);
    rows.vectors().forEach(vector -> vector.grow(count));
    Arrays.fill(rows.vector(0).values(), 4);
    Arrays.setAll(rows.vector(2).values(), _ -> random.nextLong(1L << 32));
    Packer packer = new Packer(0, ADDRESSES, false, new OutputBudget(Spools.TEMPORARY));
    packer.accept(rows);
    return packer.finish();
  }
}
