package org.muster.cli.operating;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.muster.core.identity.Signatures;
import org.muster.peer.configuration.ConfigurationFile;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.enrolment.HomeMachine;
import org.muster.peer.process.PeerHooks;
import org.muster.peer.process.PeerProcess;
import org.muster.runtime.loop.BatchScheduling;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(
    name = "peer",
    description =
        "Run a site in the foreground. SIGTERM is a graceful leave, and SIGHUP reloads the sources and the policy.")
public class PeerCommand implements Callable<Integer> {
  /**
   * The longest that leaving may take. Everything that was acknowledged is on disk already, so it
   * is safe to cut it short.
   */
  private static final Duration LONGEST_LEAVE = Duration.ofSeconds(8);

  private static final Duration LONGEST_DRAIN = Duration.ofSeconds(1);

  /** A service manager must not restart such a peer, which would wait to take the site's place. */
  private static final int RUNS_ELSEWHERE = 4;

  @Parameters(
      arity = "1..*",
      paramLabel = "CONFIGURATION",
      description = "The site's file. Several, or a folder of them, run in this one process.")
  private List<Path> paths;

  @Override
  public Integer call() throws IOException {
    Signatures.preferNativeProvider();
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      files.addAll(ConfigurationFile.within(path));
    }
    // A signal before this is ignored, since the files are read after it. A later one waits for the
    // end of the start.
    CompletableFuture<PeerProcess> started = new CompletableFuture<>();
    HangUps.handle(() -> reload(started.join(), files));
    List<SiteConfiguration> sites = read(files);
    if (sites.isEmpty()) {
      throw new IOException("There is no *.toml file in " + paths.getFirst() + ".");
    }
    QueuedLog log = QueuedLog.install();
    PeerProcess process;
    try {
      process = PeerProcess.start(sites, hooks(files));
      started.complete(process);
    } catch (HomeMachine.CopyException copy) {
      System.err.println(copy.getMessage());
      return RUNS_ELSEWHERE;
    } finally {
      log.drain(LONGEST_DRAIN);
      if (!started.isDone()) {
        // The process ends as soon as it has said why, so that must not wait in the queue.
        log.uninstall();
      }
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> leave(process, log), "leave"));
    BatchScheduling.begin();
    System.err.println(process.awaitFailure());
    return RUNS_ELSEWHERE;
  }

  private static List<SiteConfiguration> read(List<Path> files) throws IOException {
    List<SiteConfiguration> sites = new ArrayList<>();
    for (Path file : files) {
      sites.add(ConfigurationFile.read(file));
    }
    return sites;
  }

  /** Each signal has a thread of its own. */
  private static synchronized void reload(PeerProcess process, List<Path> files) {
    try {
      process.reload(read(files));
    } catch (IOException wrong) {
      process.refuseReload(wrong);
    }
  }

  /** The hooks for the sites that these files configure. */
  protected PeerHooks hooks(List<Path> files) throws IOException {
    return PeerHooks.NONE;
  }

  private static void leave(PeerProcess process, QueuedLog log) {
    // The watchdog has its own thread, because any pool may be what is stuck.
    Thread.ofPlatform()
        .name("halt")
        .daemon()
        .start(
            () -> {
              Uninterruptibles.sleepUninterruptibly(LONGEST_LEAVE);
              Runtime.getRuntime().halt(ExitCode.SOFTWARE);
            });
    try {
      process.close();
    } catch (IOException trouble) {
      LoggerFactory.getLogger(PeerCommand.class).warn("While leaving: {}", trouble.getMessage());
    } finally {
      log.drain(LONGEST_DRAIN);
    }
  }
}
