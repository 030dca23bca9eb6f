package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;
import static org.muster.ingest.FirewallLog.gapsAt;
import static org.muster.ingest.FirewallLog.held;
import static org.muster.ingest.FirewallLog.storeHeld;

import com.google.protobuf.ByteString;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.ingest.Findings;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.LocalSite;
import org.muster.ingest.SenderSettings;
import org.muster.ingest.SenderSettings.LateLines;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Withdrawal;
import org.muster.store.segments.Period;

/** Each line is stored once, whatever is done to its file. A line's number is its source port. */
@Timeout(120)
class ChangedFilesTest {
  @TempDir Path top;
  private final AtomicLong nanos = new AtomicLong();
  private boolean getsLeases = true;
  private final SourceIndex followed =
      new SourceIndex(
          () -> System.nanoTime() + nanos.get(),
          file -> getsLeases ? LinuxFiles.writersOf(file) : LinuxFiles.Writers.UNKNOWN);
  private SourceStatus status = new SourceStatus("test");
  private LineOptions options = Findings.OPTIONS;
  private String host = "gate";
  private Path live;
  private SiteStore store;
  private FileFollower follower;
  private int written;
  private long fileMillis;

  @BeforeEach
  void start() throws IOException {
    live = Files.createDirectory(top.resolve("current")).resolve("fw.log");
    store = SiteStore.open(top.resolve("store"), "site");
    follower = follower(live, LogFormat.NETFILTER);
  }

  @AfterEach
  void stop() throws IOException {
    follower.close();
    store.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1_000})
  void aFileIsReplacedByALongerCopy(int lines) throws Exception {
    write(lines);
    for (int turn = 0; turn < 3; turn++) {
      assertEachLineOnce();
      written += 10;
      Files.move(
          Files.writeString(top.resolve("draft"), lines(0, written)), live, REPLACE_EXISTING);
    }
    assertEachLineOnce();
  }

  @Test
  void anImportIsNotUndoneWhileAFollowerReliesOnItsLines() throws Exception {
    Importer importer = new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {});
    write(50);
    importer.read(live, options);
    write(10);
    drain();
    assertThatThrownBy(() -> store.withdraw(Withdrawal.ofImport(importer.id())))
        .hasMessageContainingAll("Nothing was undone", "--with-shared");
    assertEachLineOnce();

    store.withdraw(new Withdrawal.OfImport(importer.id(), true));
    assertStored(IntStream.range(50, 60));
    importFile(live);
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "imported first: {0}")
  @ValueSource(booleans = {true, false})
  void norIsAnImportThatHasReplacedAFollowersLines(boolean imported) throws Exception {
    dated(Files.writeString(live, lines(0, 50).replaceAll("(?m)^\\S+T(\\S+)Z", "Jan  3 $1")));
    if (imported) {
      importFile(live);
    }
    drain();
    Importer replacement =
        LocalSite.replacing(
            new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {}),
            new LineOptions(options.clock().withZone(ZoneId.of("Asia/Tokyo")), null),
            live);
    assertThat(replacement.withdrawnRows()).isEqualTo(50);
    assertThatThrownBy(() -> store.withdraw(Withdrawal.ofImport(replacement.id())))
        .hasMessageContaining("Nothing was undone");
    assertStored(IntStream.range(0, 50));
  }

  @ParameterizedTest
  @CsvSource({"2, restart", "0, copy", "2, copy", "2, rename", "1, truncate"})
  void aWithdrawnBatchIsNotReadAgain(int part, String change) throws Exception {
    List<Long> batches = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      write(50);
      drain();
      batches.add(
          store.batches(Long.MAX_VALUE, 9, null).stream()
              .filter(batch -> batch.rows() > 0)
              .findFirst()
              .orElseThrow()
              .sequence());
    }
    store.withdraw(Withdrawal.ofBatches(List.of(batches.get(part))));
    restart();
    Path rotated = live.resolveSibling("fw.log.1");
    switch (change) {
      case "copy" -> Files.move(Files.copy(live, top.resolve("draft")), live, REPLACE_EXISTING);
      case "rename" -> Files.move(live, rotated);
      case "truncate" -> {
        Files.copy(live, rotated);
        Files.writeString(live, "");
      }
      default -> {}
    }
    write(10);
    drain();

    assertThat(FirewallLog.stored(store))
        .isEqualTo(IntStream.range(0, 160).filter(line -> line / 50 != part).boxed().toList());
    assertThat(FirewallLog.held(store)).isZero();
  }

  @Test
  void aCopyIsWrittenOverTheFileBitByBit() throws Exception {
    write(1_000);
    assertEachLineOnce();
    written += 10;
    String copy = lines(0, written);
    for (int length = 0; length < copy.length(); length = 3 * length + 10) {
      Files.writeString(live, copy.substring(0, length));
      drain();
    }
    Files.writeString(live, copy);
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "{0} lines are kept, and {1} more are written before the start")
  @CsvSource({"995, 0", "995, 50", "700, 0", "700, 900", "2, 50"})
  void aFileLosesItsEnd(int kept, int refilled) throws Exception {
    write(1_000);
    assertEachLineOnce();
    restart();
    Files.writeString(live, lines(0, kept));
    write(refilled);
    drain();
    write(2);
    drain();
    restart();
    assertEachLineOnce();
  }

  @Test
  void aFileIsCutAndRefilledBetweenTwoLooks() throws Exception {
    write(100);
    assertEachLineOnce();
    Files.writeString(live, lines(0, 95));
    write(50);
    assertEachLineOnce();
  }

  @Test
  void aFileLosesItsBeginning() throws Exception {
    write(100);
    assertEachLineOnce();
    Files.writeString(live, lines(60, 100));
    write(5);
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "a new file takes its place: {0}, the peer is down: {1}")
  @CsvSource({"false, false", "true, false", "true, true"})
  void aFileThatLostItsBeginningIsKnownFromThenOn(boolean replaced, boolean down) throws Exception {
    write(100);
    assertEachLineOnce();
    if (down) {
      restart();
    }
    if (replaced) {
      Files.delete(live);
    }
    Files.writeString(live, lines(60, 100));
    write(5);
    assertEachLineOnce();
    importFile(live);
    compress(rotate("fw.log.1"));
    write(5);
    assertEachLineOnce();
  }

  @Test
  void aFileIsShortenedToLinesThatAllHaveOneTime() throws Exception {
    String time = Instant.ofEpochSecond(1_799_000_060).toString();
    String burst = lines(60, 100).replaceAll("(?m)^\\S+", time);
    Files.writeString(live, lines(0, 60) + burst);
    written = 100;
    assertEachLineOnce();
    Files.delete(live);
    Files.writeString(live, burst);
    write(5);
    drain();
    assertStored(IntStream.range(0, written));
    assertThat(held(store)).isEqualTo(40);
  }

  @ParameterizedTest(name = "{0} lines, the peer is down: {1}")
  @CsvSource({"1, false", "2, true", "900, false"})
  void aFileIsShortenedToTheEndOfABurst(int lines, boolean down) throws Exception {
    shortenABurst(lines, false, down);
    assertStored(IntStream.range(0, written));
    assertThat(held(store)).isEqualTo(lines);
  }

  @ParameterizedTest(name = "{0} lines, the peer is down: {1}")
  @CsvSource({"1, false", "3, false", "300, true", "900, true"})
  void theEndOfABurstIsRetriedAfterARotation(int lines, boolean down) throws Exception {
    shortenABurst(lines, true, down);
    assertStored(
        IntStream.concat(IntStream.range(0, written), IntStream.range(2_000 - lines, 2_000))
            .sorted());
    assertThat(held(store)).isZero();
    assertThat(gapsAt(store, 0)).containsExactly("possibly_repeated");
    assertThat(gapsAt(store, 1)).isEmpty();
  }

  @ParameterizedTest(name = "{0} lines, the peer is down: {1}")
  @CsvSource({"3, true", "301, false", "1999, false"})
  void aLastSecondThatIsCopiedAtOnceIntoTheNextFileIsInDoubt(int lines, boolean down)
      throws Exception {
    shortenABurst(lines, true, down);
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(written + lines);
    try (Snapshot snapshot = store.pin()) {
      assertThat(snapshot.covered(() -> Map.of(Table.FIREWALL, Period.ALWAYS)).getGapsList())
          .extracting(CoveredSite.Gap::getCause, CoveredSite.Gap::getRecords)
          .containsExactly(tuple("possibly_repeated", (long) lines));
    }
  }

  @Test
  void aLastSecondThatIsLeftInPlaceAtOnceDuringAStopIsInDoubt() throws Exception {
    Files.writeString(live, burst(0, 1_000));
    drain();
    restart();
    Files.copy(live, live.resolveSibling("fw.log.1"));
    Files.writeString(live, burst(100, 1_000));
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(1_900);
    assertThat(gapsAt(store, 0)).contains("possibly_repeated");
  }

  @ParameterizedTest(name = "it lacks a line: {0}")
  @ValueSource(booleans = {false, true})
  void aCopiedSecondThatEndsInARetryIsInDoubt(boolean lacksALine) throws Exception {
    Files.writeString(live, burst(0, 500) + burst(450, 451));
    drain();
    rotate("fw.log.1");
    Files.writeString(live, burst(100, 497) + burst(lacksALine ? 498 : 497, 500) + burst(450, 451));
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(lacksALine ? 901 : 902);
    assertThat(gapsAt(store, 0)).containsExactly("possibly_repeated");
  }

  @ParameterizedTest(name = "{0} lines after {1} ms, in place: {2}, the peer is down: {3}")
  @CsvSource({
    "2, 2100, false, false",
    "3, 2100, false, true",
    "300, 2100, false, true",
    "100, 2100, true, false",
    "900, 2100, false, true"
  })
  void aSecondThatIsCopiedAfterAPauseIsHeldWhateverTheDevicesClock(
      int lines, int millis, boolean inPlace, boolean down) throws Exception {
    options = new LineOptions(Clock.offset(options.clock(), Duration.ofHours(-18)), "drop");
    restart();
    written = 1_000;
    Files.writeString(live, burst(0, written));
    drain();
    Thread.sleep(millis);
    drain();
    if (down) {
      restart();
    }
    if (inPlace) {
      Files.copy(live, live.resolveSibling("fw.log.1"));
    } else {
      rotate("fw.log.1");
    }
    Files.writeString(live, burst(written - lines, written));
    drain();
    assertStored(IntStream.range(0, written));
    assertThat(held(store)).isEqualTo(lines);
  }

  @Test
  void aLastLineWithMillisecondsIsNotStoredAgainWhenItIsCopiedIntoTheNextFile() throws Exception {
    written = 100;
    Files.writeString(live, lines(0, 100).replace("Z ", ".25Z "));
    drain();
    rotate("fw.log.1");
    Files.writeString(live, lines(99, 100).replace("Z ", ".25Z "));
    write(5);
    drain();
    assertStored(IntStream.range(0, written));
    assertThat(held(store)).isZero();
  }

  @ParameterizedTest(name = "their times differ: {0}")
  @ValueSource(booleans = {false, true})
  void packetsThatAreRetriedAfterARotationAreAllStored(boolean twoClocks) throws Exception {
    String retried = twoClocks ? lines(0, 2) : burst(0, 3);
    Files.writeString(live, burst(1_000, 2_000) + retried);
    drain();
    rotate("fw.log.1");
    Files.writeString(live, burst(100, 300) + retried);
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(twoClocks ? 1_204 : 1_206);
    assertThat(status.trouble()).isEmpty();
  }

  @Test
  void theLastRoundOfAFloodComesAfterARotation() throws Exception {
    Files.writeString(live, burst(1_000, 1_010) + burst(0, 101).repeat(3));
    drain();
    rotate("fw.log.1");
    Files.writeString(live, burst(0, 101));
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(414);
  }

  @Test
  void aFloodThatRepeatsItselfLosesItsBeginning() throws Exception {
    Files.writeString(live, lines(500, 501) + burst(0, 101).repeat(5));
    drain();
    Files.delete(live);
    Files.writeString(live, burst(1, 101) + burst(0, 101));
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(506);
    assertThat(held(store)).isEqualTo(201);
  }

  @Test
  void aFileLosesItsFirstLinesAndOneInTheMiddle() throws Exception {
    write(100);
    drain();
    rotate("fw.log.1");
    Files.writeString(live, lines(60, 92) + lines(93, 100));
    write(5);
    drain();
    assertStored(IntStream.range(0, written));
  }

  @Test
  void aPieceOfAStoredLineIsJoinedToAnotherProgramsLine() throws Exception {
    Files.writeString(live, burst(0, 100));
    drain();
    restart();
    String other = "2027-01-04T00:00:00Z gate kernel: eth0 is up\n";
    Files.writeString(live, burst(0, 96).strip() + other + lines(100, 105));
    drain();
    assertStored(IntStream.range(0, 105));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void aCutLineDoesNotSwallowTheNext(int zeros) throws Exception {
    String piece = lines(500, 501).replaceFirst(" DPT.*\n", "");
    Files.writeString(live, lines(0, 1) + piece + "\0".repeat(zeros) + lines(1, 3));
    drain();
    assertStored(IntStream.range(0, 3));
    assertThat(status.tally().malformedInAll()).isEqualTo(1);
  }

  @Test
  void anArchiveIsKnownAfterADefaultActionWasAdded() throws Exception {
    options = new LineOptions(options.clock(), null);
    restart();
    written = 5_000;
    Files.writeString(live, lines(0, written).replaceAll("DROP(?!.*SPT=\\d*499 )", "portscan"));
    drain();
    options = Findings.OPTIONS;
    restart();
    write(100);
    drain();
    long before = SampleRows.count(store, Table.FIREWALL);
    compress(rotate("fw.log.1"));
    write(1);
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(before + 1);
  }

  @Test
  void anArchiveThatEndsInZerosGivesNoRow() throws Exception {
    write(10);
    drain();
    restart();
    write(5_000);
    Path archive = compress(rotate("fw.log.1"));
    byte[] bytes = Files.readAllBytes(archive);
    Arrays.fill(bytes, bytes.length / 2, bytes.length, (byte) 0);
    dated(Files.write(archive, bytes));
    Files.writeString(live, lines(40_000, 40_001));
    drain();
    assertStored(IntStream.concat(IntStream.range(0, 10), IntStream.of(40_000)));
    assertThat(status.trouble()).isPresent();
  }

  @ParameterizedTest(name = "{0} more lines follow")
  @ValueSource(ints = {0, 10})
  void aFileLosesItsFirstRowBehindALongBannerAndIsArchived(int more) throws Exception {
    String banner = "# A banner.\n".repeat(100);
    written = 100;
    Files.writeString(live, banner + lines(0, 100));
    drain();
    Files.delete(live);
    Files.writeString(live, banner + lines(1, 100));
    write(more);
    drain();
    compress(rotate("fw.log.1"));
    write(10);
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "they are moved to {0}, the live file has had a row: {1}")
  @CsvSource({"old/fw.log.%d, true", "old/fw.log.%d, false", "fw.log.1, true", "fw.log.1, false"})
  void filesThatPassByUnreadAreReported(String name, boolean hasRows) throws Exception {
    Files.writeString(live, hasRows ? lines(500, 501) : "# A banner.\n");
    drain();
    if (!hasRows) {
      restart();
    }
    for (int turn = 0; turn < 3; turn++) {
      write(10);
      Files.deleteIfExists(live.resolveSibling(name.formatted(turn)));
      rotate(name.formatted(turn));
    }
    write(10);
    drain();
    assertThat(status.trouble()).isPresent();
  }

  @Test
  void aFileLosesItsEndTwice() throws Exception {
    write(330);
    drain();
    restart();
    Files.writeString(live, lines(0, 230));
    write(370);
    drain();
    restart();
    Files.writeString(live, lines(0, 230) + lines(330, 410));
    write(10);
    drain();
    assertStored(IntStream.range(0, written));
  }

  @Test
  void aYoungFileLosesItsEndAndIsArchived() throws Exception {
    write(11);
    drain();
    restart();
    Files.writeString(live, lines(0, 1));
    write(500);
    drain();
    Path archive = compress(rotate("fw.log.1"));
    write(10);
    drain();
    importFile(archive);
    assertStored(IntStream.range(0, written));
  }

  @Test
  void aLaterFileBeginsLikeAnArchiveThatIsLeftAlone() throws Exception {
    String hole = "\0".repeat(2_000);
    Path old = dated(Files.writeString(live.resolveSibling("fw.log.9"), hole + lines(500, 510)));
    write(10);
    drain();
    restart();
    rotate("fw.log.2");
    Files.writeString(live, hole);
    write(10);
    rotate("fw.log.1");
    compress(old);
    write(10);
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "it is kept in another folder: {0}")
  @ValueSource(booleans = {true, false})
  void aFileIsRotatedAwayWhileThePeerIsDownBetweenItAndTheLast(boolean kept) throws Exception {
    write(10);
    drain();
    rotate("old/fw.log.2");
    write(10);
    follower.step();
    restart();
    Path second = rotate("old/fw.log.1");
    if (!kept) {
      Files.delete(second);
    }
    write(10);
    drain();
    assertStored(IntStream.range(0, 30).filter(line -> kept || line / 10 != 1));
    assertThat(status.trouble().isEmpty()).isEqualTo(kept);
  }

  @ParameterizedTest
  @ValueSource(strings = {"../other/fw.log", "other/fw.log", "../other/fw.log.1", "kern.log"})
  void anotherLogWithTheSameLinesIsNotTakenForAFileThatVanished(String name) throws Exception {
    write(10);
    drain();
    restart();
    Path other = live.resolveSibling(name).normalize();
    Files.createDirectories(other.getParent());
    Files.writeString(other.resolveSibling("fw.log"), "", CREATE, APPEND);
    Files.writeString(other, lines(0, 10) + lines(100, 200));
    Files.delete(live);
    write(10);
    drain();
    assertStored(IntStream.range(0, 20));
    assertThat(status.trouble()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"../other/fw.log", "kern.log"})
  void norIsThatLogsArchive(String name) throws Exception {
    write(10);
    drain();
    restart();
    Path other = live.resolveSibling(name).normalize();
    Files.createDirectories(other.getParent());
    Files.writeString(other, lines(200, 210));
    compress(Files.writeString(Path.of(other + ".1"), lines(0, 10) + lines(100, 200)));
    Files.delete(live);
    write(10);
    drain();
    assertStored(IntStream.range(0, 20));
    assertThat(status.trouble()).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"../other/fw.log,10", "../other/fw.log,0", "other/fw.log,5", "kern.log,10"})
  void norIsItOnceThatLogHasGoneToo(String name, int linesAtFirst) throws Exception {
    Path other = live.resolveSibling(name).normalize();
    Files.createDirectories(other.getParent());
    Files.writeString(other, lines(0, linesAtFirst));
    write(10);
    drain();
    restart();
    Files.writeString(other, lines(0, 10) + lines(100, 200));
    compress(Files.move(other, Path.of(other + ".1")));
    Files.delete(live);
    write(10);
    drain();
    assertStored(IntStream.range(0, 20));
    assertThat(status.trouble()).isPresent();
  }

  @ParameterizedTest(name = "after {0} lines")
  @ValueSource(ints = {0, 10})
  void norIsAnArchiveThatSharesOnlyItsBanner(int stored) throws Exception {
    String banner = "# a line that every such log begins with\n".repeat(30);
    Files.writeString(live, banner);
    write(stored);
    drain();
    restart();
    Path other = Files.createDirectory(top.resolve("other")).resolve("fw.log.1");
    Files.writeString(other, banner + lines(100, 200));
    Files.delete(live);
    write(10);
    drain();
    assertStored(IntStream.range(0, stored + 10));
    assertThat(status.trouble()).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"../old/fw.log.1,true", "old/fw.log.1,true", "../old/fw.log,false", "saved,false"})
  void theFileItselfIsFoundBesideAnotherLogWithTheSameLines(String name, boolean compressed)
      throws Exception {
    write(10);
    drain();
    restart();
    Path other = Files.createDirectory(top.resolve("another")).resolve("fw.log");
    dated(Files.writeString(other, lines(0, 10) + lines(100, 200)));
    write(10);
    Path rotated = rotate(name);
    if (compressed) {
      compress(rotated);
    }
    write(10);
    assertEachLineOnce();
  }

  @Test
  void filesThatBeginAlikeAreRenumberedWhileOneIsLookedUp() throws Exception {
    String hole = "\0".repeat(2_000);
    write(1);
    drain();
    follower.close();
    rotate("fw.log.5");
    Path imported = live.resolveSibling("fw.log.2");
    importFile(dated(Files.writeString(imported, hole + traditional(1))));
    Path next = dated(Files.writeString(live.resolveSibling("fw.log.1"), hole + lines(2, 3)));
    written = 3;
    write(1);
    AtomicBoolean armed = new AtomicBoolean();
    // A line without a year makes the parser look at the clock.
    InstantSource rotating =
        () -> {
          try {
            if (armed.getAndSet(false)) {
              Files.move(imported, live.resolveSibling("fw.log.3"));
              Files.move(next, imported);
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return Findings.OPTIONS.clock().instant();
        };
    options = new LineOptions(rotating.withZone(ZoneOffset.UTC), null);
    restart();
    follower.step();
    armed.set(true);
    assertEachLineOnce();
  }

  @ParameterizedTest
  @CsvSource({"1, 501", "100, 501", "0, 501"})
  void aCopiedEndThatEndsInARetryIsKnown(int older, int rows) throws Exception {
    String last = lines(200, 500).replaceAll("(?m)^\\S+", "2027-01-04T00:00:00Z");
    String retry = last.substring(0, last.indexOf('\n') + 1);
    Files.writeString(live, lines(0, 200) + last + retry);
    drain();
    Thread.sleep(older == 0 ? 2_100 : 0);
    rotate("fw.log.1");
    Files.writeString(live, lines(200 - older, 200) + last + retry);
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(rows);
  }

  @Test
  void allButOneOfALastBurstsPacketsAreRetriedAfterARotation() throws Exception {
    Files.writeString(live, burst(0, 300));
    drain();
    rotate("fw.log.1");
    Files.writeString(live, burst(200, 290) + burst(291, 300));
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(399);
  }

  @Test
  void aFileIsRotatedAndAFloodCopiedIntoTheNextWithTheLinesBeforeIt() throws Exception {
    String flood = lines(900, 901).repeat(300);
    Files.writeString(live, lines(0, 900) + flood);
    drain();
    rotate("fw.log.1");
    Files.writeString(live, lines(850, 900) + flood);
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(1_200);
  }

  @ParameterizedTest(name = "{0} packets in {1} rounds, rotated after {2}")
  @CsvSource({
    "100, 3, 103",
    "20, 3, 23",
    "16, 3, 20",
    "100, 2, 101",
    "100, 2, 103",
    "100, 2, 100",
    "100, 2, 99",
    "20, 2, 17"
  })
  void aFileIsRotatedAmidRoundsOfRetries(int packets, int rounds, int cut) throws Exception {
    String round = lines(900, 900 + packets).replaceAll("(?m)^\\S+", "2027-01-04T00:00:00Z");
    List<String> all = round.repeat(rounds).lines().toList();
    write(900);
    Files.write(live, all.subList(0, cut), APPEND);
    drain();
    rotate("fw.log.1");
    Files.write(live, all.subList(cut, all.size()));
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(900 + all.size());
  }

  @Test
  void aFileThatBeginsWithARoundOfRetriesIsRotatedAmidThem() throws Exception {
    Files.writeString(live, burst(0, 100) + burst(0, 3));
    drain();
    rotate("fw.log.1");
    Files.writeString(live, burst(3, 100) + burst(0, 100));
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(300);
  }

  @Test
  void aWholeFileIsRetriedAfterItsRotation() throws Exception {
    retryAWholeFileAfterItsRotation();
    assertThat(held(store)).isEqualTo(100);
    storeHeld(store);
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(201);
  }

  @Test
  void packetsAreRetriedAfterARotationThatKeepsNoFile() throws Exception {
    Files.writeString(live, burst(1_000, 1_100) + burst(0, 6));
    drain();
    Files.delete(live);
    Files.writeString(live, burst(100, 200) + burst(0, 6));
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(212);
  }

  private void retryAWholeFileAfterItsRotation() throws Exception {
    Files.writeString(live, burst(0, 100));
    drain();
    rotate("fw.log.1");
    Files.writeString(live, burst(0, 100) + lines(100, 101));
    drain();
  }

  @Test
  void aPacketIsRetriedAcrossARotationAmidALateDevicesLines() throws Exception {
    String retried = lines(5_000, 5_001);
    Files.writeString(live, lines(0, 495) + retried + lines(495, 500));
    drain();
    rotate("fw.log.1");
    Files.writeString(live, lines(500, 530) + retried + lines(530, 600));
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(602);
  }

  @Test
  void aFollowedArchiveGrowsByWholeMembers() throws Exception {
    for (; written < 200; written += 100) {
      try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(live, CREATE, APPEND))) {
        out.write(lines(written, written + 100).getBytes(UTF_8));
      }
      dated(live);
      drain();
    }
    rotate("fw.log.1");
    write(1);
    assertEachLineOnce();
  }

  private void shortenABurst(int lines, boolean kept, boolean down) throws Exception {
    written = 2_000;
    Files.writeString(live, burst(0, written));
    assertEachLineOnce();
    if (down) {
      restart();
    }
    if (kept) {
      rotate("fw.log.1");
    }
    Files.deleteIfExists(live);
    Files.writeString(live, burst(written - lines, written));
    write(5);
    drain();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void aFloodThatRepeatsItselfAcrossARotationIsAllStored(int period) throws Exception {
    Files.writeString(live, burst(0, 10));
    String round = burst(100, 100 + period);
    Files.writeString(live, round.repeat(5), APPEND);
    drain();
    rotate("fw.log.1");
    Files.writeString(live, round.repeat(5));
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(10 + 10L * period);
  }

  @ParameterizedTest(name = "the cut line is joined to the next: {0}")
  @ValueSource(booleans = {true, false})
  void aFileIsCutAmongItsNewestLinesAndWrittenOn(boolean joined) throws Exception {
    Files.writeString(live, burst(0, 100));
    drain();
    restart();
    String kept = burst(0, 96);
    Files.writeString(live, (joined ? kept.strip() : kept) + burst(100, 105));
    drain();
    assertStored(IntStream.range(0, 105));
    assertThat(status.trouble()).isEmpty();
  }

  @Test
  void aFollowerThatIsBehindGoesOnWhileItsFilesAreRenumbered() throws Exception {
    write(1);
    drain();
    follower.close();
    for (; written < 4; written++) {
      renumber();
      dated(Files.writeString(live, traditional(written)));
    }
    // A line without a year makes the parser look at the clock. So the log rotates at each such
    // line.
    InstantSource rotating =
        () -> {
          try {
            renumber();
            dated(Files.writeString(live, traditional(written++)));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return Findings.OPTIONS.clock().instant();
        };
    options = new LineOptions(rotating.withZone(ZoneOffset.UTC), null);
    restart();
    for (int step = 0; step < 8 && SampleRows.count(store, Table.FIREWALL) < 2; step++) {
      try {
        follower.step();
      } catch (IOException rotatedMeanwhile) {
        // The poller tries again.
      }
    }
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(2);
    options = Findings.OPTIONS;
    restart();
    assertEachLineOnce();
  }

  @Test
  void aFileLosesItsBeginningAndIsRotatedWhileThePeerIsDown() throws Exception {
    write(100);
    assertEachLineOnce();
    restart();
    Files.writeString(live, lines(60, 100));
    write(5);
    rotate("fw.log.1");
    write(5);
    assertEachLineOnce();
  }

  @Test
  void aShorterFileTakesThePlaceOfOneThatIsKeptAndStillWrittenTo() throws Exception {
    write(100);
    assertEachLineOnce();
    write(10);
    rotate("fw.log.bak");
    Files.writeString(live, lines(60, 100));
    write(5);
    drain();
    assertStored(IntStream.range(0, written));
    assertThat(held(store)).isEqualTo(40);
  }

  @Test
  void aFileLosesItsBeginningAndGetsItBack() throws Exception {
    write(100);
    for (int first : new int[] {60, 0, 60}) {
      drain();
      Files.delete(live);
      Files.writeString(live, lines(first, written));
      write(5);
    }
    drain();
    assertStored(IntStream.range(0, written));
  }

  @Test
  void equalLinesOnBothSidesOfARotationAreAllStored() throws Exception {
    write(10);
    assertEachLineOnce();
    rotate("fw.log.1");
    Files.writeString(live, lines(9, 10).repeat(3));
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(13);
  }

  @Test
  void aFileIsCutInsideALineAndWrittenOn() throws Exception {
    write(100);
    assertEachLineOnce();
    restart();
    String kept = lines(0, 96);
    Files.writeString(live, kept.substring(0, kept.length() - 2) + lines(5_000, 5_001));
    write(5);
    drain();
    assertStored(IntStream.concat(IntStream.range(0, written), IntStream.of(5_000)));
    assertThat(status.tally().malformedInAll()).isEqualTo(1);
  }

  @ParameterizedTest(name = "it is cut short: {0}, its lines were stored before: {1}")
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aBrokenArchiveDoesNotStopTheSource(boolean cut, boolean stored) throws Exception {
    write(stored ? 30_000 : 10);
    assertEachLineOnce();
    int storedBefore = written;
    restart();
    write(30_000 - written);
    Path archive = compress(rotate("fw.log.1"));
    byte[] bytes = Files.readAllBytes(archive);
    Arrays.fill(bytes, bytes.length / 2, bytes.length, (byte) -1);
    dated(Files.write(archive, cut ? Arrays.copyOf(bytes, bytes.length / 2) : bytes));
    write(5);
    drain();
    try (Snapshot snapshot = store.pin()) {
      List<String> ports = SampleRows.select(snapshot, "src_port", Table.FIREWALL);
      assertThat(Set.copyOf(ports)).hasSameSizeAs(ports).hasSizeGreaterThan(storedBefore);
      assertThat(ports).contains("30000", "30004");
    }
    assertThat(status.trouble()).isPresent();
  }

  @Test
  void aDamagedArchiveGivesNoGarbledRow() throws Exception {
    write(10);
    assertEachLineOnce();
    restart();
    write(30_000);
    Path archive = live.resolveSibling("fw.log.1.gz");
    try (OutputStream out =
        new GZIPOutputStream(Files.newOutputStream(archive)) {
          {
            def.setLevel(Deflater.NO_COMPRESSION);
          }
        }) {
      Files.copy(live, out);
    }
    String damaged = Files.readString(archive, ISO_8859_1).replace("SPT=500 ", "SPT=400 ");
    dated(Files.writeString(archive, damaged, ISO_8859_1));
    Files.writeString(live, lines(40_000, 40_001));
    drain();
    assertStored(IntStream.concat(IntStream.range(0, 10), IntStream.of(40_000)));
    assertThat(status.trouble()).isPresent();
    assertThatThrownBy(() -> importFile(archive)).hasMessageContaining("Mend it");
  }

  /** A writer that does not append leaves a hole of zeros when its file is truncated under it. */
  @ParameterizedTest
  @ValueSource(strings = {"\0", "# A banner.\n"})
  void allTheFilesBeginWithTheSameKilobyte(String filling) throws Exception {
    for (int turn = 0; turn < 6; turn++) {
      Files.writeString(live, filling.repeat(2_000 * (turn + 1)));
      write(20);
      if (turn % 3 == 0) {
        assertEachLineOnce();
        restart();
      }
      dated(Files.copy(live, live.resolveSibling("fw.log." + turn)));
    }
    assertEachLineOnce();
  }

  @Test
  void aPowerCutLeavesZerosBeforeTheNextLine() throws Exception {
    write(100);
    assertEachLineOnce();
    restart();
    Files.writeString(live, lines(0, 95) + "\0".repeat(lines(95, 100).length()));
    write(5);
    assertEachLineOnce();
  }

  @Test
  void theHourThatComesTwiceIsToldAfterARestartAndARotation() throws Exception {
    Instant later = Instant.parse("2027-10-31T03:00:00Z");
    options = new LineOptions(Clock.fixed(later, ZoneId.of("CET")), null);
    for (String minutes : List.of("58 01", "02", "rotation", "03")) {
      restart();
      if (minutes.equals("rotation")) {
        rotate("fw.log.1");
        continue;
      }
      for (String minute : minutes.split(" ", -1)) {
        String line = lines(written, ++written).replaceFirst("\\S+", "Oct 31 02:" + minute + ":00");
        dated(Files.writeString(live, line, CREATE, APPEND));
      }
      drain();
    }
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "strftime(ts, '%H:%M')", Table.FIREWALL))
          .containsExactlyInAnyOrder("00:58", "01:01", "01:02", "01:03");
    }
  }

  @ParameterizedTest(name = "{0} lines are left in the file")
  @ValueSource(ints = {90, 100, 101})
  void thePowerFailsBetweenACopyAndItsTruncation(int left) throws Exception {
    write(100);
    drain();
    restart();
    write(3);
    dated(Files.copy(live, live.resolveSibling("fw.log.1")));
    Files.writeString(live, lines(0, left));
    write(5);
    drain();
    rotate("fw.log.0");
    write(5);
    drain();
    assertStored(IntStream.range(0, written));
  }

  @ParameterizedTest(name = "{0} lines follow the retry")
  @ValueSource(ints = {0, 5})
  void aFileLosesItsEndWithTheRetryOfAPacketThatItKeeps(int more) throws Exception {
    written = 100 + more;
    Files.writeString(live, burst(0, 100) + burst(70, 71) + burst(100, written));
    drain();
    restart();
    Files.writeString(live, burst(0, 80));
    write(5);
    drain();
    assertStored(IntStream.concat(IntStream.range(0, written), IntStream.of(70)).sorted());
  }

  @Test
  void aCopyThatWasCutShortIsPassedOver() throws Exception {
    write(1);
    dated(Files.writeString(live, burst(1, 40) + burst(5, 6), APPEND));
    drain();
    dated(Files.writeString(live.resolveSibling("fw.log.2"), burst(0, 15)));
    rotate("fw.log.1");
    written = 40;
    write(5);
    drain();
    assertStored(IntStream.concat(IntStream.range(0, written), IntStream.of(5)).sorted());
  }

  @Test
  void aFileThatIsAwaitedIsWrittenAndRotatedWhileThePeerIsDown() throws Exception {
    dated(Files.writeString(live.resolveSibling("fw.log.9"), lines(5_000, 5_010)));
    assertThatThrownBy(follower::step).hasMessageContaining("there is no file");
    restart();
    fileMillis = System.currentTimeMillis();
    write(10);
    rotate("fw.log.1");
    write(10);
    assertEachLineOnce();
  }

  @Test
  void eachDayHasAFolderAndThePeerIsDownForOne() throws Exception {
    Path link = top.resolve("current");
    for (int day = 1; day <= 4; day++) {
      Files.delete(link);
      Files.createSymbolicLink(link, Files.createDirectory(top.resolve("2027-01-0" + day)));
      write(10);
      if (day != 2) {
        assertEachLineOnce();
      }
    }
  }

  @Test
  void aFolderIsMountedLate() throws Exception {
    Files.writeString(live.resolveSibling("fw.log.1"), lines(5_000, 5_010));
    for (int start = 0; start < 2; start++) {
      write(100);
      restart();
      Path disk = Files.createTempDirectory(top, "disk");
      Path away = Files.move(top.resolve("current"), disk.resolve("logs"));
      Files.createDirectory(top.resolve("current"));
      assertThatThrownBy(follower::step).hasMessageContaining("there is no file");
      Files.move(away, top.resolve("current"), REPLACE_EXISTING);
      assertEachLineOnce();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"fw.%d.log", "../2027-01-05/fw.1%d:00:00-19:00:00.log", "fw-2027010%d.log"})
  void filesAreRotatedWhileThePeerIsDown(String name) throws Exception {
    write(100);
    assertEachLineOnce();
    restart();
    for (int turn = 1; turn <= 3; turn++) {
      write(100);
      compress(rotate(name.formatted(turn)));
    }
    write(100);
    assertEachLineOnce();
  }

  @ParameterizedTest
  @CsvSource({"before-%d.fw, 1, false", "old/fw.log.%d, 1, false", "old/fw.log.%d, 2, true"})
  void aFileIsFoundUnderAnUnknownNameAndItsSuccessorsAreReported(
      String name, int rotations, boolean reported) throws Exception {
    write(100);
    assertEachLineOnce();
    restart();
    for (int turn = 0; turn < rotations; turn++) {
      write(100);
      rotate(name.formatted(turn));
    }
    Files.writeString(live, lines(200, 300));
    drain();
    assertStored(IntStream.range(0, 300));
    assertThat(status.trouble().isPresent()).isEqualTo(reported);
  }

  @ParameterizedTest
  @CsvSource({
    "fw.log.1, 5, false",
    "fw.log.1, 50, true",
    "fw.log.1, 0, false",
    "old/fw.log.1, 0, false",
    "old/fw.log.1, 0, true",
    "fw.1.log, 0, false",
    "fw.2027-01-04.log, 0, false",
    "old/fw.log.1, 5, true"
  })
  void aSecondWriterGoesOnInTheRotatedFile(String name, int lines, boolean down) throws Exception {
    write(lines);
    drain();
    Path old = rotate(name);
    for (int turn = 0; turn < 3; turn++) {
      write(5);
      assertEachLineOnce();
      if (down) {
        restart();
      }
      written += 5;
      dated(Files.writeString(old, lines(written - 5, written), APPEND));
      assertEachLineOnce();
    }
    compress(old);
    rotate(name + "0");
    write(5);
    assertEachLineOnce();
  }

  @ParameterizedTest
  @CsvSource({"old/fw.log.1, 5", "old/fw.log.1, 0", "before, 5", "fw.log.1, 5", "fw.log.1, 0"})
  void aFileThatWasEmptyIsRotatedWhileThePeerIsDown(String name, int lines) throws Exception {
    write(0);
    drain();
    restart();
    write(lines);
    Path old = rotate(name);
    write(5);
    if (lines == 0 || name.equals("fw.log.1")) {
      compress(old);
    }
    assertEachLineOnce();
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "compressed", "copied", "awaited"})
  void aFileThatWasEmptyAndCannotBeFoundAgainIsReported(String fate) throws Exception {
    if (fate.equals("awaited")) {
      assertThatThrownBy(follower::step).hasMessageContaining("there is no file");
      fileMillis = System.currentTimeMillis();
    } else {
      write(0);
      drain();
    }
    restart();
    write(5);
    Path old = Files.createDirectory(live.resolveSibling("old")).resolve("fw.log.1");
    switch (fate) {
      case "deleted" -> Files.move(Files.createFile(top.resolve("new")), live, REPLACE_EXISTING);
      case "copied" -> dated(Files.copy(live, old));
      default -> compress(Files.move(live, old));
    }
    Files.writeString(live, "");
    write(5);
    drain();
    assertStored(IntStream.range(5, 10));
    assertThat(status.trouble()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theFolderIsRenamedWhileThePeerIsDown(int times) throws Exception {
    Path another = Files.createFile(Files.createDirectory(top.resolve("wall")).resolve("fw.log"));
    fileMillis = System.currentTimeMillis();
    Thread.sleep(20);
    write(5);
    drain();
    restart();
    for (int run = 0; run < times; run++) {
      write(5);
      Files.setLastModifiedTime(live, FileTime.from(Instant.now()));
      Thread.sleep(20);
      Files.move(top.resolve("current"), top.resolve("run" + run));
      Files.createDirectory(top.resolve("current"));
    }
    write(5);
    dated(Files.writeString(another, lines(900, 905)));
    drain();
    assertStored(IntStream.range(0, written).filter(line -> times == 1 || line / 5 != 2));
    assertThat(status.trouble().isPresent()).isEqualTo(times == 2);
  }

  @Test
  void theLogIsRotatedInsideAFolderThatIsPassedOver() throws Exception {
    write(5);
    drain();
    restart();
    Files.move(top.resolve("current"), top.resolve("run1"));
    Files.createDirectory(top.resolve("current"));
    write(5);
    rotate("fw.log.1");
    write(0);
    Files.move(top.resolve("current"), top.resolve("run2"));
    Files.createDirectory(top.resolve("current"));
    write(5);
    drain();
    assertThat(status.trouble()).isPresent();
  }

  @Test
  void theGapOfAnEmptyFileBeginsWithThatFile() throws Exception {
    fileMillis = options.clock().millis() - 60_000;
    write(0);
    long since = fileMillis;
    drain();
    restart();
    rotate("../far/away/fw.log.1");
    write(0);
    drain();
    try (Snapshot snapshot = store.pin()) {
      long early = 1_000 * (since - Gap.LONGEST_LAG.toMillis() - 1_000);
      assertThat(snapshot.covered(() -> Map.of(Table.FIREWALL, new Period(0, early))).getGapsList())
          .isEmpty();
      assertThat(
              snapshot
                  .covered(() -> Map.of(Table.FIREWALL, new Period(0, 1_000 * since)))
                  .getGapsList())
          .hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "old/fw.log.1, 5",
    "old/fw.log.1, 0",
    "before, 5",
    "../far/away/fw.log, 5",
    "../far/away/fw.log, 0"
  })
  void theEmptyFileThatARotationLeftIsMovedWhileThePeerIsDown(String name, int later)
      throws Exception {
    write(5);
    drain();
    rotate("fw.log.1");
    write(0);
    drain();
    restart();
    write(5);
    rotate(name);
    write(later);
    drain();
    boolean isFar = name.contains("far");
    assertStored(IntStream.range(0, written).filter(line -> !isFar || line / 5 != 1));
    assertThat(status.trouble().isPresent()).isEqualTo(isFar);
  }

  @Test
  void aLaterRotationIsNotTakenForTheFileThatWasEmpty() throws Exception {
    loseAnEmptyFileByTwoRotations();
    drain();
    assertStored(IntStream.range(5, 15));
    assertThat(status.trouble()).isPresent();
  }

  @Test
  void aLaterArchiveIsNotTakenForTheFileThatWasEmpty() throws Exception {
    compress(loseAnEmptyFileByTwoRotations());
    drain();
    assertStored(IntStream.range(5, 15));
    assertThat(gapsAt(store, 0)).containsExactly("unwatched");
  }

  private Path loseAnEmptyFileByTwoRotations() throws IOException {
    write(0);
    drain();
    restart();
    write(5);
    Path first = rotate("fw.log.2");
    write(5);
    Path second = rotate("fw.log.1");
    write(5);
    Files.delete(first);
    return second;
  }

  @Test
  void aFileThatWasEmptyIsCopiedFarAwayAndTruncated() throws Exception {
    truncateAnEmptyFileDuringAStop();
    assertStored(IntStream.range(5, 10));
    assertThat(gapsAt(store, 0)).containsExactly("unwatched");
  }

  private void truncateAnEmptyFileDuringAStop() throws IOException {
    write(0);
    drain();
    restart();
    write(5);
    Files.writeString(live, "");
    write(5);
    drain();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileInAnotherFolderGainsLinesAndMovesOn(boolean compressed) throws Exception {
    fileMillis = System.currentTimeMillis() - 20_000;
    write(5);
    drain();
    Path old = rotate("old/fw.log.1");
    write(5);
    drain();
    restart();
    written += 5;
    dated(Files.writeString(old, lines(10, 15), APPEND));
    if (compressed) {
      compress(old);
    } else {
      Files.move(old, old.resolveSibling("fw.log.2"));
      rotate("old/fw.log.1");
    }
    write(5);
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "the peer restarts: {0}")
  @ValueSource(booleans = {false, true})
  void aSecondWriterGoesOnInAFileThatWasMovedFarAway(boolean restarts) throws Exception {
    write(5);
    drain();
    Path old = rotate("../far/away/fw.log.1");
    write(5);
    drain();
    if (restarts) {
      restart();
    }
    written += 5;
    dated(Files.writeString(old, lines(10, 15), APPEND));
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "it had {0} lines, and is {1}")
  @CsvSource({"5, moved", "5, compressed", "5, deleted", "0, moved", "0, compressed", "0, deleted"})
  void aSecondWriterGoesOnInARotationThatNoListingFinds(int lines, String fate) throws Exception {
    fileMillis = System.currentTimeMillis() - 20_000;
    write(lines);
    drain();
    try (OutputStream writer = Files.newOutputStream(live, APPEND)) {
      Path old = rotate("fw.log.1");
      write(5);
      drain();
      switch (fate) {
        case "moved" -> Files.move(old, top.resolve("elsewhere"));
        case "compressed" -> compress(old);
        default -> Files.delete(old);
      }
      for (int turn = 0; turn < 2; turn++) {
        drain();
        writer.write(lines(written, written + 5).getBytes(UTF_8));
        written += 5;
        assertEachLineOnce();
      }
    }
    restart();
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "it has {0} lines by the next look")
  @ValueSource(ints = {0, 5})
  void anEmptyFileIsMovedFarAwayBeforeItsWriterHearsOfIt(int lines) throws Exception {
    follower =
        new FileFollower(
            live, followed, LogFormat.NETFILTER, options, store, status, Duration.ofSeconds(2));
    write(0);
    drain();
    write(lines);
    Path old = rotate("../far/away/fw.log.1");
    write(0);
    drain();
    written += 5;
    dated(Files.writeString(old, lines(lines, written), APPEND));
    await().untilAsserted(this::assertEachLineOnce);
  }

  @Test
  void aLogThatIsAlwaysCopiedFarAwayLeavesAGapAfterAStop() throws Exception {
    write(5);
    drain();
    Files.writeString(live, "");
    truncateAnEmptyFileDuringAStop();
    assertThat(status.trouble()).isPresent();
  }

  @Test
  void twoFilesAreMovedFarAwayWhileThePeerIsPaused() throws Exception {
    write(5);
    drain();
    rotate("../far/away/fw.log.2");
    write(5);
    rotate("../far/away/fw.log.1");
    write(5);
    drain();
    assertThat(status.trouble()).isPresent();
  }

  @ParameterizedTest(name = "{0} rotations, of which 3 are kept, by copytruncate: {1}")
  @CsvSource({"1, false", "2, false", "4, false", "1, true", "2, true", "4, true"})
  void anEmptyFileIsLostOnlyIfAllOlderRotationsHaveGone(int rotations, boolean copies)
      throws Exception {
    compress(Files.writeString(live.resolveSibling("fw.log-20270100"), lines(900, 905)));
    write(0);
    drain();
    restart();
    for (int day = 1; day <= rotations; day++) {
      write(5);
      String name = "fw.log-2027010" + day;
      compress(copies ? Files.copy(live, live.resolveSibling(name)) : rotate(name));
      dated(Files.writeString(live, ""));
      Files.deleteIfExists(live.resolveSibling("fw.log-2027010" + (day - 3) + ".gz"));
    }
    write(5);
    drain();
    assertStored(IntStream.range(rotations < 4 ? 0 : 5, written));
    assertThat(status.trouble().isPresent()).isEqualTo(rotations == 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"an empty day", "fw.log.bak", "fw.log-20260101", "fw.log.9.gz"})
  void noOtherFilePassesForAnOlderRotationThatIsLeft(String other) throws Exception {
    if (other.startsWith("fw.log")) {
      Path stale = live.resolveSibling(other.replace(".gz", ""));
      dated(Files.writeString(stale, lines(800, 805)));
      if (other.endsWith(".gz")) {
        compress(stale);
      }
    }
    Path older = compress(Files.writeString(live.resolveSibling("fw.log.1"), lines(900, 905)));
    write(0);
    drain();
    restart();
    write(5);
    Path first = rotate("fw.log.3");
    write(other.startsWith("fw.log") ? 5 : 0);
    compress(rotate("fw.log.2"));
    Files.delete(older);
    Files.delete(first);
    write(5);
    compress(rotate("fw.log.1"));
    write(5);
    drain();
    assertStored(IntStream.range(5, written));
    assertThat(status.trouble()).isPresent();
  }

  @ParameterizedTest(name = "the last rotation was followed: {0}")
  @ValueSource(booleans = {false, true})
  void aNewerCopyIsNoReasonForAGapWhileTheLastRotationIsLeft(boolean followed) throws Exception {
    if (followed) {
      write(5);
      drain();
      rotate("fw.log.2");
      write(5);
      drain();
      rotate("fw.log.bak");
    } else {
      compress(Files.writeString(live.resolveSibling("fw.log.2"), lines(900, 905)));
      dated(Files.writeString(live.resolveSibling("fw.log.bak"), lines(800, 805)));
    }
    write(0);
    drain();
    restart();
    write(5);
    Path rotated = rotate("fw.log.1");
    write(5);
    compress(rotated);
    assertEachLineOnce();
  }

  @Test
  void norDoesACopyThatIsNewerThanTheLastRotation() throws Exception {
    Path copy = Files.writeString(live.resolveSibling("fw.log.bak"), lines(800, 805));
    Files.setLastModifiedTime(copy, FileTime.fromMillis(fileMillis + 1_500));
    noOtherFilePassesForAnOlderRotationThatIsLeft("an empty day");
  }

  @ParameterizedTest(name = "{0} lines, {1}, a new file: {2}, a restart: {3}")
  @CsvSource({
    "5, deleted, true, false",
    "5, deleted, false, false",
    "5, rotated out, true, false",
    "5, compressed, true, false",
    "5, compressed, false, false",
    "5, compressed, true, true",
    "0, compressed, true, false"
  })
  void aWriterComesBackToADeletedFileAfterALongRest(
      int lines, String how, boolean create, boolean restarts) throws Exception {
    write(lines);
    drain();
    write(lines);
    try (OutputStream writer = Files.newOutputStream(live, APPEND)) {
      if (how.equals("compressed")) {
        compress(rotate("fw.log.1"));
      } else {
        Files.delete(live);
      }
      if (how.equals("rotated out")) {
        write(0);
        rotate("fw.log.1");
      }
      if (create) {
        write(0);
      }
      for (int turn = 0; turn < 2; turn++) {
        drain();
        nanos.addAndGet(LeftFiles.KEPT_FOR.toNanos());
        drain();
        writer.write(lines(written, written + 5).getBytes(UTF_8));
        written += 5;
        drain();
        assertStored(IntStream.range(0, written));
      }
    }
    if (restarts) {
      restart();
    }
    write(5);
    drain();
    assertStored(IntStream.range(0, written));
    assertThat(held(store)).isZero();
    nanos.addAndGet(LeftFiles.KEPT_FOR.toNanos());
    drain();
    assertThat(follower.keepsDeletedFile()).isFalse();
  }

  @ParameterizedTest(name = "the peer gets leases: {0}")
  @ValueSource(booleans = {true, false})
  void aWriterThatKeepsADeletedFileOverARestartIsAGapUntilItMovesOn(boolean leases)
      throws Exception {
    getsLeases = leases;
    write(5);
    drain();
    try (var _ = Files.newOutputStream(live, APPEND)) {
      compress(rotate("fw.log.1"));
      write(0);
      drain();
      restart();
      drain();
      assertThat(follower.unstoredGaps()).extracting(Gap::cause).contains(GapCause.UNWATCHED);
    }
    write(5);
    assertEachLineOnce();
    assertThat(follower.unstoredGaps()).isEmpty();
    assertThat(gapsAt(store, 5)).containsExactly("unwatched");
  }

  @ParameterizedTest(name = "the new file has {0} lines")
  @ValueSource(ints = {0, 5})
  void withoutLeasesADeletedFileThatItsWriterHasLeftIsNoGapAtARestart(int lines) throws Exception {
    getsLeases = false;
    write(5);
    drain();
    compress(rotate("fw.log.2"));
    write(5);
    drain();
    rotate("fw.log.1");
    write(lines);
    drain();
    assertThat(follower.keepsDeletedFile()).isTrue();
    restart();
    assertEachLineOnce();
    assertThat(follower.unstoredGaps()).isEmpty();
    assertThat(gapsAt(store, 9)).isEmpty();
  }

  @ParameterizedTest(name = "{0} minutes before the file''s time, ending in {1}: {2}")
  @CsvSource({
    "300, a local time, true",
    "-60, a local time, true",
    "9, a local time, false",
    "3000, a local time, false",
    "300, a zone, false",
    "300, another message, false"
  })
  void aLastLineThatIsFarFromItsFilesTimeMayBeOfAnotherZone(
      int minutes, String end, boolean isInDoubt) throws Exception {
    options = options.withSenders(new SenderSettings(LateLines.IN_A_FILE, null, Map.of()));
    restart();
    Files.writeString(
        live,
        switch (end) {
          case "a zone" -> lines(0, 2);
          case "a local time" -> traditional(0) + traditional(1);
          default -> traditional(0) + traditional(1) + "Jan  3 23:13:20 gate cron: done\n";
        });
    Files.setLastModifiedTime(live, FileTime.fromMillis(1_799_000_001_000L + 60_000L * minutes));
    drain();
    assertStored(IntStream.range(0, 2));
    assertThat(gapsAt(store, 60 * minutes).contains("assumed_time")).isEqualTo(isInDoubt);
    assertThat(status.trouble().orElse("").contains("time_zone")).isEqualTo(isInDoubt);
  }

  @Test
  void aQuietLogDoesNotTakeAFollowedNeighboursRotationForItsOwn() throws Exception {
    Path other = Files.createDirectory(top.resolve("other")).resolve("fw.log");
    followBoth(live, other);
    write(0);
    drain();
    dated(Files.writeString(other, lines(0, 5)));
    written = 5;
    try (FileFollower second = follower(other, LogFormat.NETFILTER)) {
      drain(second);
    }
    Files.move(other, other.resolveSibling("fw.log.1"));
    rotate("fw.log.1");
    write(5);
    assertEachLineOnce();
    assertThat(gapsAt(store, 5)).isEmpty();
  }

  @Test
  void aQuietLogsEmptyRotationInAnotherFolderIsNoLoss() throws Exception {
    write(5);
    drain();
    Path first = rotate("old/fw.log.1");
    write(0);
    drain();
    Files.move(first, first.resolveSibling("fw.log.2"));
    rotate("old/fw.log.1");
    write(0);
    drain();
    write(5);
    assertEachLineOnce();
    assertThat(gapsAt(store, 5)).doesNotContain("missed_file");
  }

  @Test
  void lateLinesAreStoredThoughTheArchiveIsFinishedAndThereIsNoNewFile() throws Exception {
    write(5);
    drain();
    write(5);
    try (OutputStream writer = Files.newOutputStream(live, APPEND)) {
      FileTime time = Files.getLastModifiedTime(live);
      Files.setLastModifiedTime(compress(rotate("fw.log.1")), time);
      assertThatThrownBy(this::drain).isInstanceOf(FileNotFoundException.class);
      writer.write(lines(written, written + 5).getBytes(UTF_8));
      written += 5;
    }
    assertThatThrownBy(this::drain).isInstanceOf(FileNotFoundException.class);
    assertStored(IntStream.range(0, written));
    restart();
    write(5);
    assertEachLineOnce();
  }

  @Test
  void aWriterComesBackToAPatternsDeletedFileThatHasNoSuccessor() throws Exception {
    follower.joinPattern(live::equals, Long.MAX_VALUE, Arrivals.at(live));
    write(5);
    assertLinesAreStoredAfterCompressionAndALongRest(false);
  }

  @Test
  void aWriterComesBackToTheSecondFileThatWasDeletedWhileEmpty() throws Exception {
    write(0);
    drain();
    compress(rotate("fw.log.2"));
    write(0);
    assertLinesAreStoredAfterCompressionAndALongRest(true);
  }

  private void assertLinesAreStoredAfterCompressionAndALongRest(boolean create) throws Exception {
    drain();
    try (OutputStream writer = Files.newOutputStream(live, APPEND)) {
      compress(rotate("fw.log.1"));
      if (create) {
        write(0);
      }
      drain();
      nanos.addAndGet(LeftFiles.KEPT_FOR.toNanos());
      drain();
      writer.write(lines(written, written + 5).getBytes(UTF_8));
      written += 5;
    }
    write(5);
    drain();
    assertStored(IntStream.range(0, written));
  }

  @ParameterizedTest(name = "the new file is {0}")
  @ValueSource(strings = {"empty", "missing"})
  void aFileThatWasSeenToMoveFarAwayIsFoundAfterARestart(String next) throws Exception {
    write(5);
    drain();
    Path old = rotate("../far/away/fw.log.1");
    if (next.equals("empty")) {
      write(0);
    }
    drain();
    restart();
    written += 5;
    dated(Files.writeString(old, lines(5, 10), APPEND));
    write(5);
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "line {0} is removed, the peer is down: {1}")
  @CsvSource({"0, false", "3, false", "50, false", "99, false", "0, true", "50, true"})
  void aRotatedFileIsEdited(int line, boolean down) throws Exception {
    write(100);
    drain();
    Path old = rotate("fw.log.1");
    write(5);
    drain();
    if (down) {
      restart();
    }
    Path draft = Files.writeString(top.resolve("draft"), lines(0, line) + lines(line + 1, 100));
    dated(Files.move(draft, old, REPLACE_EXISTING));
    write(5);
    drain();
    assertStored(IntStream.range(0, written));
  }

  @ParameterizedTest(name = "line {0} is removed")
  @ValueSource(ints = {0, 3, 50})
  void aRotatedFileOfOneSecondIsEdited(int line) throws Exception {
    written = 100;
    dated(Files.writeString(live, burst(0, 100)));
    drain();
    Path old = rotate("fw.log.1");
    write(5);
    drain();
    Path draft = Files.writeString(top.resolve("draft"), burst(0, line) + burst(line + 1, 100));
    dated(Files.move(draft, old, REPLACE_EXISTING));
    drain();
    assertStored(IntStream.range(0, written));
  }

  @ParameterizedTest(name = "its files are {0}, the peer is down: {1}")
  @CsvSource({
    "fw-2027010%d.log, false",
    "fw-2027010%d.log, true",
    "day%d, false",
    "day%d, true",
    "days/fw.log.%d, false",
    "days/fw.log.%d, true",
    "../far/away/%d/fw.log, false"
  })
  void theLogIsALinkToTodaysFile(String names, boolean down) throws Exception {
    for (int day = 1; day < 4; day++) {
      Path today = live.resolveSibling(names.formatted(day)).normalize();
      Files.createDirectories(today.getParent());
      Files.deleteIfExists(live);
      Files.createSymbolicLink(live, Files.createFile(today));
      write(20);
      assertEachLineOnce();
      if (down) {
        restart();
      }
      write(5);
    }
  }

  @Test
  void aFileThatIsGoneIsReportedAfterARestartToo() throws Exception {
    write(100);
    assertEachLineOnce();
    restart();
    Files.delete(live);
    write(100);
    drain();
    restart();
    drain();
    assertStored(IntStream.range(0, written));
    assertThat(status.trouble()).get().asString().contains("was gone");
  }

  @Test
  void oldArchivesAreCompressed() throws Exception {
    Path foreign = dated(Files.writeString(live.resolveSibling("fw.log.99"), lines(5_000, 5_010)));
    for (int turn = 0; turn < 12; turn++) {
      write(20);
      assertEachLineOnce();
      rotate("fw.log." + turn);
    }
    compress(foreign);
    compress(live.resolveSibling("fw.log.0"));
    write(20);
    assertEachLineOnce();
  }

  @Test
  void aNewFileBeginsLikeTheLast() throws Exception {
    write(100);
    assertEachLineOnce();
    restart();
    write(10);
    Path old = rotate("fw.log.1");
    Files.writeString(live, lines(0, 20));
    write(100);
    drain();
    compress(old);
    rotate("fw.log.2");
    write(5);
    drain();
    assertStored(IntStream.range(0, written));
  }

  @ParameterizedTest
  @CsvSource({
    "fw.log, fw-2110.log, false",
    "fw.log, fw-2027.log, true",
    "fw, fw-2, true",
    "10.0.0.1, 10.0.0.2, false"
  })
  void anotherDevicesFilesAreLeftAlone(String own, String other, boolean isSource)
      throws Exception {
    live = live.resolveSibling(own);
    if (isSource) {
      followBoth(live, live.resolveSibling(other));
    }
    restart();
    write(20);
    assertEachLineOnce();
    Files.writeString(live.resolveSibling(other), lines(5_000, 5_010));
    Files.writeString(live.resolveSibling(other + ".1"), lines(6_000, 6_010));
    rotate(own + ".1");
    write(20);
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "{0} lines are shared, and are read before the rest is written: {1}")
  @CsvSource({"1, true", "1, false", "8, true", "8, false"})
  void twoSourcesBeginWithTheSameLines(int shared, boolean readAtOnce) throws Exception {
    host = "";
    beginTwoSourcesAlike(shared, readAtOnce);
  }

  @ParameterizedTest(name = "{0} lines are shared, and are read before the rest is written: {1}")
  @CsvSource({"1, true", "1, false", "8, true", "8, false"})
  void twoDevicesWithOneNameBeginWithTheSameLine(int shared, boolean readAtOnce) throws Exception {
    beginTwoSourcesAlike(shared, readAtOnce);
  }

  private void beginTwoSourcesAlike(int shared, boolean readAtOnce) throws Exception {
    Path other = Files.createDirectory(top.resolve("other")).resolve("fw.log");
    followBoth(live, other);
    restart();
    write(shared);
    Files.copy(live, other);
    try (FileFollower second = follower(other, LogFormat.NETFILTER)) {
      for (int turn = readAtOnce ? 0 : 1; turn < 5; turn++) {
        if (turn > 0) {
          String own = lines(written, written + 3).replace("DPT=22", "DPT=23");
          Files.writeString(other, own, APPEND);
          write(3);
        }
        drain();
        drain(second);
      }
      compress(Files.move(other, other.resolveSibling("fw.log.1")));
      Files.writeString(other, lines(500, 501));
      drain(second);
    }
    assertThat(held(store)).isEqualTo(host.isEmpty() ? 0 : shared);
    storeHeld(store);
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(2L * written + 1);
    assertThat(status.trouble()).isEmpty();
  }

  @ParameterizedTest(name = "the old files are compressed: {0}")
  @ValueSource(booleans = {false, true})
  void twoSourcesWithTheSameLinesAreRotatedWhileThePeerIsDown(boolean compressed) throws Exception {
    host = "";
    Path other = Files.createDirectory(top.resolve("other")).resolve("fw.log");
    followBoth(Files.createFile(live), Files.createFile(other));
    restart();
    try (FileFollower second = follower(other, LogFormat.NETFILTER)) {
      drain();
      drain(second);
      for (Path file : List.of(live, other)) {
        Path old = dated(Files.writeString(file.resolveSibling("fw.log.1"), lines(0, 100)));
        if (compressed) {
          compress(old);
        }
        Files.writeString(file, file.equals(live) ? lines(100, 101) : lines(101, 102));
      }
      drain();
      drain(second);
    }
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(202);
    assertThat(status.trouble()).isEmpty();
  }

  @ParameterizedTest(name = "the second is {0}, and the host is {1}")
  @CsvSource({
    "current/kern.log, gate",
    "copy/fw.log, gate",
    "copy/fw.log, gate kern.warn",
    "copy/fw.log, 2001:db8::1",
    "copy/fw.log, localhost"
  })
  void aHostWritesEachLineToTwoFollowedFiles(String name, String header) throws Exception {
    host = header;
    Path other = top.resolve(name);
    Files.createDirectories(other.getParent());
    followBoth(live, other);
    restart();
    try (FileFollower second = follower(other, LogFormat.NETFILTER)) {
      for (int turn = 1; turn < 12; turn++) {
        String text = "gate kernel: eth0: link up\n" + lines(written, written + turn);
        dated(Files.writeString(other, text, CREATE, APPEND));
        write(turn);
        drain(turn % 3 == 0 ? second : follower);
        drain(turn % 3 == 0 ? follower : second);
        if (turn % 4 == 0) {
          rotate("fw.log." + turn);
          Files.move(other, other.resolveSibling(other.getFileName() + "." + turn));
        }
      }
    }
    assertStored(IntStream.range(0, written));
    assertThat(held(store)).isEqualTo(written);
  }

  @ParameterizedTest(name = "the lines name the host ''{0}''")
  @ValueSource(strings = {"gate", ""})
  void aFilePassesFromOneSourceToAnother(String name) throws Exception {
    host = name;
    Path other = Files.createDirectory(top.resolve("other")).resolve("fw.log");
    followBoth(live, other);
    restart();
    write(20);
    drain();
    Files.move(live, other);
    try (FileFollower second = follower(other, LogFormat.NETFILTER)) {
      drain(second);
    }
    assertStored(IntStream.range(0, written));
  }

  @ParameterizedTest(name = "there is an empty live file: {0}")
  @ValueSource(booleans = {true, false})
  void rotationsAreReadThoughTheDeviceHasFallenSilent(boolean created) throws Exception {
    write(10);
    drain();
    restart();
    for (int turn = 0; turn < 3; turn++) {
      write(10);
      compress(rotate("fw.log." + turn));
    }
    if (created) {
      Files.createFile(live);
    }
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "after {0} steps")
  @ValueSource(ints = {1, 2, 3})
  void aFileIsShortenedAgainWhileTheFirstShorteningIsTakenUp(int steps) throws Exception {
    write(300);
    drain();
    for (int first : new int[] {100, 200}) {
      Files.move(
          Files.writeString(top.resolve("new"), lines(first, written)), live, REPLACE_EXISTING);
      write(10);
      for (int step = 0; step < steps; step++) {
        follower.step();
      }
    }
    drain();
    assertStored(IntStream.range(0, written));
  }

  @ParameterizedTest(name = "every {2}th line from {0} to {1}")
  @CsvSource({"400, 401, 1", "3, 800, 7", "0, 800, 7", "785, 800, 1"})
  void aFileIsFollowedAfterASampleWasImported(int from, int to, int step) throws Exception {
    write(800);
    String sample =
        IntStream.iterate(from, line -> line < to, line -> line + step)
            .mapToObj(line -> lines(line, line + 1))
            .collect(joining());
    importFile(Files.writeString(top.resolve("sample"), sample));
    drain();
    assertStored(IntStream.range(0, written));
  }

  @Test
  void sourcesThatShareAFileEachStoreTheirOwnLinesOnce() throws Exception {
    write(20);
    Files.write(live, Files.readAllLines(Findings.SAMPLES.resolve("pf.log")), APPEND);
    drain();
    Path link = Files.createSymbolicLink(top.resolve("link"), live);
    try (FileFollower pf = follower(live, LogFormat.PF);
        FileFollower twin = follower(link, LogFormat.NETFILTER)) {
      for (int turn = 0; turn < 3; turn++) {
        drain(twin);
        drain(pf);
        drain(follower);
        write(turn == 2 ? 0 : 5);
      }
    }
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(written + 4);
  }

  @Test
  void aFileIsImportedAndFollowedInTurn() throws Exception {
    for (int turn = 0; turn < 3; turn++) {
      write(100);
      importFile(live);
      write(100);
      assertEachLineOnce();
    }
    importFile(compress(rotate("fw.log.1")));
    write(1);
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "{0} lines each time, and then it is followed: {1}")
  @CsvSource({"1, false", "2, false", "100, false", "1, true", "2, true", "100, true"})
  void aFileIsImportedWhileItsLastLineIsBeingWritten(int lines, boolean followed) throws Exception {
    for (int turn = 0; turn < (followed ? 1 : 3); turn++) {
      written += lines;
      String whole = lines(0, written);
      for (int missing : followed ? new int[] {3} : new int[] {3, 3, 2}) {
        importFile(Files.writeString(live, whole.substring(0, whole.length() - missing)));
      }
      Files.writeString(live, whole);
    }
    write(1);
    if (!followed) {
      importFile(live);
    }
    assertEachLineOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBookmarkOfStateFormat2IsGoneOnFrom(boolean rotated) throws Exception {
    write(20);
    rotate("../2027-01-04/fw.10:00:00-11:00:00.log");
    write(20);
    Fingerprint finished = FileStart.of(rotate("fw.log.2")).fingerprint();
    write(20);
    Position old =
        Position.newBuilder()
            .setFile(FileStart.of(live).fingerprint())
            .setOffset(Files.size(live))
            .addLeftAlone(finished)
            .build();
    ByteString withLines = old.toByteString().concat(ByteString.copyFrom(new byte[] {3 << 3, 20}));
    String text = Base64.getEncoder().encodeToString(withLines.toByteArray());
    store.append(
        LogBatch.of(Table.FLOWS, List.of()).withBookmark(new Bookmark("file " + live, text)));
    write(20);
    if (rotated) {
      rotate("fw.log.1");
    }
    write(20);
    drain();
    compress(live.resolveSibling("fw.log.2"));
    rotate("fw.log.3");
    write(20);
    drain();
    assertStored(IntStream.range(60, written));
    assertThat(status.trouble()).isEmpty();
  }

  @ParameterizedTest(name = "it has lost its beginning: {0}")
  @ValueSource(booleans = {false, true})
  void theRowsOfStateFormat2TellOnlyWhereItsBookmarkDoesNot(boolean shortened) throws Exception {
    write(100);
    importFile(live);
    Position old =
        Position.newBuilder()
            .setFile(FileStart.of(live).fingerprint())
            .setOffset(Files.size(live))
            .build();
    new LocalSite(store)
        .forgetWhatFormat2DidNotKeep(
            new Bookmark("file " + live, Base64.getEncoder().encodeToString(old.toByteArray())));
    Files.writeString(live, shortened ? lines(60, 101) : lines(0, 100) + lines(99, 100));
    drain();
    assertStored(IntStream.concat(IntStream.range(0, 100), IntStream.of(shortened ? 100 : 99)));
  }

  @Test
  void aFileThatStateFormat2ImportedIsFollowed() throws Exception {
    write(100);
    importFile(live);
    new LocalSite(store).forgetWhatFormat2DidNotKeep(Duration.ZERO);
    write(30);
    drain();
    assertStored(IntStream.range(0, written));
    assertThat(held(store)).isEqualTo(100);
  }

  @Test
  void aFileIsFollowedAfterItWasImportedAsPartOfAnother() throws Exception {
    written = 2_000;
    write(100);
    importFile(Files.writeString(top.resolve("joined"), lines(0, written)));
    write(30);
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "host ''{0}'', {1} lines, joined {2}, less those that end in {3}")
  @CsvSource({
    "gate, 500, after, x",
    "'', 500, after, x",
    "gate, 20, between, x",
    "gate, 500, after, [05]",
    "gate, 500, after, [0-6]"
  })
  void aFileIsFollowedAfterItWasImportedWithThatOfADeviceWhoseClockIsAhead(
      String name, int lines, String where, String digits) throws Exception {
    host = name;
    String others = lines(0, 510).replace("DPT=22", "DPT=23");
    String own = lines(500 - lines, 500).replaceAll("(?m)^.*" + digits + " DPT.*\n", "");
    String joined =
        (where.equals("before") ? "" : others)
            + own
            + (where.equals("after") ? "" : others.replace("DPT=23", "DPT=24"));
    importFile(Files.writeString(top.resolve("joined"), joined));
    Files.writeString(live, lines(500 - lines, 600));
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL))
        .isEqualTo(joined.lines().count() - own.lines().count() + lines + 100);
  }

  @Test
  void aFileIsFollowedAfterItWasImportedInFrontOfALaterOne() throws Exception {
    aFileIsFollowedAfterItWasImportedWithThatOfADeviceWhoseClockIsAhead("gate", 500, "before", "x");
  }

  @Test
  void aFewRowsThatEqualImportedOnesAreStored() throws Exception {
    importFile(Files.writeString(top.resolve("archive"), lines(0, 1_000)));
    String others =
        IntStream.range(0, 90)
            .mapToObj(
                turn ->
                    lines(10 * turn + 3, 10 * turn + 4) + lines(2_000 + 9 * turn, 2_009 + 9 * turn))
            .collect(joining());
    Files.writeString(live, others.replace("gate", "wall"));
    drain();
    Files.writeString(live, lines(999, 1_000), APPEND);
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(1_901);
    assertThat(status.trouble()).isEmpty();
  }

  @Test
  void aShortFileIsFollowedAfterItWasImportedAsPartOfAnother() throws Exception {
    written = 2_000;
    write(3);
    importFile(Files.writeString(top.resolve("joined"), lines(0, written)));
    drain();
    assertStored(IntStream.range(0, written));
  }

  @Test
  void aFileIsFollowedAfterItsEndWasImported() throws Exception {
    write(800);
    importFile(Files.writeString(top.resolve("sample"), lines(700, 800)));
    assertEachLineOnce();
  }

  @Test
  void aFileIsFollowedAfterItsLastTenLinesWereImported() throws Exception {
    write(800);
    importFile(Files.writeString(top.resolve("sample"), lines(790, 800)));
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "without those that end in {0}")
  @ValueSource(strings = {"[05]", "[0-6]"})
  void aFollowedFileHasImportedLinesAmongOthers(String digits) throws Exception {
    String some = lines(0, 1_000).replaceAll("(?m)^.*" + digits + " DPT.*\n", "");
    importFile(Files.writeString(top.resolve("some"), some));
    Files.writeString(live, lines(500, 1_500));
    drain();
    long earlier = some.lines().count() / 2;
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(earlier + 1_000);
    assertThat(held(store)).isEqualTo(earlier);
  }

  @ParameterizedTest(name = "no verdict in those that end in {0}")
  @ValueSource(strings = {"[05]", "[0-6]"})
  void aLongFileIsImportedWithoutADefaultActionAndFollowedWithOne(String digits) throws Exception {
    String later = lines(20, 50_000).replaceAll("DROP(?=.*" + digits + " DPT)", "scan");
    Files.writeString(live, lines(0, 5).replace("DROP", "scan") + lines(5, 20) + later);
    new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {})
        .read(live, new LineOptions(options.clock(), null));
    drain();
    try (Snapshot snapshot = store.pin()) {
      List<String> ports = SampleRows.select(snapshot, "src_port", Table.FIREWALL);
      assertThat(ports.size()).isEqualTo(Set.copyOf(ports).size());
      assertThat(ports.size()).isEqualTo(50_000);
      assertThat(held(store)).isZero();
    }
  }

  @Test
  void aFollowedDeviceWritesSomeOfTheVeryLinesOfAnImportedOne() throws Exception {
    host = "";
    followSomeOfTheVeryLinesOfAnImport();
  }

  @Test
  void aFollowedDeviceHasTheNameAndSomeOfTheVeryLinesOfAnImportedOne() throws Exception {
    followSomeOfTheVeryLinesOfAnImport();
  }

  private void followSomeOfTheVeryLinesOfAnImport() throws Exception {

    importFile(Files.writeString(top.resolve("first"), lines(0, 1_000)));
    Files.writeString(live, lines(1, 1_000).replaceAll("(?<![05]) DPT=22", " DPT=23"));
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(1_999 - 199);
    storeHeld(store);
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(1_999);
  }

  @Test
  void aVeryLongFileWithFewVerdictsIsImportedAndThenFollowed() throws Exception {
    String later = lines(20, 150_000).replaceAll("DROP(?=.*[0-6] DPT)", "scan");
    String text = lines(0, 5).replace("DROP", "scan") + lines(5, 20) + later;
    Files.writeString(live, text.replaceAll("SPT=(\\d+)(\\d{4}) DPT=22", "SPT=$2 DPT=10$1"));
    new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {})
        .read(live, new LineOptions(options.clock(), null));
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(150_000);
  }

  @Test
  void anImportedRowHasOnlyOneCopyThoughThePeerRestarts() throws Exception {
    write(100);
    importFile(live);
    drain();
    restart();
    Files.writeString(live, lines(99, 100), APPEND);
    drain();
    assertStored(IntStream.concat(IntStream.range(0, 100), IntStream.of(99)));
  }

  @Test
  void theEndOfAnImportedFileIsFollowedInAnotherZone() throws Exception {
    importFile(
        Files.writeString(
            top.resolve("joined"),
            traditional(0) + traditional(1) + traditional(2) + traditional(3)));
    Files.writeString(live, traditional(2) + traditional(3));
    options = new LineOptions(options.clock().withZone(ZoneOffset.ofHours(9)), null);
    restart();
    drain();
    assertStored(IntStream.range(0, 4));
  }

  @Test
  void aPieceOfAFollowedFileIsImported() throws Exception {
    write(100);
    drain();
    importFile(Files.writeString(top.resolve("piece"), lines(50, 100)));
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "its own bookmark of that format is known: {0}")
  @ValueSource(booleans = {true, false})
  void anotherDevicesRowOfStateFormat2IsNotSilentlyTakenForACopy(boolean bookmarked)
      throws Exception {
    Files.writeString(live, lines(200, 201));
    Position old = Position.newBuilder().setFile(FileStart.of(live).fingerprint()).build();
    Path other = Files.writeString(top.resolve("other"), lines(0, 100).replace("gate", "wall"));
    try (FileFollower second = follower(other, LogFormat.NETFILTER)) {
      drain(second);
    }
    new LocalSite(store).forgetWhatFormat2DidNotKeep(new Bookmark("file " + other, ""));
    if (bookmarked) {
      String text = Base64.getEncoder().encodeToString(old.toByteArray());
      store.append(
          LogBatch.of(Table.FLOWS, List.of()).withBookmark(new Bookmark("file " + live, text)));
    }
    Files.writeString(live, lines(50, 51) + lines(201, 210), APPEND);
    drain();
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(bookmarked ? 111 : 110);
    assertThat(held(store)).isEqualTo(bookmarked ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anyMixOfTheseStoresEachLineOnce(long seed) throws Exception {
    Random random = new Random(seed);
    write(1);
    drain();
    for (int action = 0; action < 150; action++) {
      write(1 + random.nextInt(30));
      switch (random.nextInt(9)) {
        case 0, 1, 2 -> follower.step();
        case 3 -> restart();
        case 4 -> rotate("fw.log." + action);
        case 5 -> compress(rotate("fw.log." + action));
        case 6 -> importFile(live);
        case 7 -> Files.move(Files.copy(live, top.resolve("draft")), live, REPLACE_EXISTING);
        default -> {
          drain();
          List<String> lines = Files.readAllLines(live);
          Files.write(live, lines.subList(0, Math.max(1, lines.size() - random.nextInt(5))));
          write(1);
          drain();
          rotate("fw.log." + action);
        }
      }
    }
    write(1);
    drain();
    assertStored(IntStream.range(0, written));
  }

  private FileFollower follower(Path file, LogFormat format) {
    return new FileFollower(file, followed, format, options, store, status, Duration.ZERO);
  }

  private void followBoth(Path one, Path other) {
    followed.claim(LogFormat.NETFILTER, one);
    followed.claim(LogFormat.NETFILTER, other);
  }

  private void restart() throws IOException {
    follower.close();
    status = new SourceStatus("test");
    follower = follower(live, LogFormat.NETFILTER);
  }

  private void importFile(Path file) throws IOException {
    new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {}).read(file, Findings.OPTIONS);
  }

  private String lines(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(
            line ->
                "%s %s kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=TCP SPT=%d DPT=22 SYN\n"
                    .formatted(Instant.ofEpochSecond(1_799_000_000 + line), host, line))
        .collect(joining());
  }

  /** Lines that all have the time of the first. */
  private String burst(int from, int to) {
    return lines(from, to).replaceAll("(?m)^\\S+", Instant.ofEpochSecond(1_799_000_000).toString());
  }

  private String traditional(int line) {
    return lines(line, line + 1).replaceFirst("\\S+T(\\S+)Z", "Jan  3 $1");
  }

  /** Rotates as logrotate does by default: each older file gets the next number. */
  private void renumber() throws IOException {
    for (int number = written; number > 0; number--) {
      Path older = live.resolveSibling("fw.log." + number);
      if (Files.exists(older)) {
        Files.move(older, live.resolveSibling("fw.log." + (number + 1)));
      }
    }
    rotate("fw.log.1");
  }

  private void write(int count) throws IOException {
    Files.writeString(live, lines(written, written + count), UTF_8, CREATE, APPEND);
    written += count;
    dated(live);
  }

  private Path rotate(String name) throws IOException {
    Path rotated = live.resolveSibling(name).normalize();
    Files.createDirectories(rotated.getParent());
    return Files.move(live, rotated);
  }

  /** As {@code gzip <FILE >FILE.gz} does, this gives the archive a new time. */
  private Path compress(Path file) throws IOException {
    Path packed = file.resolveSibling(file.getFileName() + ".gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      Files.copy(file, out);
    }
    Files.delete(file);
    return dated(packed);
  }

  /** Real changes are not within one tick of the file system's clock. */
  private Path dated(Path file) throws IOException {
    fileMillis += 1_000;
    return Files.setLastModifiedTime(file, FileTime.fromMillis(fileMillis));
  }

  private void drain() throws IOException {
    drain(follower);
  }

  static void drain(FileFollower some) throws IOException {
    for (int idle = 0; idle < 2; ) {
      idle = some.step() ? 0 : idle + 1;
    }
  }

  private void assertEachLineOnce() throws Exception {
    drain();
    assertStored(IntStream.range(0, written));
    assertThat(status.trouble()).isEmpty();
    assertThat(held(store)).isZero();
  }

  private void assertStored(IntStream lines) throws Exception {
    try (Snapshot snapshot = store.pin()) {
      List<String> ports = SampleRows.select(snapshot, "src_port", Table.FIREWALL);
      assertThat(ports.stream().mapToInt(Integer::parseInt).sorted().toArray())
          .isEqualTo(lines.toArray());
    }
  }
}
