package org.muster.ingest.sources;

import com.google.common.base.Ticker;
import com.google.common.collect.Ordering;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.muster.ingest.RecordSink;
import org.muster.ingest.SequenceLoss;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/**
 * Watches each address that sends records to one listener, each token that ships one format, or the
 * writer of each log of a followed source, so that none falls silent unnoticed.
 */
public final class Exporters {
  /** UDP's senders are easily forged. Newcomers are left out, since a silent one must not be. */
  private static final int MOST_WATCHED = 1_000;

  /** An exporter has no usual pause until it has sent in this many different seconds. */
  private static final int BURSTS_TO_LEARN = 5;

  static final Duration SHORTEST_SILENCE = Duration.ofMinutes(1);

  private static final int PAUSES_TO_SILENCE = 3;
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final long MINUTE = Duration.ofMinutes(1).toNanos();
  private static final long HOUR = Duration.ofHours(1).toNanos();
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long DAY = Duration.ofDays(1).toNanos();
  private static final long WEEK = Duration.ofDays(7).toNanos();

  /**
   * What is known of one exporter.
   *
   * @param number stands for the address where that must not be shown
   * @param lostDatagrams by the sequence numbers of NetFlow v9 and sFlow
   * @param lostRecords by those of NetFlow v5 and IPFIX, which number records instead
   */
  public record Report(
      String address,
      int number,
      long records,
      long recordsInLastMinute,
      Duration sinceLastRecord,
      Duration usualPause,
      boolean silent,
      long lostDatagrams,
      long lostRecords) {}

  private final Ticker ticker;
  private final InstantSource clock;
  private int mostWatched = MOST_WATCHED;
  private final Map<String, Watch> watched = new LinkedHashMap<>();
  private int numbered;

  /** The silences that have ended, and that the store has not taken yet. */
  private final List<Gap> ended = new ArrayList<>();

  Exporters(Ticker ticker, InstantSource clock) {
    this.ticker = ticker;
    this.clock = clock;
  }

  /** For the writers of files, whose names no stranger can forge. */
  synchronized void watchAnyNumber() {
    mostWatched = Integer.MAX_VALUE;
  }

  /** Returns a sink that passes everything on, and counts the records as this sender's. */
  RecordSink from(String address, RecordSink sink) {
    return new ForwardingSink(() -> sink, () -> noteRecords(address, 1));
  }

  synchronized void noteRecords(String address, long count) {
    long now = ticker.read();
    Watch watch = watched.get(address);
    if (watch == null && watched.size() < mostWatched) {
      watch = new Watch(address, ++numbered, now);
      watched.put(address, watch);
    }
    if (watch != null) {
      if (watch.isSilent(now)) {
        end(watch);
      }
      watch.noteRecords(now, count);
    }
  }

  /** Notes records that were written earlier. They end a silence, and teach no usual pause. */
  synchronized void noteBacklog(String address, long count) {
    Watch watch = watched.get(address);
    if (watch != null) {
      long now = ticker.read();
      if (watch.isSilent(now)) {
        end(watch);
      }
      watch.lastBurst = now;
      watch.noteRecords(now, count);
    }
  }

  /** Forgets all senders, since their source is removed. Their silences until now stay gaps. */
  synchronized void retireAll() {
    long now = ticker.read();
    watched.values().stream().filter(watch -> watch.isSilent(now)).forEach(this::end);
    watched.clear();
  }

  /** A store that takes nothing for long must not make the list grow without end. */
  private void end(Watch watch) {
    Gap silence = watch.silence();
    ended.add(ended.size() < MOST_WATCHED ? silence : ended.removeLast().and(silence));
  }

  /** Returns the silences that no batch has yet: those that last, and those that have ended. */
  synchronized List<Gap> silences() {
    long now = ticker.read();
    List<Gap> all = new ArrayList<>(ended);
    watched.values().stream()
        .filter(watch -> watch.isSilent(now))
        .map(Watch::silence)
        .reduce(Gap::and)
        .ifPresent(all::add);
    return all;
  }

  synchronized List<Gap> endedSilences() {
    return List.copyOf(ended);
  }

  synchronized void stored(List<Gap> silences) {
    ended.removeAll(silences);
  }

  synchronized void noteLoss(SequenceLoss loss) {
    Watch watch = watched.get(loss.sender());
    if (watch != null && loss.gap().records() == null) {
      watch.lostDatagrams += loss.numbers();
    } else if (watch != null) {
      watch.lostRecords += loss.numbers();
    }
  }

  /** In the order of their first records. One that has been silent for a week is forgotten. */
  public synchronized List<Report> reports() {
    long now = ticker.read();
    for (Watch watch : List.copyOf(watched.values())) {
      if (now - watch.lastRecord > (watch.isRegular() ? WEEK : HOUR)) {
        watched.remove(watch.address);
        if (watch.isSilent(now)) {
          end(watch);
        }
      }
    }
    return watched.values().stream().map(watch -> watch.report(now)).toList();
  }

  synchronized SavedExporters regulars() {
    SavedExporters.Builder saved = SavedExporters.newBuilder();
    for (Watch watch : watched.values()) {
      if (watch.isRegular()) {
        Report report = watch.report(ticker.read());
        saved
            .addExportersBuilder()
            .setAddress(report.address())
            .setUsualPauseSeconds(report.usualPause().toSeconds())
            .setSilentHours(report.sinceLastRecord().toHours())
            .setHeardMillis(
                watch.heardMillis - (report.silent() ? 0 : watch.heardMillis % HOUR_MILLIS))
            .setSilent(report.silent());
      }
    }
    return saved.build();
  }

  /** The time for which nobody listened does not count as their silence. */
  synchronized void expect(SavedExporters saved) {
    for (SavedExporters.Exporter exporter : saved.getExportersList()) {
      long lastHeard = ticker.read() - exporter.getSilentHours() * HOUR;
      Watch watch = new Watch(exporter.getAddress(), ++numbered, lastHeard);
      watch.assumePause(exporter.getUsualPauseSeconds() * SECOND);
      watch.wasSilent = exporter.getSilent();
      watch.heardMillis =
          exporter.getHeardMillis() != 0
              ? exporter.getHeardMillis()
              : watch.heardMillis - (exporter.getSilentHours() + 1) * HOUR_MILLIS;
      watched.put(exporter.getAddress(), watch);
    }
  }

  Optional<String> trouble() {
    List<Report> silent = reports().stream().filter(Report::silent).toList();
    return silent.stream()
        .findFirst()
        .map(
            first ->
                "its exporter %s has sent no record for %d s, though it usually pauses for %d s at most%s"
                    .formatted(
                        first.address(),
                        first.sinceLastRecord().toSeconds(),
                        first.usualPause().toSeconds(),
                        silent.size() > 1
                            ? ", and /v1/sources names " + (silent.size() - 1) + " more"
                            : ""));
  }

  /** Its times are the ticker's nanoseconds. */
  private final class Watch {
    private final String address;
    private final int number;

    /** The two longest pauses of each day in the last week, by when they ended. */
    private final TreeMap<Long, Long> pauses = new TreeMap<>();

    /** By the wall clock, when its last burst began. */
    private long heardMillis = clock.millis();

    /** It was silent when the peer stopped, and has sent nothing since. */
    private boolean wasSilent;

    private long records;
    private long bursts = 1;
    private long lastBurst;
    private long lastRecord;
    private long minuteStart;
    private long inThisMinute;
    private long inLastMinute;
    private long lostDatagrams;
    private long lostRecords;

    Watch(String address, int number, long now) {
      this.address = address;
      this.number = number;
      lastBurst = now;
      lastRecord = now;
      minuteStart = now;
    }

    void assumePause(long usual) {
      // A pause is usual once it has come twice.
      pauses.put(lastBurst - usual, usual);
      pauses.put(lastBurst, usual);
      bursts = BURSTS_TO_LEARN;
    }

    void noteRecords(long now, long count) {
      if (now - lastBurst >= SECOND) {
        notePause(now);
      }
      turnMinute(now);
      inThisMinute += count;
      records += count;
      wasSilent = false;
      lastRecord = now;
    }

    private void notePause(long now) {
      pauses.headMap(now - WEEK).clear();
      pauses.put(now, now - lastBurst);
      Collection<Long> ofToday = pauses.tailMap(now - Math.floorMod(now, DAY)).values();
      if (ofToday.size() > 2) {
        ofToday.remove(Collections.min(ofToday));
      }
      lastBurst = now;
      heardMillis = clock.millis();
      bursts++;
    }

    private void turnMinute(long now) {
      long minutes = (now - minuteStart) / MINUTE;
      if (minutes > 0) {
        inLastMinute = minutes == 1 ? inThisMinute : 0;
        inThisMinute = 0;
        minuteStart += minutes * MINUTE;
      }
    }

    boolean isRegular() {
      return bursts >= BURSTS_TO_LEARN;
    }

    boolean isSilent(long now) {
      long silence = now - lastRecord;
      return wasSilent
          || (silence > SHORTEST_SILENCE.toNanos()
              && isRegular()
              && silence > PAUSES_TO_SILENCE * usualPause());
    }

    /** Flows are dated by their start, so those that it has not sent may be an hour older. */
    Gap silence() {
      return new Gap(null, heardMillis, clock.millis(), GapCause.SILENT_SENDER, null)
          .reachingBack(Gap.LONGEST_LAG.toMillis());
    }

    /** The second longest, so that a quiet night is usual and a single outage is not. */
    private long usualPause() {
      return pauses.isEmpty() ? 0 : Ordering.natural().greatestOf(pauses.values(), 2).getLast();
    }

    Report report(long now) {
      turnMinute(now);
      return new Report(
          address,
          number,
          records,
          inLastMinute,
          Duration.ofNanos(now - lastRecord),
          Duration.ofNanos(usualPause()),
          isSilent(now),
          lostDatagrams,
          lostRecords);
    }
  }
}
