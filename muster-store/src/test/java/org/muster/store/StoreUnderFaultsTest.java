package org.muster.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.store.database.Database;
import org.muster.store.database.StoreLimits;
import org.muster.store.errors.StoreException;
import org.muster.store.ledger.Receipt;

/** A store in a process of its own, which is killed, or whose writes the kernel refuses. */
@Timeout(120)
@SuppressWarnings("NullAway.Init") // Each test starts the writer in its own way.
class StoreUnderFaultsTest {
  @TempDir Path folder;
  private Process writer;
  private BufferedReader replies;
  private long acknowledged;

  /** Appends batch after batch, each until it is taken, and checks every snapshot meanwhile. */
  static final class Writer {
    private Writer() {}

    public static void main(String[] arguments) throws Exception {
      int rows = Integer.parseInt(arguments[1]);
      SiteStore store = SiteStore.open(Path.of(arguments[0]), "site");
      for (long next = store.head().sequence() + 1; ; ) {
        try {
          Receipt receipt = store.append(flows(next, rows).withKey("key " + next));
          System.out.println(receipt.sequence() == next++ ? receipt.sequence() : "wrong sequence");
        } catch (StoreException refused) {
          System.out.println("refused");
        }
        try (Snapshot snapshot = store.pin()) {
          if (count(snapshot, Table.FLOWS) != snapshot.covered().getSequence() * rows) {
            System.out.println("wrong rows");
          }
        }
      }
    }
  }

  @AfterEach
  void kill() throws InterruptedException {
    if (writer != null) {
      writer.toHandle().destroyForcibly();
      writer.waitFor();
    }
  }

  /** The smaller batches go to the batch log, and the larger straight to the database. */
  @ParameterizedTest
  @ValueSource(ints = {5_000, 17_000})
  void killsLoseNoAcknowledgedBatchAndTearNone(int rows) throws Exception {
    for (int round = 1; round <= 3; round++) {
      start(rows);
      awaitBatches(round * 17);
      assertThatThrownBy(() -> SiteStore.open(folder, "site")).hasMessageContaining("Another peer");
      killAndCheck(rows);
    }
  }

  /**
   * Small batches fail in the batch log or on their way to the write-ahead log, larger ones in that
   * log, in a checkpoint or in their own blocks.
   */
  @ParameterizedTest
  @CsvSource({
    "100, 300001",
    "1000, 3000001",
    "17000, 3000001",
    "40000, 20000000",
    "300000, 3000001"
  })
  void aFailingDiskAcknowledgesNothingAndTheStoreGoesOnAfterwards(int rows, String mostBytes)
      throws Exception {
    start(rows);
    awaitBatches(2);
    limitFileSize(mostBytes);
    for (int refusals = 0; refusals < 3; ) {
      refusals += nextReply() ? 0 : 1;
    }
    limitFileSize("unlimited");
    awaitBatches(3);
    killAndCheck(rows);
  }

  @Test
  void aNearlyFullDiskRefusesBatchesButStillServesQueriesAndRepeats() throws Exception {
    Receipt first;
    try (SiteStore store = SiteStore.open(folder, "site")) {
      first = store.append(flows(0, 10).withKey("first"));
    }
    try (SiteStore store =
        SiteStore.open(folder, "site", new StoreLimits(64, 1, Long.MAX_VALUE), List.of())) {
      assertThatThrownBy(() -> store.append(flows(10, 10))).hasMessageContaining("is full");
      assertThat(store.append(flows(0, 10).withKey("first"))).isEqualTo(first);
      assertThat(count(store, Table.FLOWS)).isEqualTo(10);
    }
  }

  private void start(int rows) throws IOException {
    writer =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + folder,
                "-cp",
                System.getProperty("java.class.path"),
                Writer.class.getName(),
                folder.toString(),
                Integer.toString(rows))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    replies = writer.inputReader(UTF_8);
  }

  private void limitFileSize(String bytes) throws Exception {
    Process limit =
        new ProcessBuilder("prlimit", "--pid=" + writer.pid(), "--fsize=" + bytes + ":").start();
    assertThat(limit.waitFor()).isZero();
  }

  private void awaitBatches(int count) throws IOException {
    for (int taken = 0; taken < count; ) {
      taken += nextReply() ? 1 : 0;
    }
  }

  private boolean nextReply() throws IOException {
    return note(Objects.requireNonNull(replies.readLine(), "the writer died"));
  }

  private boolean note(String reply) {
    assertThat(reply).matches("refused|[0-9]+");
    if (reply.equals("refused")) {
      return false;
    }
    acknowledged = Long.parseLong(reply);
    return true;
  }

  private void killAndCheck(int rows) throws Exception {
    kill();
    replies.lines().forEach(this::note);
    try (SiteStore store = SiteStore.open(folder, "site")) {
      long sequence = store.head().sequence();
      assertThat(sequence).isBetween(acknowledged, acknowledged + 1);
      store.emptyBatchLog();
      try (Snapshot snapshot = store.pin()) {
        assertThat(Database.number(snapshot.connection(), "SELECT count(*) FROM flows"))
            .hasValue(sequence * rows);
      }
    }
  }
}
