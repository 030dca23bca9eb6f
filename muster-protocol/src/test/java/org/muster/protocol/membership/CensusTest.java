package org.muster.protocol.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.muster.protocol.membership.RosterPeers.Replica;

class CensusTest {
  private static final long MINUTE = 60_000;

  @Test
  void onePeerLearnsOfEverySilenceThoughItsObserversHaveRestarted() {
    RosterPeers pact = watching(100);
    List<Replica> vanished = pact.all().subList(90, 100);
    vanished.forEach(replica -> replica.host.crash());
    pact.world.runFor(11 * MINUTE);
    pact.all()
        .subList(0, 90)
        .forEach(
            replica -> {
              replica.host.crash();
              restart(replica);
            });
    restart(pact.get(99));
    pact.world.runFor(MINUTE);

    assertThat(silentFor(9 * MINUTE, pact)).containsExactlyInAnyOrderElementsOf(pact.names(90, 99));
  }

  @Test
  void aPeerDoesNotBlameOthersForItsOwnAbsence() {
    RosterPeers pact = watching(8);
    pact.get(0).host.crash();
    pact.world.runFor(20 * MINUTE);
    pact.get(1).host.crash();
    restart(pact.get(0));
    pact.world.runFor(2 * MINUTE);

    assertThat(silentFor(MINUTE, pact)).isEqualTo(pact.names(1, 2));
    assertThat(silentFor(3 * MINUTE, pact)).isEmpty();
  }

  private static RosterPeers watching(int sites) {
    RosterPeers pact = RosterPeers.founded(1, sites);
    pact.all().forEach(replica -> replica.census.start());
    pact.world.runFor(10_000);
    return pact;
  }

  private static void restart(Replica replica) {
    replica.restart();
    replica.census.start();
  }

  private static List<String> silentFor(long millis, RosterPeers pact) {
    Map<String, Sighting> census = new TreeMap<>();
    pact.get(0).census.take(census::putAll);
    pact.world.runFor(10_000);
    assertThat(census).hasSameSizeAs(pact.all());
    return census.values().stream()
        .filter(one -> one.getSilentMillis() >= millis)
        .map(Sighting::getSite)
        .toList();
  }
}
