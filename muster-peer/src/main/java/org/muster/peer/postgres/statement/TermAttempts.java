package org.muster.peer.postgres.statement;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.sql.syntax.Lexeme;

/**
 * The terms that the present request means to change, and has not changed yet. They are found in
 * its text, since the statement may be malformed, turned away or skipped.
 */
final class TermAttempts {
  private static final Pattern ANY_ATTEMPT =
      Pattern.compile("set|muster\\.", Pattern.CASE_INSENSITIVE);
  private static final String BY_SET =
      "\\b(?:(?:re)?sett?\\s++(?:(?:(?<local>local)|session|global)\\s++(?!=|to\\b|on\\b))?|set_config\\s*+\\(\\s*+)";

  /** A statement that names a term at once, and is none that could only read it. */
  private static final String BY_ANOTHER_VERB =
      "(?:^|;)\\s*+(?!(?:(?:re)?set|show|select)\\b)(?:[^\\s;]{1,20}+\\s++){0,2}?[\"`/]?(?=muster\\.)";

  private static final Pattern ATTEMPT =
      Pattern.compile(
          "(?:" + BY_SET + "|" + BY_ANOTHER_VERB + ")(?<name>[\\w.\"'`$-]{1,99})",
          Pattern.CASE_INSENSITIVE);
  private static final CharMatcher QUOTES = CharMatcher.anyOf("\"'`$");

  /** A term is in it once for each change that is still to come. */
  private final Multiset<String> pending = HashMultiset.create();

  private final Set<String> meantForSession = new HashSet<>();

  /** The same text may be given twice, as it is prepared and bound. */
  void findIn(String text) {
    if (!ANY_ATTEMPT.matcher(text).find()) {
      return;
    }
    Multiset<String> found = HashMultiset.create();
    for (Matcher attempt = ATTEMPT.matcher(withoutProse(text)); attempt.find(); ) {
      String name = Ascii.toLowerCase(QUOTES.removeFrom(attempt.group("name")));
      boolean isLocal = attempt.group("local") != null;
      Settings.termMeantBy(name)
          .ifPresent(
              term -> {
                found.add(term);
                if (!isLocal) {
                  meantForSession.add(term);
                }
              });
    }
    found.forEachEntry(
        (term, count) -> pending.setCount(term, Math.max(count, pending.count(term))));
  }

  /**
   * Drops the comments, and runs the words of each string together, so that it can name a term but
   * not set one. If a quote is left open, nobody can tell what was meant to be a string.
   */
  private static String withoutProse(String text) {
    StringBuilder kept = new StringBuilder();
    for (Iterator<Lexeme> pieces = Lexeme.iterate(text); pieces.hasNext(); ) {
      Lexeme piece = pieces.next();
      switch (piece.kind()) {
        case UNFINISHED -> {
          return text;
        }
        case BLANK -> kept.append(' ');
        case STRING, DOLLAR_STRING ->
            kept.append(CharMatcher.whitespace().removeFrom(piece.in(text)));
        default -> kept.append(text, piece.start(), piece.end());
      }
    }
    return kept.toString();
  }

  void succeeded(String name) {
    String term = Ascii.toLowerCase(name);
    pending.remove(term);
    if (!pending.contains(term)) {
      meantForSession.remove(term);
    }
  }

  /** If the request has failed, the client may yet believe that they were changed. */
  void endRequest(boolean hasFailed, Settings settings) {
    if (hasFailed) {
      pending.elementSet().forEach(term -> settings.doubt(term, !meantForSession.contains(term)));
    }
    pending.clear();
    meantForSession.clear();
  }
}
