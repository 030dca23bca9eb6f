package org.muster.protocol.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;
import org.muster.protocol.ForwardingLoop;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.dht.Key;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/** Whom a peer dials and when, and how it reaches a successor. */
class OverlayTest {
  private static final int FOUNDERS = 80;
  private static final int SLOT = 0;
  private static final int ROUND_TRIP_MILLIS = 100;

  private final World world = new World(1);
  private final SeededPact pact = SeededPact.of(FOUNDERS);
  private final Cells cells = Cells.of(pact.roster());
  private final String root = ranked(0).getFirst();
  private final String owner = ranked(1).getFirst();
  private final Map<String, Host> hosts = new LinkedHashMap<>();
  private final Map<String, Overlay> overlays = new LinkedHashMap<>();
  private final List<Long> timersOfRoot = new ArrayList<>();
  private Roster roster = pact.roster();

  @BeforeEach
  void startPact() {
    world.network().setRoundTrips(ROUND_TRIP_MILLIS, ROUND_TRIP_MILLIS);
    roster.members().forEach(member -> hosts.put(member.site(), world.addHost(member.site())));
    hosts.keySet().forEach(this::start);
    world.runFor(30_000);
  }

  @Test
  void aSuccessorKeepsTheRoleWhileItsOwnerWarmsUp() {
    assertThat(aggregator()).isEqualTo(owner);
    host(owner).crash();
    world.runFor(20_000);
    assertThat(aggregator()).isEqualTo(ranked(1).get(1));

    host(owner).restart();
    start(owner);
    world.runFor(5_000);
    assertThat(overlay(root).detector().isLinked(owner)).isTrue();
    assertThat(aggregator()).isEqualTo(ranked(1).get(1));

    world.runFor(15_000);
    assertThat(aggregator()).isEqualTo(owner);
  }

  @Test
  void aHandshakeThatDragsIsNotSpreadAsADoubt() {
    String stranger = stranger();
    List<Frame> frames = new ArrayList<>();
    world.network().observe((_, _, frame) -> frames.add(frame));
    host(stranger).pause();
    overlay(root).detector().check(stranger, 0);
    world.runFor(3_000);
    assertThat(overlay(root).detector().suspects(stranger)).isTrue();
    assertThat(frames).noneMatch(Frame::hasDoubt);
  }

  @Test
  void newNeighboursAreDialledAtDifferentMoments() {
    List<String> newcomers = admitCellMatesOfRoot();
    newcomers.forEach(site -> hosts.put(site, world.addHost(site)));
    Map<String, Long> reachedAt = new LinkedHashMap<>();
    // They only listen, so every link is of the root's making.
    newcomers.forEach(site -> overlayOn(site, host(site).loop()).links().start());
    world.network().observe((_, to, _) -> reachedAt.putIfAbsent(to, world.now()));
    var _ = overlay(root).neighbours();
    world.runFor(3_000);
    assertThat(reachedAt).containsKeys(newcomers.toArray(String[]::new));
    List<Long> moments = newcomers.stream().map(reachedAt::get).toList();
    assertThat(Collections.max(moments) - Collections.min(moments)).isGreaterThan(300);
  }

  /** Two sites join a large pact each second, and each time its absent neighbours are the same. */
  @Test
  void aNewRosterPlansDialsOnlyForTheNeighboursThatItAdds() {
    host(owner).crash();
    world.runFor(5_000);
    List<String> before = overlay(root).neighbours();
    var _ = admitCellMatesOfRoot();
    timersOfRoot.clear();
    List<String> after = overlay(root).neighbours();
    assertThat(after).contains(owner);
    assertThat(timersOfRoot).hasSize((int) after.stream().filter(s -> !before.contains(s)).count());
  }

  /** An owner in another cell that the root has no link to. */
  private String stranger() {
    return IntStream.range(0, cells.slots())
        .mapToObj(slot -> cells.owner(slot, 1, _ -> true).orElseThrow().site())
        .filter(site -> !overlay(root).detector().isLinked(site))
        .findFirst()
        .orElseThrow();
  }

  private String aggregator() {
    return Dht.of(overlay(root)).choose(Key.inCell(cells.bits(), 1, SLOT), _ -> true).orElseThrow();
  }

  private List<String> admitCellMatesOfRoot() {
    roster =
        roster.with(
            IntStream.range(FOUNDERS, FOUNDERS + 40)
                .mapToObj(index -> pact.admit(SeededPact.plainDetails(index)))
                .toList());
    return Cells.of(roster).members(0).stream()
        .map(Member::site)
        .filter(site -> !hosts.containsKey(site))
        .toList();
  }

  private List<String> ranked(int cell) {
    return cells.ranked(SLOT, cell).stream().map(Member::site).toList();
  }

  private void start(String site) {
    Loop loop = host(site).loop();
    overlayOn(site, site.equals(root) ? new WatchedLoop(loop, timersOfRoot::add) : loop).start();
  }

  private Overlay overlayOn(String site, Loop loop) {
    Overlay overlay =
        new Overlay(site, loop, host(site).transport(), () -> roster, ModelNotary.of(roster, site));

    overlays.put(site, overlay);
    return overlay;
  }

  private Host host(String site) {
    return Objects.requireNonNull(hosts.get(site));
  }

  private Overlay overlay(String site) {
    return Objects.requireNonNull(overlays.get(site));
  }

  /** Tells of each timer that is set. */
  private record WatchedLoop(Loop loop, Consumer<Long> onTimer) implements ForwardingLoop {
    @Override
    public Cancellable schedule(long delayMillis, Runnable task) {
      onTimer.accept(delayMillis);
      return loop.schedule(delayMillis, task);
    }
  }
}
