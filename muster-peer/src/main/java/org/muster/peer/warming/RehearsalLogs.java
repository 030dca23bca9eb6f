package org.muster.peer.warming;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.Timestamps;

/**
 * Made-up logs as CSV. They have what real ones have, since the optimising compiler leaves out the
 * branches that it has not seen: skew, both directions and families, NULLs and a few huge values.
 */
public final class RehearsalLogs {
  public static final List<IpNetwork> OWN_NETWORKS =
      List.of(IpNetwork.parse("10.0.0.0/8"), IpNetwork.parse("fd00::/48"));

  private static final Joiner FIELDS = Joiner.on(',');
  private static final String CONNECTION = "ts,src_ip,dst_ip,src_port,dst_port,proto,";
  private static final List<Integer> SERVICES = List.of(443, 80, 53, 22, 25, 123, 3389, 8080);
  private static final List<String> ACTIONS = List.of("allow", "drop", "deny", "reject");

  private final RandomGenerator random;
  private final int addresses;

  /** The logs name at most so many outside addresses. */
  public RehearsalLogs(long seed, int addresses) {
    random = new SplittableRandom(seed);
    this.addresses = addresses;
  }

  /** So many flows, over a span that ends now. */
  public byte[] flows(int rows, Duration span) {
    return csv(CONNECTION + "duration_ms,packets,bytes,tcp_flags,reply", rows, span, this::flow);
  }

  /** The same, from spoofed sources to one port of one host. */
  public byte[] flood(int rows, Duration span) {
    return csv(CONNECTION + "packets,bytes,tcp_flags,reply", rows, span, this::spoofedFlow);
  }

  public byte[] firewall(int rows, Duration span) {
    return csv(CONNECTION + "action,rule", rows, span, this::firewallEvent);
  }

  public byte[] blocklist(int rows) {
    return csv("added_at,network,reason", rows, Duration.ofDays(30), this::blockedNetwork);
  }

  private byte[] csv(String header, int rows, Duration span, Supplier<String> rest) {
    long start = Instant.now().minus(span).toEpochMilli();
    StringBuilder csv = new StringBuilder(header).append('\n');
    for (int row = 0; row < rows; row++) {
      csv.append(Timestamps.format(start + span.toMillis() * row / rows - skewed(60_000)));
      csv.append(',').append(rest.get()).append('\n');
    }
    return csv.toString().getBytes(UTF_8);
  }

  private String flow() {
    long packets = 1L + skewed(random.nextInt(200) == 0 ? 10_000_000 : 100);
    return FIELDS.join(
        connection(),
        orNull(skewed(300_000)),
        packets,
        packets * random.nextInt(40, 1_500),
        orNull(skewed(64)),
        orNull(random.nextInt(3) == 0));
  }

  private String spoofedFlow() {
    IpAddress source = IpAddress.ipv4(random.nextInt(11 << 24, 127 << 24));
    return "%s,10.0.0.1,%d,443,6,1,%d,2,false"
        .formatted(source, random.nextInt(1_024, 65_536), random.nextInt(40, 61));
  }

  private String firewallEvent() {
    return FIELDS.join(connection(), pick(ACTIONS), orNull("rule " + skewed(300)));
  }

  private String blockedNetwork() {
    IpAddress address = outsider();
    int bits = address.width() - 8 * skewed(2);
    return FIELDS.join(IpNetwork.holding(address, bits), orNull("feed " + skewed(8)));
  }

  private String connection() {
    IpAddress outside = outsider();
    IpAddress inside =
        outside.family() == 4
            ? IpAddress.ipv4((10 << 24) + skewed(4_000))
            : IpAddress.ipv6(0xfd00L << 48, skewed(500));
    String ends = random.nextInt(4) == 0 ? inside + "," + outside : outside + "," + inside;
    int service = random.nextInt(4) == 0 ? skewed(65_536) : pick(SERVICES);
    return random.nextInt(30) == 0
        ? ends + ",,,1"
        : FIELDS.join(ends, random.nextInt(1_024, 65_536), service, skewed(2) == 0 ? 6 : 17);
  }

  private IpAddress outsider() {
    int number = random.nextInt(3) == 0 ? skewed(addresses) : random.nextInt(addresses);
    return number % 10 == 9
        ? IpAddress.ipv6(0x2001_0db8L << 32 | (long) number << 8, number)
        : IpAddress.ipv4(0xcb00_7100 + (number < 256 ? number : number * 2_000_003));
  }

  private <T> T pick(List<T> values) {
    return values.get(skewed(values.size()));
  }

  private Object orNull(Object value) {
    return random.nextInt(20) == 0 ? "" : value;
  }

  /** A number below the bound, by Zipf's law. */
  private int skewed(int bound) {
    return (int) Math.pow(bound + 1.0, random.nextDouble()) - 1;
  }
}
