package org.muster.store.segments;

import java.util.IntSummaryStatistics;
import java.util.List;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.store.database.Sql;

/**
 * A DuckDB table that holds some of the older rows of a log table, usually those of one hour. The
 * times of two segments may overlap, because records can arrive late.
 *
 * @param firstMicros the time of its earliest record
 * @param lastMicros the time of its latest record
 * @param rows how many it was written with, including any that retention has deleted since
 * @param lastBatch the latest batch of which it holds rows
 */
public record Segment(
    int number, Table table, long firstMicros, long lastMicros, long rows, long lastBatch) {
  static String name(Table table, int number) {
    return Schema.name(table) + "_" + number;
  }

  /** SQL for the rows of a summary that belong to these segments, of which there must be one. */
  public static String isAmong(List<Segment> segments) {
    List<Long> numbers = segments.stream().map(each -> (long) each.number).toList();
    return isInRangeOf(segments) + " AND segment IN " + Sql.numbers(numbers);
  }

  /** A cheaper test, which the segments between these pass too. */
  static String isInRangeOf(List<Segment> segments) {
    IntSummaryStatistics numbers = segments.stream().mapToInt(Segment::number).summaryStatistics();
    return "segment BETWEEN %d AND %d".formatted(numbers.getMin(), numbers.getMax());
  }

  public String name() {
    return name(table, number);
  }

  public Period period() {
    return new Period(firstMicros, lastMicros + 1);
  }

  public boolean overlaps(Period period) {
    return !period.isEmpty()
        && lastMicros >= period.fromMicros()
        && firstMicros < period.untilMicros();
  }

  public boolean liesWithin(Period period) {
    return firstMicros >= period.fromMicros() && lastMicros < period.untilMicros();
  }
}
