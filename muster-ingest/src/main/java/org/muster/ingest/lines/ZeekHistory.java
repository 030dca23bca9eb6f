package org.muster.ingest.lines;

import com.google.common.base.Ascii;
import org.jspecify.annotations.Nullable;

/**
 * The TCP flags that each side of a connection sent, as far as Zeek's {@code history} shows them.
 * It has one letter for each kind of packet, in upper case for the originator. It does not record
 * PSH or URG, nor whether a FIN or an RST came with an ACK.
 */
record ZeekHistory(String letters) {
  private static final int FIN = 1;
  private static final int SYN = 2;
  private static final int RST = 4;
  private static final int ACK = 16;

  /**
   * Reads a connection's flags. Returns null if the log has neither a history nor a {@code
   * conn_state} that implies one.
   */
  static @Nullable ZeekHistory of(Fields fields) {
    String letters = fields.find("history");
    if (letters == null) {
      letters = impliedBy(String.valueOf(fields.find("conn_state")));
    }
    return letters == null ? null : new ZeekHistory(letters);
  }

  int originatorFlags() {
    return flags(true);
  }

  int responderFlags() {
    return flags(false);
  }

  private int flags(boolean ofOriginator) {
    int flags = 0;
    for (int index = 0; index < letters.length(); index++) {
      char letter = letters.charAt(index);
      if (Ascii.isUpperCase(letter) == ofOriginator) {
        flags |=
            switch (Ascii.toUpperCase(letter)) {
              case 'S', 'Q' -> SYN;
              case 'H' -> SYN | ACK;
              case 'A', 'D' -> ACK;
              case 'F' -> FIN;
              case 'R' -> RST;
              case 'I' -> FIN | RST;
              default -> 0;
            };
      }
    }
    return flags;
  }

  private static @Nullable String impliedBy(String state) {
    return switch (state) {
      case "S0" -> "S";
      case "REJ" -> "Sr";
      case "S1" -> "ShA";
      case "SF" -> "ShAFf";
      case "S2" -> "ShAF";
      case "S3" -> "ShAf";
      case "RSTO" -> "ShAR";
      case "RSTR" -> "ShAr";
      case "RSTOS0" -> "SR";
      case "RSTRH" -> "hr";
      case "SH" -> "SF";
      case "SHR" -> "hf";
      default -> null;
    };
  }
}
