package org.muster.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.runtime.transport.Endpoint.frame;
import static org.muster.runtime.transport.Endpoint.next;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.muster.peer.enrolment.OwnMove;
import org.muster.runtime.transport.TwoMachines.Machine;

/**
 * Every order in which a site's files are copied between two machines, moves are signed, the
 * address is handed over, and peers start and stop. Each kind of start that those histories lead to
 * is then played on real transports.
 *
 * <p>The two are clones, with one machine ID. On any other machine a copy does not start without a
 * move, which {@code HomeMachineTest} shows.
 */
class TwoMachinesTest {
  private static final List<TwoMachines> STARTS = TwoMachines.afterEveryStart(9);

  /** What a transport can know of its machine. */
  private record Side(boolean lacksMove, int timesCopied, boolean hasAddress) {}

  private record Start(Side starter, Side other, boolean otherRuns, boolean starterIsTheSite) {}

  @Test
  void ofTwoRunningPeersTheSiteStaysAndTheOtherStops() throws Exception {
    play(history -> history.other().runs() && !history.isMovedInSecret());
  }

  /** These are the steps of a restore drill, so the original stays, and the clone needs a move. */
  @Test
  void aCloneThatWasMadeAfterTheMoveAndCannotBeDialledYieldsToItsOriginal() throws Exception {
    play(
        history -> history.other().runs() && history.isMovedInSecret(),
        history -> history.starter().name().equals("A"));
  }

  @Test
  void aPeerThatRunsAloneStaysIfItIsTheSiteAndStopsIfItLacksAMove() throws Exception {
    play(history -> !history.other().runs() && !isStandIn(history));
  }

  private static boolean isStandIn(TwoMachines history) {
    return !history.starterIsTheSite() && history.starter().move() == history.knownMove();
  }

  private static void play(Predicate<TwoMachines> which) throws Exception {
    play(which, TwoMachines::starterIsTheSite);
  }

  private static void play(Predicate<TwoMachines> which, Predicate<TwoMachines> starterMustStay)
      throws Exception {
    Map<Start, String> starts = new LinkedHashMap<>();
    STARTS.stream()
        .filter(which)
        .forEach(one -> starts.putIfAbsent(startOf(one, starterMustStay.test(one)), one.steps()));
    assertThat(starts).isNotEmpty();
    SoftAssertions all = new SoftAssertions();
    for (Map.Entry<Start, String> start : starts.entrySet()) {
      all.assertThat(starterStays(start.getKey()))
          .as(start.getValue())
          .isEqualTo(start.getKey().starterIsTheSite());
    }
    all.assertAll();
  }

  private static Start startOf(TwoMachines history, boolean starterMustStay) {
    return new Start(
        sideOf(history.starter(), history.other(), history),
        sideOf(history.other(), history.starter(), history),
        history.other().runs(),
        starterMustStay);
  }

  private static Side sideOf(Machine machine, Machine twin, TwoMachines history) {
    return new Side(
        machine.move() < history.knownMove(),
        machine.timesCopied() > twin.timesCopied() ? 1 : 0,
        machine.name().equals(history.addressee()));
  }

  private static boolean starterStays(Start start) throws Exception {
    try (Loopback network = new Loopback(2)) {
      BlockingQueue<Endpoint> stopped = new LinkedBlockingQueue<>();
      Endpoint member = network.start(1);
      boolean bringsMove = start.otherRuns() && start.other().lacksMove();
      member.directory.learn(List.of(network.pact.move(Loopback.name(0), bringsMove ? 1 : 2)));
      if (start.otherRuns()) {
        Endpoint other = boot(network, start.other(), 10, stopped);
        member.receive();
        member.reach(other);
      }
      Endpoint starter = boot(network, start.starter(), 11, stopped);
      if (!start.otherRuns()) {
        member.await(() -> !stopped.isEmpty() || !member.arrivals.isEmpty());
        return stopped.isEmpty();
      }
      boolean stays = !next(stopped).equals(starter);
      member.arrivals.clear();
      member.receive();
      assertThat(stopped).as("both have stopped").isEmpty();
      return stays;
    }
  }

  private static Endpoint boot(
      Loopback network, Side side, int spareAddress, BlockingQueue<Endpoint> stopped)
      throws IOException {
    LinkSettings settings =
        LinkSettings.listeningOn(network.address(side.hasAddress() ? 0 : spareAddress));
    Endpoint peer = network.start(0, _ -> settings);
    peer.directory.learn(List.of(network.pact.move(Loopback.name(0), side.lacksMove() ? 1 : 2)));
    var _ =
        OwnMove.whenSuperseded(peer.directory)
            .thenRun(peer.transport::close)
            .thenRun(() -> stopped.add(peer));
    peer.run(
        () ->
            peer.transport.yieldToTwin(
                () -> List.of(Loopback.name(1)),
                () -> Claim.newBuilder().setTimesCopied(side.timesCopied()),
                _ -> stopped.add(peer)));
    peer.run(() -> keepCalling(peer));
    return peer;
  }

  private static void keepCalling(Endpoint peer) {
    peer.send(Loopback.name(1), frame(1, 10), 0);
    peer.loop.schedule(50, () -> keepCalling(peer));
  }
}
