package org.muster.lab.bench;

import com.google.common.base.Joiner;
import java.util.List;
import org.muster.lab.fleet.CounterReadings;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.testpact.PactDesign;

/** What each site spent in each phase, as CSV. A site that restarted in a phase has no line. */
final class SiteTable {
  private SiteTable() {}

  static String of(List<Phase.Recording> recordings) {
    StringBuilder table =
        new StringBuilder(
            "phase,site,thin_megabits,millis,cpu_ms,bytes_sent,bytes_received,contribution_bytes\n");
    for (Phase.Recording recording : recordings) {
      CounterReadings before = recording.before();
      CounterReadings after = recording.after();
      Fleet fleet = recording.health().fleet();
      PactDesign.Network links = PactDesign.Network.WIDE_AREA;
      for (int site : before.sites().filter(one -> after.hasSameProcess(before, one)).toArray()) {
        Joiner.on(',')
            .appendTo(
                table,
                recording.name(),
                site,
                fleet.emulatedLinks() && links.isThin(site) ? links.thinMegabits() : 0,
                after.millis() - before.millis(),
                after.growth(before, site, Cost.CPU),
                after.growth(before, site, Cost.SENT),
                after.growth(before, site, Cost.RECEIVED),
                after.growth(before, site, "contribution_bytes"))
            .append('\n');
      }
    }
    return table.toString();
  }
}
