package org.muster.ingest.sources;

import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.ingest.LocalSite;
import org.muster.ingest.SiteHistory;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.sources.RotatedLog.Method;
import org.muster.ingest.sources.RotatedLog.Packing;
import org.muster.ingest.sources.RotatedLog.Rules;
import org.muster.runtime.files.FileDisk;

/**
 * A log is written and rotated under drawn rules, and is followed by its name or by a pattern. The
 * peer stops, crashes and imports. Hours pass between the steps, so that a gap covers only its own.
 */
@Timeout(120)
@SuppressWarnings("NullAway.Init") // Each test begins by making its site from its seed.
class FollowedHistoriesTest {
  private static final int STEPS = 14;
  private static final Duration QUIET_TIME = Duration.ofSeconds(2);

  @TempDir Path top;
  private Instant now = Instant.parse("2026-06-01T00:00:00Z");
  private final InstantSource clock = () -> now;
  private final LineOptions options = new LineOptions(clock.withZone(ZoneOffset.UTC), null);

  /** The followers' own clock. It goes only as they look, so no hour counts as a pause. */
  private long nanos;

  private Duration waited = Duration.ZERO;
  private SiteHistory site;
  private Random random;
  private RotatedLog log;
  private boolean byPattern;

  /** With 0, the log is one of the many beyond those that a pattern keeps open. */
  private int mostOpen;

  private Closer sources = Closer.create();
  private Poller.@Nullable Step follower;
  private boolean peerHasSeenLiveFile;
  private boolean stoppedOnAnEmptyFile;
  private boolean compressedDuringAStop;
  private int rotationsInThisStop;

  static LongStream seeds() {
    return SiteHistory.seeds(24);
  }

  @AfterEach
  void stop() throws IOException {
    sources.close();
    log.close();
    site.close();
  }

  /**
   * A history that loses lines gives the same files after copytruncate, after a stop on an empty
   * file, and after a stop during which a file that may have had a writer was compressed.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void anOrdinaryHistoryGivesTheExactRowsAndNoGap(long seed) throws Exception {
    begin(seed, false);
    for (int step = 0; step < STEPS; step++) {
      passHours();
      doSomethingOrdinary();
    }
    start();
    if (log.rules.method() == Method.COPYTRUNCATE
        || stoppedOnAnEmptyFile
        || compressedDuringAStop) {
      site.assertExact("unwatched");
    } else {
      site.assertExact();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void inAnyHistoryAGapCoversWhatIsLost(long seed) throws Exception {
    begin(seed, true);
    for (int step = 0; step < STEPS; step++) {
      passHours();
      if (random.nextInt(3) == 0) {
        doSomethingHarmful();
      } else {
        doSomethingOrdinary();
      }
    }
    start();
    if (hasNoFileThatFits()) {
      write();
    }
    site.assertExactOrCovered();
  }

  /** The daemon is never told of a rotation in time, and the peer is often stopped meanwhile. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aGapCoversWhatIsWrittenToADeletedFileAndLost(long seed) throws Exception {
    begin(seed, false);
    for (int step = 0; step < 3; step++) {
      passHours();
      write();
      look();
      if (random.nextBoolean()) {
        stopPeer();
      }
      passHours();
      rotate(0, false);
      passHours();
      write();
      start();
    }
    site.assertExactOrCovered();
  }

  /** The daemon writes for a while, through rotations, and then dies. It may come back. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aGapCoversThePacketsThatADeadWriterDoesNotLog(long seed) throws Exception {
    begin(seed, false);
    for (int round = 0; round < 6; round++) {
      write();
      if (round == 2) {
        rotate(0, true);
      }
      pass(Duration.ofSeconds(20));
    }
    site.assertExact(log.rules.method() == Method.COPYTRUNCATE ? "unwatched" : "");
    site.note("the daemon dies");
    log.close();
    for (int round = 0; round < 3; round++) {
      if (random.nextInt(3) == 0) {
        site.restart(sources);
        follower = null;
        start();
      }
      pass(Duration.ofHours(3));
      log.failToLog();
      site.assertExactOrCovered();
    }
    write();
    pass(Duration.ofSeconds(20));
    site.restart(sources);
    site.assertExactOrCovered();
  }

  private void begin(long seed, boolean isHarsh) throws IOException {
    site = new SiteHistory(top, seed);
    random = site.random();
    String[] olddirs = {".", ".", "old", "../../far/away"};
    Rules rules =
        isHarsh
            ? Rules.drawn(random, olddirs[random.nextInt(olddirs.length)], random.nextInt(4))
            : Rules.drawn(random, ".", STEPS);
    byPattern = random.nextBoolean();
    mostOpen = seed % 2 == 0 ? 0 : 256;
    site.note(rules + (byPattern ? " by a pattern that keeps open " + mostOpen : ""));
    Path folder = Files.createDirectories(top.resolve("var/logs"));
    log = new RotatedLog(folder.resolve("fw.log"), rules, site, clock);
    start();
  }

  private void doSomethingOrdinary() throws IOException {
    switch (random.nextInt(9)) {
      case 0, 1, 2 -> write();
      case 3, 4 -> rotate(0, true);
      case 5 -> stopPeer();
      case 6 -> {
        if (Files.exists(log.live)) {
          site.note("import");
          new Importer(LogFormat.NETFILTER, new LocalSite(site.store()), _ -> {})
              .read(log.live, options);
        }
      }
      default -> start();
    }
    look();
  }

  /**
   * No reader can know of a file that is made and destroyed by hand while it does not look. So that
   * befalls only the file that the peer has last seen.
   */
  private void doSomethingHarmful() throws IOException {
    switch (random.nextInt(peerHasSeenLiveFile ? 4 : 2)) {
      case 0, 1 -> rotate(1, false);
      case 2 -> {
        write();
        site.note("truncate");
        log.truncate();
      }
      default -> {
        write();
        site.note("rm and touch");
        log.replace();
        log.close();
      }
    }
    peerHasSeenLiveFile = false;
    look();
  }

  /** A file that the daemon makes lasts for long enough to be seen by a running peer. */
  private void write() throws IOException {
    site.note("write");
    boolean isNew = Files.notExists(log.live);
    log.write(1 + random.nextInt(random.nextBoolean() ? 3 : 30));
    if (isNew) {
      look();
    }
  }

  /** A daemon that is not told at once goes on in the old file, even if that is deleted. */
  private void rotate(int linesLost, boolean tellsTheDaemon) throws IOException {
    if (random.nextBoolean()) {
      write();
    }
    passASecond();
    site.note(linesLost == 0 ? "rotate" : "rotate amid lines, told: " + tellsTheDaemon);
    log.rotate(linesLost);
    peerHasSeenLiveFile = false;
    if (random.nextBoolean()) {
      look();
      passASecond();
      write();
    }
    if (tellsTheDaemon) {
      log.close();
    }
    compressedDuringAStop |=
        follower == null
            && log.rules.packing() != Packing.NOCOMPRESS
            && ++rotationsInThisStop > (log.rules.packing() == Packing.COMPRESS ? 0 : 1);
    log.tidy();
    if (!tellsTheDaemon) {
      look();
      rest();
      passHours();
      if (random.nextInt(3) == 0 && !hasNoFileThatFits()) {
        stopPeer();
        start();
      }
      write();
      log.close();
    }
  }

  /** A pattern's name may never come back, so what is lost meanwhile shows only when it does. */
  private boolean hasNoFileThatFits() {
    return byPattern && Files.notExists(log.live);
  }

  private void stopPeer() throws IOException {
    if (follower != null) {
      stoppedOnAnEmptyFile |= log.live.toFile().length() == 0;
      follower = null;
      if (random.nextInt(4) == 0) {
        site.crash(sources);
      } else {
        site.note("stop");
        sources.close();
      }
    }
  }

  private void start() throws IOException {
    if (follower == null) {
      site.note("start");
      rotationsInThisStop = 0;
      sources = Closer.create();
      SenderMemories memories =
          sources.register(new SenderMemories(new FileDisk(top.resolve("memories"))));
      FollowedLogs logs =
          new FollowedLogs(
              site.store(), new CopyOnWriteArrayList<>(), memories, QUIET_TIME, () -> nanos);
      logs.datePatternsFrom(now.toEpochMilli());
      follower = byPattern ? followPattern(logs) : followFile(logs);
    }
    look();
  }

  private Poller.Step followFile(FollowedLogs logs) throws IOException {
    FollowedPath source = new FollowedPath(log.live, LogFormat.NETFILTER, options, "");
    logs.claim(source);
    SingleLog single =
        new SingleLog(
            log.live, sources.register(logs.newFollower(source, log.live, watchWriters())));
    sources.register(site.store().unstoredGaps().show(single::unstoredGaps)::run);
    return () -> {
      try {
        return single.step();
      } catch (FileNotFoundException betweenTwoFiles) {
        return false;
      }
    };
  }

  private Poller.Step followPattern(FollowedLogs logs) throws IOException {
    // A pattern that no file fits only reports that.
    Files.writeString(log.live.resolveSibling("other.log"), "eth0: link up\n");
    FollowedPath source =
        new FollowedPath(log.live.resolveSibling("*.log"), LogFormat.NETFILTER, options, "");
    PatternFollower pattern = sources.register(new PatternFollower(source, logs, mostOpen));
    pattern.reportTo(watchWriters().exporters());
    sources.register(site.store().unstoredGaps().show(pattern::unstoredGaps)::run);
    return () -> {
      if (!pattern.isAmidRound()) {
        pattern.listFolder();
      }
      return pattern.step();
    };
  }

  /** Lets a running peer look for some seconds. */
  private void look() throws IOException {
    for (int looks = 0; follower != null && looks < 3; ) {
      if (!follower.run()) {
        nanos += QUIET_TIME.toNanos();
        looks++;
        peerHasSeenLiveFile = Files.exists(log.live);
      }
    }
  }

  /** Holds the peer up for as long as it keeps a file that has no writer. */
  private void rest() throws IOException {
    nanos += LeftFiles.KEPT_FOR.toNanos();
    look();
  }

  /** Lets time pass for the watch of writers too, which no other history does. */
  private void pass(Duration time) throws IOException {
    look();
    now = now.plus(time);
    waited = waited.plus(time);
    look();
  }

  private SourceStatus watchWriters() throws IOException {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return waited.toNanos();
          }
        };
    SourceStatus status = new SourceStatus("fw", false, ticker, clock);
    sources.register(
        ExporterFile.ofWriters(new FileDisk(top.resolve("memories")), status, site.store()));
    return status;
  }

  private void passHours() {
    now = now.plus(Duration.ofHours(3));
    site.note("at " + now.getEpochSecond());
  }

  private void passASecond() {
    now = now.plusSeconds(1);
  }
}
