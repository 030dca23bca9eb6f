package org.muster.lab.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.muster.lab.fleet.Fault;
import org.muster.lab.fleet.LocalFleet;

/** Kills every peer at once, in the middle of questions and batches, and starts them all again. */
public record BlackoutDrill(Duration loadBefore, int analysts) implements Drill {
  private static final long DARK_MILLIS = 2_000;

  @Override
  public List<Finding> run(LocalFleet pact, Clients clients)
      throws IOException, InterruptedException {
    long at = System.currentTimeMillis() + loadBefore.toMillis();
    pact.inject(
        pact.share().processes().stream()
            .map(process -> new Fault(Fault.Kind.CRASH, process, at, at + DARK_MILLIS))
            .toList());
    clients.traffic().backToBack(analysts, loadBefore.plusMillis(DARK_MILLIS));
    pact.awaitCalm();
    return List.of();
  }
}
