package org.muster.protocol.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/** A member is linked with one run of a site, and a relay brings it frames of another. */
class RelayedTwinTest {
  private static final Procedure<Empty, Empty> NOTE =
      new Procedure<>("note", Empty.parser(), Empty.parser(), RenewalPolicy.NORMAL);
  private static final long FIRST_RUN = 1;
  private static final long SECOND_RUN = 2;

  private final World world = new World(1);
  private final Roster roster = SeededPact.of(3).roster();
  private final Host site = world.addHost(SeededPact.siteName(0));
  private final Host relay = world.addHost(SeededPact.siteName(1));
  private final Host member = world.addHost(SeededPact.siteName(2));
  private final List<String> callers = new ArrayList<>();

  @BeforeEach
  void startPact() {
    start(site);
    start(relay);
    start(member).calls().serve(NOTE, (_, responder) -> callers.add(responder.caller()));
    world.runFor(5_000);
  }

  @Test
  void theyAreDroppedWhileTheFirstRunAnswers() {
    relayFrom(SECOND_RUN);
    relayFrom(SECOND_RUN);
    assertThat(callers).isEmpty();

    relayFrom(FIRST_RUN);
    assertThat(callers).containsExactly(site.site());
  }

  @Test
  void theyAreTakenOnceItDoesNot() {
    site.losePower();
    relayFrom(SECOND_RUN);
    relayFrom(SECOND_RUN);
    assertThat(callers).containsExactly(site.site());
  }

  private void relayFrom(long run) {
    Frame notice =
        Frame.newBuilder()
            .setRequest(Frame.Request.newBuilder().setProcedure("note"))
            .setExchangeKey(ModelNotary.of(roster, site.site()).newEnvelopes().publicKey())
            .build();
    var proofs =
        new OriginProofs(site.site(), ModelNotary.of(roster, site.site()), () -> roster, run);
    var relayed =
        Frame.Relayed.newBuilder()
            .setSite(site.site())
            .setFrame(notice.toByteString())
            .setProof(proofs.sign(member.site(), relay.site(), notice.toByteString()));
    relay
        .transport()
        .send(member.site(), Frame.newBuilder().setFromRelay(relayed).build(), 0, () -> {});
    world.runFor(2_000);
  }

  private Overlay start(Host host) {
    Overlay overlay =
        new Overlay(
            host.site(),
            host.loop(),
            new KeepingToFirstRuns(host.transport()),
            () -> roster,
            ModelNotary.of(roster, host.site()));
    overlay.start();
    return overlay;
  }

  private record KeepingToFirstRuns(Transport links) implements Transport {
    @Override
    public boolean keepsToAnotherRun(String site, long run) {
      return run != FIRST_RUN;
    }

    @Override
    public void start(Receiver receiver) {
      links.start(receiver);
    }

    @Override
    public Cancellable send(String site, Frame frame, long order, Runnable left) {
      return links.send(site, frame, order, left);
    }

    @Override
    public long backlogMillis() {
      return links.backlogMillis();
    }

    @Override
    public long dialsAccepted() {
      return links.dialsAccepted();
    }

    @Override
    public void disconnect(String site) {
      links.disconnect(site);
    }
  }
}
