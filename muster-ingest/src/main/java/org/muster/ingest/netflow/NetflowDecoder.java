package org.muster.ingest.netflow;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.SenderSettings;
import org.muster.ingest.netflow.MessageStream.Count;
import org.muster.ingest.netflow.WaitingSets.Waiting;
import org.muster.ingest.packets.CheckedReads;
import org.muster.ingest.packets.RecentMessages;
import org.muster.ingest.totals.FileSpan;
import org.muster.ingest.totals.Report;
import org.muster.store.batches.Gap;
import org.muster.store.batches.HeldRecord;

/**
 * Decodes the messages of any number of exporters. It is not thread-safe. No input makes it throw.
 */
public final class NetflowDecoder {
  private static final int V5_MOST_RECORDS = 30;

  /**
   * The two highest bits of the header's last field are the sampling mode, and the rest the rate.
   */
  private static final int V5_SAMPLING_MASK = 0x3fff;

  private static final int SET_HEADER_BYTES = 4;

  /** In every version, a message's time and number lie within so many bytes. */
  private static final int NUMBERED_BYTES = 20;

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

  /** So many of a file's records wait in memory for their options. The site holds any more. */
  static final int MOST_AWAITING = 50_000;

  /**
   * @param template null if it has not come
   */
  private record DataSet(int id, @Nullable Template template, ByteBuffer bytes) {
    Count count() {
      return template == null ? Count.UNKNOWN : template.count(bytes);
    }
  }

  private final RecordSink sink;
  private final @Nullable Consumer<String> collector;
  private final Runs runs;
  private final ExporterTemplates templates;
  private final Announcements announcements;
  private final FirstOptions first;
  private final Replies replies;
  private final SampledExporters sampled;
  private final ExporterOptions options;
  private final Numbering numbering;
  private final DataSets dataSets;
  private final WaitingSets waiting;
  private final RecentMessages recent = new RecentMessages(NUMBERED_BYTES);

  /** Whether the present message has any. One with only templates is read as often as it comes. */
  private boolean hasData;

  /** Whether it has come before. Nothing is learned from it then. */
  private boolean isCopy;

  /** A file's records that lack an option, by their subjects. */
  private final ListMultimap<String, HeldRecord> awaiting = LinkedListMultimap.create();

  private record Learnt(Template template, boolean isUnchanged) {}

  /** The templates that the present message has brought. */
  private final List<Learnt> learnt = new ArrayList<>();

  /** The subjects that the present message has settled. */
  private final SequencedSet<String> settled = new LinkedHashSet<>();

  /** The numbers that the present input has had so far, if its sender is not known. */
  private final Map<Exporter, FileSpan.Builder> spans = new LinkedHashMap<>();

  /** Makes a decoder of files. */
  public NetflowDecoder(RecordSink sink) {
    this(sink, null);
  }

  /**
   * @param collector if this is given, records that lack an option are held at once. It hears of
   *     each subject whose records should go to {@link #readAgain}
   */
  public NetflowDecoder(RecordSink sink, @Nullable Consumer<String> collector) {
    this.sink = sink;
    this.collector = collector;
    runs = new Runs(collector != null);
    templates = new ExporterTemplates(runs, this::areOneDevice);
    announcements = new Announcements(runs);
    replies = new Replies();
    sampled = new SampledExporters(sink);
    first = new FirstOptions(collector != null, settled::add);
    numbering =
        new Numbering(
            sink::lost,
            sender ->
                settled.addAll(
                    List.of(
                        ExporterOptions.bootSubject(sender), ExporterOptions.rateSubject(sender))));
    options =
        new ExporterOptions(announcements, numbering, templates, first, sampled, settled::add);
    dataSets = new DataSets(options, replies);
    waiting = new WaitingSets(sink);
  }

  /** Takes what the operator states about exporters, for the records from now on. */
  public void use(SenderSettings settings) {
    options.use(settings);
    replies.settleAgain();
  }

  /**
   * Decodes one message, or several back to back, and keeps no reference to the buffer.
   *
   * @param sender tells exporters apart; empty if it is not known
   * @param port the sender's; 0 if it is not known
   * @param origin names the place of a problem
   * @param nowMillis by any clock that {@link #giveUpWaiting} also uses
   */
  public void decode(String sender, int port, String origin, ByteBuffer bytes, long nowMillis) {
    String socket = sender + " " + port;
    do {
      int start = bytes.position();
      ByteBuffer copy = recent.takeCopy(socket, bytes, nowMillis);
      isCopy = copy != null;
      if (isCopy && collector != null) {
        sink.skipped();
        continue;
      }
      hasData = false;
      Supplier<String> place = () -> origin + ", message at byte " + start;
      try {
        message(sender, port, copy != null ? copy : bytes, place, nowMillis);
      } catch (MalformedException e) {
        sink.malformed(place.get(), e);
        break;
      } finally {
        if (hasData) {
          recent.add(socket, bytes, start, nowMillis);
        }
      }
    } while (!CheckedReads.onlyZerosRemain(bytes));
    spans.values().forEach(span -> sink.span(span.build()));
    spans.clear();
  }

  /** Reads a record that was held for its options, given its {@link HeldRecord#raw}. */
  public void readAgain(String raw, RecordSink into) {
    dataSets.readAgain(raw, into, into::remark);
  }

  /** Reports data sets that arrived before this time, and whose template has not come, as lost. */
  public void giveUpWaiting(long beforeMillis) {
    waiting.giveUpBefore(beforeMillis);
  }

  /**
   * Returns the gaps that later messages may fill: of data that waits for its template, and of
   * numbers that a new stream has passed over before this time.
   */
  public List<Gap> openGaps(long beforeMillis) {
    return Stream.concat(waiting.asGap().stream(), numbering.breaksBefore(beforeMillis).stream())
        .toList();
  }

  /** Reports the messages that were missed before this time, and have not come since. */
  public void reportGaps(long beforeMillis) {
    numbering.giveUpBefore(beforeMillis);
  }

  /**
   * Reports the file's missing messages, and reads its flows that awaited first options in vain.
   */
  public void endFile() {
    first.endAll();
    releaseSettled();
    numbering.endFile();
    recent.clear();
  }

  /** Ends the waits for first options that have lasted an hour by this clock. */
  public void giveUpOnOptions(long nowMillis) {
    first.expire(nowMillis);
    releaseSettled();
  }

  /** Gives up all that is awaited, since no more input will come. */
  public void finish() {
    giveUpWaiting(Long.MAX_VALUE);
    reportGaps(Long.MAX_VALUE);
    awaiting.values().forEach(record -> DataSets.passOnAsHeld(record, sink));
    awaiting.clear();
  }

  /** Returns a number that rises whenever {@link #saveTemplates} would give anything new. */
  public long templateChanges() {
    return runs.changes()
        + templates.changes()
        + announcements.changes()
        + numbering.changes()
        + replies.changes()
        + sampled.changes();
  }

  public SavedTemplates saveTemplates() {
    SavedTemplates.Builder saved = SavedTemplates.newBuilder();
    runs.saveInto(saved);
    first.saveInto(saved);
    templates.saveInto(saved);
    announcements.saveInto(saved);
    numbering.saveInto(saved);
    replies.saveInto(saved);
    sampled.saveInto(saved);
    return saved.build();
  }

  /** Like {@link #saveTemplates}, with the sequence numbers. Nothing may be decoded afterwards. */
  public SavedTemplates saveAll() {
    SavedTemplates.Builder saved = saveTemplates().toBuilder();
    numbering.savePositionsInto(saved);
    return saved.build();
  }

  public void restoreTemplates(SavedTemplates saved) {
    runs.restore(saved);
    first.restore(saved);
    templates.restore(saved);
    announcements.restore(saved);
    numbering.restore(saved);
    replies.restore(saved);
    sampled.restore(saved);
  }

  /** Takes over what another decoder has found further on: who sends replies, and who options. */
  public void learnFrom(NetflowDecoder other) {
    replies.learnFrom(other.replies);
    first.foresee(other.first);
    announcements.foresee(other.announcements);
    templates.foresee(other.templates);
  }

  /** Returns the running totals that state format 3 has saved with the templates. */
  public static List<Report> totalsIn(SavedTemplates saved) {
    return saved.getTotals().getReportsList().stream()
        .filter(report -> !report.getForgotten())
        .map(TotalReports::of)
        .toList();
  }

  private void message(
      String sender, int port, ByteBuffer bytes, Supplier<String> place, long now) {
    int version = CheckedReads.unsigned16(bytes);
    int countOrLength = CheckedReads.unsigned16(bytes);
    switch (version) {
      case Exporter.NETFLOW_V5 -> {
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
        // Each engine of a router numbers its own flows.
        Exporter engine = new Exporter(sender, version, fields.getShort(16));
        Header header =
            new Header(
                new Sender(engine, port),
                export,
                uptime,
                fields.getShort(18) & V5_SAMPLING_MASK,
                fields.getInt(12));
        read(
            header,
            List.of(new DataSet(V5_RECORD.id(), V5_RECORD, CheckedReads.take(bytes, present))),
            place,
            now);
        CheckedReads.skip(bytes, length - present);
      }
      case Exporter.NETFLOW_V9 -> {
        ByteBuffer fields = CheckedReads.take(bytes, 16);
        long uptime = CheckedReads.unsigned(fields, 4);
        long export = CheckedReads.unsigned(fields, 4) * 1000;
        Exporter exporter = new Exporter(sender, version, fields.getInt(12));
        sets(
            new Header(new Sender(exporter, port), export, uptime, 0, fields.getInt(8)),
            bytes,
            place,
            now);
      }
      case Exporter.IPFIX -> {
        ByteBuffer body = CheckedReads.take(bytes, countOrLength - 4);
        ByteBuffer fields = CheckedReads.take(body, 12);
        Exporter exporter = new Exporter(sender, version, fields.getInt(8));
        long export = CheckedReads.unsigned(fields, 4) * 1000;
        sets(
            new Header(new Sender(exporter, port), export, 0, 0, fields.getInt(4)),
            body,
            place,
            now);
      }
      default -> throw new MalformedException(DropReason.UNKNOWN_VERSION, "version " + version);
    }
  }

  /** The data is read last, since its count gives the message its place among the others. */
  private void sets(Header header, ByteBuffer bytes, Supplier<String> place, long now) {
    boolean ipfix = header.exporter().isIpfix();
    List<DataSet> data = new ArrayList<>();
    first.note(header);
    if (!isCopy && runs.note(header)) {
      for (int id : waiting.awaitedOf(header.exporter())) {
        Template valid = templates.find(header.sender(), id);
        if (valid != null) {
          learnt.add(new Learnt(valid, true));
        }
      }
    }
    try {
      // A version 9 message has no length field, and exporters get its count wrong. No set has the
      // number 9, so that value begins the next message.
      while (bytes.remaining() >= SET_HEADER_BYTES
          && !CheckedReads.onlyZerosRemain(bytes)
          && (ipfix || nextAfterFiller(bytes) != Exporter.NETFLOW_V9)) {
        int id = CheckedReads.unsigned16(bytes);
        ByteBuffer set =
            CheckedReads.take(bytes, CheckedReads.unsigned16(bytes) - SET_HEADER_BYTES);
        if (id >= Template.FIRST_ID) {
          data.add(new DataSet(id, templates.find(header.sender(), id), set));
        } else if (!isCopy) {
          templateSet(header, id, set, place);
        }
      }
    } finally {
      List<DataSet> known =
          withTemplates(header, data, lender -> areOneDevice(header.sender(), lender));
      read(header, borrowing(header, known), place, now);
    }
  }

  /**
   * Returns the next two bytes. Cisco's ACI fills messages up with zeros, and no set begins with
   * four.
   */
  private static short nextAfterFiller(ByteBuffer bytes) {
    if (bytes.getInt(bytes.position()) == 0) {
      int next = bytes.position();
      while (bytes.getShort(next) == 0) {
        next++;
      }
      if (bytes.getShort(next) == Exporter.NETFLOW_V9) {
        bytes.position(next);
      }
    }
    return bytes.getShort(bytes.position());
  }

  private boolean areOneDevice(Sender one, Sender other) {
    return numbering.areOneStream(one, other) || options.isOneDevice(one.exporter());
  }

  /** Gives the sets another port's templates, if their message then goes on with its numbers. */
  private List<DataSet> borrowing(Header header, List<DataSet> data) {
    if (data.stream().allMatch(set -> set.template() != null)) {
      return data;
    }
    Count count = countOf(withTemplates(header, data, _ -> true));
    return withTemplates(header, data, lender -> numbering.goesOnFrom(lender, header, count));
  }

  private List<DataSet> withTemplates(Header header, List<DataSet> data, Predicate<Sender> lends) {
    return data.stream()
        .map(
            set ->
                set.template() != null
                    ? set
                    : new DataSet(
                        set.id(), templates.find(header.sender(), set.id(), lends), set.bytes()))
        .toList();
  }

  private void templateSet(Header header, int id, ByteBuffer set, Supplier<String> place) {
    Exporter exporter = header.exporter();
    int ofFlows = exporter.isIpfix() ? 2 : 0;
    try {
      if (id != ofFlows && id != ofFlows + 1) {
        throw new MalformedException(
            DropReason.BAD_SYNTAX, "the set number " + id + " is reserved");
      }
      while (set.remaining() >= 4 && !CheckedReads.onlyZerosRemain(set)) {
        Template template = Template.parse(set, exporter.isIpfix(), id != ofFlows);
        // RFC 7011 has a collector ignore withdrawals over UDP, where they may be out of order.
        if (!template.fields().isEmpty()) {
          learnt.add(new Learnt(template, templates.isUnchanged(header.sender(), template)));
          templates.learn(exporter, header.sender().port(), template);
        }
      }
    } catch (MalformedException e) {
      sink.malformed(place.get(), e);
    }
  }

  private void readWaiting(Exporter exporter, Learnt fresh, long now) {
    Template template = fresh.template();
    // Another port may be another device, with a template of its own under this number.
    for (Waiting early :
        waiting.take(
            new ExporterTemplates.Key(exporter, template.id()),
            sender -> template.equals(templates.find(sender, template.id())))) {
      if (!fresh.isUnchanged() && runs.isOutdated(early.era(), early.message().header().sender())) {
        waiting.giveUp(early);
        continue;
      }
      sink.late(early.arrivedAt() < now);
      dataSets.read(
          early.message(),
          template,
          early.set().asReadOnlyByteBuffer(),
          early::place,
          sink,
          this::await);
      sink.late(false);
    }
  }

  private void read(Header header, List<DataSet> data, Supplier<String> place, long now) {
    hasData = !data.isEmpty() && !isCopy;
    Count count = countOf(data);
    if (header.exporter().isIpfix() && !isCopy) {
      // If a restart was none, the templates from before it give the count.
      Count likely =
          count.whole()
              ? count
              : countOf(
                  Lists.transform(
                      data,
                      set ->
                          new DataSet(
                              set.id(), templates.last(header.sender(), set.id()), set.bytes())));
      runs.noteRecords(header, likely.whole() ? likely.flows() + likely.options() : -1);
    }
    Message message = place(header, count, now);
    // Options go first, so that they hold for the flows that come with them or have waited.
    for (boolean ofOptions : new boolean[] {true, false}) {
      for (Learnt each : learnt) {
        if (each.template().options() == ofOptions) {
          readWaiting(header.exporter(), each, now);
        }
      }
      for (DataSet set : data) {
        if (set.template() != null && set.template().options() == ofOptions) {
          dataSets.read(message, set.template(), set.bytes(), place, sink, this::await);
        } else if (set.template() == null && !ofOptions) {
          waiting.add(
              new Waiting(
                  message,
                  set.id(),
                  ByteString.copyFrom(set.bytes()),
                  place.get(),
                  now,
                  runs.era()));
        }
      }
    }
    learnt.clear();
    releaseSettled();
  }

  private static Count countOf(List<DataSet> data) {
    return data.stream().map(DataSet::count).reduce(Count.NONE, Count::plus);
  }

  private void releaseSettled() {
    while (!settled.isEmpty()) {
      release(settled.removeFirst());
    }
  }

  private Message place(Header header, Count count, long now) {
    if (isCopy) {
      MessageStream apart = new MessageStream(header, count, _ -> {});
      return new Message(header, apart, apart.stretch(), null, true);
    }
    if (numbering.turnTo(header, runs.previous(header.sender()))) {
      announcements.voidBoot(header.sender());
    }
    MessageStream stream = numbering.add(header, count, now);
    int numbers = MessageStream.next(header, count) - header.sequence();
    sink.numbered(
        header.exporter().fingerprint(), header.sequence(), numbers, header.exportMillis());
    FileSpan file = null;
    if (header.exporter().sender().isEmpty()) {
      FileSpan.Builder span =
          spans.computeIfAbsent(
              header.exporter(),
              exporter ->
                  FileSpan.newBuilder()
                      .setExporter(exporter.fingerprint())
                      .setFirstExportMillis(header.exportMillis())
                      .setFirst(header.sequence()));
      file = span.clearNext().build();
      span.setNext(MessageStream.next(header, count));
    }
    return new Message(header, stream, stream.stretch(), file, false);
  }

  private void await(HeldRecord record) {
    if (collector != null) {
      sink.remark(record);
    } else if (awaiting.size() >= MOST_AWAITING) {
      DataSets.passOnAsHeld(record, sink);
    } else {
      awaiting.put(record.subject(), record);
    }
  }

  private void release(String subject) {
    if (collector != null) {
      collector.accept(subject);
      return;
    }
    for (HeldRecord record : awaiting.removeAll(subject)) {
      sink.late(true);
      dataSets.readAgain(record.raw(), sink, this::await);
      sink.late(false);
    }
  }
}
