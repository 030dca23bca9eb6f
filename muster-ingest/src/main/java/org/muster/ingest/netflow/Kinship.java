package org.muster.ingest.netflow;

import static org.muster.ingest.TotalReport.JITTER_MILLIS;
import static org.muster.ingest.TotalReport.LONGEST_PAUSE_MILLIS;
import static org.muster.ingest.TotalReport.LONGEST_ROUND_MILLIS;

import org.muster.ingest.netflow.Numbering.Stretch;
import org.muster.ingest.netflow.SavedTotals.Reason;
import org.muster.ingest.netflow.SavedTotals.Report;

/**
 * Whether two reports of running totals are of one flow. They have the same exporter, addresses and
 * ports, and were seen at the same place as far as they state that, interfaces aside.
 */
enum Kinship {
  SAME,

  /** One flow could have given these very records, and so could two. They count as one. */
  IN_DOUBT,

  /** Likewise, but two flows are far more usual. They count as two. */
  ALIKE,

  OTHER;

  /** A flow that has said that it goes on is awaited this long, with no further message lost. */
  private static final long LONGEST_WAIT_MILLIS = 4 * LONGEST_PAUSE_MILLIS;

  /**
   * Compares a new report with an earlier one, whose start differs by a second at most.
   *
   * @param stretch that of the new report
   */
  static Kinship of(Report last, Report next, Stretch stretch) {
    if (areOfTwoBoots(last, next)) {
      return OTHER;
    }
    if (last.getLabels() != next.getLabels()) {
      return withOtherLabels(last, next, stretch);
    }
    if (last.getReason() == Reason.ENDED) {
      return afterTheEnd(last, next);
    }
    if (!next.hasOwnStart()) {
      return withoutAStart(last, next, stretch);
    }
    if (!haveOneStart(last, next)) {
      return withAMovedStart(last, next);
    }
    // Without a reason, the end will not show that there were two.
    boolean twins =
        next.getReason() == Reason.UNSTATED && areSentTogether(last, next) && areEqual(last, next);
    return twins && !next.getNamed() ? IN_DOUBT : SAME;
  }

  static boolean haveOneStart(Report one, Report other) {
    return one.getStartAsSent() == other.getStartAsSent();
  }

  /** Returns whether any of the first report's totals is above the second's. */
  static boolean exceeds(Report one, Report other) {
    return one.getPackets() > other.getPackets()
        || one.getBytes() > other.getBytes()
        || one.getPacketsBack() > other.getPacketsBack()
        || one.getBytesBack() > other.getBytesBack();
  }

  /** Returns whether the first report is known to have been sent after the second. */
  static boolean isAfter(Report one, Report other) {
    return one.getExportMillis() == other.getExportMillis()
        ? one.getSequence() - other.getSequence() > 0 || one.getReason() == Reason.ENDED
        : one.getExportMillis() > other.getExportMillis();
  }

  /**
   * A flow on fixed ports begins at about the same uptime after each boot, and the boots are at
   * least that uptime apart. If an open flow's very start comes again, the clock has been set.
   */
  private static boolean areOfTwoBoots(Report last, Report next) {
    long apart = Math.abs(next.getStartMillis() - last.getStartMillis());
    return next.getByUptime()
        && (!haveOneStart(last, next) || last.getReason() == Reason.ENDED)
        && apart > Math.max(2 * JITTER_MILLIS, Math.min(end(last), end(next)));
  }

  /** A flow may get another route while it lasts, and some exporters number each record. */
  private static Kinship withOtherLabels(Report last, Report next, Stretch stretch) {
    boolean overtaken = next.hasOwnStart() && next.getExportMillis() < last.getExportMillis();
    Report older = overtaken ? next : last;
    Report newer = overtaken ? last : next;
    boolean late = isOfALaterRound(older, newer);
    boolean oneInput = last.getInput() == next.getInput();
    boolean follows =
        (exceeds(newer, older) || (late && oneInput && next.hasOwnStart()))
            && !exceeds(older, newer)
            && isAfter(newer, older)
            && !areSentTogether(older, newer);
    // A connection often comes in on two interfaces of one exporter. The second's first report then
    // comes before the first's second report.
    boolean ofASecondInput =
        !oneInput && !last.getContinued() && !(late && older.getReason() == Reason.GOES_ON);
    if (!follows || ofASecondInput) {
      return OTHER;
    }
    if (older.getReason() == Reason.ENDED) {
      // Some exporters go on counting a flow that they have reported as idle.
      return late && next.hasOwnStart() && haveOneStart(last, next) ? ALIKE : OTHER;
    }
    boolean mayGoOn =
        next.hasOwnStart()
            ? haveOneStart(last, next) || (lasts(last) && overlap(last, next))
            : withoutAStart(last, next, stretch) != OTHER;
    return mayGoOn ? IN_DOUBT : OTHER;
  }

  private static boolean isOfALaterRound(Report older, Report newer) {
    long pause = newer.getExportMillis() - older.getExportMillis();
    return older.getReason() == Reason.GOES_ON
        ? pause >= LONGEST_ROUND_MILLIS
        : pause > LONGEST_ROUND_MILLIS;
  }

  /** Only a report that the end has overtaken, or a repeat of the end, is still that flow's. */
  private static Kinship afterTheEnd(Report last, Report next) {
    boolean oneStart = haveOneStart(last, next);
    if (next.getReason() != Reason.ENDED && !isAfter(next, last)) {
      return !exceeds(next, last) && (oneStart || overlap(last, next)) ? SAME : OTHER;
    }
    if (!next.hasOwnStart() || !oneStart || exceeds(last, next)) {
      return OTHER;
    }
    if (next.getNamed()) {
      return SAME;
    }
    return next.getPlaced() && lasts(last) && !areSentTogether(last, next) ? IN_DOUBT : OTHER;
  }

  /**
   * Some exporters work a flow's start out anew for each report, so that it moves a little. But two
   * interfaces also see one connection begin at slightly different times.
   */
  private static Kinship withAMovedStart(Report last, Report next) {
    if (exceeds(last, next) && isAfter(next, last)) {
      return OTHER;
    }
    if (next.getNamed()) {
      return SAME;
    }
    boolean goesOn = last.getReason() == Reason.GOES_ON;
    boolean apart = Math.abs(next.getExportMillis() - last.getExportMillis()) > JITTER_MILLIS;
    // An exporter adds a packet to a flow that it still holds, and begins no other.
    boolean wasHeld = goesOn && last.getExportMillis() - next.getStartMillis() > 2 * JITTER_MILLIS;
    boolean overlap = overlap(last, next) && (goesOn || lasts(last) || next.getPlaced());
    if (areSentTogether(last, next) || !(overlap || wasHeld)) {
      return isOfALaterRound(last, next) ? ALIKE : OTHER;
    }
    boolean sure =
        next.getPlaced() && (overlap || goesOn) && (apart || last.getReason() != next.getReason());
    return sure ? SAME : IN_DOUBT;
  }

  /** The next flow on the same ports looks like the last one, unless the end of that is known. */
  private static Kinship withoutAStart(Report last, Report next, Stretch stretch) {
    boolean shorter = next.getDurationMillis() < last.getDurationMillis();
    if ((exceeds(last, next) || shorter) && isAfter(next, last)) {
      return OTHER;
    }
    // A start that is worked out from a duration is late by as long as the flow has been idle.
    long beganAfter = next.getStartMillis() - last.getExportMillis();
    boolean goesOn = last.getReason() == Reason.GOES_ON;
    if ((lasts(next) && beganAfter <= 0) || (goesOn && last.getStretch() == stretch.id())) {
      return SAME;
    }
    long heardFor =
        next.getExportMillis() - Math.max(stretch.sinceMillis(), last.getExportMillis());
    if (heardFor > (goesOn ? LONGEST_WAIT_MILLIS : LONGEST_PAUSE_MILLIS)) {
      return OTHER;
    }
    if (next.getNamed()) {
      return SAME;
    }
    if (next.hasDurationMillis() && beganAfter > (goesOn ? LONGEST_PAUSE_MILLIS : 0)) {
      boolean quiet = areEqual(last, next) && last.getDurationMillis() == next.getDurationMillis();
      return !quiet ? OTHER : goesOn ? IN_DOUBT : ALIKE;
    }
    return IN_DOUBT;
  }

  /** An exporter does not say the same of one flow twice in a second. */
  private static boolean areSentTogether(Report one, Report other) {
    return one.getExportMillis() == other.getExportMillis()
        && one.getReason() == other.getReason()
        && Math.abs(end(one) - end(other)) <= JITTER_MILLIS;
  }

  private static boolean areEqual(Report one, Report other) {
    return !exceeds(one, other) && !exceeds(other, one);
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
