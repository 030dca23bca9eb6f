package org.muster.ingest.totals;

import static org.muster.ingest.totals.RunningTotal.JITTER_MILLIS;
import static org.muster.ingest.totals.RunningTotal.LONGEST_PAUSE_MILLIS;

import org.muster.ingest.totals.Report.Reason;

/**
 * Whether two reports of one connection are of one flow. The key of a flow is its connection, its
 * sender, its labels and its start.
 */
enum Relation {
  SAME,

  /** One flow could have given both reports, and so could two. */
  IN_DOUBT,

  OTHER;

  /** A flow that has said that it goes on is awaited this long, if no message is lost meanwhile. */
  static final long LONGEST_WAIT_MILLIS = 4 * LONGEST_PAUSE_MILLIS;

  /**
   * @param oneSender the two are known to have come from one device
   * @param isVague that device may move a flow's start, or repeat an idle flow that has none
   */
  static Relation of(Report known, Report next, boolean oneSender, boolean isVague) {
    boolean overtaken = isBefore(next, known);
    Report older = overtaken ? next : known;
    Report newer = overtaken ? known : next;
    if (totalsOf(older).exceeds(totalsOf(newer)) || !mayBeginTogether(older, newer)) {
      return OTHER;
    }
    if (!oneSender || !haveOneSetOfLabels(older, newer)) {
      boolean parallel = oneSender && areSentTogether(older, newer);
      return !parallel && couldGoOnUnderAnotherKey(older, newer) ? IN_DOUBT : OTHER;
    }
    if (older.getReason() == Reason.ENDED) {
      return afterTheEnd(older, newer);
    }
    if (!newer.hasOwnStart()) {
      return withoutAStart(older, newer, isVague);
    }
    if (!haveOneStart(older, newer)) {
      return withAMovedStart(older, newer, isVague);
    }
    boolean twins =
        newer.getReason() == Reason.UNSTATED
            && areSentTogether(older, newer)
            && isQuiet(older, newer);
    return twins && !newer.getNamed() ? IN_DOUBT : SAME;
  }

  static Volume totalsOf(Report report) {
    return new Volume(
        report.getTotals(0), report.getTotals(1), report.getTotals(2), report.getTotals(3));
  }

  /** Orders one sender's messages. */
  static long momentOf(Report report) {
    return (report.getExportMillis() / 1_000) << 31 | (report.getSequence() & Integer.MAX_VALUE);
  }

  static boolean haveOneSetOfLabels(Report one, Report other) {
    return one.getLabels() == other.getLabels()
        && (!one.hasVlan() || !other.hasVlan() || one.getVlan() == other.getVlan());
  }

  /** Within one second, the flow's own course says more than the sequence numbers do. */
  private static boolean isBefore(Report one, Report other) {
    if (one.getExportMillis() == other.getExportMillis()) {
      if (one.hasOwnStart() && Math.abs(end(one) - end(other)) > JITTER_MILLIS) {
        return end(one) < end(other);
      }
      if ((one.getReason() == Reason.ENDED) != (other.getReason() == Reason.ENDED)) {
        return other.getReason() == Reason.ENDED;
      }
    }
    return momentOf(one) < momentOf(other);
  }

  /**
   * A flow on fixed ports begins at about the same uptime after each boot, and the boots are at
   * least that uptime apart. If an open flow's very start comes again, the clock has been set.
   */
  private static boolean mayBeginTogether(Report older, Report newer) {
    long apart = Math.abs(newer.getStartMillis() - older.getStartMillis());
    boolean ofTwoBoots =
        newer.getByUptime()
            && (!haveOneStart(older, newer) || older.getReason() == Reason.ENDED)
            && apart > Math.max(2 * JITTER_MILLIS, Math.min(end(older), end(newer)));
    return older.hasOwnStart() == newer.hasOwnStart()
        && Math.abs(older.getOwnStart() - newer.getOwnStart()) <= JITTER_MILLIS
        && !ofTwoBoots;
  }

  /** A flow may get another route, some exporters number each record, and a port may change. */
  private static boolean couldGoOnUnderAnotherKey(Report older, Report newer) {
    if (older.getReason() == Reason.ENDED) {
      // Two places that see one connection see it end together. One that resumed ends later.
      return newer.hasOwnStart()
          && haveOneStart(older, newer)
          && lasts(older)
          && end(newer) - end(older) > 2 * JITTER_MILLIS;
    }
    if (newer.hasOwnStart()) {
      return haveOneStart(older, newer) || (lasts(older) && overlap(older, newer));
    }
    return (older.getReason() == Reason.GOES_ON
            || !older.hasFlowId()
            || older.getFlowId() == newer.getFlowId())
        && withoutAStart(older, newer, false) != OTHER;
  }

  /** Some exporters repeat a flow's last report, or go on counting one that they found idle. */
  private static Relation afterTheEnd(Report older, Report newer) {
    if (!newer.hasOwnStart() || !haveOneStart(older, newer)) {
      return OTHER;
    }
    if (newer.getNamed()) {
      return SAME;
    }
    return newer.getPlaced() && lasts(older) && !areSentTogether(older, newer) ? IN_DOUBT : OTHER;
  }

  /**
   * Some exporters work a flow's start out anew for each report. One place cannot have two such
   * flows at once, but two places that the records do not name can.
   */
  private static Relation withAMovedStart(Report older, Report newer, boolean isVague) {
    if (newer.getNamed()) {
      return SAME;
    }
    boolean goesOn = older.getReason() == Reason.GOES_ON;
    boolean atOnce =
        (goesOn && older.getExportMillis() - newer.getStartMillis() > 2 * JITTER_MILLIS)
            || (overlap(older, newer) && (goesOn || lasts(older) || newer.getPlaced()));
    if (areSentTogether(older, newer)) {
      return OTHER;
    }
    if (!atOnce) {
      return isVague ? IN_DOUBT : OTHER;
    }
    boolean oneRound =
        newer.getExportMillis() - older.getExportMillis() <= JITTER_MILLIS
            && older.getReason() == newer.getReason();
    return newer.getPlaced() && !oneRound ? SAME : IN_DOUBT;
  }

  /** The next flow on the same ports looks like the last one, if the end of that was not heard. */
  private static Relation withoutAStart(Report older, Report newer, boolean isVague) {
    if (newer.getDurationMillis() < older.getDurationMillis()) {
      return OTHER;
    }
    // A start that is worked out from a duration is late by as long as the flow has been idle.
    long beganAfter = newer.getStartMillis() - older.getExportMillis();
    boolean goesOn = older.getReason() == Reason.GOES_ON;
    boolean nothingLost =
        older.getStretch() == newer.getStretch() || newer.getSequence() == older.getSequence() + 1;
    if ((lasts(newer) && beganAfter <= 0) || (goesOn && nothingLost)) {
      return SAME;
    }
    long heardFor =
        newer.getExportMillis() - Math.max(newer.getStretchSinceMillis(), older.getExportMillis());
    if (heardFor > (goesOn ? LONGEST_WAIT_MILLIS : LONGEST_PAUSE_MILLIS)) {
      return OTHER;
    }
    if (newer.getNamed()) {
      return SAME;
    }
    boolean beganLater =
        newer.hasDurationMillis() && beganAfter > (goesOn ? LONGEST_PAUSE_MILLIS : 0);
    boolean mayBeIdle =
        isQuiet(older, newer)
            && older.getDurationMillis() == newer.getDurationMillis()
            && (goesOn || lasts(older) || isVague);
    return !beganLater || mayBeIdle ? IN_DOUBT : OTHER;
  }

  /** An exporter does not say the same of one flow twice in a second. */
  private static boolean areSentTogether(Report one, Report other) {
    return one.getExportMillis() == other.getExportMillis()
        && one.getReason() == other.getReason()
        && Math.abs(end(one) - end(other)) <= JITTER_MILLIS;
  }

  private static boolean haveOneStart(Report one, Report other) {
    return one.getStartAsSent() == other.getStartAsSent();
  }

  private static boolean isQuiet(Report older, Report newer) {
    return totalsOf(older).equals(totalsOf(newer));
  }

  private static boolean overlap(Report one, Report other) {
    return Math.max(one.getOwnStart(), other.getOwnStart()) < Math.min(end(one), end(other));
  }

  /** Returns whether the flow has gone on for longer than its start can be wrong. */
  private static boolean lasts(Report report) {
    return report.getDurationMillis() > 2 * JITTER_MILLIS;
  }

  private static long end(Report report) {
    return report.getOwnStart() + report.getDurationMillis();
  }
}
