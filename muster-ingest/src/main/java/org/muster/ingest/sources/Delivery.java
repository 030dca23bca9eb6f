package org.muster.ingest.sources;

import java.util.HashMap;
import java.util.Map;
import org.muster.core.schema.Flow;
import org.muster.core.schema.LogRow;
import org.muster.core.schema.Row;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.totals.RunningTotal;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.Remark;

/**
 * Passes on the records of one datagram, line or batch, and notes what they show of their senders.
 * Every running source then gives it to {@link Exporters#note}.
 */
final class Delivery extends ForwardingSink {
  /** How records have come. */
  enum Way {
    SOCKET,
    SHIPPED,
    /** A followed file's lines that have just been written. */
    WRITTEN,
    /** Its earlier ones, which show that their sender is alive, and nothing of its habits. */
    BACKLOG
  }

  /** The share of one host. */
  static final class Part {
    /** Those that are stored or held. */
    long records;

    long skipped;
    long malformed;

    /** See {@link RecordSink#quoted}. */
    long quoted;

    /** By the sender's clock, when its first and last stored records were written. */
    long firstMillis = Long.MAX_VALUE;

    long lastMillis = Long.MIN_VALUE;

    /** The last is the end of a flow, which is logged some time later. */
    boolean endsWithAFlow;

    private boolean hasHeader;

    boolean hasTimes() {
      return firstMillis <= lastMillis;
    }

    private void noteTime(long millis, boolean isOfAFlow) {
      firstMillis = Math.min(firstMillis, millis);
      if (millis >= lastMillis) {
        lastMillis = millis;
        endsWithAFlow = isOfAFlow;
      }
    }
  }

  private final String address;
  private final Map<String, Part> parts = HashMap.newHashMap(1);
  private String host = "";

  /**
   * @param address that of a socket, or the name of a token or of a followed log
   */
  Delivery(String address, RecordSink target) {
    super(() -> target);
    this.address = address;
  }

  /** By the host that the lines name, which is empty if they name none. */
  Map<String, Part> parts() {
    return parts;
  }

  private Part part() {
    return parts.computeIfAbsent(host, _ -> new Part());
  }

  @Override
  public String address() {
    return address;
  }

  @Override
  public void writtenBy(String name) {
    host = name;
  }

  @Override
  public void numbered(long exporter, int number, int count, long sentMillis) {
    part().hasHeader = true;
    part().noteTime(sentMillis, false);
  }

  @Override
  public void row(Row row) {
    Part part = part();
    part.records++;
    if (!part.hasHeader && row instanceof LogRow log) {
      Integer duration = log.durationMillis();
      part.noteTime(log.timeMillis() + (duration == null ? 0 : duration), row instanceof Flow);
    }
    super.row(row);
  }

  @Override
  public void remark(Remark remark) {
    if (remark instanceof HeldRecord) {
      part().records++;
    }
    super.remark(remark);
  }

  @Override
  public void runningTotal(RunningTotal total) {
    part().records++;
    super.runningTotal(total);
  }

  @Override
  public void openFlow(Flow report) {
    part().records++;
    super.openFlow(report);
  }

  @Override
  public void skipped() {
    part().skipped++;
    super.skipped();
  }

  @Override
  public void quoted() {
    part().quoted++;
  }

  @Override
  public void malformed(String place, MalformedException problem) {
    part().malformed++;
    super.malformed(place, problem);
  }
}
