package org.muster.runtime.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.muster.runtime.transport.Endpoint.frame;
import static org.muster.runtime.transport.Endpoint.next;
import static org.muster.runtime.transport.Loopback.name;

import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.muster.core.identity.SigningKey;

/** Several peers have the key of site 0. None listens at its address, as behind NAT. */
class FenceTest {
  private static final Contest SUMMONS = Contest.newBuilder().setSummons(true).build();

  private final Loopback network = new Loopback(4);
  private final BlockingQueue<Endpoint> yielded = new LinkedBlockingQueue<>();
  private final Map<Endpoint, Claim.Logs> logs = new ConcurrentHashMap<>();
  private final Map<Endpoint, Integer> timesCopied = new ConcurrentHashMap<>();
  private int spareAddress = 10;

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void aSecondPeerWithASitesKeyYieldsAndNoFrameOfItIsTaken() throws Exception {
    Endpoint member = network.start(1);
    Endpoint real = startRun();
    link(real, member);

    Endpoint copy = startRun();
    copy.send(member.site(), frame(1, 10), 0);

    assertThat(next(yielded)).isSameAs(copy);
    link(real, member);
    assertThat(yielded).isEmpty();
    assertThat(member.breaks).isEmpty();
    assertThat(copy.arrivals).isEmpty();
  }

  @Test
  void anOlderCopyThatWasCutOffYieldsToTheRunThatThePactKeepsTo() throws Exception {
    Endpoint copy = startRun();
    Endpoint real = startRun();
    Endpoint member = network.start(1);
    link(real, member);

    copy.send(member.site(), frame(1, 10), 0);

    assertThat(next(yielded)).isSameAs(copy);
    link(real, member);
  }

  @Test
  void aRunThatIsLeavingDoesNotStopItsSuccessor() throws Exception {
    Endpoint member = network.start(1);
    Endpoint leaving = startRun();
    link(leaving, member);
    leaving.run(leaving.transport::beginLeaving);

    Endpoint successor = startRun();
    successor.send(member.site(), frame(1, 10), 0);
    assertThat(yielded.poll(2 * Fence.SILENCE_MILLIS, MILLISECONDS)).isNull();
    link(leaving, member);
    leaving.transport.close();

    assertThat(member.receive().number()).isEqualTo(1);
    link(successor, member);
    assertThat(yielded).isEmpty();
  }

  @Test
  void aCopyThatLacksLogsGivesTheSiteItsPlaceBack() throws Exception {
    Endpoint member = network.start(1);
    Endpoint copy = startRun();
    logs.put(copy, Claim.Logs.LOGS_LACKING);
    link(copy, member);
    Endpoint real = startRun();
    logs.put(real, Claim.Logs.LOGS_WHOLE);

    link(real, member);

    assertThat(next(yielded)).isSameAs(copy);
    assertThat(yielded).isEmpty();
  }

  @Test
  void aRestoredCopyThatHasEveryLinkYieldsToItsOriginal() throws Exception {
    Endpoint member = network.start(1);
    Endpoint copy = startRun();
    logs.put(copy, Claim.Logs.LOGS_WHOLE);
    timesCopied.put(copy, 1);
    link(copy, member);
    Endpoint real = startRun();
    logs.put(real, Claim.Logs.LOGS_LACKING);

    real.send(member.site(), frame(1, 10), 0);

    assertThat(next(yielded)).isSameAs(copy);
    assertThat(member.receive().number()).isEqualTo(1);
    assertThat(yielded).isEmpty();
  }

  @Test
  void aMoveThatALaterAdmissionHasVoidedWinsNoContest() throws Exception {
    var readmission = List.of(network.pact.admit(network.details(0), 2_000));
    Endpoint member = network.start(1);
    Endpoint real = startRun();
    member.directory.learn(readmission);
    real.directory.learn(readmission);
    link(real, member);
    Endpoint copy = startRun();
    copy.directory.learn(List.of(network.pact.move(name(0), 1_000)));

    copy.send(member.site(), frame(1, 10), 0);

    assertThat(next(yielded)).isSameAs(copy);
  }

  @Test
  void aMemberThatMetTheCopyFirstDoesNotStopTheRealSite() throws Exception {
    Endpoint misled = network.start(1);
    Endpoint copy = startRun();
    link(copy, misled);
    Endpoint real = startRun();
    link(real, network.start(2));
    link(real, network.start(3));

    link(real, misled);

    assertThat(next(yielded)).isSameAs(copy);
    assertThat(yielded).isEmpty();
  }

  @Test
  void ofTwoEqualRunsThatChallengeEachOtherOnlyTheYoungerYields() throws Exception {
    Endpoint older = startRun();
    Endpoint one = network.start(1);
    link(older, one);
    Endpoint younger = startRun();
    Endpoint other = network.start(2);
    link(younger, other);

    younger.send(one.site(), frame(1, 10), 0);
    link(older, other);

    assertThat(next(yielded)).isSameAs(younger);
    link(older, one);
    assertThat(yielded).isEmpty();
  }

  /** A machine that has lost power resets a connection only when something arrives on it. */
  @Test
  void aRestartGetsTheLinkAndLosesNoFrameWhenTheOldConnectionIsReset() throws Exception {
    Endpoint member = network.start(1);
    Endpoint restarted = startRun();
    try (RawPeer old = linkSilentRun(member)) {
      restarted.send(member.site(), frame(1, 10), 0);
      assertThat(old.readContest()).isEqualTo(SUMMONS);
    }

    assertThat(member.receive().number()).isEqualTo(1);
    link(restarted, member);
    assertThat(yielded).isEmpty();
    assertThat(restarted.ask(restarted.transport::totals).connections()).isOne();
  }

  @Test
  void aRunThatReturnsAfterATwinIsToldSoBeforeAnyFrame() throws Exception {
    BlockingQueue<Endpoint> displaced = new LinkedBlockingQueue<>();
    Endpoint member = network.start(1);
    Endpoint real = startRun();
    Endpoint copy = startRun();
    for (Endpoint run : List.of(real, real, copy, real)) {
      run.run(() -> run.transport.afterDisplacement(() -> displaced.add(run)));
      assertThat(displaced).isEmpty();
      link(run, member);
      run.run(() -> run.transport.disconnect(member.site()));
      next(member.breaks);
    }
    assertThat(displaced).containsExactly(real);
  }

  /** The member dials again because it has given the old connection up, unknown to the peer. */
  @Test
  void aLinkThatWasReplacedCountsOnlyOnceAFrameHasComeAgain() throws Exception {
    Endpoint peer = startRun();
    try (RawPeer old = linkAsMember(spareAddress - 1)) {
      old.send(frame(1, 10));
      peer.receive();
      assertThat(claim(old, 1).getNeighbours()).isOne();
      Thread.sleep(1_100);
      try (RawPeer anew = linkAsMember(spareAddress - 1)) {
        assertThat(claim(anew, 1).getNeighbours()).isZero();
      }
    }
  }

  @Test
  void aPausedPeerKeepsItsLink() throws Exception {
    assumeTrue(Epoll.isAvailable());
    Endpoint member = network.start(1);
    try (RawPeer paused = linkSilentRun(member)) {
      Endpoint copy = startRun();
      copy.send(member.site(), frame(1, 10), 0);
      assertThat(next(copy.breaks)).isEqualTo(member.site());

      paused.send(frame(2, 10));
      assertThat(member.receive().number()).isEqualTo(2);
    }
  }

  @Test
  void nobodyWithoutItsKeyCanMakeAPeerYield() throws Exception {
    int impostorsAddress = spareAddress;
    startRun(network.pact.key(name(1)));
    try (RawPeer toImpostor = linkAsMember(impostorsAddress)) {
      Endpoint real = startRun();
      try (RawPeer toReal = linkAsMember(impostorsAddress + 1)) {
        show(toReal, claim(toImpostor, challenge(toReal)));
        assertGoesOn(real, toReal);
      }
    }
  }

  @Test
  void aMemberCannotTurnAPeersOwnClaimAgainstIt() throws Exception {
    Endpoint real = startRun();
    try (RawPeer member = linkAsMember(spareAddress - 1)) {
      show(member, claim(member, challenge(member)));
      show(member, claim(member, challenge(member)).toBuilder().setRun(1).setNeighbours(9).build());
      assertGoesOn(real, member);
    }
  }

  @Test
  void norOneOfAnEarlierRun() throws Exception {
    Endpoint earlier = startRun();
    link(earlier, network.start(3));
    Endpoint real = startRun();
    try (RawPeer toEarlier = linkAsMember(spareAddress - 2);
        RawPeer toReal = linkAsMember(spareAddress - 1)) {
      Claim kept = claim(toEarlier, challenge(toReal));
      earlier.transport.close();
      Thread.sleep(Run.CHALLENGE_MILLIS + 100);

      show(toReal, kept);
      challenge(toReal);
      show(toReal, kept);
      assertGoesOn(real, toReal);
    }
  }

  @Test
  void norThatOfACopyWhichOnlyItKeepsTo() throws Exception {
    startRun();
    Endpoint real = startRun();
    link(real, network.start(3));
    try (RawPeer toCopy = linkAsMember(spareAddress - 2);
        RawPeer toReal = linkAsMember(spareAddress - 1)) {
      show(toReal, claim(toCopy, challenge(toReal)));
      assertGoesOn(real, toReal);
    }
  }

  private Endpoint startRun() throws IOException {
    return startRun(network.pact.key(name(0)));
  }

  private Endpoint startRun(SigningKey key) throws IOException {
    LinkSettings settings = LinkSettings.listeningOn(network.address(spareAddress++));
    Endpoint run = network.start(0, key, Tls.create(), _ -> settings);
    List<String> neighbours = List.of(name(1), name(2), name(3));
    run.run(
        () ->
            run.transport.yieldToTwin(
                () -> neighbours,
                () ->
                    Claim.newBuilder()
                        .setLogs(logs.getOrDefault(run, Claim.Logs.LOGS_UNCHECKED))
                        .setTimesCopied(timesCopied.getOrDefault(run, 0)),
                _ -> yielded.add(run)));
    return run;
  }

  private static void link(Endpoint run, Endpoint member) throws InterruptedException {
    run.reach(member);
    member.reach(run);
  }

  private RawPeer linkSilentRun(Endpoint member) throws Exception {
    RawPeer run = new RawPeer(network.address(1));
    run.say(run.hello(name(0), network.pact.key(name(0))).setRun(1));
    next(member.heard);
    return run;
  }

  private RawPeer linkAsMember(int address) throws Exception {
    RawPeer member = new RawPeer(network.address(address));
    member.say(member.hello(name(1), network.pact.key(name(1))).setRun(1));
    return member;
  }

  private static long challenge(RawPeer run) throws IOException {
    run.write(Chunks.CONTEST, SUMMONS.toByteArray());
    return run.readContest().getChallenge();
  }

  private static Claim claim(RawPeer run, long challenge) throws IOException {
    run.write(
        Chunks.CONTEST, Contest.newBuilder().setTwinsChallenge(challenge).build().toByteArray());
    return run.readContest().getClaim();
  }

  private static void show(RawPeer run, Claim claim) throws IOException {
    run.write(Chunks.CONTEST, Contest.newBuilder().setTwinsClaim(claim).build().toByteArray());
  }

  private void assertGoesOn(Endpoint peer, RawPeer member) throws Exception {
    member.send(frame(7, 10));
    assertThat(peer.receive().number()).isEqualTo(7);
    assertThat(yielded).isEmpty();
    peer.reach(network.start(2));
  }
}
