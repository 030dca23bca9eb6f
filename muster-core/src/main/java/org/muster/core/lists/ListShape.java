package org.muster.core.lists;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.util.List;

/**
 * What is remembered of a list's text, to judge the next version by. It is stored.
 *
 * @param entries the lines that give an entry
 * @param inProse those of them whose address follows some words
 * @param otherLines those that are neither an entry, a header nor a comment
 * @param title a hash of the first of those, or of the words that the prose begins with, or 0
 * @param traits the sum of this class's constants that hold
 */
public record ListShape(long entries, long inProse, long otherLines, int title, int traits) {
  /** It has running words outside its comments and columns. */
  static final int WORDS = 1;

  static final int MARKUP = 2;
  static final int LAST_NEWLINE = 4;

  /** Something follows its last entry. */
  static final int FOOTER = 8;

  /** It is so short that its next version may well read like an error. */
  static final int INFORMAL = 16;

  static final int COLUMNS = 32;

  /** For a list that is known only by its counts, as those of release 0.4.0 are. */
  public static ListShape ofCounts(long entries, long otherLines, boolean endsInNewline) {
    return new ListShape(
        entries, entries, otherLines, 0, WORDS + COLUMNS + (endsInNewline ? LAST_NEWLINE : 0));
  }

  public static ListShape decode(String text) {
    List<Long> parts = Splitter.on(',').splitToStream(text).map(Long::valueOf).toList();
    return new ListShape(
        parts.get(0), parts.get(1), parts.get(2), parts.get(3).intValue(), parts.get(4).intValue());
  }

  public String encode() {
    return Joiner.on(',').join(entries, inProse, otherLines, title, traits);
  }

  boolean has(int trait) {
    return (traits & trait) != 0;
  }

  boolean hasLost(int trait, ListShape last) {
    return last.has(trait) && !has(trait);
  }

  boolean hasGained(int trait, ListShape last) {
    return has(trait) && !last.has(trait);
  }

  boolean isUnderHalfOf(ListShape last) {
    return 2 * entries < last.entries;
  }

  /** Whether its share of entries, or of those outside prose, is under half of the last one's. */
  boolean isLessSoundThan(ListShape last) {
    return entries > 0
        && (2 * share(entries) < last.share(last.entries)
            || 2 * share(entries - inProse) < last.share(last.entries - last.inProse));
  }

  private double share(long lines) {
    return (double) lines / Math.max(1, entries + otherLines);
  }
}
