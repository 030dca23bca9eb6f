package org.muster.ingest.sources;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.ingest.FirewallLog.held;
import static org.muster.ingest.FirewallLog.storeHeld;
import static org.muster.ingest.FirewallLog.stored;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.LocalSite;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.SiteStore;

/** A line without a year may come again as a copy, or as an event on the same day of another. */
class OtherYearsTest {
  @TempDir Path folder;
  private SiteStore store;
  private String day = "Jan  3";
  private String zone = "UTC";
  private int year = 2025;

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest(name = "{0} of {1} in {2}, and then of {3} in {4}")
  @CsvSource({
    "Jan  3, 2025, UTC, 2026, UTC",
    "Jan  3, 2026, UTC, 2015, Asia/Tokyo",
    "Feb 28, 2024, -11:00, 2025, UTC",
    "Feb 28, 2025, UTC, 2024, -11:00",
    "Feb 29, 2020, UTC, 2024, UTC",
    "Mar 30, 2024, Europe/Berlin, 2025, Europe/Berlin",
    "Dec 31, 2024, -11:00, 2025, UTC"
  })
  void aFewStoredLinesAmidALaterBatchAreHeld(
      String date, int firstYear, String firstZone, int secondYear, String secondZone)
      throws Exception {
    day = date;
    year = firstYear;
    zone = firstZone;
    load(lines(200, 400));
    year = secondYear;
    zone = secondZone;
    load(severalBatches() + lines(350, 353) + lines(400, 410));
    assertThat(stored(store)).hasSize(410).doesNotHaveDuplicates();
    assertThat(held(store)).isEqualTo(3);
  }

  @Test
  void theEndOfAStoredFileFarIntoAJoinedOneIsHeldAndReported() throws Exception {
    load(lines(200, 400));
    year++;
    assertThat(load(severalBatches() + lines(350, 400)).changedRecords()).isEqualTo(50);
    assertThat(stored(store)).hasSize(400).doesNotHaveDuplicates();
    assertThat(held(store)).isEqualTo(50);
  }

  @Test
  void aWholeCopyIsSkippedAndReported() throws Exception {
    load(lines(0, 10));
    year++;
    assertThat(load(lines(0, 10)).changedRecords()).isEqualTo(10);
    assertThat(stored(store)).hasSize(10);
    assertThat(held(store)).isZero();
  }

  @Test
  void aLineThatTwoExcerptsShareIsInDoubt() throws Exception {
    load(lines(0, 1) + lines(2, 3) + lines(5, 6) + lines(8, 9));
    year++;
    load(lines(1, 2) + lines(3, 4) + lines(5, 6) + lines(9, 10));
    assertThat(stored(store)).containsExactly(0, 1, 2, 3, 5, 5, 8, 9);
    Instant shared =
        Instant.ofEpochSecond(1_799_000_005).atZone(ZoneOffset.UTC).withYear(year).toInstant();
    assertThat(FirewallLog.gapsAt(store, shared)).containsExactly("possibly_repeated");
    assertThat(FirewallLog.gapsAt(store, shared.minusSeconds(2))).isEmpty();
  }

  @ParameterizedTest(name = "from line {0}")
  @ValueSource(ints = {0, 6})
  void followedLinesThatMayBeCopiesOrNewAreHeld(int from) throws Exception {
    load(lines(0, 10));
    year++;
    follow(lines(from, 10));
    assertThat(stored(store)).hasSize(10);
    storeHeld(store);
    assertThat(stored(store)).hasSize(20 - from);
  }

  @Test
  void aPieceOfTheSourcesOwnRotatedFileIsHeld() throws Exception {
    follow(lines(0, 10));
    rotate();
    year++;
    follow(lines(20, 22) + lines(4, 7) + lines(22, 24));
    assertThat(stored(store)).hasSize(14).doesNotHaveDuplicates();
    assertThat(held(store)).isEqualTo(3);
  }

  @Test
  void anEqualLineAmongNextYearsIsStoredAsSoonAsItIsWritten() throws Exception {
    follow(lines(0, 10));
    rotate();
    year++;
    follow(otherPackets(0, 5));
    follow(lines(5, 6));
    assertThat(stored(store)).hasSize(16);
    assertThat(held(store)).isZero();
  }

  @ParameterizedTest(name = "as line {0}")
  @ValueSource(ints = {0, 5, 9})
  void anEqualLineAmongNextYearsIsImported(int place) throws Exception {
    load(lines(0, 10));
    year++;
    String next = otherPackets(0, place) + lines(place, place + 1) + otherPackets(place + 1, 10);
    assertThat(load(next).changedRecords()).isZero();
    load(next);
    assertThat(stored(store)).hasSize(20);
    assertThat(held(store)).isZero();
  }

  @ParameterizedTest(name = "the excerpt comes first: {0}")
  @ValueSource(booleans = {true, false})
  void anExcerptOfSingleLinesIsNoOtherYearsLog(boolean excerptFirst) throws Exception {
    String excerpt = lines(2, 3) + lines(5, 6) + lines(8, 9);
    load(excerptFirst ? excerpt : lines(0, 10));
    year++;
    load(excerptFirst ? lines(0, 10) : excerpt);
    assertThat(stored(store)).hasSize(10).doesNotHaveDuplicates();
  }

  @Test
  void anEditedCopyIsNoOtherYearsLog() throws Exception {
    load(lines(0, 10));
    year++;
    load(lines(0, 5) + otherPackets(5, 6) + lines(6, 10));
    assertThat(stored(store)).hasSize(11);
  }

  private String lines(int from, int to) {
    return FirewallLog.lines("gate", from, to).replaceAll("(?m)^\\S+T(\\S+)Z", day + " $1");
  }

  private String otherPackets(int from, int to) {
    return lines(from, to).replace("DPT=22", "DPT=23");
  }

  private String severalBatches() {
    return lines(0, 200).replace("\n", " NOTE=" + "x".repeat(50_000) + "\n");
  }

  private Importer load(String text) throws IOException {
    Importer importer = new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {});
    importer.read(Files.writeString(folder.resolve("input"), text), options());
    importer.finish();
    return importer;
  }

  private void follow(String text) throws IOException {
    Path live = Files.writeString(folder.resolve("fw.log"), text, CREATE, APPEND);
    SourceStatus status = new SourceStatus("test");
    try (FileFollower follower =
        new FileFollower(
            live,
            new SourceIndex(System::nanoTime),
            LogFormat.NETFILTER,
            options(),
            store,
            status,
            Duration.ZERO)) {
      ChangedFilesTest.drain(follower);
    }
  }

  private void rotate() throws IOException {
    Files.move(folder.resolve("fw.log"), folder.resolve("fw.log.1"));
  }

  private LineOptions options() {
    return new LineOptions(
        Clock.fixed(Instant.parse(year + "-12-31T20:00:00Z"), ZoneId.of(zone)), null);
  }
}
