package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.core.plan.Type.Kind.BIGINT;
import static org.muster.core.plan.Type.Kind.BOOLEAN;
import static org.muster.core.plan.Type.Kind.HUGEINT;
import static org.muster.core.plan.Type.Kind.INET;
import static org.muster.core.plan.Type.Kind.TEXT;
import static org.muster.core.plan.Type.Kind.TIMESTAMP;
import static org.muster.engine.Plans.aggregate;
import static org.muster.engine.Plans.column;
import static org.muster.engine.Plans.exchange;
import static org.muster.engine.Plans.literalRows;
import static org.muster.engine.Plans.measure;
import static org.muster.engine.Plans.plan;
import static org.muster.engine.Plans.project;
import static org.muster.engine.Plans.receive;
import static org.muster.engine.Plans.scan;
import static org.muster.engine.Plans.sort;
import static org.muster.engine.Plans.types;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Measure.Function;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.ordering.RowOrder;
import org.muster.engine.rows.packing.Batches;
import org.muster.store.batches.LogBatch;

/** An aggregate directly over an exchange is merged by sorting. A projection makes it DuckDB's. */
class MergeTest {
  private final Random random = new Random(3);

  @Test
  void mergingBySortingAgreesWithDuckDb(@TempDir Path directory) throws IOException {
    List<Type> types = types(INET, TEXT, HUGEINT, TIMESTAMP, TIMESTAMP, BOOLEAN, BOOLEAN);
    List<Type> counted = types(INET, TEXT, BIGINT, BIGINT);
    Measure[] counts = {measure(BIGINT, Function.COUNT), measure(BIGINT, Function.COUNT, 2)};
    Measure[] measures = {
      measure(HUGEINT, Function.SUM, 2),
      measure(TIMESTAMP, Function.MIN, 3),
      measure(TIMESTAMP, Function.MAX, 4),
      measure(BOOLEAN, Function.BOOL_AND, 5),
      measure(BOOLEAN, Function.BOOL_OR, 6)
    };
    List<String> rows = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      rows.add(
          String.join(
              " ",
              sometimes(address(new Random(random.nextInt(300)))),
              sometimes("text-" + random.nextInt(2)),
              sometimes(
                  new BigInteger(60 + random.nextInt(8), random)
                      .multiply(BigInteger.valueOf(random.nextInt(3) - 1))),
              sometimes(random.nextInt()),
              sometimes(random.nextInt()),
              sometimes(random.nextBoolean()),
              sometimes(random.nextBoolean())));
    }
    Exchange.Builder sent = exchange(0, literalRows(types, rows), types, 0);
    Relation merged = aggregate(receive(0), List.of(0, 1), measures);
    Expression[] same =
        IntStream.range(0, types.size()).mapToObj(Plans::column).toArray(Expression[]::new);
    Relation byDuckDb = aggregate(project(receive(0), same), List.of(0, 1), measures);
    try (LocalPact pact = new LocalPact(directory, 3)) {
      assertThat(
              pact.run(
                  plan(sort(aggregate(receive(0), List.of(0, 1), counts), 0, 1), counted, sent), 1))
          .isEqualTo(
              pact.run(
                  plan(
                      sort(aggregate(project(receive(0), same), List.of(0, 1), counts), 0, 1),
                      counted,
                      sent),
                  1));
      String expected = pact.run(plan(sort(byDuckDb, 0, 1), types, sent), 1);
      assertThat(pact.run(plan(sort(merged, 0, 1), types, sent), 1)).isEqualTo(expected);
      assertThat(pact.run(plan(sort(merged, 0, 1), types, sent.setMerge(merged)), 1))
          .isEqualTo(expected);
    }
  }

  /** Sites differ in size, and one address fills several pages, so ranges end in awkward places. */
  @Test
  void sortedBatchesAreMergedARangeAtATime(@TempDir Path directory) throws IOException {
    List<Type> types = types(INET, BIGINT);
    Measure sum = measure(BIGINT, Function.SUM, 1);
    Relation merged = aggregate(receive(0), List.of(0), sum);
    Relation byDuckDb = aggregate(project(receive(0), column(0), column(1)), List.of(0), sum);
    Exchange.Builder sent = exchange(0, scan(Table.FLOWS, 3, 9), types, 0);
    try (LocalPact pact = new LocalPact(directory, 5)) {
      for (int site = 0; site < 5; site++) {
        List<Flow> flows = new ArrayList<>();
        for (int i = 0; i < site * site * 6000; i++) {
          IpAddress source = address(new Random(i % 5 == 0 ? site % 2 : random.nextInt(40_000)));
          flows.add(
              new Flow(i, null, source, source, null, null, 6, 1, random.nextInt(1000), null));
        }
        pact.store(site).append(LogBatch.of(Table.FLOWS, flows));
      }
      String expected = pact.run(plan(sort(byDuckDb, 0), types, sent), 1);
      assertThat(pact.run(plan(sort(merged, 0), types, sent), 1)).isEqualTo(expected);

      // With a merge at the aggregators too, and the final one at the reducers.
      Plan plan =
          plan(sort(receive(1), 0), types, sent.setMerge(merged), exchange(1, merged, types));
      List<Bundle> seals = pact.seal(Query.newBuilder().setPlan(plan).build());
      for (Bundle seal : seals) {
        Rows first = Rows.empty(Field.of(types));
        new Batches(first.fields(), List.of(seal.getBatches(0)))
            .read()
            .forEachRemaining(first::append);
        assertThat(RowOrder.ascend(first, Rows.numbers(0, 3), true)).isTrue();
      }
      // One cell has enough rows to be dealt into buckets. They fit some numbers of partitions.
      assertThat(seals.stream().map(Bundle::getBatchesCount)).containsExactly(4, 1);
      for (int partitions : new int[] {1, 2, 3, 4, 64}) {
        assertThat(pact.run(plan, partitions)).isEqualTo(expected);
      }
    }
  }

  @Test
  void aSumThatOutgrowsItsTypeFails(@TempDir Path directory) throws IOException {
    List<Type> types = types(BOOLEAN, BIGINT);
    Plan plan =
        plan(
            aggregate(receive(0), List.of(0), measure(BIGINT, Function.SUM, 1)),
            types,
            exchange(0, literalRows(types, List.of("true " + Long.MAX_VALUE, "true 1")), types));
    try (LocalPact pact = new LocalPact(directory, 1)) {
      assertThatThrownBy(() -> pact.run(plan, 1))
          .isInstanceOf(QueryException.class)
          .hasMessageContaining("out of range");
    }
  }

  private String sometimes(Object value) {
    return random.nextInt(5) == 0 ? "null" : value.toString();
  }

  /** Some differ only in their last bits, which the first pass of a sort does not see. */
  private static IpAddress address(Random seeded) {
    seeded.nextLong();
    return seeded.nextInt(4) > 0
        ? IpAddress.ipv4(seeded.nextInt())
        : IpAddress.ipv6(
            seeded.nextLong() << 62 | seeded.nextInt(3),
            seeded.nextLong() << 63 | seeded.nextInt(3));
  }
}
