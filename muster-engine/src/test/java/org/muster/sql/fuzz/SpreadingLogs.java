package org.muster.sql.fuzz;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.muster.core.plan.Table;
import org.muster.engine.SiteProfile;
import org.muster.sql.reference.SampleLogs;

/**
 * Logs in three periods, in which addresses spread over nine sites. A filter is built after each of
 * the first two. Each port has sources of its own, so questions about different ports are separate
 * trials: on some nothing changes, and on others a botnet appears or an address just crosses a
 * threshold.
 */
final class SpreadingLogs {
  static final int SITES = 9;
  static final int PORTS = 12;
  static final int PERIODS = 3;

  private static final int SOURCES_PER_PORT = 12;
  private static final int[] FIRST_REACH = {0, 1, 1, 2, 2, 2, 3, 4, 5, 6, 7, 9};

  private record Row(int period, int site, String flow, String event) {}

  private final List<Row> rows = new ArrayList<>();

  SpreadingLogs(Random random) {
    List<Integer> sites = new ArrayList<>(IntStream.range(0, SITES).boxed().toList());
    for (int port = 0; port < PORTS; port++) {
      for (int source = 0; source < SOURCES_PER_PORT; source++) {
        Collections.shuffle(sites, random);
        int first = FIRST_REACH[random.nextInt(FIRST_REACH.length)];
        int second = first + (random.nextInt(8) == 0 ? 1 + random.nextInt(6) : 0);
        int last = second + (random.nextInt(4) == 0 ? 1 + random.nextInt(4) : 0);
        for (int place = 0; place < Math.min(SITES, last); place++) {
          int period = place < first ? 0 : place < second ? 1 : 2;
          for (int flows = 1 + random.nextInt(source == 0 ? 14 : 3); flows > 0; flows--) {
            rows.add(row(random, period, sites.get(place), port, source));
            period += random.nextInt(PERIODS - period);
          }
        }
      }
    }
  }

  private static String address(int port, int source) {
    return source % 4 == 3
        ? "%s:db8:%d::%d".formatted(port % 2 == 0 ? "2001" : "fd00", port, source)
        : "203.%d.%d.%d".formatted(port, source % 3, source);
  }

  private static Row row(Random random, int period, int site, int port, int source) {
    String start =
        String.join(
            ",",
            SampleLogs.AS_OF.minusSeconds(30L * random.nextInt(30)).toString(),
            address(port, source),
            address(port, random.nextInt(SOURCES_PER_PORT)),
            "" + port,
            random.nextInt(8) == 0 ? "17" : "6");
    String duration = random.nextInt(3) > 0 ? "" : "" + random.nextInt(4);
    return new Row(
        period,
        site,
        "%s,%s,%d,%d\n".formatted(start, duration, 1 + random.nextInt(3), random.nextInt(1000)),
        random.nextBoolean() ? "" : start + (random.nextBoolean() ? ",deny\n" : ",allow\n"));
  }

  /** What all the sites log in one period. */
  SampleLogs of(int period) {
    return logs(period, period, Set.of());
  }

  /** All that the sites have logged in the end. */
  SampleLogs without(Set<Integer> lost) {
    return logs(0, PERIODS, lost);
  }

  private SampleLogs logs(int from, int to, Set<Integer> lost) {
    return new SampleLogs(
        IntStream.range(0, SITES)
            .filter(site -> !lost.contains(site))
            .mapToObj(site -> site(site, from, to))
            .toList());
  }

  private SampleLogs.Site site(int site, int from, int to) {
    var flows = new StringBuilder("ts,src_ip,dst_ip,dst_port,proto,duration_ms,packets,bytes\n");
    var firewall = new StringBuilder("ts,src_ip,dst_ip,dst_port,proto,action\n");
    for (Row row : rows) {
      if (row.site == site && row.period >= from && row.period <= to) {
        flows.append(row.flow);
        firewall.append(row.event);
      }
    }
    return new SampleLogs.Site(
        new SiteProfile("site-%04d".formatted(site), "isp", "eu"),
        ImmutableMap.of(
            Table.FLOWS,
            flows.toString(),
            Table.FIREWALL,
            firewall.toString(),
            Table.BLOCKLIST,
            "network\n203.0.0.0/13\n203.%d.1.0/24\n2001:db8::/45\n".formatted(site + 3)));
  }
}
