package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.core.plan.Type.Kind.BIGINT;
import static org.muster.core.plan.Type.Kind.BOOLEAN;
import static org.muster.core.plan.Type.Kind.CIDR;
import static org.muster.core.plan.Type.Kind.HUGEINT;
import static org.muster.core.plan.Type.Kind.INET;
import static org.muster.core.plan.Type.Kind.INTEGER;
import static org.muster.core.plan.Type.Kind.INTERVAL;
import static org.muster.core.plan.Type.Kind.TEXT;
import static org.muster.core.plan.Type.Kind.TIMESTAMP;
import static org.muster.engine.Plans.aggregate;
import static org.muster.engine.Plans.call;
import static org.muster.engine.Plans.column;
import static org.muster.engine.Plans.exchange;
import static org.muster.engine.Plans.filter;
import static org.muster.engine.Plans.join;
import static org.muster.engine.Plans.literal;
import static org.muster.engine.Plans.measure;
import static org.muster.engine.Plans.plan;
import static org.muster.engine.Plans.project;
import static org.muster.engine.Plans.receive;
import static org.muster.engine.Plans.scan;
import static org.muster.engine.Plans.sort;
import static org.muster.engine.Plans.types;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Measure.Function;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.store.Retention;
import org.muster.store.Snapshot;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Withdrawal;

/** What a site keeps in memory must never show in an answer. */
class SharedWorkTest {
  private static final long MINUTE = 60_000;
  private static final long START = 1_200_000 * 60 * MINUTE;

  private final Random random = new Random(7);

  /** The smaller memory holds the first windows, and runs out as they grow. */
  @ParameterizedTest
  @ValueSource(longs = {256 << 20, 5 << 20})
  void contributionsEqualThoseFromTheStoreWhileLogsGrow(long memoryBytes, @TempDir Path directory)
      throws IOException {
    try (LocalPact sharing = new LocalPact(directory.resolve("sharing"), 1, memoryBytes);
        LocalPact plain = new LocalPact(directory.resolve("plain"), 1, 0)) {
      List<LocalPact> both = List.of(sharing, plain);
      long now = START;
      append(both, flows(now, 20 * MINUTE, 60_000));
      for (int round = 0; round < 40; round++) {
        now += random.nextLong(20_000);
        sharing.advance(Duration.ofMinutes(2));
        // Some batches are late, and fall before or inside what is in memory.
        append(both, flows(now, round % 3 == 0 ? 25 * MINUTE : 10_000, random.nextInt(3000)));
        if (round % 10 == 1) {
          append(both, blocklist());
        }
        if (round % 6 == 5) {
          // The latest batch is a blocklist in round 11.
          Withdrawal withdrawal =
              round % 12 == 5
                  ? Withdrawal.ofAddress(address(round))
                  : Withdrawal.ofBatches(List.of(plain.store(0).head().sequence()));
          for (LocalPact pact : both) {
            assertThat(pact.store(0).withdraw(withdrawal).withdrawnRows()).isPositive();
          }
        }
        if (round == 33) {
          for (LocalPact pact : both) {
            new Retention(pact.store(0), Duration.ZERO, OptionalLong.empty()).apply(START);
            assertThat(pact.store(0).head().retainedFromMillis()).isEqualTo(START);
          }
        }
        long from = (now - 8 * MINUTE - random.nextLong(round * MINUTE / 4 + 1)) * 1000;
        for (Plan plan :
            List.of(
                listedSources(from),
                buckets(from),
                totals(from, round),
                comparison(from),
                ofOneSource(from))) {
          // Not just equal rows but equal bytes, since a replay is checked by its digest.
          Query query = Query.newBuilder().setPlan(plan).build();
          Contribution expected = plain.contribute(0, query);
          assertThat(expected.hasRows()).isTrue();
          assertThat(withoutId(sharing.contribute(0, query))).isEqualTo(withoutId(expected));
        }
        if (round == 0) {
          assertThat(sharing.workers().memory().copiedBytes()).isPositive();
        }
        assertThat(sharing.workers().memory().copiedBytes()).isLessThan(memoryBytes);
      }
      assertThat(plain.workers().memory().copiedBytes()).isZero();
    }
  }

  /** Windows grow, shrink and jump at both ends, while batches come late and bring new keys. */
  @Test
  void totalsThatSlideWithTheWindowEqualThoseFromTheStore(@TempDir Path directory)
      throws IOException {
    try (LocalPact sharing = new LocalPact(directory.resolve("sharing"), 1);
        LocalPact plain = new LocalPact(directory.resolve("plain"), 1, 0)) {
      List<LocalPact> both = List.of(sharing, plain);
      append(both, flows(START, 20 * MINUTE, 50_000));
      for (int round = 0; round < 90; round++) {
        long now = START + round * 5000L;
        sharing.advance(Duration.ofSeconds(20));
        if (round % 3 == 0) {
          append(both, flows(now, round % 2 == 0 ? 20 * MINUTE : 15_000, random.nextInt(6000)));
        }
        long from = now - 1000 * random.nextLong(round % 10 == 0 ? 0 : 400, 1200 - 8 * round);
        long until = now - 1000 * random.nextLong(round % 7 == 0 ? 1000 : 200);
        for (int kind = 0; kind < 3; kind++) {
          Query query = Query.newBuilder().setPlan(sums(kind, from * 1000, until * 1000)).build();
          Contribution expected = plain.contribute(0, query);
          assertThat(expected.hasRows()).isTrue();
          assertThat(sharing.contribute(0, query)).isEqualTo(expected);
        }
      }
    }
  }

  /** The store holds its last batches, but not many, nor large ones, nor any with odd text. */
  @Test
  void newBatchesAreTheSameFromTheStoresMemoryAsFromItsDatabase(@TempDir Path directory)
      throws IOException {
    List<Type> types = types(TIMESTAMP, INET, INET, INTEGER, INTEGER, INTEGER, TEXT, TEXT);
    Relation recent =
        filter(scan(Table.FIREWALL, 1, 2, 3, 4, 5, 6, 7, 8), since((START - MINUTE) * 1000));
    Query query =
        Query.newBuilder().setPlan(plan(receive(0), types, exchange(0, recent, types))).build();
    try (LocalPact sharing = new LocalPact(directory.resolve("sharing"), 1);
        LocalPact plain = new LocalPact(directory.resolve("plain"), 1, 0)) {
      List<LocalPact> both = List.of(sharing, plain);
      for (int round = 0; round < 8; round++) {
        // Only NUL and surrogates make a text odd.
        String rule = round == 6 ? "rule\ud83d\udd25" : round == 7 ? "r\u00e8gle" : "rule";
        for (int batch = 0; batch < (round == 2 ? 20 : 2); batch++) {
          append(both, events(round == 4 ? 30_000 : batch * 70, rule));
          append(both, flows(START, MINUTE, 10));
        }
        Contribution expected = plain.contribute(0, query);
        assertThat(expected.getRows().getBundle().getBatches(0).getRows()).isPositive();
        assertThat(sharing.contribute(0, query)).isEqualTo(expected);
      }
      try (Snapshot snapshot = sharing.store(0).pin()) {
        long last = snapshot.head().sequence();
        assertThat(snapshot.batchesAfter(Table.FIREWALL, last - 4).orElseThrow()).hasSize(2);
        assertThat(snapshot.batchesAfter(Table.FIREWALL, last - 8)).isEmpty();
      }
    }
  }

  @Test
  void aReplayDoesNotSeeWhatCameLater(@TempDir Path directory) throws IOException {
    try (LocalPact pact = new LocalPact(directory, 1)) {
      Query query = Query.newBuilder().setPlan(listedSources(0)).build();
      List<Contribution.Rows> earlier = new ArrayList<>();
      for (int round = 0; round < 3; round++) {
        append(List.of(pact), flows(START, 10 * MINUTE, 20_000));
        append(List.of(pact), blocklist());
        earlier.add(pact.contribute(0, query).getRows());
      }
      for (Contribution.Rows rows : earlier) {
        assertThat(
                LocalPact.<Contribution.Rows>value(
                    done -> pact.engine(0).replay(query, rows.getSnapshot(), done)))
            .isEqualTo(rows);
      }
    }
  }

  @Test
  void replaysBringNoWithdrawnRowIntoLaterAnswers(@TempDir Path directory) throws IOException {
    try (LocalPact pact = new LocalPact(directory, 1)) {
      Query query = Query.newBuilder().setPlan(buckets(0)).build();
      List<Contribution.Rows> earlier = new ArrayList<>();
      for (int round = 0; round < 2; round++) {
        append(List.of(pact), flows(START, 10 * MINUTE, 500));
        earlier.add(pact.contribute(0, query).getRows());
      }
      pact.store(0).withdraw(Withdrawal.ofBatches(List.of(2L)));
      for (Contribution.Rows rows : earlier) {
        LocalPact.<Contribution.Rows>value(
            done -> pact.engine(0).replay(query, rows.getSnapshot(), done));
      }

      assertThat(pact.contribute(0, query).getRows().getBundle())
          .isEqualTo(earlier.getFirst().getBundle());
    }
  }

  @Test
  void aReplayNeedsNoBlocklistThatItDoesNotRead(@TempDir Path directory) throws IOException {
    try (LocalPact pact = new LocalPact(directory, 1)) {
      Query query = Query.newBuilder().setPlan(buckets(0)).build();
      pact.store(0).append(LogBatch.of(Table.BLOCKLIST, List.of()));
      append(List.of(pact), flows(START, 10 * MINUTE, 500));
      Contribution.Rows sent = pact.contribute(0, query).getRows();
      pact.store(0).withdraw(Withdrawal.ofBatches(List.of(1L)));

      Contribution.Rows replayed =
          LocalPact.value(done -> pact.engine(0).replay(query, sent.getSnapshot(), done));
      assertThat(replayed.getBundle()).isEqualTo(sent.getBundle());
      assertThat(pact.store(0).pin(sent.getSnapshot(), true)).isEmpty();
    }
  }

  @Test
  void anEarlierSnapshotOfTheLogsInMemoryLacksTheLaterBatches(@TempDir Path directory)
      throws IOException {
    try (LocalPact pact = new LocalPact(directory, 1)) {
      Query query = Query.newBuilder().setPlan(buckets((START - 20 * MINUTE) * 1000)).build();
      List<Contribution.Rows> earlier = new ArrayList<>();
      for (int round = 0; round < 24; round++) {
        append(List.of(pact), flows(START, 10 * MINUTE, 1_500));
        earlier.add(pact.contribute(0, query).getRows());
      }
      for (Contribution.Rows rows : earlier.reversed()) {
        assertThat(
                LocalPact.<Contribution.Rows>value(
                    done -> pact.engine(0).replay(query, rows.getSnapshot(), done)))
            .isEqualTo(rows);
      }
    }
  }

  /** The groups take several runs, and the replay reads the store because its snapshot is old. */
  @Test
  void aReplayOfManyGroupsGivesTheSameBytes(@TempDir Path directory) throws IOException {
    Relation groups =
        aggregate(
            filter(scan(Table.FLOWS, 1, 3, 4, 6, 8, 9), since((START - 20 * MINUTE) * 1000)),
            List.of(1, 2, 3, 4, 5));
    List<Type> types = types(INET, INET, INTEGER, BIGINT, BIGINT);
    Query query =
        Query.newBuilder().setPlan(plan(receive(0), types, exchange(0, groups, types))).build();
    try (LocalPact pact = new LocalPact(directory, 1, 1 << 30)) {
      for (int batch = 0; batch < 4; batch++) {
        append(List.of(pact), flows(START, 10 * MINUTE, 65_000));
      }
      Contribution.Rows first = pact.contribute(0, query).getRows();
      Query recent = Query.newBuilder().setPlan(buckets(START * 1000)).build();
      for (int batch = 0; batch < 20; batch++) {
        append(List.of(pact), flows(START, MINUTE, 10));
        pact.contribute(0, recent);
      }
      Contribution.Rows again =
          LocalPact.value(done -> pact.engine(0).replay(query, first.getSnapshot(), done));
      assertThat(again.getBundle().equals(first.getBundle())).isTrue();
    }
  }

  @Test
  void aWindowThatDoesNotFitLeavesTheRowsThatDo(@TempDir Path directory) throws IOException {
    try (LocalPact pact = new LocalPact(directory, 1, 1 << 20)) {
      append(List.of(pact), flows(START, 60 * MINUTE, 60_000));
      Query recent = Query.newBuilder().setPlan(buckets((START - MINUTE) * 1000)).build();
      Contribution before = pact.contribute(0, recent);
      long held = pact.workers().memory().copiedBytes();
      assertThat(pact.contribute(0, Query.newBuilder().setPlan(buckets(0)).build()).hasRows())
          .isTrue();
      assertThat(pact.workers().memory().copiedBytes()).isPositive().isEqualTo(held);
      assertThat(pact.contribute(0, recent)).isEqualTo(before);

      for (int period = 0; period < 2; period++) {
        pact.advance(Duration.ofMinutes(6));
        pact.contribute(
            0, Query.newBuilder().setPlan(buckets((START + 2 * MINUTE) * 1000)).build());
      }
      assertThat(pact.workers().memory().copiedBytes()).isLessThan(held / 4);
    }
  }

  private static Expression since(long micros) {
    return call(BOOLEAN, Operator.GREATER_OR_EQUAL, column(0), literal(TIMESTAMP, micros));
  }

  private Plan listedSources(long from) {
    Join.Kind kind = List.of(Join.Kind.SEMI, Join.Kind.ANTI, Join.Kind.MARK).get(random.nextInt(3));
    Relation sources =
        aggregate(
            filter(scan(Table.FLOWS, 1, 3, 9), since(from)),
            List.of(1),
            measure(HUGEINT, Function.SUM, 2),
            measure(BIGINT, Function.COUNT));
    Relation marked =
        join(
            kind,
            sources,
            scan(Table.BLOCKLIST, 1),
            call(BOOLEAN, Operator.IP_IN, column(0), column(3)));
    List<Type> types =
        kind == Join.Kind.MARK
            ? types(INET, HUGEINT, BIGINT, BOOLEAN)
            : types(INET, HUGEINT, BIGINT);
    return plan(sort(receive(0), 0), types, exchange(0, marked, types));
  }

  private Plan buckets(long from) {
    Expression bucket =
        call(TIMESTAMP, Operator.TIME_BUCKET, literal(INTERVAL, 7_000_000), column(0));
    Expression some =
        call(BOOLEAN, Operator.LESS, column(2), literal(BIGINT, random.nextLong(1L << 50)));
    Relation rows =
        filter(scan(Table.FLOWS, 1, 6, 8), call(BOOLEAN, Operator.AND, some, since(from)));
    Relation totals =
        aggregate(
            project(rows, column(1), bucket, column(0)),
            List.of(1, 0),
            measure(BIGINT, Function.COUNT, 0),
            measure(BIGINT, Function.SUM, 0),
            measure(TIMESTAMP, Function.MIN, 2),
            measure(INTEGER, Function.MAX, 0));
    List<Type> types = types(TIMESTAMP, INTEGER, BIGINT, BIGINT, TIMESTAMP, INTEGER);
    return plan(receive(0), types, exchange(0, totals, types));
  }

  /**
   * By source, by time, or by nothing. The sums of bytes outgrow 64 bits, and ports may be NULL.
   */
  private Plan sums(int kind, long from, long until) {
    Expression bucket =
        call(TIMESTAMP, Operator.TIME_BUCKET, literal(INTERVAL, 1_000_000), column(0));
    Expression before = call(BOOLEAN, Operator.LESS, column(0), literal(TIMESTAMP, until));
    Expression some =
        call(BOOLEAN, Operator.LESS, column(4), literal(BIGINT, 1L << random.nextInt(49, 51)));
    Relation rows =
        filter(
            scan(Table.FLOWS, 1, 3, 6, 9, 8),
            call(BOOLEAN, Operator.AND, since(from), some, random.nextBoolean() ? before : some));
    Relation totals =
        aggregate(
            project(rows, column(1), bucket, column(2), column(3)),
            kind == 2 ? List.of() : List.of(kind),
            measure(BIGINT, Function.COUNT, 2),
            measure(BIGINT, Function.SUM, 2),
            measure(HUGEINT, Function.SUM, 3));
    List<Type> types =
        kind == 2
            ? types(BIGINT, BIGINT, HUGEINT)
            : types(kind == 0 ? INET : TIMESTAMP, BIGINT, BIGINT, HUGEINT);
    return plan(receive(0), types, exchange(0, totals, types));
  }

  /** In turn: totals of some rows, totals of none, and the blocklist itself. */
  private static Plan totals(long from, int round) {
    if (round % 3 == 2) {
      return plan(
          sort(receive(0), 0), types(CIDR), exchange(0, scan(Table.BLOCKLIST, 1), types(CIDR)));
    }
    Expression doubled = call(INTEGER, Operator.ADD, column(1), column(1));
    Expression port = call(BOOLEAN, Operator.EQUAL, doubled, literal(INTEGER, round % 3));
    Relation totals =
        aggregate(
            filter(scan(Table.FLOWS, 1, 6, 3), call(BOOLEAN, Operator.AND, port, since(from))),
            List.of(),
            measure(BIGINT, Function.COUNT, 1),
            measure(TIMESTAMP, Function.MIN, 0),
            measure(INET, Function.MAX, 2));
    List<Type> types = types(BIGINT, TIMESTAMP, INET);
    return plan(receive(0), types, exchange(0, totals, types));
  }

  /** What a look-up sends: the site's name, and those groups of one address that are large. */
  private Plan ofOneSource(long from) {
    Expression source =
        call(BOOLEAN, Operator.EQUAL, column(2), literal(INET, address(random.nextInt(330))));
    List<Integer> keys = random.nextBoolean() ? List.of(1) : List.of();
    Relation totals =
        aggregate(
            filter(scan(Table.FLOWS, 1, 6, 3), call(BOOLEAN, Operator.AND, source, since(from))),
            keys,
            measure(BIGINT, Function.COUNT),
            measure(TIMESTAMP, Function.MAX, 0));
    Expression large =
        call(
            BOOLEAN,
            Operator.GREATER,
            column(keys.size()),
            literal(BIGINT, random.nextInt(-9, 30)));
    Relation sent =
        project(
            filter(totals, large),
            call(TEXT, Operator.SITE_NAME),
            column(0),
            column(keys.size() + 1));
    List<Type> types = types(TEXT, keys.isEmpty() ? BIGINT : INTEGER, TIMESTAMP);
    return plan(receive(0), types, exchange(0, sent, types));
  }

  private Plan comparison(long from) {
    Operator[] operators = {
      Operator.EQUAL,
      Operator.NOT_EQUAL,
      Operator.LESS,
      Operator.LESS_OR_EQUAL,
      Operator.GREATER,
      Operator.GREATER_OR_EQUAL
    };
    Operator operator = operators[random.nextInt(operators.length)];
    Expression port = literal(INTEGER, random.nextInt(3));
    Expression compared =
        random.nextBoolean()
            ? call(BOOLEAN, operator, column(1), port)
            : call(BOOLEAN, operator, port, column(1));
    Expression source =
        call(BOOLEAN, Operator.EQUAL, literal(INET, address(random.nextInt(20))), column(2));
    Relation rows =
        filter(
            filter(scan(Table.FLOWS, 1, 6, 3, 0), source),
            call(BOOLEAN, Operator.AND, since(from), compared));
    List<Type> types = types(TIMESTAMP, INTEGER, INET, TEXT);
    return plan(sort(receive(0), 0, 1), types, exchange(0, rows, types));
  }

  /** Times are whole seconds, so that many rows lie exactly on the edge of what is in memory. */
  private LogBatch flows(long until, long spanMillis, int count) {
    List<Flow> flows = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long time = (until - spanMillis + spanMillis * i / count) / 1000 * 1000;
      Integer port = random.nextInt(5) == 0 ? null : random.nextInt(3);
      IpAddress source = address(random.nextInt(300));
      flows.add(
          new Flow(
              time,
              null,
              source,
              source,
              null,
              port,
              6,
              random.nextLong(1L << 50),
              random.nextLong(Long.MAX_VALUE),
              null));
    }
    return LogBatch.of(Table.FLOWS, flows);
  }

  private LogBatch events(int count, String rule) {
    List<FirewallEvent> events = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      events.add(
          new FirewallEvent(
              START - random.nextLong(30 * MINUTE) + 10 * MINUTE,
              address(random.nextInt(300)),
              address(random.nextInt(300)),
              random.nextBoolean() ? null : random.nextInt(65_536),
              random.nextInt(65_536),
              random.nextInt(256),
              random.nextBoolean() ? "deny" : "drop",
              random.nextBoolean() ? null : rule + random.nextInt(5)));
    }
    return LogBatch.of(Table.FIREWALL, events);
  }

  private LogBatch blocklist() {
    List<BlockedNetwork> networks = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      IpAddress address = address(random.nextInt(300));
      networks.add(
          new BlockedNetwork(
              IpNetwork.holding(address, address.width() - random.nextInt(5)), null, null));
    }
    return LogBatch.of(Table.BLOCKLIST, networks);
  }

  private static IpAddress address(int number) {
    return number % 2 == 0
        ? IpAddress.ipv4(number / 2)
        : IpAddress.ipv6(-(number / 2 % 2), number / 4);
  }

  /** A withdrawal gives each store another. */
  private static Contribution withoutId(Contribution contribution) {
    Contribution.Builder rest = contribution.toBuilder();
    rest.getRowsBuilder().getSnapshotBuilder().clearSnapshot();
    return rest.build();
  }

  private static void append(List<LocalPact> pacts, LogBatch batch) throws IOException {
    for (LocalPact pact : pacts) {
      pact.store(0).append(batch);
    }
  }
}
