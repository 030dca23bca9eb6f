package org.muster.ingest.lines;

import com.google.common.collect.ImmutableSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.schema.FirewallEvent;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Protocols;

/**
 * The firewall log of MikroTik's RouterOS. As with netfilter, a line shows its verdict only in the
 * prefix that the rule's author chose.
 */
public final class MikroTikParser extends LineParser {
  /**
   * A rule's prefix may have these characters too. The message's own are the last before "proto".
   */
  private static final Pattern INTERFACE =
      Pattern.compile(": in:(?!(?:(?!, proto ).){0,300}?: in:)");

  private static final Pattern CHAIN =
      Pattern.compile("(?<![^ >])([^\\s>]{1,100})" + INTERFACE.pattern());

  /** The log's topics precede the prefix, if they are sent. */
  private static final Pattern TOPICS = Pattern.compile("firewall,[a-z,]+ ");

  private static final Pattern PACKET =
      Pattern.compile(
          "proto (?<protocol>[\\w-]{1,20}+)(?: \\([^)]{0,100}+\\))?, %s->%s,"
              .formatted(endpoint("source", "from"), endpoint("destination", "to")));

  private static final int LONGEST_PREAMBLE = 1_000;

  /** These chains translate a packet, which the filter then judges and may log again. */
  private static final ImmutableSet<String> NAT_CHAINS = ImmutableSet.of("srcnat", "dstnat");

  private final LineOptions options;
  private final SyslogTime times;

  public MikroTikParser(LineOptions options) {
    this.options = options;
    times = new SyslogTime(options);
  }

  @Override
  Pattern mark() {
    return INTERFACE;
  }

  @Override
  void parse(String line, ParsedRecord parsed) {
    Matcher chain = CHAIN.matcher(line).region(0, Math.min(line.length(), LONGEST_PREAMBLE));
    if (!chain.find()
        || NAT_CHAINS.contains(chain.group(1))
        || SyslogTag.isQuotedByAProcess(line.substring(0, chain.start()))) {
      parsed.skipped();
      return;
    }
    Matcher packet = PACKET.matcher(line);
    if (!packet.find(chain.end())) {
      throw new MalformedException(DropReason.MISSING_FIELD, "no protocol and addresses");
    }
    String head = line.substring(0, chain.start());
    Matcher topics = TOPICS.matcher(head);
    String prefix =
        (topics.find() ? head.substring(topics.end()) : NetfilterPrefix.afterTimeAndHost(head))
            .strip();
    Fields fields = Fields.of(packet);
    int protocol = Protocols.number(fields.text("protocol"));
    parsed.row(
        new FirewallEvent(
            times.millis(line, chain.start(), parsed),
            fields.address("source"),
            fields.address("destination"),
            fields.port("from", protocol),
            fields.port("to", protocol),
            protocol,
            new NetfilterPrefix(prefix).action(options),
            prefix.isEmpty() ? chain.group(1) : prefix));
  }

  /** An IPv6 address is in brackets if a port follows it. */
  private static String endpoint(String address, String port) {
    return "\\[?(?<%s>\\d{1,3}\\.[\\d.]{5,11}+|[0-9a-f:]{2,39}+)]?(?::(?<%s>\\d{1,5}))?"
        .formatted(address, port);
  }
}
