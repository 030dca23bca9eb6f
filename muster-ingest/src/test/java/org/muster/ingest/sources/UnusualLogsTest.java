package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.testing.ExpectedFailure;
import org.muster.ingest.Findings;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.files.LogFormat;
import org.muster.runtime.files.FileDisk;
import org.muster.store.SiteStore;
import org.muster.store.batches.Gap;

/** However a log is laid out or written, each of its lines is stored or lies in a gap. */
class UnusualLogsTest {
  private static final String LOST = "lines that are neither stored nor in a gap";

  @TempDir Path top;
  private SiteStore store;
  private Path live;
  private int written;
  private int mostOpen = 256;
  private long pausedNanos;
  private long fileMillis = System.currentTimeMillis();

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(top.resolve("store"), "site");
    live = Files.createDirectory(top.resolve("logs")).resolve("fw.log");
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  @Test
  void aLinksTargetIsRotatedTwiceBetweenTwoLooks() throws Exception {
    Path link = Files.createDirectory(top.resolve("links")).resolve("container.log");
    Files.createSymbolicLink(link, write(live));
    try (FileFollower follower = follow(link)) {
      Files.move(live, live.resolveSibling("fw.log.2"));
      Files.move(write(live), live.resolveSibling("fw.log.1"));
      write(live);
      assertNothingIsLost(follower);
    }
    assertEachIsStoredOnce();
  }

  @Test
  void aWriterSetsTheSizeFirstAndFillsTheFileLater() throws Exception {
    try (RandomAccessFile writer = new RandomAccessFile(live.toFile(), "rw")) {
      writer.setLength(1 << 16);
      // These fill the first kilobyte, by which a file is known.
      writer.write((nextLines() + nextLines()).getBytes(UTF_8));
      try (FileFollower follower = follow(dated(live))) {
        writer.write(nextLines().getBytes(UTF_8));
        Files.move(dated(live), live.resolveSibling("fw.log.1"));
        write(live);
        assertNothingIsLost(follower);
      }
    }
  }

  @Test
  void aFileIsMadeAndRemovedBetweenTwoLooks() throws Exception {
    try (FileFollower follower = follow(write(live))) {
      Files.move(live, live.resolveSibling("fw.log.1"));
      Files.delete(write(live));
      write(live);
      assertNothingIsLost(follower);
    }
  }

  @Test
  void aHostsOnlyFileIsLeftInYesterdaysFolderDuringAStop() throws Exception {
    Path yesterday = Files.createDirectory(top.resolve("2027-01-01"));
    Path current = Files.createSymbolicLink(top.resolve("current"), yesterday);
    write(current.resolve("busy.log"));
    followPattern(current.resolve("*.log"));
    write(current.resolve("quiet.log"));
    Files.delete(current);
    Files.createSymbolicLink(current, Files.createDirectory(top.resolve("2027-01-02")));
    write(current.resolve("busy.log"));
    followPattern(current.resolve("*.log"));

    assertEachIsStoredOnce();
  }

  @Test
  void aFileThatIsAllRoomIsFilledBitByBit() throws Exception {
    try (RandomAccessFile writer = new RandomAccessFile(live.toFile(), "rw")) {
      writer.setLength(1 << 20);
      try (FileFollower follower = follow(dated(live))) {
        // Pieces end inside lines, and inside the first kilobyte.
        for (String piece : Splitter.fixedLength(333).split(nextLines() + nextLines())) {
          writer.write(piece.getBytes(UTF_8));
          ChangedFilesTest.drain(follower);
        }
      }
      writer.write(nextLines().getBytes(UTF_8));
      try (FileFollower follower = follow(dated(live))) {
        writer.seek(1 << 19);
        writer.write(nextLines().getBytes(UTF_8));
        Files.move(dated(live), live.resolveSibling("fw.log.1"));
        write(live);
        ChangedFilesTest.drain(follower);
      }
    }
    assertEachIsStoredOnce();
    assertThat(FirewallLog.gapsAt(store, written - 1)).isEmpty();
  }

  @Test
  void aHoleFollowsAFilesFirstLineAndRoomItsLast() throws Exception {
    try (RandomAccessFile writer = new RandomAccessFile(live.toFile(), "rw")) {
      writer.setLength(1 << 20);
      writer.write(FirewallLog.lines("fw", 0, ++written).getBytes(UTF_8));
      writer.seek(1 << 19);
      writer.write(nextLines().getBytes(UTF_8));
    }
    follow(dated(live)).close();
    assertEachIsStoredOnce();
  }

  @Test
  void aChainOfLinksIsRotatedTwiceDuringAStop() throws Exception {
    Path links = Files.createDirectory(top.resolve("links"));
    Files.createSymbolicLink(links.resolve("pod"), links.relativize(write(live)));
    Files.createSymbolicLink(links.resolve("container.log"), Path.of("pod"));
    followPattern(links.resolve("*.log"));
    Files.move(live, live.resolveSibling("fw.log.20270104-110000"));
    Files.move(write(live), live.resolveSibling("fw.log.20270104-120000"));
    write(live);
    followPattern(links.resolve("*.log"));

    assertEachIsStoredOnce();
  }

  @Test
  void filesThatPassUnseenAndAreKeptLeaveNoGap() throws Exception {
    try (FileFollower follower = follow(write(live))) {
      Files.move(live, live.resolveSibling("fw.log.3"));
      Files.move(write(live), live.resolveSibling("fw.log.2"));
      Files.move(Files.createFile(live), live.resolveSibling("fw.log.1"));
      write(live);
      ChangedFilesTest.drain(follower);
    }
    assertEachIsStoredOnce();
    assertThat(FirewallLog.gapsAt(store, written - 1)).isEmpty();
  }

  @Test
  void aLinksTargetIsMadeAndMovedFarAwayBetweenTwoLooks() throws Exception {
    Path link = Files.createDirectory(top.resolve("links")).resolve("container.log");
    Files.createSymbolicLink(link, write(live));
    try (FileFollower follower = follow(link)) {
      Files.move(live, live.resolveSibling("fw.log.1"));
      Files.move(write(live), top.resolve("elsewhere"));
      write(live);
      assertNothingIsLost(follower);
    }
  }

  @Test
  void aNewNameComesAndGoesBetweenTwoListings() throws Exception {
    write(live);
    assertNothingIsLost(
        followPattern(
            live.resolveSibling("*.log"),
            () -> {
              Files.delete(write(live.resolveSibling("job.log")));
              return write(live);
            }));
  }

  @ParameterizedTest
  @ValueSource(strings = {"job.done", "../job.log"})
  void aNewNameIsMovedOutOfThePatternBetweenTwoListings(String to) throws Exception {
    write(live);
    assertNothingIsLost(
        followPattern(
            live.resolveSibling("*.log"),
            () -> {
              Files.move(write(live.resolveSibling("job.log")), live.resolveSibling(to));
              return write(live);
            }));
  }

  @Test
  void oneThatIsRenamedWithinThePatternLeavesNoGap() throws Exception {
    write(live);
    followPattern(
        live.resolveSibling("*.log"),
        () -> Files.move(write(live.resolveSibling("draft.log")), live.resolveSibling("job.log")));

    assertEachIsStoredOnce();
    assertThat(FirewallLog.gapsAt(store, written - 1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "stopped", "rotated", "compressed"})
  void placesThatWerePassedAreFilledInAnyOrder(String when) throws Exception {
    List<byte[]> places = Stream.generate(() -> nextLines().getBytes(UTF_8)).limit(9).toList();
    try (RandomAccessFile writer = new RandomAccessFile(live.toFile(), "rw")) {
      writer.setLength(1 << 16);
      fill(writer, places, 0, 1, 5, 7, 8);
      try (FileFollower follower = follow(dated(live))) {
        fill(writer, places, 3);
        ChangedFilesTest.drain(follower);
        if (when.equals("running")) {
          fill(writer, places, 6, 2, 4);
          ChangedFilesTest.drain(follower);
          assertEachIsStoredOnce();
        }
      }
      fill(writer, places, 6, 2, 4);
    }
    if (when.equals("rotated")) {
      dated(Files.move(live, live.resolveSibling("fw.log.1")));
    } else if (when.equals("compressed")) {
      Path archive = live.resolveSibling("fw.log.1.gz");
      try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(archive))) {
        Files.copy(live, out);
      }
      dated(archive);
      Files.delete(live);
    }
    follow(Files.exists(live) ? live : write(live)).close();

    assertEachIsStoredOnce();
    assertThat(store.head().heldRecords()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHoleIsFilledWhileTheLastLineLacksItsNewline(boolean isStored) throws Exception {
    List<byte[]> places = Stream.generate(() -> nextLines().getBytes(UTF_8)).limit(6).toList();
    try (RandomAccessFile writer = new RandomAccessFile(live.toFile(), "rw")) {
      fill(writer, places, 0, 1, 3, 4, 5);
      writer.setLength(writer.length() - 1);
      try (FileFollower follower = follow(dated(live))) {
        assertThat(!isStored || follower.takeLastLine()).isTrue();
        fill(writer, places, 2);
        ChangedFilesTest.drain(follower);
        assertThat(follower.takeLastLine()).isTrue();
        assertNothingIsLost(follower);
        assertThat(FirewallLog.stored(store)).hasSize(isStored ? 50 : 60);
        fill(writer, places, 5);
        ChangedFilesTest.drain(follower);
        assertThat(follower.unstoredGaps()).isEmpty();
      }
    }
    assertEachIsStoredOnce();
  }

  @Test
  void aHoleBeginsInsideALine() throws Exception {
    List<byte[]> places = Stream.generate(() -> nextLines().getBytes(UTF_8)).limit(6).toList();
    try (RandomAccessFile writer = new RandomAccessFile(live.toFile(), "rw")) {
      fill(writer, places, 0, 1);
      writer.write(places.get(2), 0, 30);
      fill(writer, places, 4, 5);
      try (FileFollower follower = follow(dated(live))) {
        fill(writer, places, 3);
        ChangedFilesTest.drain(follower);
        fill(writer, places, 2);
        ChangedFilesTest.drain(follower);
      }
    }
    assertEachIsStoredOnce();
  }

  @Test
  @ExpectedFailure(value = "hole-near-a-logs-start", showing = "held records")
  void aHoleLiesWithinAFilesFirstLines() throws Exception {
    List<byte[]> places = Stream.generate(() -> nextLines().getBytes(UTF_8)).limit(6).toList();
    try (RandomAccessFile writer = new RandomAccessFile(live.toFile(), "rw")) {
      writer.write(places.getFirst(), 0, 300);
      fill(writer, places, 1, 3, 5);
      try (FileFollower follower = follow(dated(live))) {
        fill(writer, places, 0, 2, 4);
        ChangedFilesTest.drain(follower);
      }
    }
    assertThat(store.head().heldRecords()).as("held records").isZero();
    assertEachIsStoredOnce();
  }

  @Test
  void aPlaceAtTheVeryBeginningIsFilledLast() throws Exception {
    List<byte[]> places = Stream.generate(() -> nextLines().getBytes(UTF_8)).limit(3).toList();
    try (RandomAccessFile writer = new RandomAccessFile(live.toFile(), "rw")) {
      fill(writer, places, 1, 2);
      try (FileFollower follower = follow(dated(live))) {
        fill(writer, places, 0);
        ChangedFilesTest.drain(follower);
      }
    }
    assertEachIsStoredOnce();
  }

  private static void fill(RandomAccessFile writer, List<byte[]> places, int... some)
      throws IOException {
    for (int place : some) {
      writer.seek(places.stream().limit(place).mapToLong(bytes -> bytes.length).sum());
      writer.write(places.get(place));
    }
  }

  @Test
  void aLaterPlaceInTheRoomIsFilledBeforeAnEarlierOne() throws Exception {
    try (RandomAccessFile writer = new RandomAccessFile(live.toFile(), "rw")) {
      writer.setLength(1 << 16);
      writer.write((nextLines() + nextLines()).getBytes(UTF_8));
      long place = writer.getFilePointer();
      byte[] earlier = nextLines().getBytes(UTF_8);
      writer.seek(place + earlier.length);
      writer.write(nextLines().getBytes(UTF_8));
      try (FileFollower follower = follow(dated(live))) {
        writer.write(nextLines().getBytes(UTF_8));
        writer.write(nextLines().getBytes(UTF_8));
        ChangedFilesTest.drain(follower);
        writer.seek(place);
        writer.write(earlier);
        assertNothingIsLost(follower);
      }
    }
  }

  @Test
  void aNewNameIsArchivedBetweenTwoListings() throws Exception {
    write(live);
    Path old = Files.createDirectory(live.resolveSibling("old"));
    assertNothingIsLost(
        followPattern(
            live.resolveSibling("*.log"),
            () -> {
              Files.move(write(live.resolveSibling("job.log")), old.resolve("job.log.1"));
              return write(live);
            }));
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "moved away", "overwritten", "rotated twice", "then dated"})
  void aNewNamesFirstFileGoesBeforeAListing(String how) throws Exception {
    write(live);
    Path job = live.resolveSibling("job.log");
    assertNothingIsLost(
        followPattern(
            live.resolveSibling("*.log"),
            () -> {
              write(job);
              switch (how) {
                case "moved away" -> Files.move(job, farFolder().resolve("job"));
                case "overwritten" ->
                    Files.move(write(job.resolveSibling("new.log")), job, REPLACE_EXISTING);
                case "rotated twice" -> {
                  Files.move(job, job.resolveSibling("job.log.1"));
                  Files.move(write(job), job.resolveSibling("job.log.1"), REPLACE_EXISTING);
                }
                default -> Files.delete(job);
              }
              write(job);
              if (how.equals("then dated")) {
                Files.move(
                    job, Files.createDirectory(top.resolve("2027-01-04")).resolve("job.log"));
              }
              return write(live);
            }));
  }

  @ParameterizedTest
  @ValueSource(strings = {"job.log.1", "other.log"})
  void aNewNamesFirstFileThatStaysInReachLeavesNoGap(String name) throws Exception {
    write(live);
    Path job = live.resolveSibling("job.log");
    followPattern(
        live.resolveSibling("*.log"),
        () -> {
          Files.move(write(job), job.resolveSibling(name));
          Files.createDirectory(job.resolveSibling("folder.log"));
          return write(job);
        });
    assertEachIsStoredOnce();
    assertThat(FirewallLog.gapsAt(store, written - 1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewFileThatGoesBetweenItsListingAndItsTurnIsRead(boolean isMoved) throws Exception {
    write(live);
    try (SenderMemories memories = new SenderMemories(new FileDisk(top.resolve("memories")));
        PatternFollower follower = newFollower(live.resolveSibling("*.log"), memories)) {
      drain(follower);
      Path job = write(live.resolveSibling("job.log"));
      follower.listFolder();
      if (isMoved) {
        Files.move(job, farFolder().resolve("job"));
      } else {
        Files.delete(job);
      }
      for (boolean more = true; more; ) {
        more = follower.step();
      }
      drain(follower);
    }
    assertEachIsStoredOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListedNameLosesAFileThatWasNeverOpened(boolean isStopped) throws Exception {
    write(live);
    Path pattern = live.resolveSibling("*.log");
    Path job = live.resolveSibling("job.log");
    try (SenderMemories memories = new SenderMemories(new FileDisk(top.resolve("memories")));
        PatternFollower follower = newFollower(pattern, memories)) {
      drain(follower);
      write(job);
      follower.listFolder();
      Files.delete(job);
      if (!isStopped) {
        Files.delete(write(job));
        drain(follower);
      }
    }
    write(live);
    assertNothingIsLost(followPattern(pattern));
  }

  private Path farFolder() throws IOException {
    return Files.createDirectories(top.resolve("far/a/b"));
  }

  @ParameterizedTest
  @CsvSource({
    "fw.log, 2027/01/10 2027/01/11 2027/01/12",
    "fw.log, 2026/12/31 2027/01/01 2027/01/02",
    "fw.log, 2026/12/30 2026/12/31 2027/01/01",
    "*.log, 2027/01/10 2027/01/11 2027/01/12",
    "*.log, 2026/12/31 2027/01/01 2027/01/02",
    "*.log, 20270110 20270111 20270112"
  })
  void aFoldersLinkIsMovedTwiceInAPause(String name, String days) throws Exception {
    assertNothingIsLost(followThroughALink(name, days));
  }

  @ParameterizedTest
  @CsvSource({
    "fw.log, 2027/01/10 2027/01/11",
    "*.log, 2027/01/10 2027/01/11",
    "fw.log, 2027-01-10 2027-01-11 2027-01-12",
    "*.log, 2027-01-10 2027-01-11 2027-01-12"
  })
  void oneThatLeadsToNoUnreadFolderLeavesNoGap(String name, String days) throws Exception {
    assertThat(followThroughALink(name, days)).isEmpty();
    assertEachIsStoredOnce();
    assertThat(FirewallLog.gapsAt(store, written - 1)).isEmpty();
  }

  /** A pattern's file has another name in each folder. */
  private List<Gap> followThroughALink(String name, String days) throws Exception {
    Deque<String> folders = new ArrayDeque<>(Splitter.on(' ').splitToList(days));
    Path current = top.resolve("current");
    Callable<Path> nextDay =
        () -> {
          Files.deleteIfExists(current);
          Path day = Files.createDirectories(top.resolve(folders.remove()));
          Files.createSymbolicLink(current, day);
          Path file = write(current.resolve(name.replace("*", "fw" + folders.size())));
          Files.setLastModifiedTime(day, Files.getLastModifiedTime(file));
          return file;
        };
    Callable<?> pause =
        () -> {
          pausedNanos += Duration.ofDays(2).toNanos();
          while (!folders.isEmpty()) {
            nextDay.call();
          }
          return current;
        };
    Path first = nextDay.call();
    if (name.contains("*")) {
      return followPattern(current.resolve(name), pause);
    }
    try (FileFollower follower = follow(first)) {
      pause.call();
      ChangedFilesTest.drain(follower);
      return follower.unstoredGaps();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"fw.log", "*.log"})
  void aFolderIsMovedFarAwayTwiceInAPause(String name) throws Exception {
    Callable<?> pause =
        () -> {
          pausedNanos += Duration.ofDays(2).toNanos();
          for (String day : List.of("monday", "tuesday")) {
            Files.move(live.getParent(), farFolder().resolve(day));
            write(Files.createDirectory(live.getParent()).resolve("fw.log"));
          }
          return live;
        };
    write(live);
    if (name.contains("*")) {
      assertNothingIsLost(followPattern(live.resolveSibling(name), pause));
    } else {
      try (FileFollower follower = follow(live)) {
        pause.call();
        assertNothingIsLost(follower);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFilePassesUnderTheNameOfALogThatRests(boolean isRemade) throws Exception {
    Path quiet = write(live.resolveSibling("quiet.log"));
    write(live);
    mostOpen = 1;
    assertNothingIsLost(
        followPattern(
            live.resolveSibling("*.log"),
            () -> {
              Files.move(quiet, quiet.resolveSibling("quiet.log.1"));
              Files.delete(write(quiet));
              if (isRemade) {
                write(quiet);
              }
              return write(live);
            }));
  }

  @Test
  void aHostsOnlyFileIsLeftInAFolderWithoutADate() throws Exception {
    Path current = Files.createSymbolicLink(top.resolve("current"), live.getParent());
    write(current.resolve("busy.log"));
    followPattern(current.resolve("*.log"));
    write(current.resolve("quiet.log"));
    Files.delete(current);
    Files.createSymbolicLink(current, Files.createDirectory(top.resolve("next")));
    write(current.resolve("busy.log"));

    assertNothingIsLost(followPattern(current.resolve("*.log")));
  }

  @Test
  void aNewLogThatComesCompressedLeavesNoGapBeforeItsLines() throws Exception {
    write(live);
    followPattern(
        live.resolveSibling("*.log"),
        () -> {
          Path archive = live.resolveSibling("job.log.gz");
          try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(archive))) {
            out.write(nextLines().getBytes(UTF_8));
          }
          return dated(archive);
        });
    assertEachIsStoredOnce();
    assertThat(FirewallLog.gapsAt(store, -10_000_000)).isEmpty();
  }

  @Test
  void aHostsOnlyFileIsArchivedDuringAStop() throws Exception {
    write(live);
    followPattern(live.resolveSibling("*.log"));
    Path old = Files.createDirectory(live.resolveSibling("old"));
    Files.move(write(live.resolveSibling("quiet.log")), old.resolve("quiet.log.1"));
    write(live);

    assertNothingIsLost(followPattern(live.resolveSibling("*.log")));
  }

  @Test
  void anotherProgramsLogsBesideAPatternLeaveNoGap() throws Exception {
    write(live);
    followPattern(live.resolveSibling("*.log"));
    Path other = Files.createDirectory(top.resolve("other"));
    Files.writeString(other.resolve("vpn.log.1"), FirewallLog.lines("vpn", 100, 110));
    Files.writeString(other.resolve("vpn.log"), FirewallLog.lines("vpn", 110, 120));
    Files.writeString(other.resolve("apt.log.1"), "Installed 3 packages\n");
    write(live);
    followPattern(live.resolveSibling("*.log"));

    assertEachIsStoredOnce();
    assertThat(FirewallLog.gapsAt(store, written - 1)).isEmpty();
  }

  @Test
  void aTwinThatCameWhileThePeerRanIsNotTakenForARotation() throws Exception {
    Path twin = Files.createDirectory(top.resolve("other")).resolve("fw.log");
    try (FileFollower follower = follow(write(live))) {
      Files.copy(live, twin);
      write(live);
      Files.writeString(twin, FirewallLog.lines("fw", 10, 20), APPEND);
      ChangedFilesTest.drain(follower);
    }
    Files.writeString(twin, FirewallLog.lines("fw", 100, 110), APPEND);
    dated(Files.copy(twin, twin.resolveSibling("fw.log.1")));
    Files.delete(twin);
    Files.delete(live);
    follow(write(live)).close();

    assertThat(FirewallLog.stored(store))
        .filteredOn(line -> line >= written)
        .as("the other log's lines")
        .isEmpty();
  }

  private FileFollower follow(Path file) throws IOException {
    FileFollower follower =
        new FileFollower(
            file,
            new SourceIndex(System::nanoTime),
            LogFormat.NETFILTER,
            Findings.OPTIONS,
            store,
            new SourceStatus("fw"),
            Duration.ZERO);
    ChangedFilesTest.drain(follower);
    return follower;
  }

  /** Reads all that there is and stops. Returns the gaps that only the follower knew. */
  private List<Gap> followPattern(Path pattern) throws Exception {
    return followPattern(pattern, () -> pattern);
  }

  private List<Gap> followPattern(Path pattern, Callable<?> meanwhile) throws Exception {
    try (SenderMemories memories = new SenderMemories(new FileDisk(top.resolve("memories")));
        PatternFollower follower = newFollower(pattern, memories)) {
      drain(follower);
      meanwhile.call();
      drain(follower);
      return follower.unstoredGaps();
    }
  }

  private PatternFollower newFollower(Path pattern, SenderMemories memories) {
    return new PatternFollower(
        new FollowedPath(pattern, LogFormat.NETFILTER, Findings.OPTIONS, ""),
        new FollowedLogs(store, new ArrayList<>(), memories, Duration.ZERO, () -> pausedNanos),
        mostOpen);
  }

  private static void drain(PatternFollower follower) throws IOException {
    for (int listings = 0; listings < 2; listings += follower.step() ? 0 : 1) {
      if (!follower.isAmidRound()) {
        follower.listFolder();
      }
    }
  }

  private void assertEachIsStoredOnce() throws Exception {
    assertThat(FirewallLog.stored(store))
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, written).boxed().toList());
  }

  private void assertNothingIsLost(FileFollower follower) throws Exception {
    ChangedFilesTest.drain(follower);
    assertNothingIsLost(follower.unstoredGaps());
  }

  private void assertNothingIsLost(List<Gap> unstored) throws Exception {
    Runnable hide = store.unstoredGaps().show(() -> unstored);
    List<Integer> stored = FirewallLog.stored(store);
    List<Integer> lost = new ArrayList<>();
    for (int line = 0; line < written; line++) {
      if (!stored.contains(line) && FirewallLog.gapsAt(store, line).isEmpty()) {
        lost.add(line);
      }
    }
    hide.run();
    assertThat(stored).contains(0, written - 1);
    assertThat(lost).as(LOST).isEmpty();
  }

  private String nextLines() {
    written += 10;
    return FirewallLog.lines("fw", written - 10, written);
  }

  private Path write(Path file) throws IOException {
    return dated(Files.writeString(file, nextLines(), CREATE, APPEND));
  }

  /** The file system's clock is too coarse to order these steps. */
  private Path dated(Path file) throws IOException {
    fileMillis = Math.max(fileMillis, System.currentTimeMillis()) + 1;
    return Files.setLastModifiedTime(file, FileTime.fromMillis(fileMillis));
  }
}
