package org.muster.protocol.dataflow.admission;

import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.dataflow.engine.Engine;
import org.muster.protocol.dataflow.wire.Backlog;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.dataflow.wire.Timetable;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Responder;

/**
 * How far behind this site and its neighbours are.
 *
 * <p>The largest sites and the thinnest links fall behind first, and this peer may be neither. So a
 * site that is behind tells its neighbours, and each takes its own as a sample of the pact. Replies
 * would bring that news too late, since they wait in the very queue that they would report.
 */
public final class Backlogs {
  static final long BEHIND_MILLIS = 1_000;

  private static final long WORTH_REPORTING_MILLIS = 2_000;

  /** An aggregator speaks up far sooner, since its roles can go to someone else. */
  private static final long WORTH_SPARING_MILLIS = 150;

  private static final long REPORT_GAP_MILLIS = 1_000;

  /** Cancelled work vanishes from a queue, so old news cannot be trusted to run its course. */
  private static final long REPORT_LIFETIME_MILLIS = 3_000;

  /** Up to here a peer's neighbours are too few to stand for the pact, so everyone is told. */
  private static final int SMALL_PACT = 64;

  private static final long BUSY_MILLIS = 500;
  private static final long LONG_QUEUE_MILLIS = 8_000;
  private static final int MOST_STRETCH = 5;
  private static final long HEAVY_ROLE_LIFETIME_MILLIS = 30_000;

  record Report(long heardAt, long millis, boolean fromRoles) {}

  private final Overlay overlay;
  private final Engine engine;
  private final Map<String, Report> reports = new LinkedHashMap<>();
  private final List<LongSupplier> otherQueues = new ArrayList<>();
  private Cancellable retraction = Cancellable.NOTHING;
  private long heavyRoleAt = Long.MIN_VALUE / 2;
  private long behindSince = Long.MAX_VALUE;
  private long reportedAt = Long.MIN_VALUE / 2;

  public Backlogs(Overlay overlay, Engine engine) {
    this.overlay = overlay;
    this.engine = engine;
  }

  /** For what waits outside the engine's queue and the line's, such as copies of answers. */
  public void countAlso(LongSupplier millis) {
    otherQueues.add(millis);
  }

  void tookHeavyRole() {
    heavyRoleAt = overlay.loop().now();
  }

  Optional<Report> reportOf(String site) {
    forgetOldReports();
    return Optional.ofNullable(reports.get(site));
  }

  long count(Predicate<Report> isWanted) {
    forgetOldReports();
    return reports.values().stream().filter(isWanted).count();
  }

  /** How many sites would report here if they were behind. */
  int sampleSize() {
    return sample().size();
  }

  private boolean areManyBehind() {
    long behind = count(report -> report.millis() >= BUSY_MILLIS);
    return behind > 1 && 10 * behind > sampleSize();
  }

  /**
   * Costs nothing unless this site is behind. In a large pact many fall behind at the same instant,
   * so each waits for a random moment, by when most have heard enough to keep quiet.
   */
  void reportOwn() {
    Loop loop = overlay.loop();
    if (loop.now() - reportedAt >= stretch(ownMillis()) * REPORT_GAP_MILLIS
        && worthReporting().isPresent()) {
      reportedAt = loop.now();
      boolean small = overlay.roster().members().size() <= SMALL_PACT;
      loop.schedule(
          small ? 0 : loop.random().nextLong(REPORT_GAP_MILLIS),
          () -> worthReporting().ifPresent(this::tell));
    }
  }

  private Optional<Backlog> worthReporting() {
    long millis = ownMillis();
    boolean fromRoles = overlay.loop().now() - heavyRoleAt < HEAVY_ROLE_LIFETIME_MILLIS;
    long least = fromRoles ? WORTH_SPARING_MILLIS : WORTH_REPORTING_MILLIS;
    return millis >= least && !isOldNews(millis)
        ? Optional.of(Backlog.newBuilder().setMillis(millis).setFromRoles(fromRoles).build())
        : Optional.empty();
  }

  private void tell(Backlog backlog) {
    sample().forEach(site -> overlay.calls().notice(site, Procedures.BUSY, backlog));
    retraction.cancel();
    long stretch = stretch(backlog.getMillis());
    if (stretch > 1) {
      retractWhenCaughtUp(overlay.loop().now() + stretch * REPORT_LIFETIME_MILLIS);
    }
  }

  /**
   * The report of a very long queue is believed for long. On cold peers it is also far too high,
   * and would have queries turned away from a pact that is idle again.
   */
  private void retractWhenCaughtUp(long believedUntil) {
    Runnable look =
        () -> {
          if (ownMillis() < BUSY_MILLIS) {
            tell(Backlog.getDefaultInstance());
          } else {
            retractWhenCaughtUp(believedUntil);
          }
        };
    if (overlay.loop().now() + REPORT_GAP_MILLIS < believedUntil) {
      retraction = overlay.loop().schedule(REPORT_GAP_MILLIS, look);
    }
  }

  public void heard(Backlog backlog, Responder<Empty> sender) {
    long millis = Math.clamp(backlog.getMillis(), 0, Timetable.LONGEST_MILLIS);
    reports.put(sender.caller(), new Report(overlay.loop().now(), millis, backlog.getFromRoles()));
    if (areManyBehind()) {
      overlay.calls().relaxFor(REPORT_LIFETIME_MILLIS);
    }
    sender.reply(Empty.getDefaultInstance());
  }

  /**
   * Whether enough neighbours have said as much for any root to act on it. If everyone in a large
   * pact reported, the reports alone would keep it behind.
   */
  private boolean isOldNews(long millis) {
    long alike = count(report -> 4 * report.millis() >= 3 * millis);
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
  long ownMillis() {
    long now = overlay.loop().now();
    long otherMillis = otherQueues.stream().mapToLong(LongSupplier::getAsLong).sum();
    long estimate = Math.max(engine.backlogMillis(), overlay.links().backlogMillis() + otherMillis);
    behindSince = estimate < BEHIND_MILLIS ? Long.MAX_VALUE : Math.min(behindSince, now);
    return Math.min(estimate, WORTH_REPORTING_MILLIS + 4 * (now - Math.min(behindSince, now)));
  }
}
