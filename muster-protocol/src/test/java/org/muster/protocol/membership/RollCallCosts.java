package org.muster.protocol.membership;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.muster.protocol.membership.RosterPeers.Replica;
import org.muster.testkit.SeededPact;

/**
 * Measures membership alone in the simulator, for journal/roll-calls.md. Arguments: {@code start}
 * or {@code churn}, the number of sites, and for a start, the seconds over which it is spread.
 */
final class RollCallCosts {
  private static final int CHURN_SECONDS = 40;

  private final RosterPeers pact;
  private final RandomGenerator random;
  private final SetMultimap<String, String> heardFrom = HashMultimap.create();

  private RollCallCosts(int sites) {
    pact = new RosterPeers(1, SeededPact.of(sites));
    random = pact.world.newRandom();
    pact.world.network().observe((from, to, _) -> heardFrom.put(to, from));
  }

  static void main(String[] arguments) {
    RollCallCosts costs = new RollCallCosts(Integer.parseInt(arguments[1]));
    if (arguments[0].equals("start")) {
      costs.start(Integer.parseInt(arguments[2]) * 1_000);
    } else {
      costs.churn();
    }
  }

  private void start(int spreadMillis) {
    for (Replica replica : pact.all()) {
      replica.host.crash();
      pact.world.schedule(random.nextInt(spreadMillis), replica::restart);
    }
    pact.world.runFor(spreadMillis);
    boolean ready = pact.eventually(120_000, Replica::isReady);
    System.out.printf(
        "ready %s, %d ms after the last start; %d events; %d frames; %d MB; one site heard from %d%n",
        ready,
        pact.world.now() - spreadMillis,
        pact.world.eventsExecuted(),
        pact.world.network().framesDelivered(),
        bytesSent() >> 20,
        mostHeardFrom());
  }

  /** Five per cent a minute: a quarter of them join, the rest lose power for twenty seconds. */
  private void churn() {
    pact.eventually(120_000, Replica::isReady);
    pact.world.runFor(5_000);
    int sites = pact.all().size();
    long idle = -bytesSent();
    pact.world.runFor(CHURN_SECONDS * 1_000);
    idle += bytesSent();
    long before = bytesSent();
    Map<Replica, Long> startedAt = new LinkedHashMap<>();
    List<Long> waits = new ArrayList<>();
    for (int event = 0; event < sites * CHURN_SECONDS / 1_200; event++) {
      Replica victim = pact.get(random.nextInt(sites));
      Runnable comeBack =
          () -> {
            victim.restart();
            startedAt.put(victim, pact.world.now());
          };
      Runnable fail =
          () -> {
            victim.host.losePower();
            pact.world.schedule(20_000, comeBack);
          };
      Runnable join = () -> startedAt.put(pact.join(), pact.world.now());
      pact.world.schedule(random.nextInt(CHURN_SECONDS * 1_000), event % 4 == 0 ? join : fail);
    }
    for (int step = 0; step < 2 * CHURN_SECONDS * 20; step++) {
      pact.world.runFor(50);
      for (Replica replica : List.copyOf(startedAt.keySet())) {
        if (replica.isReady()) {
          waits.add(pact.world.now() - requireNonNull(startedAt.remove(replica)));
        }
      }
    }
    Collections.sort(waits);
    System.out.printf(
        "%d ready, %d not; median %d ms, worst %d ms; %d kB for each, above %d B/s a site when idle; one site heard from %d%n",
        waits.size(),
        startedAt.size(),
        waits.get(waits.size() / 2),
        waits.getLast(),
        (bytesSent() - before - 2 * idle) / waits.size() / 1024,
        idle / CHURN_SECONDS / sites,
        mostHeardFrom());
  }

  private long bytesSent() {
    return pact.all().stream().mapToLong(replica -> replica.host.bytesSent()).sum();
  }

  private int mostHeardFrom() {
    return heardFrom.asMap().values().stream().mapToInt(Collection::size).max().orElse(0);
  }
}
