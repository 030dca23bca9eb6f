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
    Backlogs backlogs,
    Admission admission,
    Stragglers stragglers,
    Counters counters,
    Set<Long> keysAwaitingEcho) {
  Loop loop() {
    return overlay.loop();
  }

  Sparing sparing() {
    return new Sparing(backlogs);
  }

  Calls calls() {
    return overlay.calls();
  }
}
