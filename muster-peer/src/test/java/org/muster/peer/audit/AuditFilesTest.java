package org.muster.peer.audit;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.files.Commit;
import org.muster.core.files.FileSystemSync;
import org.muster.testkit.Syncs;

class AuditFilesTest {
  private static final long KEPT_BYTES = 1 << 20;

  @TempDir Path state;
  private final Random random = new Random(1);
  private AuditFiles files;
  private boolean isDiskFull;
  private Instant now = Instant.parse("2027-01-04T13:00:00Z");
  private Set<String> crowdedOut = Set.of();

  @BeforeEach
  void start() {
    files =
        new AuditFiles(
            state,
            file -> {
              if (isDiskFull && !file.getFileName().toString().contains("reserve")) {
                throw new IOException("No space left on device");
              }
              return OpenFiles.REAL_DISK.open(file);
            });
  }

  /** A loop of links stands for a lack of rights, which does not stop root. */
  @Test
  void aLogThatCannotBeLookedAtIsNotReadAsAnEmptyOne() throws IOException {
    assertThat(texts()).isEmpty();
    Files.createSymbolicLink(files.folder(), files.folder());

    assertThatIOException().isThrownBy(this::texts);
  }

  @Test
  void aFloodThatNothingStopsStaysWithinTheLimitAndDisplacesNoOtherSite() throws IOException {
    append("isp", "evidence");
    for (int second = 0; second < 2_000; second++) {
      now = now.plusSeconds(second % 100 == 0 ? 86_400 : 1);
      append("flooder", noise());
      assertThat(bytesOnDisk()).isLessThanOrEqualTo(KEPT_BYTES);
      if (second % 700 == 0) {
        start();
      }
    }
    assertThat(texts()).contains("evidence");
  }

  @Test
  void aSiteIsTurnedAwayRatherThanLoseItsLastThreeDays() throws IOException {
    append("isp", "other");
    append("flooder", "evidence");
    Instant began = now;
    while (crowdedOut.isEmpty()) {
      now = now.plus(Duration.ofMinutes(1));
      append("flooder", noise());
    }
    assertThat(crowdedOut).containsExactly("flooder");
    assertThat(texts()).contains("evidence");

    now = began.plus(Duration.ofDays(4));
    append("isp", "later");
    assertThat(crowdedOut).isEmpty();
    assertThat(texts()).contains("other", "later");
  }

  @Test
  void aLogThatFillsWithinAMonthIsReportedBeforeAnyoneIsTurnedAway() throws IOException {
    append("isp", "other");
    for (int entry = 0; entry < 2_000 && !files.isFillingTooFast(); entry++) {
      now = now.plus(Duration.ofMinutes(1));
      append("flooder", noise());
    }
    assertThat(files.isFillingTooFast()).isTrue();
    assertThat(bytesOnDisk()).isGreaterThan(KEPT_BYTES / 2);
    assertThat(crowdedOut).isEmpty();
  }

  @Test
  void aFullLogThatReachesBackForMonthsIsNotReported() throws IOException {
    for (int day = 0; day < 300; day++) {
      now = now.plus(Duration.ofDays(1));
      append("isp", noise());
      assertThat(files.isFillingTooFast()).isFalse();
    }
  }

  @Test
  void closedHoursAreCompressedAndAreReadInOrder() throws IOException {
    List<String> written = new ArrayList<>();
    for (int second = 0; second <= 3_600; second += 2) {
      now = now.plusSeconds(2);
      written.add("SELECT src_ip, sum(bytes) FROM flows WHERE dst_port = " + second);
      append("site-" + second % 3, written.getLast());
    }
    assertThat(texts()).isEqualTo(written);
    assertThat(bytesOnDisk()).isLessThan(30L * written.size());
  }

  @Test
  void anHourOfLongStatementsIsNotHeldInMemoryAtOnce() throws IOException {
    List<String> written = new ArrayList<>();
    for (int number = 0; number < 20; number++) {
      written.add(number + "x".repeat(1_000_000));
      appendOnly("isp", written.getLast());
    }
    written.add("appended when the first entry is read");

    List<String> read = new ArrayList<>();
    files.read(
        Instant.EPOCH,
        entry -> {
          if (read.isEmpty()) {
            assertThatNoException().isThrownBy(() -> appendOnly("isp", written.getLast()));
          }
          read.add(entry.asked().sql());
        });
    assertThat(read.stream().map(String::hashCode))
        .containsExactlyElementsOf(written.stream().map(String::hashCode).toList());
  }

  @Test
  void aFileOfAnEarlierReleaseIsKept() throws IOException {
    Files.createDirectories(files.folder());
    Files.writeString(
        files.folder().resolve("2027-01-04T11.jsonl"),
        """
        {"at":"2027-01-04T11:00:00Z","asked":{"site":"isp","analyst":"a","query":"00","issued_at_millis":1,"as_of_millis":1,"sql":"old"},"outcome":"released","work_millis":3,"release":{"snapshot":"ab","sequence":1,"bytes":9,"outputs":[]}}
        {"at":"2027-01-04T11:00:01Z","asked":{"si""");
    append("isp", "new");
    assertThat(texts()).containsExactly("old", "new");
  }

  @Test
  void closingAnHourKeepsLinesOfAnyLengthAndThoseAfterADamagedOne() throws IOException {
    List<String> written = new ArrayList<>();
    for (int length = 1; length < 6_000_000; length *= 3) {
      now = now.plusSeconds(1);
      written.add("é".repeat(length));
      appendOnly("site-" + length % 4, written.getLast());
    }
    List<String> lines = new ArrayList<>(Files.readAllLines(openFile()));
    lines.addAll(3, List.of("\0\0\0\0\0", " ", "[]", lines.getFirst().substring(0, 70)));
    Files.writeString(openFile(), String.join("\n", lines));

    start();
    files.tidy(1 << 30);

    assertThat(files.folder()).isDirectoryNotContaining("glob:**.jsonl");
    assertThat(texts().stream().map(String::hashCode))
        .containsExactlyElementsOf(written.stream().map(String::hashCode).toList());
  }

  @Test
  void everyAppendIsSyncedAndSoIsTheNameOfANewFile() throws IOException {
    files.tidy(KEPT_BYTES);
    List<Path> synced =
        Syncs.under(
            state,
            () -> {
              appendOnly("isp", "first");
              appendOnly("isp", "second");
            });
    assertThat(synced).containsExactly(openFile(), files.folder(), openFile());
  }

  @Test
  void aClosedHourIsSyncedWithItsName() throws IOException {
    append("isp", "first");
    append("college", "second");
    start();
    Path closing = files.folder().resolve("closing");
    assertThat(Syncs.under(state, () -> files.tidy(KEPT_BYTES)))
        .startsWith(
            closing.resolve("college.jsonl.gz"),
            closing.resolve("isp.jsonl.gz"),
            closing,
            files.folder());
  }

  /** The recorder does not see syncfs, which makes a fourth. */
  @Test
  void anHourOfManyAskersIsClosedWithAFewSyncs() throws IOException {
    assumeTrue(canSyncTogether(), "This file system has no syncfs that can be trusted");
    for (int asker = 0; asker < 50; asker++) {
      appendOnly("site-" + asker, "question " + asker);
    }
    files.tidy(KEPT_BYTES);
    start();

    assertThat(Syncs.under(state, () -> files.tidy(KEPT_BYTES))).hasSize(3);
    assertThat(texts()).hasSize(50);
  }

  private boolean canSyncTogether() throws IOException {
    try (FileSystemSync syncer = new FileSystemSync(state, 0)) {
      return syncer.trySyncTogether(List.of(state));
    }
  }

  @Test
  void linesWhoseSyncFailsMoveToTheReserve() throws IOException {
    append("isp", "before");
    Path open = openFile();
    long length = Files.size(open);
    now = now.plusSeconds(1);

    beginAppend("isp", "moved").ifSyncFails().run(new IOException("No space")).finishAlone();

    assertThat(open).hasSize(length);
    assertThat(texts()).containsExactly("before", "moved");
  }

  @Test
  void aFileIsNotClosedWhileItsLastLinesAwaitTheirSync() throws IOException {
    append("isp", "before");
    isDiskFull = true;
    now = now.plusSeconds(1);
    Commit intoReserve = beginAppend("isp", "once");
    isDiskFull = false;

    files.tidy(KEPT_BYTES);
    intoReserve.finishAlone();
    files.tidy(KEPT_BYTES);

    assertThat(texts()).containsExactly("before", "once");
  }

  @Test
  void aCrashBeforeTheOpenFileIsDeletedDoublesNothing() throws IOException {
    append("isp", "once");
    Path open = openFile();
    byte[] lines = Files.readAllBytes(open);
    start();
    files.tidy(KEPT_BYTES);
    Files.write(open, lines);
    assertThat(texts()).containsExactly("once");

    start();
    now = now.plusSeconds(1);
    append("isp", "later");
    assertThat(texts()).containsExactly("once", "later");
    assertThat(open).doesNotExist();
  }

  @Test
  void onAFullDiskEntriesGoIntoTheReserveUntilItIsUsedUp() throws IOException {
    List<String> written = new ArrayList<>(List.of("before"));
    append("isp", "before");
    long before = bytesOnDisk();
    isDiskFull = true;
    assertThatIOException()
        .isThrownBy(
            () -> {
              for (int entry = 0; entry < 100; entry++) {
                now = now.plus(Duration.ofMinutes(25));
                appendOnly("isp", "full " + entry);
                written.add("full " + entry);
                if (entry % 4 == 3) {
                  start();
                }
              }
            });
    assertThat(written).hasSizeGreaterThan(10);
    assertThat(bytesOnDisk()).isEqualTo(before);
    assertThat(texts()).isEqualTo(written);
    List<AuditEntry> lastHour = new ArrayList<>();
    files.read(now.minus(Duration.ofHours(1)), lastHour::add);
    assertThat(lastHour).hasSize(2);

    isDiskFull = false;
    append("isp", "room again");
    isDiskFull = true;
    now = now.plusSeconds(1);
    appendOnly("isp", "full again");
    written.addAll(List.of("room again", "full again"));
    assertThat(texts()).isEqualTo(written);
  }

  private Path openFile() throws IOException {
    try (Stream<Path> paths = Files.list(files.folder())) {
      return paths.filter(path -> path.toString().endsWith(".jsonl")).collect(onlyElement());
    }
  }

  private void append(String asker, String sql) throws IOException {
    appendOnly(asker, sql);
    crowdedOut = files.tidy(KEPT_BYTES);
  }

  private void appendOnly(String asker, String sql) throws IOException {
    beginAppend(asker, sql).finishAlone();
  }

  private Commit beginAppend(String asker, String sql) throws IOException {
    var asked = new AuditEntry.Asked(asker, "alice", "00", 0, 0, sql);
    var entry =
        new AuditEntry(
            now.toString(), asked, AuditEntry.Outcome.RELEASED, null, null, null, null, null);
    return files.append(List.of(entry));
  }

  /** A text that compresses badly. */
  private String noise() {
    byte[] bytes = new byte[1_000];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private List<String> texts() throws IOException {
    List<String> texts = new ArrayList<>();
    files.read(Instant.EPOCH, entry -> texts.add(entry.asked().sql()));
    return texts;
  }

  private long bytesOnDisk() throws IOException {
    try (Stream<Path> paths = Files.walk(state)) {
      return paths.filter(Files::isRegularFile).mapToLong(path -> path.toFile().length()).sum();
    }
  }
}
