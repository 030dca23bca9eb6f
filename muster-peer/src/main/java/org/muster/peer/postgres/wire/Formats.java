package org.muster.peer.postgres.wire;

import java.util.List;

/** Which values are binary and which are text. A single entry applies to all of them. */
public record Formats(List<Boolean> binary) {
  public static final Formats TEXT = new Formats(List.of());
  static final Formats BINARY = new Formats(List.of(true));

  public boolean isBinary(int index) {
    return binary.size() == 1 ? binary.getFirst() : index < binary.size() && binary.get(index);
  }
}
