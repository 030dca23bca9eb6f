package org.muster.ingest.lines;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Knows the lines in which logging daemons say that they have left out what may be a firewall's.
 */
final class LossNotices {
  /** The programs that write a firewall's messages by way of the local socket. */
  private static final String LOGGERS = "(?:ulogd|filterlog)";

  private static final Pattern NOTICE =
      Pattern.compile(
          String.join(
              "|",
              of(
                  "rsyslogd",
                  "(?:messages lost|begin to drop messages) due to rate-limiting",
                  "message lost, could not be processed",
                  "lost \\d++ messages from diskqueue",
                  "we lost those messages",
                  "persisting queue - data lost",
                  "- discarding message",
                  "(?:message is being|data will be) discarded"),
              of(
                  "systemd-journal",
                  "Missed \\d++ kernel messages",
                  "/dev/kmsg buffer overrun",
                  "Forwarding to syslog missed",
                  "Suppressed \\d++ messages from \\S*" + LOGGERS),
              of(
                  "syslog-ng",
                  "dropping (?:message|disk queue)",
                  "[Mm]essage\\(s\\) dropped",
                  "some messages will be lost"),
              of("syslogd", "dropped \\d++ message"),
              of("ulogd", "We are losing events")));

  private static final Pattern REPEATS = Pattern.compile("[Ll]ast message repeated (\\d{1,9})");

  private static final String SUPPRESSED = " times, suppressed by syslog-ng on ";
  private static final Pattern REPEATS_OF_SYSLOG_NG =
      Pattern.compile(" Last message '.{0,20}' repeated (\\d{1,9})" + SUPPRESSED + "\\S*+\\s*+$");

  private static final int LONGEST_NOTICE = 500;

  private LossNotices() {}

  /** What rsyslog drops at the local socket is no firewall's, unless it names such a program. */
  private static String of(String program, String... messages) {
    return " %s\\S*(?::| [\\d-]++ -) (?!.*imuxsock(?!.*%s)).*(?:%s)"
        .formatted(program, LOGGERS, String.join("|", messages));
  }

  static boolean isOne(String line) {
    if (line.length() > LONGEST_NOTICE
        || !(line.contains("syslog")
            || line.contains(" systemd-journal")
            || line.contains(" ulogd"))) {
      return false;
    }
    Matcher notice = NOTICE.matcher(line);
    // After another program's tag, the words may be a stranger's.
    return notice.find()
        && !SyslogTag.isQuotedByAProgram(line.substring(0, notice.start()) + " kernel: x");
  }

  /** Returns for how many copies of an earlier message a line stands, without giving their text. */
  static long repeatsIn(String line) {
    Matcher repeats = (isOfSyslogNgsRepeats(line) ? REPEATS_OF_SYSLOG_NG : REPEATS).matcher(line);
    return repeats.find() ? Long.parseLong(repeats.group(1)) : 0;
  }

  static boolean isOfSyslogNgsRepeats(String line) {
    return line.contains(SUPPRESSED) && REPEATS_OF_SYSLOG_NG.matcher(line).find();
  }
}
