package org.muster.ingest.lines;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.files.TextInput;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.Cells;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.progress.FileRecord;
import org.muster.ingest.progress.RecordDraft;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;

/** Plain lists of addresses and networks, netsets, and DROP lists as text or as JSON lines. */
public final class BlocklistParser extends LineParser {
  private static final CharMatcher QUOTES = CharMatcher.anyOf("\"'\u201c\u201d\u2018\u2019");

  /** A table's header, whose first column says that it has the entries, or DShield's. */
  private static final Pattern HEADER =
      Pattern.compile(
          "(?i)(?:ip|ip[ _-]?address|address|network|cidr|prefix|subnet)(?:e?s)?(?:\\h*+[,\t][\\p{L}\\h,_-]*+)?"
              + "|start\\h++end\\h++net(?:block|mask)[\\p{L}\\h]*+");

  /** A header's second column, whose numbers would pass for counts. */
  private static final Pattern COLUMN_OF_LENGTHS =
      Pattern.compile(
          "(?i)[^,;\t]++[,;\t]\\h*+(?:prefix|(?:prefix|mask)?[ _-]?(?:len|length|bits))\\h*+(?:[,;\t].*+)?");

  /** A header that leaves open what a number in the second column means. */
  private static final Pattern SECOND_MAY_BE_LENGTHS =
      Pattern.compile(
          "(?i)[^,;\t]++(?:[,;\t]\\h*+(?:cidr|subnet|(?:net)?mask)?\\h*+(?:[,;\t].*+)?)?");

  /** An address, and a column whose number may be a count or a prefix length. */
  private static final Pattern NUMBERED =
      Pattern.compile("(?<address>[\\p{XDigit}.:]++)[\\h,]++(?<number>\\d{1,3}+)(?:[\\h,].*+)?");

  /** Any signs but those of a length, a column or a remark, or a word for a range. */
  private static final String JOINT =
      "\\h*+(?:[^\\p{L}\\d\\h/,|#(\\[]++|(?i:to|through|thru|until))\\h*+";

  /** An entry, and what may be the last numbers of a range's end, unlike a date or a time. */
  private static final Pattern SHORT_RANGE =
      Pattern.compile(
          ("(?:[\\d.]++(?:%1$s|/\\d++%1$s(?=\\d++[./]))\\.?\\d{1,3}+(?:\\.\\d{1,3}+){0,2}+"
                  + "|\\p{XDigit}*+:[\\p{XDigit}:]++(?:\\.\\d++){0,3}+%1$s:{0,2}+\\p{XDigit}{1,4}+(?::\\p{XDigit}{1,4}+){0,6}+)"
                  + "(?:/\\d++)?+(?![-.:/]*+[\\p{L}\\d])")
              .formatted(JOINT));

  /** An entry, a word, and what may be another address in the same column. */
  private static final Pattern JOINED_BY_A_WORD =
      Pattern.compile("[^\\s,#]++ ++\\p{L}++:?+[ =]++(?<address>[\\p{XDigit}.:]*\\p{XDigit})");

  /** An address whose prefix length stands in brackets, or in the next column. */
  private static final Pattern LENGTH_APART =
      Pattern.compile("[\\p{XDigit}.:]++\\h*+[^\\p{L}\\d#/]++/\\h*+\\d{1,3}+(?![./]?\\w)");

  /** An address, and later a mask or length that is called so and covers more. */
  private static final Pattern NAMED_MASK =
      Pattern.compile(
          "(?i)[\\p{XDigit}.:]++[^#/\\d]*?(?:mask|prefix)(?:[ _-]?len(?:gth)?)?[\\h:=/]++(?!255\\.255\\.255\\.255)\\d");

  private static final CharMatcher COMMENT = CharMatcher.anyOf("#;");

  /** A semicolon that parts a spreadsheet's cells, so that the address after it is no remark. */
  private static final Pattern BEFORE_AN_ADDRESS =
      Pattern.compile(
          "(?<=\\S);(?=\\h*+\"?(?:(?:\\d{1,3}+\\.){3}|\\p{XDigit}{4}:)[\\p{XDigit}:/]++\"?(?:;|$))");

  private static final CharMatcher END_OF_NETWORK = CharMatcher.anyOf(" \t,");
  private static final Pattern TWO_ADDRESSES =
      Pattern.compile(
          "(?<first>[\\p{XDigit}.:]++)(?<joint>\\s*+(?:[-\u2013,/]|to|\\.\\.)?+\\s*+)"
              + "(?<second>[\\p{XDigit}.:]++)[\\s,]*+(?<third>\\d*+)");
  private static final Splitter WORDS =
      Splitter.onPattern("[^\\w.:/]++|\\.\\.|\\bto\\b").omitEmptyStrings();
  private static final Pattern SPACED_LENGTH = Pattern.compile("^([^\\s/]++)\\s*+/\\s*+(?=\\d)");

  /** A prefix length that can take one more digit. */
  private static final Pattern CUT_LENGTH =
      Pattern.compile("[^#;:/]*+/\\s*+[1-3]|[^#;/:]*+:[^#;/]*+/\\s*+(?:[1-9]|1[0-2])");

  /** An entry that ends in an address, or in a remark. */
  private static final Pattern OPEN_END =
      Pattern.compile("[\\s\uFEFF]*+\\p{XDigit}*+[.:](?:[^#;/]*+|[^#;]*+[#;].*+)(?<=\\S)");

  private static final int MAPPED_PREFIX_BITS = 96;

  private final String listName;

  /** Whether a header has said what the second column holds. */
  private volatile boolean secondColumnIsNamed;

  /** Makes a parser. The list's name becomes the reason of every entry that gives none. */
  public BlocklistParser(String listName) {
    this.listName = listName;
  }

  @Override
  void parse(String padded, ParsedRecord parsed) {
    String line = Cells.PADDING.trimFrom(padded);
    if (line.startsWith("{")) {
      parseJson(Fields.of(Fields.jsonObject(line)), parsed);
      return;
    }
    line = BEFORE_AN_ADDRESS.matcher(line).replaceAll(",");
    int comment = COMMENT.indexIn(line);
    String quoted = comment < 0 ? line : line.substring(0, comment);
    String entry = Cells.PADDING.trimFrom(QUOTES.removeFrom(quoted));
    if (END_OF_NETWORK.matchesAllOf(entry) || entry.startsWith("//")) {
      return;
    }
    if (HEADER.matcher(entry).matches() || Cells.declaredSeparator(line).isPresent()) {
      secondColumnIsNamed |=
          Cells.declaredSeparator(line).isEmpty()
              && !SECOND_MAY_BE_LENGTHS.matcher(QUOTES.removeFrom(line)).matches();
      if (COLUMN_OF_LENGTHS.matcher(QUOTES.removeFrom(line)).matches()) {
        throw new MalformedException(
            DropReason.BAD_SYNTAX,
            "a column of prefix lengths is not read; write each network as 192.0.2.0/24");
      }
      parsed.skipped();
    } else {
      List<IpNetwork> networks = networks(entry);
      String remark = comment < 0 ? "" : remark(line, comment);
      String reason = remark.isEmpty() ? listName : remark.replace(TextInput.UNREADABLE, '\uFFFD');
      networks.forEach(network -> list(network, reason, parsed));
      checkNamesNoMore(networks, QUOTES.removeFrom(line).replace(';', ','));
      if (remark.indexOf(TextInput.UNREADABLE) >= 0) {
        throw MalformedException.ofKeptRecord(
            DropReason.BAD_VALUE, "the entry was kept, but its remark is not in UTF-8");
      }
    }
  }

  /** The address itself is listed under either reading, so it is kept. */
  private void checkNamesNoMore(List<IpNetwork> kept, String columns) {
    if ((SHORT_RANGE.matcher(columns).lookingAt() && !isPair(TWO_ADDRESSES.matcher(columns)))
        || LENGTH_APART.matcher(columns).lookingAt()
        || NAMED_MASK.matcher(columns).lookingAt()
        || joinsAnother(kept, columns)) {
      throw new MalformedException(
          DropReason.AMBIGUOUS,
          "only the first entry was kept; write a range as 192.0.2.1 - 192.0.2.9, and a remark after a #");
    }
    Matcher numbered = NUMBERED.matcher(columns);
    if (secondColumnIsNamed || !numbered.matches()) {
      return;
    }
    IpAddress address = IpAddress.parse(numbered.group("address"));
    int number = Integer.parseInt(numbered.group("number"));
    if (number < address.width() && address.mask(number).equals(address)) {
      throw new MalformedException(
          DropReason.AMBIGUOUS,
          "kept as one address; if %d is a prefix length write %s/%d, and if not add a header such as ip,count"
              .formatted(number, address, number));
    }
  }

  private static boolean joinsAnother(List<IpNetwork> kept, String columns) {
    Matcher joined = JOINED_BY_A_WORD.matcher(columns);
    if (!joined.lookingAt() || !InetAddresses.isInetAddress(joined.group("address"))) {
      return false;
    }
    IpAddress other = IpAddress.parse(joined.group("address"));
    return kept.stream().noneMatch(own -> AddressRanges.isPartOf(other, own));
  }

  /**
   * Logs have ::ffff:192.0.2.1 in either form. But lists of bogons name that whole prefix, and mean
   * no IPv4 address by it.
   */
  private static void list(IpNetwork network, String reason, ParsedRecord parsed) {
    parsed.row(new BlockedNetwork(network, reason, null));
    int bits = network.bits() - MAPPED_PREFIX_BITS;
    if (bits > 0) {
      network
          .address()
          .otherForm()
          .ifPresent(
              ipv4 -> parsed.row(new BlockedNetwork(new IpNetwork(ipv4, bits), reason, null)));
    }
  }

  /** Returns the remark, without the quotes of a cell that holds it or the whole line. */
  private static String remark(String line, int comment) {
    String remark = Cells.PADDING.trimFrom(line.substring(comment + 1));
    boolean insideCell = CharMatcher.is('"').countIn(line.substring(0, comment)) % 2 == 1;
    return TabbedRecords.unquoted(insideCell && remark.endsWith("\"") ? '"' + remark : remark);
  }

  /** A list with zero bytes is refused before it is parsed. */
  @Override
  boolean mayHaveZeros(String line) {
    return false;
  }

  /** Its problem must not pass for a remark on the entry before it. */
  @Override
  void beginUnread(RecordSink sink) {
    sink.begin(() -> "");
  }

  @Override
  boolean mayBeCut(String line) {
    boolean openQuote = line.startsWith("\"") && line.lastIndexOf('"') == 0;
    return openQuote || CUT_LENGTH.matcher(line).matches();
  }

  /**
   * Many whole lists lack their last newline. So an address that could take another digit is left
   * to the sink, which knows the file's earlier versions. A cut remark does little harm.
   */
  @Override
  public void acceptUnterminated(String line, Supplier<String> place, RecordSink sink) {
    boolean open = OPEN_END.matcher(line).matches();
    var whole =
        new RecordDraft() {
          boolean isUnderstood = true;

          @Override
          public void malformed(String where, MalformedException problem) {
            isUnderstood = false;
          }
        };
    RecordDraft longer = new RecordDraft();
    if (open && COMMENT.matchesNoneOf(line)) {
      accept(line, place, whole);
      accept(line + "9", place, longer);
      accept(line + "0", place, longer);
    }
    FileRecord entry = whole.end(true);
    if (entry != null && whole.isUnderstood && longer.end(true) != null) {
      sink.remark(new HeldRecord(HoldCause.POSSIBLY_CUT, "", line, entry.rows()));
      return;
    }
    super.acceptUnterminated(line, place, sink);
    if (open) {
      sink.malformed(
          place.get(),
          MalformedException.ofKeptRecord(
              DropReason.AMBIGUOUS,
              "the last line has no end, and was read as it is; it may be cut"));
    }
  }

  /** Further columns, such as a count, are ignored. A second entry never is. */
  private static List<IpNetwork> networks(String entry) {
    Matcher pair = TWO_ADDRESSES.matcher(entry);
    if (isPair(pair)) {
      IpAddress first = IpAddress.parse(pair.group("first"));
      IpAddress second = IpAddress.parse(pair.group("second"));
      List<IpNetwork> networks =
          pair.group("joint").isBlank() || pair.group("joint").matches(".*[,/].*")
              ? List.of(AddressRanges.ofPair(first, second, pair.group("third")))
              : AddressRanges.between(first, second);
      checkStandAlone(networks, entry.substring(pair.end("second")));
      return networks;
    }
    String joined = SPACED_LENGTH.matcher(entry).replaceFirst("$1/");
    int end = END_OF_NETWORK.indexIn(joined);
    List<IpNetwork> networks =
        List.of(IpNetwork.parseMasking(end < 0 ? joined : joined.substring(0, end)));
    checkStandAlone(networks, end < 0 ? "" : joined.substring(end));
    return networks;
  }

  private static boolean isPair(Matcher pair) {
    return pair.lookingAt() && InetAddresses.isInetAddress(pair.group("second"));
  }

  /** The addresses that directly follow an entry must be its own, or its netmask. */
  private static void checkStandAlone(List<IpNetwork> networks, String rest) {
    if (WORDS
        .splitToStream(rest)
        .filter(word -> !word.equals("::"))
        .takeWhile(word -> InetAddresses.isInetAddress(word.replaceFirst("/.*", "")))
        .anyMatch(
            word ->
                word.contains("/")
                    ? networks.stream().noneMatch(own -> own.toString().equals(word))
                    : networks.stream()
                        .noneMatch(own -> AddressRanges.isPartOf(IpAddress.parse(word), own)))) {
      throw new MalformedException(
          DropReason.BAD_SYNTAX, "several networks on one line; give each a line of its own");
    }
  }

  private void parseJson(Fields fields, ParsedRecord parsed) {
    if (Objects.equals(fields.find("type"), "metadata")) {
      parsed.skipped();
    } else {
      String reason = Objects.requireNonNullElse(fields.find("sblid"), listName);
      list(IpNetwork.parseMasking(fields.text("cidr")), reason, parsed);
    }
  }
}
