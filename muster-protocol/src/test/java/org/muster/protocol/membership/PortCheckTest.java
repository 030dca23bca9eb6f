package org.muster.protocol.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Directory;
import org.muster.core.roster.Roster;
import org.muster.core.transport.Transport;
import org.muster.protocol.overlay.Overlay;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

class PortCheckTest {
  private final World world = new World(1);
  private final SeededPact pact = SeededPact.of(2);
  private final Roster roster = pact.roster();

  @Test
  void handshakesThatNeverSucceedOnlyDelayTheVerdict() throws IOException {
    Overlay site = start(0, true);
    start(1, false);

    world.runFor(30_000);
    assertThat(isOutboundOnly(site)).isFalse();
    world.runFor(20_000);
    assertThat(isOutboundOnly(site)).isTrue();
  }

  private static boolean isOutboundOnly(Overlay site) {
    return site.roster().find(site.self()).orElseThrow().outboundOnly();
  }

  private Overlay start(int index, boolean dropsTls) throws IOException {
    String site = roster.members().get(index).site();
    Host host = world.addHost(site);
    host.setBlocksInbound(dropsTls);
    Transport transport =
        Reflection.newProxy(
            Transport.class,
            (_, method, arguments) ->
                method.getName().equals("isBeingDialled")
                    ? dropsTls
                    : method.invoke(host.transport(), arguments));
    Directory directory = new Directory(site, roster);
    Overlay overlay = new Overlay(site, host.loop(), transport, directory, pact.key(site).notary());
    Membership membership = Membership.open(overlay, directory, host.disk(), host.keyDisk());
    membership.joinOverlay();
    new PortCheck(overlay, transport, membership).start();
    return overlay;
  }
}
