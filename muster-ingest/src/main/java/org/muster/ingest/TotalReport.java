package org.muster.ingest;

/**
 * What is known about a report of a flow's running totals, apart from its row.
 *
 * @param exporter a hash of the exporter
 * @param vantage a hash of that, and of where it saw the flow, apart from interfaces
 * @param observer a hash of the exporter, and of the input interface and direction where it first
 *     saw the flow
 * @param startAsSent the flow's start in the exporter's own terms, as its first report gave it
 * @param singlesOut the observer has only one flow at a time with the row's addresses and ports
 * @param elusive the flow may go on, and its next report may give it a start that hides the link
 */
public record TotalReport(
    long exporter,
    long vantage,
    long observer,
    long exportMillis,
    Start start,
    long startAsSent,
    boolean singlesOut,
    boolean elusive) {
  /** An exporter reports a flow that goes on at least this often. */
  public static final long LONGEST_PAUSE_MILLIS = 61 * 60_000;

  /** Two flows that began together are reported within this time of each other. */
  public static final long LONGEST_ROUND_MILLIS = 30_000;

  /** A start that is worked out from an uptime can differ by this much between reports. */
  public static final long JITTER_MILLIS = 1_000;

  /** Where the row's start comes from. */
  public enum Start {
    /** The record has a date and time. */
    STATED,
    /** It has an uptime, and so has its message, whose time lacks the milliseconds. */
    BY_HEADER,
    /** It has a duration, from an end that is known only roughly. */
    ROUGH,
    /** The row has the time of the flow's first report. */
    UNKNOWN
  }
}
