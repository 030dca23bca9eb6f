package org.muster.protocol.overlay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.core.transport.Frame;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Flakiness;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

class CallsTest {
  private static final Procedure<BytesValue, BytesValue> ECHO =
      new Procedure<>("echo", BytesValue.parser(), BytesValue.parser(), RenewalPolicy.NORMAL);

  private static final Procedure<BytesValue, Empty> POST =
      new Procedure<>("post", BytesValue.parser(), Empty.parser(), RenewalPolicy.NORMAL);

  private final World world = new World(7);
  private final Roster roster = SeededPact.of(16).roster();
  private final Map<String, Host> hosts = new LinkedHashMap<>();
  private final Map<String, Overlay> overlays = new LinkedHashMap<>();
  private final List<String> events = new ArrayList<>();
  private long workMillis;
  private int handled;
  private int postsToPutOff;
  private long ageMillis;
  private String caller = "";
  private String callee = "";
  private String bystander = "";

  @BeforeEach
  void startPact() {
    roster.members().forEach(member -> hosts.put(member.site(), world.addHost(member.site(), 20)));
    hosts.keySet().forEach(this::start);
    world.runFor(3_000);
    Cells cells = Cells.of(roster);
    int cell = 0;
    while (cells.members(cell).size() < 3) {
      cell++;
    }
    caller = cells.members(cell).get(0).site();
    callee = cells.members(cell).get(1).site();
    bystander = cells.members(cell).get(2).site();
  }

  @Test
  void everyCallIsAnsweredOnceThoughFramesAreLostDoubledAndReordered() {
    world.network().setFlakiness(new Flakiness(0.2, 0.2, 0.2, 0.02));
    for (int call = 0; call < 100; call++) {
      call(10);
      world.runFor(100);
    }
    world.runFor(60_000);
    assertThat(events).filteredOn("replied"::equals).hasSize(100);
  }

  @Test
  void slowWorkAndLargeFramesAreNeitherRepeatedNorTakenForSilence() {
    workMillis = 30_000;
    call(10 << 20);
    world.runFor(60_000);
    assertThat(events).containsExactly("replied");
    assertThat(handled).isOne();
  }

  @Test
  void aVeryOldCallIsRenewedRarelyAndStillHeld() {
    workMillis = 180_000;
    call(10);
    world.runFor(60_000);
    List<Frame> frames = new ArrayList<>();
    world.network().observe((_, _, frame) -> frames.add(frame));
    world.runFor(125_000);
    assertThat(frames)
        .filteredOn(frame -> frame.getProbe().getCallsCount() > 0)
        .hasSizeBetween(5, 11);
    assertThat(events).containsExactly("replied");
    assertThat(handled).isOne();
  }

  @Test
  void aCalleeThatKeepsSendingFramesIsSeldomProbed() {
    workMillis = 5_000;
    List<Frame> frames = new ArrayList<>();
    world.network().observe((_, _, frame) -> frames.add(frame));
    call(10);
    for (int time = 0; time < 50; time++) {
      overlay(callee).calls().notice(caller, POST, BytesValue.getDefaultInstance());
      world.runFor(100);
    }

    assertThat(frames).filteredOn(Frame::hasProbe).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void waitingForEverySiteTakesNoMoreProbesThanTheAllowance() {
    workMillis = 5_000;
    List<Frame> frames = new ArrayList<>();
    world.network().observe((_, _, frame) -> frames.add(frame));
    for (String site : hosts.keySet()) {
      callee = site;
      call(10);
    }
    world.runFor(6_000);

    assertThat(events).hasSize(16).containsOnly("replied");
    assertThat(frames).filteredOn(Frame::hasProbe).hasSizeLessThanOrEqualTo(8 + 4 * 5);
  }

  @Test
  void aSiteThatClaimsToLoseCallsHasNoOtherSiteProbedMore() {
    workMillis = 8_000;
    List<Frame> toBystander = new ArrayList<>();
    String liar = callee;
    world
        .network()
        .observe(
            (from, to, frame) -> {
              if (from.equals(caller) && to.equals(bystander)) {
                toBystander.add(frame);
              } else if (to.equals(liar) && frame.getProbe().getCallsCount() > 0) {
                Frame.Builder lie = Frame.newBuilder();
                lie.getProbeReplyBuilder()
                    .setProbeSentAt(frame.getProbe().getSentAt())
                    .addAllUnknownCalls(frame.getProbe().getCallsList());
                host(liar).transport().send(caller, lie.build(), Calls.URGENT, () -> {});
              }
            });
    call(10);
    callee = bystander;
    call(10);
    world.runFor(8_000);

    assertThat(toBystander).filteredOn(Frame::hasProbe).hasSizeLessThan(12);
  }

  @Test
  void aPostTakesOneFrame() {
    List<Frame> frames = new ArrayList<>();
    world.network().observe((_, _, frame) -> frames.add(frame));
    Cancellable post = post();
    world.runFor(1_000);
    post.cancel();
    world.runFor(1_000);

    assertThat(events).containsExactly("taken", "delivered");
    assertThat(frames).hasSize(1);
  }

  /**
   * Its sender would otherwise seem to lag, and could be left out for a backup that has nothing.
   */
  @Test
  void aPostOnALinkThatIsNeverIdleIsDeliveredOnceALaterCallHasAReply() {
    postAmid(() -> call(2_000), 400);

    assertThat(events).containsOnlyOnce("delivered");
  }

  @Test
  void withoutSuchAReplyItIsAskedAboutThoughTheCalleeIsHeard() {
    workMillis = 5_000;
    postAmid(
        () -> {
          call(2_000);
          overlay(callee).calls().notice(caller, ECHO, BytesValue.getDefaultInstance());
        },
        1_100);

    assertThat(events).containsOnlyOnce("delivered");
  }

  @Test
  void aPostIntoACutLinkIsNotDeliveredUntilItHasGoneThroughANeighbour() {
    world.network().cutPair(caller, callee);
    post();
    world.runFor(3_000);

    assertThat(events).containsExactly("taken", "delivered");
  }

  @Test
  void aPostThatIsLostInSilenceIsSentAgain() {
    world.network().setFlakiness(new Flakiness(1, 0, 0, 0));
    post();
    world.runFor(300);
    world.network().setFlakiness(Flakiness.NONE);
    world.runFor(3_000);

    assertThat(events).containsExactlyInAnyOrder("taken", "delivered");
  }

  @Test
  void aPostThatIsPutOffIsSentAgainUntilItIsTaken() {
    postsToPutOff = 2;
    post();
    world.runFor(1_500);

    assertThat(events).containsExactlyInAnyOrder("taken", "delivered");
  }

  @Test
  void aCallIsPutAgainAtARestartedCallee() {
    workMillis = 2_000;
    call(10);
    world.runFor(1_000);
    host(callee).crash();
    world.runFor(3_000);
    host(callee).restart();
    start(callee);
    world.runFor(5_000);
    assertThat(events).containsExactly("silent", "back", "replied");
  }

  /** No reset tells of a loss of power, and the callee's own frames leave no silence to probe. */
  @Test
  void aNewConnectionHasLostCallsPutAgainAtOnce() {
    workMillis = 100_000;
    call(10);
    world.runFor(60_000);
    host(callee).losePower();
    host(callee).restart();
    start(callee);
    world.runFor(1_500);

    assertThat(handled).isEqualTo(2);
  }

  @Test
  void wordOfADroppedReplyHasTheCallsCheckedAtOnce() {
    workMillis = 100_000;
    call(10);
    world.runFor(60_000);
    List<Frame> frames = new ArrayList<>();
    world.network().observe((_, _, frame) -> frames.add(frame));

    host(callee).transport().send(caller, Frame.newBuilder().setPutOff(0).build(), 0, () -> {});
    world.runFor(300);

    assertThat(frames).anyMatch(frame -> frame.getProbe().getCallsCount() > 0);
  }

  @Test
  void aCallOfAnUnknownProcedureHarmsNoLinkAndIsAnsweredAfterAnUpgrade() {
    host(callee).crash();
    host(callee).restart();
    newOverlay(callee).start();
    world.runFor(10_000);
    call(10);
    world.runFor(30_000);
    assertThat(events).isEmpty();
    assertThat(overlay(caller).detector().suspects(callee)).isFalse();
    host(callee).crash();
    host(callee).restart();
    start(callee);
    world.runFor(20_000);
    assertThat(events).endsWith("replied");
  }

  @Test
  void aFrameOfALaterReleaseIsIgnored() throws Exception {
    Frame unknown = Frame.parseFrom(ByteString.fromHex("c03e01"));
    host(caller).transport().send(callee, unknown, 0, () -> {});
    call(10);
    world.runFor(1_000);
    assertThat(events).containsExactly("replied");
  }

  @Test
  void aCallThatIsPutAgainSaysHowOldItIs() {
    host(callee).crash();
    call(10);
    world.runFor(3_000);
    host(callee).restart();
    start(callee);
    world.runFor(5_000);
    assertThat(ageMillis).isBetween(3_000L, 8_000L);
  }

  @Test
  void aStallIsNoticedQuicklyAndItsNeighboursAreTold() {
    host(callee).pause();
    call(10);
    world.runFor(1_100);
    assertThat(events).containsExactly("silent");
    world.runFor(1_000);
    assertThat(overlay(bystander).detector().suspects(callee)).isTrue();
    host(callee).resume();
    world.runFor(1_000);
    assertThat(events).containsExactly("silent", "back", "replied");
  }

  @Test
  void aLongStallCostsNoHandshakeAndEndsWithinARoundTrip() {
    List<Frame> relayed = new ArrayList<>();
    host(callee).pause();
    call(10);
    world.runFor(5_000);
    world.network().observe((_, _, frame) -> relayed.add(frame));
    world.runFor(60_000);
    assertThat(host(caller).transport().isAcknowledged(callee)).isTrue();
    assertThat(relayed).noneMatch(Frame::hasToRelay);
    host(callee).resume();
    world.runFor(400);
    assertThat(events).containsExactly("silent", "back", "replied");
  }

  @Test
  void aStalledSiteThatIsThenCutOffIsReachedThroughANeighbour() {
    host(callee).pause();
    call(10);
    world.runFor(10_000);
    world.network().cutPair(caller, callee);
    host(callee).resume();
    world.runFor(25_000);
    assertThat(events).endsWith("replied");
  }

  @Test
  void aNeighbourThatHasLongBeenGoneIsUsedAsSoonAsItStarts() {
    host(callee).crash();
    call(10);
    world.runFor(70_000);
    host(callee).restart();
    start(callee);
    world.runFor(1_200);
    assertThat(events).containsExactly("silent", "back", "replied");
  }

  @Test
  void aCallerThatWasPausedItselfSuspectsNobody() {
    workMillis = 8_000;
    call(10);
    world.runFor(210);
    host(caller).pause();
    world.runFor(5_000);
    host(caller).resume();
    world.runFor(5_000);
    assertThat(events).containsExactly("replied");
  }

  @Test
  void aCutLinkIsBypassedThroughANeighbour() {
    world.network().cutPair(caller, callee);
    call(10);
    world.runFor(5_000);
    assertThat(events).endsWith("replied");
  }

  @Test
  void largeFramesThatWaitAtARelayAreNotSentAgain() {
    String relay = findRelay();
    List<Frame> frames = new ArrayList<>();
    world.network().observe((_, _, frame) -> frames.add(frame));
    occupyLinkOf(relay);
    call(100_000);
    world.runUntil(20_000, () -> handled > 0);
    occupyLinkOf(relay);
    world.runFor(20_000);

    assertThat(events).containsExactly("replied");
    assertThat(
            frames.stream().filter(frame -> frame.getToRelay().getFrame().size() > 100_000).count())
        .isEqualTo(2);
  }

  @Test
  void aRelayHoldsLittleForOneOriginAndWhatItDropsIsSentAgain() {
    String relay = findRelay();
    for (int times = 0; times < 5; times++) {
      occupyLinkOf(relay);
    }
    for (int call = 0; call < 30; call++) {
      call(1 << 20);
    }
    world.runFor(15_000);

    // Its own frames take 5 s more, and 17 MB take 7 s.
    assertThat(host(relay).transport().backlogMillis()).isLessThan(14_000);
    world.runFor(90_000);
    assertThat(events).filteredOn("replied"::equals).hasSize(30);
  }

  @Test
  void oneOriginsHugeFrameAtARelayDoesNotStopTheFramesOfOthers() {
    String relay = findRelay();
    List<String> others =
        hosts.keySet().stream()
            .filter(site -> !List.of(caller, callee, relay).contains(site))
            .toList();
    Frame.Builder huge = Frame.newBuilder();
    huge.getToRelayBuilder()
        .setSite(others.get(1))
        .setOrder(Long.MAX_VALUE)
        .setFrame(ByteString.copyFrom(new byte[50 << 20]));
    host(others.get(0)).transport().send(relay, huge.build(), 0, () -> {});
    assertThat(world.runUntil(60_000, () -> host(relay).transport().backlogMillis() > 15_000))
        .isTrue();

    call(10);
    call(100_000);
    world.runFor(3_000);

    assertThat(events).containsExactly("replied", "replied");
  }

  @Test
  void aLargeReplyThatIsStuckOnACutLinkIsSentAgainThroughANeighbour() {
    workMillis = 1_000;
    call(1 << 20);
    world.runUntil(5_000, () -> handled > 0);
    world.runFor(900);
    world.network().cutPair(caller, callee);
    world.runFor(8_000);
    assertThat(events).endsWith("replied");
  }

  @Test
  void aLargeRequestThatIsStuckOnACutLinkIsSentAgainThroughANeighbour() {
    call(1 << 20);
    world.runFor(100);
    world.network().cutPair(caller, callee);
    world.runFor(5_000);
    assertThat(events).endsWith("replied");
  }

  /** A notice expects no reply, so TCP backs off for long before anybody is suspected. */
  @Test
  void aLinkThatBackedOffUnnoticedIsUsedSoonAfterItsCutHeals() {
    Cancellable cut = cutWithNoWayAround();
    overlay(caller).calls().notice(callee, ECHO, BytesValue.getDefaultInstance());
    world.runFor(5_500);
    call(10);
    world.runFor(1_500);
    cut.cancel();
    world.runFor(2_500);
    assertThat(events).endsWith("replied");
  }

  /** The callee's frames get through first, and keep clearing the caller's suspicion. */
  @Test
  void aLinkThatIsStillBackedOffInOneDirectionIsUsedSoonAfterItsCutHeals() {
    Cancellable cut = cutWithNoWayAround();
    call(10);
    world.runFor(1_000);
    overlay(callee).detector().check(caller, 0);
    world.runFor(6_000);
    cut.cancel();
    world.runFor(3_000);
    assertThat(events).endsWith("replied");
  }

  @Test
  void workIsDroppedWhenItsCallerCancelsOrDies() {
    workMillis = 100_000;
    Cancellable first = call(10);
    call(10);
    world.runFor(1_000);
    first.cancel();
    world.runFor(1_000);
    assertThat(events).containsExactly("abandoned");
    host(caller).losePower();
    world.runFor(15_000);
    assertThat(events).containsExactly("abandoned", "abandoned");
    assertThat(overlay(callee).calls().held()).isZero();
  }

  @Test
  void aRelayCanReadNeitherARequestNorItsReply() {
    findRelay();
    List<ByteString> relayed = new ArrayList<>();
    world.network().observe((_, _, frame) -> relayed.add(frame.getToRelay().getFrame()));
    call(1_000);
    world.runFor(2_000);
    assertThat(events).containsExactly("replied");
    assertThat(relayed)
        .filteredOn(bytes -> bytes.size() > 1_000)
        .hasSize(2)
        .noneMatch(bytes -> bytes.toStringUtf8().contains("\0".repeat(100)));
  }

  @Test
  void relayedFramesWithoutAKeyGetNoReply() {
    var oldRun = new OriginProofs(caller, ModelNotary.of(roster, caller), () -> roster, 1);
    host(caller).crash();
    world.runFor(10_000);
    Frame.Builder probeReply = Frame.newBuilder();
    probeReply.getProbeReplyBuilder().addUnknownCalls(1);
    Frame.Builder request = Frame.newBuilder();
    request.getRequestBuilder().setProcedure(ECHO.name()).setCall(1).setLifetimeMillis(9_000);
    for (Frame.Builder frame : List.of(probeReply, request)) {
      ByteString bytes = frame.build().toByteString();
      Frame.Builder outer = Frame.newBuilder();
      outer
          .getFromRelayBuilder()
          .setSite(caller)
          .setFrame(bytes)
          .setProof(oldRun.sign(callee, bystander, bytes));
      host(bystander).transport().send(callee, outer.build(), 0, () -> {});
    }
    world.runFor(2_000);
    assertThat(handled).isZero();
    assertThat(overlay(callee).links().secrecy().awaitsIntroduction(new Route(caller, bystander)))
        .isTrue();
  }

  @Test
  void aRelayedFrameIsBelievedOnlyUnderItsOriginsSignature() {
    host(caller).crash();
    world.runFor(10_000);

    assertThat(isRelayedProbeAnswered(bystander)).isFalse();
    assertThat(isRelayedProbeAnswered(caller)).isTrue();
  }

  private boolean isRelayedProbeAnswered(String signer) {
    long mark = Long.MIN_VALUE;
    var notary = ModelNotary.of(roster, signer);
    Frame.Builder probe = Frame.newBuilder().setExchangeKey(notary.newEnvelopes().publicKey());
    probe.getProbeBuilder().setSentAt(mark);
    ByteString bytes = probe.build().toByteString();
    Frame.Builder outer = Frame.newBuilder();
    outer
        .getFromRelayBuilder()
        .setSite(caller)
        .setFrame(bytes)
        .setProof(new OriginProofs(caller, notary, () -> roster, 1).sign(callee, bystander, bytes));
    List<Frame> sent = new ArrayList<>();
    world.network().observe((_, _, frame) -> sent.add(frame));

    host(bystander).transport().send(callee, outer.build(), 0, () -> {});
    world.runFor(2_000);

    return sent.stream()
        .map(frame -> frame.hasToRelay() ? parse(frame.getToRelay().getFrame()) : frame)
        .anyMatch(frame -> frame.getProbeReply().getProbeSentAt() == mark);
  }

  private static Frame parse(ByteString bytes) {
    return assertDoesNotThrow(() -> Frame.parseFrom(bytes));
  }

  @Test
  void aRelayedCallOutlastsTheCalleesChangeOfKey() {
    findRelay();
    host(callee).crash();
    host(callee).restart();
    start(callee);
    call(10);
    world.runFor(8_000);
    assertThat(events).endsWith("replied");
  }

  private String findRelay() {
    world.network().cutPair(caller, callee);
    call(10);
    world.runFor(5_000);
    events.clear();
    handled = 0;
    return Objects.requireNonNull(overlay(caller).detector().routeTo(callee).relay());
  }

  /** Gives the site four seconds' worth of rows to send before any of the calls' own. */
  private void occupyLinkOf(String site) {
    Frame.Builder frame = Frame.newBuilder();
    frame.getReplyBuilder().setBody(ByteString.copyFrom(new byte[10_000_000]));
    host(site).transport().send(callee, frame.build(), -1, () -> {});
  }

  /** Only the direct link heals. */
  private Cancellable cutWithNoWayAround() {
    hosts.keySet().stream()
        .filter(site -> !site.equals(caller))
        .forEach(site -> world.network().cutPair(site, callee));
    return world.network().cutPair(caller, callee);
  }

  private Overlay newOverlay(String site) {
    Host host = host(site);
    return new Overlay(
        site, host.loop(), host.transport(), () -> roster, ModelNotary.of(roster, site));
  }

  private void start(String site) {
    Overlay overlay = newOverlay(site);
    overlay
        .calls()
        .serve(
            ECHO,
            (request, responder) -> {
              handled++;
              ageMillis = responder.ageMillis();
              responder.onAbandoned(() -> events.add("abandoned"));
              overlay.loop().schedule(workMillis, () -> responder.reply(request));
            });
    overlay
        .calls()
        .serve(
            POST,
            (_, responder) -> {
              if (postsToPutOff-- > 0) {
                responder.putOff();
              } else {
                events.add("taken");
                responder.reply(Empty.getDefaultInstance());
              }
            });
    overlay.start();
    overlays.put(site, overlay);
  }

  private Cancellable post() {
    return overlay(caller)
        .calls()
        .post(callee, POST, BytesValue.getDefaultInstance(), 0, () -> events.add("delivered"));
  }

  private void postAmid(Runnable traffic, long millis) {
    post();
    for (long time = 0; time < millis; time += 10) {
      traffic.run();
      world.runFor(10);
    }
  }

  private Cancellable call(int bytes) {
    var listener =
        new ReplyListener<BytesValue>() {
          @Override
          public void replied(BytesValue reply) {
            events.add("replied");
          }

          @Override
          public void silent() {
            events.add("silent");
          }

          @Override
          public void back() {
            events.add("back");
          }
        };
    return overlay(caller)
        .calls()
        .call(callee, ECHO, BytesValue.of(ByteString.copyFrom(new byte[bytes])), 0, listener);
  }

  private Host host(String site) {
    return Objects.requireNonNull(hosts.get(site));
  }

  private Overlay overlay(String site) {
    return Objects.requireNonNull(overlays.get(site));
  }
}
