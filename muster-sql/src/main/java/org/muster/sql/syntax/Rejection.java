package org.muster.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Why a statement cannot be planned, and where in its text. */
public final class Rejection extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final int NOWHERE = -1;

  private final int offset;

  /** For code that does not know the position. A caller that does adds it with {@link #at}. */
  public Rejection(String message) {
    this(message, NOWHERE);
  }

  Rejection(String message, int offset) {
    super(message, null, false, false);
    this.offset = offset;
  }

  /** This rejection, placed at the syntax unless it has a place already. */
  public Rejection at(Syntax syntax) {
    return offset == NOWHERE ? syntax.reject(String.valueOf(getMessage())) : this;
  }

  /** The part of the statement that comes before the place. The parser counts bytes. */
  public String textBefore(String sql) {
    byte[] bytes = sql.getBytes(UTF_8);
    return new String(bytes, 0, Math.clamp(offset, 0, bytes.length), UTF_8);
  }
}
