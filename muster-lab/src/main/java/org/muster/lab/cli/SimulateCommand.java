package org.muster.lab.cli;

import java.io.PrintWriter;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.muster.lab.simulation.pact.Hardships;
import org.muster.lab.simulation.scenarios.Conditions;
import org.muster.lab.simulation.scenarios.Scenario;
import org.muster.lab.simulation.scenarios.ScenarioReport;
import org.muster.lab.simulation.scenarios.Setup;
import org.muster.lab.simulation.scenarios.Sweep;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "simulate",
    subcommands = MeasureCostsCommand.class,
    description = "Runs the protocol in a simulated pact, and checks every promise.")
public final class SimulateCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      defaultValue = "mixed",
      description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  Scenario scenario;

  @Option(names = "--seed", description = "The first seed. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(names = "--seeds", description = "How many seeds to run. Default: ${DEFAULT-VALUE}.")
  int seeds = 1;

  @Option(names = "--sites", description = "The pact's size. Default: the scenario's own.")
  @Nullable Integer sites;

  @Option(names = "--seconds", description = "Simulated length of the scenario's main phase.")
  @Nullable Integer seconds;

  @Option(
      names = "--cores",
      description = "The most that a site can use. Default: the scenario's own.")
  @Nullable Double cores;

  @Option(
      names = "--threads",
      description = "Seeds that run at once, or threads for one seed of hunt. Default: one a core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--table",
      description =
          "For hunt: the costs, as hunt, attack or FILE.jsonl. Default: ${DEFAULT-VALUE}.")
  String table = Conditions.USUAL.table();

  @Option(
      names = "--cost-factor",
      description = "For hunt: multiplies all that peers spend. Default: ${DEFAULT-VALUE}.")
  double costFactor = Conditions.USUAL.costFactor();

  @Option(names = "--flooded-sites", description = "For hunt. Default: ${DEFAULT-VALUE}.")
  int floodedSites = Conditions.USUAL.floodedSites();

  // Predicts whether a victim whose link is full stays in the answers. It is off as it is in the
  // benchmark. Turn it on to predict a run with that option. See journal/the-corner.md.
  @Option(names = "--thin-victim", description = "For hunt: one flooded site has a thin link.")
  boolean thinVictim;

  @Option(
      names = "--commit-millis",
      description = "For hunt: the time between a site's batches. Default: ${DEFAULT-VALUE}.")
  int commitMillis = Conditions.USUAL.commitMillis();

  @Option(names = "--surge-seconds", description = "For hunt. Default: ${DEFAULT-VALUE}.")
  int surgeSeconds = Conditions.USUAL.surgeSeconds();

  @Option(
      names = "--cell-size",
      description = "For hunt: the sites of a cell. Default: the usual number.")
  int cellSize;

  @Option(
      names = "--slow-machine",
      defaultValue = "${sys:muster.simulate.slow:-0}",
      description = "For hunt: the speed, such as 0.2, of a machine with one site in 60.")
  double slowSpeed;

  @Option(
      names = "--cold-factor",
      defaultValue = "${sys:muster.simulate.cold:-1}",
      description = "For hunt: multiplies what a new process spends on cold code.")
  double coldFactor;

  @Option(
      names = "--victims-machine",
      defaultValue = "${sys:muster.simulate.victim:-0}",
      description = "For hunt: the speed of the first flooded site's machine.")
  double victimsSpeed;

  @Option(
      names = "--paused-share",
      defaultValue = "0",
      description = "For hunt: the share of the surge, such as 0.04, for which a peer is paused.")
  double pausedShare;

  // Shows how a run came to its end. It is off because it prints every frame. Turn it on to trace a
  // seed that failed. The gain was not measured. See journal/simulator.md.
  @Option(names = "--narrate", description = "Prints every frame, fault and reply of one seed.")
  boolean narrate;

  @Override
  public Integer call() throws InterruptedException {
    if (seeds < 1
        || threads < 1
        || costFactor <= 0
        || commitMillis < 1
        || floodedSites < 0
        || surgeSeconds < 0
        || cellSize < 0
        || slowSpeed < 0
        || coldFactor <= 0
        || victimsSpeed < 0
        || pausedShare < 0
        || !isPositive(sites)
        || !isPositive(seconds)
        || !isPositive(cores)) {
      throw new ParameterException(spec.commandLine(), "Sizes and counts must be above zero.");
    }
    // The peers' warnings would only tell of the faults that the simulation itself injects.
    System.setProperty("org.slf4j.simpleLogger.log.org.muster", "error");
    Setup setup =
        new Setup(
            seed,
            sites == null ? OptionalInt.empty() : OptionalInt.of(sites),
            seconds == null ? OptionalInt.empty() : OptionalInt.of(seconds),
            cores == null ? OptionalDouble.empty() : OptionalDouble.of(cores),
            new Conditions(
                table,
                costFactor,
                floodedSites,
                thinVictim,
                commitMillis,
                surgeSeconds,
                seeds == 1 ? threads : 1,
                cellSize,
                new Hardships(slowSpeed, coldFactor, victimsSpeed, pausedShare)));
    PrintWriter out = spec.commandLine().getOut();
    return seeds == 1 || narrate ? runOne(setup, out) : sweep(setup, out);
  }

  private int runOne(Setup setup, PrintWriter out) {
    try {
      ScenarioReport report =
          narrate ? scenario.narrate(setup, out::println) : scenario.run(setup, out::println);
      out.printf(
          "Every promise held: %,d sites, %,d queries, %,d answers, %,d frames; trace %016x%n",
          report.sites(), report.queries(), report.answers(), report.frames(), report.trace());
      return ExitCode.OK;
    } catch (Scenario.Failure failure) {
      failure.printStackTrace(spec.commandLine().getErr());
      return ExitCode.SOFTWARE;
    }
  }

  private int sweep(Setup first, PrintWriter out) throws InterruptedException {
    Sweep sweep =
        Sweep.run(scenario, first, seeds, threads, failure -> out.println(failure.getMessage()));
    out.println(sweep.summary());
    return sweep.failures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static boolean isPositive(@Nullable Number number) {
    return number == null || number.doubleValue() > 0;
  }
}
