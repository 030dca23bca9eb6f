package org.muster.ingest.lines;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Protocols;

/** The traffic log of a Palo Alto firewall, in PAN-OS's default format of values between commas. */
public final class PaloAltoParser extends LineParser {
  private static final String TYPE = ",TRAFFIC,";
  private static final Pattern MARK = Pattern.compile(TYPE + "[a-z]++,\\d*+,\\d{4}/");

  /**
   * A header, a reserved value, the time of receipt and the serial number. A relay takes all up to
   * that time's space for a tag, which it may set apart or leave out.
   */
  private static final Pattern BEFORE_THE_TYPE =
      Pattern.compile(
          "[^,]*+(?:,\\d{4}/\\d\\d/\\d\\d[^,]*+|,[\\d/: ]*+|(?<=\\d\\d:\\d\\d)),[^,]*+");

  private static final Pattern OTHER_TYPE = Pattern.compile(",[A-Z][-A-Z_]++,");

  private static final String TIME_AND_OFFSET =
      "(\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d)(?:\\.\\d{1,9})?(Z|[-+]\\d\\d:?\\d\\d)";

  /** The high resolution timestamp of PAN-OS 10, and else the header's, which may be a relay's. */
  private static final ImmutableList<Pattern> STATED_TIMES =
      ImmutableList.of(
          Pattern.compile("," + TIME_AND_OFFSET + "(?=,|$)"),
          Pattern.compile("^(?:<\\d{1,3}>(?:1 )?)?" + TIME_AND_OFFSET));

  private static final Pattern VALUE = Pattern.compile("\\G,(?:\"((?:[^\"]++|\"\")*+)\"|([^,]*+))");

  /** Each field's place, counting from the type. */
  private static final ImmutableMap<String, Integer> PLACES =
      ImmutableMap.<String, Integer>builder()
          .put("subtype", 1)
          .put("time_generated", 3)
          .put("src", 4)
          .put("dst", 5)
          .put("rule", 8)
          .put("repeatcnt", 20)
          .put("sport", 21)
          .put("dport", 22)
          .put("proto", 26)
          .put("action", 27)
          .put("bytes_sent", 29)
          .put("bytes_received", 30)
          .put("start", 32)
          .put("elapsed", 33)
          .put("pkts_sent", 41)
          .put("pkts_received", 42)
          .buildOrThrow();

  /** One more than is read, which shows that the last of those is whole. */
  private static final int VALUES_NEEDED = 44;

  private static final int MOST_REPEATS = 1_000;

  private final SyslogTime times;

  /** A start is no record, so it must not settle the times of those that are held. */
  private final SyslogTime timesOfStarts;

  private final ZoneId given;

  public PaloAltoParser(LineOptions options) {
    times = new SyslogTime(options);
    timesOfStarts = new SyslogTime(options);
    given = options.clock().getZone();
  }

  @Override
  Pattern mark() {
    return MARK;
  }

  @Override
  String startOfMark() {
    return TYPE;
  }

  /** The other logs, which come in the same stream, hold URLs and the names of files. */
  @Override
  boolean quotesStrangers() {
    return true;
  }

  @Override
  void parse(String line, ParsedRecord parsed) {
    int type = line.indexOf(TYPE);
    if (type < 0 || SyslogTag.isQuotedByAProcess(line.substring(0, line.indexOf(',')))) {
      parsed.skipped();
      return;
    }
    if (!BEFORE_THE_TYPE.matcher(line).region(0, type).matches()) {
      if (MARK.matcher(line).find() && !OTHER_TYPE.matcher(line).region(0, type).find()) {
        throw new MalformedException(DropReason.BAD_SYNTAX, "unknown values come before TRAFFIC");
      }
      parsed.skipped();
      return;
    }
    Fields fields = fields(line.substring(type));
    String action = fields.text("action");
    if (fields.text("subtype").equals("start")) {
      if (action.equals("allow")) {
        parsed.started(start -> session(fields, statedOffset(line, fields), timesOfStarts, start));
      }
      parsed.skipped();
    } else if (action.equals("allow")) {
      session(fields, statedOffset(line, fields), times, parsed).forEach(parsed::row);
    } else {
      FirewallEvent denial = denial(fields, verdict(action), statedOffset(line, fields), parsed);
      long repeats = Math.max(1, fields.numberOrZero("repeatcnt"));
      parsed.row(denial);
      parsed.repeat((int) Math.min(repeats, MOST_REPEATS));
      if (repeats > MOST_REPEATS) {
        throw new MalformedException(
            DropReason.TOO_LONG, "only " + MOST_REPEATS + " repeats were stored");
      }
    }
  }

  private static String verdict(String action) {
    return switch (Ascii.toLowerCase(action).replace(' ', '-')) {
      case "deny" -> "deny";
      case "drop" -> "drop";
      case "drop-icmp", "reset-client", "reset-server", "reset-both" -> "reject";
      default ->
          throw new MalformedException(DropReason.NO_VERDICT, "unknown action '" + action + "'");
    };
  }

  private FirewallEvent denial(
      Fields fields, String verdict, @Nullable String offset, ParsedRecord parsed) {
    int protocol = Protocols.number(fields.text("proto"));
    return new FirewallEvent(
        generated(fields, offset, times, parsed),
        fields.address("src"),
        fields.address("dst"),
        fields.port("sport", protocol),
        fields.port("dport", protocol),
        protocol,
        verdict,
        fields.find("rule"));
  }

  private List<Flow> session(
      Fields fields, @Nullable String offset, SyslogTime clock, ParsedRecord parsed) {
    int protocol = Protocols.number(fields.text("proto"));
    long millis = Math.multiplyExact(fields.numberOrZero("elapsed"), 1000);
    return new Flow(
            start(fields, offset, generated(fields, offset, clock, parsed), millis),
            Flow.duration(millis),
            fields.address("src"),
            fields.address("dst"),
            fields.port("sport", protocol),
            fields.port("dport", protocol),
            protocol,
            fields.numberOrZero("pkts_sent"),
            fields.number("bytes_sent"),
            null,
            null,
            false,
            null)
        .withReply(
            fields.numberOrZero("pkts_received"), fields.numberOrZero("bytes_received"), null);
  }

  /** A session is logged only once it has aged out, so the log's time less its duration is late. */
  private long start(
      Fields fields, @Nullable String offset, long loggedMillis, long elapsedMillis) {
    long latestMillis = loggedMillis - elapsedMillis;
    // The source's zone, if it is the device's, also knows the offset before the clocks changed.
    ZoneId zone =
        offset == null
                || given
                    .getRules()
                    .getOffset(Instant.ofEpochMilli(loggedMillis))
                    .equals(ZoneOffset.of(offset))
            ? given
            : ZoneOffset.of(offset);
    return TimeValues.isoMillis(
        fields.text("start").replace('/', '-'),
        local -> {
          long later = LocalTimes.later(local.atZone(zone));
          // Each of the three values is rounded to a second.
          return later <= latestMillis + 2_000 ? later : LocalTimes.earlier(local.atZone(zone));
        });
  }

  private static long generated(
      Fields fields, @Nullable String offset, SyslogTime times, ParsedRecord parsed) {
    return times.ofField(fields.text("time_generated").replace('/', '-'), offset, parsed);
  }

  /** Returns the offset of a time in the line that is by the same clock as the line's values. */
  private static @Nullable String statedOffset(String line, Fields fields) {
    long generated = asUtc(fields.text("time_generated"));
    for (Pattern form : STATED_TIMES) {
      Matcher stated = form.matcher(line);
      if (stated.find() && LocalTimes.areNear(asUtc(stated.group(1)), generated)) {
        return stated.group(2);
      }
    }
    return null;
  }

  private static long asUtc(String time) {
    return TimeValues.isoMillis(
        time.replace('/', '-'), local -> local.toInstant(ZoneOffset.UTC).toEpochMilli());
  }

  private static Fields fields(String fromTheType) {
    List<String> values = new ArrayList<>();
    for (Matcher value = VALUE.matcher(fromTheType);
        values.size() < VALUES_NEEDED && value.find(); ) {
      values.add(value.group(1) == null ? value.group(2) : value.group(1).replace("\"\"", "\""));
    }
    if (values.size() < VALUES_NEEDED) {
      throw new MalformedException(
          DropReason.TRUNCATED, "the line ends before its packet counts do");
    }
    return name -> Strings.emptyToNull(values.get(PLACES.getOrDefault(name, 0)));
  }
}
