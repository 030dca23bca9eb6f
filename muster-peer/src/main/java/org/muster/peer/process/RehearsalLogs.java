package org.muster.peer.process;

import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Timestamps;

/**
 * Random logs for the {@link Rehearsal}'s questions. They are skewed as real logs are, so that they
 * take the same branches of the engine's loops.
 */
public final class RehearsalLogs {
  /** The network of the site that the logs pretend to be from. */
  public static final String OWN_NETWORK = "10.0.0.0/16";

  private final RandomGenerator random;
  private final int sources;

  /** Logs with different seeds have most of their sources in common. */
  public RehearsalLogs(long seed, int sources) {
    this.random = new SplittableRandom(seed);
    this.sources = sources;
  }

  /** Rows of a table as CSV, spread evenly over the span that ends at that time. */
  public String csv(Table table, int rows, Duration span, Instant end) {
    String shared = "ts,src_ip,dst_ip,src_port,dst_port,proto,";
    return switch (table) {
      case FLOWS ->
          csv(shared + "duration_ms,packets,bytes,tcp_flags", rows, span, end, this::flow);
      case FIREWALL -> csv(shared + "action,rule", rows, span, end, this::firewallEvent);
      default -> csv("network,reason,added_at", rows, span, end, _ -> blockedNetwork());
    };
  }

  private static String csv(
      String header, int rows, Duration span, Instant end, LongFunction<String> lineAt) {
    StringBuilder csv = new StringBuilder(header).append('\n');
    for (int toCome = rows - 1; toCome >= 0; toCome--) {
      csv.append(lineAt.apply(end.toEpochMilli() - span.toMillis() * toCome / rows)).append('\n');
    }
    return csv.toString();
  }

  private String flow(long millis) {
    int packets = 1 + skewed(20_000);
    long bytes = packets * random.nextLong(40, 1_500);
    return connection(millis)
        + ","
        + skewed(60_000)
        + ","
        + packets
        + ","
        + bytes
        + ","
        + skewed(32);
  }

  private String firewallEvent(long millis) {
    return connection(millis) + (random.nextInt(3) == 0 ? ",allow," : ",drop,rule-" + skewed(50));
  }

  private String blockedNetwork() {
    IpAddress address = address(random.nextInt(sources));
    return address + "/" + address.width() + ",,";
  }

  /** Three connections in ten are outgoing. */
  private String connection(long millis) {
    String other = address(skewed(sources)).toString();
    String own = "10.0." + skewed(8) + "." + random.nextInt(256);
    int service = skewed(65_536);
    int ephemeral = random.nextInt(1_024, 65_536);
    return Timestamps.format(millis)
        + (random.nextInt(10) < 3
            ? "," + own + "," + other + "," + service + "," + ephemeral
            : "," + other + "," + own + "," + ephemeral + "," + service)
        + (random.nextInt(5) == 0 ? ",17" : ",6");
  }

  /** A number below the bound, from a distribution with a long tail. */
  private int skewed(int bound) {
    return (int) Math.pow(bound, Math.sqrt(random.nextDouble())) - 1;
  }

  /** One address in ten is IPv6. */
  private static IpAddress address(int number) {
    return number % 10 == 0
        ? IpAddress.ipv6(0x2001_0db8L << 32 | number, number)
        : IpAddress.ipv4(0x2000_0000 + number * 40_503);
  }
}
