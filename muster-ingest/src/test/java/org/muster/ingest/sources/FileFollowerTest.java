package org.muster.ingest.sources;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.ingest.DropReason;
import org.muster.ingest.Findings;
import org.muster.ingest.ZeekLog;
import org.muster.ingest.files.LogFormat;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;

class FileFollowerTest {
  @TempDir Path folder;
  private final SourceStatus status = new SourceStatus("test");
  private Path live;
  private SiteStore store;
  private FileFollower follower;
  private long written;
  private int rotations;

  @BeforeEach
  void start() throws IOException {
    live = folder.resolve("conn.log");
    Files.writeString(live, ZeekLog.header(0));
    store = SiteStore.open(folder.resolve("store"), "site");
    follower =
        new FileFollower(
            live,
            new SourceIndex(System::nanoTime),
            LogFormat.ZEEK,
            Findings.OPTIONS,
            store,
            status,
            Duration.ZERO);
  }

  @AfterEach
  void stop() throws IOException {
    follower.close();
    store.close();
  }

  @Test
  void waitsForTheEndOfALineAndRemembersTheHeader() throws Exception {
    write(live, 3);
    String line = ZeekLog.line(written);
    Files.writeString(live, line.substring(0, 20), APPEND);
    assertEachLineOnce();

    follower.close();
    Files.writeString(live, line.substring(20), APPEND);
    written++;
    assertEachLineOnce();
  }

  @Test
  void readsWhatIsWrittenToAFileAfterItsRenaming() throws Exception {
    write(live, 3);
    assertEachLineOnce();
    Path renamed = Files.move(live, folder.resolve("conn.log.1"));
    Files.createFile(live);
    assertEachLineOnce();
    write(renamed, 3);
    assertEachLineOnce();

    Files.writeString(renamed, ZeekLog.line(written++).strip(), APPEND);
    Files.delete(renamed);
    Files.writeString(live, ZeekLog.header(1));
    write(live, 3);
    assertEachLineOnce();
  }

  @Test
  void leavesEarlierArchivesAloneAndReportsAFileThatVanished() throws Exception {
    Files.writeString(folder.resolve("conn.log.7"), ZeekLog.header(7) + ZeekLog.line(999));
    write(live, 3);
    assertEachLineOnce();
    follower.close();
    Files.writeString(live, ZeekLog.header(1));
    write(live, 3);
    Files.writeString(live, "rubbish\n", APPEND);
    drain();

    assertThat(SampleRows.count(store, Table.FLOWS)).isEqualTo(6);
    assertThat(status.tally().malformed())
        .containsOnlyKeys(DropReason.TRUNCATED, DropReason.BAD_SYNTAX);
    assertThat(status.tally().latestProblems().getFirst()).startsWith(live + ":6: 1 fields");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void anyMixOfWritesRotationsAndRestartsStoresEachLineOnce(long seed) throws Exception {
    Random random = new Random(seed);
    follower.step();
    for (int action = 0; action < 200; action++) {
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> write(live, random.nextInt(40));
        case 3, 4, 5 -> follower.step();
        case 6 -> follower.close();
        default -> rotate(random.nextBoolean(), random.nextBoolean());
      }
    }
    assertEachLineOnce();
  }

  private void rotate(boolean byCopying, boolean compressing) throws IOException {
    Path rotated = folder.resolve("conn.log." + ++rotations);
    if (byCopying) {
      Files.copy(live, rotated);
      follower.step();
    } else {
      Files.move(live, rotated);
    }
    Files.writeString(live, ZeekLog.header(rotations));
    if (compressing) {
      Path packed = folder.resolve(rotated.getFileName() + ".gz");
      try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(packed))) {
        Files.copy(rotated, out);
      }
      Files.delete(rotated);
      rotated = packed;
    }
    // Real rotations are not within one tick of the file system's clock.
    Files.setLastModifiedTime(rotated, FileTime.fromMillis(1_000L * rotations));
  }

  private void write(Path file, int lines) throws IOException {
    Files.writeString(file, ZeekLog.lines(written, lines), CREATE, APPEND);
    written += lines;
  }

  private void drain() throws IOException {
    for (int idle = 0; idle < 2; ) {
      idle = follower.step() ? 0 : idle + 1;
    }
  }

  private void assertEachLineOnce() throws Exception {
    drain();
    assertThat(status.tally().latestProblems()).isEmpty();
    try (Snapshot snapshot = store.pin()) {
      assertThat(
              SampleRows.select(snapshot, "bytes", Table.FLOWS).stream()
                  .map(Long::valueOf)
                  .sorted())
          .containsExactlyElementsOf(LongStream.range(0, written).boxed().toList());
    }
  }
}
