package org.muster.ingest.lines;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Knows the lines in which rsyslog and journald say that they have dropped a firewall's. */
final class LossNotices {
  /** The programs that write a firewall's messages by way of the local socket. */
  private static final String LOGGERS = "(?:ulogd|filterlog)";

  private static final Pattern NOTICE =
      Pattern.compile(
          " (?:rsyslogd\\S*+ (?!.*imuxsock(?!.*%1$s)).*(?:messages lost|begin to drop messages) due to rate-limiting"
                  .formatted(LOGGERS)
              + "|systemd-journald?\\S*+ (?:\\S++ ){0,3}?(?:Missed \\d++ kernel messages|/dev/kmsg buffer overrun"
              + "|Suppressed \\d++ messages from \\S*%s))".formatted(LOGGERS));

  private static final int LONGEST_NOTICE = 500;

  private LossNotices() {}

  static boolean isOne(String line) {
    if (line.length() > LONGEST_NOTICE
        || !(line.contains(" rsyslogd") || line.contains(" systemd-journal"))) {
      return false;
    }
    Matcher notice = NOTICE.matcher(line);
    // After another program's tag, the words may be a stranger's.
    return notice.find()
        && !SyslogTag.isQuotedByAProgram(line.substring(0, notice.start()) + " kernel: x");
  }
}
