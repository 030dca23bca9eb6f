package org.muster.lab.cli;

import java.util.List;
import org.muster.cli.Main;

/** The {@code muster} program of a checkout: the released commands, and those that test them. */
public final class LabMain {
  private LabMain() {}

  public static void main(String[] arguments) {
    Main.run(
        List.of(
            DemoCommand.class,
            ClusterCommand.class,
            SimulateCommand.class,
            BenchCommand.class,
            HistoryBenchCommand.class,
            ChaosCommand.class,
            ShareCommand.class,
            TestPeerCommand.class),
        arguments);
  }
}
