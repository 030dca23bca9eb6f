package org.muster.engine.rows;

import com.google.common.collect.ImmutableList;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import org.muster.core.plan.Type;

/** Rows of every kind of field, whose widths, skews, NULLs and carries differ from draw to draw. */
public final class RandomRows {
  public static final ImmutableList<Type> TYPES =
      Stream.of(Type.Kind.BIGINT, Type.Kind.TEXT, Type.Kind.HUGEINT, Type.Kind.TIMESTAMP)
          .map(kind -> Type.newBuilder().setKind(kind).build())
          .collect(ImmutableList.toImmutableList());

  private RandomRows() {}

  public static Rows draw(Random random, int size) {
    Rows rows = Rows.empty(Field.of(TYPES));
    rows.vectors().forEach(vector -> fill(vector, random, size));
    return rows;
  }

  private static void fill(Vector vector, Random random, int size) {
    int shift = random.nextInt(Long.SIZE);
    long base = random.nextBoolean() ? 0 : random.nextLong();
    int rarity = random.nextBoolean() ? 1 : 1 + random.nextInt(100);
    vector.grow(size);
    long[] values = vector.values();
    for (int row = 0; row < size; row++) {
      long number = random.nextLong() >>> (random.nextInt(rarity) == 0 ? shift : 62);
      values[row] =
          switch (vector.field()) {
            case VARCHAR -> vector.intern("é" + number % 500);
            case TIMESTAMP -> (base % 1000 + number % 1_000_000) * 1000;
            default -> base + number;
          };
    }
    if (random.nextBoolean()) {
      Arrays.sort(values, 0, size / 2);
      Arrays.sort(values, size / 2, size);
    }
    for (int marks = random.nextBoolean() ? 0 : size >> random.nextInt(12); marks > 0; marks--) {
      int row = random.nextInt(size);
      if (vector.field() == Field.HUGEINT && !vector.isNull(row) && random.nextBoolean()) {
        vector.setCarry(row, random.nextInt(-1, 2));
      } else {
        vector.setNull(row);
      }
    }
  }
}
