package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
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
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.runtime.files.FileDisk;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.database.StoreLimits;
import org.muster.store.segments.Period;

/** Each line of a pattern's files is stored once, and only a deletion leaves a gap. */
@Timeout(300)
class PatternFollowerTest {
  private LineOptions options = new LineOptions(Clock.systemUTC(), null);

  @TempDir Path top;
  private final List<SourceStatus> shown = new CopyOnWriteArrayList<>();
  private Path folder;
  private SiteStore store;
  private SenderMemories memories;
  private @Nullable PatternFollower follower;
  private String pattern = "*.log";
  private LogFormat format = LogFormat.NETFILTER;
  private Duration quietTime = Duration.ZERO;

  /**
   * It stands still unless a test needs it, so that a slow machine does not put a source behind.
   */
  private LongSupplier nanos = () -> 0;

  private int written;
  private boolean compressedUnseen;
  private long fileClock;

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(top.resolve("store"), "site");
    memories = new SenderMemories(new FileDisk(top.resolve("memories")));
    folder = Files.createDirectories(top.resolve("first/logs"));
  }

  @AfterEach
  void close() throws IOException {
    stop();
    memories.close();
    store.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.log", "*"})
  void noHistoryLosesALineAndOnlyATruncationOrAnUnseenCompressionLeavesAGap(String glob)
      throws Exception {
    pattern = glob;
    for (int seed = 0; seed < Integer.getInteger("histories", 30); seed++) {
      Random random = new Random(7_919L * seed);
      folder = Files.createDirectories(top.resolve(seed + "/logs"));
      List<String> history = new ArrayList<>();
      write("fw.log");
      run();
      for (int step = 0; step < 6; step++) {
        String log = random.nextInt(3) == 0 ? "gw.log" : "fw.log";
        history.add(act(random.nextInt(8), log, step) + " " + log);
        if (follower != null) {
          run();
        }
      }
      run();
      assertThat(FirewallLog.stored(store))
          .as("%s", history)
          .isEqualTo(IntStream.range(0, written).boxed().toList());
      boolean lacksProof =
          compressedUnseen || history.stream().anyMatch(step -> step.startsWith("copy"));
      assertThat(gaps())
          .as("%s", history)
          .isSubsetOf(lacksProof ? List.of("unwatched") : List.of());
      stop();
      if (lacksProof) {
        compressedUnseen = false;
        store.close();
        store = SiteStore.open(top.resolve(seed + "/store"), "site");
        written = 0;
      }
    }
  }

  private String act(int kind, String log, int step) throws IOException {
    String dated = log.replace(".log", "_0" + step + ".log");
    String rotated = log + "-2027010" + step;
    // The peer never has a file open that is made and compressed in one step.
    compressedUnseen |= Files.notExists(folder.resolve(log)) && (kind == 2 || kind == 3);
    write(log);
    switch (kind) {
      case 0 -> move(log, dated);
      case 1 -> move(log, rotated);
      case 2 -> compress(log, dated + ".gz");
      case 3 -> compress(log, rotated + ".gz");
      case 4 -> {
        touch(Files.copy(folder.resolve(log), folder.resolve(dated)));
        touch(Files.writeString(folder.resolve(log), ""));
      }
      case 5, 6 -> stop();
      default -> run();
    }
    return List.of("date", "rotate", "date+pack", "rotate+pack", "copy", "stop", "stop", "start")
        .get(kind);
  }

  @ParameterizedTest(name = "{1} rotations to {0}, of which two are kept")
  @CsvSource({
    "fw.log.#, 0, 0, false",
    "fw.log.#, 1, 0, false",
    "fw.log.#, 3, 1, true",
    "fw.log.#.gz, 0, 0, false",
    "fw.log.#.gz, 1, 0, false",
    "fw.log.#.gz, 3, 1, true",
    "fw.#.log, 1, 0, false",
    "fw.#.log, 3, 1, true",
    "old/fw.log.#, 0, 0, false",
    "old/fw.log.#, 1, 1, true",
    "old/fw.log.#, 3, 3, true",
    "old/fw.log.#.gz, 0, 0, false",
    "old/fw.log.#.gz, 3, 3, true"
  })
  void aLogIsBetweenTwoFilesAtAStop(String name, int rotations, int lost, boolean isGap)
      throws Exception {
    Files.createDirectory(folder.resolve("old"));
    write("other.log");
    for (int turn = 0; turn < 2; turn++) {
      write("fw.log");
      run();
      rotateKeepingTwo(name);
      run();
    }
    assertComplete();
    stop();
    for (int turn = 0; turn < rotations; turn++) {
      write("fw.log");
      rotateKeepingTwo(name);
    }
    write("fw.log");
    for (int start = 0; start < 2; start++) {
      stop();
      run();
      assertThat(FirewallLog.stored(store)).doesNotHaveDuplicates().hasSize(written - 3 * lost);
      if (isGap) {
        assertAFileWasMissed();
      } else {
        assertThat(gaps()).isEqualTo(gapsOfCompressions());
      }
    }
  }

  @Test
  void aLogThatHasHadNoRecordIsBetweenTwoFilesAtAStop() throws Exception {
    write("other.log");
    append("fw.log", "2027-01-04T13:00:00Z fw kernel: eth0: link up\n");
    run();
    rotateKeepingTwo("fw.log.#");
    assertComplete();
    stop();
    for (int turn = 0; turn < 3; turn++) {
      write("fw.log");
      rotateKeepingTwo("fw.log.#");
    }
    write("fw.log");
    run();
    assertThat(FirewallLog.stored(store)).hasSize(written - 3);
    assertThat(gaps()).containsExactly("missed_file");
  }

  @Test
  void theRotationsOfALogInTheNextFolderAreNoLostFiles() throws Exception {
    Path own = folder;
    for (Path each : List.of(own, Files.createDirectory(own.resolveSibling("next")))) {
      folder = each;
      write("fw.log");
      run();
      move("fw.log", "fw.log.1");
      assertComplete();
      stop();
    }
    folder = own;
    write("fw.log");
    assertComplete();
  }

  @Test
  void aWriterThatKeepsADeletedFileOverARestartIsAGapThoughTheNameHasNoFile() throws Exception {
    // The gap ends a week after the last line, and the lines' dates are fixed.
    options = Findings.OPTIONS;
    write("other.log");
    try (var _ = Files.newOutputStream(write("fw.log"), APPEND)) {
      run();
      compress("fw.log", "fw.log.1.gz");
      assertComplete();
      for (int start = 0; start < 2; start++) {
        stop();
        run();
        assertThat(requireNonNull(follower).unstoredGaps())
            .extracting(Gap::cause)
            .containsExactly(GapCause.UNWATCHED);
      }
    }
    write("fw.log");
    run();
    assertThat(requireNonNull(follower).unstoredGaps()).isEmpty();
    assertThat(gaps()).containsExactly("unwatched");
  }

  @Test
  void aLogComesBackAfterItsRotationsHaveExpired() throws Exception {
    write("other.log");
    write("fw.log");
    run();
    move("fw.log", "fw.log.1");
    run();
    stop();
    Files.delete(folder.resolve("fw.log.1"));
    assertComplete();
    write("fw.log");
    run();
    assertThat(FirewallLog.stored(store)).hasSize(written);
    // A file that was made and rotated out of existence during the stop would leave the same.
    assertThat(gaps()).containsExactly("unwatched");
    assertThat(shown).allMatch(status -> status.trouble().isEmpty());
  }

  private void rotateKeepingTwo(String name) throws IOException {
    String first = name.replace('#', '1');
    String second = name.replace('#', '2');
    Files.deleteIfExists(folder.resolve(second));
    if (Files.exists(folder.resolve(first))) {
      move(first, second);
    }
    if (name.endsWith(".gz")) {
      compress("fw.log", first);
    } else {
      move("fw.log", first);
    }
  }

  @Test
  void filesThatWereMadeAndRotatedDuringAStopAreRead() throws Exception {
    write("monday.log");
    write("quiet.log");
    run();
    stop();
    for (String day : List.of("monday.log", "tuesday.log")) {
      write(day);
      compress(day, day + ".gz");
    }
    write("quiet.log");
    move("quiet.log", "quiet.log.1");
    write("new.log");
    move("new.log", "new.log.1");
    write("new.log");
    assertStored(List.of("unwatched"));
  }

  @ParameterizedTest
  @CsvSource({
    "archive, running",
    "archive, stopped",
    "archive, stalled",
    "packed, running",
    "packed, stopped",
    "days, running",
    "days, stopped",
    "days, stalled"
  })
  void filesThatCameAndLeftTheFolderUnseenAreReadOrAGap(String layout, String peer)
      throws Exception {
    Path logs = folder;
    Files.createDirectory(logs.resolve("archive"));
    for (int day = 1; day <= 4; day++) {
      String yesterday = "fw-2027-01-0" + (day - 1) + ".log";
      if (layout.equals("days")) {
        folder = logs.resolve("current");
        Files.deleteIfExists(folder);
        Files.createSymbolicLink(folder, Files.createDirectory(logs.resolve("2027-01-0" + day)));
      } else if (day > 1 && layout.equals("packed")) {
        compress(yesterday, "archive/" + yesterday + ".gz");
      } else if (day > 1) {
        move(yesterday, "archive/" + yesterday);
      }
      write("fw-2027-01-0" + day + ".log");
      if (day == 1 || day == 4 || peer.equals("running")) {
        run();
      }
      if (day == 1 && peer.equals("stopped")) {
        stop();
      }
    }
    if (peer.equals("running") || layout.equals("days")) {
      stop();
      assertComplete();
    } else {
      assertAFileWasMissed();
      assertThat(shown).anyMatch(status -> status.trouble().isPresent());
    }
  }

  @ParameterizedTest
  @CsvSource({"*.log, fw.log.1", "*, fw.log.1", "*.log, ../old/fw.log.1"})
  void aSecondWriterGoesOnInTheRotatedFile(String glob, String rotated) throws Exception {
    pattern = glob;
    Files.createDirectory(folder.resolveSibling("old"));
    write("fw.log");
    run();
    move("fw.log", rotated);
    write("fw.log");
    for (int turn = 0; turn < 2; turn++) {
      run();
      write(rotated);
      assertComplete();
      stop();
    }
  }

  @ParameterizedTest(name = "it had {0} lines")
  @ValueSource(ints = {0, 3})
  void aWriterGoesOnInADeletedFile(int lines) throws Exception {
    pattern = "*.log";
    write("other.log");
    written += lines;
    Path log = append("fw.log", FirewallLog.lines("fw", 3, written));
    try (OutputStream writer = Files.newOutputStream(log, APPEND)) {
      run();
      Files.delete(log);
      for (int turn = 0; turn < 2; turn++) {
        run();
        run();
        written += 3;
        writer.write(FirewallLog.lines("fw", written - 3, written).getBytes(UTF_8));
        assertComplete();
      }
    }
    write("fw.log");
    assertComplete();
  }

  @ParameterizedTest
  @ValueSource(strings = {"fw.log.2027-01-0#", "fw.2027-01-09_0#", "fw.0#-01-2027", "10.0.0.#-fw"})
  void namesThatDifferAfterTheirLastDotAreLogsOfTheirOwn(String name) throws Exception {
    pattern = "*";
    for (String day : List.of("5", "6", "7", "4")) {
      Files.setLastModifiedTime(write(name.replace("#", day)), FileTime.fromMillis(1_000));
      if (written > 6) {
        assertComplete();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "fw.log.2027-01-0#, none, ''",
    "fw.log.2027-01-0#, symbolic, fw.log",
    "fw.log.2027-01-0#, symbolic, fw.log.current",
    "fw-2027-01-0#.log, symbolic, fw-current.log",
    "fw-2027-01-0#.log, symbolic, current.log",
    "fw-2027-01-0#.log, hard, fw.log",
    "fw-2027-01-0#.log, hard, fw-current.log",
    "fw-2027-01-0#.log, hard, current.log"
  })
  void aDayIsNotStoredAgainWhenItIsCompressed(String name, String kind, String link)
      throws Exception {
    pattern = "*";
    for (int round = 0; round < 6; round++) {
      folder = Files.createDirectories(top.resolve(round + "/logs"));
      int lag = 1 + round % 2;
      int daysStopped = round / 2;
      for (int day = 1; day <= 5; day++) {
        Path today = write(name.replace("#", "" + day));
        if (!kind.equals("none")) {
          Files.deleteIfExists(folder.resolve(link));
          if (kind.equals("hard")) {
            Files.createLink(folder.resolve(link), today);
          } else {
            Files.createSymbolicLink(folder.resolve(link), today);
          }
        }
        if (day > lag) {
          String old = name.replace("#", "" + (day - lag));
          compress(old, old + ".gz");
        }
        if (daysStopped < 2 || day % 2 == 1) {
          assertStored(gapsOfCompressions());
          write(name.replace("#", "" + day));
          assertStored(gapsOfCompressions());
        }
        if (daysStopped > 0) {
          stop();
        }
      }
      stop();
    }
  }

  @Test
  void archivesFromBeforeThePatternAreLeftAlone() throws Exception {
    for (String name : List.of("fw.log.1", "gone.log.1")) {
      Path old = Files.writeString(folder.resolve(name), FirewallLog.lines(name, 900, 905));
      Files.setLastModifiedTime(old, FileTime.fromMillis(1_000));
    }
    write("fw.log");
    assertComplete();
  }

  /** That release ran a follower of a single file for each name, and kept no list. */
  @Test
  void theBookmarksOfTheLastReleaseAreTakenOver() throws Exception {
    List<Path> files = List.of(write("same.log"), write("rotated.log"), write("deleted.log"));
    SourceIndex index = new SourceIndex(System::nanoTime);
    files.forEach(file -> index.claim(format, file));
    for (Path file : files) {
      try (FileFollower former =
          new FileFollower(
              file, index, format, options, store, new SourceStatus("old"), Duration.ZERO)) {
        former.step();
      }
    }
    assertThat(FirewallLog.stored(store)).hasSize(written);
    write("same.log");
    write("rotated.log");
    compress("rotated.log", "rotated.log.1.gz");
    Files.delete(files.getLast());
    write("new.log.1");
    assertStored(List.of("unwatched"));
  }

  @ParameterizedTest(name = "the site has had a batch: {0}")
  @ValueSource(booleans = {false, true})
  void aPatternThatHadNoFileUnderTheLastReleaseReadsWhatWasRotatedSince(boolean hadBatch)
      throws Exception {
    Path old = Files.writeString(folder.resolve("fw.log.2"), FirewallLog.lines("fw", 900, 905));
    Files.setLastModifiedTime(old, FileTime.fromMillis(1_000));
    if (hadBatch) {
      store.append(SampleRows.flows(0, 1));
    }
    write("fw.log.1");
    write("fw.log");
    Thread.sleep(20);
    try (Sources sources = new Sources(store, new FileDisk(top.resolve("exporters")))) {
      sources.succeedFormerRelease();
      sources.follow(List.of(new FollowedPath(folder.resolve(pattern), format, options, "")));
      sources.started();
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () ->
                  assertThat(FirewallLog.stored(store))
                      .isEqualTo(IntStream.range(0, written).boxed().toList()));
    }
  }

  @Test
  void aDeletionIsAGapOnlyIfTheFilesEndWasNotSeen() throws Exception {
    Path seen = write("seen.log");
    Path unseen = write("unseen.log");
    run();
    write("seen.log");
    Files.delete(seen);
    assertComplete();
    stop();
    write("unseen.log");
    Files.delete(unseen);
    for (int start = 0; start < 2; start++) {
      run();
      assertThat(gaps()).containsExactly("missed_file");
      assertThat(shown).singleElement().matches(status -> status.trouble().isPresent());
      stop();
    }
  }

  @Test
  void aFileThatIsNamedLikeARotationAndGrowsIsALog() throws Exception {
    pattern = "*";
    write("fw");
    Files.setLastModifiedTime(write("fw-2"), FileTime.fromMillis(1_000));
    run();
    for (int round = 0; round < 2; round++) {
      write("fw");
      write("fw-2");
      write("fw-3");
      assertComplete();
      stop();
    }
  }

  @Test
  void theNewestAndTheOldestOfManyFilesAreRead() throws Exception {
    write("oldest.log");
    for (int hour = 0; hour < 260; hour++) {
      touch(Files.createFile(folder.resolve("h" + hour + ".log")));
    }
    run();
    write("z.log");
    write("oldest.log");
    assertComplete();
  }

  @Test
  void aPatternHasOneThreadWhichAnotherSourceDoesNotDisturb() throws Exception {
    for (int host = 0; host < 5; host++) {
      write(host + "h.log");
    }
    FollowedPath source = new FollowedPath(folder.resolve(pattern), format, options, "");
    try (Followers followers =
        new Followers(store, shown, memories, new FileDisk(top.resolve("writers")))) {
      followers.follow(List.of(source));
      List<Thread> before = threads();
      followers.follow(List.of(source, source.at(top.resolve("other.log"))));
      assertThat(threads()).hasSize(1).isEqualTo(before);
    }
  }

  private List<Thread> threads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().contains(folder.toString()))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aLastLineWithoutItsNewlineIsStoredOnceHoweverItGoesOn(int linesBefore) throws Exception {
    for (String ending : List.of("", " URGP=0")) {
      for (boolean restarts : List.of(false, true)) {
        String name = "f" + written + ".log";
        append(name, FirewallLog.lines("fw", written, written + linesBefore));
        written += linesBefore;
        append(name, FirewallLog.line("fw", written, written++).strip() + " URGP=0");
        assertComplete();
        if (restarts) {
          stop();
          move(name, "moved" + name);
          name = "moved" + name;
          assertComplete();
        }
        append(name, ending);
        assertComplete();
        append(name, ending + "\n");
        write(name);
        assertComplete();
      }
    }
  }

  @Test
  void aLastLineThatMayBeCutIsAGapUntilItIsWhole() throws Exception {
    String line = FirewallLog.line("fw", 0, written++);
    append("fw.log", line.substring(0, line.indexOf("PT=")));
    run();
    assertThat(gaps()).containsExactly("malformed");
    append("fw.log", line.substring(line.indexOf("PT=")));
    assertComplete();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriterThatPausesAmidALineLeavesNoGap(boolean restarts) throws Exception {
    write("fw.log");
    for (char next : FirewallLog.line("fw", written, written++).toCharArray()) {
      append("fw.log", "" + next);
      run();
      if (restarts) {
        stop();
      }
    }
    assertComplete();
  }

  @Test
  void norDoesOneThatEndsItsLineAfterARotation() throws Exception {
    endALineAfterARotation(false);
  }

  @Test
  void norOneThatEndsItOnceAnotherHasBegunTheNextFile() throws Exception {
    endALineAfterARotation(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rest", "restarts", "nothing", "another line", "two halves"})
  void theGapOfARotatedHalfLineGoesOnlyWithItsRest(String then) throws Exception {
    for (int i = 0; i < 20; i++) {
      write("fw.log");
    }
    String line = FirewallLog.line("fw", written, written++);
    int cut = line.indexOf("PT=");
    if (then.equals("two halves")) {
      append("fw.log", line.substring(0, line.indexOf("DST=") + 5) + "\n");
    }
    append("fw.log", line.substring(0, cut));
    run();
    move("fw.log", "fw.log.1");
    write("fw.log");
    run();
    assertThat(gaps()).containsExactly("malformed");
    String rest =
        switch (then) {
          case "nothing" -> "";
          case "another line" -> FirewallLog.line("fw", written, written++);
          default -> line.substring(cut + 1);
        };
    for (String piece : List.of("P", rest)) {
      if (then.equals("restarts")) {
        stop();
      }
      Thread.sleep(20);
      append("fw.log.1", piece);
      run();
    }
    if (then.startsWith("rest")) {
      assertComplete();
    } else {
      assertThat(gaps()).containsExactly("malformed");
    }
  }

  private void endALineAfterARotation(boolean nextFileHasLines) throws Exception {
    quietTime = Duration.ofMillis(100);
    nanos = System::nanoTime;
    write("fw.log");
    String line = FirewallLog.line("fw", written, written++);
    append("fw.log", line.substring(0, line.indexOf("PT=")));
    run();
    move("fw.log", "fw.log.1");
    if (nextFileHasLines) {
      write("fw.log");
    }
    Thread.sleep(quietTime.multipliedBy(6));
    run();
    append("fw.log.1", line.substring(line.indexOf("PT=")));
    write("fw.log");
    run();
    Thread.sleep(quietTime.multipliedBy(2));
    assertComplete();
  }

  @Test
  void linesThatAFullDiskKeepsOutAreAGapUntilTheyAreStored() throws Exception {
    write("fw.log");
    run();
    reopenStore(new StoreLimits(512, 1, Long.MAX_VALUE));
    assertComplete();
    write("fw.log");
    run();
    nanos = () -> Unstored.USUAL_WAIT.toNanos() + 1;
    run();
    assertThat(gaps()).containsExactly("not_stored");
    reopenStore(StoreLimits.DEFAULT);
    assertComplete();
  }

  @ParameterizedTest
  @ValueSource(strings = {"full disk", "rotation", "next file", "crash"})
  void anAsasConnectionsOutlastTheReadingOfAFile(String fault) throws Exception {
    format = LogFormat.ASA;
    String built =
        "2027-01-04T13:00:00Z asa %ASA-6-302013: Built outbound TCP connection # for outside:203.0.113.9/443 (203.0.113.9/443) to inside:10.0.0.5/# (192.0.2.1/#)\n";
    String torn =
        "2027-01-04T13:00:05Z asa %ASA-6-302014: Teardown TCP connection # for outside:203.0.113.9/443 to inside:10.0.0.5/# duration 0:00:05 bytes 4000 TCP FINs\n";
    append("asa.log", built.replace("#", "2") + (built + torn).replace("#", "1"));
    run();
    if (fault.equals("rotation")) {
      move("asa.log", "asa.log.1");
    }
    append(fault.equals("next file") ? "next.log" : "asa.log", torn.replace("#", "2"));
    if (fault.equals("full disk")) {
      reopenStore(new StoreLimits(512, 1, Long.MAX_VALUE));
      run();
      reopenStore(StoreLimits.DEFAULT);
    }
    try (SenderMemories _ = memories) {
      memories = new SenderMemories(new FileDisk(top.resolve("memories")));
      if (fault.equals("crash")) {
        stop();
      }
      run();
    }
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "src_port", Table.FLOWS))
          .containsExactlyInAnyOrder("1", "2");
    }
  }

  private void reopenStore(StoreLimits limits) throws IOException {
    stop();
    store.close();
    store = SiteStore.open(top.resolve("store"), "site", limits, List.of());
  }

  private void assertComplete() throws Exception {
    assertStored(List.of());
  }

  /** A writer that went on in the deleted file would have left the same archive. */
  private List<String> gapsOfCompressions() {
    return compressedUnseen ? List.of("unwatched") : List.of();
  }

  private void assertAFileWasMissed() throws Exception {
    assertThat(gaps())
        .filteredOn(gap -> !gapsOfCompressions().contains(gap))
        .containsExactly("missed_file");
  }

  private void assertStored(List<String> gaps) throws Exception {
    run();
    assertThat(FirewallLog.stored(store)).isEqualTo(IntStream.range(0, written).boxed().toList());
    assertThat(gaps()).isEqualTo(gaps);
  }

  private List<String> gaps() throws Exception {
    Runnable hide = store.unstoredGaps().show(requireNonNull(follower)::unstoredGaps);
    try (Snapshot snapshot = store.pin()) {
      return snapshot.covered(() -> Map.of(Table.FIREWALL, Period.ALWAYS)).getGapsList().stream()
          .map(CoveredSite.Gap::getCause)
          .toList();
    } finally {
      hide.run();
    }
  }

  private void run() throws IOException {
    if (follower == null) {
      follower =
          new PatternFollower(
              new FollowedPath(folder.resolve(pattern), format, options, ""),
              new FollowedLogs(store, shown, memories, quietTime, () -> nanos.getAsLong()));
    }
    for (int listings = 0; listings < 2; listings += follower.step() ? 0 : 1) {
      if (!follower.isAmidRound()) {
        follower.listFolder();
      }
    }
  }

  private void stop() throws IOException {
    if (follower != null) {
      follower.close();
      follower = null;
    }
  }

  private Path write(String name) throws IOException {
    written += 3;
    return append(name, FirewallLog.lines("fw", written - 3, written));
  }

  private Path append(String name, String text) throws IOException {
    return touch(Files.writeString(folder.resolve(name), text, CREATE, APPEND));
  }

  /** The file system's clock is too coarse to order these steps. */
  private Path touch(Path file) throws IOException {
    fileClock = Math.max(fileClock, System.currentTimeMillis()) + 1;
    return Files.setLastModifiedTime(file, FileTime.fromMillis(fileClock));
  }

  private void move(String name, String to) throws IOException {
    Files.move(folder.resolve(name), folder.resolve(to));
  }

  private void compress(String name, String to) throws IOException {
    compressedUnseen |= follower == null;
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(folder.resolve(to)))) {
      Files.copy(folder.resolve(name), out);
    }
    Files.setLastModifiedTime(folder.resolve(to), Files.getLastModifiedTime(folder.resolve(name)));
    Files.delete(folder.resolve(name));
  }
}
