package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.store.SampleRows.select;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.Database;
import org.muster.store.files.HotCopy;
import org.muster.store.reading.Head;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;
import org.muster.store.segments.StoredTables;
import org.muster.store.segments.Summary;

/**
 * Holds a store to a list of its true rows, through seeded histories of all that can happen to it.
 */
class StoreModelTest {
  private static final long HOUR = 3_600_000;
  private static final int HOSTS = 12;
  private static final int STEPS = 60;

  /** A flow's bytes are its number in the history. */
  private record Entry(Flow flow, long batch, String importId) {
    boolean names(IpAddress address) {
      return flow.source().equals(address) || flow.destination().equals(address);
    }
  }

  private record Pinned(Snapshot snapshot, List<Entry> rows, int held) {}

  @TempDir Path root;
  private final List<Entry> stored = new ArrayList<>();
  private final List<Entry> held = new ArrayList<>();
  private final List<Pinned> pinned = new ArrayList<>();
  private final Map<ByteString, List<Entry>> contentById = new HashMap<>();
  private final Random random = new Random();
  private Path folder;
  private SiteStore store;
  private long now = 10 * HOUR;
  private long mark;
  private int flows;

  /** More of them can be run with {@code -Dseeds=100}. */
  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 3));
  }

  @BeforeEach
  void open() throws IOException {
    folder = root.resolve("first");
    store = SiteStore.open(folder, "site");
  }

  @AfterEach
  void close() {
    pinned.forEach(each -> each.snapshot().close());
    pinned.clear();
    store.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everySnapshotHasExactlyItsRows(int seed) throws Exception {
    random.setSeed(seed);
    for (int step = 0; step < STEPS; step++) {
      takeAStep();
      try (Snapshot newest = store.pin()) {
        check(new Pinned(newest, stored, held.size()));
      }
      assertThat(contentById.computeIfAbsent(store.head().snapshot(), _ -> List.copyOf(stored)))
          .isEqualTo(stored);
      for (Pinned older : pinned) {
        check(older);
      }
    }
    crash();
    assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
    long inTables =
        store.read(
            reader ->
                Database.number(
                        reader.connection(),
                        "SELECT count(*) FROM "
                            + new TableReader(
                                    reader.connection(),
                                    store.head().with(Head.Cuts.NONE),
                                    List.of(),
                                    null)
                                .rows(Table.FLOWS))
                    .orElseThrow());
    assertThat(inTables).isEqualTo(stored.size());
  }

  private void takeAStep() throws IOException {
    switch (stored.isEmpty() ? -1 : random.nextInt(19)) {
      case 0 -> {
        long batch = anyStored().batch();
        withdraw(Withdrawal.ofBatches(List.of(batch)), entry -> entry.batch() == batch);
      }
      case 1 -> {
        String id = anyStored().importId();
        withdraw(Withdrawal.ofImport(id), entry -> entry.importId().equals(id));
      }
      case 2 -> {
        IpAddress address = anyHost();
        withdraw(Withdrawal.ofAddress(address), entry -> entry.names(address));
      }
      case 3 -> {
        long before = now - 3 * HOUR - random.nextLong(3 * HOUR);
        store.withdraw(new Withdrawal.Before(before));
        stored.removeIf(entry -> entry.flow().timeMillis() < before);
      }
      case 4 -> {
        mark = Math.max(mark, now - 4 * HOUR - random.nextLong(3 * HOUR));
        store.retainFrom(mark);
        store.dropDoubtsBefore(mark);
        stored.removeIf(this::isExpired);
        held.removeIf(this::isExpired);
      }
      case 5, 6 -> SampleRows.compact(store, 1);
      case 7, 8 -> store.reorganiser().deleteHiddenRecords();
      case 9, 10 -> pinOrRelease();
      case 11 -> crash();
      case 12 -> settle();
      default -> append();
    }
  }

  private void append() throws IOException {
    now += random.nextLong(HOUR / 2);
    long batch = store.head().sequence() + 1;
    String importId = "import-" + random.nextInt(6);
    List<Entry> rows =
        Stream.generate(() -> new Entry(anyFlow(), batch, importId))
            .limit(random.nextInt(60))
            .toList();
    Entry doubtful = new Entry(anyFlow(), batch, importId);
    store.append(
        LogBatch.of(Table.FLOWS, Lists.transform(rows, Entry::flow))
            .from(new Origin(importId, importId))
            .withRemarks(
                List.of(
                    new HeldRecord(HoldCause.POSSIBLY_CUT, "", "raw", List.of(doubtful.flow())))));
    stored.addAll(rows);
    stored.removeIf(this::isExpired);
    held.add(doubtful);
  }

  private void withdraw(Withdrawal withdrawal, Predicate<Entry> named) throws IOException {
    assertThat(store.withdraw(withdrawal).withdrawnRows())
        .isEqualTo(stored.stream().filter(named).count());
    stored.removeIf(named);
    held.removeIf(named);
  }

  private void settle() throws IOException {
    if (!held.isEmpty()) {
      String id = held.getFirst().importId();
      boolean stores = random.nextBoolean();
      long batch = store.settleHeld(new HeldSelection(id, null), stores).sequence();
      held.stream()
          .filter(entry -> stores && entry.importId().equals(id) && !isExpired(entry))
          .forEach(entry -> stored.add(new Entry(entry.flow(), batch, id)));
      held.removeIf(entry -> entry.importId().equals(id));
    }
  }

  private void pinOrRelease() throws IOException {
    if (random.nextInt(2) >= pinned.size()) {
      pinned.add(new Pinned(store.pin(), List.copyOf(stored), held.size()));
    } else {
      pinned.removeFirst().snapshot().close();
    }
  }

  /** Goes on from what a backup takes, which is also what a power cut leaves. */
  private void crash() throws IOException {
    Path copy = Files.createTempDirectory(root, "copy");
    HotCopy.take(folder, (name, content) -> Files.copy(content, copy.resolve(name)));
    Head before = store.head();
    close();
    folder = copy;
    store = SiteStore.open(folder, "site");
    assertThat(store.head()).isEqualTo(before);
    assertThat(store.hasLostLogs()).isFalse();
  }

  private void check(Pinned expected) throws SQLException {
    Snapshot snapshot = expected.snapshot();
    List<Flow> rows = Lists.transform(expected.rows(), Entry::flow);
    assertThat(select(snapshot, "bytes", Table.FLOWS).stream().map(Long::valueOf).sorted().toList())
        .isEqualTo(rows.stream().map(Flow::bytes).sorted().toList());
    assertThat(snapshot.head().oldestRecord())
        .isEqualTo(rows.stream().map(Flow::timeMillis).min(Long::compare));
    assertThat(snapshot.head().newestRecord())
        .isEqualTo(rows.stream().map(Flow::timeMillis).max(Long::compare));
    assertThat(snapshot.head().heldRecords()).isEqualTo(expected.held());
    IpAddress host = anyHost();
    Restriction ofHost =
        new Restriction(
            Period.ALWAYS,
            new Restriction.Addresses(
                StoredTables.equalsAddress("src_ip", host),
                StoredTables.equalsAddress("dst_ip", host)));
    snapshot.read(
        reader -> {
          assertThat(sum(reader, reader.totals(Table.FLOWS, Summary.BY_PORT, Restriction.NONE)))
              .isEqualTo(rows.stream().mapToLong(Flow::bytes).sum());
          assertThat(sum(reader, reader.rows(Table.FLOWS, ofHost)))
              .isEqualTo(sum(reader, reader.totals(Table.FLOWS, Summary.BY_SOURCE, ofHost)))
              .isEqualTo(
                  expected.rows().stream()
                      .filter(entry -> entry.names(host))
                      .mapToLong(entry -> entry.flow().bytes())
                      .sum());
        });
  }

  private static long sum(TableReader reader, String rows) throws SQLException {
    return Database.number(reader.connection(), "SELECT sum(bytes) FROM " + rows).orElse(0);
  }

  private boolean isExpired(Entry entry) {
    return entry.flow().timeMillis() < mark;
  }

  private Entry anyStored() {
    return stored.get(random.nextInt(stored.size()));
  }

  private Flow anyFlow() {
    return new Flow(
        now - random.nextLong(5 * HOUR), 5, anyHost(), anyHost(), 1, 443, 6, 1, ++flows, null);
  }

  private IpAddress anyHost() {
    return IpAddress.ipv4(0xc0000200 + random.nextInt(HOSTS));
  }
}
