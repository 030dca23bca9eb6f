package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.store.SampleRows.select;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.StoreLimits;
import org.muster.store.errors.StoreException;
import org.muster.store.files.HotCopy;
import org.muster.store.files.StoreFolder;
import org.muster.store.segments.Period;

/**
 * Takes a store through seeded histories of upkeep, removals, full disks, damage and restores. Each
 * table must have its true rows, or a gap over those that it lacks. The test plays the witnesses.
 */
class LossHistoriesTest {
  private static final int STEPS = 40;
  private static final int HOSTS = 6;
  private static final long HOUR = 3_600_000;
  private static final StoreLimits FULL_DISK = new StoreLimits(512, 1, Long.MAX_VALUE);

  /** A row is known by its time. A batch's number holds only until the next loss. */
  private record Row(Table table, long millis, int host, long batch) {}

  @TempDir Path root;
  private final Random random = new Random();
  private final List<Row> rows = new ArrayList<>();
  private final List<Losses.Loss> losses = new ArrayList<>();
  private final List<Path> backups = new ArrayList<>();
  private List<String> list = List.of();
  private int lists;
  private long now = HOUR;
  private long lastLossMillis;
  private Path folder;
  private SiteStore store;

  /** More of them can be run with {@code -Dseeds=100}. */
  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 4));
  }

  @BeforeEach
  void start() throws IOException {
    folder = root.resolve("first");
    store = SiteStore.open(folder, "site");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyTableHasItsTrueRowsOrAGapOverTheDifference(int seed) throws Exception {
    random.setSeed(seed);
    store.close();
    open(StoreLimits.DEFAULT);
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(16)) {
        case 0, 1 -> replaceList();
        case 2, 3 -> remove();
        case 4, 5 -> tidy();
        case 6, 7 -> backups.add(copyOf(folder));
        case 8 -> restore();
        case 9 -> damage();
        case 10 -> fillTheDisk();
        default -> append();
      }
      check();
    }
  }

  private void append() throws StoreException {
    Table table = random.nextBoolean() ? Table.FLOWS : Table.FIREWALL;
    boolean isFlow = table == Table.FLOWS;
    StringBuilder csv =
        new StringBuilder("ts,src_ip,dst_ip,proto," + (isFlow ? "packets,bytes\n" : "action\n"));
    for (int count = 1 + random.nextInt(30); count > 0; count--) {
      now += 1 + random.nextLong(HOUR / 10);
      Row row = new Row(table, now, random.nextInt(HOSTS), store.head().sequence() + 1);
      rows.add(row);
      csv.append(
          "%s,%s,::1,6,%s\n"
              .formatted(Instant.ofEpochMilli(now), address(row.host()), isFlow ? "1,1" : "deny"));
    }
    store.append(
        LogBatch.ofCsv(table, ByteSource.wrap(csv.toString().getBytes(StandardCharsets.UTF_8))));
  }

  private void replaceList() throws StoreException {
    list = List.of(Integer.toString(32 + ++lists));
    store.append(SampleRows.blocklist("2000::/" + list.getFirst()));
  }

  private void remove() throws StoreException {
    Row last = rows.isEmpty() ? null : rows.getLast();
    if (last != null && last.millis() > lastLossMillis && random.nextBoolean()) {
      store.withdraw(Withdrawal.ofBatches(List.of(last.batch())));
      rows.removeIf(row -> row.millis() > lastLossMillis && row.batch() == last.batch());
    } else {
      int host = random.nextInt(HOSTS);
      store.withdraw(Withdrawal.ofAddress(address(host)));
      rows.removeIf(row -> row.host() == host);
      // An erasure spares the batches of later milliseconds.
      long erasedAt = System.currentTimeMillis();
      while (System.currentTimeMillis() == erasedAt) {
        Thread.onSpinWait();
      }
    }
  }

  /** The logs never come near the limit, so it may cost none. */
  private void tidy() throws StoreException {
    new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(16 << 20)).applySizeLimit();
    SampleRows.compact(store, 1);
    store.scrub(Long.MAX_VALUE);
    assertThat(store.trouble()).isEmpty();
  }

  private void fillTheDisk() throws IOException {
    store.close();
    open(FULL_DISK);
    assertThatThrownBy(() -> store.append(SampleRows.flows(0, 1))).hasMessageContaining("is full");
    remove();
    store.close();
    open(StoreLimits.DEFAULT);
  }

  private void restore() throws IOException {
    if (!backups.isEmpty()) {
      store.close();
      folder = copyOf(backups.get(random.nextInt(backups.size())));
      open(StoreLimits.DEFAULT);
      acceptLoss();
    }
  }

  /** A crash leaves a page of zeros in one of the files. The store must notice what that costs. */
  private void damage() throws IOException {
    Path damaged = copyOf(folder);
    List<String> names =
        List.of(StoreFolder.BATCH_LOG, StoreFolder.WRITE_AHEAD_LOG, StoreFolder.DATABASE);
    Path file = damaged.resolve(names.get(random.nextInt(names.size())));
    if (file.toFile().length() == 0) {
      return;
    }
    byte[] bytes = Files.readAllBytes(file);
    int page = random.nextInt(bytes.length) / 4_096 * 4_096;
    Arrays.fill(bytes, page, Math.min(bytes.length, page + 4_096), (byte) 0);
    Files.write(file, bytes);
    try (SiteStore tried = SiteStore.open(damaged, "site")) {
      tried.readEverything();
    } catch (StoreException refused) {
      return;
    }
    store.close();
    folder = damaged;
    open(StoreLimits.DEFAULT);
    if (store.hasLostLogs()) {
      acceptLoss();
    }
  }

  private void acceptLoss() throws StoreException {
    lastLossMillis = now;
    // The later numbers are used again.
    long last = store.withdrawals().sequenceAtOpening();
    losses.clear();
    losses.add(new Losses.Loss(new Gap(null, 0, now, GapCause.LOST_LOGS, null), last, true));
    store.acceptLoss();
  }

  private void open(StoreLimits limits) throws IOException {
    store = SiteStore.open(folder, "site", limits, List.of());
    store.withdrawals().open(root.resolve("withdrawals"));
    store.losses().show(() -> losses);
  }

  private Path copyOf(Path original) throws IOException {
    Path copy = Files.createTempDirectory(root, "copy");
    HotCopy.take(original, (name, content) -> Files.copy(content, copy.resolve(name)));
    return copy;
  }

  private void check() throws StoreException, SQLException {
    try (Snapshot snapshot = store.pin()) {
      for (Table table : List.of(Table.FLOWS, Table.FIREWALL)) {
        List<Long> found =
            select(snapshot, "epoch_ms(ts)", table).stream().map(Long::valueOf).toList();
        List<Long> delivered =
            rows.stream().filter(row -> row.table() == table).map(Row::millis).toList();
        List<CoveredSite.Gap> gaps = gapsOf(snapshot, table);
        assertThat(found).doesNotHaveDuplicates().isSubsetOf(delivered);
        assertThat(delivered)
            .allMatch(
                millis ->
                    found.contains(millis)
                        || gaps.stream()
                            .anyMatch(
                                gap ->
                                    gap.getFromMillis() <= millis && millis <= gap.getToMillis()));
        assertThat(gaps).hasSameSizeAs(losses);
      }
      boolean isNewerThanAnyLoss =
          losses.stream().allMatch(loss -> snapshot.head().blocklistSequence() > loss.lastBatch());
      assertThat(gapsOf(snapshot, Table.BLOCKLIST).isEmpty()).isEqualTo(isNewerThanAnyLoss);
      if (isNewerThanAnyLoss) {
        assertThat(select(snapshot, "network_bits", Table.BLOCKLIST)).isEqualTo(list);
      }
    }
  }

  private static List<CoveredSite.Gap> gapsOf(Snapshot snapshot, Table table) throws SQLException {
    return snapshot.covered(() -> Map.of(table, Period.ALWAYS)).getGapsList();
  }

  private static IpAddress address(int host) {
    return IpAddress.ipv4(0xc0000200 + host);
  }
}
