package org.muster.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.muster.runtime.loop.EventLoops;
import org.muster.runtime.loop.NettyLoop;

class HostNamesTest {
  private final EventLoops loops = new EventLoops(1);
  private final NettyLoop loop = loops.newLoop();
  private final HostNames names = new HostNames(loop, this::lookUp);

  /** The name servers are silent about every other name, until the latch opens. */
  private final Map<String, String> zone = new ConcurrentHashMap<>();

  private final CountDownLatch timeout = new CountDownLatch(1);
  private final Multiset<String> lookUps = ConcurrentHashMultiset.create();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @AfterEach
  void stop() {
    timeout.countDown();
    loops.close();
  }

  @Test
  void silentNamesHoldUpNeitherOtherNamesNorOffloadedWork() throws InterruptedException {
    for (int dial = 0; dial < 100; dial++) {
      resolve("dead-" + dial % 20);
    }
    zone.put("alive", "192.0.2.1");
    resolve("alive");
    assertThat(Endpoint.next(events)).isEqualTo("192.0.2.1");
    loop.offload(() -> "packed", events::add);
    assertThat(Endpoint.next(events)).isEqualTo("packed");

    timeout.countDown();
    for (int dial = 0; dial < 100; dial++) {
      assertThat(Endpoint.next(events)).isEqualTo("unknown");
    }
    assertThat(lookUps).hasSize(21).doesNotHaveDuplicates();
  }

  @Test
  void theLastAddressIsUsedWhileTheNameServersAreSilentOrFail() throws InterruptedException {
    zone.put("site", "192.0.2.1");
    resolve("site");
    assertThat(Endpoint.next(events)).isEqualTo("192.0.2.1");

    zone.clear();
    resolve("site");
    assertThat(Endpoint.next(events)).isEqualTo("192.0.2.1");
    timeout.countDown();
    resolve("site");
    assertThat(Endpoint.next(events)).isEqualTo("192.0.2.1");
  }

  private void resolve(String name) {
    loop.execute(
        () ->
            names.resolve(
                name,
                found -> events.add(found.map(InetAddress::getHostAddress).orElse("unknown"))));
  }

  private InetAddress lookUp(String name) throws UnknownHostException {
    lookUps.add(name);
    String address = zone.get(name);
    if (address == null) {
      Uninterruptibles.awaitUninterruptibly(timeout);
      throw new UnknownHostException(name);
    }
    return InetAddresses.forString(address);
  }
}
