package org.muster.testkit.synthetic;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.store.SiteStore;
import org.muster.store.batches.LogBatch;

/**
 * The part of a site's history that would end at one of several reducers: the sources in some of
 * the /20s and /48s, and the blocklisted networks that could hold them. The first attacker's rows
 * for {@link #PORT} are always in it.
 */
public record ShareOfLogs(LogDesign scenario, int reducers) {
  public static final int PORT = 22;

  public long attacker() {
    return new Population(scenario).attacker(0);
  }

  public void store(int site, SiteStore store) throws IOException {
    SiteLogs logs = scenario.site(site);
    store.append(LogBatch.of(Table.FLOWS, rows(logs, Table.FLOWS, Feeder::flow)));
    store.append(LogBatch.of(Table.FIREWALL, rows(logs, Table.FIREWALL, Feeder::firewallEvent)));
    store.append(
        LogBatch.of(
            Table.BLOCKLIST,
            logs.blocklist().stream()
                .filter(listing -> meets(listing.network()))
                .map(Feeder::blocked)
                .toList()));
  }

  private List<Row> rows(SiteLogs logs, Table table, Function<Event, Row> convert) {
    List<Row> rows = new ArrayList<>();
    long attacker = attacker();
    logs.scan(
        table,
        Batch.lastOfHistory(scenario),
        Long.MIN_VALUE,
        event -> {
          long source = event.source();
          if (source == attacker ? event.destinationPort() == PORT : holds(source)) {
            rows.add(convert.apply(event));
          }
        });
    return rows;
  }

  private boolean meets(AddressBlock network) {
    return network.bits() < (Addresses.isVersion6(network.first()) ? 48 : 20)
        || holds(network.first());
  }

  private boolean holds(long address) {
    long prefix = address >>> (Addresses.isVersion6(address) ? 16 : 12);
    return Dice.below(Dice.roll(prefix, 0), reducers) == 0;
  }
}
