package org.muster.protocol.dataflow;

import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Loop;
import org.muster.protocol.dataflow.wire.Backlog;
import org.muster.protocol.dataflow.wire.Ended;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Responder;

/**
 * Decides whether a new query could still finish in time.
 *
 * <p>Every site serves every query in one order, so a query taken on too late is not merely lost:
 * it uses up the time of those behind it. The largest sites and the thinnest links fall behind
 * first, and a root may be neither. So a site that is behind tells its neighbours, and a root takes
 * its own neighbours as a sample of the pact. Replies would bring that news too late, since they
 * wait in the very queue that they would report.
 *
 * <p>That sees only the queues at the sites, and is the root's to judge. A pact that is small
 * enough also counts its {@link Crowd}, so that the asking peer can turn a flood away by itself.
 */
final class Admission {
  private static final double SHARE_OF_DEADLINE = 0.75;

  /**
   * A long queue spares a surge its 429s. In a flood most get one anyway, and a long queue only
   * brings the rest so near their deadlines that any slowing loses them all.
   */
  private static final double SHARE_IN_A_FLOOD = 0.4;

  /** A flood is when this many more queries have lately been turned away than taken on. */
  private static final double FLOOD = 3;

  private static final double EXCESS_HALF_LIFE_MILLIS = 10_000;
  private static final long WORTH_REPORTING_MILLIS = 2_000;

  /** A custodian speaks up far sooner, since its roles can go to someone else. */
  private static final long WORTH_SPARING_MILLIS = 150;

  private static final long REPORT_GAP_MILLIS = 1_000;

  /** Cancelled work vanishes from a queue, so old news cannot be trusted to run its course. */
  private static final long REPORT_LIFETIME_MILLIS = 3_000;

  /**
   * Of the sites that a query could do without. The rest is for the sample's error, and for churn.
   */
  private static final double SHARE_OF_SLACK = 1 / 3.0;

  /** A client that accepts less coverage than this still does not ask for it. */
  private static final double LEAST_COVERAGE = 0.8;

  /** Up to here a peer's neighbours are too few to stand for the pact, so everyone is told. */
  private static final int SMALL_PACT = 64;

  /**
   * About 500 sites. In larger pacts links are the limit, and frames are too dear to count with.
   */
  private static final int MOST_COUNTED_BITS = 4;

  private static final long BUSY_MILLIS = 500;
  private static final long LONG_QUEUE_MILLIS = 8_000;
  private static final int MOST_STRETCH = 5;
  private static final long BEHIND_MILLIS = 1_000;

  private static final long HEAVY_ROLE_LIFETIME_MILLIS = 30_000;

  private record Report(long heardAt, long millis, boolean fromRoles) {}

  private final Overlay overlay;
  private final Engine engine;
  private final Map<String, Report> reports = new LinkedHashMap<>();
  private final List<LongSupplier> otherQueues = new ArrayList<>();
  private final Crowd crowd;
  private long heavyRoleAt = Long.MIN_VALUE / 2;
  private long behindSince = Long.MAX_VALUE;
  private double excessRefusals;
  private long decidedAt = Long.MIN_VALUE / 2;
  private long reportedAt = Long.MIN_VALUE / 2;

  Admission(Overlay overlay, Engine engine) {
    this.overlay = overlay;
    this.engine = engine;
    this.crowd = new Crowd(overlay.loop());
  }

  /** This site has been asked for its contribution. */
  void arrived(Query query) {
    reportBacklog();
    if (isCounted(query)) {
      crowd.opened(query, areTooManyBehind(BEHIND_MILLIS, query.getTerms()));
    }
  }

  /** For the root, since only it knows when the answer has been stored. */
  void tellOfEnd(Query query, boolean answered) {
    if (isCounted(query)) {
      Cells cells = new Cells(overlay.roster(), query.getCellBits());
      Ended ended =
          Ended.newBuilder().setKey(query.getKey()).setAnswered(answered).setPassOn(true).build();
      for (int cell = 0; cell < cells.count(); cell++) {
        cells
            .owner(cells.trackOf(query.getKey()), cell, site -> !overlay.links().suspects(site))
            .ifPresent(owner -> overlay.calls().notice(owner.site(), Procedures.ENDED, ended));
      }
    }
  }

  void heardOfEnd(Ended ended, Responder<Empty> sender) {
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
  boolean hasRoom(long remainingMillis) {
    return crowd.hasRoom(remainingMillis);
  }

  private static boolean isCounted(Query query) {
    return query.getCellBits() <= MOST_COUNTED_BITS;
  }

  /**
   * Costs nothing unless this site is behind. In a large pact many fall behind at the same instant,
   * so each waits for a random moment, by when most have heard enough to keep quiet.
   */
  private void reportBacklog() {
    Loop loop = overlay.loop();
    if (loop.now() - reportedAt >= stretch(ownBacklogMillis()) * REPORT_GAP_MILLIS
        && backlogWorthReporting().isPresent()) {
      reportedAt = loop.now();
      boolean small = overlay.roster().members().size() <= SMALL_PACT;
      loop.schedule(
          small ? 0 : loop.random().nextLong(REPORT_GAP_MILLIS),
          () -> backlogWorthReporting().ifPresent(this::tell));
    }
  }

  private Optional<Backlog> backlogWorthReporting() {
    long millis = ownBacklogMillis();
    boolean fromRoles = overlay.loop().now() - heavyRoleAt < HEAVY_ROLE_LIFETIME_MILLIS;
    long worthReporting = fromRoles ? WORTH_SPARING_MILLIS : WORTH_REPORTING_MILLIS;
    return millis >= worthReporting && !isOldNews(millis)
        ? Optional.of(Backlog.newBuilder().setMillis(millis).setFromRoles(fromRoles).build())
        : Optional.empty();
  }

  private void tell(Backlog backlog) {
    sample().forEach(site -> overlay.calls().notice(site, Procedures.BUSY, backlog));
  }

  void heard(Backlog backlog, Responder<Empty> sender) {
    long millis = Math.clamp(backlog.getMillis(), 0, Timetable.LONGEST_MILLIS);
    reports.put(sender.caller(), new Report(overlay.loop().now(), millis, backlog.getFromRoles()));
    if (areManyBehind()) {
      overlay.calls().relaxFor(REPORT_LIFETIME_MILLIS);
    }
    sender.reply(Empty.getDefaultInstance());
  }

  boolean admits(Terms terms, long remainingMillis) {
    boolean admitted =
        !isItselfTooFarBehind(remainingMillis)
            && !areTooManyBehind(limitMillis(remainingMillis), terms);
    excessRefusals = Math.max(0, excessRefusals + (admitted ? -1 : 1));
    return admitted;
  }

  /**
   * Whether the site is better spared a new role. Merging and reducing are most of a custodian's
   * work, and one slow machine would otherwise hold up every query on its tracks. When many are
   * nearly as far behind, moving roles about only costs handshakes.
   */
  boolean isBehindOthers(String site) {
    forgetOldReports();
    Report report = reports.get(site);
    if (report == null || !report.fromRoles()) {
      return false;
    }
    long alike =
        reports.values().stream().filter(other -> 2 * other.millis() >= report.millis()).count();
    return 6 * alike <= sample().size();
  }

  boolean areManyBehind() {
    forgetOldReports();
    long behind =
        reports.values().stream().filter(report -> report.millis() >= BUSY_MILLIS).count();
    return behind > 1 && 10 * behind > sample().size();
  }

  /** For what waits outside the engine's queue and the line's, such as convoys and copies. */
  void countAlso(LongSupplier millis) {
    otherQueues.add(millis);
  }

  void tookHeavyRole() {
    heavyRoleAt = overlay.loop().now();
  }

  /** Such a peer would be a poor root, but that is no reason to turn the query away. */
  boolean isItselfTooFarBehind(long remainingMillis) {
    return ownBacklogMillis() > limitMillis(remainingMillis);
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
    forgetOldReports();
    long behind =
        reports.values().stream()
            .filter(report -> report.millis() - (now - report.heardAt()) > millis)
            .count();
    double slack = 1 - Math.max(LEAST_COVERAGE, terms.getMinCoverage());
    return behind > 0 && behind > Math.round(SHARE_OF_SLACK * slack * (sample().size() + 1));
  }

  /**
   * Whether enough neighbours have said as much for any root to act on it. If everyone in a large
   * pact reported, the reports alone would keep it behind.
   */
  private boolean isOldNews(long millis) {
    forgetOldReports();
    long alike =
        reports.values().stream().filter(report -> 4 * report.millis() >= 3 * millis).count();
    return overlay.roster().members().size() > SMALL_PACT && 5 * alike > sample().size();
  }

  /** In a large pact a very long queue is reported less often, or the reports would lengthen it. */
  private long stretch(long backlogMillis) {
    return overlay.roster().members().size() <= SMALL_PACT
        ? 1
        : Math.clamp(backlogMillis / LONG_QUEUE_MILLIS, 1, MOST_STRETCH);
  }

  private void forgetOldReports() {
    long now = overlay.loop().now();
    reports
        .values()
        .removeIf(
            report -> now - report.heardAt() > stretch(report.millis()) * REPORT_LIFETIME_MILLIS);
  }

  private List<String> sample() {
    List<Member> members = overlay.roster().members();
    return members.size() > SMALL_PACT
        ? overlay.neighbours()
        : members.stream().map(Member::site).filter(site -> !site.equals(overlay.self())).toList();
  }

  /**
   * A burst's first jobs run on a crowded machine, and make the rest look far longer than they are.
   * So an estimate counts only as far as a fivefold flood could have brought this site by now.
   */
  private long ownBacklogMillis() {
    long now = overlay.loop().now();
    long otherMillis = otherQueues.stream().mapToLong(LongSupplier::getAsLong).sum();
    long estimate = Math.max(engine.backlogMillis(), overlay.links().backlogMillis() + otherMillis);
    behindSince = estimate < BEHIND_MILLIS ? Long.MAX_VALUE : Math.min(behindSince, now);
    return Math.min(estimate, WORTH_REPORTING_MILLIS + 4 * (now - Math.min(behindSince, now)));
  }
}
