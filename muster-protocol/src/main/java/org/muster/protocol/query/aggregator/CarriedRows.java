package org.muster.protocol.query.aggregator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.query.exchange.BlockStore;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.wire.ContributeReply;

/**
 * Pairs the rows that gateways bring with what their sites report. Only the rows come through the
 * gateway. Any that do not match the site's signature are dropped, and count against nobody.
 */
final class CarriedRows {
  /** Several of a cell's sites can draw the same gateway. */
  private static final int MOST_BLOCKS_OF_A_GATEWAY = 8;

  private record Expected(String site, ContributeReply report, Consumer<ContributeReply> came) {}

  private final Job job;
  private final BlockStore store;
  private final Multiset<String> gateways = HashMultiset.create();
  private final Map<String, Expected> bySite = new LinkedHashMap<>();

  CarriedRows(Job job, BlockStore store) {
    this.job = job;
    this.store = store;
  }

  /** Whether that member may bring one more block. Each call counts. */
  boolean admits(String gateway) {
    return Cells.areMates(gateway, job.context().self(), job.query().getCellBits())
        && gateways.add(gateway, 1) < MOST_BLOCKS_OF_A_GATEWAY;
  }

  /** Gives {@code came} the report with its rows, if they come. That may be at once. */
  void expect(String site, ContributeReply report, Consumer<ContributeReply> came) {
    bySite.put(site, new Expected(site, report, came));
    match();
  }

  /** Looks for the blocks that are expected. */
  void match() {
    for (Expected expected : List.copyOf(bySite.values())) {
      long block = expected.report().getBlock();
      for (String gateway : gateways.elementSet().stream().sorted().toList()) {
        if (store.has(gateway, block) && bySite.remove(expected.site(), expected)) {
          examine(expected, store.get(gateway, block));
        }
      }
    }
  }

  private void examine(Expected expected, Bundle rows) {
    if (!job.context().transfers().fitsInAMessage(rows)) {
      return;
    }
    Contribution.Rows signed = expected.report().getContribution().getRows();
    job.digest(
        List.of(rows),
        digests -> {
          if (job.context()
              .attestations()
              .receiptFor(job.query(), expected.site(), signed, digests.getFirst())
              .isPresent()) {
            ContributeReply.Builder whole = expected.report().toBuilder().clearBlock();
            whole.getContributionBuilder().getRowsBuilder().setBundle(rows);
            expected.came().accept(whole.build());
          }
        });
  }
}
