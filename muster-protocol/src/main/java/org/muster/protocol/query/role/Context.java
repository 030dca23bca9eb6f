package org.muster.protocol.query.role;

import java.util.List;
import org.muster.core.execution.Engine;
import org.muster.core.query.Audience;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Loop;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.health.PeerHealth;
import org.muster.protocol.health.PeerLoads;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.RosterSync;
import org.muster.protocol.query.engine.SitePolicy;
import org.muster.protocol.query.exchange.Transfers;
import org.muster.protocol.query.lists.ListStore;
import org.muster.protocol.query.trust.Appointments;
import org.muster.protocol.query.trust.Attestations;
import org.muster.protocol.query.trust.DisputeReports;
import org.muster.protocol.query.trust.FailureReports;
import org.muster.protocol.query.trust.QuerySignatures;
import org.muster.protocol.scheduling.Patience;
import org.muster.protocol.scheduling.admission.Admission;

/** The services of one peer, which all its roles share. */
public record Context(
    Overlay overlay,
    Dht dht,
    Engine engine,
    SitePolicy policy,
    Outflows outflows,
    Transfers transfers,
    ListStore lists,
    QuerySignatures signatures,
    HeldQueries queries,
    Attestations attestations,
    Appointments appointments,
    FailureReports failures,
    DisputeReports disputes,
    RosterSync rosterSync,
    Admission admission,
    PeerLoads loads,
    PeerHealth health,
    Counters counters) {

  public Loop loop() {
    return overlay.loop();
  }

  /**
   * Whether the pact's load explains a delay that began at that moment, in a pass that began at the
   * other. Any peer is then late now and then, and a second holder would be no quicker.
   */
  public boolean isCrowded(Query query, long startedAt, long moment) {
    return loads.areProcessorsFull()
        || (admission.wasQueueLongSince(startedAt)
            && moment - startedAt >= Patience.ofASlowPassMillis(query));
  }

  public String self() {
    return overlay.self();
  }

  /** The members that the query addresses. */
  public List<Member> addressed(Query query) {
    return Audience.of(query).among(overlay.roster().members());
  }
}
