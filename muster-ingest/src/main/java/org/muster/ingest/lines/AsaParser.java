package org.muster.ingest.lines;

import com.google.common.collect.ImmutableMap;
import com.google.common.net.InetAddresses;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.NamedNumbers;
import org.muster.ingest.Protocols;
import org.muster.ingest.lines.RecentReports.Kind;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HoldCause;

/**
 * The syslog of Cisco's ASA, and the same messages from FTD, PIX and FWSM, and an FTD's own events.
 *
 * <p>A connection's bytes come when it is torn down. That message lists the less trusted side
 * first, whichever side began. Only the earlier message that the connection was built tells who
 * began, so the parser remembers those.
 */
public final class AsaParser extends LineParser {
  private static final NamedNumbers PORTS = new NamedNumbers("port", "asa-ports.txt");

  private static final Pattern TAG =
      Pattern.compile("%(?:ASA|FTD|NGIPS|PIX|FWSM)-(?:[a-z]{1,20}-)?\\d-(\\d{6}):? *");

  /** A word of a message. Its length is bounded, so that no line can make a pattern slow. */
  private static final String WORD = "[^\\s/(]{1,100}+";

  /** An endpoint's translated address, or its user, in brackets. */
  private static final String NOTES = "(?: ?\\([^)]{0,200}+\\)){0,3}+";

  /**
   * An interface's name may have colons, as an IPv6 address does. A part that could be a group of
   * the address belongs to the name only if an IPv4 address follows.
   */
  private static final String INTERFACE =
      "[^\\s:]{1,100}+:(?:(?!\\p{XDigit}{1,4}+:)[^\\s:/]{1,100}+:"
          + "|\\p{XDigit}{1,4}+:(?=\\d{1,3}+\\.)){0,3}+";

  /** The first group of a global, unique local or link-local address. */
  private static final String UNICAST = "(?i:[23]\\p{XDigit}{3}|f[cd]\\p{XDigit}{2}|fe80):";

  /** A group with which no assigned address begins, before one with which some do. */
  private static final Pattern DOUBTFUL_GROUP =
      Pattern.compile("(?!%1$s|(?i:ff)\\p{XDigit}{2})\\p{XDigit}{1,4}:(?=%1$s)".formatted(UNICAST));

  private static final String PROTOCOL = "(?:protocol )?(?<protocol>\\w{1,20}+)";
  private static final String SOURCE =
      "(?<source>" + WORD + ")(?:/(?<from>[\\w-]{1,20}+))?" + NOTES;
  private static final String DESTINATION =
      "(?<destination>" + WORD + ")(?:/(?<to>[\\w-]{1,20}+))?" + NOTES;
  private static final String ENDS =
      " connection (?<id>\\d{1,20}+) for %s to %s"
          .formatted(INTERFACE + SOURCE, INTERFACE + DESTINATION);

  private static final Pattern BUILT =
      Pattern.compile("Built (?<way>in|out)bound " + PROTOCOL + ENDS);
  private static final Pattern TEARDOWN =
      Pattern.compile(
          "Teardown "
              + PROTOCOL
              + ENDS
              + " duration (?<hours>\\d{1,6}):(?<minutes>\\d\\d):(?<seconds>\\d\\d) bytes (?<bytes>\\d+)");
  private static final Pattern ACCESS_LIST =
      Pattern.compile(
          ("access-list (?<rule>\\S{1,250}+) (?<verdict>permitted|denied|est-allowed) %1$s"
                  + " (?:for user \\S{1,200}+ )?%2$s/(?<source>%2$s)\\((?<from>[\\w-]++)\\)%3$s"
                  + " -> %2$s/(?<destination>%2$s)\\((?<to>[\\w-]++)\\)")
              .formatted(PROTOCOL, WORD, NOTES));

  private static final Pattern HITS =
      Pattern.compile(" hit-cnt (\\d{1,9}) \\(?(\\d{1,9})-second interval");

  /** The messages that report a refused packet, by their number. */
  private static final ImmutableMap<String, Pattern> DENIALS =
      ImmutableMap.of(
          "106001", denial("Inbound %s connection denied from %s to %s"),
          "106006", denial("Deny inbound %s from %s to %s"),
          "106007", denial("Deny inbound %s from %s to %s"),
          "106010", denial("Deny inbound %s src @%s dst @%s"),
          "106014", denial("Deny inbound %s src @%s dst @%s"),
          "106015", denial("Deny %s \\(no connection\\) from %s to %s"),
          "106021", denial("Deny %s reverse path check from %s to %s"),
          "106023",
              denial("Deny %s src @%s dst @%s(?:.{0,100}? by access-group \"?(?<rule>[^\"\\s]+))?"),
          "710003", denial("%s access denied by ACL from %s to @%s"),
          "710005", denial("%s request discarded from %s to @%s"));

  private final SyslogTime times;

  /** A start is no record, so it must not settle the times of those that are held. */
  private final SyslogTime timesOfStarts;

  public AsaParser(LineOptions options) {
    times = new SyslogTime(options);
    timesOfStarts = new SyslogTime(options);
  }

  @Override
  Pattern mark() {
    return TAG;
  }

  @Override
  String startOfMark() {
    return "%";
  }

  @Override
  boolean quotesStrangers() {
    return true;
  }

  @Override
  void parse(String line, ParsedRecord parsed) {
    Matcher tag = TAG.matcher(line);
    if (!findMark(tag, line, 0) || SyslogTag.isQuotedByAProcess(line.substring(0, tag.start()))) {
      parsed.skipped();
      return;
    }
    String number = tag.group(1);
    String text = line.substring(tag.end());
    LongSupplier time = () -> times.millis(line, tag.start(), parsed);
    boolean isOfFtd = line.startsWith("%FTD", tag.start());
    switch (number) {
      case "302013", "302015" -> {
        Fields built = match(BUILT, number, text, parsed);
        boolean firstBegan = built.text("way").equals("in");
        memory().connections.built(built, firstBegan);
        parsed.started(
            start ->
                List.of(flow(built, timesOfStarts.millis(line, tag.start(), start), firstBegan)));
        parsed.skipped();
      }
      case "302014", "302016" -> {
        Flow flow = teardown(time, match(TEARDOWN, number, text, parsed));
        if (isOfFtd && !claim(List.of(flow), Kind.ASA_MESSAGE, parsed)) {
          return;
        }
        parsed.row(flow);
        // The message has one count for both directions, and nothing says how to share it out.
        if (flow.bytes() > 0) {
          long start = flow.timeMillis();
          parsed.assume(new Gap(Table.FLOWS, start, start, GapCause.ASSUMED_DIRECTION, null), null);
        }
      }
      case "106100", "106102", "106103" -> {
        Fields hit = match(ACCESS_LIST, number, text, parsed);
        FirewallEvent event =
            event(time, hit, hit.text("verdict").equals("denied") ? "deny" : "allow");
        countHits(event, text, isOfFtd, parsed);
      }
      case "430002" -> {
        FtdEvent start = new FtdEvent(text, time.getAsLong());
        claim(start.verdict(), Kind.START_EVENT, parsed);
        if (start.isAllowed()) {
          parsed.started(_ -> List.of(start.request()));
        }
      }
      case "430003" -> {
        FtdEvent end = new FtdEvent(text, time.getAsLong());
        if (end.isAllowed()) {
          List<Flow> flows = end.flows();
          if (claim(flows, Kind.END_EVENT, parsed)) {
            flows.forEach(parsed::row);
          }
        } else {
          claim(end.verdict(), Kind.END_EVENT, parsed);
        }
      }
      // It has too many refused flows to keep track of, and logs no further ones.
      case "106101" -> {
        parsed.notCaptured();
        parsed.skipped();
      }
      default -> {
        Pattern denial = DENIALS.get(number);
        if (denial == null) {
          parsed.skipped();
        } else {
          FirewallEvent event = event(time, match(denial, number, text, parsed), "deny");
          if (isOfFtd) {
            claim(event, Kind.ASA_MESSAGE, parsed);
          } else {
            parsed.row(event);
          }
        }
      }
    }
  }

  /** A flow's first interval counts its first hit again, and the line does not say which it is. */
  private void countHits(FirewallEvent hit, String text, boolean isOfFtd, ParsedRecord parsed) {
    RecentReports reports = memory().reports;
    String flow = nameOf(hit) + hit.rule();
    long millis = hit.timeMillis();
    Matcher interval = HITS.matcher(text);
    int hits = interval.find() ? Integer.parseInt(interval.group(1)) : 0;
    if (hits == 0) {
      if (text.contains("first hit")) {
        reports.noteHits(flow, millis, Kind.FIRST_HIT);
      }
      if (!isOfFtd || claim(nameOf(hit), millis, 1, Kind.ASA_MESSAGE, parsed)) {
        parsed.row(hit);
      }
      return;
    }
    long seconds = Long.parseLong(interval.group(2));
    Optional<Kind> before = reports.beginningOfInterval(flow, millis, seconds);
    long middle = millis - 1_000 * seconds / 2;
    if (isOfFtd && !claim(nameOf(hit), middle, hits, Kind.ASA_MESSAGE, parsed)) {
      return;
    }
    reports.noteHits(flow, millis, Kind.INTERVAL);
    if (before.isEmpty()) {
      parsed.assume(
          new Gap(Table.FIREWALL, millis, millis, GapCause.POSSIBLY_REPEATED, null), null);
    } else if (before.get() == Kind.FIRST_HIT) {
      hits--;
      parsed.reportedAlready(1);
    }
    if (hits == 0) {
      parsed.skipped();
    } else {
      parsed.row(hit);
      parsed.repeat(hits);
    }
  }

  /**
   * An FTD may send an ASA's message and its own events for one connection. Only one counts.
   *
   * @param rows how many this one would give
   */
  private boolean claim(String flow, long millis, int rows, Kind kind, ParsedRecord parsed) {
    boolean counts = memory().reports.claim(flow, millis, kind);
    if (!counts) {
      parsed.reportedAlready(rows);
      parsed.skipped();
    }
    return counts;
  }

  private void claim(FirewallEvent event, Kind kind, ParsedRecord parsed) {
    if (claim(nameOf(event), event.timeMillis(), 1, kind, parsed)) {
      parsed.row(event);
    }
  }

  /** A teardown may list either side first. */
  private boolean claim(List<Flow> flows, Kind kind, ParsedRecord parsed) {
    Flow flow = flows.getFirst();
    String one = flow.source() + " " + flow.sourcePort();
    String other = flow.destination() + " " + flow.destinationPort();
    String ends = one.compareTo(other) < 0 ? one + " " + other : other + " " + one;
    return claim(flow.protocol() + " " + ends, flow.timeMillis(), flows.size(), kind, parsed);
  }

  private static String nameOf(FirewallEvent event) {
    return event.action()
        + " "
        + event.protocol()
        + " "
        + event.source()
        + " "
        + event.sourcePort()
        + " "
        + event.destination()
        + " "
        + event.destinationPort()
        + " ";
  }

  @Override
  @SuppressWarnings("JdkObsolete") // hitEnd() says whether more input could change the match.
  boolean mayBeCut(String line) {
    Matcher tag = TAG.matcher(line);
    if (!tag.find()) {
      return false;
    }
    boolean isEvent = tag.group(1).equals("430002") || tag.group(1).equals("430003");
    return isEvent
        ? FtdEvent.mayBeCut(line)
        : Stream.concat(Stream.of(TEARDOWN), DENIALS.values().stream())
            .map(form -> form.matcher(line.substring(tag.end())))
            .anyMatch(message -> message.lookingAt() && message.hitEnd());
  }

  /** An event states a time of its own, which may have the header's form. */
  @Override
  boolean isCutBeforeAHeader(String start) {
    return !start.endsWith(" FirstPacketSecond: ") && mayBeCut(start);
  }

  private Flow teardown(LongSupplier time, Fields teardown) {
    long minutes = 60 * teardown.number("hours") + teardown.number("minutes");
    long millis = 1000 * (60 * minutes + teardown.number("seconds"));
    Boolean firstBegan = memory().connections.tornDown(teardown);
    long start = time.getAsLong() - millis;
    return flow(teardown, start, firstBegan)
        .during(start, Flow.duration(millis))
        .withCounts(0, teardown.number("bytes"));
  }

  private static Flow flow(Fields message, long startMillis, @Nullable Boolean firstBegan) {
    int protocol = Protocols.number(message.text("protocol"));
    boolean swap = Boolean.FALSE.equals(firstBegan);
    return new Flow(
        startMillis,
        null,
        message.address(swap ? "destination" : "source"),
        message.address(swap ? "source" : "destination"),
        message.port(swap ? "to" : "from", protocol),
        message.port(swap ? "from" : "to", protocol),
        protocol,
        0,
        0,
        null,
        null,
        firstBegan == null ? null : Boolean.FALSE,
        null);
  }

  private FirewallEvent event(LongSupplier time, Fields message, String action) {
    int protocol = Protocols.number(message.text("protocol"));
    return new FirewallEvent(
        time.getAsLong(),
        message.address("source"),
        message.address("destination"),
        message.port("from", protocol),
        message.port("to", protocol),
        protocol,
        action,
        message.find("rule"));
  }

  private static Fields match(Pattern pattern, String number, String text, ParsedRecord parsed) {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.lookingAt()) {
      throw new MalformedException(
          DropReason.BAD_SYNTAX, "message " + number + " has an unknown form");
    }
    Fields groups = Fields.of(matcher);
    return name -> {
      String value = groups.find(name);
      boolean isAddress = name.equals("source") || name.equals("destination");
      if (isAddress && value != null && text.startsWith(":", matcher.start(name) - 1)) {
        return addressAfterInterface(value, parsed);
      }
      boolean isPort = name.equals("from") || name.equals("to");
      return isPort && value != null ? Integer.toString(PORTS.number(value)) : value;
    };
  }

  private static String addressAfterInterface(String value, ParsedRecord parsed) {
    Matcher group = DOUBTFUL_GROUP.matcher(value);
    if (!group.lookingAt() || !InetAddresses.isInetAddress(value.substring(group.end()))) {
      return value;
    }
    if (InetAddresses.isInetAddress(value)) {
      parsed.doubt(HoldCause.INTERFACE_OR_ADDRESS, "");
    }
    return value.substring(group.end());
  }

  /** Compiles a form with a protocol, a source and a destination. An @ stands for an interface. */
  private static Pattern denial(String form) {
    return Pattern.compile(
        String.format(Locale.ROOT, form.replace("@", INTERFACE), PROTOCOL, SOURCE, DESTINATION));
  }
}
