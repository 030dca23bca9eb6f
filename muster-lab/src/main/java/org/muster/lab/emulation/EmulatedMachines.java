package org.muster.lab.emulation;

import com.google.common.base.Joiner;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.muster.engine.lanes.Cores;

/** Divides this machine into smaller ones of differing speed. With none, it stays undivided. */
public final class EmulatedMachines {
  private final List<EmulatedMachine> machines;
  private final ListMultimap<EmulatedMachine, Process> loops = ArrayListMultimap.create();

  public EmulatedMachines(List<EmulatedMachine> machines) {
    this.machines = machines;
  }

  /** The words before a site's command, which keep its process on its machine's cores. */
  public List<String> launcherOf(int site) {
    return machines.isEmpty()
        ? List.of()
        : List.of("taskset", "--cpu-list", Joiner.on(',').join(homeOf(site).cores()));
  }

  /** Brings each machine down to its speed, until {@link #restoreSpeed}. */
  public void slowDown() throws IOException {
    for (EmulatedMachine machine : machines) {
      if (machine.speed() < 1) {
        for (int core : machine.cores()) {
          loops.put(machine, BusyLoop.start(core, 1 - machine.speed()));
        }
      }
    }
  }

  public void restoreSpeed() {
    loops.values().forEach(Process::destroyForcibly);
    loops.clear();
  }

  /** One reading for each machine. Only the difference between two has a meaning. */
  public List<MachineTime> times() throws IOException {
    List<MachineTime> times = new ArrayList<>();
    for (EmulatedMachine machine : machines) {
      Duration taken = Duration.ZERO;
      for (Process loop : loops.get(machine)) {
        taken =
            taken.plus(
                loop.info()
                    .totalCpuDuration()
                    .orElseThrow(() -> new IOException("A loop that slows a machine has ended.")));
      }
      times.add(
          new MachineTime(
              System.nanoTime() / 1e9 * machine.cores().size(),
              taken.toMillis() / 1e3,
              Cores.idleSeconds(machine.cores())));
    }
    return times;
  }

  /** Sites that join go to the machines after the first, in turn. */
  private EmulatedMachine homeOf(int site) {
    return machines.stream()
        .filter(machine -> machine.sites().contains(site))
        .findFirst()
        .orElseGet(() -> machines.get(1 + site % (machines.size() - 1)));
  }
}
