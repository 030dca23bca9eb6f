package org.muster.testkit.world;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;
import org.muster.testkit.world.Trail.Wait;

class TimedMachineTest {
  private static final Tariff.Transfer NOTHING = new Tariff.Transfer(0, 0);

  private final World world = new World(1);
  private final TimedMachine machine = world.addMachine(1);
  private final Host host = hostOn(machine, "one");
  private final TimedProcess process = host.loop().timed().orElseThrow();
  private final List<Long> times = new ArrayList<>();

  @Test
  void aCallbackWaitsUntilTheLoopHasPaidForTheLast() {
    host.loop().execute(() -> process.charge(100));
    host.loop().execute(this::noteTime);
    world.runFor(1_000);
    assertThat(times).containsExactly(100L);
    assertThat(process.usage().loopMillis()).isEqualTo(100);
  }

  @Test
  void twoLoopsShareACoreThatMayBeSlow() {
    machine.setSpeed(0.5);
    for (Host each : List.of(host, hostOn(machine, "other"))) {
      each.loop().execute(() -> each.loop().timed().orElseThrow().charge(100));
      each.loop().execute(this::noteTime);
    }
    world.runFor(1_000);
    assertThat(times).containsExactly(400L, 400L);
  }

  @Test
  void theEngineGetsATenthOfACoreThatALoopWants() {
    host.loop().execute(() -> process.charge(10_000));
    process.startEngineThread(100, true, _ -> noteTime());
    world.runFor(2_000);
    assertThat(times).singleElement().satisfies(time -> assertThat(time).isBetween(1_020L, 1_040L));
  }

  @Test
  void nothingRunsDuringAFreezeOrAPauseOrAfterACrash() {
    machine.freezeFor(300);
    host.loop().schedule(10, this::noteTime);
    host.loop().schedule(500, this::noteTime);
    host.loop().schedule(900, this::noteTime);
    world.schedule(400, host::pause);
    world.schedule(700, host::resume);
    world.schedule(800, host::crash);
    world.runFor(1_000);
    assertThat(times).containsExactly(300L, 700L);
  }

  @Test
  void eachWriteCostsTwoSyncsAndAReadNone() {
    machine.setTariff(new Tariff(0, 0, NOTHING, NOTHING, 0, 0, 50, 0, _ -> 0));
    host.loop().offload(() -> host.disk().has("file"), _ -> noteTime());
    host.loop().offload(this::write, _ -> noteTime());
    world.runFor(1_000);
    assertThat(process.usage().syncs()).isEqualTo(2);
    assertThat(times.getFirst()).isLessThan(5);
    assertThat(times.getLast()).isBetween(100L, 105L);
  }

  @Test
  void coldCodeCostsItsExtraOnlyOnce() {
    ColdCode code = new ColdCode(1_000, 10);
    assertThat(code.cost(10)).isEqualTo(510);
    assertThat(code.cost(10)).isEqualTo(260);
  }

  @Test
  void bothEndsPayForAFrameWhoseTrailNamesItsWaits() {
    var tariff = new Tariff(0, 0, new Tariff.Transfer(7, 0), NOTHING, 0, 0, 0, 0, _ -> 0);
    TimedMachine far = world.addMachine(1);
    List.of(machine, far).forEach(each -> each.setTariff(tariff));
    Host other = hostOn(far, "other");
    TimedProcess receiving = other.loop().timed().orElseThrow();
    List<Trail> waits = new ArrayList<>();
    listen(host, () -> {});
    listen(other, () -> waits.addAll(receiving.trail().since(0)));
    world.network().setRoundTrips(100, 100);

    Frame frame = Frame.newBuilder().setCancel(1).build();
    host.loop().schedule(20, () -> host.transport().send("other", frame, 0, () -> {}));
    world.runFor(1_000);

    assertThat(waits).extracting(Trail::kind).containsExactly(Wait.FLIGHT, Wait.LINK, Wait.TIMER);
    assertThat(waits).extracting(Trail::until).containsExactly(270L, 220L, 20L);
    assertThat(process.usage().loopMillis()).isEqualTo(7);
    assertThat(receiving.usage().loopMillis()).isEqualTo(7);
  }

  private Host hostOn(TimedMachine shared, String site) {
    Host added = world.addHost(site);
    added.moveTo(shared);
    added.restart();
    return added;
  }

  private void noteTime() {
    times.add(world.now());
  }

  private boolean write() {
    try {
      host.disk().folder("notes").write("file", ByteString.EMPTY);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void listen(Host host, Runnable onFrame) {
    host.transport()
        .start(
            new Transport.Receiver() {
              @Override
              public void received(String site, Frame frame) {
                onFrame.run();
              }

              @Override
              public void heard(String site) {}

              @Override
              public void broken(String site) {}
            });
  }
}
