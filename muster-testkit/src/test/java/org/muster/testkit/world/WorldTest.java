package org.muster.testkit.world;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.runtime.Cancellable;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;

class WorldTest {
  private final World world = new World(1);
  private final Host thin = world.addHost("thin", 20);
  private final Host wide = world.addHost("wide");
  private final Log atThin = listen(thin);
  private final Log atWide = listen(wide);

  WorldTest() {
    world.network().setRoundTrips(100, 100);
  }

  @Test
  void theFirstFrameWaitsForTheHandshakeAndTheNextDoesNot() {
    send(wide, thin, 1, 10, 0);
    world.runFor(1000);
    send(thin, wide, 2, 10, 0);
    world.runFor(1000);
    assertThat(atThin.events).containsExactly("1 at 250");
    assertThat(atWide.events).containsExactly("2 at 1050");
  }

  @Test
  void anUrgentFramePassesALargeOneThatFillsAThinLine() {
    send(wide, thin, 1, 2_500_000, 0);
    world.runFor(500);
    send(wide, thin, 2, 10, Transport.URGENT);
    world.runFor(100);
    assertThat(atThin.calls).containsExactly(2L);
    assertThat(atThin.heard).isGreaterThan(10);
    world.runUntil(5000, () -> atThin.calls.size() == 2);
    assertThat(world.now()).isBetween(1250L, 1270L);
  }

  @Test
  void sendersShareTheReceiversLine() {
    for (int i = 0; i < 4; i++) {
      Host sender = world.addHost("sender-" + i);
      listen(sender);
      send(sender, thin, i, 2_500_000, 0);
    }
    world.runUntil(10_000, () -> !atThin.calls.isEmpty());
    assertThat(world.now()).isBetween(4200L, 4300L);
  }

  @Test
  void aCrashResetsLinksAndRefusesDials() {
    connect();
    thin.crash();
    world.runFor(1000);
    send(wide, thin, 2, 10, 0);
    world.runFor(1000);
    assertThat(atWide.events).containsExactly("broken at 1050", "broken at 2100");
  }

  @Test
  void aLossOfPowerIsSilentUntilTheMachineIsBack() {
    connect();
    thin.losePower();
    send(wide, thin, 2, 10, 0);
    world.runFor(10_000);
    assertThat(atWide.events).isEmpty();
    thin.restart();
    Log reborn = listen(thin);
    world.runFor(4000);
    assertThat(atWide.events).singleElement().asString().startsWith("broken");
    assertThat(reborn.events).isEmpty();
  }

  @Test
  void aPausedPeerStallsItsSenderAndCatchesUpLater() {
    connect();
    thin.pause();
    List<Long> left = new ArrayList<>();
    wide.transport().send("thin", frame(2, 5_000_000), 0, () -> left.add(world.now()));
    world.runFor(10_000);
    assertThat(left).isEmpty();
    thin.resume();
    world.runFor(10_000);
    assertThat(left).hasSize(1);
    assertThat(atThin.calls).containsExactly(1L, 2L);
    assertThat(atWide.events).isEmpty();
  }

  @Test
  void aOneWayCutHoldsFramesInOrderUntilItHeals() {
    connect();
    Cancellable cut = world.network().cut((from, _) -> from.equals("wide"));
    send(wide, thin, 2, 10, 0);
    send(wide, thin, 3, 10, 0);
    send(thin, wide, 4, 10, 0);
    world.runFor(5000);
    assertThat(atThin.calls).containsExactly(1L);
    assertThat(atWide.calls).containsExactly(4L);
    cut.cancel();
    world.runFor(5000);
    assertThat(atThin.calls).containsExactly(1L, 2L, 3L);
  }

  @Test
  void flakinessLosesDoublesAndReordersFrames() {
    world.network().setFlakiness(new Flakiness(0.1, 0.1, 0.1, 0));
    for (int i = 0; i < 200; i++) {
      send(wide, thin, i, 10, 0);
    }
    world.runFor(5000);
    List<Long> distinct = atThin.calls.stream().distinct().toList();
    assertThat(distinct).hasSizeBetween(150, 199).hasSizeLessThan(atThin.calls.size());
    assertThat(distinct).isNotEqualTo(distinct.stream().sorted().toList());
  }

  @Test
  void timersKeepTheirOrderBeyondTheWheelAndDieWithTheProcess() {
    List<Long> fired = new ArrayList<>();
    for (long delay : new long[] {90_000, 4096, 4095, 0, 200_000}) {
      wide.loop().schedule(delay, () -> fired.add(world.now()));
    }
    wide.loop().schedule(7, () -> fired.add(-1L)).cancel();
    world.runFor(100_000);
    wide.restart();
    world.runFor(200_000);
    assertThat(fired).containsExactly(0L, 4095L, 4096L, 90_000L);
  }

  @Test
  void anOlderDiskLacksLaterFilesInEveryFolder() throws IOException {
    SimulatedDisk folder = wide.disk().folder("answers");
    folder.write("old", ByteString.copyFromUtf8("a"));
    SimulatedDisk.Backup backup = wide.disk().backUp();
    folder.write("new", ByteString.copyFromUtf8("b"));
    wide.disk().restore(backup);
    assertThat(folder.names()).containsExactly("old");
    wide.disk().wipe();
    assertThat(folder.names()).isEmpty();
  }

  private void connect() {
    send(wide, thin, 1, 10, 0);
    world.runFor(1000);
  }

  private static void send(Host from, Host to, long call, int size, long order) {
    from.transport().send(to.site(), frame(call, size), order, () -> {});
  }

  private static Frame frame(long call, int size) {
    ByteString body = ByteString.copyFrom(new byte[size]);
    return Frame.newBuilder()
        .setReply(Frame.Reply.newBuilder().setCall(call).setBody(body))
        .build();
  }

  private Log listen(Host host) {
    Log log = new Log();
    host.transport().start(log);
    return log;
  }

  private final class Log implements Transport.Receiver {
    final List<String> events = new ArrayList<>();
    final List<Long> calls = new ArrayList<>();
    int heard;

    @Override
    public void received(String site, Frame frame) {
      calls.add(frame.getReply().getCall());
      events.add(frame.getReply().getCall() + " at " + world.now());
    }

    @Override
    public void heard(String site) {
      heard++;
    }

    @Override
    public void broken(String site) {
      events.add("broken at " + world.now());
    }
  }
}
