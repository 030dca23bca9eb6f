package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.core.plan.Type.Kind.BIGINT;
import static org.muster.core.plan.Type.Kind.BOOLEAN;
import static org.muster.core.plan.Type.Kind.CIDR;
import static org.muster.core.plan.Type.Kind.HUGEINT;
import static org.muster.core.plan.Type.Kind.INET;
import static org.muster.core.plan.Type.Kind.INTEGER;
import static org.muster.core.plan.Type.Kind.TEXT;
import static org.muster.engine.Plans.aggregate;
import static org.muster.engine.Plans.call;
import static org.muster.engine.Plans.column;
import static org.muster.engine.Plans.exchange;
import static org.muster.engine.Plans.filter;
import static org.muster.engine.Plans.join;
import static org.muster.engine.Plans.literal;
import static org.muster.engine.Plans.literalRows;
import static org.muster.engine.Plans.measure;
import static org.muster.engine.Plans.plan;
import static org.muster.engine.Plans.project;
import static org.muster.engine.Plans.receive;
import static org.muster.engine.Plans.scan;
import static org.muster.engine.Plans.sort;
import static org.muster.engine.Plans.types;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Measure.Function;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.HotKey;
import org.muster.core.query.Layout;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.engine.rows.QueryException;
import org.muster.store.SampleRows;
import org.muster.store.batches.LogBatch;

class LocalEngineTest {
  private static final int SITES = 3;
  private static final int FLOWS = 40_000;
  private static final IpAddress HOT = IpAddress.parse("192.0.2.1");
  private static LocalPact pact;

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    pact = new LocalPact(directory, SITES);
    for (int site = 0; site < SITES; site++) {
      pact.store(site)
          .append(
              LogBatch.of(
                  Table.FLOWS, IntStream.range(0, FLOWS).mapToObj(LocalEngineTest::flow).toList()));
    }
  }

  @AfterAll
  static void stop() {
    pact.close();
  }

  /** A quarter of the flows are from one source, and each of the others has its own. */
  private static Flow flow(int number) {
    IpAddress source = number % 4 == 0 ? HOT : IpAddress.ipv4(number * 40_503);
    return new Flow(number, null, source, HOT, number, 22, 6, 1, Long.MAX_VALUE, null);
  }

  @Test
  void groupsMeetAtOneReducerAndSumsDoNotWrap() {
    List<Type> partial = types(INET, HUGEINT);
    Measure sum = measure(HUGEINT, Function.SUM, 1);
    Relation merge = aggregate(receive(0), List.of(0), sum);
    Plan plan =
        plan(
            aggregate(
                receive(1),
                List.of(),
                measure(BIGINT, Function.COUNT),
                sum,
                measure(INET, Function.MIN, 0)),
            types(BIGINT, HUGEINT, INET),
            exchange(0, aggregate(scan(Table.FLOWS, 3, 9), List.of(0), sum), partial, 0)
                .setMerge(merge),
            exchange(1, merge, partial));
    for (int partitions : new int[] {1, 5}) {
      assertThat(pact.run(plan, partitions))
          .isEqualTo("[[30001,1106804644422573096840000,\"0.0.158.55\"]]");
    }
  }

  @Test
  void aHotKeyIsSpreadAndItsMatchesAreCopied() {
    Relation pairs =
        join(
            Join.Kind.INNER,
            receive(0),
            receive(1),
            call(BOOLEAN, Operator.EQUAL, column(0), column(1)));
    Plan plan =
        plan(
            aggregate(receive(2), List.of(), measure(BIGINT, Function.SUM, 0)),
            types(BIGINT),
            exchange(0, scan(Table.FLOWS, 3), types(INET), 0).setSpreadAgainst(1),
            exchange(0, literalRows(types(INET), List.of(HOT.toString())), types(INET), 0),
            exchange(
                1, aggregate(pairs, List.of(), measure(BIGINT, Function.COUNT)), types(BIGINT)));
    Query query = Query.newBuilder().setPlan(plan).build();
    Bundle sealed = pact.seal(query).getFirst();
    assertThat(sealed.getBatches(0).getHeavyKeys(0).getRows()).isEqualTo(2 * FLOWS / 4);

    Layout layout =
        Layout.newBuilder()
            .setPartitions(4)
            .addHotKeys(HotKey.newBuilder().setHash(sealed.getBatches(0).getHeavyKeys(0).getHash()))
            .build();
    List<Bundle> blocks =
        LocalPact.value(done -> pact.engine(0).split(query, sealed, layout, done));
    assertThat(blocks)
        .allSatisfy(block -> assertThat(block.getBatches(0).getRows()).isBetween(19_000L, 21_000L));
    assertThat(pact.run(plan, layout)).isEqualTo("[[" + SITES * SITES * FLOWS / 4 + "]]");
  }

  @Test
  void addressesMeetTheirNetworksByPrefixOrByBroadcast() {
    Relation addresses =
        literalRows(types(INET), List.of("10.1.15.9", "10.1.16.9", "2001:db8:1:ffff::1", "null"));
    Relation networks = literalRows(types(CIDR), List.of("10.1.0.0/20", "2001:db8:1::/48"));
    Relation listed =
        join(
            Join.Kind.SEMI,
            receive(0),
            receive(1),
            call(BOOLEAN, Operator.IP_IN, column(0), column(1)));
    for (Exchange.Builder sent :
        List.of(
            exchange(0, networks, types(CIDR), 0).setByPrefix(true),
            exchange(0, networks, types(CIDR)).setDistribution(Exchange.Distribution.BROADCAST))) {
      Plan plan =
          plan(
              sort(aggregate(receive(2), List.of(0), measure(BIGINT, Function.COUNT)), 0),
              types(INET, BIGINT),
              exchange(0, addresses, types(INET), 0).setByPrefix(true),
              sent,
              exchange(1, listed, types(INET)));
      assertThat(pact.run(plan, 7)).isEqualTo("[[\"10.1.15.9\",3],[\"2001:db8:1:ffff::1\",3]]");
    }
  }

  @Test
  void eachSiteGivesItsOwnRowOfSites() {
    List<Type> types = types(TEXT, TEXT);
    assertThat(
            pact.run(
                plan(sort(receive(0), 0), types, exchange(0, scan(Table.SITES, 0, 2), types)), 2))
        .isEqualTo("[[\"site-0000\",\"eu\"],[\"site-0001\",\"eu\"],[\"site-0002\",\"eu\"]]");
  }

  @Test
  void aLongAnswerIsInOrderAndALongerOneFails() throws IOException {
    Relation some =
        filter(receive(0), call(BOOLEAN, Operator.LESS, column(0), literal(INTEGER, 33_333)));
    Exchange.Builder ports = exchange(0, scan(Table.FLOWS, 5), types(INTEGER));
    int[][] rows =
        new ObjectMapper()
            .readValue(pact.run(plan(sort(some, 0), types(INTEGER), ports), 1), int[][].class);
    assertThat(IntStream.range(0, 99_999)).allMatch(row -> rows[row][0] == row / SITES);
    assertThatThrownBy(() -> pact.run(plan(receive(0), types(INTEGER), ports), 1))
        .isInstanceOf(QueryException.class)
        .hasMessageContaining("100,000 rows");
  }

  @Test
  void aFailureLateInAScanFailsTheContribution() {
    Expression distance = call(INTEGER, Operator.SUBTRACT, column(0), literal(INTEGER, FLOWS - 1));
    Relation quotients =
        project(scan(Table.FLOWS, 5), call(INTEGER, Operator.DIVIDE, column(0), distance));
    Plan plan = plan(receive(0), types(INTEGER), exchange(0, quotients, types(INTEGER)));
    assertThat(pact.contribute(0, Query.newBuilder().setPlan(plan).build()).getFailure())
        .isEqualTo("division by zero");
  }

  @Test
  void aSiteThatLagsIsStale() {
    Query.Builder query =
        Query.newBuilder()
            .setPlan(plan(literalRows(types(INTEGER), List.of()), types(INTEGER)))
            .setTerms(Terms.newBuilder().setMaxLagMillis(1000));
    assertThat(pact.contribute(0, query.setAsOfMillis(FLOWS + 999).build()).hasRows()).isTrue();
    assertThat(pact.contribute(0, query.setAsOfMillis(FLOWS + 1000).build()).getAbsent())
        .isEqualTo(MissingSite.Reason.STALE);
  }

  @Test
  void aRecordFromTheFutureDoesNotMakeASiteCurrent(@TempDir Path own) throws Exception {
    try (LocalPact alone = new LocalPact(own, 1)) {
      alone.store(0).append(SampleRows.flows(System.currentTimeMillis() + 86_400_000, 1));
      Query query =
          Query.newBuilder()
              .setPlan(plan(literalRows(types(INTEGER), List.of()), types(INTEGER)))
              .setTerms(Terms.newBuilder().setMaxLagMillis(1000))
              .setAsOfMillis(FLOWS)
              .build();
      assertThat(alone.contribute(0, query).getAbsent()).isEqualTo(MissingSite.Reason.STALE);
    }
  }

  @Test
  void aTruncatedBatchIsNeverTakenForAWholeOne() {
    Plan plan = plan(receive(0), types(INET), exchange(0, scan(Table.FLOWS, 3), types(INET)));
    Query query = Query.newBuilder().setPlan(plan).build();
    Batch batch = pact.seal(query).getFirst().getBatches(0);
    for (int length : new int[] {0, 1, 100, batch.getData().size() - 1}) {
      Bundle cut =
          Bundle.newBuilder()
              .addBatches(batch.toBuilder().setData(batch.getData().substring(0, length)))
              .build();
      assertThatThrownBy(
              () ->
                  LocalPact.<ByteString>value(
                      done -> pact.engine(0).finish(query, List.of(cut), done)))
          .isInstanceOf(QueryException.class)
          .hasMessageContaining("cannot be read");
    }
  }

  @Test
  void cancellingEndlessWorkFreesTheWorkers() throws InterruptedException {
    Relation ports = scan(Table.FLOWS, 5);
    Relation product = join(Join.Kind.INNER, ports, join(Join.Kind.INNER, ports, ports));
    Relation endless =
        aggregate(
            product,
            List.of(),
            measure(BIGINT, Function.SUM, 1),
            measure(INTEGER, Function.MAX, 2));
    Query query =
        Query.newBuilder()
            .setPlan(
                plan(
                    receive(0),
                    types(BIGINT, INTEGER),
                    exchange(0, endless, types(BIGINT, INTEGER))))
            .build();
    List<Object> results = new CopyOnWriteArrayList<>();
    for (int pauseMillis : new int[] {0, 1, 2, 100}) {
      List<Cancellable> work =
          List.of(
              pact.engine(0).contribute(query, () -> {}, results::add),
              pact.engine(1).contribute(query, () -> {}, results::add));
      Thread.sleep(pauseMillis);
      work.forEach(Cancellable::cancel);
      assertThat(pact.run(plan(literalRows(types(INTEGER), List.of("1")), types(INTEGER)), 1))
          .isEqualTo("[[1]]");
    }
    assertThat(results).isEmpty();
  }
}
