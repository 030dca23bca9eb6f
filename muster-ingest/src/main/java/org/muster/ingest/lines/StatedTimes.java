package org.muster.ingest.lines;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.muster.ingest.MalformedException;

/** Dates a record that cannot be read. Its arrival does not, since it may be of a backlog. */
public final class StatedTimes {
  /** A member of a JSON object, which may be broken. */
  private static final Pattern MEMBER =
      Pattern.compile("\"([^\"]{1,80})\" *+: *+\"?(\\d[^\",}]{5,40})");

  /** FortiGate's, which needs no zone. */
  private static final Pattern EVENT_TIME = Pattern.compile("eventtime=(\\d{10,19})");

  /** Where a time begins in syslog, in the logs of Palo Alto and Proxmox, and in Zeek's. */
  private static final Pattern IN_A_LINE =
      Pattern.compile(
          "((?:[A-Z][a-z]{2} {1,2}\\d{1,2} (?:\\d{4} )?|\\d{4}[-/]\\d\\d[-/]\\d\\d(?:T| time=| ))\\d\\d:\\d\\d:.{2,40}"
              + "|\\d\\d/[A-Z][a-z]{2}/\\S{13} \\S{5}|^\\d{10}\\b)");

  private final LineOptions options;
  private final Set<String> members;

  public StatedTimes(LineOptions options) {
    this.options = options.asLive();
    members =
        Streams.concat(
                options.columns().startFields(), Stream.of("ts", "start"), Wrapper.STAMPS.stream())
            .map(StatedTimes::lastName)
            .collect(ImmutableSet.toImmutableSet());
  }

  /** Returns a line's first time, or the earliest that the usual members of an object have. */
  public OptionalLong of(String record) {
    Stream<String> ofMembers =
        MEMBER
            .matcher(record)
            .results()
            .filter(member -> members.contains(lastName(member.group(1))))
            .map(member -> member.group(2).strip());
    Stream<MatchResult> ofLine =
        Stream.of(EVENT_TIME, IN_A_LINE).flatMap(form -> form.matcher(record).results().limit(1));
    return Stream.concat(ofMembers, ofLine.map(time -> time.group(1)))
        .flatMapToLong(this::millis)
        .min();
  }

  private LongStream millis(String text) {
    String time = text.replace(" time=", " ").replace('/', '-');
    SyslogTime times = new SyslogTime(options);
    try {
      if (text.charAt(2) == '/') {
        return LongStream.of(ProxmoxParser.millis(text));
      }
      return LongStream.of(
          SyslogTime.end(time) > 0
              ? times.millis(time, 0, ParsedRecord.unused())
              : times.ofField(time, null, ParsedRecord.unused()));
    } catch (MalformedException | IllegalArgumentException | ArithmeticException noTime) {
      return LongStream.empty();
    }
  }

  private static String lastName(String path) {
    return Ascii.toLowerCase(path.substring(path.lastIndexOf('.') + 1));
  }
}
