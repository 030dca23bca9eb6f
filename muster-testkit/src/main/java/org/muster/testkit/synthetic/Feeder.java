package org.muster.testkit.synthetic;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.store.SiteStore;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.LogBatch;
import org.muster.store.errors.StoreException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a store up to date with its site's synthetic logs. Its place is committed with each batch,
 * so after a crash it catches up with nothing lost or doubled.
 */
public final class Feeder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Feeder.class);
  private static final String SOURCE = "synthetic";
  private static final long RETRY_MILLIS = 5_000;

  private final SiteStore store;
  private final SiteLogs logs;
  private final CountDownLatch closing = new CountDownLatch(1);
  private final Thread thread;
  private final Map<Batch, ListMultimap<Integer, Row>> generated = new HashMap<>();
  private long next;

  private Feeder(SiteStore store, SiteLogs logs) throws StoreException {
    this.store = store;
    this.logs = logs;
    next = store.position(SOURCE).map(Long::parseLong).orElse((long) logs.longBatches()) + 1;
    thread = Thread.ofPlatform().name("feeder-" + logs.number()).daemon().unstarted(this::feed);
  }

  /** Returns once the history is stored. Later batches follow on a thread of its own. */
  public static Feeder start(SiteStore store, LogDesign scenario, String site)
      throws StoreException {
    Feeder feeder = new Feeder(store, scenario.site(LogDesign.siteNumber(site)));
    while (feeder.next <= feeder.logs.longBatches() + Batch.lastOfHistory(scenario)) {
      feeder.storeNext();
    }
    feeder.thread.start();
    return feeder;
  }

  /** Lets a batch that is being stored finish: an interrupt could close the store's files. */
  @Override
  public void close() {
    closing.countDown();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void feed() {
    long earliest = 0;
    while (waitUntil(Math.max(earliest, logs.dueMillis(logs.batch(next))))) {
      try {
        storeNext();
      } catch (StoreException e) {
        LOG.warn("Synthetic logs are held up: {}", e.getMessage());
        earliest = System.currentTimeMillis() + RETRY_MILLIS;
      }
    }
  }

  private boolean waitUntil(long millis) {
    return !Uninterruptibles.awaitUninterruptibly(
        closing, millis - System.currentTimeMillis(), TimeUnit.MILLISECONDS);
  }

  private void storeNext() throws StoreException {
    Batch batch = logs.batch(next);
    // The key makes it safe to try again after a commit whose fate is unknown.
    store.append(
        LogBatch.of(batch.table(), rows(batch))
            .withKey(SOURCE + "-" + next)
            .withBookmark(new Bookmark(SOURCE, Long.toString(next))));
    next++;
  }

  private Iterable<? extends Row> rows(Batch batch) {
    if (batch.table() == Table.BLOCKLIST) {
      return Lists.transform(logs.blocklist(), Feeder::blocked);
    }
    if (batch.second().isPresent()) {
      return secondsOf(batch).get(batch.second().getAsInt());
    }
    List<Long> slices = LongStream.range(batch.firstSlice(), batch.endSlice()).boxed().toList();
    return Iterables.concat(Iterables.transform(slices, slice -> slice(batch.table(), slice)));
  }

  /** A slice is generated once for its ten batches, since that work counts as the peer's. */
  private ListMultimap<Integer, Row> secondsOf(Batch batch) {
    Batch whole = new Batch(batch.table(), batch.firstSlice(), batch.endSlice());
    generated.keySet().removeIf(slice -> slice.firstSlice() < whole.firstSlice());
    return generated.computeIfAbsent(
        whole,
        _ -> {
          ListMultimap<Integer, Row> seconds = ArrayListMultimap.create();
          logs.scan(
              whole,
              row -> seconds.put(logs.secondOf(row, whole.firstSlice()), row(whole.table(), row)));
          return seconds;
        });
  }

  private static Row row(Table table, Event row) {
    return table == Table.FLOWS ? flow(row) : firewallEvent(row);
  }

  private List<Row> slice(Table table, long slice) {
    List<Row> rows = new ArrayList<>();
    logs.scan(new Batch(table, slice, slice + 1), row -> rows.add(row(table, row)));
    return rows;
  }

  static Flow flow(Event row) {
    return new Flow(
        row.millis(),
        nullable(row.durationMillis()),
        Addresses.real(row.source()),
        Addresses.real(row.destination()),
        nullable(row.sourcePort()),
        nullable(row.destinationPort()),
        row.protocol(),
        row.packets(),
        row.bytes(),
        nullable(row.tcpFlags()),
        row.direction(),
        row.reply(),
        null);
  }

  static FirewallEvent firewallEvent(Event row) {
    return new FirewallEvent(
        row.millis(),
        Addresses.real(row.source()),
        Addresses.real(row.destination()),
        nullable(row.sourcePort()),
        nullable(row.destinationPort()),
        row.protocol(),
        row.action(),
        row.rule(),
        row.direction());
  }

  static BlockedNetwork blocked(Listing listing) {
    return new BlockedNetwork(listing.network().real(), listing.reason(), listing.addedMillis());
  }

  private static @Nullable Integer nullable(int value) {
    return value == Event.ABSENT ? null : value;
  }
}
