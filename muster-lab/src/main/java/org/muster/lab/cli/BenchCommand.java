package org.muster.lab.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.muster.engine.lanes.Cores;
import org.muster.lab.bench.BenchRun;
import org.muster.lab.bench.Load;
import org.muster.lab.bench.Profile;
import org.muster.lab.bench.Report;
import org.muster.lab.bench.Workload;
import org.muster.lab.emulation.EmulatedMachine;
import org.muster.lab.emulation.EmulatedMachines;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.Machines;
import org.muster.lab.fleet.ManyMachines;
import org.muster.lab.fleet.OneMachine;
import org.muster.testkit.synthetic.LogDesign;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    sortOptions = false,
    description = {
      "Measure a pact under the attack load, the hunt or a smaller stand-in, and check its answers.",
      "It starts a pact on this machine, unless --hosts names one that `muster share --serve` runs."
    },
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:measured, and no answer was wrong",
      "1:a wrong answer, no rows checked, or other trouble"
    })
public final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private FleetOptions pact;

  @Option(
      names = "--load",
      description = {
        "The questions: attack, hunt, a file of shapes, or a blend such as hunt+FILE. After alone:"
            + " they are asked one at a time, and after surge: the steady phase is left out. May be"
            + " repeated. The default is the profile's."
      })
  private List<String> loadNames = new ArrayList<>();

  @Option(
      names = "--mix",
      split = ",",
      paramLabel = "SHAPE",
      description = "Only these shapes, or for the hunt these classes, as a report names them.")
  private List<String> only = new ArrayList<>();

  @Option(
      names = "--question-seed",
      description = "For the questions alone. The default is --seed.")
  private @Nullable Long questionSeed;

  @Option(
      names = "--thresholds-for",
      paramLabel = "SITES",
      description =
          "Ask for as many sites in HAVING as a pact of this size would: about 40 for 3000.")
  private @Nullable Integer thresholdSites;

  @Option(
      names = "--machine-cores",
      defaultValue = "4",
      description =
          "In the corner: the cores of each emulated machine, with three sites to a core (4).")
  private int machineCores;

  @Mixin private WorkloadOptions phases;

  @Option(
      names = "--ready-seconds",
      defaultValue = "480",
      description = "How long to wait for the sites, before each load (480).")
  private int readySeconds;

  @Option(
      names = "--out",
      defaultValue = "target/bench",
      description = "Where the report goes, as text, JSON, CSV and a plot (target/bench).")
  private Path folder;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Fleet fleet = pact.fleet();
    EmulatedMachines emulated = new EmulatedMachines(layOut(fleet));
    LogDesign scenario = pact.scenario();
    Workload workload = phases.workload(pact.profile());
    List<Load> loads = loads(scenario, thresholdSites == null ? fleet.founders() : thresholdSites);
    PrintWriter progress = spec.commandLine().getErr();
    List<Report> reports;
    try (Machines machines =
        pact.hasHosts()
            ? new ManyMachines(fleet, progress)
            : new OneMachine(
                fleet, pact.design(fleet, scenario), emulated, folder.resolve("logs"))) {
      reports =
          new BenchRun(
                  pact.profile(),
                  fleet,
                  scenario,
                  workload,
                  phases.churn(workload),
                  machines,
                  progress)
              .run(loads, Duration.ofSeconds(readySeconds), folder);
    }
    progress.printf("The report is in %s.%n", folder);
    reports.forEach(
        report -> spec.commandLine().getOut().append('\n').append(report.text()).flush());
    if (reports.stream().allMatch(report -> report.exactness().checkedInAll() == 0)) {
      throw new IOException("The run has failed: no answer had its rows checked.");
    }
    return reports.stream().allMatch(Report::keptPromises) ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private List<EmulatedMachine> layOut(Fleet fleet) throws IOException {
    if (pact.profile() != Profile.CORNER) {
      return List.of();
    }
    if (pact.hasHosts() || fleet.sitesPerProcess() > 1) {
      throw new ParameterException(
          spec.commandLine(), "The corner runs on this machine, with a process for each site.");
    }
    try {
      return EmulatedMachine.corner(fleet.founders(), Cores.allowed(), machineCores);
    } catch (IllegalArgumentException misfit) {
      throw new ParameterException(spec.commandLine(), misfit.getMessage(), misfit);
    }
  }

  private List<Load> loads(LogDesign scenario, int sites) throws IOException {
    List<Load> loads = new ArrayList<>();
    long seed = questionSeed == null ? scenario.seed() : questionSeed;
    String usual = pact.profile().isHunt() ? "hunt" : "attack";
    for (String name : loadNames.isEmpty() ? List.of(usual) : loadNames) {
      loads.add(Load.parse(name, only, scenario, sites, seed + loads.size()));
    }
    return loads;
  }
}
