package org.muster.protocol.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Directory;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.transport.Transport;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/** A paused host stands for a busy one: its machine takes what is sent, and no reply comes. */
class SpotCheckTest {
  private static final int LARGE_PACT = 200;
  private static final int FIRST_CALLED = 10;

  private final World world = new World(1);
  private final Map<String, Host> hosts = new HashMap<>();
  private final List<Boolean> results = new ArrayList<>();
  private boolean dialsAreTaken;

  @Test
  void nobodyIsDialledInPlaceOfBusyMembers() {
    Overlay site = linkedSiteOf(LARGE_PACT);
    long dials = world.network().dials();
    nearestTo(site).forEach(Host::pause);

    check(site);
    world.runFor(8_000);

    assertThat(nearestTo(site)).allMatch(host -> site.detector().suspects(host.site()));
    assertThat(world.network().dials()).isEqualTo(dials);
    assertThat(results).isEmpty();
    nearestTo(site).forEach(Host::resume);
    world.runFor(1_000);
    assertThat(results).containsExactly(true);
  }

  @Test
  void membersThatStayStalledAreReplacedInTheEnd() {
    Overlay site = linkedSiteOf(LARGE_PACT);
    nearestTo(site).forEach(Host::pause);

    check(site);
    world.runFor(13_000);

    assertThat(results).containsExactly(true);
  }

  @Test
  void membersThatAreCutOffAreNotAwaited() {
    Overlay site = linkedSiteOf(LARGE_PACT);
    world.network().partition(nearestTo(site).stream().map(Host::site).toList());

    check(site);
    world.runFor(5_000);

    assertThat(results).containsExactly(true);
  }

  @Test
  void aSmallPactDoesNotAwaitBusyMembers() {
    Overlay site = linkedSiteOf(40);
    nearestTo(site).forEach(Host::pause);

    check(site);
    world.runFor(5_000);

    assertThat(results).containsExactly(true);
  }

  @Test
  void aCoordinatorThatHoldsNoRoundReportsNoMajorityToCheck() {
    dialsAreTaken = true;
    Overlay site = linkedSiteOf(1_000);
    Cells cells = Cells.of(site.roster());
    for (String neighbour : site.neighbours()) {
      if (cells.cellOf(neighbour) != cells.cellOf(site.self())) {
        requireNonNull(hosts.get(neighbour)).pause();
      }
      site.detector().check(neighbour, 0);
    }
    world.runFor(2_000);
    Gossip gossip = new Gossip(site, new Directory(site.self(), site.roster()));
    RollCallRequests requests = new RollCallRequests(site, gossip);
    assertThat(requests.isSwamped()).isTrue();
    RollCallCoordinator coordinator = new RollCallCoordinator(site, gossip, requests);
    site.calls()
        .serve(
            RollCallCoordinator.COORDINATE,
            (request, responder) ->
                coordinator.join(new RollCallRequests.Waiter<>(request, responder)));

    Attempt.call(
        site,
        site.self(),
        RollCallCoordinator.COORDINATE,
        RollCallRequest.getDefaultInstance(),
        tally -> results.add(Quorum.isReachedForReading(tally)),
        () -> {});
    world.runFor(100);

    assertThat(results).containsExactly(false);
  }

  /** Makes a pact, and returns a site that has links to its nearest members alone. */
  private Overlay linkedSiteOf(int members) {
    Roster roster = SeededPact.of(members).roster();
    Overlay site =
        roster.members().stream().map(member -> attendee(roster, member)).toList().getFirst();
    nearestTo(site).forEach(host -> site.detector().check(host.site(), 0));
    world.runFor(2_000);
    return site;
  }

  private Overlay attendee(Roster roster, Member member) {
    String site = member.site();
    Host host = hosts.computeIfAbsent(site, world::addHost);
    Overlay overlay =
        new Overlay(
            site, host.loop(), transportOf(host), () -> roster, ModelNotary.of(roster, site));
    Attendance present =
        Attendance.newBuilder().setDigest(roster.digest()).addEstablished(member.id()).build();
    overlay.calls().serve(CellRollCall.CALL_MEMBER, (_, responder) -> responder.reply(present));
    overlay.listen();
    return overlay;
  }

  /** The simulator has no handshakes that a machine has taken and its peer has yet to answer. */
  private Transport transportOf(Host host) {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) ->
            dialsAreTaken && method.getName().equals("isAcknowledged")
                ? true
                : method.invoke(host.transport(), arguments));
  }

  private List<Host> nearestTo(Overlay site) {
    return site.nearest(Member.idOf(site.self()), FIRST_CALLED + 1).stream()
        .skip(1)
        .map(member -> hosts.get(member.site()))
        .toList();
  }

  private void check(Overlay site) {
    Gossip gossip = new Gossip(site, new Directory(site.self(), site.roster()));
    new SpotCheck(site, gossip, SpotCheck.nearest(site), List.of(), Quorum::isReached, results::add)
        .advance();
  }
}
