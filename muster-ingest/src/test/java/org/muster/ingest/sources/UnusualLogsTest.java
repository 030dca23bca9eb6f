package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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

  @Test
  @ExpectedFailure(value = "room-that-is-filled-out-of-order", showing = LOST)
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
  @ExpectedFailure(value = "unseen-twins-archive-is-stored", showing = "the other log's lines")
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
        PatternFollower follower =
            new PatternFollower(
                new FollowedPath(pattern, LogFormat.NETFILTER, Findings.OPTIONS, ""),
                new FollowedLogs(
                    store, new ArrayList<>(), memories, Duration.ZERO, System::nanoTime))) {
      drain(follower);
      meanwhile.call();
      drain(follower);
      return follower.unstoredGaps();
    }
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
