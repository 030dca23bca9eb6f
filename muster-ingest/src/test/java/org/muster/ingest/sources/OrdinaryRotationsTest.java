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
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.plan.Table;
import org.muster.ingest.Findings;
import org.muster.ingest.files.LogFormat;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;

/**
 * A firewall logs packets, and retries of them within the second, while logrotate works on its file
 * and the peer looks, pauses and restarts at random. Some copies are cut short by a power cut. The
 * store must end up with just those lines.
 */
@Timeout(120)
class OrdinaryRotationsTest {
  @TempDir Path top;
  private final List<String> written = new ArrayList<>();
  private final List<Integer> packetsOfTheSecond = new ArrayList<>();
  private final Set<String> firstLines = new HashSet<>();
  private final SourceStatus status = new SourceStatus("test");
  private Path live;
  private final Random random = new Random();
  private int packets;
  private int second;
  private int rotations;
  private long fileMillis;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("rotations.seeds", 8));
  }

  @BeforeEach
  void makeFolder() throws IOException {
    live = Files.createDirectory(top.resolve("logs")).resolve("fw.log");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachLineIsStoredOnce(long seed) throws Exception {
    random.setSeed(seed);
    try (SiteStore store = SiteStore.open(top.resolve("store"), "site")) {
      FileFollower follower = follower(store);
      logSomething();
      drain(follower);
      for (int action = 0; action < 120; action++) {
        switch (random.nextInt(10)) {
          case 0, 1, 2, 3 -> logSomething();
          case 4, 5 -> follower.step();
          case 6 -> drain(follower);
          case 7 -> {
            follower.close();
            follower = follower(store);
          }
          default -> rotate();
        }
      }
      drain(follower);
      follower.close();
      try (Snapshot snapshot = store.pin()) {
        assertThat(SampleRows.select(snapshot, "src_port", Table.FIREWALL))
            .containsExactlyInAnyOrderElementsOf(written);
      }
    }
  }

  private void logSomething() throws IOException {
    if (random.nextInt(3) == 0) {
      second++;
      packetsOfTheSecond.clear();
    }
    int count = 1 + random.nextInt(random.nextBoolean() ? 3 : 40);
    int known = packetsOfTheSecond.size();
    int retriedFrom = known == 0 || random.nextBoolean() ? -1 : random.nextInt(known);
    if (retriedFrom >= 0 && random.nextBoolean()) {
      retriedFrom = Math.max(0, known - count);
    }
    for (int i = 0; i < count; i++) {
      log(retriedFrom < 0 ? packets++ : packetsOfTheSecond.get(retriedFrom + i));
    }
  }

  private void log(int packet) throws IOException {
    String line =
        "%s gate kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=TCP SPT=%d DPT=22 SYN\n"
            .formatted(Instant.ofEpochSecond(1_799_000_000 + second), packet);
    if (!Files.exists(live) || Files.size(live) == 0) {
      // See journal/bugs/retried-packets-taken-for-a-copy.md for files that begin alike.
      if (!firstLines.add(line)) {
        log(packets++);
      }
    }
    dated(Files.writeString(live, line, CREATE, APPEND));
    packetsOfTheSecond.add(packet);
    written.add(String.valueOf(packet));
  }

  /**
   * Does as logrotate, with create or copytruncate, and with compress, delaycompress or neither.
   */
  private void rotate() throws IOException {
    if (Files.size(live) == 0) {
      return;
    }
    for (int number = rotations++; number > 0; number--) {
      for (String ending : List.of("", ".gz")) {
        if (Files.exists(rotation(number + ending))) {
          Files.move(rotation(number + ending), rotation((number + 1) + ending));
        }
      }
    }
    if (random.nextInt(5) == 0) {
      // The power fails during the copying, so the file is not truncated.
      byte[] bytes = Files.readAllBytes(live);
      int copied = random.nextBoolean() ? bytes.length : random.nextInt(bytes.length);
      dated(Files.write(rotation("1"), Arrays.copyOf(bytes, copied)));
      return;
    }
    if (random.nextBoolean()) {
      Files.move(live, rotation("1"));
    } else {
      dated(Files.copy(live, rotation("1")));
    }
    dated(Files.writeString(live, ""));
    Path plain = rotation(String.valueOf(1 + random.nextInt(2)));
    if (random.nextBoolean() && Files.exists(plain)) {
      Path packed = plain.resolveSibling(plain.getFileName() + ".gz");
      try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(packed))) {
        Files.copy(plain, out);
      }
      Files.setLastModifiedTime(packed, Files.getLastModifiedTime(plain));
      Files.delete(plain);
    }
  }

  private Path rotation(String ending) {
    return live.resolveSibling("fw.log." + ending);
  }

  private void dated(Path file) throws IOException {
    fileMillis += 1_000;
    Files.setLastModifiedTime(file, FileTime.fromMillis(fileMillis));
  }

  private FileFollower follower(SiteStore store) {
    return new FileFollower(
        live,
        new SourceIndex(System::nanoTime),
        LogFormat.NETFILTER,
        Findings.OPTIONS,
        store,
        status,
        Duration.ZERO);
  }

  private static void drain(FileFollower follower) throws IOException {
    for (int idle = 0; idle < 2; ) {
      idle = follower.step() ? 0 : idle + 1;
    }
  }
}
