package org.muster.lab.simulation.costs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.core.execution.Engine;
import org.muster.core.masking.Pseudonyms;
import org.muster.engine.LocalEngine;
import org.muster.engine.SiteProfile;
import org.muster.engine.Workers;
import org.muster.peer.statistics.LogSampler;
import org.muster.runtime.loop.EventLoops;
import org.muster.sql.cost.SiteStatistics;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.testkit.SeededPact;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SiteLogs;

/**
 * The real stores and engines of one cell, without a network. The sites are numbered from the
 * smallest up. One more is flooded if the logs have a flood.
 */
final class MeasuredCell implements AutoCloseable {
  /** The step's result, and the processor time that the engine's threads spent on it. */
  record Timed<T>(T result, double millis) {}

  /** This one of the three flooded sites is the nearest to the median in size. */
  static final int FLOODED_SITE = 3;

  private static final List<String> KINDS = List.of("hospital", "university", "isp");
  private static final List<String> REGIONS = List.of("eu", "us", "asia", "africa");
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final int sites;
  private final LogDesign logs;
  private final EventLoops loops = new EventLoops(1);
  private final Workers workers;
  private final List<SiteProfile> profiles;
  private final List<SiteStore> stores = new ArrayList<>();
  private final List<Engine> engines = new ArrayList<>();

  /** It keeps the times of threads that have ended. */
  private final Map<Long, Long> nanosByThread = new HashMap<>();

  /** Generates the logs in the folder, unless an earlier run has left them there. */
  MeasuredCell(Path folder, LogDesign logs, int sites) throws IOException {
    this.sites = sites;
    this.logs = logs;
    workers = new Workers(2, 1, folder.resolve("spill"));
    Stream<Integer> bySize =
        IntStream.rangeClosed(FLOODED_SITE + 1, FLOODED_SITE + sites)
            .boxed()
            .sorted(Comparator.comparingDouble(SiteLogs::size));
    profiles = Stream.concat(bySize, Stream.of(FLOODED_SITE)).map(this::profileOf).toList();
    for (SiteProfile profile : profiles) {
      stores.add(SiteStore.open(folder.resolve(profile.site()), profile.site()));
      engines.add(new LocalEngine(loops.newLoop(), workers, stores.getLast(), profile));
    }
    IntStream.rangeClosed(0, sites).parallel().forEach(this::load);
  }

  /** Without the flooded one, whose number this is. */
  int sites() {
    return sites;
  }

  SiteProfile profile(int site) {
    return profiles.get(site);
  }

  /** What the planner of an asking peer at that site knows. */
  SiteStatistics statistics(int site, Instant now) throws IOException, SQLException {
    try (Snapshot snapshot = stores.get(site).pin()) {
      SiteStatistics own = LogSampler.sample(snapshot, profile(site).pseudonyms(), now);
      return new SiteStatistics(own.samples(), true);
    }
  }

  /** Runs one step on a site's engine, and waits for its result. */
  <T> Timed<T> time(int site, BiConsumer<Engine, Consumer<T>> step) {
    long before = nanosOfOtherThreads();
    CompletableFuture<T> done = new CompletableFuture<>();
    step.accept(engines.get(site), done::complete);
    T result = done.join();
    return new Timed<>(result, (nanosOfOtherThreads() - before) / 1e6);
  }

  @Override
  public void close() {
    workers.close();
    stores.forEach(SiteStore::close);
    loops.close();
  }

  private SiteProfile profileOf(int number) {
    String name = SeededPact.siteName(number);
    return new SiteProfile(
        name,
        KINDS.get(number % KINDS.size()),
        REGIONS.get(number % REGIONS.size()),
        new Pseudonyms(name.getBytes(UTF_8), logs.site(number).networks()));
  }

  private void load(int site) {
    try {
      Feeder.start(stores.get(site), logs, profile(site).site()).close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The compilers and the collector are not among the threads that Java lists. */
  private long nanosOfOtherThreads() {
    for (long thread : THREADS.getAllThreadIds()) {
      if (thread != Thread.currentThread().threadId()) {
        nanosByThread.merge(thread, THREADS.getThreadCpuTime(thread), Math::max);
      }
    }
    return nanosByThread.values().stream().mapToLong(Long::longValue).sum();
  }
}
