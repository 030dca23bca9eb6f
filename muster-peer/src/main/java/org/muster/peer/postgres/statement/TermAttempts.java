package org.muster.peer.postgres.statement;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The terms that the present request means to change, and has not changed yet. They are found in
 * its raw text, since the statement may be malformed, turned away or skipped.
 */
final class TermAttempts {
  private static final String GAP = "(?:\\s++|/\\*[^*]*+\\*/){1,9}+";
  private static final Pattern ATTEMPT =
      Pattern.compile(
          "\\b(?:(?:re)?set%1$s(?:(?:(?<local>local)|session)%1$s(?!=|to\\b))?|set_config\\s*+\\(\\s*+e?')(?<name>[\\w.\"-]{1,99})"
              .formatted(GAP),
          Pattern.CASE_INSENSITIVE);

  /** Whether each is only for the transaction. */
  private final Map<String, Boolean> pending = new TreeMap<>();

  void findIn(String text) {
    for (Matcher attempt = ATTEMPT.matcher(text); attempt.find(); ) {
      String name = Ascii.toLowerCase(CharMatcher.is('"').removeFrom(attempt.group("name")));
      boolean isLocal = attempt.group("local") != null;
      Settings.termMeantBy(name)
          .ifPresent(term -> pending.merge(term, isLocal, Boolean::logicalAnd));
    }
  }

  void succeeded(String name) {
    pending.remove(Ascii.toLowerCase(name));
  }

  /** If the request has failed, the client may yet believe that they were changed. */
  void endRequest(boolean hasFailed, Settings settings) {
    if (hasFailed) {
      pending.forEach(settings::doubt);
    }
    pending.clear();
  }
}
