package org.muster.protocol.membership;

import java.util.HashSet;
import java.util.Set;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;

/**
 * Decides whether a roll call has reached enough members: among the members other than the site
 * that asked, more established ones must have answered than stayed silent. The roster that is
 * counted holds all that those who answered knew.
 *
 * <p>So any answer that covers more than half has a covered site that knows of a ready newcomer.
 * Other newcomers count on neither side: if they had votes, a few joining together could outvote
 * the old members, who could then answer without them.
 *
 * <p>The same count completes a site's roster after a start, when it cannot tell whether its disk
 * has lost records. Each record was stored by more than n/2 of the n members, and the site hears at
 * least n/2 besides itself, so one of those it hears stored the record too.
 */
final class Quorum {
  private final Roster roster;
  private final Set<Long> established;
  private final Set<Long> newcomers;
  private int answered;
  private int silent;

  Quorum(Roster roster, Attendance attendance) {
    this.roster = roster;
    this.established = new HashSet<>(attendance.getEstablishedList());
    this.newcomers = new HashSet<>(attendance.getNewcomersList());
    for (Member member : roster.members()) {
      answered += hasAnswered(member) ? 1 : 0;
      silent += isSilent(member) ? 1 : 0;
    }
  }

  Tally.Builder tallyFor(String site) {
    var self = roster.find(site);
    return Tally.newBuilder()
        .setAnswered(answered - (self.filter(this::hasAnswered).isPresent() ? 1 : 0))
        .setSilent(silent - (self.filter(this::isSilent).isPresent() ? 1 : 0));
  }

  static boolean isReached(Tally tally) {
    return tally.getSilent() == 0 || tally.getAnswered() > tally.getSilent();
  }

  /**
   * Whether enough members have stored a newcomer's admission. A member that has lost it does not
   * know the newcomer, and so cannot ask the publisher. One more holder makes up for that. In a
   * pact of three that would be everyone, so there a majority will do.
   */
  static boolean isReachedForJoining(Tally tally) {
    return isReached(tally)
        && (tally.getSilent() <= 1 || tally.getAnswered() > tally.getSilent() + 1);
  }

  /**
   * Whether a site that has no record to spread has heard enough to complete its roster. A tie will
   * do for that, since each record is also with the member that published it, or with one more
   * holder. So a bare majority can restart one by one.
   */
  static boolean isReachedForReading(Tally tally) {
    return tally.getAnswered() >= tally.getSilent();
  }

  private boolean hasAnswered(Member member) {
    return established.contains(member.id());
  }

  private boolean isSilent(Member member) {
    return !hasAnswered(member) && !newcomers.contains(member.id());
  }
}
