package org.muster.ingest;

import static java.util.stream.Collectors.joining;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.HeldSelection;
import org.muster.store.errors.StoreException;
import org.muster.store.segments.Period;

/** Lines of a packet log that can be told apart: each has its own number as its source port. */
public final class FirewallLog {
  private FirewallLog() {}

  public static String line(String host, int second, int number) {
    return "%s %s kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=TCP SPT=%d DPT=22 SYN\n"
        .formatted(Instant.ofEpochSecond(1_799_000_000 + second), host, number);
  }

  /** One line for each second. */
  public static String lines(String host, int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(number -> line(host, number, number))
        .collect(joining());
  }

  /** Returns the numbers of the stored lines, in order. */
  public static List<Integer> stored(SiteStore store) throws Exception {
    try (Snapshot snapshot = store.pin()) {
      return SampleRows.select(snapshot, "src_port", Table.FIREWALL).stream()
          .map(Integer::valueOf)
          .sorted()
          .toList();
    }
  }

  /** Returns the causes of the gaps that a question about one second's lines is told of. */
  public static List<String> gapsAt(SiteStore store, int second) throws Exception {
    return gapsAt(store, Instant.ofEpochSecond(1_799_000_000L + second));
  }

  public static List<String> gapsAt(SiteStore store, Instant second) throws Exception {
    long micros = 1_000 * second.toEpochMilli();
    Period period = new Period(micros, micros + 1_000_000);
    try (Snapshot snapshot = store.pin()) {
      return snapshot.covered(() -> Map.of(Table.FIREWALL, period)).getGapsList().stream()
          .map(CoveredSite.Gap::getCause)
          .toList();
    }
  }

  public static long held(SiteStore store) {
    return store.head().heldRecords();
  }

  public static void storeHeld(SiteStore store) throws StoreException {
    if (held(store) > 0) {
      store.settleHeld(new HeldSelection(null, null), true);
    }
  }
}
