package org.muster.sql.reference;

import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.muster.core.plan.Table;
import org.muster.engine.SiteProfile;

/**
 * Logs drawn from few values, so that joins match and values fall on thresholds. They have NULLs,
 * IPv6, a hot address, overlapping networks, an empty site, and sizes whose sum needs 65 bits.
 */
public record SampleLogs(List<Site> sites) {
  /** Far enough ahead that retention never drops these logs. */
  public static final Instant AS_OF = Instant.parse("2077-01-04T13:00:00Z");

  public static final List<String> SOURCES =
      List.of(
          "203.0.113.7",
          "203.0.113.8",
          "203.0.113.200",
          "203.0.120.1",
          "198.51.100.23",
          "198.51.100.24",
          "192.0.2.1",
          "9.9.9.9",
          "10.0.1.5",
          "10.0.2.5",
          "2001:db8::1",
          "2001:db8:0:1::2",
          "2001:db8:1::3",
          "::ffff:203.0.113.7",
          "fe80::ffff:0:1");
  public static final List<String> NETWORKS =
      List.of(
          "203.0.113.0/24",
          "203.0.113.7/32",
          "203.0.112.0/20",
          "203.0.0.0/16",
          "198.51.100.0/24",
          "198.51.100.24/31",
          "192.0.0.0/8",
          "10.0.0.0/22",
          "2001:db8::/48",
          "2001:db8::/32",
          "2001:db8:0:1::/64",
          "2001:db8::1/128",
          "100.64.0.0/10",
          "fe80::/10");

  private static final List<String> KINDS = List.of("university", "hospital", "isp");
  private static final List<String> REGIONS = List.of("eu", "na", "apac", "sa", "af", "me", "oc");
  private static final List<String> DIRECTIONS =
      List.of("", "inbound", "inbound", "outbound", "internal", "external");
  private static final int EMPTY_SITE = 4;

  /** One site, and the CSV of each of its tables. */
  public record Site(SiteProfile profile, Map<Table, String> tables) {}

  /** The logs that the SQL files were recorded over. Sites are described as in a test pact. */
  public static SampleLogs standard() {
    return draw(1, List.of(0, 1, 2, 3, 4, 5), 30);
  }

  public static SampleLogs draw(long seed, List<Integer> siteNumbers, int flowsPerSite) {
    return new SampleLogs(
        siteNumbers.stream()
            .map(number -> site(new Random(seed * 7919 + number * 104_729L), number, flowsPerSite))
            .toList());
  }

  private static Site site(Random random, int number, int meanFlows) {
    int count = number == EMPTY_SITE ? 0 : meanFlows / 2 + random.nextInt(meanFlows);
    StringBuilder flows =
        new StringBuilder(
            "ts,src_ip,dst_ip,src_port,dst_port,proto,duration_ms,packets,bytes,tcp_flags,direction,reply,sampling\n");
    StringBuilder firewall =
        new StringBuilder("ts,src_ip,dst_ip,src_port,dst_port,proto,action,rule,direction\n");
    StringBuilder blocklist = new StringBuilder("network,reason,added_at\n");
    // Its own generator, so that these columns have no effect on the values in the others.
    Random sides = new Random(count + number);
    for (int row = 0; row < count; row++) {
      String contact = contact(random, number);
      String size =
          String.join(
              ",",
              pick(random, "", "0", "15", "1000", "59999"),
              pick(random, "1", "1", "2", "10", "45"),
              pick(random, "0", "40", "60", "100", "1500", "1500", "73219", "5000000000"));
      flows
          .append(contact)
          .append(',')
          .append(size)
          .append(',')
          .append(contact.endsWith(",6") ? pick(random, "2", "2", "18", "27") : "")
          .append(',')
          .append(pick(sides, DIRECTIONS))
          .append(',')
          .append(pick(sides, "", "false", "false", "true"))
          .append(',')
          .append(pick(sides, "", "", "1", "1000"))
          .append('\n');
      if (random.nextInt(5) < 2) {
        String verdict =
            pick(random, "allow", "deny", "deny", "drop", "reject")
                + ","
                + pick(
                    random,
                    "",
                    "default",
                    "geo-block",
                    "Geo_Block 2",
                    "\"scan, 100% noisy\"",
                    "Ünïcode");
        firewall
            .append(random.nextBoolean() ? contact : contact(random, number))
            .append(',')
            .append(verdict)
            .append(',')
            .append(pick(sides, DIRECTIONS))
            .append('\n');
      }
      if (row < 8 && random.nextInt(3) > 0) {
        blocklist
            .append(
                String.join(
                    ",",
                    pick(random, NETWORKS),
                    pick(random, "", "scanner", "botnet"),
                    random.nextBoolean() ? "" : time(random)))
            .append('\n');
      }
    }
    if (count > 0) {
      flows
          .append(AS_OF.minus(Duration.ofDays(3)))
          .append(",9.9.9.9,10.0.")
          .append(number)
          .append(".5,,,47,,1,9000000000000000000,,,,\n");
    }
    return new Site(
        new SiteProfile(
            "site-%04d".formatted(number),
            KINDS.get(number % KINDS.size()),
            REGIONS.get(number % REGIONS.size())),
        ImmutableMap.of(
            Table.FLOWS,
            flows.toString(),
            Table.FIREWALL,
            firewall.toString(),
            Table.BLOCKLIST,
            blocklist.toString()));
  }

  private static String contact(Random random, int site) {
    String source = random.nextInt(10) < 3 ? SOURCES.getFirst() : pick(random, SOURCES);
    String target =
        random.nextInt(8) == 0
            ? pick(random, SOURCES)
            : (source.contains(":") ? "fd00:%d::%d" : "10.0.%d.%d")
                .formatted(site, 4 + random.nextInt(3));
    String ports =
        random.nextInt(8) == 0
            ? ",,1"
            : pick(random, "22", "40000", "40001", "51234")
                + ","
                + pick(random, "22,6", "22,6", "53,17", "443,6", "445,6", "3389,6");
    return String.join(",", time(random), source, target, ports);
  }

  private static String time(Random random) {
    return AS_OF
        .minusSeconds(60L * random.nextInt(25))
        .minusMillis(random.nextBoolean() ? 0 : random.nextInt(60_000))
        .toString();
  }

  private static String pick(Random random, String... choices) {
    return pick(random, List.of(choices));
  }

  private static String pick(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
