package org.muster.testkit.synthetic;

import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.muster.core.plan.Table;

/**
 * What a site's batch with some sequence holds: a table's rows in a run of ten-second slices. Slice
 * 0 is the first after the history.
 *
 * <p>Batch 1 is the blocklist. Then comes the history, five minutes at a time. After that, each
 * minute brings six batches of flows and one of firewall rows or, if the design {@linkplain
 * LogDesign#commitsEverySecond commits every second}, each second brings one of each.
 *
 * @param second which second of its only slice it holds; empty for whole slices
 */
public record Batch(Table table, long firstSlice, long endSlice, OptionalInt second) {
  static final int SLICE_MILLIS = 10_000;
  static final int SECONDS_PER_SLICE = SLICE_MILLIS / 1000;

  private static final int SLICES_PER_MINUTE = 60_000 / SLICE_MILLIS;
  private static final int HISTORY_STEP_MINUTES = 5;

  /** Whole slices. */
  public Batch(Table table, long firstSlice, long endSlice) {
    this(table, firstSlice, endSlice, OptionalInt.empty());
  }

  static Batch numbered(long sequence, LogDesign scenario) {
    if (sequence == 1) {
      return new Batch(Table.BLOCKLIST, 0, 0);
    }
    long live = sequence - lastOfHistory(scenario) - 1;
    if (live < 0) {
      long step = (sequence - 2) / 2 * HISTORY_STEP_MINUTES;
      long first = (step - scenario.historyMinutes()) * SLICES_PER_MINUTE;
      long end = Math.min(0, first + HISTORY_STEP_MINUTES * SLICES_PER_MINUTE);
      return new Batch(sequence % 2 == 0 ? Table.FLOWS : Table.FIREWALL, first, end);
    }
    if (scenario.commitsEverySecond()) {
      long slice = live / 2 / SECONDS_PER_SLICE;
      return new Batch(
          live % 2 == 0 ? Table.FLOWS : Table.FIREWALL,
          slice,
          slice + 1,
          OptionalInt.of((int) (live / 2 % SECONDS_PER_SLICE)));
    }
    long minuteStart = live / (SLICES_PER_MINUTE + 1) * SLICES_PER_MINUTE;
    long place = live % (SLICES_PER_MINUTE + 1);
    return place < SLICES_PER_MINUTE
        ? new Batch(Table.FLOWS, minuteStart + place, minuteStart + place + 1)
        : new Batch(Table.FIREWALL, minuteStart, minuteStart + SLICES_PER_MINUTE);
  }

  /** One batch for each slice of this one that lies within some time of its end. */
  public List<Batch> slicesOfLast(Duration time) {
    return LongStream.range(
            Math.max(firstSlice, endSlice - time.toMillis() / SLICE_MILLIS), endSlice)
        .mapToObj(slice -> new Batch(table, slice, slice + 1, second))
        .toList();
  }

  /** The sequence of a site that has loaded its history and nothing more. */
  public static long lastOfHistory(LogDesign scenario) {
    return 1 + 2L * Math.ceilDiv(scenario.historyMinutes(), HISTORY_STEP_MINUTES);
  }
}
