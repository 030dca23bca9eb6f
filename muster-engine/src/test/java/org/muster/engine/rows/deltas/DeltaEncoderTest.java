package org.muster.engine.rows.deltas;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Type;
import org.muster.core.plan.Type.Kind;
import org.muster.core.query.Batch;
import org.muster.core.query.TypedBatch;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.packing.OutputBudget;
import org.muster.engine.rows.packing.Packer;

class DeltaEncoderTest {
  private static final List<Kind> KINDS =
      List.of(Kind.INET, Kind.BIGINT, Kind.HUGEINT, Kind.TEXT, Kind.DOUBLE, Kind.BOOLEAN);

  private final Random random = new Random(1);

  @Test
  void anyBatchesComeBackToTheByte() {
    int asDelta = 0;
    for (int round = 0; round < 150; round++) {
      List<TypedBatch> group = new ArrayList<>();
      List<Kind> usual = anyKinds();
      for (int count = 0; count < 6; count++) {
        List<Kind> kinds = random.nextInt(3) == 0 ? anyKinds() : usual;
        int runs = random.nextInt(8) == 0 ? 2 : 1;
        group.add(typed(kinds, random.nextInt(5_000), random.nextDouble(), 0.05, runs));
      }
      List<TypedBatch> encoded = encode(group);
      asDelta += (int) encoded.stream().filter(TypedBatch::hasDelta).count();
      assertThat(DeltaDecoder.decode(encoded)).isEqualTo(batchesOf(group));
    }
    assertThat(asDelta).isGreaterThan(150);
  }

  @Test
  void aNearlyEqualBatchCostsLittleAndAnEqualOneNextToNothing() {
    List<Kind> kinds = List.of(Kind.INET, Kind.HUGEINT);
    TypedBatch first = typed(kinds, 20_000, 0.98, 0.01, 1);
    TypedBatch second = typed(kinds, 20_000, 0.98, 0.01, 1);
    List<TypedBatch> encoded = encode(List.of(first, second, first));
    assertThat(encoded.get(1).getSerializedSize()).isLessThan(second.getSerializedSize() / 8);
    assertThat(encoded.get(2).getSerializedSize()).isLessThan(40);
  }

  @Test
  void otherValuesStillShareTheirKeys() {
    TypedBatch keys = typed(List.of(Kind.INET), 20_000, 1, 0, 1);
    TypedBatch some = typed(List.of(Kind.INET, Kind.BOOLEAN), 20_000, 0.3, 0, 1);
    assertThat(encode(List.of(keys, some)).get(1).getSerializedSize())
        .isLessThan(some.getSerializedSize() / 3);
  }

  @Test
  void aDamagedDifferenceIsRejectedOrHarmless() {
    List<Kind> kinds = List.of(Kind.INET, Kind.TEXT, Kind.BIGINT);
    List<TypedBatch> group =
        List.of(typed(kinds, 600, 0.9, 0.1, 1), typed(kinds, 600, 0.9, 0.1, 1));
    List<TypedBatch> encoded = encode(group);
    int rejected = 0;
    for (int round = 0; round < 3_000; round++) {
      byte[] bytes = encoded.get(1).toByteArray();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        TypedBatch damaged = TypedBatch.parseFrom(bytes);
        Batch restored = DeltaDecoder.decode(List.of(encoded.getFirst(), damaged)).get(1);
        if (damaged.hasDelta()) {
          assertThat(restored.getData()).isEqualTo(group.get(1).getBatch().getData());
        }
      } catch (QueryException | InvalidProtocolBufferException expected) {
        rejected++;
      }
    }
    assertThat(rejected).isGreaterThan(2_000);
  }

  @Test
  void copiesOfOneBatchCannotFillTheHeap() {
    TypedBatch large = typed(List.of(Kind.INET, Kind.BIGINT), 100_000, 1, 0, 1);
    List<TypedBatch> pair = encode(List.of(large, large));
    List<TypedBatch> bomb = new ArrayList<>(pair);
    while (bomb.size() < 10_000) {
      bomb.add(pair.getLast());
    }
    assertThatThrownBy(() -> DeltaDecoder.decode(bomb)).isInstanceOf(QueryException.class);
  }

  @Test
  void encodingStopsOnceThereAreEnoughBytes() {
    TypedBatch large = typed(List.of(Kind.INET, Kind.BIGINT), 20_000, 1, 0, 1);
    TypedBatch other = typed(List.of(Kind.TEXT), 20_000, 1, 0, 1);
    int enough = large.getSerializedSize() + 100;
    assertThat(DeltaEncoder.encode(List.of(large, large, other, other), enough)).hasSize(3);
  }

  private static List<TypedBatch> encode(List<TypedBatch> group) {
    return DeltaEncoder.encode(group, Integer.MAX_VALUE);
  }

  private List<Kind> anyKinds() {
    return random.ints(random.nextInt(1, 4), 0, KINDS.size()).mapToObj(KINDS::get).toList();
  }

  /** A share of the same candidate rows each time, some of them with other values. */
  private TypedBatch typed(
      List<Kind> kinds, int candidates, double share, double changes, int runs) {
    List<Type> types = kinds.stream().map(kind -> Type.newBuilder().setKind(kind).build()).toList();
    int keyFields = Field.of(types.getFirst()).size();
    Packer packer =
        new Packer(
            3,
            Exchange.newBuilder().addAllTypes(types).addKeys(0).build(),
            false,
            new OutputBudget(null));
    for (int run = 0; run < runs; run++) {
      Rows rows = Rows.empty(Field.of(types));
      for (int candidate = 0; candidate < candidates; candidate++) {
        if (random.nextDouble() < share) {
          Random same = new Random(candidate * 7919L);
          for (int field = 0; field < rows.vectors().size(); field++) {
            boolean isKey = field < keyFields;
            add(rows.vector(field), !isKey && random.nextDouble() < changes ? random : same, isKey);
          }
        }
      }
      packer.accept(rows);
    }
    return TypedBatch.newBuilder().addAllTypes(types).setBatch(packer.finish()).build();
  }

  private static void add(Vector vector, Random source, boolean isKey) {
    int row = vector.grow(1);
    int number = source.nextInt(1 << 30);
    vector.values()[row] =
        switch (vector.field()) {
          case BOOLEAN -> number % 2;
          case UTINYINT -> 4;
          case VARCHAR -> vector.intern("text " + number % 40);
          default -> number;
        };
    if (!isKey && number % 11 == 0) {
      vector.setNull(row);
    } else if (!isKey && vector.field() == Field.HUGEINT && number % 5_003 == 0) {
      vector.setCarry(row, 1);
    }
  }

  private static List<Batch> batchesOf(List<TypedBatch> group) {
    return group.stream().map(TypedBatch::getBatch).toList();
  }
}
