package org.muster.engine.rows.merging;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Measure.Function;
import org.muster.core.plan.Type.Kind;
import org.muster.core.query.Batch;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.packing.Batches;
import org.muster.engine.rows.packing.OutputBudget;
import org.muster.engine.rows.packing.Packer;

/** Holds a merge of many batches, by a number and a text, to a map. */
class MergedRunsTest {
  private static final Exchange EXCHANGE = exchange();
  private static final List<Field> FIELDS = Field.of(EXCHANGE.getTypesList());

  private record Key(long number, Optional<String> text) {
    static final Comparator<Key> ORDER =
        Comparator.comparingLong(Key::number)
            .thenComparing(key -> key.text.isEmpty())
            .thenComparing(key -> key.text.orElse(""));
  }

  private record Measures(
      Optional<BigInteger> sum, Optional<BigInteger> least, Optional<BigInteger> greatest) {
    Measures plus(Measures other) {
      return new Measures(
          combine(sum, other.sum, BigInteger::add),
          combine(least, other.least, BigInteger::min),
          combine(greatest, other.greatest, BigInteger::max));
    }

    private static Optional<BigInteger> combine(
        Optional<BigInteger> one, Optional<BigInteger> other, BinaryOperator<BigInteger> both) {
      return Stream.concat(one.stream(), other.stream()).reduce(both);
    }
  }

  private final Random random = new Random(1);

  /** Texts are few or too many to rank, and sums fit in 64 bits or do not. */
  @ParameterizedTest
  @CsvSource({
    "30000, 1, 0, 0.0",
    "30000, 1, 20, 0.0",
    "9000, 5, 20, 0.4",
    "300, 300, 45, 0.1",
    "20, 6000, 20, 0.1",
    "9000, 5, 64, 0.1",
    "1, 2, 62, 0.9"
  })
  void eachKeyComesOnceAndInOrderWithItsTotals(int numbers, int texts, int bits, double nulls) {
    List<Batch> batches = new ArrayList<>();
    Map<Key, Measures> expected = new HashMap<>();
    for (int batch = 0; batch < 40; batch++) {
      Rows rows = Rows.empty(FIELDS);
      for (int row = random.nextInt(4000); row > 0; row--) {
        rows.vector(0).repeat(random.nextInt(numbers) - 100, 1);
        rows.vector(1).repeat(rows.vector(1).intern("t" + random.nextInt(texts)), 1);
        for (int field = 2; field < FIELDS.size(); field++) {
          rows.vector(field).repeat(bits == 0 ? 1 : random.nextLong() >> -bits, 1);
        }
        for (Vector vector : rows.vectors().subList(1, FIELDS.size())) {
          if (batch % 2 == 0 && random.nextDouble() < nulls) {
            vector.setNull(vector.size() - 1);
          }
        }
      }
      entriesOf(rows).forEach(row -> expected.merge(row.getKey(), row.getValue(), Measures::plus));
      Packer packer = new Packer(0, EXCHANGE, false, new OutputBudget(null));
      packer.accept(rows);
      batches.add(packer.finish());
    }
    // Packing the runs again shows that their texts survive being copied.
    Packer merged = new Packer(0, EXCHANGE, false, new OutputBudget(null));
    new MergedRuns(0, EXCHANGE, new Batches(FIELDS, batches), Heap.UNCOUNTED)
        .forEachRemaining(merged::acceptSorted);
    List<Map.Entry<Key, Measures>> found = new ArrayList<>();
    new Batches(FIELDS, List.of(merged.finish()))
        .read()
        .forEachRemaining(page -> found.addAll(entriesOf(page)));
    assertThat(found)
        .isEqualTo(
            expected.entrySet().stream().sorted(Map.Entry.comparingByKey(Key.ORDER)).toList());
  }

  private static List<Map.Entry<Key, Measures>> entriesOf(Rows rows) {
    List<Map.Entry<Key, Measures>> entries = new ArrayList<>();
    for (int row = 0; row < rows.size(); row++) {
      Vector texts = rows.vector(1);
      Optional<String> text = texts.isNull(row) ? Optional.empty() : Optional.of(texts.text(row));
      entries.add(
          Map.entry(
              new Key(rows.vector(0).value(row), text),
              new Measures(
                  numberAt(rows, 2, row), numberAt(rows, 3, row), numberAt(rows, 4, row))));
    }
    return entries;
  }

  private static Optional<BigInteger> numberAt(Rows rows, int field, int row) {
    Vector vector = rows.vector(field);
    return vector.isNull(row) ? Optional.empty() : Optional.of(vector.wholeNumber(row));
  }

  private static Exchange exchange() {
    Exchange.Builder exchange = Exchange.newBuilder().addKeys(0);
    Stream.of(Kind.BIGINT, Kind.TEXT, Kind.HUGEINT, Kind.BIGINT, Kind.BIGINT)
        .forEach(kind -> exchange.addTypesBuilder().setKind(kind));
    Aggregate.Builder merge =
        exchange.getMergeBuilder().getAggregateBuilder().addKeys(0).addKeys(1);
    merge.getInputBuilder().setReceive(0);
    for (Function function : List.of(Function.SUM, Function.MIN, Function.MAX)) {
      int column = merge.getKeysCount() + merge.getMeasuresCount();
      merge
          .addMeasuresBuilder()
          .setFunction(function)
          .addArguments(column)
          .setType(exchange.getTypes(column));
    }
    return exchange.build();
  }
}
