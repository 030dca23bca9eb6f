package org.muster.ingest.lines;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;

/**
 * Reads the lines of one file or stream, in order. The parser of a line log may serve several
 * threads, unless it {@link #readsHeaders}.
 */
public abstract class LineParser {
  private static final Pattern SYSLOG_TIME =
      Pattern.compile("(?:\\d{4}-\\d\\d-\\d\\dT|[A-Z][a-z]{2} [ \\d]\\d )\\d\\d:\\d\\d:\\d\\d");

  /** The structured data of RFC 5424, whose brackets look like those of a rule's prefix. */
  private static final Pattern STRUCTURED_DATA =
      Pattern.compile(
          "<\\d{1,3}>1 (?:\\S++ ){5}((?:\\[[^\\s=\\]]++(?: [^\\s=]++=\"(?:[^\"\\\\]++|\\\\.)*+\")++])++)");

  /** How rsyslog writes further copies of a message. */
  private static final Pattern REPEATS =
      Pattern.compile("message repeated (\\d{1,9}) times: \\[ ?");

  private static final CharMatcher CONTROL =
      CharMatcher.inRange('\1', '\b').or(CharMatcher.inRange('\16', '\37'));

  private SenderMemory memory = new SenderMemory();

  /** Has a new parser go on from what earlier ones have learned of the sender, and returns it. */
  public final LineParser knowing(SenderMemory learned) {
    memory = learned;
    return this;
  }

  final SenderMemory memory() {
    return memory;
  }

  /** Gives the sink the line's rows, or its problem. Never throws on account of the line. */
  public final void accept(String line, Supplier<String> place, RecordSink sink) {
    if (line.length() > LineReader.MAX_LINE_BYTES) {
      beginUnread(sink);
      sink.malformed(
          place.get(), new MalformedException(DropReason.TOO_LONG, "the line is longer than 1 MB"));
    } else if (!line.isBlank()) {

      // A file may begin with a byte order mark, and so may a message after its header (RFC 5424).
      String bare = line.replace("\uFEFF", "");
      sink.begin(() -> bare);
      String whole = withoutPiece(bare);
      if (whole.length() < bare.length()) {
        sink.malformed(place.get(), joined());
        sink.afterPiece(whole);
      }
      if (!whole.isBlank()) {
        String host = mark() == null ? "" : hostOf(whole);
        sink.writtenBy(host);
        ParsedRecord.parse(
            () -> bare,
            place,
            sink,
            parsed -> read(whole, new SenderMemory.Writer(sink.address(), host), parsed));
      }
    }
  }

  /**
   * A power cut or a full disk can end a log inside a line, and the next is then written on to it.
   * Returns that next line, or nothing if its start cannot be told. Any other line is returned as
   * it is.
   */
  private String withoutPiece(String line) {
    int zeros = mayHaveZeros(line) ? line.lastIndexOf("\0\0") : -1;
    if (zeros >= 0 && zeros + 2 < line.length()) {
      return line.substring(zeros + 2);
    }
    Pattern pattern = mark();
    Matcher mark = pattern == null ? null : pattern.matcher(line);
    if (mark == null || !findMark(mark, line, 0)) {
      return line;
    }
    int first = mark.start();
    int second = SyslogHeaders.before(line, mark.end());
    if (second > 0) {
      // What follows another program's tag may be a stranger's text, and so may a second mark.
      String piece = line.substring(0, Math.min(first, second + 1));
      return isForeign(piece) || mark.find() ? "" : line.substring(second);
    }
    String preamble = line.substring(0, first);
    if (!findMark(mark, line, mark.end())) {
      int other = SyslogHeaders.after(line, first);
      return other > 0
              && !SyslogTag.isQuotedByAProcess(preamble)
              && isCutBeforeAHeader(line.substring(0, other))
          ? ""
          : line;
    }
    if (SyslogTag.isQuotedByAProcess(preamble)) {
      return line;
    }
    Matcher time = SYSLOG_TIME.matcher(line).region(first, mark.start());
    boolean trusted = !quotesStrangers() && !isForeign(preamble);
    return trusted && time.find() && !mark.find() ? line.substring(time.start()) : "";
  }

  static MalformedException joined() {
    return new MalformedException(DropReason.TRUNCATED, "a line is cut, and joined to the next");
  }

  private static boolean isForeign(String start) {
    return SyslogTag.isQuotedByAProcess(start)
        || SyslogTag.isQuotedByAProgram(start)
        || SyslogTag.mayBeQuoted(start);
  }

  private void read(String line, SenderMemory.Writer writer, ParsedRecord parsed) {
    Pattern pattern = mark();
    if (pattern == null) {
      parse(line, parsed);
      return;
    }
    Matcher mark = pattern.matcher(line);
    // The notice has the firewall's tag, and quotes the start of its message.
    boolean isMessage = findMark(mark, line, 0) && !LossNotices.isOfSyslogNgsRepeats(line);
    int second = SyslogHeaders.next(line, 1, isMessage ? mark.end() : line.length());
    boolean mayBeJoined = second > 0 && !memory.relays.isRelayed(line, second, hashCode(), parsed);
    if (isMessage) {
      memory.noteLine(writer, true);
      unwrap(line, mark.end(), parsed);
    } else {
      readOther(line, writer, parsed);
    }
    if (isMessage && !parsed.hasRows() && isQuoted(line.substring(0, mark.start()))) {
      parsed.quoted();
    }
    // Such a line is not held, since the words after another program's tag may be a stranger's.
    if (mayBeJoined && isMessage && !parsed.hasRows() && isForeign(line.substring(0, second + 1))) {
      throw joined();
    }
  }

  /** Parses a line that lacks the mark of a firewall's message. */
  private void readOther(String line, SenderMemory.Writer writer, ParsedRecord parsed) {
    long repeats = LossNotices.repeatsIn(line);
    if (repeats > 0 && memory.mayRepeatAMessage(writer)) {
      throw new MalformedException(
          DropReason.AMBIGUOUS,
          "repeats without their text; have the daemon write each message",
          repeats);
    }
    if (isBinary(line)) {
      throw new MalformedException(
          DropReason.BAD_SYNTAX, "this is not text; have the sender not compress its messages");
    }
    memory.noteLine(writer, false);
    if (LossNotices.isOne(line)) {
      parsed.notCaptured();
    }
    if (repeats > 0) {
      parsed.skipped();
    } else {
      parse(line, parsed);
    }
  }

  /** Only a line that can be read is known to be no firewall's. A header says whose it is. */
  private static boolean isBinary(String line) {
    return line.indexOf('\uFFFD') >= 0
        && CONTROL.matchesAnyOf(line)
        && !SYSLOG_TIME.matcher(line).find();
  }

  /** Parses a line without what a syslog daemon has put round the firewall's message. */
  private void unwrap(String line, int markEnd, ParsedRecord parsed) {

    StringBuilder bare = new StringBuilder(line);
    int times = 1;
    Matcher data = STRUCTURED_DATA.matcher(line).region(0, markEnd);
    int message = data.lookingAt() ? data.end() : 0;
    int repeats = line.indexOf("message repeated ", message);
    Matcher wrapper = REPEATS.matcher(line).region(Math.max(0, repeats), line.length());
    if (repeats >= 0 && repeats <= markEnd && wrapper.lookingAt()) {
      if (!line.stripTrailing().endsWith("]")) {
        throw new MalformedException(DropReason.TRUNCATED, "a repeated message has no end");
      }
      times = Integer.parseInt(wrapper.group(1));
      bare.deleteCharAt(line.lastIndexOf(']')).delete(repeats, wrapper.end());
    }
    if (message > 0) {
      bare.replace(data.start(1), message, "-");
    }
    if (times > 0) {
      parsed.repeat(times);
      parse(bare.toString(), parsed);
    }
  }

  /** Returns what a message has just once; null if two joined lines cannot pass for one. */
  @Nullable Pattern mark() {
    return null;
  }

  /** Returns the host that wrote a line, or else nothing. */
  String hostOf(String line) {
    return SyslogHeaders.host(line);
  }

  /** Returns whether what comes before a message's mark makes it another program's words. */
  boolean isQuoted(String preamble) {
    return SyslogTag.isQuotedByAProcess(preamble);
  }

  /** Returns text that every mark begins with, which is far cheaper to seek than a pattern is. */
  String startOfMark() {
    return "";
  }

  /** Moves a matcher of the line to the next mark from this place. Returns whether there is one. */
  final boolean findMark(Matcher mark, String line, int from) {
    int earliest = line.indexOf(startOfMark(), from);
    return earliest >= 0 && mark.find(earliest);
  }

  /** Returns whether zeros in a line may be a power cut's, and not just undecodable bytes. */
  boolean mayHaveZeros(String line) {
    return true;
  }

  /** Returns whether a message can hold text that a stranger chose, which may look like a line. */
  boolean quotesStrangers() {
    return false;
  }

  /** Like {@link #accept}, for a last line without its newline, which may have been cut short. */
  public void acceptUnterminated(String line, Supplier<String> place, RecordSink sink) {
    if (line.isBlank() || line.length() > LineReader.MAX_LINE_BYTES || !mayBeCut(line)) {
      accept(line, place, sink);
    } else {
      beginUnread(sink);
      sink.malformed(
          place.get(),
          new MalformedException(DropReason.TRUNCATED, "the last line has no end, and may be cut"));
    }
  }

  /** Comes before the problem of a line that is not even parsed. */
  void beginUnread(RecordSink sink) {}

  /** Returns whether the line could be the start of a longer one that gives other rows. */
  boolean mayBeCut(String line) {
    return false;
  }

  /** Returns whether a message's start, which something like a header follows, is a piece. */
  boolean isCutBeforeAHeader(String start) {
    return mayBeCut(start);
  }

  /** Returns whether a line can change how the later ones are read. */
  public boolean readsHeaders() {
    return false;
  }

  /** The line that a new parser must see first, if it is to go on in the middle of the file. */
  public Optional<String> header() {
    return Optional.empty();
  }

  /** Returns, for each {@code column=field} of the map, whether a record has had the field. */
  public Map<String, Boolean> mappingMatches() {
    return Map.of();
  }

  /** Returns each {@code column=field} whose field no record so far has had. */
  public final List<String> unmatchedMappings() {
    return List.copyOf(Maps.filterValues(mappingMatches(), matched -> !matched).keySet());
  }

  /** Returns whether the last line left a record of several lines unfinished. */
  public boolean isInsideRecord() {
    return false;
  }

  /**
   * Parses one line. It must build all of the line's rows before it passes any on, so that a line
   * counts whole or not at all.
   */
  abstract void parse(String line, ParsedRecord parsed);
}
