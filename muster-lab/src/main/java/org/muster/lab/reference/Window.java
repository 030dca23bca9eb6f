package org.muster.lab.reference;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.plan.Table;
import org.muster.testkit.synthetic.Event;
import org.muster.testkit.synthetic.Listing;
import org.muster.testkit.synthetic.SiteLogs;

/** The part of one site's snapshot that a question looks at. */
record Window(String site, SiteLogs logs, long sequence, long fromMillis) {
  void flows(Consumer<Event> visitor) {
    logs.scan(Table.FLOWS, sequence, fromMillis, visitor);
  }

  void firewall(Consumer<Event> visitor) {
    logs.scan(Table.FIREWALL, sequence, fromMillis, visitor);
  }

  /** The blocklist is batch 1, so the empty snapshot has none. */
  List<Listing> blocklist() {
    return sequence == 0 ? List.of() : logs.blocklist();
  }
}
