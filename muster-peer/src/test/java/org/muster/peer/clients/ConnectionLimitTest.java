package org.muster.peer.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.muster.peer.clients.ConnectionLimit.Place;

class ConnectionLimitTest {
  private final ConnectionLimit limit = new ConnectionLimit(4);
  private final List<String> closed = new ArrayList<>();

  @Test
  void aFloodDisplacesItsOwnOldestConnections() {
    admit(1, "logging in");
    admit(2, "known").orElseThrow().authenticate();
    List.of("a", "b", "c", "d").forEach(name -> admit(2, name));

    assertThat(admit(3, "newcomer")).isPresent();
    assertThat(closed).containsExactly("a", "b", "c");
  }

  @Test
  void notEvenAnAddressWithATokenCanShutThePort() {
    List.of("a", "b", "c", "d").forEach(name -> admit(1, name).orElseThrow().authenticate());

    assertThat(admit(2, "newcomer")).isPresent();
    assertThat(admit(1, "e")).isEmpty();
    assertThat(closed).containsExactly("a");
  }

  @Test
  void aPortThatIsFairlySharedTurnsANewcomerAwayUntilSomeoneLeaves() {
    List<Place> places =
        List.of(1, 1, 2, 2).stream().map(host -> admit(host, "known").orElseThrow()).toList();
    places.forEach(Place::authenticate);

    assertThat(admit(3, "early")).isEmpty();
    places.getFirst().leave();
    assertThat(admit(3, "late")).isPresent();
    assertThat(closed).isEmpty();
  }

  private Optional<Place> admit(int host, String name) {
    return limit.admit(InetAddress.ofLiteral("192.0.2." + host), () -> closed.add(name));
  }
}
