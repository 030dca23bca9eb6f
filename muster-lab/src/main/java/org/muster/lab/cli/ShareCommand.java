package org.muster.lab.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.Share;
import org.muster.lab.fleet.ShareClient;
import org.muster.lab.fleet.ShareServer;
import org.muster.lab.reference.mapreduce.DuckDbWorker;
import org.muster.lab.reference.mapreduce.Worker;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.SiteViews;
import org.muster.testkit.synthetic.LogDesign;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "share",
    sortOptions = false,
    description = {
      "Run this machine's share of a test pact on many machines.",
      "It starts the sites that are not running, and waits until they are ready. They keep running"
          + " when it ends."
    })
public final class ShareCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofMinutes(8);

  @Spec private CommandSpec spec;

  @Option(
      names = "--index",
      description =
          "This machine's place in --hosts, from 0. Leave it out to run all of loopback hosts.")
  private @Nullable Integer index;

  @Option(names = "--dir", required = true, description = "Where its sites keep everything.")
  private Path folder;

  // Lets a drill know every row. It is off because a benchmark needs logs. Turn it on for `muster
  // chaos`. The gain was not measured. See journal/fault-runs.md.
  @Option(names = "--empty", description = "No synthetic logs: `muster chaos` will send them.")
  private boolean empty;

  // Tries a new build without making the logs again. It is off because it interrupts running sites.
  // Turn it on after a change of code. See journal/off-by-default.md.
  @Option(
      names = "--restart",
      description = "Stop the sites first, to start them with this build on the same data.")
  private boolean restart;

  // Lets a benchmark on another machine strike and check these sites. It is off because the command
  // then does not return. Turn it on for such a run. The gain was not measured. See
  // journal/hunt.md.
  @Option(
      names = "--serve",
      description =
          "Then stay, to inject faults and check rows for `muster bench`, until another `muster share` takes over the folder.")
  private boolean serve;

  // Frees the machine. It is off because the command's job is to start sites. Turn it on after the
  // last run. See journal/off-by-default.md.
  @Option(names = "--stop", description = "Only stop the sites.")
  private boolean stop;

  @Option(
      names = "--copy-logs",
      paramLabel = "FOLDER",
      description = "Only copy the sites' logs and the faults' log there.")
  private @Nullable Path logFolder;

  @Mixin private FleetOptions pact;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Fleet fleet = pact.fleet();
    boolean placed =
        index == null ? fleet.isLocal() && !serve : index >= 0 && index < fleet.hosts().size();
    if (!pact.hasHosts() || !placed) {
      throw new IOException(
          "Give --hosts, and as --index this machine's place among them, from 0.");
    }
    LogDesign scenario = pact.scenario();
    Path root = Files.createDirectories(folder).toRealPath();
    PactDesign design = pact.design(fleet, empty ? null : scenario);
    Share share = new Share(fleet, design, machine -> index == null || machine == index, root);
    if (logFolder != null) {
      share.copyLogs(logFolder);
      return ExitCode.OK;
    }
    share.claim(
        "seed %s, %s sites, %s a process, %s hosts, %s"
            .formatted(
                fleet.seed(),
                fleet.founders(),
                fleet.sitesPerProcess(),
                fleet.hosts().size(),
                empty ? "empty" : scenario));
    if (stop || restart) {
      share.stopAll();
    }
    if (!stop) {
      run(fleet, design, share);
    }
    return ExitCode.OK;
  }

  private void run(Fleet fleet, PactDesign design, Share share)
      throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    long start = System.nanoTime();
    if (serve && index != null) {
      Worker worker =
          new DuckDbWorker(
              share.folder().resolve("reference"),
              new SiteViews(design),
              machine -> new ShareClient(fleet, machine));
      ShareServer.start(fleet, index, share, worker);
    }
    share.startAll();

    try {
      share.awaitReady(PATIENCE);
      out.printf(
          "%d sites ready in %.0f s.%n",
          share.sites().cardinality(), (System.nanoTime() - start) / 1e9);
    } catch (IOException unready) {
      if (!serve) {
        throw unready;
      }
      // The driver decides whether a run is worthwhile without them.
      out.println(unready.getMessage());
    }
    if (serve) {
      Thread.currentThread().join();
    }
  }
}
