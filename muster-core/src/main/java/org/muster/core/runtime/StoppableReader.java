package org.muster.core.runtime;

import java.io.IOException;
import java.io.StringReader;

/** Reads a text for a parser that does not itself call {@link Interruption#check}. */
public final class StoppableReader extends StringReader {
  public StoppableReader(String text) {
    super(text);
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    Interruption.check();
    return super.read(into, offset, length);
  }
}
