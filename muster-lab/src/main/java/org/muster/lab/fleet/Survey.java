package org.muster.lab.fleet;

import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.muster.client.MusterClient;

/** Puts one call to many sites at once. */
public final class Survey {
  private static final int AT_ONCE = 200;
  private static final Duration PATIENCE = Duration.ofSeconds(8);
  private static final Duration BETWEEN_POLLS = Duration.ofMillis(300);

  /** A call to one site. */
  public interface Call<T> {
    T make(MusterClient client) throws IOException;
  }

  private Survey() {}

  /** The replies that came in a few seconds, by site. */
  static <T> SortedMap<Integer, T> of(Fleet fleet, BitSet sites, Call<T> call)
      throws InterruptedException {
    SortedMap<Integer, T> replies = new ConcurrentSkipListMap<>();
    try (ExecutorService callers =
        Executors.newFixedThreadPool(AT_ONCE, Thread.ofVirtual().factory())) {
      callers.invokeAll(
          sites.stream()
              .<Callable<T>>mapToObj(site -> () -> replies.put(site, call.make(fleet.client(site))))
              .toList(),
          PATIENCE.toMillis(),
          TimeUnit.MILLISECONDS);
    }
    return replies;
  }

  /** Waits until each wanted site has said that it is ready, and returns those that have not. */
  public static BitSet awaitReady(Fleet fleet, Supplier<BitSet> wanted, Duration limit)
      throws InterruptedException {
    long end = System.nanoTime() + limit.toNanos();
    BitSet ready = new BitSet();
    while (true) {
      BitSet waiting = (BitSet) wanted.get().clone();
      waiting.andNot(ready);
      of(fleet, waiting, MusterClient::status)
          .forEach((site, status) -> ready.set(site, status.ready()));
      waiting.andNot(ready);
      if (waiting.isEmpty() || System.nanoTime() > end) {
        return waiting;
      }
      Thread.sleep(BETWEEN_POLLS.plusMillis(waiting.cardinality()));
    }
  }
}
