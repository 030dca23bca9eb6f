package org.muster.protocol.dataflow;

import java.util.Set;
import org.muster.core.runtime.Loop;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;

/** What every role at one peer works with. */
record Context(
    Overlay overlay,
    Engine engine,
    QuerySignatures signatures,
    Attestations attestations,
    Admission admission,
    Stragglers stragglers,
    Counters counters,
    Set<Long> keysAwaitingEcho) {
  Loop loop() {
    return overlay.loop();
  }

  Calls calls() {
    return overlay.calls();
  }
}
