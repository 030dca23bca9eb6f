package org.muster.lab.simulation.hostile;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import org.muster.core.roster.Member;
import org.muster.core.transport.Frame;
import org.muster.core.transport.OriginProof;
import org.muster.core.transport.Transport;
import org.muster.protocol.dataflow.wire.Backlog;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.overlay.Overlay;

/** False reports of overload, which would have roots turn queries away. */
record Rumours(Overlay overlay, Transport transport) {
  private static final Backlog TEN_MINUTES = Backlog.newBuilder().setMillis(600_000).build();

  /** Returns how many it sent. */
  int spread(Set<Misconduct> misconduct) {
    List<String> others = others(overlay);
    int sent = 0;
    for (String site : others) {
      if (misconduct.contains(Misconduct.FALSE_OVERLOAD)) {
        overlay.calls().notice(site, Procedures.BUSY, TEN_MINUTES);
        sent++;
      }
      if (misconduct.contains(Misconduct.IMPERSONATION)) {
        others.forEach(origin -> sendAs(origin, site));
        sent += others.size();
      }
    }
    return sent;
  }

  static List<String> others(Overlay overlay) {
    return overlay.roster().members().stream()
        .map(Member::site)
        .filter(site -> !site.equals(overlay.self()))
        .toList();
  }

  private void sendAs(String origin, String site) {
    var request =
        Frame.Request.newBuilder()
            .setProcedure(Procedures.BUSY.name())
            .setBody(TEN_MINUTES.toByteString());
    ByteString frame = Frame.newBuilder().setRequest(request).build().toByteString();
    var proof =
        OriginProof.newBuilder()
            .setRun(overlay.loop().random().nextLong())
            .setSignature(overlay.notary().sign("relayed frame", frame));
    var relayed = Frame.Relayed.newBuilder().setSite(origin).setFrame(frame).setProof(proof);
    transport.send(
        site, Frame.newBuilder().setFromRelay(relayed).build(), Transport.URGENT, () -> {});
  }
}
