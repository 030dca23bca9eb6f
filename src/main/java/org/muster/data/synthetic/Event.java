package org.muster.data.synthetic;

import org.jspecify.annotations.Nullable;

/**
 * One row of {@code flows} or {@code firewall}. It is reused for the next row, and works out a
 * column only when asked, since most readers want two or three.
 */
public final class Event {
  /** Stands for NULL in a whole-number column. */
  public static final int ABSENT = -1;

  public static final int ICMP = 1;
  public static final int TCP = 6;
  public static final int UDP = 17;

  static final int[] PORTS = {
    22, 22, 23, 25, 53, 80, 80, 123, 443, 443, 443, 445, 1433, 3389, 5900, 8080
  };

  private static final int[] TCP_FLAGS = {2, 2, 18, 27};
  private static final String[] ACTIONS = {
    "allow", "allow", "deny", "deny", "deny", "drop", "drop", "reject"
  };
  private static final @Nullable String[] RULES = {null, "default", "geo-block", "port-scan"};

  private final SiteLogs site;
  private long millis;
  private long sourceRoll;
  private long roll;

  Event(SiteLogs site) {
    this.site = site;
  }

  void moveTo(long millis, long sourceRoll) {
    this.millis = millis;
    this.sourceRoll = sourceRoll;
    roll = Dice.roll(sourceRoll, 0);
  }

  public long millis() {
    return millis;
  }

  public long source() {
    return site.source(sourceRoll, millis);
  }

  long destination() {
    long host = bits(0, 8);
    return Addresses.isVersion6(source())
        ? Addresses.version6(site.number(), host)
        : 10L << 24 | (site.number() & 0xFFFFL) << 8 | host;
  }

  public int protocol() {
    int draw = bits(8, 4);
    return draw == 0 ? ICMP : draw < 4 ? UDP : TCP;
  }

  int sourcePort() {
    return protocol() == ICMP ? ABSENT : 32_768 + bits(12, 15);
  }

  public int destinationPort() {
    return protocol() == ICMP ? ABSENT : PORTS[bits(27, 4)];
  }

  /** Heavy-tailed: each doubling is half as likely, up to some hundred megabytes. */
  public long bytes() {
    return (long) (40 + bits(31, 8)) << Integer.numberOfTrailingZeros(bits(39, 20) | 1 << 20);
  }

  long packets() {
    return 1 + bytes() / 1400;
  }

  public int durationMillis() {
    return bits(59, 3) == 0 ? ABSENT : (int) (Dice.roll(roll, 0) >>> 50) * (bits(59, 3) / 2);
  }

  int tcpFlags() {
    return protocol() == TCP ? TCP_FLAGS[bits(62, 2)] : ABSENT;
  }

  public String action() {
    return ACTIONS[bits(59, 3)];
  }

  @Nullable String rule() {
    return RULES[bits(62, 2)];
  }

  private int bits(int from, int count) {
    return (int) (roll >>> from) & ((1 << count) - 1);
  }
}
