package org.muster.cli.shell;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.muster.sql.syntax.Lexeme;

/**
 * Typed or pasted text, cut into statements and commands. A statement ends at a semicolon, and a
 * command runs from a backslash to the end of its line. Neither counts within quotes or comments.
 *
 * @param complete in the order in which they end, so a command comes before the statement around it
 * @param rest what follows the last one; empty if that is only space and comments
 */
record TypedStatements(List<String> complete, String rest) {
  static TypedStatements of(String text) {
    List<String> complete = new ArrayList<>();
    StringBuilder statement = new StringBuilder();
    boolean blank = true;
    String unread = text;
    for (Iterator<Lexeme> pieces = Lexeme.iterate(unread); pieces.hasNext(); ) {
      Lexeme piece = pieces.next();
      String found = piece.in(unread);
      if (found.equals(";")) {
        if (!blank) {
          complete.add(statement.toString().strip());
        }
        statement.setLength(0);
        blank = true;
      } else if (found.startsWith("\\")) {
        String command = unread.substring(piece.start()).lines().findFirst().orElseThrow();
        complete.add(command.strip());
        // A quote in the command's argument opens nothing.
        unread = unread.substring(piece.start() + command.length());
        pieces = Lexeme.iterate(unread);
      } else {
        statement.append(found);
        blank &= piece.kind() == Lexeme.Kind.BLANK;
      }
    }
    return new TypedStatements(complete, blank ? "" : statement.toString().strip());
  }
}
