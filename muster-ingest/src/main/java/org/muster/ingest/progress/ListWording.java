package org.muster.ingest.progress;

import java.util.Optional;
import java.util.regex.Pattern;
import org.muster.store.HeldRecord;
import org.muster.store.Remark;

/**
 * Weighs a blocklist's entries against its lines of words. A server's error may come in a list's
 * place, and often names its client's address, which then reads as an entry.
 */
public final class ListWording {
  /** One address, and words that no tab, bare comma or remark's sign sets apart from it. */
  private static final Pattern SENTENCE =
      Pattern.compile(
          "[\\s\"']*+[\\p{XDigit}.:]++[^\\s#;/\\p{L}]*+ [^#;\t]*?[\\p{L}&&[^\\p{XDigit}to]]");

  private long entries;
  private boolean firstIsASentence;
  private long otherLines;
  private boolean isMarkup;
  private String line = "";
  private boolean lineIsAnEntry;

  public void begin(String text) {
    line = text;
    lineIsAnEntry = false;
  }

  /** Says that the present line gives a row. */
  public void entry() {
    if (!lineIsAnEntry && ++entries == 1) {
      firstIsASentence = SENTENCE.matcher(line).lookingAt();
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
  public void malformed() {
    otherLines += lineIsAnEntry ? 0 : 1;
    isMarkup |= entries == 0 && line.stripLeading().startsWith("<");
  }

  /** Says why a file with this text must not take the place of its earlier version. */
  public Optional<String> doubt() {
    if (line.isBlank() && entries + otherLines == 0) {
      return Optional.of("is empty (to empty a list, leave a comment in it)");
    }
    if (isOneAddressAmidWords() || (isMarkup && isMostlyMalformed())) {
      return Optional.of("reads like a server's error (if it is a list, put its words after a #)");
    }
    return Optional.empty();
  }

  public boolean hasEntries() {
    return entries > 0;
  }

  public boolean isAllMalformed() {
    return entries == 0 && otherLines > 0;
  }

  public boolean isMostlyMalformed() {
    return otherLines > entries;
  }

  public boolean isOneAddressAmidWords() {
    return entries == 1 && (firstIsASentence || otherLines > 0);
  }
}
