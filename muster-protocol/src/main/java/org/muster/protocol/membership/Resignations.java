package org.muster.protocol.membership;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.muster.core.roster.InvalidRecordException;
import org.muster.core.roster.Member;
import org.muster.core.roster.SiteRecords;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;
import org.muster.protocol.overlay.Responder;
import org.slf4j.LoggerFactory;

/**
 * A site cannot publish its own resignation: whoever stores it closes the link, and no reply comes
 * back. So it hands the record to another member, who replies first and publishes afterwards.
 */
final class Resignations {
  private static final long TIME_TO_REPLY_MILLIS = 500;
  private static final int MEMBERS_TRIED = 8;

  private static final Procedure<SiteRecords, RosterDigest> HAND_OVER =
      new Procedure<>(
          "roster.resign", SiteRecords.parser(), RosterDigest.parser(), RenewalPolicy.NORMAL);

  private final Overlay overlay;
  private final Consumer<SiteRecords> publish;

  Resignations(Overlay overlay, Consumer<SiteRecords> publish) {
    this.overlay = overlay;
    this.publish = publish;
    overlay.calls().serve(HAND_OVER, this::takeOver);
  }

  void handOver(SiteRecords records, Consumer<Boolean> taken) {
    List<String> others = new ArrayList<>();
    overlay.roster().members().stream().map(Member::site).forEach(others::add);
    others.remove(overlay.self());
    others.sort(Comparator.comparing(site -> !overlay.detector().isLinked(site)));
    offer(records, others.stream().limit(MEMBERS_TRIED).iterator(), taken);
  }

  private void offer(SiteRecords records, Iterator<String> sites, Consumer<Boolean> taken) {
    if (!sites.hasNext()) {
      taken.accept(false);
      return;
    }
    Attempt.call(
        overlay,
        sites.next(),
        HAND_OVER,
        records,
        _ -> taken.accept(true),
        () -> offer(records, sites, taken));
  }

  private void takeOver(SiteRecords records, Responder<RosterDigest> responder) {
    try {
      long digest = overlay.roster().with(List.of(records)).digest();
      responder.reply(RosterDigest.newBuilder().setDigest(digest).build());
      overlay.loop().schedule(TIME_TO_REPLY_MILLIS, () -> publish.accept(records));
    } catch (InvalidRecordException e) {
      LoggerFactory.getLogger(Resignations.class)
          .warn("{} sent a false resignation: {}", responder.caller(), e.getMessage());
    }
  }
}
