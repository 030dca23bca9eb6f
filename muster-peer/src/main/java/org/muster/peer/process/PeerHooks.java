package org.muster.peer.process;

import java.io.Closeable;
import java.io.IOException;
import org.muster.core.execution.Engine;
import org.muster.runtime.transport.TrafficShaper;
import org.muster.store.SiteStore;

/**
 * The points at which a program that embeds peers can extend them. The released program uses {@link
 * #NONE}, and no setting changes that. Test pacts use the hooks to feed synthetic logs, to emulate
 * a wide-area network, and to make a peer misbehave.
 */
public interface PeerHooks {
  PeerHooks NONE = new PeerHooks() {};

  /** Called before the site's peer starts. The result is closed before the store is. */
  default Closeable storeOpened(String site, SiteStore store) throws IOException {
    return () -> {};
  }

  /** Whether the embedding program stands in for the operator, and opens the pact at this start. */
  default boolean opensPact() {
    return false;
  }

  /** Whether the sites have real hosts, and so must name their networks or turn masking off. */
  default boolean hasRealHosts() {
    return true;
  }

  default TrafficShaper trafficShaper(String site) {
    return TrafficShaper.NONE;
  }

  /** The engine that the site's protocol is given, in place of its own. */
  default Engine engine(String site, Engine own) {
    return own;
  }
}
