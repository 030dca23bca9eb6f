package org.muster.data.ingest.lines;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.schema.FirewallEvent;
import org.muster.data.ingest.DropReason;
import org.muster.data.ingest.MalformedException;
import org.muster.data.ingest.Protocols;
import org.muster.data.ingest.RecordSink;

/** The kernel's packet log, as iptables, nftables and ufw write it. */
public final class NetfilterParser extends LineParser {
  private static final Pattern INTERFACES = Pattern.compile("IN=\\S{0,32} OUT=");

  /** All that comes before the rule's own prefix: the syslog tag, then the kernel's uptime. */
  private static final Pattern PREAMBLE =
      Pattern.compile(
          "(?:.*?(?:kernel(?::|(?: -)+)|ulogd\\[\\d+]:) *)?(?:.*?\\[ *\\d+\\.\\d+] *)?");

  private static final int LONGEST_PREAMBLE = 1_000;

  /** The verdict is only in the prefix, which each site chooses. The first word found wins. */
  private static final ImmutableMap<String, String> VERDICTS =
      ImmutableMap.<String, String>builder()
          .put("reject", "reject")
          .put("drop", "drop")
          .put("deny", "deny")
          .put("denied", "deny")
          .put("block", "deny")
          .put("disallow", "deny")
          .put("accept", "allow")
          .put("allow", "allow")
          .put("audit", "allow")
          .buildOrThrow();

  private final LineOptions options;

  public NetfilterParser(LineOptions options) {
    this.options = options;
  }

  @Override
  void parse(String line, RecordSink sink) {
    Matcher start = INTERFACES.matcher(line);
    if (!start.find() || start.start() > LONGEST_PREAMBLE) {
      if (line.contains(" SRC=")) {
        throw new MalformedException(DropReason.MISSING_FIELD, "no IN= and OUT=");
      }
      sink.skipped();
      return;
    }
    Fields fields = pairs(line.substring(start.start()));
    String prefix = prefix(line.substring(0, start.start()));
    int protocol = Protocols.number(fields.text("PROTO"));
    sink.row(
        new FirewallEvent(
            SyslogTime.millis(line, options.clock()),
            fields.address("SRC"),
            fields.address("DST"),
            fields.port("SPT", protocol),
            fields.port("DPT", protocol),
            protocol,
            action(prefix),
            Strings.emptyToNull(prefix)));
  }

  /** The first of each name: an ICMP error goes on to quote the packet that caused it. */
  private static Fields pairs(String text) {
    Map<String, String> values = new HashMap<>();
    for (String word : Splitter.on(' ').split(text)) {
      int equals = word.indexOf('=');
      if (equals > 0) {
        values.putIfAbsent(word.substring(0, equals), word.substring(equals + 1));
      }
    }
    return values::get;
  }

  private static String prefix(String head) {
    Matcher preamble = PREAMBLE.matcher(head);
    boolean found = preamble.lookingAt() && preamble.end() > 0;
    // With no tag, as from some routers, the prefix is what follows the time and the host.
    String prefix =
        found ? head.substring(preamble.end()) : head.replaceFirst(".*?:\\d\\d\\S* \\S+ ", "");
    return CharMatcher.anyOf(" []:").trimFrom(prefix);
  }

  private String action(String prefix) {
    String lowerCase = Ascii.toLowerCase(prefix);
    return VERDICTS.entrySet().stream()
        .filter(verdict -> lowerCase.contains(verdict.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(options.defaultAction());
  }
}
