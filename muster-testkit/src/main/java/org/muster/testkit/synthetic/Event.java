package org.muster.testkit.synthetic;

import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Direction;

/**
 * One synthetic row of {@code flows} or {@code firewall}. The object is reused for the next row, so
 * a visitor must copy what it wants to keep. Addresses are those of {@link Addresses}.
 */
public interface Event {
  /** Stands for NULL in a whole-number column. */
  int ABSENT = -1;

  int ICMP = 1;
  int TCP = 6;
  int UDP = 17;

  long millis();

  long source();

  long destination();

  int protocol();

  int sourcePort();

  int destinationPort();

  long bytes();

  long packets();

  int durationMillis();

  int tcpFlags();

  /** Null where the log does not say, and the site works it out from its networks. */
  @Nullable Direction direction();

  @Nullable Boolean reply();

  String action();

  @Nullable String rule();
}
