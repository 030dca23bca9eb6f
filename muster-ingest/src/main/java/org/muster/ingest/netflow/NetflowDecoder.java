package org.muster.ingest.netflow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.function.Supplier;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.netflow.ExporterTemplates.Boot;
import org.muster.ingest.netflow.Numbering.Stretch;
import org.muster.ingest.netflow.WaitingSets.Waiting;
import org.muster.ingest.packets.CheckedReads;

/**
 * Decodes the messages of any number of exporters. It is not thread-safe. No input makes it throw.
 */
public final class NetflowDecoder {
  private static final int NETFLOW_V5 = 5;
  private static final int V5_MOST_RECORDS = 30;

  /**
   * The two highest bits of the header's last field are the sampling mode, and the rest the rate.
   */
  private static final int V5_SAMPLING_MASK = 0x3fff;

  private static final int SET_HEADER_BYTES = 4;

  /** Version 5's fixed record, written as the version 9 template that describes it. */
  private static final Template V5_RECORD =
      Template.parse(
          ByteBuffer.wrap(
              HexFormat.of()
                  .parseHex(
                      "0100000d" // 13 fields:
                          + "00080004000c0004" // addresses
                          + "00000008" // next hop and interfaces
                          + "0002000400010004" // packets and bytes
                          + "0016000400150004" // first and last uptime
                          + "00070002000b0002" // ports
                          + "00000001" // padding
                          + "0006000100040001" // TCP flags and protocol
                          + "00000009")), // type of service, AS numbers and masks
          false,
          false);

  private final RecordSink sink;
  private final ExporterTemplates templates = new ExporterTemplates();
  private final SamplingRates rates = new SamplingRates();
  private final Assumptions assumptions = new Assumptions();
  private final Numbering numbering = new Numbering();
  private final RunningTotals totals = new RunningTotals(numbering);
  private final WaitingSets waiting;
  private final DataRecord record = new DataRecord();

  public NetflowDecoder(RecordSink sink) {
    this.sink = sink;
    waiting = new WaitingSets(sink);
  }

  /**
   * Decodes one message, or several back to back, and keeps no reference to the buffer.
   *
   * @param sender tells exporters apart
   * @param port the sender's; 0 if it is not known
   * @param origin names the place of a problem
   * @param nowMillis by any clock that {@link #giveUpWaiting} also uses
   */
  public void decode(String sender, int port, String origin, ByteBuffer bytes, long nowMillis) {
    do {
      int start = bytes.position();
      Supplier<String> place = () -> origin + ", message at byte " + start;
      try {
        message(sender, port, bytes, place, nowMillis);
      } catch (MalformedException e) {
        sink.malformed(place.get(), e);
        return;
      }
    } while (!CheckedReads.onlyZerosRemain(bytes));
  }

  /** Reports data sets that arrived before this time, and whose template has not come, as lost. */
  public void giveUpWaiting(long beforeMillis) {
    waiting.giveUpBefore(beforeMillis);
  }

  /**
   * Returns a number that rises whenever {@link #saveTemplates} would give a new template, rate or
   * boot time.
   */
  public long templateChanges() {
    return templates.changes() + rates.changes() + numbering.changes();
  }

  /** Likewise, for the list of unfinished flows that it also gives. */
  public long flowChanges() {
    return totals.unfinishedChanges();
  }

  public SavedTemplates saveTemplates() {
    SavedTemplates.Builder saved =
        SavedTemplates.newBuilder().addAllUnfinished(totals.unfinished());
    templates.saveInto(saved);
    rates.saveInto(saved);
    numbering.saveInto(saved);
    return saved.build();
  }

  public void restoreTemplates(SavedTemplates saved) {
    templates.restore(saved);
    rates.restore(saved);
    numbering.restore(saved);
    if (saved.hasTotals()) {
      totals.restore(saved.getTotals());
    } else {
      templates.exporters().forEach(totals::forget);
      totals.forget(saved.getUnfinishedList());
    }
  }

  /** While this is set, a running total only says where to count from, and gives no row. */
  public void holdTotals(boolean held) {
    totals.hold(held);
  }

  /** Like {@link #saveTemplates}, with the running totals. Nothing may be decoded afterwards. */
  public SavedTemplates saveAll() {
    return saveTemplates().toBuilder().setTotals(totals.save()).build();
  }

  private void message(
      String sender, int port, ByteBuffer bytes, Supplier<String> place, long now) {
    int version = CheckedReads.unsigned16(bytes);
    int countOrLength = CheckedReads.unsigned16(bytes);
    switch (version) {
      case NETFLOW_V5 -> {
        if (countOrLength > V5_MOST_RECORDS) {
          throw new MalformedException(
              DropReason.BAD_VALUE, "it claims " + countOrLength + " records");
        }
        ByteBuffer fields = CheckedReads.take(bytes, 20);
        long uptime = CheckedReads.unsigned(fields, 4);
        long export =
            CheckedReads.unsigned(fields, 4) * 1000 + CheckedReads.unsigned(fields, 4) / 1_000_000;
        int length = countOrLength * V5_RECORD.shortestRecord();
        int present = Math.min(length, bytes.remaining());
        int sampling = fields.getShort(18) & V5_SAMPLING_MASK;
        Header header =
            new Header(
                new Exporter(sender, version, 0),
                port,
                export,
                uptime,
                sampling,
                0,
                Stretch.UNKNOWN);
        records(header, V5_RECORD, CheckedReads.take(bytes, present), place);
        CheckedReads.skip(bytes, length - present);
      }
      case Exporter.NETFLOW_V9 -> {
        ByteBuffer fields = CheckedReads.take(bytes, 16);
        long uptime = CheckedReads.unsigned(fields, 4);
        long export = CheckedReads.unsigned(fields, 4) * 1000;
        Exporter exporter = new Exporter(sender, version, fields.getInt(12));
        sets(numbered(exporter, port, export, uptime, fields.getInt(8)), bytes, place, now);
      }
      case Exporter.IPFIX -> {
        ByteBuffer body = CheckedReads.take(bytes, countOrLength - 4);
        ByteBuffer fields = CheckedReads.take(body, 12);
        Exporter exporter = new Exporter(sender, version, fields.getInt(8));
        long export = CheckedReads.unsigned(fields, 4) * 1000;
        sets(numbered(exporter, port, export, 0, fields.getInt(4)), body, place, now);
      }
      default -> throw new MalformedException(DropReason.UNKNOWN_VERSION, "version " + version);
    }
  }

  private Header numbered(Exporter exporter, int port, long export, long uptime, int sequence) {
    Stretch stretch = numbering.stretchOf(exporter, port, sequence, export);
    return new Header(exporter, port, export, uptime, 0, sequence, stretch);
  }

  private void sets(Header header, ByteBuffer bytes, Supplier<String> place, long now) {
    boolean ipfix = header.exporter().isIpfix();
    int templateSet = ipfix ? 2 : 0;
    int records = 0;
    while (bytes.remaining() >= SET_HEADER_BYTES && !CheckedReads.onlyZerosRemain(bytes)) {
      // A version 9 message has no length field, and exporters get its count wrong. No set has the
      // number 9, so that value begins the next message.
      if (!ipfix && bytes.getShort(bytes.position()) == Exporter.NETFLOW_V9) {
        break;
      }
      int id = CheckedReads.unsigned16(bytes);
      ByteBuffer set = CheckedReads.take(bytes, CheckedReads.unsigned16(bytes) - SET_HEADER_BYTES);
      try {
        if (id == templateSet || id == templateSet + 1) {
          templateRecords(header, set, id != templateSet, now);
        } else if (id >= Template.FIRST_ID) {
          records += dataSet(header, id, set, place, now);
        } else {
          throw new MalformedException(
              DropReason.BAD_SYNTAX, "the set number " + id + " is reserved");
        }
      } catch (MalformedException e) {
        sink.malformed(place.get(), e);
      }
    }
    numbering.note(header, records);
  }

  private void templateRecords(Header header, ByteBuffer set, boolean options, long now) {
    Exporter exporter = header.exporter();
    while (set.remaining() >= 4 && !CheckedReads.onlyZerosRemain(set)) {
      Template template = Template.parse(set, exporter.isIpfix(), options);
      // RFC 7011 has a collector ignore withdrawals over UDP, where they may be out of order.
      if (!template.fields().isEmpty()) {
        templates.learn(exporter, header.port(), template);
        for (Waiting early : waiting.take(new ExporterTemplates.Key(exporter, template.id()))) {
          sink.late(early.arrivedAt() < now);
          records(early.header(), template, early.set().asReadOnlyByteBuffer(), early::place);
          sink.late(false);
        }
      }
    }
  }

  /** Returns how many records could be read. */
  private int dataSet(Header header, int id, ByteBuffer set, Supplier<String> place, long now) {
    Template template =
        templates.find(new ExporterTemplates.Key(header.exporter(), id), header.port());
    if (template == null) {
      waiting.add(new Waiting(header, id, ByteString.copyFrom(set), place.get(), now));
      return 0;
    }
    return records(header, template, set, place);
  }

  private int records(Header header, Template template, ByteBuffer set, Supplier<String> place) {
    Exporter exporter = header.exporter();
    int port = header.port();
    // What a port has not said itself is taken from the latest, unless that is another exporter.
    boolean separate =
        numbering.isSeparate(exporter, port)
            && templates.hasOwn(new ExporterTemplates.Key(exporter, template.id()), port);
    Boot own = templates.boot(exporter, port);
    Boot boot = separate || own.millis() != 0 ? own : templates.boot(exporter, 0);
    int count = 0;
    for (; set.remaining() >= template.shortestRecord(); count++) {
      int start = set.position();
      try {
        template.read(set, record);
      } catch (MalformedException cutShort) {
        sink.malformed(place.get(), cutShort);
        break;
      }
      if (!template.options()) {
        sink.begin(
            () ->
                header.exportMillis()
                    + " "
                    + ISO_8859_1.decode(set.slice(start, set.position() - start)));
        // The exporter may have restarted where messages are missing.
        boolean confirmed = boot.stretch().equals(header.stretch());
        if (!confirmed
            && boot.millis() != 0
            && FlowTimes.isByUptime(record)
            && !record.has(Element.BOOT_MILLIS)) {
          assumptions.keepBoot(header, separate, boot.millis());
        }
        boolean holds = confirmed || FlowTimes.fits(record, header, boot.millis());
        emit(header, start, holds ? boot.millis() : 0, separate, place);
        continue;
      }
      if (record.has(Element.BOOT_MILLIS)) {
        learnBoot(header, separate, place);
      }
      rates.learn(exporter, port, record);
      sink.skipped();
    }
    return count;
  }

  private void learnBoot(Header header, boolean separate, Supplier<String> place) {
    Boot stated = new Boot(record.get(Element.BOOT_MILLIS), header.stretch());
    templates.noteBoot(header.exporter(), header.port(), stated);
    templates.noteBoot(header.exporter(), 0, stated);
    if (assumptions.wasBootMissed(header, separate, stated.millis())) {
      sink.malformed(
          place.get(),
          new MalformedException(
              DropReason.AMBIGUOUS,
              "an exporter restarted, and its flows were dated wrongly until it said so; have it"
                  + " send dates instead of uptimes"));
    }
  }

  private void emit(
      Header header, int offset, long bootMillis, boolean separate, Supplier<String> place) {
    try {
      if (header.sampling() != 0) {
        record.set(Element.SAMPLING_INTERVAL, header.sampling());
      }
      Integer rate = rates.of(header.exporter(), header.port(), record);
      boolean known = rate != null || separate;
      if (!known) {
        rate = rates.of(header.exporter(), 0, record);
        if (rate != null) {
          assumptions.borrowRate(header, record, rate);
        }
      }
      record.emit(header, offset, bootMillis, rate, totals, sink);
      if (known) {
        assumptions.checkRate(header, record, rate);
      }
    } catch (MalformedException e) {
      sink.malformed(place.get(), e);
    } catch (IllegalArgumentException e) {
      sink.malformed(place.get(), new MalformedException(DropReason.BAD_VALUE, e.getMessage()));
    }
  }
}
