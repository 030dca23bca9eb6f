package org.muster.lab.chaos;

import java.io.IOException;
import java.util.List;
import org.muster.lab.fleet.LocalFleet;

/**
 * One way of injecting faults into a pact on this machine. It undoes its faults before it returns.
 */
public interface Drill {
  /**
   * Runs the drill, and returns its own findings. The promises that hold in every drill are checked
   * later.
   */
  List<Finding> run(LocalFleet pact, Clients clients) throws IOException, InterruptedException;

  /** Does whatever must be done before the peers start. */
  default void prepare(LocalFleet pact) throws IOException {}

  /** What the peers' JVMs must be started with. */
  default List<String> javaOptions() throws IOException {
    return List.of();
  }
}
