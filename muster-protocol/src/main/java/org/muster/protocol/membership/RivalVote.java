package org.muster.protocol.membership;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.muster.core.roster.Directory;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteRecords;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;

/** Takes a rival amendment that a majority holds. */
final class RivalVote {
  private static final Procedure<SiteRecords, RosterDigest> HOLDS =
      new Procedure<>(
          "roster.holds", SiteRecords.parser(), RosterDigest.parser(), RenewalPolicy.NORMAL);

  private final Overlay overlay;
  private final Directory directory;
  private Roster latest;
  private Roster beforeAmendment;

  RivalVote(Overlay overlay, Directory directory) {
    this.overlay = overlay;
    this.directory = directory;
    latest = directory.get();
    beforeAmendment = latest;
    directory.onChange(
        () -> {
          if (directory.get().amendmentDigest() != latest.amendmentDigest()) {
            beforeAmendment = latest;
          }
          latest = directory.get();
        });
    overlay
        .calls()
        .serve(
            HOLDS,
            (_, responder) ->
                responder.reply(
                    RosterDigest.newBuilder()
                        .setDigest(directory.get().amendmentDigest())
                        .build()));
  }

  void hold(SiteRecords rival) {
    long digest = Roster.founding(latest.charter()).with(List.of(rival)).amendmentDigest();
    List<Member> voters =
        (Boolean.getBoolean("present.roster.votes") ? latest : beforeAmendment).members();
    Set<String> ayes = new HashSet<>();
    for (Member voter : voters) {
      Attempt.call(
          overlay,
          voter.site(),
          HOLDS,
          rival,
          held -> {
            if (held.getDigest() == digest
                && ayes.add(voter.site())
                && 2 * ayes.size() > voters.size()) {
              directory.changeOverTo(rival);
            }
          },
          () -> {});
    }
  }
}
