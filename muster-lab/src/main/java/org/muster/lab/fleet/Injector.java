package org.muster.lab.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Carries out one machine's part of a schedule, and logs what it did in {@code faults.log}. */
public final class Injector {
  private record Step(Fault fault, boolean undo) {
    long millis() {
      return undo ? fault.endMillis() : fault.startMillis();
    }
  }

  private final Share share;
  private final Optional<Firewall> firewall;

  /** The firewall is needed only for cuts. */
  public Injector(Share share, Optional<Firewall> firewall) {
    this.share = share;
    this.firewall = firewall;
  }

  /** Returns when the last fault has been undone. Faults that are already over are passed over. */
  void run(List<Fault> schedule) throws IOException, InterruptedException {
    run(schedule, new CountDownLatch(1));
  }

  /** The same, but once the latch opens it begins no more faults, and undoes the present ones. */
  void run(List<Fault> schedule, CountDownLatch stop) throws IOException, InterruptedException {
    List<Step> steps = new ArrayList<>();
    for (Fault fault : schedule) {
      boolean join = fault.kind() == Fault.Kind.JOIN;
      if (share.has(fault.process()) && (join || fault.endMillis() > System.currentTimeMillis())) {
        steps.add(new Step(fault, false));
        if (!join) {
          steps.add(new Step(fault, true));
        }
      }
    }
    steps.sort(Comparator.comparingLong(Step::millis));
    Set<Fault> inflicted = new HashSet<>();
    for (Step step : steps) {
      boolean stopped =
          stop.await(step.millis() - System.currentTimeMillis(), TimeUnit.MILLISECONDS);
      if (stopped && !inflicted.contains(step.fault())) {
        continue;
      }
      inflicted.add(step.fault());
      if (step.undo()) {
        undo(step.fault());
      } else {
        inflict(step.fault());
      }
      log(step);
    }
  }

  public void inflict(Fault fault) throws IOException {
    int process = fault.process();
    switch (fault.kind()) {
      case CRASH -> share.kill(process);
      case LEAVE -> share.askToLeave(process);
      case STALL -> share.pause(process);
      case CUT -> firewall.orElseThrow().cut(share.hostOf(process));
      case JOIN -> share.start(process);
    }
  }

  public void undo(Fault fault) throws IOException {
    int process = fault.process();
    switch (fault.kind()) {
      case CRASH, LEAVE -> share.restart(process);
      case STALL -> share.resume(process);
      case CUT -> firewall.orElseThrow().heal(share.hostOf(process));
      case JOIN -> {}
    }
  }

  private void log(Step step) throws IOException {
    long now = System.currentTimeMillis();
    String line =
        "%s %s%s process %d, %d ms late%n"
            .formatted(
                Instant.ofEpochMilli(now),
                step.undo() ? "end of " : "",
                step.fault().kind(),
                step.fault().process(),
                now - step.millis());
    Files.writeString(share.faultLog(), line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }
}
