package org.muster.ingest.netflow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.netflow.ExporterOptions.Applied;
import org.muster.ingest.netflow.FlowRecords.Meaning;
import org.muster.ingest.totals.RunningTotal;
import org.muster.ingest.totals.Volume;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;

/** Passes each record of a data set on: as rows, as a running total, as options, or to be held. */
final class DataSets {
  /** Is the raw form of a copy that waits beside its original, only to keep its place. */
  private static final String COPY = "copy";

  private final ExporterOptions options;
  private final Replies replies;
  private final DataRecord record = new DataRecord();

  DataSets(ExporterOptions options, Replies replies) {
    this.options = options;
    this.replies = replies;
  }

  /**
   * @param awaiting takes the records that lack an option
   */
  void read(
      Message message,
      Template template,
      ByteBuffer set,
      Supplier<String> place,
      RecordSink sink,
      Consumer<HeldRecord> awaiting) {
    ExporterOptions.OfSet applicable = options.new OfSet(message.header(), message.stretch());
    while (set.remaining() >= template.shortestRecord()) {
      int start = set.position();
      try {
        template.read(set, record);
      } catch (MalformedException cutShort) {
        sink.malformed(place.get(), cutShort);
        return;
      }
      if (template.options()) {
        if (!message.isCopy()) {
          options.learn(message, record);
        }
        sink.skipped();
        continue;
      }
      int end = set.position();
      Supplier<ByteBuffer> bytes = () -> set.duplicate().position(start).limit(end);
      sink.begin(() -> textOf(message.header().exportMillis(), bytes.get()));
      if (message.header().sampling() != 0) {
        record.set(Element.SAMPLING_INTERVAL, message.header().sampling());
      }
      try {
        readFlow(message, template, bytes, applicable.of(record), sink, awaiting);
      } catch (MalformedException e) {
        sink.malformed(place.get(), e);
      } catch (IllegalArgumentException e) {
        sink.malformed(place.get(), new MalformedException(DropReason.BAD_VALUE, e.getMessage()));
      }
    }
  }

  /** Reads a record that was held for its options, given its {@link HeldRecord#raw}. */
  void readAgain(String raw, RecordSink sink, Consumer<HeldRecord> awaiting) {
    if (raw.equals(COPY)) {
      sink.skippedInPlace();
      return;
    }
    AwaitingRecord held = parse(raw);
    Header header =
        new Header(
            Sender.of(held.getSender()), held.getExportMillis(), held.getUptimeMillis(), 0, 0);
    Template template =
        Template.parse(
            held.getTemplate().asReadOnlyByteBuffer(), header.exporter().isIpfix(), false);
    template.read(held.getRecord().asReadOnlyByteBuffer(), record);
    var _ = SampledPacket.expand(record);
    sink.begin(() -> textOf(header.exportMillis(), held.getRecord().asReadOnlyByteBuffer()));
    Applied applied = options.new OfSet(header, null).of(record);
    Replies.Reading reply =
        replies.read(header, template, record, options.settingsOf(header).outCounters());
    Meaning meaning = FlowRecords.read(header, record, applied, reply.isCertain());
    if (held.getAddedCount() > 0) {
      meaning =
          new Meaning(
              applied.bootMillis() != 0
                  ? meaning.flow()
                  : meaning.flow().startingAt(held.getStartMillis()),
              meaning.tcpFlagsBack(),
              new Counters(Volume.of(held.getAddedList()), Volume.NONE),
              false);
    }
    pass(header, meaning, reply, applied, () -> raw, sink, awaiting);
  }

  /**
   * Passes on a record whose options never came, with the text by which a later import knows it.
   */
  static void passOnAsHeld(HeldRecord awaiting, RecordSink sink) {
    if (awaiting.raw().equals(COPY)) {
      sink.skippedInPlace();
      return;
    }
    AwaitingRecord held = parse(awaiting.raw());
    sink.begin(() -> textOf(held.getExportMillis(), held.getRecord().asReadOnlyByteBuffer()));
    sink.remark(awaiting);
  }

  private static AwaitingRecord parse(String raw) {
    try {
      return AwaitingRecord.parseFrom(HexFormat.of().parseHex(raw));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("a held record is damaged", e);
    }
  }

  private void readFlow(
      Message message,
      Template template,
      Supplier<ByteBuffer> bytes,
      Applied applied,
      RecordSink sink,
      Consumer<HeldRecord> awaiting) {
    boolean isRepeated = FlowRecords.isRepeatedAtTeardown(record);
    if (isRepeated && applied.awaited() == null) {
      FlowRecords.openFlows(message.header(), record, applied).forEach(sink::openFlow);
    }
    if (isRepeated && record.get(Element.FIREWALL_EVENT) == 0) {
      sink.skippedInPlace();
      return;
    }
    if (isRepeated || !SampledPacket.expand(record)) {
      sink.skipped();
      return;
    }
    if (FlowRecords.isOfAnotherProtocol(record)) {
      // It was once malformed, and so has a number in its file.
      sink.skippedInPlace();
      return;
    }
    Header header = message.header();
    Replies.Reading reply =
        replies.read(header, template, record, options.settingsOf(header).outCounters());
    Meaning meaning = FlowRecords.read(header, record, applied, reply.isCertain());
    Supplier<String> raw = () -> rawOf(awaitingRecord(header, template, bytes.get()));
    message.stream().noteRow(meaning.flow().timeMillis());
    if (message.isCopy()) {
      String awaited = applied.awaited();
      if (meaning.isRunningTotal() || meaning.rows().isEmpty()) {
        sink.skipped();
      } else if (awaited == null) {
        sink.skippedInPlace();
      } else {
        awaiting.accept(new HeldRecord(HoldCause.MISSING_OPTIONS, awaited, COPY, List.of()));
      }
    } else if (meaning.isRunningTotal()) {
      RunningTotal total =
          TotalReports.of(
              message,
              record,
              bytes.get(),
              meaning,
              applied,
              options.settingsOf(header).exactStarts());
      String awaited = applied.awaited();
      if (awaited == null) {
        stateAssumptions(header, meaning, applied, sink);
        sink.runningTotal(total);
        replies.passOn(reply, meaning.flow(), record, raw, sink);
      } else {
        sink.runningTotal(awaiting(total, awaited, awaitingRecord(header, template, bytes.get())));
      }
    } else {
      pass(header, meaning, reply, applied, raw, sink, awaiting);
    }
  }

  /** A total is counted as it comes. What it adds is then held like any other flow. */
  private static RunningTotal awaiting(RunningTotal total, String subject, AwaitingRecord raw) {
    return new RunningTotal(
        total.report(),
        total.flow(),
        total.sender(),
        (added, start) ->
            new HeldRecord(
                HoldCause.MISSING_OPTIONS,
                subject,
                rawOf(raw.toBuilder().addAllAdded(added.toList()).setStartMillis(start).build()),
                total.rowsOf(added, start)));
  }

  private void pass(
      Header header,
      Meaning meaning,
      Replies.Reading reply,
      Applied applied,
      Supplier<String> raw,
      RecordSink sink,
      Consumer<HeldRecord> awaiting) {
    String awaited = applied.awaited();
    if (awaited == null) {
      stateAssumptions(header, meaning, applied, sink);
      meaning.rows().forEach(sink::row);
      if (!meaning.denied()) {
        replies.passOn(reply, meaning.flow(), record, raw, sink);
      }
    } else {
      awaiting.accept(
          new HeldRecord(HoldCause.MISSING_OPTIONS, awaited, raw.get(), meaning.rows()));
    }
  }

  private static void stateAssumptions(
      Header header, Meaning meaning, Applied applied, RecordSink sink) {
    applied.assumptions().forEach(assumption -> assumption.state(header, meaning.flow(), sink));
  }

  private static String textOf(long exportMillis, ByteBuffer bytes) {
    return exportMillis + " " + ISO_8859_1.decode(bytes);
  }

  private static String rawOf(AwaitingRecord record) {
    return HexFormat.of().formatHex(record.toByteArray());
  }

  private static AwaitingRecord awaitingRecord(Header header, Template template, ByteBuffer bytes) {
    return AwaitingRecord.newBuilder()
        .setSender(header.sender().toSaved())
        .setExportMillis(header.exportMillis())
        .setUptimeMillis(header.uptimeMillis())
        .setTemplate(template.record())
        .setRecord(ByteString.copyFrom(bytes))
        .build();
  }
}
