package org.muster.core.lists;

import static org.muster.core.lists.ListShape.COLUMNS;
import static org.muster.core.lists.ListShape.FOOTER;
import static org.muster.core.lists.ListShape.INFORMAL;
import static org.muster.core.lists.ListShape.LAST_NEWLINE;
import static org.muster.core.lists.ListShape.MARKUP;
import static org.muster.core.lists.ListShape.WORDS;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Is shown a list's lines by its reader, and says whether the text may replace the last version. A
 * server's error may come in a list's place, and often names addresses, which then read as entries.
 * Each objection follows the text's name, as in "the reply is empty".
 */
public class ListSurvey {
  /** An address, and words that no tab, bare comma or remark's sign sets apart from it. */
  private static final Pattern WORDS_AFTER =
      Pattern.compile(
          "[\\s\"']*+[\\p{XDigit}.:]++((?<=\\.\\d{1,3})/32|/128)?[^\\s#;/\\p{L}]*+ [^#;\t]*?[\\p{L}&&[^\\p{XDigit}to]]");

  /** Words, and an address in the same column. */
  private static final Pattern WORDS_BEFORE =
      Pattern.compile(
          "(?!\\{\"cidr\"|[\\s\"']*+(?:\\d++\\.\\d|\\p{XDigit}*+:\\p{XDigit}*+:|\\w++\\W?://))[^#;,|\t]*?\\p{L}[^#;,|\t]*? "
              + "[^\\s#;,|]*?(?:\\d\\.\\d++\\.\\d++\\.\\d|::|(?:\\p{XDigit}++:){4})");

  private static final Pattern HAS_COLUMNS = Pattern.compile("\\s*+[^#;,\t]*+[,\t]");
  private static final Pattern RUNNING_WORDS = Pattern.compile("\\p{L}:? +\\w");

  /** A comment, markup or words. A row without an address, or an empty one, is last by chance. */
  private static final Pattern CLOSING_LINE =
      Pattern.compile("(?:[#<{]|//|;\\s*+[^;]).*|[^.,;\"\t]++\\.*");

  /** An error may name its client, its server, and proxies between them. */
  private static final int MOST_ADDRESSES_OF_AN_ERROR = 4;

  /** A shorter list is halved by one edit, which says nothing. */
  private static final int FEWEST_TO_BE_CUT = 10;

  private static final String LIKE_AN_ERROR =
      "reads like a server's error, with few addresses amid words (if it is a list, put its words after a #)";

  private final HostsFile hostsFile = new HostsFile();
  private long entries;
  private long inProse;
  private long amidWords;
  private long otherLines;
  private long linesOfWords;
  private String title = "";
  private boolean hasColumns;
  private boolean beginsWithAnEntry;

  /** The words before the first address in prose, and how many lines begin so, as rules do. */
  private String lead = "";

  private long withThatLead;
  private boolean isMarkup;
  private boolean endsInNewline = true;
  private String line = "";
  private boolean lineIsAnEntry;

  /** Takes each line, and may take a bare comma for a row whose columns a header has named. */
  public void begin(String text) {
    line = text;
    lineIsAnEntry = false;
  }

  /** Says that the present line gives a row. */
  public void entry() {
    if (lineIsAnEntry) {
      return;
    }
    lineIsAnEntry = true;
    entries++;
    beginsWithAnEntry |= otherLines == 0;
    hostsFile.add(line);
    hasColumns = hasColumns || HAS_COLUMNS.matcher(line).lookingAt();
    if (line.indexOf(' ') >= 0) {
      String opening = Ascii.truncate(line, 200, "");
      boolean follows = WORDS_BEFORE.matcher(opening).lookingAt();
      if (follows) {
        String words =
            opening.substring(0, Math.max(0, CharMatcher.anyOf("0123456789:").indexIn(opening)));
        lead = ++inProse == 1 ? words : lead;
        withThatLead += words.equals(lead) ? 1 : 0;
      }
      amidWords += follows || WORDS_AFTER.matcher(opening).lookingAt() ? 1 : 0;
    }
  }

  /** Says that the present line is not understood. Returns false if it has given a row anyway. */
  public boolean noEntry() {
    if (lineIsAnEntry) {
      return false;
    }
    title = ++otherLines == 1 ? line.strip() : title;
    linesOfWords += RUNNING_WORDS.matcher(line).find() ? 1 : 0;
    isMarkup |= entries == 0 && line.stripLeading().startsWith("<");
    return true;
  }

  /** Says that the last line has no newline. */
  public void unterminated() {
    endsInNewline = false;
  }

  public boolean hasEntries() {
    return entries > 0;
  }

  public ListShape shape() {
    boolean isShort = entries <= MOST_ADDRESSES_OF_AN_ERROR;
    return new ListShape(
        entries,
        inProse,
        otherLines,
        title().hashCode(),
        (amidWords + linesOfWords > 0 ? WORDS : 0)
            + (hasColumns ? COLUMNS : 0)
            + (isMarkup ? MARKUP : 0)
            + (endsInNewline ? LAST_NEWLINE : 0)
            + (entries > 0 && !lineIsAnEntry && CLOSING_LINE.matcher(line.strip()).matches()
                ? FOOTER
                : 0)
            + (entries == 0 || (isShort && amidWords + otherLines > 0) ? INFORMAL : 0));
  }

  /** Says why this text is never taken for a list, whatever came before it. */
  private Optional<String> flaw() {
    if (hostsFile.isLikely()) {
      return Optional.of(HostsFile.FLAW);
    }
    return entries == 0 && otherLines > 0 ? Optional.of("is no blocklist") : Optional.empty();
  }

  /** Says why a file, which may be edited by hand, must not replace its last version. */
  public Optional<String> objectionToFile(@Nullable ListShape last) {
    if (flaw().isPresent() || last == null || last.equals(shape())) {
      return flaw();
    } else if (line.isBlank() && entries + otherLines == 0) {
      return Optional.of("is empty (to empty a list, leave a comment in it)");
    }
    boolean isAsBefore =
        last.has(INFORMAL) && otherLines <= entries && (title.isEmpty() || hasTitleOf(last));
    return readsLikeAnError() && !isAsBefore ? Optional.of(LIKE_AN_ERROR) : unlike(last);
  }

  /**
   * Says why a feed's reply must not replace its last version. A program writes it, so it is held
   * closer to that version than a file is.
   *
   * @param wasListed whether that version had this one's last entry, as it has if it has shrunk
   * @param announcesItsEnd otherwise a broken connection looks like the reply's end
   */
  Optional<String> objectionToFeed(
      @Nullable ListShape last, boolean wasListed, boolean announcesItsEnd) {
    if (entries == 0 && (last != null || otherLines > 0)) {
      return Optional.of("has no entries");
    } else if (flaw().isPresent()) {
      return flaw();
    }
    // A first version may well be one address and a name, which no server says.
    boolean isAsBefore =
        last == null
            ? beginsWithAnEntry && amidWords + linesOfWords == 0
            : (wasListed && last.has(WORDS)) || hasTitleOf(last);
    boolean hasDwindled =
        last != null
            && shape().isUnderHalfOf(last)
            && entries <= MOST_ADDRESSES_OF_AN_ERROR
            && amidWords + linesOfWords > 0;
    if ((readsLikeAnError() || hasDwindled || isMarkup) && !isAsBefore) {
      return Optional.of(LIKE_AN_ERROR);
    } else if (last == null) {
      return Optional.empty();
    }
    return shape().hasLost(LAST_NEWLINE, last) && (entries <= last.entries() || !announcesItsEnd)
        ? Optional.of("breaks off inside a line (if it is whole, end it with a newline)")
        : unlike(last);
  }

  /**
   * Estimates the shape of a last version of which little but the size is known. It had this one's
   * form, unless this is as short as an error.
   *
   * @param counts what else is known of it
   */
  public ListShape guessFormer(ListShape counts, double timesAsLong, boolean endedInNewline) {
    long former = Math.max(counts.entries(), (long) (entries * timesAsLong));
    int form = entries <= MOST_ADDRESSES_OF_AN_ERROR ? 0 : counts.traits();
    return new ListShape(
        former, former, counts.otherLines(), 0, form | (endedInNewline ? LAST_NEWLINE : 0));
  }

  /** Whether this may be the beginning of a version that is still being written. */
  boolean mayBeUnfinished(ListShape last) {
    ListShape next = shape();
    return next.hasLost(LAST_NEWLINE, last)
        || (last.entries() >= FEWEST_TO_BE_CUT
            && (next.isUnderHalfOf(last) || next.hasLost(FOOTER, last)));
  }

  /** A list may shrink to any size, but not change its form as it does. */
  private Optional<String> unlike(ListShape last) {
    ListShape next = shape();
    if (next.isLessSoundThan(last)) {
      return Optional.of("has mostly lines that are no entries, unlike the last version");
    } else if (entries == 0 || !next.isUnderHalfOf(last)) {
      return Optional.empty();
    } else if (next.hasGained(WORDS, last) || next.hasGained(COLUMNS, last)) {
      return Optional.of(LIKE_AN_ERROR);
    }
    return last.entries() >= FEWEST_TO_BE_CUT
            && (next.hasLost(LAST_NEWLINE, last) || next.hasLost(FOOTER, last))
        ? Optional.of(
            "breaks off: it has under half of the entries, and lacks the last version's final newline or closing line")
        : Optional.empty();
  }

  private boolean hasTitleOf(ListShape last) {
    return !title().isEmpty() && title().hashCode() == last.title();
  }

  private String title() {
    return title.isEmpty() ? lead : title;
  }

  private boolean readsLikeAnError() {
    boolean isShort = entries <= MOST_ADDRESSES_OF_AN_ERROR;
    boolean isPage = isMarkup || (amidWords + linesOfWords > 0 && isShort);
    return (entries == 1 && amidWords + otherLines > 0)
        || (isPage && otherLines > entries)
        || (inProse > 0
            && amidWords == entries
            && ((isShort && withThatLead < entries) || linesOfWords >= entries));
  }
}
