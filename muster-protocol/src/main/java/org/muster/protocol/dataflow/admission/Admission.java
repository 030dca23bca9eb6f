package org.muster.protocol.dataflow.admission;

import com.google.protobuf.Empty;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.roster.Member;
import org.muster.protocol.dataflow.wire.Ended;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Responder;

/**
 * Decides whether a new query could still finish in time.
 *
 * <p>Every site serves every query in one order, so a query taken on too late is not merely lost:
 * it uses up the time of those behind it. A root judges by the sites' {@link Backlogs}. A pact that
 * is small enough also counts its {@link Crowd}, so that the asking peer can turn a flood away by
 * itself.
 */
public final class Admission {
  private static final double SHARE_OF_DEADLINE = 0.75;

  /**
   * A long queue spares a surge its 429s. In a flood most get one anyway, and a long queue only
   * brings the rest so near their deadlines that any slowing loses them all.
   */
  private static final double SHARE_IN_A_FLOOD = 0.4;

  /** A flood is when this many more queries have lately been turned away than taken on. */
  private static final double FLOOD = 3;

  private static final double EXCESS_HALF_LIFE_MILLIS = 10_000;

  /**
   * Of the sites that a query could do without. The rest is for the sample's error, and for churn.
   */
  private static final double SHARE_OF_SLACK = 1 / 3.0;

  /** A client that accepts less coverage than this still does not ask for it. */
  private static final double LEAST_COVERAGE = 0.8;

  /**
   * About 500 sites. In larger pacts links are the limit, and frames are too dear to count with.
   */
  private static final int MOST_COUNTED_BITS = 4;

  private final Overlay overlay;
  private final Backlogs backlogs;
  private final Crowd crowd;
  private long behindSince = Long.MAX_VALUE;
  private double excessRefusals;
  private long decidedAt = Long.MIN_VALUE / 2;

  public Admission(Overlay overlay, Backlogs backlogs) {
    this.overlay = overlay;
    this.backlogs = backlogs;
    this.crowd = new Crowd(overlay.loop());
  }

  /** This peer has been given many rows to merge. */
  public void tookHeavyRole() {
    backlogs.tookHeavyRole();
  }

  /** This site has been asked for its contribution. */
  public void arrived(Query query) {
    backlogs.reportOwn();
    boolean behind = areTooManyBehind(Backlogs.BEHIND_MILLIS, query.getTerms());
    behindSince = behind ? Math.min(behindSince, overlay.loop().now()) : Long.MAX_VALUE;
    // Where no ends are told, the count is too high. It can then clear a load, but not convict it.
    crowd.opened(query, behind && isCounted(query));
  }

  /** For the root, since only it knows when the answer has been stored. */
  public void tellOfEnd(Query query, boolean answered) {
    if (isCounted(query)) {
      Cells cells = new Cells(overlay.roster(), query.getCellBits());
      Ended ended =
          Ended.newBuilder().setKey(query.getKey()).setAnswered(answered).setPassOn(true).build();
      for (int cell = 0; cell < cells.count(); cell++) {
        cells
            .owner(cells.slotOf(query.getKey()), cell, site -> !overlay.detector().suspects(site))
            .ifPresent(owner -> overlay.calls().notice(owner.site(), Procedures.ENDED, ended));
      }
    }
  }

  public void heardOfEnd(Ended ended, Responder<Empty> sender) {
    sender.reply(Empty.getDefaultInstance());
    if (crowd.ended(ended.getKey(), ended.getAnswered()) && ended.getPassOn()) {
      Ended passed = ended.toBuilder().clearPassOn().build();
      Cells cells = Cells.of(overlay.roster());
      for (Member member : cells.members(cells.cellOf(overlay.self()))) {
        overlay.calls().notice(member.site(), Procedures.ENDED, passed);
      }
    }
  }

  /** For the asking peer, which can say no before it has spent anything on the question. */
  public boolean hasRoom(long remainingMillis) {
    return crowd.hasRoom(remainingMillis);
  }

  /**
   * For the asking peer: whether it has grounds of its own to believe that the pact is overloaded.
   */
  public boolean seesQueues() {
    return backlogs.ownMillis() >= Backlogs.BEHIND_MILLIS
        || backlogs.count(report -> report.millis() >= Backlogs.BEHIND_MILLIS) > 1;
  }

  /** For the root. */
  public boolean admits(Query query, long remainingMillis) {
    double limit = limitMillis(remainingMillis);
    boolean admitted =
        deservesTheDoubt(limit)
            || (backlogs.ownMillis() <= limit && !areTooManyBehind(limit, query.getTerms()));
    excessRefusals = Math.max(0, excessRefusals + (admitted ? -1 : 1));
    return admitted;
  }

  /** Such a peer would be a poor root, but that is no reason to turn the query away. */
  public boolean isItselfTooFarBehind(long remainingMillis) {
    return backlogs.ownMillis() > limitMillis(remainingMillis);
  }

  /**
   * Backlogs are estimates, and several times too high on cold peers or early in a burst. The usual
   * crowd is judged by them only once the sites have really been behind for so long.
   */
  private boolean deservesTheDoubt(double limitMillis) {
    long now = overlay.loop().now();
    return !crowd.isOverUsual() && now - Math.min(behindSince, now) < limitMillis;
  }

  private double limitMillis(long remainingMillis) {
    long now = overlay.loop().now();
    excessRefusals *= StrictMath.pow(0.5, (now - decidedAt) / EXCESS_HALF_LIFE_MILLIS);
    decidedAt = now;
    return Math.max(0, remainingMillis)
        * (excessRefusals >= FLOOD ? SHARE_IN_A_FLOOD : SHARE_OF_DEADLINE);
  }

  private boolean areTooManyBehind(double millis, Terms terms) {
    long now = overlay.loop().now();
    long behind = backlogs.count(report -> report.millis() - (now - report.heardAt()) > millis);
    double slack = 1 - Math.max(LEAST_COVERAGE, terms.getMinCoverage());
    int members = overlay.roster().members().size();
    // One member's word is never enough to turn away a query that could do without that member.
    long dispensable = (members - 1.0) / members >= terms.getMinCoverage() ? 1 : 0;
    return behind
        > Math.max(dispensable, Math.round(SHARE_OF_SLACK * slack * (backlogs.sampleSize() + 1)));
  }

  private static boolean isCounted(Query query) {
    return query.getCellBits() <= MOST_COUNTED_BITS;
  }
}
