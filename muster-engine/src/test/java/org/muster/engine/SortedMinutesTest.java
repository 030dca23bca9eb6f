package org.muster.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.schema.IpAddress;
import org.muster.engine.rows.Fallback;
import org.muster.sql.Planner;
import org.muster.sql.fuzz.Template;
import org.muster.store.Retention;
import org.muster.store.batches.Withdrawal;

/**
 * Logs that are dense enough to be sealed and rolled up grow for many minutes, and are asked what a
 * roll-up can answer and what it just cannot. A site with no memory must send the same bytes.
 */
class SortedMinutesTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR_START = 1_200_000 * 60 * MINUTE;

  private static final String FEW_VALUES = "«6¦6¦17»,«¦inbound¦outbound»,«¦true¦false»,«¦1000»";
  private static final String WINDOW =
      "ts «>¦>=» «now()¦date_trunc('minute', now())¦date_trunc('second', now())» - INTERVAL '«3¦9¦14» minutes'"
          + "«¦¦ AND ts «<¦<=» date_trunc('minute', now()) - INTERVAL '«60000¦60001¦60002¦75000» milliseconds'»";
  private static final String FILTER =
      """
      «true¦true¦direction = 'inbound'¦NOT coalesce(reply, src_port < dst_port, false)¦proto <> 6¦reply IS NOT TRUE\
      ¦«NOT ¦»src_ip IN ('45.0.0.3', '45.0.1.7', '2001:db8::5', '9.9.9.9')¦«NOT ¦»src_ip <<= '45.0.1.0/24'\
      ¦subnet(src_ip, «24¦23») «=¦<>» '45.0.0.0/24'¦family(src_ip) = 6¦'45.0.0.3' IN (src_ip, dst_ip)\
      ¦dst_port «NOT ¦»IN (22, 443, 65535)¦(proto = 17 OR dst_port = 22 OR dst_port IS NULL)¦bytes «>¦<» «500¦70000»\
      ¦tcp_flags & 2 = 2¦dst_port = 22 AND packets = «1¦2»¦bytes > 70000¦«NOT ¦»EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND f.src_ip <<= b.network)»""";
  private static final String KEYS =
      """
      «src_ip,¦src_ip,¦¦direction,¦src_ip, proto,¦subnet(src_ip, 24),¦tcp_flags,¦dst_port,¦dst_ip,\
      ¦«src_ip, ¦¦»time_bucket(INTERVAL '«1500 milliseconds¦7 seconds¦1 minute¦2 minutes¦5 minutes»', ts),»""";
  private static final String MEASURE =
      """
      «count(*)¦count(«reply¦bytes¦dst_port»)¦sum(«bytes¦packets¦proto¦sampling¦bytes + 1¦bytes + packets¦bytes * packets»)\
      ¦sum(bytes * coalesce(sampling, 1))¦sum(CASE WHEN reply THEN bytes ELSE «0¦1» END)¦«min¦max»(«ts¦ts¦bytes¦proto»)»\
      «¦¦ FILTER (WHERE «proto = 6¦ts < now() - INTERVAL '2 minutes'¦bytes > 100»)»""";

  private final Random random = new Random(Long.getLong("seed", 1));
  private long now = HOUR_START - 2 * MINUTE;

  @AutoClose LocalPact inMemory;
  @AutoClose LocalPact inDuckDb;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    inMemory = new LocalPact(directory.resolve("memory"), 1);
    inDuckDb = new LocalPact(directory.resolve("duckdb"), 1, 0);
    appendFlows(12 * MINUTE, 48_000);
  }

  @Test
  void everyContributionIsThatOfTheStore() throws IOException {
    for (int round = 0; round < 30; round++) {
      now += 20_000 + random.nextInt(1000);
      inMemory.advance(Duration.ofSeconds(40));
      appendFlows(21_000, 1500);
      if (round % 4 == 0) {
        appendFlows(round % 8 == 0 ? 12 * MINUTE : 2 * MINUTE, round % 8 == 0 ? 300 : 5000);
        append(
            Table.BLOCKLIST,
            Template.fill("network\n45.0.«0¦1».«0¦8»/29\n2001:db8::/«126¦32»\n", random));
      }
      for (LocalPact pact : List.of(inMemory, inDuckDb)) {
        if (round == 10) {
          pact.store(0).withdraw(Withdrawal.ofAddress(IpAddress.parse("45.0.1.7")));
        } else if (round == 25) {
          new Retention(pact.store(0), Duration.ZERO, OptionalLong.empty()).apply(HOUR_START);
        }
      }
      for (int question = 0; question < 14; question++) {
        String keys = Template.fill(KEYS, random);
        String sql =
            Template.fill(
                "SELECT %s %s, %2$s FROM flows f WHERE %s AND %s GROUP BY %1$s ()"
                    .formatted(keys, MEASURE, WINDOW, FILTER),
                random);
        assertAgreed(sql, round);
      }
      assertAgreed("SELECT count(*) FROM flows WHERE ts > now() - INTERVAL '14 minutes'", round);
    }
    assertThat(Fallback.Reason.values())
        .allMatch(reason -> inMemory.engine(0).planCounts().fallbacks(reason) == 0);
  }

  @Test
  void truthsAndTextsAreTestedAsTheirStoredNumbers() {
    String test =
        """
        «NOT ¦»(«direction «=¦<>¦<¦IS DISTINCT FROM» '«inbound¦outbound¦nowhere»'¦direction «NOT ¦»IN ('internal', 'outbound')\
        ¦«direction¦reply» IS NULL¦reply¦reply IS «NOT ¦»«TRUE¦FALSE»¦coalesce(reply, proto = 6)¦reply = false»)""";
    for (int question = 0; question < 80; question++) {
      assertAgreed(
          Template.fill(
              "SELECT count(*), max(bytes) FROM flows WHERE %s AND (%s «AND¦OR» %2$s)"
                  .formatted(WINDOW, test),
              random),
          0);
    }
  }

  @Test
  void aMinuteWhoseSumsWouldOverflowIsNotRolledUp() throws IOException {
    String huge =
        "%s,45.0.0.3,45.0.0.4,1,22,1,%d,2,6,inbound,false\n"
            .formatted(Instant.ofEpochMilli(now - 5 * MINUTE + 1), 1L << 62);
    append(
        Table.FLOWS,
        "ts,src_ip,dst_ip,src_port,dst_port,packets,bytes,tcp_flags,proto,direction,reply\n"
            + huge.repeat(3));

    assertAgreed(
        "SELECT src_ip, sum(bytes) FROM flows WHERE ts > now() - INTERVAL '14 minutes' GROUP BY 1",
        0);
  }

  @Test
  void aSnapshotOutlastsTheSealingOfItsMinute() throws IOException {
    Query query =
        query(
            "SELECT src_ip, count(*), max(ts) FROM flows WHERE ts > now() - INTERVAL '9 minutes' GROUP BY 1");
    List<Contribution.Rows> earlier = new ArrayList<>();
    for (int batch = 0; batch < 14; batch++) {
      now += 15_000;
      appendFlows(15_000, 2500);
      earlier.add(inMemory.contribute(0, query).getRows());
    }
    assertThat(inMemory.engine(0).planCounts().fallbacks(Fallback.Reason.ROWS_ON_DISK)).isZero();
    for (Contribution.Rows rows : earlier) {
      assertThat(
              LocalPact.<Contribution.Rows>value(
                  done -> inMemory.engine(0).replay(query, rows.getSnapshot(), done)))
          .isEqualTo(rows);
    }
  }

  @Test
  void questionsAndBatchesThatComeDuringALoadNeverReadTheStore() throws IOException {
    for (int batch = 0; batch < 3; batch++) {
      appendFlows(batch == 0 ? 2 * MINUTE : 80 * MINUTE, batch == 0 ? 120_000 : 50_000);
    }
    String count = "SELECT count(*) FROM flows WHERE ts > now() - INTERVAL '%d minutes'";
    Query brief = query(count.formatted(13));
    Query whole = query(count.formatted(85));
    inMemory.contribute(0, brief);
    CompletableFuture<Contribution> loading = new CompletableFuture<>();
    var _ = inMemory.engine(0).contribute(whole, () -> {}, loading::complete);
    while (!loading.isDone()) {
      appendFlows(80 * MINUTE, 10);
      assertThat(inMemory.contribute(0, brief)).isEqualTo(inDuckDb.contribute(0, brief));
    }
    Contribution.Rows loaded = loading.join().getRows();
    assertThat(
            LocalPact.<Contribution.Rows>value(
                done -> inDuckDb.engine(0).replay(whole, loaded.getSnapshot(), done)))
        .isEqualTo(loaded);
    assertThat(inMemory.contribute(0, whole)).isEqualTo(inDuckDb.contribute(0, whole));
    assertThat(inMemory.engine(0).planCounts().fallbacks(Fallback.Reason.ROWS_ON_DISK)).isZero();
  }

  /**
   * Each alternative takes a table for each minute, which together would be hundreds of megabytes.
   */
  @Test
  void aConditionThatNeedsTooMuchMemoryIsLeftToDuckDb() {
    String alternatives =
        IntStream.range(0, 400)
            .mapToObj(n -> "(dst_port IN (22, %d) OR src_port = %1$d)".formatted(n + 24))
            .collect(Collectors.joining(" AND "));
    Query query =
        query(
            "SELECT count(*) FROM flows WHERE ts > now() - INTERVAL '14 minutes' AND "
                + alternatives);
    assertThat(inMemory.contribute(0, query))
        .isEqualTo(inDuckDb.contribute(0, query))
        .matches(Contribution::hasRows);
    assertThat(inMemory.engine(0).planCounts().fallbacks(Fallback.Reason.HEAP_FULL)).isPositive();
  }

  private void assertAgreed(String sql, int round) {
    Query query = query(sql);
    Contribution expected = inDuckDb.contribute(0, query);
    assertThat(expected.hasRows()).as(sql).isTrue();
    assertThat(inMemory.contribute(0, query).getRows().getBundle())
        .as("round %d: %s", round, sql)
        .isEqualTo(expected.getRows().getBundle());
  }

  private Query query(String sql) {
    return Query.newBuilder().setPlan(new Planner().plan(sql, Instant.ofEpochMilli(now))).build();
  }

  /**
   * In one minute of seven the flags have too many values to be a key of its roll-ups. In another
   * they follow from the source, so that it rolls up by source but not by second.
   */
  private void appendFlows(long spanMillis, int count) throws IOException {
    StringBuilder csv =
        new StringBuilder(
            "ts,src_ip,dst_ip,src_port,dst_port,packets,bytes,tcp_flags,proto,direction,reply,sampling\n");
    for (int row = 0; row < count; row++) {
      long millis = now - random.nextLong(spanMillis);
      millis -= row % 25 == 0 ? millis % MINUTE + row % 2 : row % 5 == 0 ? millis % 1000 : 0;
      int host = millis / MINUTE % 7 == 3 ? random.nextInt(50) : -1;
      csv.append(
              Joiner.on(',')
                  .join(
                      Instant.ofEpochMilli(millis),
                      host >= 0 ? "45.0.0." + host : address(),
                      address(),
                      random.nextInt(1000),
                      Template.fill("«¦1¦22¦443¦65535»", random),
                      random.nextInt(9),
                      random.nextInt(row % 100 == 0 ? 1 << 20 : 1000),
                      host >= 0 ? host : random.nextInt(millis / MINUTE % 7 == 0 ? 200 : 1) + 2,
                      host < 0 && row % 3 == 0
                          ? Template.fill(FEW_VALUES, random)
                          : "6,inbound,false,"))
          .append('\n');
    }
    append(Table.FLOWS, csv.toString());
  }

  /** Some are new, and so change the codes of the others. */
  private String address() {
    return switch (random.nextInt(30)) {
      case 0 -> "%d.0.0.%d".formatted(random.nextInt(1, 200), random.nextInt(256));
      case 1, 2, 3 -> "2001:db8::" + random.nextInt(8);
      default -> "45.0.%d.%d".formatted(random.nextInt(2), random.nextInt(12));
    };
  }

  private void append(Table table, String csv) throws IOException {
    for (LocalPact pact : List.of(inMemory, inDuckDb)) {
      pact.store(0).appendCsv(table, new ByteArrayInputStream(csv.getBytes(UTF_8)), null);
    }
  }
}
