package org.muster.ingest.lines;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;

/**
 * The log of Proxmox VE's firewall, pve-firewall.log. A line has the guest's number, the log level,
 * the chain, the time and the verdict, and then the packet in netfilter's form.
 */
public final class ProxmoxParser extends LineParser {
  private static final Pattern CLOCK = Pattern.compile(":\\d\\d [-+]\\d{4} ");
  private static final Pattern START =
      Pattern.compile(
          "\\d \\d (?<chain>\\S{1,100}+) (?<time>\\d\\d/\\w{3}/\\d{4}:[\\d:]{8} [-+]\\d{4}) "
              + "(?<prefix>[^=]{0,200}?)\\b(?=[A-Z]{2,7}=)");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("dd/MMM/uuuu:HH:mm:ss Z", Locale.US);

  private final LineOptions options;

  public ProxmoxParser(LineOptions options) {
    this.options = options;
  }

  @Override
  Pattern mark() {
    return CLOCK;
  }

  @Override
  void parse(String line, ParsedRecord parsed) {
    if (!line.contains(" SRC=")) {
      parsed.skipped();
      return;
    }
    Matcher start = START.matcher(line);
    if (!start.find()) {
      throw new MalformedException(DropReason.MISSING_FIELD, "no chain and time before the packet");
    }
    parsed.row(
        NetfilterParser.event(
            millis(start.group("time")),
            line.substring(start.end()),
            new NetfilterPrefix(start.group("prefix").strip()).action(options),
            start.group("chain")));
  }

  @Override
  boolean mayBeCut(String line) {
    return NetfilterParser.endsEarly(line);
  }

  static long millis(String time) {
    try {
      return OffsetDateTime.parse(time, TIME).toInstant().toEpochMilli();
    } catch (DateTimeException e) {
      throw new MalformedException(DropReason.BAD_VALUE, "'" + time + "' is no time");
    }
  }
}
