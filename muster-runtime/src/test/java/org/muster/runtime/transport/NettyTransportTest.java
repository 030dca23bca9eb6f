package org.muster.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.muster.runtime.transport.Endpoint.frame;
import static org.muster.runtime.transport.Endpoint.next;
import static org.muster.runtime.transport.Loopback.name;

import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.SslProvider;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.roster.Records;
import org.muster.core.roster.SignedRecord;
import org.muster.core.roster.Stewards;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;
import org.muster.runtime.transport.Endpoint.Arrival;

class NettyTransportTest {
  private final Loopback network = new Loopback(8);

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void framesOfEverySizeArriveWholeAndInTurn() throws Exception {
    Endpoint sender = network.start(0);
    Endpoint receiver = network.start(1);
    List<Frame> frames = new ArrayList<>(List.of(Frame.getDefaultInstance()));
    for (int size = Chunks.MAX_CONTENT_BYTES - 20; size < Chunks.MAX_CONTENT_BYTES; size++) {
      frames.add(frame(size, size));
    }
    frames.add(frame(1, Transport.MAX_FRAME_BYTES - 32));
    frames.add(frame(2, 1));
    frames.forEach(frame -> sender.send(name(1), frame, 7));

    for (Frame frame : frames) {
      assertThat(receiver.receive().equals(new Arrival(name(0), frame))).isTrue();
    }
    sender.await(() -> sender.left.get() == frames.size());
    assertThat(sender.ask(sender.transport::totals).bytesSent())
        .isEqualTo(receiver.ask(receiver.transport::totals).bytesReceived())
        .isGreaterThan(Transport.MAX_FRAME_BYTES);
  }

  @Test
  void anUrgentFramePassesOneThatIsHalfSent() throws Exception {
    Endpoint sender = network.start(0, settings -> settings.withUplinkMegabits(1));
    Endpoint receiver = network.start(1);
    sender.send(name(1), frame(1, 20 << 20), 5);
    receiver.await(() -> receiver.transport.totals().bytesReceived() > 0);

    sender.send(name(1), frame(2, 40_000), 4);
    sender.send(name(1), frame(3, 10), Transport.URGENT);

    assertThat(List.of(receiver.receive().frame(), receiver.receive().frame()))
        .containsExactlyInAnyOrder(frame(2, 40_000), frame(3, 10));
  }

  @Test
  void aWithdrawnFrameNeverLeavesAndIsNoLongerBacklog() throws Exception {
    Endpoint sender = network.start(0, settings -> settings.withUplinkMegabits(8));
    Endpoint receiver = network.start(1);
    List<Long> backlogs = new ArrayList<>();
    sender.run(
        () -> {
          var queued =
              sender.transport.send(name(1), frame(1, 2_000_000), 0, sender.left::incrementAndGet);
          backlogs.add(sender.transport.backlogMillis());
          queued.cancel();
          backlogs.add(sender.transport.backlogMillis());
        });
    sender.send(name(1), frame(2, 10), 1);

    assertThat(receiver.receive().number()).isEqualTo(2);
    assertThat(backlogs).containsExactly(2_000L, 0L);
    sender.await(() -> sender.left.get() == 2);
  }

  @Test
  void aPacedUplinkServesAllLinksInOneOrder() throws Exception {
    Endpoint sender = network.start(0, settings -> settings.withUplinkMegabits(40));
    sender.reach(network.start(1));
    sender.reach(network.start(2));
    List<Long> left = new ArrayList<>();
    long start = System.nanoTime();
    sender.run(
        () -> {
          for (long order : new long[] {5, 2, 4, 1, 6, 3}) {
            String site = name(1 + (int) order % 2);
            sender.transport.send(site, frame(order, 250_000), order, () -> left.add(order));
          }
        });

    sender.await(() -> left.size() == 6);
    assertThat(left.indexOf(1L)).isLessThan(left.indexOf(6L));
    // 1.5 MB at 40 Mbit/s. A slow machine only makes it longer.
    assertThat((System.nanoTime() - start) / 1_000_000).isGreaterThan(270);
  }

  @Test
  void simultaneousDialsLoseNothingAndBreakNothing() throws Exception {
    int frames = 40;
    List<Endpoint> peers = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      peers.add(network.start(index));
    }
    Random sizes = new Random(1);
    for (int number = 0; number < frames; number++) {
      Frame frame = frame(number, sizes.nextInt(100_000));
      for (Endpoint from : peers) {
        peers.stream().filter(to -> to != from).forEach(to -> from.send(to.site(), frame, 0));
      }
    }

    for (Endpoint peer : peers) {
      List<String> arrived = new ArrayList<>();
      while (arrived.size() < 7 * frames) {
        Arrival arrival = peer.receive();
        arrived.add(arrival.site() + "/" + arrival.number());
      }
      assertThat(arrived).doesNotHaveDuplicates();
    }
    for (Endpoint peer : peers) {
      peer.await(() -> peer.transport.totals().connections() > 7);
      peer.reach(peers.get((peers.indexOf(peer) + 1) % 8));
      assertThat(peer.breaks).isEmpty();
    }
  }

  @Test
  void aDeadSiteIsReportedAndDialledAgainWhenItIsBack() throws Exception {
    Endpoint sender = network.start(0);
    sender.send(name(1), frame(1, 10), 0);
    assertThat(next(sender.breaks)).isEqualTo(name(1));
    sender.send("nobody", frame(2, 10), 0);
    assertThat(next(sender.breaks)).isEqualTo("nobody");
    sender.await(() -> sender.left.get() == 2);

    Endpoint receiver = network.start(1);
    sender.reach(receiver);
    receiver.transport.close();
    assertThat(next(sender.breaks)).isEqualTo(name(1));
    sender.reach(network.start(1));
  }

  @Test
  void disconnectDropsWhatIsQueuedAndReportsNoBreak() throws Exception {
    Endpoint sender = network.start(0);
    Endpoint receiver = network.start(1);
    sender.run(
        () -> {
          sender.transport.send(name(1), frame(1, 10), 0, sender.left::incrementAndGet);
          sender.transport.disconnect(name(1));
          assertThat(sender.left).hasValue(0);
        });

    sender.reach(receiver);
    sender.await(() -> sender.left.get() == 2);
    assertThat(sender.breaks).isEmpty();
  }

  @Test
  void aBusySiteIsNotBuriedInAbandonedHandshakes() throws Exception {
    InetSocketAddress target = network.address(1);
    Endpoint sender = network.start(0);
    try (ServerSocket busy = new ServerSocket(target.getPort(), 50, target.getAddress())) {
      sender.send(name(1), frame(1, 1), 0);
      try (Socket first = busy.accept()) {
        assertThat(first.getInputStream().read()).isPositive();
        for (int retry = 0; retry < 5; retry++) {
          sender.run(() -> sender.transport.disconnect(name(1)));
          sender.send(name(1), frame(1, 1), 0);
        }
        sender.await(() -> sender.left.get() == 5);
      }
      assertThat(next(sender.breaks)).isEqualTo(name(1));
      busy.setSoTimeout(1);
      assertThatThrownBy(busy::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void aHandshakeThatWaitsForABusySiteIsAcknowledged() throws Exception {
    assumeTrue(Epoll.isAvailable());
    InetSocketAddress target = network.address(1);
    Endpoint sender = network.start(0);
    try (ServerSocket busy = new ServerSocket(target.getPort(), 50, target.getAddress())) {
      sender.send(name(1), frame(1, 1), 0);
      try (Socket dial = busy.accept()) {
        assertThat(dial.getInputStream().read()).isPositive();
        sender.await(() -> sender.transport.isAcknowledged(name(1)));
      }
      assertThat(next(sender.breaks)).isEqualTo(name(1));
      assertThat(sender.ask(() -> sender.transport.isAcknowledged(name(1)))).isFalse();
    }
  }

  @Test
  void onlyAnOpenLinkIsAcknowledged() throws Exception {
    assumeTrue(Epoll.isAvailable());
    Endpoint sender = network.start(0);
    Endpoint receiver = network.start(1);
    assertThat(sender.ask(() -> sender.transport.isAcknowledged(name(1)))).isFalse();
    sender.reach(receiver);
    sender.await(() -> sender.transport.isAcknowledged(name(1)));
    receiver.transport.close();
    assertThat(next(sender.breaks)).isEqualTo(name(1));
    assertThat(sender.ask(() -> sender.transport.isAcknowledged(name(1)))).isFalse();
  }

  @Test
  void aFullQueueDropsRowsButStillTakesUrgentFrames() throws Exception {
    Endpoint sender = network.start(0, settings -> settings.withUplinkMegabits(1));
    Endpoint receiver = network.start(1);
    Frame rows = frame(1, 1 << 20);
    sender.run(
        () -> {
          for (int count = 0; count < 300; count++) {
            sender.transport.send(name(1), rows, 0, sender.left::incrementAndGet);
          }
          sender.transport.send(name(1), frame(2, 10), Transport.URGENT, () -> {});
        });

    assertThat(receiver.receive().number()).isEqualTo(2);
    assertThat(sender.ask(sender.transport::totals).framesDropped()).isBetween(44L, 47L);
  }

  @Test
  void anUnusedLinkClosesWithoutABreak() throws Exception {
    UnaryOperator<LinkSettings> shortIdle =
        settings ->
            new LinkSettings(
                settings.listen(), 0, TrafficShaper.NONE, 30_000, 1_000, settings.descriptors());
    Endpoint one = network.start(0, shortIdle);
    Endpoint other = network.start(1, shortIdle);
    one.reach(other);
    one.await(() -> one.transport.links().isEmpty());
    other.await(() -> other.transport.links().isEmpty());

    other.reach(one);
    assertThat(one.ask(one.transport::totals).connections()).isEqualTo(2);
    assertThat(one.breaks).isEmpty();
    assertThat(other.breaks).isEmpty();
  }

  @Test
  void whenDescriptorsRunShortIdleLinksCloseButNotANeighbours() throws Exception {
    Endpoint one =
        network.start(
            0,
            usual ->
                new LinkSettings(
                    usual.listen(), 0, TrafficShaper.NONE, 30_000, 600_000, new Descriptors(2)));
    one.run(() -> one.transport.yieldToTwin(() -> List.of(name(1)), Claim::newBuilder, _ -> {}));
    List<Endpoint> others = List.of(network.start(1), network.start(2), network.start(3));
    for (Endpoint other : others) {
      one.reach(other);
    }
    others.get(1).await(() -> others.get(1).transport.links().isEmpty());
    assertThat(one.ask(one.transport::links))
        .extracting(LinkReport::site)
        .containsOnly(name(1), name(3));

    one.reach(others.get(1));
    assertThat(one.breaks).isEmpty();
    assertThat(others.get(1).breaks).isEmpty();
  }

  @Test
  void aSlowHandshakeShowsThatThePortIsBeingDialled() throws Exception {
    Endpoint site = network.start(0);
    assertThat(site.ask(site.transport::isBeingDialled)).isFalse();
    try (Socket slow = new Socket()) {
      slow.connect(network.address(0));
      site.await(site.transport::isBeingDialled);
    }
    site.await(() -> !site.transport.isBeingDialled());
  }

  @Test
  void aNewcomerJoinsKnowingOnlyAnAddress() throws Exception {
    Endpoint member = network.start(0);
    Endpoint newcomer = network.start(20);
    newcomer.directory.learn(List.of(network.pact.admit(network.details(20))));

    newcomer.run(() -> newcomer.transport.identify(network.details(0).getAddress(), _ -> {}));

    assertThat(next(newcomer.heard)).isEqualTo(name(0));
    assertThat(member.directory.get().find(name(20))).isPresent();
    member.reach(newcomer);
  }

  @Test
  void anExpelledPeerIsShownItsExpulsionAndAnImpostorIsNot() throws Exception {
    Endpoint member = network.start(0);
    member.directory.learn(List.of(network.pact.expel(name(1)), network.pact.expel(name(2))));
    Endpoint expelled = network.start(1);
    Endpoint impostor =
        network.start(
            2, network.pact.key(name(3)), Tls.create(SslProvider.JDK), UnaryOperator.identity());

    for (Endpoint refused : List.of(expelled, impostor)) {
      refused.send(name(0), frame(1, 1), 0);
      next(refused.breaks);
    }

    assertThat(expelled.directory.get().hasDeparted(name(1))).isTrue();
    assertThat(impostor.directory.get().hasDeparted(name(2))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5_000})
  void aSiteThatAnAmendmentHasRemovedIsShownItAndAnImpostorIsNot(int keptRecords) throws Exception {
    Records records = new Records(network.pact.charter());
    List<SignedRecord> kept =
        IntStream.range(0, keptRecords).mapToObj(n -> records.expulsion("gone-" + n, "")).toList();
    Stewards stewards = network.pact.roster().stewards();
    Endpoint member = network.start(0);
    member.directory.learn(
        List.of(network.pact.approve(stewards.amendment(stewards.members(), 1, kept))));
    Endpoint removed = network.start(20);
    removed.directory.learn(List.of(network.pact.admit(network.details(20))));
    Endpoint impostor =
        network.start(21, network.pact.key(name(3)), Tls.create(), UnaryOperator.identity());
    impostor.directory.learn(List.of(network.pact.admit(network.details(21))));

    for (Endpoint refused : List.of(removed, impostor)) {
      refused.send(name(0), frame(1, 1), 0);
      next(refused.breaks);
    }

    assertThat(removed.directory.get().find(name(20))).isEmpty();
    assertThat(impostor.directory.get().amendmentDigest()).isZero();
  }

  @Test
  void aSiteThatResignedReturnsWithANewAdmission() throws Exception {
    Endpoint member = network.start(0);
    Records records = new Records(network.pact.charter());
    member.directory.learn(
        List.of(Records.alone(records.resignation(name(1), 0, network.pact.key(name(1))))));
    Endpoint returning = network.start(1);
    returning.directory.learn(List.of(network.pact.admit(network.details(1))));

    returning.reach(member);
  }

  @Test
  void theJdkAndBoringSslUnderstandEachOther() throws Exception {
    Endpoint usual = network.start(0);
    Endpoint portable =
        network.start(
            1, network.pact.key(name(1)), Tls.create(SslProvider.JDK), UnaryOperator.identity());
    portable.reach(usual);
    network.start(2).reach(portable);
  }

  @Test
  void aSiteConnectsFromItsOwnAddress() throws Exception {
    InetSocketAddress target = network.address(1);
    try (ServerSocket server = new ServerSocket(target.getPort(), 1, target.getAddress())) {
      network.start(0).send(name(1), frame(1, 1), 0);
      try (Socket socket = server.accept()) {
        assertThat(socket.getInetAddress()).isEqualTo(network.address(0).getAddress());
      }
      assertThatThrownBy(() -> network.start(1)).isInstanceOf(BindException.class);
    }
  }
}
