package org.muster.protocol.filter;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.muster.core.plan.FilterBitmap;
import org.muster.core.plan.FilterRole;
import org.muster.core.plan.Plan;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.runtime.Loop;

/**
 * All that one peer knows of one kind of filter: the demand for it, and the leases of the last few
 * turns. It is soft state, and a peer that has lost it sends all its rows until the next builds.
 *
 * <p>In each turn, a site first <em>reports</em> its addresses to the build. When the publication
 * arrives, the report becomes a lease if the build has counted it. A little later this peer offers
 * the lease to its own questions. Then it stops doing that, and at last it drops the lease.
 */
final class FilterSeries {
  /** With fewer questions in a turn, the two queries of a build cost more than they save. */
  private static final int LEAST_QUESTIONS = 8;

  /** The time for a publication to reach the other sites too. */
  private static final long SETTLING_MILLIS = 3_000;

  /** A lease is offered for long enough to bridge a turn whose builder is down. */
  private static final long OFFERED_MILLIS = 3 * Turns.MILLIS + 10_000;

  /** It is held for longer, until the last questions that name it have ended. */
  private static final long HELD_MILLIS = OFFERED_MILLIS + 30_000;

  /** What this site has sent to a build. */
  private record Report(long build, long fingerprint, Plan plan, Bundle rows) {}

  final Retries retries;

  private final Loop loop;
  private final FilterWork work;
  private final Deque<Long> questionTimes = new ArrayDeque<>();
  private final Map<Long, Report> reports = new HashMap<>();
  private final NavigableMap<Long, Lease> leases = new TreeMap<>();
  private long lastTurnInDemand = Long.MIN_VALUE;

  FilterSeries(Loop loop, FilterWork work) {
    this.loop = loop;
    this.work = work;
    retries = new Retries(loop);
  }

  /** Counts a question. True once in each turn, as soon as there are enough to pay for a build. */
  boolean callsForBuild(long turn) {
    questionTimes.addLast(loop.now());
    if (questionTimes.size() < LEAST_QUESTIONS) {
      return false;
    }
    boolean inDemand = loop.now() - questionTimes.removeFirst() <= Turns.MILLIS;
    // A question needs two builds, so they begin again two turns before a pause ends.
    if (!inDemand || turn == lastTurnInDemand || retries.isPausedIn(2 * Turns.MILLIS)) {
      return false;
    }
    lastTurnInDemand = turn;
    return true;
  }

  /**
   * Keeps what this site has sent to a build, if the plan is the one that it would have made
   * itself. What a site withholds later depends on these rows, so with a plan of its own a builder
   * could learn more from later answers than it is charged for.
   */
  void reported(Query build, Contribution.Rows rows) {
    FilterRole role = build.getPlan().getFilter();
    Plan plan = build.getPlan().toBuilder().clearFilter().build();
    Report report =
        new Report(
            build.getKey(), Builds.fingerprintOf(rows.getSnapshot()), plan, rows.getBundle());
    long turn = role.getBuild().getTurn();
    loop.offload(
        () -> work.build(role.getKind(), build.getAsOfMillis()).plan().equals(plan),
        isUsual -> {
          if (isUsual && reports.put(turn, report) == null) {
            var _ = loop.schedule(HELD_MILLIS, () -> reports.remove(turn));
          }
        });
  }

  /** Takes a turn's first publication. */
  void published(String builder, FilterRole role) {
    FilterRole.Publication publication = role.getPublication();
    long turn = publication.getTurn();
    if (leases.containsKey(turn)
        || publication.getBitmap().size() > FilterBitmap.MOST_PACKED_BYTES) {
      return;
    }
    ByteString id = digestOf(builder, role);
    leases.put(turn, new Lease(id, builder, loop.now()));
    Report report = reports.remove(turn);
    if (report != null
        && report.build == publication.getBuild()
        && publication.getCountedList().contains(report.fingerprint)) {
      work.hold(id, report.plan, report.rows, publication.getBitmap());
    }
    var _ =
        loop.schedule(
            HELD_MILLIS,
            () -> {
              leases.remove(turn);
              work.drop(id);
            });
  }

  /** A builder that tells sites different things makes different leases, each with few holders. */
  private static ByteString digestOf(String builder, FilterRole role) {
    return ByteString.copyFrom(
        Hashing.sha256()
            .newHasher()
            .putBytes(role.toByteArray())
            .putString(builder, StandardCharsets.UTF_8)
            .hash()
            .asBytes());
  }

  Optional<Lease> lease(ByteString id) {
    return leases.values().stream().filter(lease -> lease.id.equals(id)).findFirst();
  }

  /** The newest lease and the newest by another builder, unless they are likely to fail. */
  Optional<FilterRole.Use> offer() {
    List<Lease> ripe =
        leases.descendingMap().values().stream()
            .filter(lease -> loop.now() - lease.arrivedAt >= SETTLING_MILLIS)
            .filter(lease -> loop.now() - lease.arrivedAt <= OFFERED_MILLIS)
            .toList();
    if (ripe.isEmpty() || ripe.getFirst().hasFailed() || retries.isPausedIn(0)) {
      return Optional.empty();
    }
    Lease newest = ripe.getFirst();
    return ripe.stream()
        .filter(older -> !older.builder.equals(newest.builder))
        .findFirst()
        .map(
            older ->
                FilterRole.Use.newBuilder()
                    .addLeases(newest.id)
                    .addLeases(older.id)
                    .addAllAmendments(
                        Stream.of(newest, older)
                            .flatMap(lease -> lease.amendments.stream())
                            .distinct()
                            .toList())
                    .build());
  }
}
