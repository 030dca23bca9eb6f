package org.muster.ingest.lines;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableListMultimap;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Cells;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Protocols;
import org.muster.ingest.TcpFlags;
import org.muster.store.batches.CsvRecords;
import org.muster.store.errors.BadRowException;

/**
 * The output of {@code nfdump -o csv}, {@code -o json} and {@code -o ndjson}. In {@code -o json}, a
 * record spans many lines, so this format can be imported but not followed.
 */
public final class NfdumpParser extends LineParser {
  /** The names that nfdump's formats and versions use, by the name in the JSON of version 1.7. */
  private static final ImmutableListMultimap<String, String> OTHER_NAMES =
      ImmutableListMultimap.<String, String>builder()
          .putAll("first", "t_first", "ts", "firstSeen")
          .putAll("last", "t_last", "te", "lastSeen")
          .putAll("received", "tr")
          .putAll("duration", "td")
          .putAll("src4_addr", "src6_addr", "sa", "srcAddr")
          .putAll("dst4_addr", "dst6_addr", "da", "dstAddr")
          .putAll("src_port", "sp", "srcPort")
          .putAll("dst_port", "dp", "dstPort")
          .putAll("proto", "pr")
          .putAll("tcp_flags", "flg", "flags")
          .putAll("in_packets", "ipkt", "packets")
          .putAll("in_bytes", "ibyt", "bytes")
          .putAll("out_packets", "opkt")
          .putAll("out_bytes", "obyt")
          .build();

  private static final Pattern HEADER = Pattern.compile("(?i)\\b(?:sa|srcAddr)\\b");

  /** A spreadsheet pads nfdump's closing lines with separators, and may name its own first. */
  private static final Pattern NO_RECORD =
      Pattern.compile("(?i)\"?(?:Summary|No match.*|sep=.)?[\",;|\t]*+");

  private static final Pattern SECONDS = Pattern.compile("\\d{1,9}(?:\\.\\d{1,9})?");
  private static final Pattern FEW_DIGITS = Pattern.compile("(?<=:\\d\\d\\.)\\d{1,2}$");
  private static final CharMatcher FIGURES = CharMatcher.anyOf("0123456789.,;| \t\"");
  private static final long DAY_MILLIS = 86_400_000;

  private final ImportedTimes times;
  private final boolean twoWay;

  /** The lines so far of a JSON record. */
  private final StringBuilder object = new StringBuilder();

  private List<String> header = List.of();
  private char separator = ',';

  /** The last line named the figures of the summary, so the next has them. */
  private boolean inSummary;

  public NfdumpParser(LineOptions options) {
    times = ImportedTimes.of(options);
    twoWay = options.twoWay();
  }

  @Override
  void parse(String line, ParsedRecord parsed) {
    String text = line.strip();
    if (text.startsWith("{") || !object.isEmpty()) {
      jsonLine(text, parsed);
    } else if (!CharMatcher.anyOf("[],").matchesAllOf(text)) {
      csvLine(line, parsed);
    }
  }

  @Override
  public boolean isInsideRecord() {
    return !object.isEmpty();
  }

  @Override
  boolean mayBeCut(String line) {
    return !header.isEmpty()
        && Splitter.on(separator).splitToList(line).size() == header.size()
        && OTHER_NAMES.entries().stream()
            .flatMap(names -> Stream.of(names.getKey(), names.getValue()))
            .anyMatch(header.getLast()::equalsIgnoreCase);
  }

  private void jsonLine(String text, ParsedRecord parsed) {
    if (text.startsWith("{") && isInsideRecord()) {
      object.setLength(0);
      object.append(text);
      throw new MalformedException(DropReason.TRUNCATED, "the record before this is not closed");
    }
    String content = CharMatcher.anyOf(",]").trimTrailingFrom(text);
    boolean ends = content.endsWith("}") || object.length() > LineReader.MAX_LINE_BYTES;
    object.append(ends ? content : text);
    if (ends) {
      String whole = object.toString();
      object.setLength(0);
      parsed.begin(() -> whole);
      record(Fields.of(Fields.jsonObject(whole)), parsed);
    }
  }

  private void csvLine(String line, ParsedRecord parsed) {
    String text = line.strip();
    boolean figures = inSummary && FIGURES.matchesAllOf(text);
    inSummary = Ascii.toLowerCase(text).contains("avg_bps");
    if (figures || inSummary || NO_RECORD.matcher(text).matches()) {
      return;
    }
    if (HEADER.matcher(text).find()) {
      separator = Cells.commonestSeparator(text, "\t,;|").orElse(',');
      header = cells(Ascii.toLowerCase(line));
    } else if (header.isEmpty()) {
      throw new MalformedException(
          DropReason.NO_HEADER, "no header with sa or srcAddr yet; run nfdump without -q");
    } else {
      Fields named = Fields.of(header, cells(line));
      record(name -> named.find(Ascii.toLowerCase(name)), parsed);
    }
  }

  private List<String> cells(String text) {
    try {
      List<String> cells = new CsvRecords(text, separator).next();
      return cells == null ? List.of() : cells.stream().map(Cells::trim).toList();
    } catch (BadRowException e) {
      throw new MalformedException(DropReason.BAD_SYNTAX, "a quote is out of place");
    }
  }

  private void record(Fields named, ParsedRecord parsed) {
    Fields padded =
        name -> name.startsWith("t_") ? withThreeDigits(named.find(name)) : named.find(name);
    Fields fields = name -> padded.findFirst(name, OTHER_NAMES.get(name));
    String event = Strings.nullToEmpty(fields.find("event"));
    int protocol = Protocols.number(fields.text("proto"));
    long start = start(fields, parsed);
    if (event.equals("DENIED")) {
      parsed.row(
          new FirewallEvent(
              start,
              fields.address("src4_addr"),
              fields.address("dst4_addr"),
              fields.port("src_port", protocol),
              fields.port("dst_port", protocol),
              protocol,
              "deny",
              null));
    } else if (hasTime(fields, "last")) {
      flows(fields, start, protocol, false, parsed);
    } else if (event.equals("DELETE")) {
      // An ASA's events have no end time, and the one that deletes a connection has its total.
      flows(fields, start, protocol, true, parsed);
    } else if (!event.isEmpty()) {
      if (event.equals("CREATE") || event.equals("UPDATE")) {
        parsed.started(_ -> List.of(request(fields, start, protocol, true)));
      }
      parsed.skipped();
    } else if (fields.find("last") != null && hasTime(fields, "first")) {
      throw new MalformedException(
          DropReason.MISSING_FIELD,
          "a firewall's event, whose kind is not shown, may repeat another's bytes; use -o json");
    } else {
      flows(fields, start, protocol, false, parsed);
    }
  }

  /**
   * Passes on a record's rows. The "out" counters are those of the reply, but some exporters use
   * them instead of the "in" counters, or repeat those in them.
   */
  private void flows(
      Fields fields, long start, int protocol, boolean teardown, ParsedRecord parsed) {
    long packets = fields.numberOrZero("in_packets");
    long bytes = fields.number("in_bytes");
    long outPackets = fields.numberOrZero("out_packets");
    long outBytes = fields.numberOrZero("out_bytes");
    boolean onlyOut = !teardown && packets == 0 && bytes == 0;
    boolean equal = !teardown && packets == outPackets && bytes == outBytes;
    Flow flow =
        request(fields, start, protocol, teardown)
            .withCounts(onlyOut ? outPackets : packets, onlyOut ? outBytes : bytes);
    if (!onlyOut && !equal) {
      flow.withReply(outPackets, outBytes, null).forEach(parsed::row);
      return;
    }
    parsed.row(flow);
    if (!onlyOut && twoWay) {
      parsed.supplement(flow.withReply(outPackets, outBytes, null).getLast());
    } else if (!onlyOut) {
      throw new MalformedException(
          DropReason.AMBIGUOUS,
          "equal counters may be a reply, or one direction twice, so only one row was stored;"
              + " if they are replies, import the file again with --two-way");
    }
  }

  /** Returns the record's own direction, without its counts. */
  private Flow request(Fields fields, long start, int protocol, boolean isEvent) {
    Integer flags = isEvent ? null : fields.tcpFlags("tcp_flags", protocol);
    return new Flow(
        start,
        duration(fields, start),
        fields.address("src4_addr"),
        fields.address("dst4_addr"),
        fields.port("src_port", protocol),
        fields.port("dst_port", protocol),
        protocol,
        0,
        0,
        flags,
        null,
        isEvent ? Boolean.FALSE : TcpFlags.replyOfFlow(flags),
        null);
  }

  /** Version 1.6, whose times are t_first and t_last, prints 7 milliseconds as ".7". */
  private static @Nullable String withThreeDigits(@Nullable String time) {
    return time == null
        ? null
        : FEW_DIGITS.matcher(time).replaceFirst(digits -> Strings.padStart(digits.group(), 3, '0'));
  }

  /** Returns the start time, or the time of arrival if the exporter sent no time at all. */
  private long start(Fields fields, ParsedRecord parsed) {
    if (hasTime(fields, "first")) {
      return millis(fields.text("first"), parsed);
    }
    if (fields.find("first") != null || (fields.find("last") == null && header.isEmpty())) {
      return millis(fields.text("received"), parsed);
    }
    Integer duration = statedDuration(fields);
    if (fields.find("last") == null || duration == null) {
      throw new MalformedException(
          DropReason.MISSING_FIELD, "no start; keep the column ts, or both te and td");
    }
    return hasTime(fields, "last")
        ? millis(fields.text("last"), parsed) - duration
        : millis(fields.text("received"), parsed);
  }

  private long millis(String time, ParsedRecord parsed) {
    return TimeValues.millis(time, local -> times.placeRow(local, parsed));
  }

  /** nfdump prints a missing time as the start of 1970, in its own zone. */
  private static boolean hasTime(Fields fields, String name) {
    String text = fields.find(name);
    return text != null
        && TimeValues.millis(text, local -> local.toInstant(ZoneOffset.UTC).toEpochMilli())
            >= DAY_MILLIS;
  }

  /** Returns the duration. The CSV has it to the millisecond, but its times only to the second. */
  private @Nullable Integer duration(Fields fields, long start) {
    Integer stated = statedDuration(fields);
    if (stated != null) {
      return stated;
    }
    return hasTime(fields, "last") ? times.duration(start, fields.text("last")) : null;
  }

  private static @Nullable Integer statedDuration(Fields fields) {
    String seconds = Strings.nullToEmpty(fields.find("duration")).replace(',', '.');
    return SECONDS.matcher(seconds).matches()
        ? Flow.duration(new BigDecimal(seconds).movePointRight(3).longValue())
        : null;
  }
}
