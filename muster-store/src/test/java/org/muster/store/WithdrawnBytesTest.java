package org.muster.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.muster.store.SampleRows.compact;
import static org.muster.store.SampleRows.count;

import com.google.common.primitives.Longs;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.StoreLimits;

/** Reads the store's files. The values are random, so that DuckDB cannot compress them. */
class WithdrawnBytesTest {
  private static final long HOUR = 3_600_000;

  @TempDir Path folder;
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasedAddressLeavesEveryFile(boolean restarts) throws Exception {
    // The greatest of all, so that the tables' statistics have it too.
    IpAddress erased = new IpAddress(6, -random.nextLong(1L << 40), -random.nextLong(1L << 40));
    IpAddress kept = anyAddress();
    SiteStore store = SiteStore.open(folder, "site");
    try {
      for (int hour = 0; hour < 4; hour++) {
        long time = hour * HOUR;
        store.append(events(time, 5_000));
        store.append(
            LogBatch.of(
                    Table.FIREWALL,
                    List.of(
                        event(time, erased, anyAddress()),
                        event(time + 1, anyAddress(), erased),
                        event(time + 2, kept, anyAddress())))
                .withRemarks(
                    List.of(
                        new HeldRecord(
                            HoldCause.POSSIBLY_CUT, "", "NAT=" + erased + " x", List.of()))));
        compact(store, 1);
      }
      store.retainFrom(2);
      assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
      assertThat(tracesOf(erased)).hasSize(3);

      assertThat(store.withdraw(Withdrawal.ofAddress(erased)).withdrawnRows()).isEqualTo(6);
      if (restarts) {
        // A running question stops the work halfway.
        SiteStore busy = store;
        try (Snapshot question = busy.pin()) {
          question.read(
              _ ->
                  assertThatCode(busy.reorganiser()::deleteHiddenRecords)
                      .doesNotThrowAnyException());
        }
        store.close();
        store = SiteStore.open(folder, "site");
      }
      assertThat(store.reorganiser().hasWithdrawnRowsOnDisk()).isTrue();
      assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();

      assertThat(store.reorganiser().hasWithdrawnRowsOnDisk()).isFalse();
      assertThat(tracesOf(erased)).isEmpty();
      assertThat(tracesOf(kept)).isNotEmpty();
    } finally {
      store.close();
    }
  }

  @Test
  void aWithdrawnBatchLeavesEveryFileOnceNoQuestionReadsIt() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site", new StoreLimits(64, 1, 0), List.of())) {
      LogBatch mistake = events(HOUR - 20_000, 60_000);
      store.append(events(HOUR - 10_000, 20_000));
      long sequence = store.append(mistake).sequence();
      store.append(events(3 * HOUR - 50_000, 20_000));
      compact(store, 1);
      Set<Long> values = new HashSet<>();
      mistake.rows().forEach(row -> values.add(((FirewallEvent) row).source().low()));

      try (Snapshot question = store.pin()) {
        store.withdraw(Withdrawal.ofBatches(List.of(sequence)));
        assertThat(store.reorganiser().deleteHiddenRecords()).isFalse();
        assertThat(count(question, Table.FIREWALL)).isEqualTo(100_000);
        assertThat(occurrences(values)).isGreaterThan(60_000);
      }
      assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();

      assertThat(occurrences(values)).isZero();
      assertThat(count(store, Table.FIREWALL)).isEqualTo(40_000);
    }
  }

  /**
   * The address's halves as numbers and in decimal, and its text, as far as the files have them.
   */
  private List<String> tracesOf(IpAddress address) throws IOException {
    String files = new String(allFiles(), ISO_8859_1);
    return Stream.of(
            stored(address.high()),
            stored(address.low()),
            Long.toUnsignedString(address.low()),
            address.toString())
        .filter(files::contains)
        .toList();
  }

  private static String stored(long value) {
    return new String(Longs.toByteArray(Long.reverseBytes(value)), ISO_8859_1);
  }

  private long occurrences(Set<Long> values) throws IOException {
    ByteBuffer files = ByteBuffer.wrap(allFiles()).order(ByteOrder.LITTLE_ENDIAN);
    return IntStream.rangeClosed(0, files.limit() - Long.BYTES)
        .filter(at -> values.contains(files.getLong(at)))
        .count();
  }

  private byte[] allFiles() throws IOException {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, all);
      }
    }
    return all.toByteArray();
  }

  private LogBatch events(long fromMillis, int count) {
    return LogBatch.of(
        Table.FIREWALL,
        IntStream.range(0, count)
            .mapToObj(i -> event(fromMillis + i, anyAddress(), anyAddress()))
            .toList());
  }

  private static FirewallEvent event(long millis, IpAddress source, IpAddress destination) {
    return new FirewallEvent(millis, source, destination, 1, 2, 6, "deny", null, null);
  }

  private IpAddress anyAddress() {
    return new IpAddress(6, random.nextLong(), random.nextLong());
  }
}
