package org.muster.dataflow;

import org.muster.overlay.Calls;
import org.muster.overlay.Overlay;
import org.muster.runtime.Loop;

/** What every role at one peer works with. */
record Context(
    Overlay overlay,
    Engine engine,
    QuerySignatures signatures,
    Attestations attestations,
    Admission admission,
    Counters counters) {
  Loop loop() {
    return overlay.loop();
  }

  Calls calls() {
    return overlay.calls();
  }
}
