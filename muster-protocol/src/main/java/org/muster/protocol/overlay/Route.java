package org.muster.protocol.overlay;

import org.jspecify.annotations.Nullable;

/** The way to a site, or the way by which a frame came from it: direct, or through a relay. */
record Route(String site, @Nullable String relay) {
  static Route direct(String site) {
    return new Route(site, null);
  }
}
