package org.muster.client.shell;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Typed text, cut at the semicolons that are outside quotes and comments.
 *
 * @param rest what follows the last one; empty if that is only space and comments
 */
record Statements(List<String> complete, String rest) {
  private static final Pattern PIECE =
      Pattern.compile(
          "(?<blank>--[^\\n]*|/\\*.*?\\*/|\\s+)|/\\*.*|'[^']*'?|\"[^\"]*\"?|.", Pattern.DOTALL);

  static Statements of(String text) {
    List<String> complete = new ArrayList<>();
    int start = 0;
    boolean blank = true;
    for (Matcher piece = PIECE.matcher(text); piece.find(); ) {
      if (piece.group().equals(";")) {
        if (!blank) {
          complete.add(text.substring(start, piece.start()).strip());
        }
        start = piece.end();
        blank = true;
      } else if (piece.group("blank") == null) {
        blank = false;
      }
    }
    return new Statements(complete, blank ? "" : text.substring(start).strip());
  }
}
