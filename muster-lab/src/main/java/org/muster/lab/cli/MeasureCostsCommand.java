package org.muster.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.muster.lab.simulation.costs.CostMeter;
import org.muster.lab.simulation.costs.CostTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "measure",
    description = "Measures a load's costs with the real planner and engine, for the simulator.")
final class MeasureCostsCommand implements Callable<Integer> {
  @Parameters(index = "0", description = "One of ${COMPLETION-CANDIDATES}.")
  CostMeter.Load load = CostMeter.Load.HUNT;

  @Parameters(index = "1", description = "The table to write.")
  Path table = Path.of("");

  @Option(
      names = "--folder",
      required = true,
      description = "Where to keep the logs. A later run of the same load uses them again.")
  Path folder = Path.of("");

  @Option(names = "--questions", description = "How many to measure. Default: ${DEFAULT-VALUE}.")
  int questions = 400;

  @Override
  public Integer call() throws IOException, SQLException {
    CostMeter.measure(load, folder.resolve(load.name()), CostTable.CELL_SIZE, 1, questions)
        .write(table);
    return ExitCode.OK;
  }
}
