package org.muster.ingest.lines;

import static com.google.common.base.Strings.nullToEmpty;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.ZoneId;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Setting;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HoldCause;

/** The time at the start of a syslog line, in the form of RFC 3164, of RFC 5424, or of a vendor. */
final class SyslogTime {
  static final String WEEKDAY = "(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun) ";

  private static final String PRIORITY = "(?:<\\d{1,3}>(?:1 |: ?)?)?";
  private static final String TIME = "\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,9})?";

  private static final String OFFSET = "[-+]\\d\\d(?::?\\d\\d)?+(?!\\d)";
  private static final String YEAR = "(?:19|20)\\d\\d(?=\\s|:(?![\\p{XDigit}:]*:))";
  private static final String ABBREVIATION = "(?:[A-Z]{3,5}|ChST)";
  private static final String PLAIN_ZONE =
      "(?:(?:UTC|GMT)(?:[-+]\\d{1,2}(?::?\\d\\d)?| [-+]\\d(?!:\\d))?|(?:"
          + ABBREVIATION
          + " )?"
          + OFFSET
          + ")(?=[:,\\s])";

  /** The year as {@code date} writes it: last, in a time that begins with a weekday. */
  private static final String BEFORE_YEAR_OF_DATE =
      "(?= %s)(?<=%s\\w{3} {1,2}\\d{1,2} \\d\\d:.{8,27})".formatted(YEAR, WEEKDAY);

  /** A host may be followed by Cisco's counter, or by a relayed date that begins with its year. */
  private static final String BEFORE_A_YEAR =
      "(?:(?= %s\\s(?![A-Z][a-z]{2} {1,2}\\d))|%s)".formatted(YEAR, BEFORE_YEAR_OF_DATE);

  /** A facility or a severity, which some daemons write after the host. */
  private static final String LEVEL =
      "(?i:(?:kern|user|daemon|auth|authpriv|syslog|local\\d)\\.?)?"
          + "(?i:emerg|alert|crit|err|error|warn|warning|notice|info|debug)?";

  /** The next word, unless it is one that follows a host: a level, a tag or a relayed date. */
  private static final String HOST =
      " (?!(?:"
          + LEVEL
          + "|kernel|filterlog|-|\\d{4}-\\d\\d-\\d\\d) |(?:"
          + WEEKDAY
          + ")?[A-Z][a-z]{2} {1,2}\\d)(?:[\\w.-]{1,255}+|[\\p{XDigit}:]{3,39}+(?<!:)) ";

  /** A host's name may be followed by its address or repeated, so neither of those counts. */
  private static final String HOST_AND_TAG =
      "(?! (?:[\\d.]++ |\\p{XDigit}*+:|(?i:[ap]m) ))"
          + HOST
          + "(?:"
          + LEVEL
          + " )?(?:(?:kernel|klogd|ulogd2?|filterlog)[:\\[]|firewall,|(?:: )?%)";

  /** AM or PM, where its spelling or what follows shows that it is no host's name. */
  private static final String HALF =
      "(?<half>[\\u00a0\\u202f]?(?i:[ap]m)\\b,?|\\h?(?i:[ap]\\.\\h?m\\.,?|[ap]m,)(?=[:\\s])"
          + "| (?:[AP]M|[ap]m)(?= %s|%s| %s%2$s| (?:%s)[: ]|%s))"
              .formatted(PLAIN_ZONE, BEFORE_A_YEAR, ABBREVIATION, ZoneNames.ANY, HOST_AND_TAG);

  /** A year or Cisco's punctuation tells a zone from a host's name. Go states the zone twice. */
  private static final String ZONES =
      "(?<zones>(?: (?=[-+A-Z])(?:%s|(?:%s)(?=:| \\S{1,255}+ : %%)|(?:%s)%s|%s%s)){0,2})"
          .formatted(
              PLAIN_ZONE,
              ZoneNames.COMMON,
              ZoneNames.ANY,
              BEFORE_A_YEAR,
              ABBREVIATION,
              BEFORE_YEAR_OF_DATE);

  private static final String AFTER_SECONDS =
      "(?:[:,]\\d{3,9}+(?=[-+ ]))?(?:(?<attached>Z\\b|" + OFFSET + ")|" + HALF + ")?";

  /** What follows a time and may be part of it, though it may as well be the host's name. */
  private static final String DOUBTFUL =
      "(?=(?<unread> ?[-+]\\d)| (?=[A-Zap])(?<word>[AP]M|[ap]m|%s)(?:(?<next>%s)|[:\\s])|)"
          .formatted(ABBREVIATION, HOST);

  private static final Pattern ISO =
      Pattern.compile(
          PRIORITY
              + "(?<time>\\d{4}-\\d\\d-\\d\\d[T ]"
              + TIME
              + "(?:,\\d{1,9})?)(?:(?<offset>Z|[-+]\\d\\d(?::?\\d\\d)?)|"
              + AFTER_SECONDS
              + ")"
              + ZONES
              + DOUBTFUL);

  /** Cisco puts a year before the time. OpenWrt begins with the weekday, and ends in the year. */
  private static final Pattern TRADITIONAL =
      Pattern.compile(
          PRIORITY
              + "(?:"
              + WEEKDAY
              + ")?(?<month>[A-Z][a-z]{2}) {1,2}(?<day>\\d{1,2}) (?:(?<year>\\d{4}) )?"
              + "(?<time>"
              + TIME
              + ")"
              + AFTER_SECONDS
              + ZONES
              + "(?: (?<lastYear>"
              + YEAR
              + ")(?<lastZones>(?: "
              + PLAIN_ZONE
              + "){0,2}))?"
              + DOUBTFUL);

  private static final Splitter WORDS = Splitter.on(' ').omitEmptyStrings();

  /** A time of day that is no part of an address, or a Unix time that is no part of a name. */
  private static final Pattern ANY_TIME =
      Pattern.compile(
          "(?:(?<![\\p{XDigit}:])|(?<=/\\d{4}:))\\d\\d?:\\d\\d:\\d\\d(?!:[\\p{XDigit}:])"
              + "|(?:^"
              + PRIORITY
              + "\\[?|\": ?\"?)1\\d{9}|\\b1\\d{9}\\.\\d");

  /** A header ends at the firewall's tag. In RFC 5424, a dash says that there is no time. */
  private static final Pattern HEADER =
      Pattern.compile(
          "(?!\\{|<\\d{1,3}>1 - )"
              + PRIORITY
              + "(.{0,300}?)(?:\\b(?:kernel|klogd|ulogd2?|filterlog)[:\\[]|%[A-Z]{3,4}-|\\bfirewall,)");

  /** The words of a header that are no time: names, addresses, an uptime and Cisco's counter. */
  private static final Pattern TIMELESS =
      Pattern.compile(
          "(?<!\\S)(?:(?:\\[|\\(\"?|\\d{12},)?\\d*+[A-Za-z]\\S*+|[\\d._-]++[A-Za-z][\\w.-]*+:?"
              + "|\\d++:|(?:\\d{1,3}-){3}\\d{1,3})(?!\\S)"
              + "|(?:\\d{1,3}\\.){3}\\d{1,3}(?::\\d++)?|\\S*::\\S*+|(?:\\p{XDigit}++:){5}\\S++"
              + "|\\[ *+\\d++\\.\\d++(?: < *+\\d++\\.\\d++>)?]");

  private static final Pattern ONLY_A_HOST = Pattern.compile(" *+[\\w.-]++ ?:? *+" + LEVEL + " *+");
  private static final Pattern TWO_NUMBERS = Pattern.compile("\\d\\D++\\d");

  /** A line that is sent at once is no further than this from the time that it states. */
  private static final long PROMPT_MILLIS = 60_000;

  private static final List<String> MONTHS =
      List.of("Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec");

  /** How many years are searched for a date. It is enough to find any 29 February. */
  private static final int YEARS_BACK = 8;

  private final LineOptions options;
  private final LocalTimes localTimes;

  /** Makes a reader for the lines of one log. */
  SyslogTime(LineOptions options) {
    this.options = options;
    localTimes = new LocalTimes(options);
  }

  /**
   * @param message where the header ends. A duration or a number after that is no time
   */
  long millis(String line, int message, ParsedRecord parsed) {
    Matcher iso = ISO.matcher(line);
    if (iso.lookingAt()) {
      String offset = iso.group("offset");
      if (offset != null) {
        return ofField(iso.group("time").replace(',', '.') + offset, null, parsed);
      }
      String time = in24Hours(iso, "2000-01-01T".length(), parsed);
      return TimeValues.millis(time.replace(',', '.'), local -> place(local, iso, "", parsed));
    }
    Matcher traditional = TRADITIONAL.matcher(line);
    if (!traditional.lookingAt()) {
      if (options.live()) {
        return ofOtherHeader(line, message, parsed);
      }
      throw new MalformedException(DropReason.MISSING_FIELD, "the line does not start with a time");
    }
    String year = traditional.group(traditional.group("year") == null ? "lastYear" : "year");
    try {
      int month = MONTHS.indexOf(traditional.group("month")) + 1;
      MonthDay day = MonthDay.of(month, Integer.parseInt(traditional.group("day")));
      LocalTime time = timeOfDay(in24Hours(traditional, 0, parsed));
      return place(
          year == null ? inLatestYear(day, time) : day.atYear(Integer.parseInt(year)).atTime(time),
          traditional,
          nullToEmpty(traditional.group("lastZones")),
          parsed);
    } catch (DateTimeException e) {
      throw new MalformedException(
          DropReason.BAD_VALUE, "'" + traditional.group() + "' is no time");
    }
  }

  /** Places a time in the zone that its header states. An offset outweighs a name. */
  private long place(LocalDateTime local, Matcher header, String lastZones, ParsedRecord parsed) {
    List<String> zones =
        WORDS.splitToList(
            nullToEmpty(header.group("attached")) + header.group("zones") + lastZones);
    ZoneId given = options.clock().getZone();
    ZoneId offset = null;
    for (String zone : zones) {
      if (zone.equals("Z") || !Ascii.isUpperCase(zone.charAt(0))) {
        ZoneId stated = ZoneNames.zone(zone, local, given);
        if (offset == null) {
          offset = stated;
        } else if (!offset.equals(stated)) {
          parsed.doubt(HoldCause.UNKNOWN_TIME, "");
        }
      }
    }
    if (offset != null) {
      return localTimes.millis(local.atZone(offset), parsed);
    }
    if (header.group("unread") != null) {
      parsed.doubt(HoldCause.UNKNOWN_TIME, "");
    }
    if (!zones.isEmpty()) {
      return inNamedZone(local, zones.getFirst(), parsed);
    }
    String word = doubtfulWord(header);
    if (word == null) {
      long millis = inZone(local, null, parsed);
      doubtLoneWord(header, local, millis, parsed);
      return millis;
    }
    if (isAHalf(word)) {
      return inZone(local, null, parsed);
    }
    if (ZoneNames.fits(word, local, given)) {
      return localTimes.millis(local.atZone(given), parsed);
    }
    parsed.awaits(Setting.HEADER);
    return inZone(local, ZoneNames.hasAUsualMeaning(word) ? word : null, parsed);
  }

  private long inNamedZone(LocalDateTime local, String name, ParsedRecord parsed) {
    if (!ZoneNames.isUnknown(name)) {
      return inZone(local, name, parsed);
    }
    parsed.doubt(HoldCause.UNKNOWN_TIME, "");
    return inZone(local, null, parsed);
  }

  /**
   * The only word after a time is taken for the host, but a header may also lack its host. Hosts
   * with such names are as ordinary as such headers, so the line is stored with a doubt.
   */
  private void doubtLoneWord(
      Matcher header, LocalDateTime local, long millis, ParsedRecord parsed) {
    String word = wordAfterTime(header);
    if (word == null) {
      return;
    }
    boolean mayShift =
        isAHalf(word)
            ? !header.group("time").contains("T")
                && local.getHour() != inHalf(local.getHour(), word)
            : !ZoneNames.isUnknown(word) && !ZoneNames.fits(word, local, options.clock().getZone());
    if (mayShift) {
      long day = Duration.ofDays(1).toMillis();
      parsed.assume(
          new Gap(null, millis - day, millis + day, GapCause.ASSUMED_TIME, null), Setting.HEADER);
    }
  }

  private @Nullable String wordAfterTime(Matcher header) {
    return options.senders().header() == null ? header.group("word") : null;
  }

  /** Returns the word after a time, if it may be either part of that or the host's name. */
  private @Nullable String doubtfulWord(Matcher header) {
    String word = wordAfterTime(header);
    if (word == null) {
      return null;
    }
    if ((word.equals("AM") || word.equals("PM")) && !header.group("time").contains("T")) {
      return word;
    }
    String next = nullToEmpty(header.group("next")).strip();
    return next.isEmpty() || next.equals(word) || NetfilterPrefix.beginsAPrefix(next) ? null : word;
  }

  /** AM or PM comes before any zone, so after one it is the host's name. */
  private @Nullable String doubtfulHalf(Matcher header) {
    String word = doubtfulWord(header);
    return word != null
            && isAHalf(word)
            && header.group("attached") == null
            && header.start("zones") == header.end()
        ? word
        : null;
  }

  private static boolean isAHalf(String word) {
    return Ascii.equalsIgnoreCase(word, "AM") || Ascii.equalsIgnoreCase(word, "PM");
  }

  /**
   * @param at where the hour is in the header's time
   */
  private String in24Hours(Matcher header, int at, ParsedRecord parsed) {
    String time = header.group("time");
    boolean mayBeAHost = header.group("half") == null;
    String half = mayBeAHost ? doubtfulHalf(header) : header.group("half");
    int stated = Integer.parseInt(time, at, at + 2, 10);
    int hour = half == null ? stated : inHalf(stated, half);
    if (hour == stated) {
      return time;
    }
    if (mayBeAHost) {
      parsed.awaits(Setting.HEADER);
    }
    return time.substring(0, at) + hour / 10 + hour % 10 + time.substring(at + 2);
  }

  private static int inHalf(int hour, String half) {
    return hour == 0 || hour > 12
        ? hour
        : hour % 12 + (Ascii.toUpperCase(half).contains("P") ? 12 : 0);
  }

  /**
   * The reading of a time in an unknown form is a guess, so the line's delivery must confirm it.
   */
  private long ofOtherHeader(String line, int message, ParsedRecord parsed) {
    String header = line.startsWith("{") ? line : TimeSpellings.usual(line.substring(0, message));
    long delivered = ofUndatedLine(parsed);
    if (!ANY_TIME.matcher(header).find() && !hasUnexplainedNumbers(line, message)) {
      return delivered;
    }
    OptionalLong stated = new StatedTimes(options).of(header.replaceFirst(PRIORITY, ""));
    if (stated.isPresent() && Math.abs(stated.getAsLong() - delivered) <= PROMPT_MILLIS) {
      return delivered;
    }
    parsed.doubt(HoldCause.UNKNOWN_TIME, "");
    return stated.orElse(delivered);
  }

  /** The forms of a time cannot all be listed, but the other parts of a header can. */
  private static boolean hasUnexplainedNumbers(String line, int message) {
    Matcher header = HEADER.matcher(line);
    return header.lookingAt()
        && header.end(1) <= message
        && !ONLY_A_HOST.matcher(header.group(1)).matches()
        && TWO_NUMBERS.matcher(TIMELESS.matcher(header.group(1)).replaceAll(" ")).find();
  }

  private long ofUndatedLine(ParsedRecord parsed) {
    Supplier<OptionalLong> wrapper = options.wrapperTime();
    if (wrapper != null) {
      OptionalLong stated = wrapper.get();
      if (stated.isPresent()) {
        return stated.getAsLong();
      }
      parsed.doubt(HoldCause.UNKNOWN_TIME, "");
    }
    return options.clock().millis();
  }

  /** The general parser is slow, and only a fraction needs it. */
  private static LocalTime timeOfDay(String text) {
    return text.contains(".")
        ? LocalTime.parse(text)
        : LocalTime.of(
            Integer.parseInt(text, 0, 2, 10),
            Integer.parseInt(text, 3, 5, 10),
            Integer.parseInt(text, 6, 8, 10));
  }

  /** Returns where the time that begins a line ends, with its year and zone; or else 0. */
  static int end(String line) {
    Matcher iso = ISO.matcher(line);
    if (iso.lookingAt()) {
      return iso.end();
    }
    Matcher traditional = TRADITIONAL.matcher(line);
    return traditional.lookingAt() ? traditional.end() : 0;
  }

  /** Reads a time that has a field of its own, in the zone that the record states, if any. */
  long ofField(String text, @Nullable String zone, ParsedRecord parsed) {
    return TimeValues.millis(text, local -> inZone(local, zone, parsed));
  }

  /**
   * Places a time without a year in the latest year that fits. A day of slack keeps a sender whose
   * clock or zone is ahead from landing in last year.
   */
  private LocalDateTime inLatestYear(MonthDay day, LocalTime time) {
    LocalDateTime latest = LocalDateTime.now(options.clock()).plusDays(1);
    for (int year = latest.getYear(); year >= latest.getYear() - YEARS_BACK; year--) {
      LocalDateTime candidate = day.atYear(year).atTime(time);
      if (day.isValidYear(year) && !candidate.isAfter(latest)) {
        return candidate;
      }
    }
    throw new DateTimeException("no such day");
  }

  private long inZone(LocalDateTime local, @Nullable String stated, ParsedRecord parsed) {
    ZoneId given = options.clock().getZone();
    return stated == null
        ? LocalTimes.checkZone(localTimes.millis(local.atZone(given), parsed), options, parsed)
        : localTimes.millis(local.atZone(ZoneNames.zone(stated, local, given)), parsed);
  }
}
