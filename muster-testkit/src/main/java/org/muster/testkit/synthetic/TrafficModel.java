package org.muster.testkit.synthetic;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.plan.Table;

/** The traffic of one synthetic site. Implementations are immutable. */
interface TrafficModel {
  int WINDOW_MILLIS = 15 * 60_000;
  double MEDIAN_FLOWS_PER_WINDOW = 300_000;
  double FIREWALL_ROWS_PER_FLOW = 0.15;

  /** Visits a table's rows in the ten-second slice that has this number and starts at this time. */
  void scan(Table table, long slice, long startMillis, Consumer<Event> visitor);

  /** The network of the site's own IPv4 hosts, and that of its IPv6 hosts. */
  List<AddressBlock> networks();

  /** A hostile source that hardly any other site sees, and that this one sees around the origin. */
  long localStranger(long roll);

  /** What the site's blocklist has beyond the usual entries of {@link Blocklists}. */
  List<Listing> extraListings();
}
