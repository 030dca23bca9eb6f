package org.muster.runtime.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.runtime.transport.Endpoint.frame;
import static org.muster.runtime.transport.Endpoint.next;
import static org.muster.runtime.transport.Loopback.name;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.Records;
import org.muster.core.roster.SiteDetails;
import org.muster.core.roster.SiteRecords;
import org.muster.core.transport.Transport;

/** Each attack is turned away, and afterwards the peer still serves a member. */
class HostileLinksTest {
  private static final String INSIDER = name(2);

  private final Loopback network = new Loopback(4);
  private final InetSocketAddress port = network.address(0);
  private final SigningKey strangersKey = SigningKey.generate();
  private Endpoint peer;

  @BeforeEach
  void start() throws IOException {
    peer = network.start(0);
  }

  @AfterEach
  void thePeerLivesOn() throws Exception {
    try (network) {
      assertThat(peer.arrivals).isEmpty();
      network.start(1).reach(peer);
    }
  }

  @Test
  void aStrangerLearnsNothing() throws Exception {
    try (Socket plain = new Socket(port.getAddress(), port.getPort())) {
      plain.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      assertThat(RawPeer.isClosedByPeer(plain)).isTrue();
    }
    try (RawPeer rude = new RawPeer(port)) {
      rude.send(frame(1, 10));
      assertThat(rude.isClosedByPeer()).isTrue();
    }
    assertThat(refusal(raw -> raw.hello("nobody", strangersKey))).contains("not a member");
    assertThat(refusal(raw -> raw.hello(INSIDER, strangersKey))).contains("not with that key");
  }

  @Test
  void aProofCopiedFromAnotherConnectionIsWorthless() throws Exception {
    try (RawPeer member = new RawPeer(port)) {
      Hello.Builder overheard = member.hello(INSIDER, network.pact.key(INSIDER));
      assertThat(member.say(overheard).getSite()).isEqualTo(name(0));
      assertThat(refusal(_ -> overheard)).contains("not with that key");
    }
  }

  @Test
  void aForgedAdmissionAdmitsNobody() throws Exception {
    SiteDetails details =
        network.details(9).toBuilder().setPublicKey(strangersKey.publicKey()).build();
    var request = new Records(network.pact.charter()).request(details, 1, strangersKey);
    SiteRecords forged =
        Records.alone(
            Records.sign(Records.sign(request, SigningKey.generate()), network.pact.key(INSIDER)));

    assertThat(refusal(raw -> raw.hello(name(9), strangersKey).setRecords(forged.toByteString())))
        .contains("not a member");
    assertThat(peer.directory.get().find(name(9))).isEmpty();
  }

  @Test
  void anExpelledMemberLosesItsLinkAndGetsNoOther() throws Exception {
    try (RawPeer member = insider()) {
      peer.directory.learn(List.of(network.pact.expel(INSIDER)));
      assertThat(member.isClosedByPeer()).isTrue();
    }
    Hello ownExpulsion =
        Hello.newBuilder().setRecords(network.pact.expel(INSIDER).toByteString()).build();
    assertThat(refusal(raw -> raw.hello(INSIDER, network.pact.key(INSIDER)), ownExpulsion))
        .contains("expelled");
    assertThat(refusal(raw -> raw.hello(INSIDER, strangersKey))).contains("expelled");
  }

  @Test
  void aNewKeyOpensALinkAndEndsThoseOfTheOldOne() throws Exception {
    SiteDetails details =
        network.details(2).toBuilder().setPublicKey(strangersKey.publicKey()).build();
    SiteRecords renewed =
        network.pact.approve(new Records(network.pact.charter()).request(details, 1, strangersKey));
    try (RawPeer thief = insider();
        RawPeer owner = new RawPeer(port)) {
      Hello reply =
          owner.say(owner.hello(INSIDER, strangersKey).setRecords(renewed.toByteString()));
      assertThat(reply.getRefusal()).isEmpty();
      assertThat(thief.isClosedByPeer()).isTrue();
      owner.send(frame(1, 10));
      assertThat(peer.receive().site()).isEqualTo(INSIDER);
    }
  }

  @Test
  void anImpostorAtAMembersAddressIsSentNothing() throws Exception {
    Endpoint impostor = network.start(3, strangersKey, Tls.create(), UnaryOperator.identity());
    peer.send(name(3), frame(1, 10), 0);

    assertThat(next(peer.breaks)).isEqualTo(name(3));
    assertThat(impostor.ask(impostor.transport::totals).framesReceived()).isZero();
  }

  @Test
  void anotherVersionIsToldSo() throws Exception {
    assertThat(refusal(raw -> raw.hello(INSIDER, network.pact.key(INSIDER)).setVersion(99)))
        .contains("version 99", "version " + WireVersions.CURRENT.written(), "upgrade");
  }

  @Test
  void aPeerFromBeforeTheFirstReleaseIsToldToUpgrade() throws Exception {
    Hello.Builder old = Hello.newBuilder().setVersion(2).setSite(INSIDER);
    assertThat(refusal(_ -> old)).contains(INSIDER + " speaks version 2", "upgrade the older peer");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.1.0-dev.604.g1190de05", "0.2.0", "0.2.0-dev"})
  void aReleaseBeforeTheThirdIsRefusedByName(String release) throws Exception {
    assertThat(refusal(raw -> raw.hello(INSIDER, network.pact.key(INSIDER)).setRelease(release)))
        .contains(INSIDER + " runs Muster " + release, "0.3.0 or later");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.3.0-dev", "0.10.0", "10.1.0"})
  void laterReleasesAreAccepted(String release) throws Exception {
    try (RawPeer peer = new RawPeer(port)) {
      Hello.Builder hello = peer.hello(INSIDER, network.pact.key(INSIDER));
      assertThat(peer.say(hello.setRelease(release)).getRefusal()).isEmpty();
    }
  }

  @Test
  void aPeerThatAlsoReadsALaterVersionIsAccepted() throws Exception {
    try (RawPeer next = new RawPeer(port)) {
      Hello.Builder hello = next.hello(INSIDER, network.pact.key(INSIDER));
      assertThat(next.say(hello.setNewestRead(hello.getNewestRead() + 1)).getRefusal()).isEmpty();
    }
  }

  @Test
  void oversizedEndlessAndMalformedFramesEndTheLink() throws Exception {
    try (RawPeer member = insider()) {
      member.announce(Transport.MAX_FRAME_BYTES + 1);
      assertThat(member.isClosedByPeer()).isTrue();
    }
    try (RawPeer member = insider()) {
      for (int frames = 0; frames <= Chunks.MAX_UNFINISHED_FRAMES; frames++) {
        member.announce(100);
      }
      assertThat(member.isClosedByPeer()).isTrue();
    }
    try (RawPeer member = insider()) {
      member.announce(100);
      member.write(Chunks.MORE, new byte[101]);
      assertThat(member.isClosedByPeer()).isTrue();
    }
    try (RawPeer member = insider()) {
      member.write(Chunks.WHOLE, new byte[] {-1, -1, -1});
      assertThat(member.isClosedByPeer()).isTrue();
    }
  }

  @Test
  void aMemberCannotPileUpConnections() throws Exception {
    try (RawPeer first = insider();
        var _ = insider();
        var _ = insider();
        var _ = insider()) {
      assertThat(first.isClosedByPeer()).isTrue();
    }
  }

  @Test
  void aSlowHandshakeIsCutOff() throws Exception {
    network.start(
        3,
        usual ->
            new LinkSettings(
                usual.listen(), 0, TrafficShaper.NONE, 300, 600_000, usual.descriptors()));
    InetSocketAddress impatient = network.address(3);
    try (Socket silent = new Socket(impatient.getAddress(), impatient.getPort())) {
      silent.getOutputStream().write(new byte[] {0x16, 3, 1, 2, 0, 1});
      assertThat(RawPeer.isClosedByPeer(silent)).isTrue();
    }
  }

  @Test
  void aFloodOfIdleSocketsDisplacesOnlyItself() throws Exception {
    List<Socket> flood = new ArrayList<>();
    try (RawPeer slowMember = new RawPeer(port)) {
      InetAddress attacker = InetAddress.ofLiteral("127.66.6.6");
      while (flood.size() < Listener.MAX_STRANGERS + 10) {
        flood.add(new Socket(port.getAddress(), port.getPort(), attacker, 0));
      }
      assertThat(RawPeer.isClosedByPeer(flood.getFirst())).isTrue();
      assertThat(slowMember.say(slowMember.hello(INSIDER, network.pact.key(INSIDER))).getSite())
          .isEqualTo(name(0));
    } finally {
      for (Socket socket : flood) {
        socket.close();
      }
    }
  }

  private RawPeer insider() throws Exception {
    RawPeer raw = new RawPeer(port);
    assertThat(raw.say(raw.hello(INSIDER, network.pact.key(INSIDER))).getRefusal()).isEmpty();
    return raw;
  }

  private String refusal(Function<RawPeer, Hello.Builder> hello) throws Exception {
    return refusal(hello, Hello.getDefaultInstance());
  }

  /** Besides a version and a reason, the reply must hold exactly what is {@code disclosed}. */
  private String refusal(Function<RawPeer, Hello.Builder> hello, Hello disclosed) throws Exception {
    try (RawPeer raw = new RawPeer(port)) {
      Hello reply = raw.say(hello.apply(raw));
      assertThat(raw.isClosedByPeer()).isTrue();
      assertThat(reply.toBuilder().clearVersion().clearRefusal().build()).isEqualTo(disclosed);
      return reply.getRefusal();
    }
  }
}
