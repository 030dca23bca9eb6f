package org.muster.reference;

import java.util.List;
import java.util.function.Consumer;
import org.muster.synthetic.Listing;
import org.muster.synthetic.Row;
import org.muster.synthetic.SiteLogs;
import org.muster.synthetic.Table;

/** The part of one site's snapshot that a question looks at. */
record Window(String site, SiteLogs logs, long sequence, long fromMillis) {
  void flows(Consumer<Row> visitor) {
    logs.scan(Table.FLOWS, sequence, fromMillis, visitor);
  }

  void firewall(Consumer<Row> visitor) {
    logs.scan(Table.FIREWALL, sequence, fromMillis, visitor);
  }

  /** The blocklist is batch 1, so the empty snapshot has none. */
  List<Listing> blocklist() {
    return sequence == 0 ? List.of() : logs.blocklist();
  }
}
