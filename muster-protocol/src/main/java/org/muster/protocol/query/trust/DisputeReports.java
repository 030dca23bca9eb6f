package org.muster.protocol.query.trust;

import com.google.protobuf.Empty;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.muster.core.attestation.Claim;
import org.muster.core.query.Attestation;
import org.muster.core.query.Dispute;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.query.wire.Procedures;

/** Passes evidence of a falsified step to the members that took part in it, and takes theirs. */
public final class DisputeReports {
  /** For so long a report is sent again, if it is not acknowledged. */
  private static final long SENDING_MILLIS = 10_000;

  private final Overlay overlay;
  private final Dht dht;
  private Consumer<Dispute> keeper = _ -> {};

  public DisputeReports(Overlay overlay, Dht dht) {
    this.overlay = overlay;
    this.dht = dht;
    dht.subscribe(Procedures.DISPUTE, this::received);
  }

  public void keepWith(Consumer<Dispute> keeper) {
    this.keeper = keeper;
  }

  /** Keeps what this peer has found itself. Others would not take its word alone. */
  public void keep(Dispute dispute) {
    keeper.accept(dispute);
  }

  /** Has the dispute kept here, by the asking peer and by the checkers, if it names a culprit. */
  public void publish(Dispute dispute) {
    if (Disputes.culprits(dispute).isEmpty()) {
      return;
    }
    keep(dispute);
    Set<String> others = new LinkedHashSet<>(List.of(dispute.getQuestion().getAskingSite()));
    dispute.getVerdictsList().forEach(verdict -> others.add(verdict.getChecker().getSite()));
    others.remove(overlay.self());
    Dht confined = dht.confinedTo(dispute.getQuestion());
    for (String site : others) {
      Cancellable call = confined.call(site, Procedures.DISPUTE, dispute, Long.MAX_VALUE, _ -> {});
      var _ = overlay.loop().schedule(SENDING_MILLIS, call::cancel);
    }
  }

  private void received(Dispute dispute, Responder<Empty> responder) {
    if (!Disputes.culprits(dispute).isEmpty() && Disputes.isGenuine(dispute, this::hasSigned)) {
      keep(dispute);
    }
    responder.reply(Empty.getDefaultInstance());
  }

  private boolean hasSigned(Attestation signer, Claim claim) {
    return signer.getPublicKey().equals(overlay.keyOf(signer.getSite()))
        && claim.isSigned(overlay.notary(), signer.getPublicKey(), signer.getSignature());
  }
}
