package org.muster.ingest.progress;

import java.util.Optional;
import java.util.regex.Pattern;
import org.muster.core.schema.HostsFile;
import org.muster.ingest.MalformedException;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.Remark;

/**
 * Weighs a blocklist's entries against its lines of words. A server's error may come in a list's
 * place, and often names its client's address, which then reads as an entry.
 */
public final class ListWording {
  /** One address, and words that no tab, bare comma or remark's sign sets apart from it. */
  private static final Pattern SENTENCE =
      Pattern.compile(
          "[\\s\"']*+[\\p{XDigit}.:]++((?<=\\.\\d{1,3})/32|/128)?[^\\s#;/\\p{L}]*+ [^#;\t]*?[\\p{L}&&[^\\p{XDigit}to]]");

  private static final Pattern WORDS = Pattern.compile("\\p{L} +\\w");

  /** An error may name its client, its server, and proxies between them. */
  private static final int MOST_ADDRESSES_OF_AN_ERROR = 4;

  private final HostsFile hostsFile = new HostsFile();
  private long entries;
  private String firstEntry = "";
  private boolean hasWords;
  private long otherLines;
  private String firstOtherLine = "";
  private boolean isMarkup;
  private boolean mayLackEntries;
  private String line = "";
  private boolean lineIsAnEntry;

  public void begin(String text) {
    line = text;
    lineIsAnEntry = false;
  }

  /** Says that the present line gives a row. */
  public void entry() {
    if (!lineIsAnEntry) {
      firstEntry = ++entries == 1 ? line : firstEntry;
      hostsFile.add(line);
    }
    lineIsAnEntry = true;
  }

  /** Takes a last entry that may be cut. */
  public void held(Remark remark) {
    if (remark instanceof HeldRecord last) {
      begin(last.raw());
      entry();
    }
  }

  /** Says that the present line is malformed. */
  public void malformed(MalformedException problem) {
    if (!lineIsAnEntry && ++otherLines == 1) {
      firstOtherLine = line;
    }
    mayLackEntries |= !lineIsAnEntry || problem.mayLoseRecords();
    hasWords = hasWords || WORDS.matcher(line).find();
    isMarkup |= entries == 0 && line.stripLeading().startsWith("<");
  }

  /** Says why a file with this text must not take the place of its earlier version. */
  public Optional<String> doubt() {
    if (line.isBlank() && entries + otherLines == 0) {
      return Optional.of("is empty (to empty a list, leave a comment in it)");
    }
    boolean isPage = isMarkup || (hasWords && entries <= MOST_ADDRESSES_OF_AN_ERROR);
    if (isOneAddressAmidWords() || (isPage && isMostlyMalformed())) {
      return Optional.of("reads like a server's error (if it is a list, put its words after a #)");
    }
    return Optional.empty();
  }

  /** Is equal for two readings of one text. */
  String outline() {
    return entries + " " + otherLines + " " + firstEntry;
  }

  /** The first malformed line without an entry, such as a title; empty if there is none. */
  String firstOtherLine() {
    return firstOtherLine.strip();
  }

  boolean mayLackEntries() {
    return mayLackEntries;
  }

  public boolean hasEntries() {
    return entries > 0;
  }

  /** Says why this text is never taken for a list, whatever came before it. */
  public Optional<String> flaw() {
    if (hostsFile.isLikely()) {
      return Optional.of(HostsFile.FLAW);
    }
    return entries == 0 && otherLines > 0 ? Optional.of("is no blocklist") : Optional.empty();
  }

  public boolean isMostlyMalformed() {
    return otherLines > entries;
  }

  public boolean isOneAddressAmidWords() {
    return entries == 1 && isAmidWords();
  }

  /** Returns whether at most its one address amid words is in doubt. */
  public boolean mayBeAShortList() {
    return hasEntries() && !isMarkup && !isMostlyMalformed();
  }

  /** Returns whether the next version of such a list may well read like an error. */
  boolean isInformal() {
    return entries == 0 || (entries <= MOST_ADDRESSES_OF_AN_ERROR && isAmidWords());
  }

  private boolean isAmidWords() {
    return SENTENCE.matcher(firstEntry).lookingAt() || otherLines > 0;
  }
}
