package org.muster.store.batches;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.LogRow;
import org.muster.core.schema.Row;

/**
 * A record that may be wrong or a repeat. It is kept and counted, and is in no answer until a
 * {@link Settlement} or the operator releases it.
 *
 * @param subject what later evidence will be about; empty if none can come. It holds no address
 * @param raw the record as it came, in hexadecimal if it is not text
 * @param rows what it gives if it is released
 * @param line the number of the {@code RecordHash} in its batch that goes wherever its rows go
 */
public record HeldRecord(
    HoldCause cause, String subject, String raw, List<? extends Row> rows, long line)
    implements Remark {
  public static final long NO_LINE = -1;

  public HeldRecord(HoldCause cause, String subject, String raw, List<? extends Row> rows) {
    this(cause, subject, raw, rows, NO_LINE);
  }

  public HeldRecord asLine(long number) {
    return new HeldRecord(cause, subject, raw, rows, number);
  }

  /** The gap that is left if the record can be neither held nor stored. */
  public Gap asGap(GapCause why, long nowMillis) {
    return new Gap(null, times().min().orElse(nowMillis), times().max().orElse(nowMillis), why, 1L);
  }

  /** Those of its log rows. */
  public LongStream times() {
    return logRows(rows).mapToLong(LogRow::timeMillis);
  }

  /** Those of its log rows. */
  public Stream<IpAddress> addresses() {
    return addressesOf(rows);
  }

  public static Stream<IpAddress> addressesOf(List<? extends Row> rows) {
    return logRows(rows).flatMap(row -> Stream.of(row.source(), row.destination()));
  }

  private static Stream<LogRow> logRows(List<? extends Row> rows) {
    return rows.stream().filter(LogRow.class::isInstance).map(LogRow.class::cast);
  }
}
