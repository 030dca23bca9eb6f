package org.muster.ingest.sources;

import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableSet;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.SequenceLoss;
import org.muster.ingest.sources.Delivery.Way;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/**
 * All that is known of one sender: an address, a token, a followed log, or a host that their lines
 * name. Its gaps and problems all come from {@link #findings}. See journal/senders-records.md.
 */
final class SenderRecord {
  static final Duration SHORTEST_SILENCE = Duration.ofMinutes(1);
  private static final int PAUSES_TO_SILENCE = 3;

  /** A socket's first few messages may well be of other kinds. */
  private static final int LINES_TO_JUDGE = 20;

  private static final int QUOTED_LINES_TO_JUDGE = 5;

  /** Only older records can be a backfill, which shows no habit. */
  private static final long BACKFILL_MILLIS = Duration.ofMinutes(20).toMillis();

  /** A log's last lines may be read so long after the first of the log that has taken its place. */
  private static final long HANDOVER = Duration.ofSeconds(10).toNanos();

  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final long MINUTE = Duration.ofMinutes(1).toNanos();
  private static final long HOUR = Duration.ofHours(1).toNanos();
  private static final long WEEK = Duration.ofDays(7).toNanos();
  private static final long MINUTE_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /**
   * @param host empty for the address, token or log as a whole
   */
  record Name(String address, String host) {
    @Override
    public String toString() {
      return host.isEmpty() ? address : host + " (by way of " + address + ")";
    }
  }

  /**
   * Something that is amiss at present.
   *
   * @param problem null if the operator can do nothing about it
   */
  record Finding(List<Gap> gaps, @Nullable Supplier<String> problem) {}

  final Name name;
  private final int number;
  private final Ticker ticker;
  private final InstantSource wall;

  /** For a host, the record of its address. */
  private final @Nullable SenderRecord whole;

  private Pauses pauses = new Pauses();

  /** The same object, unless it has taken over the habits of another. */
  private final Pauses ownPauses = pauses;

  private final SenderClock clock = new SenderClock();
  private Way way = Way.BACKLOG;

  // By the ticker.
  private long lastBurst;
  private long lastRecord;
  private long lastLine;
  private long minuteStart;

  /** When its last burst began. */
  private long heardMillis;

  /** By its own clock, the newest record of that burst's first delivery, and the least of those. */
  private long burstMillis;

  private long oldestBurstMillis = Long.MAX_VALUE;

  /** It was silent when the peer stopped, and has sent nothing since. */
  private boolean wasSilent;

  /** When the peer began to listen again, until it has been heard since; or else 0. */
  private long restoredMillis;

  /** The one by which it last sent, unless it has closed that itself; or else 0. */
  private long connection;

  /** Since when it may have written into a connection that is dead; or else 0. */
  private long cutOffMillis;

  /** Itself in the log with the next number, if this one has given no record since that began. */
  private @Nullable SenderRecord successor;

  private long succeededAt;

  private long quotedLines;
  private long quotedFromMillis;
  private long quotedToMillis;

  /** Since it last began to give rows. */
  private final Delivery.Part outcome = new Delivery.Part();

  private long records;
  private long inThisMinute;
  private long inLastMinute;
  private long lostDatagrams;
  private long lostRecords;

  SenderRecord(
      Name name, int number, @Nullable SenderRecord whole, Ticker ticker, InstantSource wall) {
    this.name = name;
    this.number = number;
    this.whole = whole;
    this.ticker = ticker;
    this.wall = wall;
    lastBurst = ticker.read();
    lastRecord = lastBurst;
    lastLine = lastBurst;
    minuteStart = lastBurst;
    heardMillis = wall.millis();
  }

  /** Returns what is amiss. A gap that it no longer gives must be stored. */
  List<Finding> findings(long now) {
    List<Finding> found = new ArrayList<>(0);
    if (isSilent(now)) {
      Supplier<String> problem =
          () ->
              "its exporter %s has sent no record for %d s, though it usually pauses for %d s at most"
                  .formatted(name, sinceLastRecord(now).toSeconds(), usualPause() / SECOND);
      // Flows are dated by their start, so those that it has not sent may be an hour older.
      found.add(
          new Finding(
              List.of(gap(heardMillis - HOUR_MILLIS, wall.millis(), GapCause.SILENT_SENDER)),
              whole != null && whole.isSilent(now) ? null : problem));
    }
    if (cutOffMillis != 0) {
      found.add(
          new Finding(List.of(gap(cutOffMillis, wall.millis(), GapCause.NOT_LISTENING)), null));
    }
    if (clock.isWrong()) {
      found.add(new Finding(clock.doubts(), this::describeClock));
    }
    if (quotedLines >= QUOTED_LINES_TO_JUDGE) {
      Supplier<String> problem =
          () ->
              "its exporter %s gives no row, since its firewall's lines have another program's tag"
                  .formatted(name);
      found.add(
          new Finding(
              List.of(gap(quotedFromMillis - HOUR_MILLIS, quotedToMillis, GapCause.MALFORMED)),
              wall.millis() - quotedToMillis < HOUR_MILLIS ? problem : null));
    }
    // A host or a log may well be no firewall's.
    if (whole == null
        && now - lastLine < HOUR
        && isPoor()
        && (way == Way.SHIPPED
            || (way == Way.SOCKET && outcome.skipped + outcome.malformed >= LINES_TO_JUDGE))) {
      Supplier<String> problem =
          () ->
              "few or none of the records from %s %s give a row, so check their format"
                  .formatted(way == Way.SHIPPED ? "the token" : "its exporter", name);
      found.add(new Finding(List.of(), problem));
    }
    return found;
  }

  private static Gap gap(long fromMillis, long toMillis, GapCause cause) {
    return new Gap(null, fromMillis, toMillis, cause, null);
  }

  private String describeClock() {
    return "its exporter %s dates its records %d minutes %s their arrival, so check its clock and its zone"
        .formatted(
            name,
            Math.round(Math.abs(clock.aheadMillis()) / (double) MINUTE_MILLIS),
            clock.aheadMillis() < 0 ? "before" : "after");
  }

  private boolean isPoor() {
    return outcome.malformed > outcome.records || (!pauses.haveBegun() && outcome.skipped > 0);
  }

  private boolean isSilent(long now) {
    long silence = now - lastRecord;
    return successor == null
        && (wasSilent
            || (silence > SHORTEST_SILENCE.toNanos()
                && pauses.areLearned()
                && silence > PAUSES_TO_SILENCE * usualPause()
                && (whole == null || pauses.areSteady())));
  }

  boolean isNew() {
    return records == 0 && !pauses.haveBegun();
  }

  /**
   * Takes over the habits of the same sender in the log before, as {@code fw-8} does from 7. One
   * that has fallen silent has no successor, since a newcomer does not make up for it.
   */
  boolean goOnFrom(SenderRecord before, long now) {
    if (before.successor != null || before.isSilent(now)) {
      return false;
    }
    pauses = before.pauses.copy();
    lastBurst = before.lastBurst;
    before.successor = this;
    before.succeededAt = now;
    return true;
  }

  /** A host pauses whenever its address does, which may have been watched for longer. */
  private long usualPause() {
    return Math.max(pauses.usual(), whole == null ? 0 : whole.usualPause());
  }

  private Duration sinceLastRecord(long now) {
    return Duration.ofNanos(now - lastRecord)
        .plusMillis(wasSilent ? Math.max(0, restoredMillis - heardMillis) % HOUR_MILLIS : 0);
  }

  /** Counts records that are this sender's, or of one of its hosts. */
  void count(Delivery.Part part, Way by, long now) {
    way = by;
    lastLine = now;
    // A sound batch ends its trouble, as when a shipper's URL has been corrected.
    if (isPoor() && part.records > part.malformed && (by == Way.SHIPPED || !pauses.haveBegun())) {
      outcome.records = 0;
      outcome.skipped = 0;
      outcome.malformed = 0;
    }
    outcome.records += part.records;
    outcome.skipped += part.skipped;
    outcome.malformed += part.malformed;
    if (part.records == 0) {
      return;
    }
    if (successor != null && now - succeededAt > HANDOVER) {
      // They are two senders after all. A silence that is being shown must not vanish.
      successor.pauses = successor.isSilent(now) ? successor.pauses : successor.ownPauses;
      successor = null;
    }
    if (by == Way.BACKLOG) {
      lastBurst = now;
    } else if (now - lastBurst >= SECOND || !pauses.haveBegun()) {
      if (whole != null && !pauses.haveBegun()) {
        pauses.beginAfter(whole.pauses);
      }
      heardMillis = wall.millis();
      if (by != Way.SHIPPED || !goesOnWithABackfill(part, now)) {
        for (Pauses each : ImmutableSet.of(pauses, ownPauses)) {
          each.noteBurst(now - lastBurst, now, heardMillis);
        }
      }
      lastBurst = now;
      burstMillis = part.lastMillis;
      oldestBurstMillis =
          part.hasTimes() ? Math.min(oldestBurstMillis, burstMillis) : oldestBurstMillis;
    }
    turnMinute(now);
    inThisMinute += part.records;
    records += part.records;
    lastRecord = now;
    wasSilent = false;
    quotedLines = 0;
  }

  /** A live sender's times go on as the clock does, however late. A backfill's race, or go back. */
  private boolean goesOnWithABackfill(Delivery.Part part, long now) {
    long elapsedMillis = Duration.ofNanos(now - lastBurst).toMillis();
    return pauses.haveBegun()
        && !pauses.areLearned()
        && now - lastRecord < MINUTE
        && part.hasTimes()
        && wall.millis() - part.lastMillis > BACKFILL_MILLIS
        && (part.lastMillis - 2 * elapsedMillis > burstMillis
            || part.lastMillis < oldestBurstMillis);
  }

  /** Judges records that are this very sender's. Count them first. */
  void judge(Delivery.Part part, long arrivalMillis, long by) {
    if (way != Way.BACKLOG) {
      clock.note(part, arrivalMillis);
    }
    if (part.records > 0) {
      connection = by;
    } else if (part.quoted > 0 && records == 0 && !pauses.haveBegun()) {
      quotedFromMillis = quotedLines == 0 ? arrivalMillis : quotedFromMillis;
      quotedToMillis = arrivalMillis;
      quotedLines += part.quoted;
    }
  }

  /**
   * A stop's gap ends by the peer's clock. If the first record after it is dated later, so may be
   * those that were lost.
   */
  @Nullable Gap endStop(Delivery.Part part, long arrivalMillis) {
    if (restoredMillis == 0 || !part.hasTimes()) {
      return null;
    }
    long ahead = part.lastMillis - arrivalMillis;
    long until = restoredMillis;
    restoredMillis = 0;
    return way == Way.SOCKET && ahead > MINUTE_MILLIS && ahead <= DAY_MILLIS
        ? gap(until, until + ahead + MINUTE_MILLIS, GapCause.NOT_LISTENING)
        : null;
  }

  long connection() {
    return connection;
  }

  boolean isCutOff() {
    return cutOffMillis != 0;
  }

  /** Says that its connection has broken, so that it may not know where its lines go. */
  void cutOff() {
    cutOffMillis = isCutOff() ? cutOffMillis : wall.millis() - HOUR_MILLIS;
  }

  /** Says that it has left its connection behind. */
  void disconnect() {
    connection = 0;
    cutOffMillis = 0;
  }

  void noteLoss(SequenceLoss loss) {
    if (loss.gap().records() == null) {
      lostDatagrams += loss.numbers();
    } else {
      lostRecords += loss.numbers();
    }
  }

  /** A regular sender is missed for a week. Any other is forgotten after an hour. */
  boolean isForgotten(long now) {
    return pauses.areLearned() ? now - lastRecord > WEEK : now - lastLine > HOUR;
  }

  private void turnMinute(long now) {
    long minutes = (now - minuteStart) / MINUTE;
    if (minutes > 0) {
      inLastMinute = minutes == 1 ? inThisMinute : 0;
      inThisMinute = 0;
      minuteStart += minutes * MINUTE;
    }
  }

  Exporters.Report report(long now, List<Exporters.Report> hosts) {
    turnMinute(now);
    return new Exporters.Report(
        whole == null ? name.address() : name.host(),
        number,
        records,
        inLastMinute,
        sinceLastRecord(now),
        Duration.ofNanos(usualPause()),
        isSilent(now),
        lostDatagrams,
        lostRecords,
        hosts);
  }

  /** Returns whether it may owe a gap after a crash, whatever its pauses are. */
  boolean mayOweAGap() {
    return connection != 0 || clock.isWrong() || quotedLines >= QUOTED_LINES_TO_JUDGE;
  }

  boolean isWorthSaving() {
    return (pauses.areLearned() && successor == null) || mayOweAGap();
  }

  SavedExporters.Exporter save() {
    long now = ticker.read();
    boolean silent = isSilent(now);
    SavedExporters.Exporter.Builder saved =
        SavedExporters.Exporter.newBuilder()
            .setAddress(name.address())
            .setHost(name.host())
            .setSilentHours((now - (pauses.haveBegun() ? lastRecord : lastLine)) / HOUR)
            .setHeardMillis(heardMillis - (silent ? 0 : heardMillis % HOUR_MILLIS))
            .setSilent(silent)
            .setConnection(connection)
            .setCutOffMillis(cutOffMillis)
            .setQuotedLines(quotedLines)
            .setQuotedFromMillis(quotedFromMillis)
            .setQuotedToMillis(quotedToMillis);
    pauses.saveInto(saved);
    return (clock.isWrong() ? saved.setClock(clock.save()) : saved).build();
  }

  /** The time for which nobody listened does not count as its silence. */
  void restore(SavedExporters.Exporter saved) {
    restoredMillis = wall.millis();
    pauses.restore(saved, ticker.read(), restoredMillis);
    lastBurst -= saved.getSilentHours() * HOUR;
    lastRecord = lastBurst;
    lastLine = lastBurst;
    wasSilent = saved.getSilent();
    heardMillis = saved.getHeardMillis();
    connection = saved.getConnection();
    if (connection != 0) {
      long before = saved.getCutOffMillis();
      cutOffMillis = before == 0 ? restoredMillis : Math.min(before, restoredMillis);
    }
    quotedLines = saved.getQuotedLines();
    quotedFromMillis = saved.getQuotedFromMillis();
    quotedToMillis = saved.getQuotedToMillis();
    if (saved.hasClock()) {
      clock.restore(saved.getClock(), restoredMillis);
    }
  }
}
