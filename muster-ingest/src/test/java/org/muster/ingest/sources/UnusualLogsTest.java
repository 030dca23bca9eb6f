package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
  @ExpectedFailure(value = "linked-log-loses-a-rotation", showing = LOST)
  void aLinksTargetIsRotatedTwiceBetweenTwoLooks() throws Exception {
    Path link = Files.createDirectory(top.resolve("links")).resolve("container.log");
    Files.createSymbolicLink(link, write(live));
    try (FileFollower follower = follow(link)) {
      Files.move(live, live.resolveSibling("fw.log.2"));
      Files.move(write(live), live.resolveSibling("fw.log.1"));
      write(live);
      assertNothingIsLost(follower);
    }
  }

  @Test
  @ExpectedFailure(value = "preallocated-log-loses-lines", showing = LOST)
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
  @ExpectedFailure(value = "short-lived-file-leaves-no-gap", showing = LOST)
  void aFileIsMadeAndRemovedBetweenTwoLooks() throws Exception {
    try (FileFollower follower = follow(write(live))) {
      Files.move(live, live.resolveSibling("fw.log.1"));
      Files.delete(write(live));
      write(live);
      assertNothingIsLost(follower);
    }
  }

  @Test
  @ExpectedFailure(value = "file-rotated-away-under-a-pattern", showing = LOST)
  void aHostsOnlyFileIsLeftInYesterdaysFolderDuringAStop() throws Exception {
    Path yesterday = Files.createDirectory(top.resolve("2027-01-01"));
    Path current = Files.createSymbolicLink(top.resolve("current"), yesterday);
    write(current.resolve("busy.log"));
    followPattern(current.resolve("*.log"));
    write(current.resolve("quiet.log"));
    Files.delete(current);
    Files.createSymbolicLink(current, Files.createDirectory(top.resolve("2027-01-02")));
    write(current.resolve("busy.log"));

    assertNothingIsLost(followPattern(current.resolve("*.log")));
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
  private List<Gap> followPattern(Path pattern) throws IOException {
    try (SenderMemories memories = new SenderMemories(new FileDisk(top.resolve("memories")));
        PatternFollower follower =
            new PatternFollower(
                new FollowedPath(pattern, LogFormat.NETFILTER, Findings.OPTIONS, ""),
                new FollowedLogs(
                    store, new ArrayList<>(), memories, Duration.ZERO, System::nanoTime))) {
      for (int listings = 0; listings < 2; listings += follower.step() ? 0 : 1) {
        if (!follower.isAmidRound()) {
          follower.listFolder();
        }
      }
      return follower.unstoredGaps();
    }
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
