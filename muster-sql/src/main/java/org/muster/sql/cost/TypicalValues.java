package org.muster.sql.cost;

import java.util.SplittableRandom;
import org.muster.core.runtime.SplitMix;
import org.muster.core.schema.IpAddress;

/** Makes up the values of a sample, for a site that has no logs of its own to draw from. */
final class TypicalValues {
  private static final int[] PORTS = {443, 443, 443, 80, 22, 53, 23, 445, 3389, 8080};

  private TypicalValues() {}

  static long draw(String column, SplittableRandom random) {
    return switch (column) {
      case "src_ip", "dst_ip" -> address(random);
      case "network" -> outsider(random.nextInt());
      case "src_port", "dst_port" ->
          random.nextInt(3) == 0 ? random.nextInt(32_768, 65_536) : PORTS[random.nextInt(10)];
      case "proto" -> random.nextInt(8) == 0 ? 17 : 6;
      case "bytes" -> 40 * longTail(random, 1_000);
      case "packets" -> longTail(random, 30);
      case "duration_ms" -> longTail(random, 2_000);
      case "tcp_flags" -> random.nextBoolean() ? 2 : 27;
      case "reply" -> random.nextInt(3) / 2;
      case "direction" -> text(random, "inbound", "inbound", "outbound");
      case "action" -> text(random, "allow", "allow", "deny", "drop", "reject");
      case "rule" -> longTail(random, 1_000);
      case "reason" -> random.nextInt(8);
      default -> ValueCodes.NULL;
    };
  }

  /** A few busy outsiders, the site's own hosts, and many rare outsiders. */
  private static long address(SplittableRandom random) {
    return switch (random.nextInt(3)) {
      case 0 -> outsider(random.nextInt(10));
      case 1 -> ValueCodes.ofAddress(IpAddress.ipv4(10 << 24 | random.nextInt(2_000)), true);
      default -> outsider(random.nextInt(25_000));
    };
  }

  private static long outsider(int number) {
    return ValueCodes.ofAddress(IpAddress.ipv4((int) SplitMix.at(0, number)), false);
  }

  private static long longTail(SplittableRandom random, int most) {
    return (long) Math.pow(most, random.nextDouble());
  }

  private static long text(SplittableRandom random, String... texts) {
    return ValueCodes.ofText(texts[random.nextInt(texts.length)]);
  }
}
