package org.muster.sql.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.engine.LocalPact;
import org.muster.engine.SiteProfile;
import org.muster.store.Retention;
import org.muster.store.SiteStore;
import org.muster.store.batches.Withdrawal;
import org.muster.testkit.synthetic.Batch;
import org.muster.testkit.synthetic.BatchText;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SiteLogs;

/**
 * Three sites with the hunt's logs, and all that can happen to logs. The first two mask their
 * hosts, and the second is flooded. The first has odd rows from the start; the others get them only
 * later, so that the paths for tidy values are taken too.
 */
final class RoughLogs implements AutoCloseable {
  static final int SITES = 3;

  private static final long MINUTE = 60_000;

  /** Retention drops whole hours, and this one begins inside the questions' windows. */
  private static final long HOUR_START = 1_200_000 * 60 * MINUTE;

  private static final String HOST = "«1¦2¦3¦127¦128¦254¦255»";
  private static final String ADDRESS =
      """
      «0.0.0.0¦255.255.255.255¦127.255.255.255¦128.0.0.0¦::¦::1¦::ffff:45.0.0.1¦8000::¦::8000:0:0:%1$s\
      ¦ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff¦2001:db8:%1$s::%1$s¦2001:db8::%1$s:0:0:%1$s\
      ¦45.0.%1$s.%1$s¦45.0.0.1¦%1$s.%1$s.%1$s.%1$s¦OWN¦OWN»"""
          .formatted(HOST);
  private static final String PORT = "«¦0¦22¦443¦32767¦32768¦65535»";
  private static final String ENDS =
      String.join(
          ",", ADDRESS, ADDRESS, PORT, PORT, "«0¦1¦6¦6¦17¦255»", "«¦inbound¦outbound¦internal»");
  private static final String COUNT = "«0¦1¦255¦65536¦2147483647¦2147483648¦4294967295¦4294967296»";
  private static final String VAST = "«4611686018427387904¦9223372036854775807¦1099511627776»";

  final LogDesign design;
  final List<SiteProfile> profiles;
  final LocalPact pact;

  private final Random random;
  private final long[] nextBatch = new long[SITES];
  private long nowMillis = HOUR_START + 12 * MINUTE;

  RoughLogs(Path folder, Random random, int floodSources, long memoryBytes) throws IOException {
    this.random = random;
    design =
        new LogDesign(
            random.nextInt(1000), 0.05, nowMillis, 18, new LogDesign.TwoWay(1, floodSources));
    profiles = IntStream.range(0, SITES).mapToObj(this::profile).toList();
    pact = new LocalPact(folder, profiles, memoryBytes);
    for (int site = 0; site < SITES; site++) {
      Feeder.start(pact.store(site), design, profiles.get(site).site()).close();
      nextBatch[site] = pact.store(site).head().sequence() + 1;
    }
    addOddRows(0, COUNT);
  }

  Instant now() {
    return Instant.ofEpochMilli(nowMillis);
  }

  /** Lets some seconds pass, and stores their batches. */
  void grow() throws IOException {
    nowMillis += random.nextInt(15_000);
    for (int site = 0; site < SITES; site++) {
      SiteLogs logs = design.site(site);
      while (logs.dueMillis(logs.batch(nextBatch[site])) <= nowMillis) {
        Batch batch = logs.batch(nextBatch[site]++);
        append(site, batch.table(), BatchText.csv(logs, batch));
      }
    }
  }

  /** What may change a site's past. */
  enum Upset {
    LATE_ROWS,
    ADDRESS_WITHDRAWN,
    NEW_BLOCKLIST,
    BATCH_WITHDRAWN,
    RETENTION,
    VAST_COUNTS;

    /** Whether the snapshots from before it can still be replayed. */
    boolean keepsSnapshots() {
      return this == LATE_ROWS || this == NEW_BLOCKLIST || this == VAST_COUNTS;
    }
  }

  void upset(int site, Upset upset) throws IOException {
    SiteStore store = pact.store(site);
    switch (upset) {
      case LATE_ROWS -> addOddRows(site, COUNT);
      case ADDRESS_WITHDRAWN ->
          assertThat(
                  store.withdraw(Withdrawal.ofAddress(IpAddress.parse("45.0.0.1"))).withdrawnRows())
              .isPositive();
      case NEW_BLOCKLIST ->
          append(
              site,
              Table.BLOCKLIST,
              Template.fill(
                  """
                  network,reason
                  45.0.0.0/«8¦16¦24»,scanner
                  «64¦128¦192».0.0.0/«4¦7»,
                  255.255.255.255/32,bogon
                  «2000::/3¦2001:db8::/32¦8000::/1»,botnet
                  """,
                  random));
      case BATCH_WITHDRAWN -> {
        // Of any three neighbours, one is of flows. A withdrawal has a number too, but is final.
        long withdrawal = store.head().withdrawalSequence();
        store.withdraw(
            Withdrawal.ofBatches(
                LongStream.iterate(store.head().sequence() - random.nextInt(3), batch -> batch - 1)
                    .filter(batch -> batch != withdrawal)
                    .limit(3)
                    .sorted()
                    .boxed()
                    .toList()));
      }
      case RETENTION -> {
        new Retention(store, Duration.ZERO, OptionalLong.empty()).apply(HOUR_START);
        assertThat(store.head().retainedFromMillis()).isEqualTo(HOUR_START);
      }
      case VAST_COUNTS -> addOddRows(site, "«" + VAST + "¦" + COUNT + "»");
    }
  }

  @Override
  public void close() {
    pact.close();
  }

  /** Rows at the edges of each column's range, dated in any minute, some on its very edge. */
  private void addOddRows(int site, String bytes) throws IOException {
    String columns = "ts,src_ip,dst_ip,src_port,dst_port,proto,direction,";
    String flow =
        String.join(
            ",", ENDS, COUNT, bytes, "«¦0¦2147483647»,«¦0¦2¦18¦65535»,«¦true¦false»,«¦¦1¦1000»");
    append(
        site,
        Table.FLOWS,
        oddRows(site, columns + "packets,bytes,duration_ms,tcp_flags,reply,sampling", flow));
    append(
        site,
        Table.FIREWALL,
        oddRows(site, columns + "action,rule", ENDS + ",«allow¦deny¦drop¦reject»,«¦é😀¦1¦Rule»"));
  }

  private String oddRows(int site, String header, String row) {
    StringBuilder csv = new StringBuilder(header).append('\n');
    for (int i = 0; i < 400; i++) {
      long millis = nowMillis + MINUTE - random.nextLong(25 * MINUTE);
      long dated = i % 4 == 0 ? millis / MINUTE * MINUTE - random.nextInt(2) : millis;
      csv.append(Instant.ofEpochMilli(dated)).append(',');
      csv.append(Template.fill(row, random)).append('\n');
    }
    return csv.toString()
        .replace("OWN", design.site(site).networks().getFirst().address().toString());
  }

  private void append(int site, Table table, String csv) throws IOException {
    pact.store(site).appendCsv(table, new ByteArrayInputStream(csv.getBytes(UTF_8)), null);
  }

  private SiteProfile profile(int site) {
    String name = "site-%04d".formatted(site);
    return new SiteProfile(
        name,
        site == 0 ? "hospital" : "isp",
        site == 2 ? "us" : "eu",
        site == 2
            ? Pseudonyms.NONE
            : new Pseudonyms(name.getBytes(UTF_8), design.site(site).networks()));
  }
}
