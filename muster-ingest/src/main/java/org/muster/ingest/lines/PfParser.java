package org.muster.ingest.lines;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.schema.FirewallEvent;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Protocols;

/** The filterlog of pfSense and OPNsense: values separated by commas, after a syslog header. */
public final class PfParser extends LineParser {
  private static final Pattern TAG = Pattern.compile("filterlog[^,]{0,200}+,");
  private static final Pattern VALUES = Pattern.compile(" (-?\\d{0,10},\\d{0,10},.*)");
  private static final int TRACKER = 3;
  private static final int ACTION = 6;
  private static final int VERSION = 8;
  private static final ImmutableMap<String, Integer> IPV4 =
      ImmutableMap.of("protocol", 15, "source", 18, "destination", 19, "from", 20, "to", 21);
  private static final ImmutableMap<String, Integer> IPV6 =
      ImmutableMap.of("protocol", 13, "source", 15, "destination", 16, "from", 17, "to", 18);

  private final SyslogTime times;

  public PfParser(LineOptions options) {
    times = new SyslogTime(options);
  }

  @Override
  Pattern mark() {
    return TAG;
  }

  @Override
  void parse(String line, ParsedRecord parsed) {
    int tag = line.indexOf("filterlog");
    if (tag < 0 || SyslogTag.isQuotedByAProcess(line.substring(0, tag))) {
      parsed.skipped();
      return;
    }
    List<String> values = values(line, tag);
    if (values.size() <= VERSION) {
      throw new MalformedException(DropReason.BAD_SYNTAX, "too few values after filterlog");
    }
    String action =
        switch (values.get(ACTION)) {
          case "pass" -> "allow";
          case "block" -> "deny";
          case "reject" -> "reject";
          case "rdr", "nat", "binat", "match", "scrub" -> null;
          default ->
              throw new MalformedException(DropReason.BAD_VALUE, "action " + values.get(ACTION));
        };
    if (action == null) {
      parsed.skipped();
      return;
    }
    Fields fields = fields(values);
    int protocol = Protocols.number(fields.text("protocol"));
    String rule = values.get(TRACKER).isEmpty() ? values.getFirst() : values.get(TRACKER);
    parsed.row(
        new FirewallEvent(
            times.millis(line, tag, parsed),
            fields.address("source"),
            fields.address("destination"),
            fields.port("from", protocol),
            fields.port("to", protocol),
            protocol,
            action,
            rule.isEmpty() ? null : rule));
  }

  /** A whole line has the length of its data after the ports, or in their place. */
  @Override
  boolean mayBeCut(String line) {
    List<String> values = values(line, Math.max(0, line.indexOf("filterlog")));
    if (values.size() <= VERSION) {
      return false;
    }
    ImmutableMap<String, Integer> layout = values.get(VERSION).equals("4") ? IPV4 : IPV6;
    boolean hasPorts = line.matches("(?is).*,(tcp|udp|sctp),.*");
    return values.size() <= layout.getOrDefault(hasPorts ? "to" : "destination", 0) + 1;
  }

  private static List<String> values(String line, int tag) {
    Matcher matcher = VALUES.matcher(line);
    return matcher.find(tag) ? Splitter.on(',').splitToList(matcher.group(1)) : List.of();
  }

  private static Fields fields(List<String> values) {
    ImmutableMap<String, Integer> layout =
        switch (values.get(VERSION)) {
          case "4" -> IPV4;
          case "6" -> IPV6;
          default -> throw new MalformedException(DropReason.BAD_VALUE, "neither IPv4 nor IPv6");
        };
    return name -> {
      int index = layout.getOrDefault(name, values.size());
      return index < values.size() && !values.get(index).isEmpty() ? values.get(index) : null;
    };
  }
}
