package org.muster.engine.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** At every width, with and without outliers and NULLs, a vector must act as its values do. */
class NarrowVectorTest {
  private static final int ROWS = 500;
  private static final long[] SPREADS = {
    0,
    1,
    254,
    255,
    256,
    61_440,
    65_534,
    65_535,
    65_536,
    0xffff_fffeL,
    0xffff_ffffL,
    1L << 32,
    1L << 50
  };

  private final Random random = new Random(1);

  @Test
  void readingAndTestingAgreeWithTheValues() {
    for (int trial = 0; trial < 3000; trial++) {
      Vector values = someValues();
      Vector copy = new Vector(values.field());
      copy.append(values, 0, ROWS);
      NarrowVector narrow = new NarrowVector(values.field(), copy);
      Vector widened = new Vector(values.field());
      narrow.copyTo(widened, Rows.numbers(0, ROWS), ROWS);
      assertThat(
              IntStream.range(0, ROWS)
                  .allMatch(
                      row ->
                          widened.value(row) == values.value(row)
                              && widened.isNull(row) == values.isNull(row)))
          .as("trial %d", trial)
          .isTrue();

      long first = nearSomeValue(values);
      long last = nearSomeValue(values);
      long[] gaps =
          LongStream.generate(() -> nearSomeValue(values)).limit(random.nextInt(3)).toArray();
      boolean inverted = random.nextBoolean();
      boolean withNull = random.nextBoolean();
      ValueSet inside = ValueSet.between(first, last).and(ValueSet.of(gaps).complement());
      IntPredicate passes =
          row -> {
            long value = values.value(row);
            return values.isNull(row)
                ? withNull
                : inverted != (value >= first && value <= last && !Longs.contains(gaps, value));
          };
      Picks picks = new Picks(ROWS);
      picks.add(3, ROWS - 3);
      if (random.nextBoolean()) {
        assertThat(picks.rows()).startsWith(3, 4);
      }
      narrow.within((inverted ? inside.complement() : inside).withNull(withNull)).narrow(picks);
      assertThat(Arrays.copyOf(picks.rows(), picks.count()))
          .as("trial %d", trial)
          .isEqualTo(IntStream.range(3, ROWS).filter(passes).toArray());
    }
  }

  private Vector someValues() {
    Vector values = new Vector(random.nextInt(4) == 0 ? Field.TIMESTAMP : Field.BIGINT);
    long unit = values.field() == Field.TIMESTAMP && random.nextInt(4) > 0 ? 1000 : 1;
    long least = random.nextLong(-1L << 40, 1L << 40);
    long spread = SPREADS[random.nextInt(SPREADS.length)];
    long usual = random.nextBoolean() ? spread : Math.min(spread, 61_441);
    int nullsInTen = List.of(0, 0, 0, 1, 1, 10).get(random.nextInt(6));
    values.grow(ROWS);
    for (int row = 0; row < ROWS; row++) {
      long excess =
          row % 100 == 7
              ? spread
              : row == 8 ? 0 : random.nextLong((row % 50 == 0 ? spread : usual) + 1);
      values.values()[row] = least + unit * excess;
      if (random.nextInt(10) < nullsInTen) {
        values.setNull(row);
      }
    }
    return values;
  }

  private long nearSomeValue(Vector values) {
    int row = List.of(7, 8, 50, random.nextInt(ROWS)).get(random.nextInt(4));
    return values.value(row) + random.nextInt(-1, 2);
  }
}
