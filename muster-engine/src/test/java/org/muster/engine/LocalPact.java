package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.plan.Plan;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.FailureCause;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.engine.lanes.ScanThreads;
import org.muster.engine.rows.QueryException;
import org.muster.runtime.loop.EventLoops;
import org.muster.sql.reference.SampleList;
import org.muster.store.SiteStore;
import org.muster.store.database.StoreLimits;

/** Real stores and engines without a network: takes a plan through every step, in order. */
public final class LocalPact implements AutoCloseable {
  /** So few that ordinary tests also have scans that run in slices. */
  private static final long ROWS_PER_SLICE = 4_000;

  private final EventLoops loops = new EventLoops(1);
  private final AtomicLong nanos = new AtomicLong();
  private final HeapAccounts heap;
  private final Workers workers;
  private final List<SiteProfile> profiles;
  private final List<SiteStore> stores = new ArrayList<>();
  private final List<LocalEngine> engines = new ArrayList<>();

  private Set<Integer> lost = Set.of();

  public LocalPact(Path directory, int sites) throws IOException {
    this(directory, sites, 256 << 20);
  }

  public LocalPact(Path directory, List<SiteProfile> sites) throws IOException {
    this(directory, sites, 256 << 20);
  }

  public LocalPact(Path directory, int sites, long memoryBytes) throws IOException {
    this(
        directory,
        IntStream.range(0, sites)
            .mapToObj(number -> new SiteProfile("site-%04d".formatted(number), "isp", "eu"))
            .toList(),
        memoryBytes);
  }

  public LocalPact(Path directory, List<SiteProfile> sites, long memoryBytes) throws IOException {
    this(directory, sites, memoryBytes, ROWS_PER_SLICE, StoreLimits.DEFAULT);
  }

  private LocalPact(
      Path directory,
      List<SiteProfile> sites,
      long memoryBytes,
      long rowsPerSlice,
      StoreLimits limits)
      throws IOException {
    profiles = sites;
    // Kept rows and operators may take two thirds of a heap.
    heap = new HeapAccounts(memoryBytes * 3 / 2);
    workers =
        new Workers(
            2,
            new ScanThreads(2, rowsPerSlice),
            directory.resolve("spill"),
            heap,
            new Ticker() {
              @Override
              public long read() {
                return nanos.get();
              }
            });
    for (SiteProfile profile : sites) {
      String site = profile.site();
      stores.add(SiteStore.open(directory.resolve(site), site, limits, List.of()));
      engines.add(new LocalEngine(loops.newLoop(), workers, stores.getLast(), profile));
    }
  }

  /** DuckDB reads the store for every question, and in slices of a real peer's size. */
  public static LocalPact withoutRowsInMemory(Path directory, SiteProfile site, StoreLimits limits)
      throws IOException {
    return new LocalPact(directory, List.of(site), 0, 4_000_000, limits);
  }

  /** Leaves these sites out of later queries, and no others. */
  public void lose(Set<Integer> sites) {
    lost = sites;
  }

  public SiteStore store(int site) {
    return stores.get(site);
  }

  /** Moves the clock by which rows leave memory. */
  void advance(Duration time) {
    nanos.addAndGet(time.toNanos());
  }

  HeapAccounts heap() {
    return heap;
  }

  Workers workers() {
    return workers;
  }

  public LocalEngine engine(int site) {
    return engines.get(site);
  }

  /** The rows as JSON. Throws {@link QueryException} if the query fails. */
  public String run(Plan plan, int partitions) {
    return run(plan, Layout.newBuilder().setPartitions(partitions).build());
  }

  public String run(Plan plan, Layout layout) {
    return run(SampleList.query(plan), layout);
  }

  String run(Query query, Layout layout) {
    return finish(query, seal(query), layout);
  }

  /** The rows that these merged contributions give, as JSON. */
  public String finish(Query query, List<Bundle> seals, Layout layout) {
    Plan plan = query.getPlan();
    Engine engine = engines.getFirst();
    List<List<Bundle>> inboxes = new ArrayList<>();
    for (int partition = 0; partition < layout.getPartitions(); partition++) {
      inboxes.add(new ArrayList<>());
    }
    for (Bundle sealed : seals) {
      deliver(value(done -> engine.split(query, sealed, layout, done)), inboxes);
    }
    for (int stage = 1; stage < plan.getStagesCount() - 1; stage++) {
      int number = stage;
      List<List<Bundle>> outputs = new ArrayList<>();
      for (List<Bundle> inbox :
          plan.getStages(stage).getSingle() ? inboxes.subList(0, 1) : inboxes) {
        outputs.add(value(done -> engine.reduce(query, number, inbox, layout, done)));
      }
      outputs.forEach(blocks -> deliver(blocks, inboxes));
    }
    ByteString rows = value(done -> engine.finish(query, inboxes.getFirst(), done));
    return rows.toStringUtf8();
  }

  /** The merged contributions of two cells. */
  public List<Bundle> seal(Query query) {
    List<List<Submission>> cells = List.of(new ArrayList<>(), new ArrayList<>());
    for (int site = 0; site < engines.size(); site++) {
      if (!lost.contains(site)) {
        cells.get(site % 2).add(submission(site, query));
      }
    }
    List<Merged> merges = cells.stream().map(cell -> merge(query, cell)).toList();
    // So every test of the engine or of SQL also shows that no honest contribution is rejected.
    merges.forEach(merged -> assertThat(merged.rejected()).isEmpty());
    return merges.stream().map(Merged::rows).toList();
  }

  public Submission submission(int site, Query query) {
    Contribution contribution = contribute(site, query);
    if (contribution.hasFailure()) {
      throw new QueryException(contribution.getProblem(), contribution.getFailure());
    }
    if (!contribution.hasRows()) {
      throw new AssertionError(contribution);
    }
    SiteProfile profile = profiles.get(site);
    return new Submission(
        profile.site(), profile.kind(), profile.region(), contribution.getRows().getBundle());
  }

  public Merged merge(Query query, List<Submission> cell) {
    return value(done -> engines.getFirst().merge(query, cell, done));
  }

  public Contribution contribute(int site, Query query) {
    return await(done -> engines.get(site).contribute(query, () -> {}, done));
  }

  public static <T> T value(Consumer<Consumer<Computed<T>>> step) {
    return switch (await(step)) {
      case Computed.Value(T value) -> value;
      case Computed.QueryFault(String message, FailureCause cause) ->
          throw new QueryException(message, cause);
      case Computed.PeerFault(String message) -> throw new AssertionError(message);
    };
  }

  private static <T> T await(Consumer<Consumer<T>> step) {
    CompletableFuture<T> result = new CompletableFuture<>();
    step.accept(result::complete);
    return result.orTimeout(2, TimeUnit.MINUTES).join();
  }

  public static void deliver(List<Bundle> blocks, List<List<Bundle>> inboxes) {
    for (int partition = 0; partition < blocks.size(); partition++) {
      inboxes.get(partition).add(blocks.get(partition));
    }
  }

  @Override
  public void close() {
    workers.close();
    stores.forEach(SiteStore::close);
    loops.close();
  }
}
