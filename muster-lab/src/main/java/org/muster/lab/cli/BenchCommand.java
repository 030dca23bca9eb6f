package org.muster.lab.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.muster.lab.bench.Benchmark;
import org.muster.lab.bench.Report;
import org.muster.lab.bench.Workload;
import org.muster.lab.fleet.Fault;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.Health;
import org.muster.lab.fleet.LocalFleet;
import org.muster.lab.fleet.Survey;
import org.muster.testkit.synthetic.LogDesign;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    sortOptions = false,
    description = {
      "Measure a pact under the attack load, or a smaller stand-in, and check its answers.",
      "It starts a pact on this machine, unless --hosts names one that `muster share` runs."
    },
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:measured, and no answer was wrong",
      "1:a wrong answer, none at all, or other trouble"
    })
public final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private FleetOptions pact;
  @Mixin private WorkloadOptions phases;

  @Option(
      names = "--ready-seconds",
      defaultValue = "480",
      description = "How long to wait for the sites (480).")
  private int readySeconds;

  @Option(
      names = "--out",
      defaultValue = "target/bench",
      description = "Where the report goes, as text, JSON, CSV and a plot (target/bench).")
  private Path folder;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Fleet fleet = pact.fleet();
    LogDesign scenario = pact.scenario();
    Workload workload = phases.workload(pact.profile());
    Benchmark benchmark = new Benchmark(scenario, fleet.founders(), workload, progress());
    progress().printf("Waiting for %,d sites.%n", fleet.founders());
    Report report =
        pact.hasHosts()
            ? drive(fleet, workload, benchmark)
            : runHere(fleet, scenario, workload, benchmark);
    progress().printf("The report is in %s.%n%n", folder);
    spec.commandLine().getOut().append(report.text()).flush();
    return report.exactness().answers() > 0 && report.exactness().wrong().isEmpty()
        ? ExitCode.OK
        : ExitCode.SOFTWARE;
  }

  private Report runHere(Fleet fleet, LogDesign scenario, Workload workload, Benchmark benchmark)
      throws IOException, InterruptedException {
    Report.Size size;
    Health health;
    try (LocalFleet local =
        new LocalFleet(
            fleet,
            fleet.design(scenario, pact.javaOptions()),
            Optional.of(folder.resolve("logs")))) {
      long start = System.nanoTime();
      local.start(Duration.ofSeconds(readySeconds));
      size = size(fleet, start, 0);
      benchmark.warmUp(health(fleet, List.of()));
      health = health(fleet, phases.churn(workload).schedule(fleet, System.currentTimeMillis()));
      local.inject(health.faults());
      benchmark.measure(health);
    }
    return benchmark.report(size, health, folder);
  }

  private Report drive(Fleet fleet, Workload workload, Benchmark benchmark)
      throws IOException, InterruptedException {
    Optional<Long> churnAt = phases.churnAtMillis();
    Health health =
        health(
            fleet,
            churnAt
                .map(millis -> phases.churn(workload).schedule(fleet, millis))
                .orElse(List.of()));
    long start = System.nanoTime();
    int neverReady =
        Survey.awaitReady(fleet, health::healthyNow, Duration.ofSeconds(readySeconds))
            .cardinality();
    Report.Size size = size(fleet, start, neverReady);
    benchmark.warmUp(health);
    long early = churnAt.map(millis -> millis - System.currentTimeMillis()).orElse(0L);
    if (early != 0) {
      progress()
          .printf(
              early > 0 ? "Churn begins in %d s.%n" : "Churn began %d s ago.%n",
              Math.abs(early) / 1000);
    }
    Thread.sleep(Math.max(0, early));
    benchmark.measure(health);
    return benchmark.report(size, health, folder);
  }

  private Health health(Fleet fleet, List<Fault> faults) {
    return new Health(fleet, faults, pact.profile().restartSeconds() * 1000L);
  }

  private Report.Size size(Fleet fleet, long startNanos, int neverReady) throws IOException {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    progress()
        .printf(
            "Ready after %.0f s%s.%n", seconds, neverReady == 0 ? "" : ", but for " + neverReady);
    return new Report.Size(
        pact.profile().label(),
        fleet.seed(),
        fleet.founders(),
        fleet.foundingProcesses(),
        fleet.isLocal() ? 1 : fleet.hosts().size(),
        Runtime.getRuntime().availableProcessors(),
        pact.scenario().scale(),
        fleet.emulatedLinks(),
        seconds,
        neverReady);
  }

  private PrintWriter progress() {
    return spec.commandLine().getErr();
  }
}
