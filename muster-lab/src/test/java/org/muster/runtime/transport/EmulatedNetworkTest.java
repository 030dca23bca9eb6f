package org.muster.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.runtime.transport.Endpoint.frame;
import static org.muster.runtime.transport.Endpoint.next;
import static org.muster.runtime.transport.Loopback.name;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.muster.lab.emulation.EmulatedNetwork;
import org.muster.lab.emulation.Emulation;
import org.muster.runtime.transport.Endpoint.Arrival;

class EmulatedNetworkTest {
  @AutoClose private final Loopback network = new Loopback(2);

  @Test
  void emulationDelaysTheHandshakeTheFramesAndTheEnd() throws Exception {
    Emulation emulation = new Emulation(3, 30, 250, 40);
    long roundTrip = new EmulatedNetwork(name(1), emulation).roundTripMillis(name(0));
    Endpoint sender =
        network.start(0, settings -> settings.withShaper(new EmulatedNetwork(name(0), emulation)));
    Endpoint receiver =
        network.start(1, settings -> settings.withShaper(new EmulatedNetwork(name(1), emulation)));
    long start = System.nanoTime();
    sender.reach(receiver);
    assertThat((System.nanoTime() - start) / 1e6).isGreaterThan(3.5 * roundTrip - 3);

    start = System.nanoTime();
    sender.send(name(1), frame(1, 2_000_000), 0);
    sender.await(() -> sender.left.get() == 2);
    sender.transport.close();
    assertThat(next(receiver.breaks)).isEqualTo(name(0));
    assertThat(receiver.arrivals).containsExactly(new Arrival(name(0), frame(1, 2_000_000)));
    assertThat((System.nanoTime() - start) / 1e6).isGreaterThan(370.0 + roundTrip / 2.0);
  }
}
