package org.muster.peer.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import org.muster.peer.postgres.wire.SqlError.State;

/** Decodes a question's text. To replace a malformed byte would be to ask another question. */
public final class ClientText {
  private ClientText() {}

  public static String decode(byte[] bytes) throws SqlError {
    if (!Utf8.isWellFormed(bytes)) {
      throw new SqlError(State.INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\"")
          .withHint("This port reads only UTF-8, whatever client_encoding was asked for.");
    }
    return new String(bytes, UTF_8);
  }
}
