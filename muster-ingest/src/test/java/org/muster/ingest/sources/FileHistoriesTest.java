package org.muster.ingest.sources;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.ingest.FirewallLog.held;
import static org.muster.ingest.FirewallLog.stored;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.ingest.Findings;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.LocalSite;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.store.SiteStore;
import org.muster.store.batches.Withdrawal;
import org.muster.store.errors.RefusedException;

/**
 * Two firewalls with different clocks write to one log, with retried packets, while its files are
 * rotated, copied, cut, joined and imported, and the peer crashes. -Dhistories.seeds runs more, of
 * which about one in forty meets the doubt in journal/bugs/shortened-file-stored-again.md.
 */
@Timeout(120)
class FileHistoriesTest {
  private static final int ACTIONS = 50;

  @TempDir Path top;
  private final Random random = new Random();
  private final List<String> lines = new ArrayList<>();
  private final Multiset<Integer> packets = HashMultiset.create();
  private final List<Integer> packetsOfTheSecond = new ArrayList<>();
  private final List<Path> rotations = new ArrayList<>();
  private Path live;
  private SiteStore store;
  private FileFollower follower;
  private int second;
  private int crashes;
  private long fileMillis;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("histories.seeds", 5));
  }

  @BeforeEach
  void start() throws IOException {
    live = Files.createDirectories(top.resolve("logs/current")).resolve("fw.log");
    startPeer();
  }

  @AfterEach
  void stop() throws IOException {
    follower.close();
    store.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anOrdinaryHistoryStoresEachLineOnceAndHoldsNone(long seed) throws Exception {
    begin(seed);
    for (int action = 0; action < ACTIONS; action++) {
      doSomethingOrdinary();
    }
    drain();
    assertThat(held(store)).isZero();
    assertThat(HashMultiset.create(stored(store))).isEqualTo(packets);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @ValueSource(longs = {9, 14, 17, 27}) // Each has shown an excerpt that passed for a rotation.
  void noHistoryStoresALineTwiceOrLosesOne(long seed) throws Exception {
    begin(seed);
    for (int action = 0; action < ACTIONS; action++) {
      if (random.nextInt(3) == 0) {
        doSomethingOdd();
      } else {
        doSomethingOrdinary();
      }
    }
    drain();
    assertThat(Multisets.difference(HashMultiset.create(stored(store)), packets))
        .as("stored twice")
        .isEmpty();
    FirewallLog.storeHeld(store);
    assertThat(Multisets.difference(packets, HashMultiset.create(stored(store))))
        .as("neither stored nor held")
        .isEmpty();
  }

  /** Copies are taken in the middle of a write, so they end anywhere in a line. */
  @ParameterizedTest
  @MethodSource("seeds")
  void undoingImportsOfAGrowingFileLeavesTheLinesOfThoseThatStand(long seed) throws Exception {
    random.setSeed(seed);
    record Standing(String id, int lines) {}
    List<Standing> standing = new ArrayList<>();
    String tail = " URGP=0 MARK=0x10";
    int count = 1;
    int written = 0;
    for (int action = 0; action < ACTIONS; action++) {
      if (standing.isEmpty() || random.nextInt(5) < 2) {
        written += 1 + random.nextInt(8);
        if (written > tail.length() + 1) {
          count += 1 + random.nextInt(2);
          written = 1 + random.nextInt(tail.length() + 1);
        }
        String whole = FirewallLog.lines("gate", 0, count).replace("\n", tail + "\n");
        String copy = whole.substring(0, whole.length() - tail.length() - 1 + written);
        standing.add(new Standing(importLines(List.of(copy)).id(), count));
      } else {
        int place = random.nextBoolean() ? standing.size() - 1 : random.nextInt(standing.size());
        try {
          store.withdraw(Withdrawal.ofImport(standing.get(place).id()));
          standing.remove(place);
        } catch (RefusedException _) {
          assertThat(place)
              .as("only a later import can rely on it")
              .isLessThan(standing.size() - 1);
        }
      }
      if (random.nextInt(20) == 0) {
        crash();
      }
      int delivered = standing.isEmpty() ? 0 : standing.getLast().lines();
      assertThat(stored(store)).isEqualTo(IntStream.range(0, delivered).boxed().toList());
      assertThat(held(store)).isZero();
    }
  }

  private void begin(long seed) throws IOException {
    random.setSeed(seed);
    writeOverTwoSeconds();
    drain();
  }

  private void doSomethingOrdinary() throws IOException {
    switch (random.nextInt(14)) {
      case 0, 1, 2, 3 -> write();
      case 4, 5, 6 -> follower.step();
      case 7, 8 -> rotate();
      case 9 -> crash();
      case 10 -> dated(Files.move(Files.copy(live, top.resolve("draft")), live, REPLACE_EXISTING));
      case 11 -> {
        drain();
        importFile(rotations.isEmpty() ? live : rotations.get(random.nextInt(rotations.size())));
      }
      case 12 -> {
        writeOverTwoSeconds();
        drain();
        importLines(lines);
      }
      default -> follower.close();
    }
  }

  private void doSomethingOdd() throws IOException {
    int from = random.nextInt(lines.size());
    List<String> piece = lines.subList(from, from + 1 + random.nextInt(lines.size() - from));
    switch (random.nextInt(7)) {
      case 0 -> importFile(live);
      case 1 -> importLines(lines);
      case 2 -> importLines(piece);
      case 3 -> importLines(piece.stream().filter(_ -> random.nextInt(3) == 0).toList());
      case 4 -> {
        Importer mistake = importLines(piece);
        if (mistake.tally().stored() + mistake.tally().held() > 0) {
          store.withdraw(Withdrawal.ofImport(mistake.id()));
        }
      }
      default -> cut();
    }
  }

  /** The file loses its beginning, its end or all of its lines, once they have been read. */
  private void cut() throws IOException {
    writeOverTwoSeconds();
    drain();
    List<String> all = Files.readAllLines(live);
    int place = random.nextInt(all.size() + 1);
    dated(
        Files.write(
            live, random.nextBoolean() ? all.subList(0, place) : all.subList(place, all.size())));
    nextSecond();
    write();
    drain();
  }

  /** A file that lasts less than a second could be taken for a copy, and is not ordinary. */
  private void rotate() throws IOException {
    writeOverTwoSeconds();
    Path rotated = live.resolveSibling("fw.log." + rotations.size());
    if (random.nextBoolean()) {
      Files.move(live, rotated);
    } else {
      dated(Files.copy(live, rotated));
    }
    dated(Files.writeString(live, ""));
    if (random.nextBoolean()) {
      Path packed = live.resolveSibling(rotated.getFileName() + ".gz");
      try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(packed))) {
        Files.copy(rotated, out);
      }
      Files.delete(rotated);
      rotated = dated(packed);
    }
    rotations.add(rotated);
    write();
  }

  private void writeOverTwoSeconds() throws IOException {
    for (int turn = 0; turn < 2; turn++) {
      nextSecond();
      log(2 * lines.size());
    }
    write();
  }

  private void write() throws IOException {
    for (int count = 1 + random.nextInt(random.nextBoolean() ? 3 : 20); count > 0; count--) {
      if (random.nextInt(8) == 0) {
        nextSecond();
      }
      boolean isRetry = !packetsOfTheSecond.isEmpty() && random.nextInt(3) == 0;
      log(
          isRetry
              ? packetsOfTheSecond.get(random.nextInt(packetsOfTheSecond.size()))
              : 2 * lines.size() + random.nextInt(2));
    }
  }

  private void nextSecond() {
    second++;
    packetsOfTheSecond.clear();
  }

  private void log(int packet) throws IOException {
    String line =
        packet % 2 == 0
            ? FirewallLog.line("gate", second, packet)
            : FirewallLog.line("wall", second - 5, packet);
    dated(Files.writeString(live, line, CREATE, APPEND));
    lines.add(line);
    packets.add(packet);
    packetsOfTheSecond.add(packet);
  }

  /** The next peer gets the store's files as they are while it is open, as after a kill. */
  private void crash() throws IOException {
    Path before = top.resolve("store" + crashes++);
    PathUtils.copyDirectory(before, Files.createDirectory(top.resolve("store" + crashes)));
    stop();
    startPeer();
  }

  private void startPeer() throws IOException {
    store = SiteStore.open(top.resolve("store" + crashes), "site");
    follower =
        new FileFollower(
            live,
            new SourceIndex(System::nanoTime),
            LogFormat.NETFILTER,
            Findings.OPTIONS,
            store,
            new SourceStatus("test"),
            Duration.ZERO);
  }

  private Importer importLines(List<String> some) throws IOException {
    return importFile(Files.writeString(top.resolve("input"), String.join("", some)));
  }

  private Importer importFile(Path file) throws IOException {
    Importer importer = new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {});
    importer.read(file, Findings.OPTIONS);
    return importer;
  }

  private Path dated(Path file) throws IOException {
    fileMillis += 1_000;
    return Files.setLastModifiedTime(file, FileTime.fromMillis(fileMillis));
  }

  private void drain() throws IOException {
    ChangedFilesTest.drain(follower);
  }
}
