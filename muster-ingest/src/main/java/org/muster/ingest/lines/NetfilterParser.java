package org.muster.ingest.lines;

import com.google.common.base.Strings;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.schema.FirewallEvent;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Protocols;

/** The kernel's packet log, as iptables, nftables and ufw write it. */
public final class NetfilterParser extends LineParser {
  private static final Pattern INTERFACES = Pattern.compile("IN=\\S{0,32} OUT=");

  private static final Pattern PAST_THE_PORTS =
      Pattern.compile(" DPT=(?:\\d{1,5}+ |\\d{5})| PROTO=(?!TCP|UDP|SCTP|DCCP)\\w{1,20}+ ");

  private static final int LONGEST_PREAMBLE = 1_000;

  private final LineOptions options;
  private final SyslogTime times;

  public NetfilterParser(LineOptions options) {
    this.options = options;
    times = new SyslogTime(options);
  }

  @Override
  Pattern mark() {
    return INTERFACES;
  }

  @Override
  String startOfMark() {
    return "IN=";
  }

  @Override
  void parse(String line, ParsedRecord parsed) {
    Matcher start = INTERFACES.matcher(line);
    if (!findMark(start, line, 0) || start.start() > LONGEST_PREAMBLE) {
      if (line.contains(" SRC=")) {
        throw new MalformedException(DropReason.MISSING_FIELD, "no IN= and OUT=");
      }
      parsed.skipped();
      return;
    }
    String preamble = line.substring(0, start.start());
    NetfilterPrefix prefix = NetfilterPrefix.of(preamble);
    if (prefix.precedesTheDecision() || isQuoted(preamble)) {
      parsed.skipped();
      return;
    }
    if (SyslogTag.mayBeQuoted(preamble)) {
      throw new MalformedException(
          DropReason.AMBIGUOUS,
          "another program may have quoted this; begin the rule's prefix with its verdict");
    }
    Optional<String> stated = prefix.verdict();
    String action = stated.orElseGet(() -> prefix.action(options));
    if (stated.isEmpty() && NetfilterPrefix.hostContradicts(preamble, action)) {
      throw new MalformedException(
          DropReason.NO_VERDICT,
          "the first word may be a host or a prefix; end the rule's prefix with a colon");
    }
    parsed.row(
        event(
            times.millis(line, start.start(), parsed),
            line.substring(start.start()),
            action,
            prefix.rule()));
  }

  @Override
  boolean isQuoted(String preamble) {
    return SyslogTag.isQuotedByAProgram(preamble);
  }

  @Override
  boolean mayBeCut(String line) {
    return endsEarly(line);
  }

  /** Returns whether a line has a packet, and nothing after the last of its values that is read. */
  static boolean endsEarly(String line) {
    return line.contains(" SRC=") && !PAST_THE_PORTS.matcher(line).find();
  }

  /** Returns the event for a packet that is described by netfilter's key=value pairs. */
  static FirewallEvent event(long timeMillis, String packet, String action, String rule) {
    Fields fields = pairs(packet);
    int protocol = Protocols.number(fields.text("PROTO"));
    return new FirewallEvent(
        timeMillis,
        fields.address("SRC"),
        fields.address("DST"),
        fields.port("SPT", protocol),
        fields.port("DPT", protocol),
        protocol,
        action,
        Strings.emptyToNull(rule));
  }

  /**
   * Reads the key=value pairs. The first of each name counts, because an ICMP error goes on to
   * quote the packet that caused it.
   */
  private static Fields pairs(String text) {
    String words = " " + text + " ";
    return name -> {
      String key = " " + name + "=";
      int found = words.indexOf(key);
      int value = found + key.length();
      return found < 0 ? null : words.substring(value, words.indexOf(' ', value));
    };
  }
}
