package org.muster.lab.fleet;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.muster.lab.testpact.PactDesign;

/** A whole fleet on this machine, for one run. Nothing outlives it, even after Ctrl-C. */
public final class LocalFleet implements AutoCloseable {
  private final Fleet fleet;
  private final Share share;
  private final Optional<Path> keepLogsIn;
  private final ExecutorService injecting = Executors.newSingleThreadExecutor();
  private Optional<Firewall> firewall = Optional.empty();
  private Optional<Future<?>> injection = Optional.empty();
  private boolean closed;

  /** The peers' files go in a temporary folder. Their logs are copied out at the end. */
  public LocalFleet(Fleet fleet, PactDesign design, Optional<Path> keepLogsIn) throws IOException {
    this.fleet = fleet;
    this.keepLogsIn = keepLogsIn;
    share = new Share(fleet, design, _ -> true, Files.createTempDirectory("muster-fleet"));
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public Fleet fleet() {
    return fleet;
  }

  public Share share() {
    return share;
  }

  /** Starts what is not running, and returns when every site is ready. */
  public void start(Duration limit) throws IOException, InterruptedException {
    share.startAll();
    share.awaitReady(limit);
  }

  /** Whether links can be cut here. */
  public synchronized boolean raiseFirewall() {
    firewall = firewall.or(() -> Firewall.around(fleet));
    return firewall.isPresent();
  }

  /** Lets no other site connect to this one. */
  public synchronized void blockInbound(int site) throws IOException {
    if (!raiseFirewall()) {
      throw new IOException("Closing a site's port needs nftables and root.");
    }
    firewall.orElseThrow().closePort(fleet.endpoints(site).peer());
  }

  public synchronized Injector injector() {
    return new Injector(share, firewall);
  }

  /** From now on the schedule's joiners count as members, so it must then be carried out. */
  public void prepareJoiners(List<Fault> schedule) throws IOException {
    for (Fault fault : schedule) {
      if (fault.kind() == Fault.Kind.JOIN) {
        share.prepare(fault.process());
      }
    }
  }

  /** Returns at once. */
  public void inject(List<Fault> schedule) {
    injection =
        Optional.of(
            injecting.submit(
                () -> {
                  injector().run(schedule);
                  return schedule;
                }));
  }

  /** Waits until the schedule's last fault has been undone. */
  public void awaitCalm() throws IOException, InterruptedException {
    try {
      if (injection.isPresent()) {
        injection.get().get();
      }
    } catch (ExecutionException failure) {
      throw new IOException("A fault could not be injected: " + failure.getCause(), failure);
    }
  }

  @Override
  public void close() {
    injecting.shutdownNow();
    injecting.close();
    try {
      cleanUp();
    } catch (IOException trouble) {
      throw new UncheckedIOException(trouble);
    }
  }

  private synchronized void cleanUp() throws IOException {
    if (closed) {
      return;
    }
    closed = true;
    share.stopAll();
    if (firewall.isPresent()) {
      firewall.get().close();
    }
    if (keepLogsIn.isPresent()) {
      share.copyLogs(keepLogsIn.get());
    }
    MoreFiles.deleteRecursively(share.folder(), RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
