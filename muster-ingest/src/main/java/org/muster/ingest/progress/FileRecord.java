package org.muster.ingest.progress;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.ColumnDefinition;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.LogRow;
import org.muster.core.schema.Role;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.core.schema.Schema;
import org.muster.ingest.TcpFlags;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Remark;

/**
 * One line of a file, or whatever its format has in place of lines, and what it gave.
 *
 * @param number how many records come before it, with the malformed ones
 * @param cut it lacked its newline, so it may yet grow
 */
public record FileRecord(
    long number, String text, boolean cut, List<Row> rows, List<Remark> remarks) {
  /** A line's first time, and then a word that is neither a program's tag nor Proxmox's zone. */
  private static final Pattern HOST =
      Pattern.compile("(?>.{0,60}?\\d:\\d\\d:\\d\\d)\\S*+ ++(?![-+]\\d{4} )(\\S++)(?<!:) ");

  /** The end of a number, a time or an address, or the place of an empty value. */
  private static final Pattern OPEN_VALUE = Pattern.compile("(?:[\\d.:,]|:\\p{XDigit}{1,3})$");

  /** Hashes are stored, so this must never change. */
  public static long hash(String text) {
    return Hashing.farmHashFingerprint64().hashBytes(text.getBytes(UTF_8)).asLong();
  }

  static long timeOf(Row row) {
    return row instanceof LogRow log ? log.timeMillis() : 0;
  }

  /** The time of its first row or gap; 0 if it has neither. */
  public long timeMillis() {
    List<Row> all = possibleRows();
    return all.isEmpty()
        ? remarks.stream()
            .mapToLong(remark -> remark instanceof Gap gap ? gap.toMillis() : 0)
            .max()
            .orElse(0)
        : timeOf(all.getFirst());
  }

  /** A packet that is sent again gives an equal line only by a clock that counts whole seconds. */
  public boolean mayBeRetried() {
    List<Row> all = possibleRows();
    return !all.isEmpty()
        && all.getFirst() instanceof FirewallEvent event
        && event.timeMillis() % 1_000 == 0;
  }

  /** A flow is logged at its end, which may be days after its start. */
  public long writtenSeconds() {
    Integer duration =
        !rows.isEmpty() && rows.getFirst() instanceof LogRow log ? log.durationMillis() : null;
    return Math.floorDiv(timeMillis() + (duration == null ? 0 : duration), 1_000);
  }

  /** Its rows, and those that it gives if what its parser holds is released. */
  public List<Row> possibleRows() {
    if (remarks.isEmpty()) {
      return rows;
    }
    List<Row> all = new ArrayList<>(rows);
    for (Remark remark : remarks) {
      if (remark instanceof HeldRecord held) {
        all.addAll(held.rows());
      }
    }
    return all;
  }

  /** A word of the schema, such as an action, is no longer one if it is cut. */
  boolean endsInAnOpenValue() {
    return !rows.isEmpty() && (OPEN_VALUE.matcher(text).find() || endsInFreeText(rows.getFirst()));
  }

  private boolean endsInFreeText(Row row) {
    List<ColumnDefinition> columns = Schema.definition(row.table()).ingested();
    List<@Nullable Object> values = row.values();
    return IntStream.range(0, columns.size())
        .filter(place -> columns.get(place).role() == Role.FREE_TEXT)
        .anyMatch(place -> values.get(place) instanceof String value && text.endsWith(value));
  }

  /** A doubt about this record, for the second that it is dated in. */
  Gap doubt(GapCause cause) {
    long second = Math.floorDiv(timeMillis(), 1_000) * 1_000;
    return new Gap(null, second, second + 999, cause, 1L);
  }

  /** The gaps of what was lost since the record before, which have come along with this one. */
  List<Gap> gapsBefore() {
    return Streams.stream(Iterables.filter(remarks, Gap.class))
        .filter(gap -> !gap.cause().isDoubt())
        .toList();
  }

  public FileRecord with(Remark remark) {
    return new FileRecord(
        number,
        text,
        cut,
        rows,
        ImmutableList.<Remark>builder().addAll(remarks).add(remark).build());
  }

  FileRecord heldAs(HoldCause cause, String subject) {
    return new FileRecord(
        number,
        text,
        cut,
        List.of(),
        List.of(new HeldRecord(cause, subject, text, possibleRows())));
  }

  /** The table in whose batch it goes. */
  Table table() {
    List<Row> all = possibleRows();
    return all.isEmpty() ? Table.FLOWS : all.getFirst().table();
  }

  /** The host matters only to lines that may be retried, since each host has its own clock. */
  short hostDigest() {
    Matcher host = HOST.matcher(text);
    return mayBeRetried() && host.lookingAt()
        ? (short) (1 + Math.floorMod(host.group(1).hashCode(), Short.MAX_VALUE))
        : 0;
  }

  long contentDigest() {
    return digestOf(possibleRows());
  }

  /**
   * A table's bare SYN is no reply if a map reads it, and otherwise has NULL there. Returns the
   * bits in which the other reading's {@link #contentDigest} differs.
   */
  long digestChangeOfOtherReading() {
    if (rows.size() != 1
        || !(rows.getFirst() instanceof Flow flow)
        || TcpFlags.replyOfFlow(flow.tcpFlags()) == null
        || Boolean.TRUE.equals(flow.reply())) {
      return 0;
    }
    Flow other =
        new Flow(
            flow.timeMillis(),
            flow.durationMillis(),
            flow.source(),
            flow.destination(),
            flow.sourcePort(),
            flow.destinationPort(),
            flow.protocol(),
            flow.packets(),
            flow.bytes(),
            flow.tcpFlags(),
            flow.direction(),
            flow.reply() == null ? Boolean.FALSE : null,
            flow.sampling());
    return contentDigest() ^ digestOf(List.of(other));
  }

  private static long digestOf(List<Row> rows) {
    StringBuilder values = new StringBuilder();
    rows.forEach(row -> values.append(RowText.format(row)));
    return hash(values.toString());
  }
}
