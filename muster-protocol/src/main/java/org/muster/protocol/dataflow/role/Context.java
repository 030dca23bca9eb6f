package org.muster.protocol.dataflow.role;

import java.util.Set;
import org.muster.core.runtime.Loop;
import org.muster.protocol.dataflow.admission.Admission;
import org.muster.protocol.dataflow.admission.Backlogs;
import org.muster.protocol.dataflow.admission.Sparing;
import org.muster.protocol.dataflow.engine.Engine;
import org.muster.protocol.dataflow.trust.Appointments;
import org.muster.protocol.dataflow.trust.Attestations;
import org.muster.protocol.dataflow.trust.FailureReports;
import org.muster.protocol.dataflow.trust.QuerySignatures;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.RosterSync;

/** What every role at one peer works with. */
public record Context(
    Overlay overlay,
    Engine engine,
    QuerySignatures signatures,
    Attestations attestations,
    Appointments appointments,
    FailureReports failures,
    RosterSync rosterSync,
    Backlogs backlogs,
    Admission admission,
    Stragglers stragglers,
    Counters counters,
    Set<Long> keysAwaitingEcho) {
  public Loop loop() {
    return overlay.loop();
  }

  public Sparing sparing() {
    return new Sparing(backlogs);
  }

  public Calls calls() {
    return overlay.calls();
  }
}
