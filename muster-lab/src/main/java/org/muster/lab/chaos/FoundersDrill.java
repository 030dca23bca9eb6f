package org.muster.lab.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.lab.fleet.Fault;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.LocalFleet;

/** Every founder is dead, while analysts ask, two processes join and another restarts. */
public record FoundersDrill(Duration length, int analysts) implements Drill {
  @Override
  public List<Finding> run(LocalFleet pact, Clients clients)
      throws IOException, InterruptedException {
    pact.prepareJoiners(schedule(pact.fleet(), 0));
    List<Fault> faults = schedule(pact.fleet(), System.currentTimeMillis());
    return ChurnDrill.askDuring(faults, length, analysts, pact, clients);
  }

  private List<Fault> schedule(Fleet fleet, long start) {
    long step = length.toMillis() / 8;
    List<Fault> faults = new ArrayList<>();
    IntStream.range(0, fleet.enrolment().founders())
        .map(fleet::processOf)
        .distinct()
        .forEach(
            process -> faults.add(new Fault(Fault.Kind.CRASH, process, start, start + 8 * step)));
    int joiner = fleet.foundingProcesses();
    faults.add(new Fault(Fault.Kind.JOIN, joiner, start + step, start + step));
    faults.add(new Fault(Fault.Kind.CRASH, joiner - 1, start + 2 * step, start + 3 * step));
    faults.add(new Fault(Fault.Kind.JOIN, joiner + 1, start + 4 * step, start + 4 * step));
    return faults;
  }
}
