package org.muster.testkit.synthetic;

import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Direction;

/**
 * A row of {@link OneWayTraffic}. It works out a column only when asked, since most readers want
 * two or three.
 */
final class OneWayEvent implements Event {
  static final int[] PORTS = {
    22, 22, 23, 25, 53, 80, 80, 123, 443, 443, 443, 445, 1433, 3389, 5900, 8080
  };

  private static final int[] TCP_FLAGS = {2, 2, 18, 27};
  private static final String[] ACTIONS = {
    "allow", "allow", "deny", "deny", "deny", "drop", "drop", "reject"
  };
  private static final @Nullable String[] RULES = {null, "default", "geo-block", "port-scan"};

  private final OneWayTraffic site;
  private long millis;
  private long sourceRoll;
  private long roll;

  OneWayEvent(OneWayTraffic site) {
    this.site = site;
  }

  void moveTo(long millis, long sourceRoll) {
    this.millis = millis;
    this.sourceRoll = sourceRoll;
    roll = Dice.roll(sourceRoll, 0);
  }

  @Override
  public long millis() {
    return millis;
  }

  @Override
  public long source() {
    return site.source(sourceRoll, millis);
  }

  @Override
  public long destination() {
    return site.ownHost(bits(0, 8), Addresses.isVersion6(source()));
  }

  @Override
  public int protocol() {
    int draw = bits(8, 4);
    return draw == 0 ? ICMP : draw < 4 ? UDP : TCP;
  }

  @Override
  public int sourcePort() {
    return protocol() == ICMP ? ABSENT : 32_768 + bits(12, 15);
  }

  @Override
  public int destinationPort() {
    return protocol() == ICMP ? ABSENT : PORTS[bits(27, 4)];
  }

  /** Heavy-tailed: each doubling is half as likely, up to some hundred megabytes. */
  @Override
  public long bytes() {
    return (long) (40 + bits(31, 8)) << Integer.numberOfTrailingZeros(bits(39, 20) | 1 << 20);
  }

  @Override
  public long packets() {
    return 1 + bytes() / 1400;
  }

  @Override
  public int durationMillis() {
    return bits(59, 3) == 0 ? ABSENT : (int) (Dice.roll(roll, 0) >>> 50) * (bits(59, 3) / 2);
  }

  @Override
  public int tcpFlags() {
    return protocol() == TCP ? TCP_FLAGS[bits(62, 2)] : ABSENT;
  }

  @Override
  public String action() {
    return ACTIONS[bits(59, 3)];
  }

  @Override
  public @Nullable String rule() {
    return RULES[bits(62, 2)];
  }

  @Override
  public @Nullable Direction direction() {
    return null;
  }

  @Override
  public @Nullable Boolean reply() {
    return null;
  }

  private int bits(int from, int count) {
    return (int) (roll >>> from) & ((1 << count) - 1);
  }
}
