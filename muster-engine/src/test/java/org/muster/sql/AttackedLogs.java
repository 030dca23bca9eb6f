package org.muster.sql;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.muster.core.plan.Table;
import org.muster.sql.reference.SampleLogs;

/** Adds to sample logs the attacks that random rows seldom have. */
final class AttackedLogs {
  private AttackedLogs() {}

  /** A site that has no logs is left without. */
  static SampleLogs of(SampleLogs logs) {
    return new SampleLogs(logs.sites().stream().map(AttackedLogs::attack).toList());
  }

  private static SampleLogs.Site attack(SampleLogs.Site site) {
    Map<Table, String> tables = new HashMap<>(site.tables());
    if (tables.getOrDefault(Table.FLOWS, "").lines().count() > 1) {
      tables.merge(Table.FLOWS, flows(), String::concat);
      tables.merge(Table.FIREWALL, guess(5, "deny") + guess(4, "allow"), String::concat);
    }
    return new SampleLogs.Site(site.profile(), tables);
  }

  private static String flows() {
    StringBuilder rows = new StringBuilder();
    for (int step = 1; step <= 25; step++) {
      // Three scans: across hosts, across ports, and from a whole subnet. The last is a beacon.
      rows.append(flow(2, "45.0.0.1", "10.9.0." + step, 22, 40, "inbound"))
          .append(flow(2, "45.0.0.2", "10.9.0.1", step, 40, "inbound"))
          .append(flow(2, "45.0.1." + step, "10.9.0.1", 22, 40, "inbound"))
          .append(flow(step, "10.9.0.2", "45.0.0.3", 443, 100, "outbound"));
    }
    // An intruder logs in, moves on, and takes a terabyte.
    return rows.append(flow(5, "45.0.0.4", "10.9.0.3", 22, 1500, "inbound"))
        .append(flow(4, "10.9.0.3", "10.9.0.4", 445, 1500, "internal"))
        .append(flow(3, "10.9.0.4", "45.0.0.4", 443, 1L << 40, "outbound"))
        .toString();
  }

  private static String flow(
      int minutesAgo, String source, String target, int port, long bytes, String direction) {
    return "%s,%s,%s,40000,%d,6,0,1,%d,2,%s,false,\n"
        .formatted(before(minutesAgo), source, target, port, bytes, direction);
  }

  private static String guess(int minutesAgo, String action) {
    return "%s,45.0.0.4,10.9.0.3,40000,22,6,%s,,inbound\n".formatted(before(minutesAgo), action);
  }

  private static Instant before(int minutes) {
    return SampleLogs.AS_OF.minusSeconds(60L * minutes);
  }
}
