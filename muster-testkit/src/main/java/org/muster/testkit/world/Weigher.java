package org.muster.testkit.world;

import org.muster.core.transport.Frame;

/** Lets a frame travel as if it held more bytes than it does, so that bulk costs no memory. */
public interface Weigher {
  /** What the frame counts as on its link. */
  record Load(long bytes, long order) {}

  Load weigh(Frame frame, long order);
}
