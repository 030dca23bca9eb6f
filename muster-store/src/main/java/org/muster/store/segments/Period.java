package org.muster.store.segments;

import java.util.concurrent.TimeUnit;
import org.muster.core.schema.Timestamps;

/** The times from one instant up to, but not including, another. */
public record Period(long fromMicros, long untilMicros) {
  public static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);

  private static final long EARLIEST = Timestamps.MIN_MILLIS * 1000;
  private static final long LATEST = (Timestamps.MAX_MILLIS + 1) * 1000;

  public static final Period ALWAYS = new Period(EARLIEST, LATEST);

  /** Bounds beyond the times that a record can have are brought in to those. */
  public Period {
    fromMicros = Math.clamp(fromMicros, EARLIEST, LATEST);
    untilMicros = Math.clamp(untilMicros, EARLIEST, LATEST);
  }

  public Period intersect(Period other) {
    return new Period(
        Math.max(fromMicros, other.fromMicros), Math.min(untilMicros, other.untilMicros));
  }

  /** The shortest period that holds both. */
  public Period span(Period other) {
    return new Period(
        Math.min(fromMicros, other.fromMicros), Math.max(untilMicros, other.untilMicros));
  }

  public boolean isEmpty() {
    return fromMicros >= untilMicros;
  }

  /** The hours of the clock that lie wholly inside this period. */
  public Period wholeHours() {
    return new Period(
        Math.ceilDiv(fromMicros, HOUR_MICROS) * HOUR_MICROS,
        Math.floorDiv(untilMicros, HOUR_MICROS) * HOUR_MICROS);
  }

  /** SQL that tests the column {@code ts}. */
  public String condition() {
    String from = fromMicros == EARLIEST ? "true" : "ts >= " + timestamp(fromMicros);
    return untilMicros == LATEST ? from : from + " AND ts < " + timestamp(untilMicros);
  }

  private static String timestamp(long micros) {
    return "make_timestamp(CAST(" + micros + " AS BIGINT))";
  }
}
