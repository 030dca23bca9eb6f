package org.muster.lab.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.muster.lab.fleet.Churn;
import org.muster.lab.fleet.Fault;
import org.muster.lab.fleet.Fault.Kind;
import org.muster.lab.fleet.Health;
import org.muster.lab.fleet.LocalFleet;

/** Faults on a schedule, while analysts ask back to back. */
public record ChurnDrill(Churn churn, int analysts) implements Drill {
  static final long RESTART_MILLIS = 15_000;

  /**
   * Makes a drill with short absences of every kind, including cuts, so that a short run meets
   * many.
   */
  public static ChurnDrill rough(double percentPerMinute, Duration length, int analysts) {
    List<Kind> kinds =
        List.of(
            Kind.CRASH,
            Kind.CRASH,
            Kind.LEAVE,
            Kind.STALL,
            Kind.STALL,
            Kind.CUT,
            Kind.CUT,
            Kind.JOIN);
    return new ChurnDrill(
        new Churn(percentPerMinute, 8_000, kinds, length.toMillis(), length.toMillis() / 2),
        analysts);
  }

  /**
   * Makes a drill with the attack load's churn, which leaves holes in the dissemination of a
   * question.
   */
  public static ChurnDrill holes(double percentPerMinute, Duration length, int analysts) {
    return new ChurnDrill(
        new Churn(percentPerMinute, 60_000, Churn.USUAL_KINDS, length.toMillis(), -1), analysts);
  }

  @Override
  public List<Finding> run(LocalFleet pact, Clients clients)
      throws IOException, InterruptedException {
    List<Finding> findings = new ArrayList<>();
    pact.prepareJoiners(churn.schedule(pact.fleet(), 0));
    List<Fault> faults = churn.schedule(pact.fleet(), System.currentTimeMillis());
    if (churn.kinds().contains(Kind.CUT) && !pact.raiseFirewall()) {
      faults = faults.stream().filter(fault -> fault.kind() != Kind.CUT).toList();
      findings.add(new Finding("Cuts, which need nftables and root", false, 0, List.of()));
    }
    findings.addAll(
        askDuring(faults, Duration.ofMillis(churn.lengthMillis()), analysts, pact, clients));
    return findings;
  }

  /** Injects the faults under load, and checks that the sites which they spared were counted. */
  static List<Finding> askDuring(
      List<Fault> faults, Duration length, int analysts, LocalFleet pact, Clients clients)
      throws IOException, InterruptedException {
    Health health = new Health(pact.fleet(), faults, RESTART_MILLIS);
    clients.feed(health.members(Long.MAX_VALUE));
    pact.inject(faults);
    clients.traffic().backToBack(analysts, length);
    pact.awaitCalm();
    return new HistoryChecker(clients.history()).underFaults(health);
  }
}
