package org.muster.cli.shell;

import org.jline.reader.EOFError;
import org.jline.reader.ParsedLine;
import org.jline.reader.impl.DefaultParser;

/** Tells the line editor where words end, and whether Enter should run the text or add a line. */
final class SqlParser extends DefaultParser {
  SqlParser() {
    setEscapeChars(new char[0]);
    setQuoteChars(new char[0]);
  }

  @Override
  public boolean isDelimiterChar(CharSequence buffer, int position) {
    char character = buffer.charAt(position);
    return !Character.isLetterOrDigit(character) && "_\\?".indexOf(character) < 0;
  }

  @Override
  public ParsedLine parse(String line, int cursor, ParseContext context) {
    if (context == ParseContext.ACCEPT_LINE
        && Command.find(line).isEmpty()
        && !TypedStatements.of(line).rest().isEmpty()) {
      throw new EOFError(-1, -1, "A statement ends with a semicolon", ";");
    }
    return super.parse(line, cursor, context);
  }
}
