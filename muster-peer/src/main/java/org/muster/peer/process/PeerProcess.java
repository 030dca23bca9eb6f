package org.muster.peer.process;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.muster.peer.backup.StateFolder;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.enrolment.HomeMachine;
import org.muster.store.SiteStore;

/** The peers of one process, from its start to its graceful leave. */
public final class PeerProcess implements Closeable {
  /**
   * How long a leaving process waits for the rehearsal and for open questions. The whole leave may
   * take ten seconds.
   */
  private static final Duration FINISHING_TIME = Duration.ofSeconds(4);

  private final CompletableFuture<String> failure = new CompletableFuture<>();
  private final Warming warming = new Warming();
  private final Closer closer = Closer.create();
  private final Closer pidFiles = Closer.create();
  private final List<Peer> peers = new ArrayList<>();

  private PeerProcess() {}

  /**
   * Starts the peers, and returns when they listen. They are ready a little later, once other
   * members have replied.
   */
  public static PeerProcess start(List<SiteConfiguration> sites, PeerHooks hooks)
      throws IOException {
    if (hooks.hasRealHosts()) {
      // This comes before any migration, so that the last release can still run the site.
      for (SiteConfiguration site : sites) {
        SiteRules.requireNetworks(site);
      }
    }
    PeerProcess process = new PeerProcess();
    try {
      process.open(sites, hooks);
      return process;
    } catch (IOException failure) {
      process.close();
      throw failure;
    }
  }

  private void open(List<SiteConfiguration> sites, PeerHooks hooks) throws IOException {
    // It is closed last, so that the state can be copied as soon as those files have gone.
    closer.register(pidFiles);
    // Stores are opened first, because a store locks its folder. Until then, another process may be
    // using that folder, and nothing in it may be touched.
    List<SiteStore> stores = new ArrayList<>();
    for (SiteConfiguration site : sites) {
      StateFormat.check(site.stateDir());
      StateFormat.checkMarks(SiteConfiguration.Identity.marksBeside(site.identity().key()));
      HomeMachine home = HomeMachine.of(site);
      home.check();
      StateFolder.prepare(site.stateDir());

      stores.add(
          closer.register(
              SiteStore.open(
                  site.stateDir().resolve("logs"),
                  site.site(),
                  SiteRules.storeLimits(site, sites.size()),
                  site.ownNetworks())));
      StateFormat.record(site.stateDir());
      home.record();
    }
    for (Path pidFile :
        sites.stream()
            .map(SiteConfiguration::pidFile)
            .filter(Objects::nonNull)
            .distinct()
            .toList()) {
      writePid(pidFile);
    }
    SharedResources resources =
        closer.register(
            new SharedResources(
                sites.size(),
                SiteRules.scanCores(sites),
                sites.getFirst().stateDir().resolve("spill")));
    boolean isFirstStart = stores.stream().allMatch(store -> store.head().sequence() == 0);
    warming.begin(resources, sites.getFirst().stateDir().resolve("rehearsal"), isFirstStart);
    // The slow part comes before any peer dials, so that none keeps dialling those still loading.
    for (int index = 0; index < sites.size(); index++) {
      closer.register(hooks.storeOpened(sites.get(index).site(), stores.get(index)));
    }
    for (int index = 0; index < sites.size(); index++) {
      peers.add(
          closer.register(
              new Peer(sites.get(index), stores.get(index), resources, hooks, warming)));
    }
    startTogether();
    warming.peersStarted(
        () -> peers.stream().mapToLong(Peer::plansRun).sum(),
        CompletableFuture.allOf(
            peers.stream().map(Peer::joined).toArray(CompletableFuture[]::new)));
  }

  /**
   * One after another, each peer would wait for loops that the earlier ones keep busy with dialling
   * those that have yet to start.
   */
  private void startTogether() throws IOException {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<Peer>> starts = new ArrayList<>();
      for (Peer peer : peers) {
        starts.add(
            threads.submit(
                () -> {
                  peer.start();
                  return peer;
                }));
      }
      for (Future<Peer> start : starts) {
        Uninterruptibles.getUninterruptibly(start);
      }
    } catch (ExecutionException failure) {
      // They are only closed, since a process that never started has no pact to leave.
      peers.clear();
      Throwable cause = Objects.requireNonNull(failure.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(failure);
    }
  }

  /**
   * Has each peer take its new sources and policy. One whose configuration is wrong keeps the old.
   */
  public void reload(List<SiteConfiguration> sites) {
    peers.forEach(peer -> peer.reload(sites));
  }

  /** Has each peer report that its new configuration cannot be read. */
  public void refuseReload(IOException why) {
    peers.forEach(peer -> peer.refuseReload(why));
  }

  /** Blocks until one of the peers cannot go on, and returns why. */
  public String awaitFailure() {
    for (Peer peer : peers) {
      var _ = peer.failure().thenAccept(failure::complete);
    }
    return failure.join();
  }

  private void writePid(Path file) throws IOException {
    Files.createDirectories(Objects.requireNonNull(file.getParent()));
    Path next = file.resolveSibling(file.getFileName() + ".next");
    String pid = ProcessHandle.current().pid() + "\n";
    Files.writeString(next, pid);
    Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    pidFiles.register(
        () -> {
          // A successor may have locked the store by now, and written its own.
          if (Files.exists(file) && Files.readString(file).equals(pid)) {
            Files.deleteIfExists(file);
          }
        });
  }

  /**
   * Leaves gracefully. The sites stay members, but their links close, so others go on without them
   * at once.
   */
  @Override
  public void close() throws IOException {
    CompletableFuture<?> finished =
        CompletableFuture.allOf(
            Stream.concat(peers.stream().map(Peer::beginLeaving), Stream.of(warming.stop()))
                .toArray(CompletableFuture[]::new));
    // A peer that has yielded to a twin must not go on acknowledging batches.
    CompletableFuture.anyOf(finished, failure)
        .completeOnTimeout(null, FINISHING_TIME.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    closer.close();
  }
}
