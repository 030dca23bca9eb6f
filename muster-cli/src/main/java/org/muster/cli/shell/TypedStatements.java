package org.muster.cli.shell;

import java.util.ArrayList;
import java.util.List;
import org.muster.sql.syntax.Lexeme;

/**
 * Typed text, cut at the semicolons that are outside quotes and comments.
 *
 * @param rest what follows the last one; empty if that is only space and comments
 */
record TypedStatements(List<String> complete, String rest) {
  static TypedStatements of(String text) {
    List<String> complete = new ArrayList<>();
    int start = 0;
    boolean blank = true;
    for (Lexeme piece : Lexeme.split(text)) {
      if (piece.in(text).equals(";")) {
        if (!blank) {
          complete.add(text.substring(start, piece.start()).strip());
        }
        start = piece.end();
        blank = true;
      } else if (piece.kind() != Lexeme.Kind.BLANK) {
        blank = false;
      }
    }
    return new TypedStatements(complete, blank ? "" : text.substring(start).strip());
  }
}
