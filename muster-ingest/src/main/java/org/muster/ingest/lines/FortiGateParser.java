package org.muster.ingest.lines;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Direction;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Protocols;

/** The traffic log of a FortiGate, in its default format of key=value pairs. */
public final class FortiGateParser extends LineParser {
  private static final Pattern LOG_ID = Pattern.compile("logid=\"\\d");

  /** Versions before 5.6 leave out the quotes, so a stranger's text can hold this too. */
  private static final Pattern ANY_LOG_ID = Pattern.compile("logid=\"?\\d");

  private static final Pattern DATE = Pattern.compile("date=\"?\\d{4}-");
  private static final Pattern DATE_AND_TIME = Pattern.compile("date=\\S{10,12}[ ,]time=");
  private static final Pattern DEVICE = Pattern.compile("devname=\"?([\\w.-]{1,255}+)");
  private static final Pattern FIRST_DATE = Pattern.compile("\\bdate=");
  private static final Pattern PAIR =
      Pattern.compile("\\b(\\w++)=(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|([^\\s,]*+))");

  /**
   * The ends of the log IDs that report on a session which goes on: periodic statistics, those of
   * the sniffer, and HTTP transactions. The session's last record repeats their bytes.
   */
  private static final Pattern INTERIM_LOG_ID = Pattern.compile("\\d*0002[016]");

  /** Every field that is read comes before the counters. */
  private static final Pattern LAST_COUNTER = Pattern.compile("rcvdpkt=\\d{1,20}+[ ,]");

  /** A field's name, unless a time in its value would pass for a rule. */
  private static final Pattern BEFORE_A_VALUE = Pattern.compile("[ ,](?!policy)\\w++=$");

  private static final ImmutableSet<String> OWN_ROLES = ImmutableSet.of("lan", "dmz");

  private final SyslogTime times;

  /** An open session is no record, so it must not settle the times of those that are held. */
  private final SyslogTime timesOfOpenSessions;

  public FortiGateParser(LineOptions options) {
    times = new SyslogTime(options);
    timesOfOpenSessions = new SyslogTime(options);
  }

  @Override
  Pattern mark() {
    return LOG_ID;
  }

  @Override
  String hostOf(String line) {
    Matcher name = DEVICE.matcher(line);
    int at = line.indexOf("devname=");
    return at >= 0 && name.region(at, line.length()).lookingAt()
        ? name.group(1)
        : super.hostOf(line);
  }

  @Override
  boolean quotesStrangers() {
    return true;
  }

  @Override
  void parse(String line, ParsedRecord parsed) {
    Fields fields = pairs(line.substring(start(line)));
    if (fields.find("logid") != null) {
      String device = Strings.nullToEmpty(fields.findFirst("devid", List.of("devname")));
      memory().cuts.judge(device, line, "deny".equals(fields.find("action")), parsed);
    }
    if (!"traffic".equals(fields.find("type"))
        || SyslogTag.isQuotedByAProcess(
            line.substring(0, line.lastIndexOf(' ', line.indexOf('=')) + 1))) {
      parsed.skipped();
      return;
    }
    if (INTERIM_LOG_ID.matcher(fields.text("logid")).matches()) {
      if (!"deny".equals(fields.find("action"))) {
        parsed.goesOn(
            report -> session(fields, timesOfOpenSessions, report),
            report -> time(fields, timesOfOpenSessions, report));
      }
      parsed.skipped();
      return;
    }
    int other = SyslogHeaders.after(line, Math.max(1, line.indexOf("logid=")));
    if (other > 0 && isCutBeforeAHeader(line.substring(0, other))) {
      throw joined();
    }
    String action = fields.text("action");
    switch (action) {
      case "deny" -> {
        if (mayBeCut(line)) {
          CutMessages.checkDenial(line);
        }
        parsed.row(denial(fields, parsed));
      }
      case "accept", "close", "timeout", "client-rst", "server-rst" -> {
        if (mayBeCut(line)) {
          CutMessages.checkSession(line);
        }
        session(fields, times, parsed).forEach(parsed::row);
      }
      case "start" -> {
        parsed.started(report -> session(fields, timesOfOpenSessions, report));
        parsed.skipped();
      }
      // These announce a failure within a session. Its end is logged separately.
      case "dns", "ip-conn" -> parsed.skipped();
      default ->
          throw new MalformedException(DropReason.NO_VERDICT, "unknown action '" + action + "'");
    }
  }

  @Override
  boolean mayBeCut(String line) {
    return !LAST_COUNTER.matcher(line).find();
  }

  @Override
  boolean isCutBeforeAHeader(String start) {
    return mayBeCut(start) && !BEFORE_A_VALUE.matcher(start).find();
  }

  private FirewallEvent denial(Fields fields, ParsedRecord parsed) {
    int protocol = Protocols.number(fields.text("proto"));
    String name = fields.find("policyname");
    return new FirewallEvent(
        time(fields, times, parsed),
        fields.address("srcip"),
        fields.address("dstip"),
        fields.port("srcport", protocol),
        fields.port("dstport", protocol),
        protocol,
        "deny",
        name == null ? fields.find("policyid") : name,
        direction(fields));
  }

  private static List<Flow> session(Fields fields, SyslogTime times, ParsedRecord parsed) {
    int protocol = Protocols.number(fields.text("proto"));
    long millis = Math.multiplyExact(fields.numberOrZero("duration"), 1000);
    Flow out =
        new Flow(
            time(fields, times, parsed) - millis,
            fields.find("duration") == null ? null : Flow.duration(millis),
            fields.address("srcip"),
            fields.address("dstip"),
            fields.port("srcport", protocol),
            fields.port("dstport", protocol),
            protocol,
            fields.numberOrZero("sentpkt"),
            fields.number("sentbyte"),
            null,
            direction(fields),
            false,
            null);
    return out.withReply(fields.numberOrZero("rcvdpkt"), fields.numberOrZero("rcvdbyte"), null);
  }

  /** Returns when the record was written. Versions before 5.6 give only the local time. */
  private static long time(Fields fields, SyslogTime times, ParsedRecord parsed) {
    String exact = fields.find("eventtime");
    return times.ofField(
        exact == null ? fields.text("date") + " " + fields.text("time") : exact,
        fields.find("tz"),
        parsed);
  }

  /**
   * Returns the direction if exactly one interface has the role "wan". Two interfaces of the role
   * "lan" prove nothing, because that is the role of an interface that nobody has configured.
   */
  private static @Nullable Direction direction(Fields fields) {
    String from = Strings.nullToEmpty(fields.find("srcintfrole"));
    String to = Strings.nullToEmpty(fields.find("dstintfrole"));
    if (from.equals("wan") && OWN_ROLES.contains(to)) {
      return Direction.INBOUND;
    }
    return OWN_ROLES.contains(from) && to.equals("wan") ? Direction.OUTBOUND : null;
  }

  /**
   * Returns where a second date and time begin before the log ID, or else 0. The first date is then
   * that of a line which was cut.
   */
  private static int start(String line) {
    Matcher id = ANY_LOG_ID.matcher(line);
    int end = id.find() ? id.start() : 0;
    Matcher first = FIRST_DATE.matcher(line).region(0, end);
    Matcher date = DATE_AND_TIME.matcher(line).region(first.find() ? first.end() : end, end);
    int start = 0;
    while (date.find()) {
      start = date.start();
    }
    return start;
  }

  /** Reads the pairs. Text within quotes, which a client may have chosen, is never a pair. */
  private static Fields pairs(String line) {
    Map<String, String> values = new HashMap<>();
    for (Matcher pair = PAIR.matcher(line); pair.find(); ) {
      String value = pair.group(pair.group(2) == null ? 3 : 2);
      boolean again = values.putIfAbsent(pair.group(1), value) != null;
      // A quote that was cut ends at the next line's first, and that line's text follows at once.
      boolean runsOn = pair.end() < line.length() && " ,".indexOf(line.charAt(pair.end())) < 0;
      if ((again && pair.group(1).equals("logid")) || (runsOn && DATE.matcher(value).find())) {
        throw joined();
      }
    }
    return name -> Strings.emptyToNull(values.get(name));
  }
}
