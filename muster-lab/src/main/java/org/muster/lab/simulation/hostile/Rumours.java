package org.muster.lab.simulation.hostile;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import org.muster.core.roster.Member;
import org.muster.core.transport.Frame;
import org.muster.core.transport.LoadReport;
import org.muster.core.transport.OriginProof;
import org.muster.core.transport.Transport;
import org.muster.protocol.overlay.Overlay;

/** False reports of overload, which would have roots pass over the honest members. */
record Rumours(Overlay overlay, Transport transport) {
  /** Ten minutes of work. */
  private static final Frame FLOODED =
      Frame.newBuilder()
          .setProbe(Frame.Probe.newBuilder().setSentAt(Long.MIN_VALUE))
          .setLoad(LoadReport.newBuilder().setBacklogMillis(600_000))
          .build();

  /** Returns how many it sent. */
  int spread(Set<Misconduct> misconduct) {
    List<String> others = others(overlay);
    int sent = 0;
    for (String site : others) {
      if (misconduct.contains(Misconduct.FALSE_OVERLOAD)) {
        transport.send(site, FLOODED, Transport.URGENT, () -> {});
        sent++;
      }
      if (misconduct.contains(Misconduct.IMPERSONATION)) {
        others.forEach(origin -> sendAs(origin, site));
        sent += others.size();
      }
    }
    return sent;
  }

  /** Whether this is on its way to a member in whose name a rumour was spread, and answers that. */
  static boolean isBelieved(Frame frame) {
    try {
      return frame.hasToRelay()
          && Frame.parseFrom(frame.getToRelay().getFrame()).getProbeReply().getProbeSentAt()
              == FLOODED.getProbe().getSentAt();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("An honest peer sent a malformed frame", e);
    }
  }

  static List<String> others(Overlay overlay) {
    return overlay.roster().members().stream()
        .map(Member::site)
        .filter(site -> !site.equals(overlay.self()))
        .toList();
  }

  private void sendAs(String origin, String site) {
    // A relayed frame without a key is dropped, whoever sent it.
    ByteString key = overlay.notary().newEnvelopes().publicKey();
    ByteString frame = FLOODED.toBuilder().setExchangeKey(key).build().toByteString();
    var proof =
        OriginProof.newBuilder()
            .setRun(overlay.loop().random().nextLong())
            .setSignature(overlay.notary().sign("relayed frame", frame));
    var relayed = Frame.Relayed.newBuilder().setSite(origin).setFrame(frame).setProof(proof);
    transport.send(
        site, Frame.newBuilder().setFromRelay(relayed).build(), Transport.URGENT, () -> {});
  }
}
